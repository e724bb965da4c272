# A worker downloaded while paused, and exceeded its upload and disk caps

**Found by** an independent model tester of the worker and weight delivery.

**Symptom.** A paused worker downloaded ten more deltas and an added problem set.

**Cause.** A pause only withheld new manifests. The route in progress and the problem download ignored it.

**Fix.** The follower checks the pause before each file, and a problem download waits for the pause to end.

**Cost.** A worker that is paused during a cold join completes the join after it is resumed.

**Test.** `tests/unit/worker/test_paused_downloads.py`.

## The upload cap

**Symptom.** With samples of 256 kB at 0.2 Mbit/s, a worker sent 4.4 MB in 120 s instead of at most 3.3 MB, and left healthy gateways six times.

**Cause.** The connection slept after each frame, so pings and heartbeats waited behind a sample. Each new connection forgot that sleep.

**Fix.** One `UploadPacer` covers all connections. Reveals wait for it in the submitter, where they count as unsent and delay no other message.

**Rejected.** Letting pings overtake queued reveals: a pong confirms every earlier frame, so the reveals would be repeated.

## The disk cap

**Symptom.** The outbox held 16 MB under `--max-disk-mb 10`.

**Cause.** Only finished samples counted against its share.

**Fix.** Each lease reserves its largest possible payload. An empty outbox allows one lease in any case. So that large machines keep their slots,
the outbox's share is at least 2% of the cap: 400 MB instead of 64 MB by default.

**Cost.** A small cap limits the running samples: at `max_tokens` 32,768, 1,000 MB allow 190.

**A raised `max_tokens`.** A worker learns of it from its leases, so the first grant after that change exceeded the share. A lease now starts only if
its own largest payload fits beside those of the running ones. The rest wait in the queue, where they may expire; returning them would throttle the worker.

**Test** of both caps: `tests/integration/worker/test_worker_limits.py`.
