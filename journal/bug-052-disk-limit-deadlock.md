# `disk_limit_mb` deadlocked a run in four ways

**Found by** four independent model testers: of storage, cells, the learner, and other testers' leads.

**How it showed.** Leases stopped with `disk_full`, the step never filled, and no restart helped. The space had gone to a
background snapshot, to sealed batches in a cell other than 0, to a backlog that one rank sealed alone, or to 64 dense deltas.

**Cause.** Only a publication frees space. It needs a full step, which needs leases, which the limit had stopped. The checks
that were meant to avoid this looked only at cell 0, reserved one delta, and knew nothing of ranks.

**Fix.**

- The root tells every cell how many samples the ranks still lack for their minimum. A full cell opens groups until it has
  that many unfinished tasks. So the learner always reaches its next publication, whatever took the space.
- Deltas and snapshots that no usable version needs stay only while everything but payloads fits in half of the blobs' space.
  The weights of ban evidence go next, if the run needs the room.
- `is_checkpoint_due` reserves a snapshot, counts the last checkpoint's weights, and waits for the cells' reports of the
  step's batches. A version without a checkpoint is refused if any cell has no room for a step.
- If what remains after a checkpoint does not fit, the publication is refused with the size needed. So are a new run and a
  lowered limit, before they delete any checkpoint.

**Rejected.** Admitting tasks whenever fewer than `min_batch_samples` are unfinished. Sealed samples are finished, and
read-ahead claims what arrives, so a step would grow to `max_batch_samples` above the limit. For the same reason, claimed
samples count as available unless one rank has its share and another does not.

**A fifth way.** A trainer with its own batching that waited for more than `min_batch_samples` still stalled. `claim_samples` now reports
an unmet wait to every cell, as a claim with `max_count` 0. Once the step is overdue, a full cell keeps one claim's tasks unfinished, up to
`max_batch_samples` in the step. Both conditions are needed: a stopped learner's step is overdue too, and a trainer that ends its steps on a timer
waits too. Only half of such a step's time counts toward the usual duration, or each step would be a quarter longer than the last. On a running cluster
with a limit of 2 MB, the first step of 400 samples stalled before. Now twelve took 6 s rising to 13 s, and 3 to 4 s with two cells; the formula
levels off at four times the time to generate the excess. A trainer that waits for more than `max_batch_samples` still stalls at the limit.

**Cost.** A full cell exceeds its budget for blobs by up to one step. Workers that are far behind may need a snapshot
sooner. Under a limit, checkpoints are due earlier, and each publication adds up the sizes of the kept files.

**Tests.** tests/unit/exchange/test_disk_limit_progress.py, and the last test of tests/integration/learner/test_own_batching.py.
