# Where the time goes with 40,000 workers

**Question.** On one 32-core machine, `registry` on one cell with per-step claims has a step rate of 0.73 and an acknowledgement p99 of 5.7 s,
but that machine is saturated. With a machine for each node, which role limits the step rate and the p99, and how many workers does one cell carry?
