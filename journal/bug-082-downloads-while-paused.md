# A worker downloaded while paused, and exceeds its upload and disk caps

**Found by** an independent model tester of the worker and weight delivery.

**Symptom.** A paused worker downloaded ten more deltas and an added problem set.

**Cause.** A pause only withheld new manifests. The route in progress and the problem download ignored it.

**Fix.** The follower checks the pause before each file, and a problem download waits for the pause to end.

**Cost.** A worker that is paused during a cold join completes the join after it is resumed.

**Test.** `tests/unit/worker/test_paused_downloads.py`.

**Still open.** With very long samples, a low `--max-upload-mbit-s` delays heartbeats and is exceeded after the
resulting reconnections. Samples that are still running reserve no outbox space, so they can exceed a small
`--max-disk-mb`.
