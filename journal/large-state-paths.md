# Testing the ledger's paths for a large state

**Problem.** Several changes in [step-end.md](step-end.md) take effect only at sizes that the history check never reaches. An independent model tester reviewed them, and ran that check
on a scratch copy of the source with lower thresholds.

**Result.** Two bugs, both fixed. No trial violated P1 to P5, and no two replicas' states differed.

| Bug | Found by | Fix |
|---|---|---|
| A deposed leader that received a snapshot during its own copy exited with an `IndexError` | Review, then a unit test. No real process showed it | caa55eee: the log's size is 0 while the applier is behind a received snapshot |
| A complete group that was sealed in parts got its fixed baseline only at the consumption, which a burst of seals defers. If a member went to an audit meanwhile, later parts lacked its reward | R19, in trials 5 and 6 | 889d8ff2: the baseline is fixed when the first part is prepared |

By the code, the second bug was also possible before bursts: in a batch of over 128 samples, and between a cell's prepare and the root's commit. A prepared batch can be aborted, so the fixed baseline
now lists the first part's workers too, and an abort of the only part removes it. So a ban of one of those workers recomputes the baseline even after the consumption.

## Method

| Constant | Product | Trials |
|---|---|---|
| Size of a large state | 16 MiB | 0 |
| Log before an early snapshot; its limit; kept behind one | 4 MiB; 32 MiB; 16 MiB | 128 KiB; 512 KiB; 256 KiB |
| Snapshot chunk | 1 MiB | 128 KiB |
| Samples of a burst; gap; share of the step | 4,096; 250 ms; 1/8 | 8; 1,500 ms; 2, and 0.6 from trial 5 |
| Log segment; samples in an archive page | 8 MiB; 2,048 | From trial 3: 128 KiB; 128 |
| Share of the blobs for waiting samples | 0.125 | From trial 5: 0.01 |

From trial 3, appliers also slept for 1 to 12 s at random, so that receipts counted from a later time than the applied one. Each seal recomputed its whole claims from the samples, and none differed.
Each replica hashed its entire state every 1,024 entries: the hashes agreed at all 699 indexes, across restarts and loaded snapshots. No leader forked.

| Trial | Seed, cells, profile | Change of run | Acknowledged | Faults | Snapshots copied | Result |
|---|---|---|---|---|---|---|
| 1 | 7101, 1, `replay` | Restore, from a version | 92,388 | 21 | 45 | Passed |
| 2 | 7102, 2, `disk_limit` | New run | 62,441 | 29 | 246 | Passed |
| 3 | 7103, 1, `retention` | Restore from a survivor | 100,040 | 7 | 54 | L24 |
| 4 | 7104, 2, `changing_lag` | Restore | 101,519 | 8 | 194 | L24 |
| 5 | 7105, 1, `disk_limit`, groups of 16 | New run | 111,533 | 28 | 72 | R19 in 2 groups |
| 6 | The same, by mistake without the fix | New run | 155,616 | 35 | 94 | R19 in 12 groups |
| 7 | 7106, 2, `context` | Restore | 53,859 | 29 | 199 | Passed |
| 8 | As 5, at 889d8ff2 | New run | 112,847 | 25 | 76 | Passed |
| 9 | 7107, 2, `disk_limit`, groups of 16, at 889d8ff2 | None | 44,513 | 33 | 164 | Passed |

Trials 3 and 4 missed the final wait for ten versions in 90 s, so they lack the final reads. Their steps had up to 3,000 samples in seals of 16, and both ran on the same three busy cores.
The timelines show seals until the end, at about 10 s a step, and no stall. They were not repeated.

Two other tests found nothing:

- Three replicas in one process had 33 faults during a copy, three of each kind. The source was stopped, emptied, rolled back, full or corrupt; the leader was stopped, full or hanging;
  the third node was emptied; or all restarted, with and without their markers.
- In 100 simulator seeds with one cell, 2,192 seals also ran on a copy of the state without its whole claims. The batches and the resulting states were equal. That total may include seals of a run with cells that timed out.

## Not tested

The real sizes, a leader's fork after failed copies (an integration test covers it), and a full disk in the history check.
