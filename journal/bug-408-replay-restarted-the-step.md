# A restart made a step of fixed length run twice

**Found by** a workload with a capped learner, which was killed for 15 s just before it published.

**How it showed.** A step of 40 s lasted 135 s, where the outage and one replay explain 95.

**Cause.** `stream_batches` started the clock of `duration_s` after the replay of the step's sealed batches. A full step then slept for another 40 s.

**Fix.** The replay counts toward `duration_s`, and for at least the share of it in which those samples were sealed. On real processes the step went from 137 s to 97 s
(`capacity-loss` with 60 machines, streaming, a cap of 256, and a kill with the trigger `after_checkpoint`).

**Rejected.** Counting from the step's start in the ledger. After a long outage the step would be overdue, take one batch, and leave the backlog to age by a version.
So a trainer far below its cap still runs for most of `duration_s` again, and trains on what arrives meanwhile.

**Cost.** None.

**Test.** `test_replay_of_the_open_step_counts_toward_duration_s`.
