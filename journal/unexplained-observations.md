# Observations without a proven cause

None of them is evidence of a wrong result, and none could be reproduced.

- An eight-cell run had errors of an unrecorded kind for 1% of its samples. [Two small runs](bug-091-errors-of-unknown-kind.md) of 0.6.0, short of CPU time, had
  expiries at that rate or more. A stale or altered sample could not be reproduced.
- Steps once shrank for 140 s under random faults. It could not be reproduced without a shortage of CPU time: a repeat of that seed on 0.6.0 broke no promise, and its steps shrank for three minutes while another cluster shared its cores.
- One of 19 runs that raced bans, moves and restarts did not finish within 300 s on 0.5.0. It could not be reproduced in 19 runs of 0.6.0.

[Bug 97](bug-097-shrinking-steps-and-overloaded-gateway.md) and [bug 95](bug-095-slow-step-cancels-move.md) have the attempts to reproduce the last two.
