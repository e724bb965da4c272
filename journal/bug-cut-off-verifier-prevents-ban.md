# A verifier that was cut off from the stores prevented the ban of a score forger

**Found by** an independent model tester of the verifier fixes. It was a regression from the rule that another verifier confirms a mismatch.

**How it showed.** Block the links from one of two verifiers to the stores, and start a score forger. There was no ban after 176 suspicions in 150 s, and no version
in the last 41 s. With that verifier killed instead, the ban took 1 s.

**Cause.** Only the cut-off verifier could confirm, and it kept polling, so it stayed available. Meanwhile the waiting rescore stopped admission,
the forger's held samples filled the task limit, and a suspicion ended with the expiry of its sample.

**Fix.** A verifier polls only while one of its cell's stores answers. A suspected worker gets no leases, and a check that awaits confirmation
does not stop admission. A suspected rescore keeps a copy of its sample and pins its payload until it has a result. The ban now takes 2 s.

**Failed attempt.** Not counting errors as progress left a delay of two minutes.

**Related faults,** each reproduced in a unit test:

| Fault | Fix |
|---|---|
| After both verifiers timed out or restarted, the first one back counted as the only one | It waits 30 s for another, also after `run new` |
| After such a restart, a faulty verifier could confirm its predecessor's mismatch | That mismatch still holds the worker, but confirms nothing |
| A verifier in a restart loop was always awaited | One that starts over 30 s after the mismatch is not |
| A batch that was prepared before a suspicion was committed | The root [refuses the commit](bug-suspicion-after-prepare.md) |
| A run's end forgave a suspected audit | It forfeits the credit |

**Cost.** One empty read a second from each verifier to each store. A verifier that reaches its stores but hangs, or lacks cell 0's weights,
still delays a ban by up to two minutes. The forger's samples are held meanwhile, and others keep getting leases.

**Tests.** tests/unit/exchange/test_faulty_verifiers.py, tests/integration/verifier/test_unreachable_stores.py, and
tests/reproductions/leases/stalled_verifier_and_forger_stop_training.py.
