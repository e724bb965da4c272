# Bundles in the state machine

**Goal.** 30 µs of the applier per sample with 40,000 workers, against 183 in 0.6.0, and 20 µs of that for everything from the commit on.
**Both are missed by far.** With the scheduler's changes, a sample costs 1.2 to 1.4 times less than in 0.6.0.

| µs per sample, three replays | 0.6.0 | 83d092ee |
|---|---|---|
| `registry` | 157, 154, 165 | 111, 108, 139 |
| Of the first: ticks | 40.9 | 11.6 |
| Commits and reveals | 29.7 | 22.4 |
| Taking checks, and verdicts | 26.6 | 22.1 |
| Claims and seals | 15.6 | 20.2 |
| Leases, heartbeats and reservations | 42.6 | 32.6 |
| `saturate`, in turn on one very busy core | 74, 85, 131 | 54, 105, 52 |

Claims and seals are slower than in 0.6.0, which had no [baselines for split groups](advantage-baseline.md).

## Method

`python -m benchmarks.state_machine record registry LOG`, then `replay LOG`. Each version records its own log of the same modelled fleet.
For `registry`, the versions of a table replayed at the same time on five cores of a busy 32-core AMD EPYC virtual machine, with Python 3.11.7. A process's speed
varied by a fifth there, so judge a change against the commands that it did not touch.

The model gained reservations and renewals of audits during this work, which 0.6.0's model lacks. They cost about 9 µs that older figures leave out.

## What each change gained

µs per sample, in two replays each.

| Change | Commit | Commands | Before | After | Untouched commands, before; after |
|---|---|---|---|---|---|
| The scan for long checks is paced by the number of checks; only the riskiest samples are held; lists in place of single samples | 0f3f57f6 | Ticks | 25.7, 23.8 | 19.3, 17.4 | Leases 78.7, 73.5; 77.4, 71.0 |
| | | Verdicts | 18.1, 16.5 | 18.3, 16.6 | |
| | | Reveals, then still one at a time | 29.5, 27.4 | 32.2, 29.3 | |
| One operation per bundle, with the commits in it | ad4b330c | Commits and reveals | 38.5, 37.9 | 24.7, 23.5 | Leases 28.4, 28.3; 28.5, 27.4 |
| | | Ticks | 18.9, 18.5 | 16.9, 15.7 | |
| | | Claims and seals | 24.1, 24.0 | 31.0, 29.4 | |
| Payloads are unpinned by bundle; split groups keep their companions' statistics | a1cd6b09 | Claims and seals | 31.0, 29.4 | 24.6, 20.2 | Reveals 24.7, 23.5; 27.4, 22.5 |
| | | Ticks | 16.9, 15.7 | 14.8, 11.7 | |

**Bundles split more groups.** A bundle stays on disk until its last sample is released, and those 300 MB come off the 700 MB that may wait for the rest of their groups
under the registry's `disk_limit_mb`. So 85% of the samples were sealed in split groups, against 75%, and in smaller parts. That is why seals became slower in the second step. They have since got [a share of their own](payload-bundles.md#what-a-bundle-keeps).

**Wrong guess.** I expected verdicts to halve once their loop was flat and made no call per sample. They did not change. A profile by line is flat: no line of Python has 3% of the time, and
the costliest are those that first touch a sample, a worker or an account. Decoding and encoding are 15%.

## The commit

A commit had its own log entry, 4.7 µs on each replica and a round trip for the worker. Now the gateway verifies its signature and replies, and the reveal carries it to the ledger,
which still checks every field against the lease.

**What does a worker gain by committing twice, through two gateways?** Both commits are accepted. Then:

- The first reveal in the log fixes the commitment, and the other is refused, on every gateway and for the rest of the run.
- The worker may choose which to reveal, but learns nothing between commit and reveal. The audit draw is a keyed hash of the sample's ID, which neither payload nor timing changes,
  and it has no effect before the acknowledgement. No worker sees another's payload.
- It may reserve more tokens after a commit. Reservations only grow, and a reveal must match them, so it could as well have committed later.

So the choice is the one that it had before its first commit. The simulator's workers do this, and it finds the bug of acknowledging both.

| Option | Why not |
|---|---|
| The gateway accepts every commit | A key without a lease could fill the stores, and each retry of a refused reveal would upload its payload again. So only a lease's first commit is local. The others go to a read-only operation, and their payloads get blobs of their own |
| That operation records the commitment, as before | Two rules for one thing, and a state that few samples would have |
| The gateway checks the fields, and the ledger gets only the signature | It saves under 1 µs, by estimate, and a ban's evidence would depend on the gateway's copy of the lease |

## Holds

Every rescored sample waited 2 s for a spare audit, which cost a hash and a second visit when it was no longer cached. Only about a tenth could get one.
Beyond 512 holds, a report now adds only its riskiest samples, by the same secret rank: an eighth, or two for each recent spare audit. The model has 2,400 holds, where all would be 9,000, and audits 17% of the samples.
The rank's random factor comes from the low bits of the audit draw.

## What was not built

These are estimates. Only the second later had [a prototype](sample-rows.md).

| Design | Why not |
|---|---|
| Samples in NumPy columns | A bundle has about 16 reveals, which does not repay some 30 array operations. Claims, seals and consumption would gain, but most of their time goes to groups, workers and accounts. Those would have to be columns too, and the scheduler reads them one at a time. With all three I expect 70 µs where 100 were measured |
| The same under Numba | It is the only design that I expect to reach 30 µs. Every rule that touches a sample, a group or a worker would have to be compiled or go through a proxy, and each replica would compile at its start |
| Rescores assigned by range, with no record per check | Under 2 µs. Every vote, timeout and ban would first have to create the record, so the rules for faulty verifiers would have two forms |
| One hash for a bundle's audit draws | 1 µs. The history check recomputes each draw from the sample's ID alone |
| No index of a worker's samples | 1 µs. Each ban would scan the table |

A stripped-down state machine had taken 1 to 7 µs. It had no scheduler, fair shares, probation, split groups, credit or votes, and those rules are the cost.
