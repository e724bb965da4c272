# The applier at the end of a step

**Goal.** One cell carries 40,000 workers with per-step claims, at a step rate of 0.97 and an acknowledgement p99 of 100 ms. That leaves 0.9 s to seal 140,000 samples.
The applier should take 30 µs a sample, so that a cell carries 160,000 workers.

**Result.** The stalls at a step's end and at each snapshot are removed. **The cost per sample did not change: about 100 µs**, so a cell saturates at the samples of about 70,000 workers.
[time-breakdown-registry.md](time-breakdown-registry.md) has the runs on separate machines, which are the source of every figure here that is not a replay's or a model's.
[large-state-paths.md](large-state-paths.md) has the fault tests of these changes, and two bugs that they had.

## Method

`python -m benchmarks.state_machine record per-step LOG` models the gateways' real operations, of seven samples each, and a learner that claims while it trains and seals after each publication.
Variants load a snapshot from the middle of the log, move into huge pages and take turns on one core, 200 ms of log at a time. Figures are CPU time on a busy 32-core Xeon virtual machine with Python 3.11.7.
Two variants agree within 1 to 2% on the commands that neither touches, but one variant took 102 to 116 µs in different runs. A change that alters a claim makes the rest of a log invalid, so some could be replayed for seconds only.

## What stalled the applier

| Cause | Evidence |
|---|---|
| The leader's fork for a snapshot | Copy-on-write saturated the applier for seconds, and commands took up to 2.5 s. Each fork also caused a leadership transfer: 6 terms in 150 s without a fault |
| Seals, and the ticks' bookkeeping beside them | 0.9 cores or more for 6 to 9 s after each publication, with a mean command of 250 to 700 ms |
| The limit on waiting samples | From step 4 on, it split 100,000 samples' groups at once in every third step, and the seals handed many back |
| The archiver | A step's 68 pages finish together. They took 0.8 of the leader's event loop for 3 to 6 s |

## What each change gained

From a publication to the last of 140,923 samples' seals, in ms of the applier, in three alternating replays:

| Change | Commit | Seals | Ticks | All commands |
|---|---|---|---|---|
| Before | a8d11415 | 669, 554, 610 | 133, 116, 124 | 1,189, 993, 1,093 |
| A claim records what the seal of a whole group needs | 78017027 | 478, 422, 405 | 129, 119, 115 | 973, 877, 840 |
| Nothing is consumed or released during a burst of seals | 8ddad372 | 379, 351, 413 | 58, 53, 63 | 783, 716, 844 |

| Change | Own gain |
|---|---|
| The claim's record has its IDs in one object, and no rewards | Seals 3.83 to 3.53 µs in one lockstep run. Three bursts took 349, 391 and 326 ms against 349, 381 and 361, which shows nothing |
| The leader copies a follower's snapshot | Not separated from the rows above on real machines. Together, steps took about 31 s, the mean command took 13 to 22 ms, and snapshots no longer showed in the latency |
| The collapser skips ranges that are huge already | Such a call takes 0.35 ms, and the collapser was 6.9% of the leader's profile. It was still 4.9% with 80,000 workers, presumably since that heap was growing |
| Claimed and sealed samples count as free space | In the model at a tenth of the size, with the equivalent of 19 GB, the most split samples in a step fell from 5,455 to 955. Steps had 13,000 to 14,000 samples instead of 9,200 to 16,500. With 7 GB and streaming claims nothing changed |
| A step's bundles are totalled before any is unpinned | Ticks about 7% less, in one replay that diverged and is corrected by its other commands |
| Fewer lookups for renewals, assignments and spare audits | `TakeChecks` 7.7 to 7.2 µs, and 7.1 to 6.7 |
| Pages are archived over ten seconds | Not measured by itself |
| A follower that is down defers no snapshot, and one that is catching up takes no early one | Not measured by itself. An emptied node had needed 105 s to apply the log |

| µs per sample, all commands, three lockstep runs | Before | After |
|---|---|---|
| `registry`, where three quarters of the samples are in split groups | 99.3, 105.1, 105.5 | 100.0, 105.1, 106.0 |
| `saturate` | 49.4, 48.1, 48.1 | 48.8, 47.3, 46.8 |
| Of that, claims; seals | 3.3; 3.3 | 4.1; 1.4 |

A split group's seal is as slow as before: 10 µs a sample with the first part of its consumption. So a per-step learner needs a disk on which its groups can wait, about ten steps' payloads.

### A whole claim

Every way into CLAIMED is a claim, which replaces the group's record, and every way out lowers `claimed_count`. So a record is valid while that count equals its own, and bans, audits and
expiry need not know of it. Only a seal and a late vote remove it. The simulator finds the bugs of omitting the count or the version.
I rejected a seal that reads the samples by column, without a record: by estimate it takes 3 µs a sample, since each field is a cache miss.

### Snapshots without a fork

| Option | Verdict |
|---|---|
| Fork less often | Even 3 s in 120 s are over 1% of the acknowledgements |
| Transfer leadership before each snapshot | Not built. It adds a pause, and moves the role off the fastest machine |
| **Copy a follower's** | Chosen. 0.4.0 had it, and it was [deleted](deleted-tuning.md) without a measurement at this size |

The price is that the leader's disk then shares that follower's errors. A follower serves only a snapshot after which its checksum has matched a peer's, but a checksum covers only part of the state. [Both followers must now produce it](bug-249-memory-error-spreads.md).

### Mistake

My first rule for waiting samples lowered the margin of free space from a half to two steps' payloads (5255b149). It gave the same result in the model, but let bundles take more of a small disk.
Two tests failed, and I landed it before I had read their output. The present rule passes them unchanged.

## What did not pay

| Attempt | Result |
|---|---|
| The last segment's token count in one `bytearray` per page, so that an increment touches no `Sample` | Extensions 6.2 to 4.9 µs, but reveals 23.2 to 24.6 and leases 31.1 to 31.6: 108.1 against 108.3 in all |
| Increments that look up all samples first, and change the segment in place | 6.9 to 6.5 µs, for mutating a frozen record |
| Debian's Python 3.11.2 in place of a build without profile-guided optimization | 119.3 to 115.7 µs |
| Touching a batch's objects first, so that cache misses overlap | In a synthetic loop, at most 11% for 7 objects and 10 to 30% for 128. The applier's batches have 7, and [two earlier attempts](fleet-cost.md#what-was-not-kept) lost |

## What stands in the way

- **The profile is flat.** A sample takes 3,740 bytecodes in 66 calls, and no function has over 4% of them. Leases take 30 µs, reveals 22, ticks 16, verdicts 13, taking checks 7, reservations 6, claims 4 and seals 3.
- **A cache miss takes about 250 ns here,** even in huge pages: a loop that reaches a list slot, a record and an integer took 1,350 ns with 1.5 million records and 600 ns with 100.
  With 64 workers a sample takes 48 µs, so a state that fitted the cache would still miss the target.
- Huge pages save 12%: 93.6 µs against 106.6. Followers lose them at each fork, so one that becomes the leader just then is slow for some seconds.
- With 80,000 workers the applier is 97% busy, and acknowledges 8,300 of 9,300 samples a second. Spare audits and their holds are 12% of that.

Only contiguous records under compiled code would change the first two. A prototype with rows and Numba kernels took 38 to 43 µs in a replay, but had 4,100 lines, made rare paths 2 to 2.8 times slower,
and showed no gain in a real run. Its code was not kept. More workers need more cells.
