# The state machine after 150 bug fixes

**Goal.** Find what the fixes since 0.7.0 cost in the applier, and lower its time per sample from about 105 µs to 70.

**Result.** With one verifier host and no slow rescore, the fixes cost 1 to 2%. With a slow rescore they cost another third, which is won back.
Three more paths no longer grow with the state. **The ordinary sample costs what it did, so 70 µs is missed.**

## Method

`python -m benchmarks.state_machine record LOAD LOG` models 40,000 workers. `per-step` has one verifier host. The new `two-hosts` adds a standby, and one rescore in 2,000 times out once.
Variants load a snapshot from the middle of the log, move into huge pages and take turns on one core, 400 ms of log at a time. The machine is a 32-core AMD EPYC virtual machine with Python 3.11.7, all of whose cores were busy.
Variants in one run agree within 1%, but one variant took 93 to 133 µs in different runs. Percentages "on real machines" are from py-spy profiles of mostly followers, with 40,000 to 130,000 workers in two or three cells.

## What the fixes cost

µs per sample of `per-step`, as the mean of three runs. Each version replays its own log.

| | All, by run | Leases | Reveals | Ticks | Verdicts | Taking checks | Reservations | Claims | Seals |
|---|---|---|---|---|---|---|---|---|---|
| 0.7.0 | 119.1, 116.7, 118.9 | 28.9 | 25.1 | 20.1 | 16.2 | 9.4 | 8.5 | 5.7 | 2.1 |
| 9e85a877 | 120.3, 119.4, 119.6 | 28.1 | 26.2 | 20.4 | 17.1 | 9.6 | 8.4 | 5.8 | 2.1 |

That log misses most new code. A second host's repeats and votes add about 3 µs, and a skipped rescore added 34 ([bug 400](bug-400-skipped-rescore-scans-the-fleet.md)).

## Before and after

Before is 6e3a3491. After is 06dd794e, which also has the intake budget.

| | All, by run | Leases | Reveals | Ticks | Verdicts | Taking checks | Reservations | Claims | Seals |
|---|---|---|---|---|---|---|---|---|---|
| `two-hosts`, before | 141.0, 142.9, 141.5 | 24.4 | 22.3 | **52.4** | 17.6 | 9.1 | 7.5 | 5.0 | 3.2 |
| After | 106.0, 108.9, 107.2 | 24.2 | 22.3 | **18.2** | 17.3 | 9.2 | 7.5 | 5.0 | 3.2 |
| `per-step`, before | 108.4, 103.3, 106.0 | 25.4 | 23.4 | 17.9 | 15.4 | 8.6 | 7.8 | 5.1 | 1.8 |
| After | 108.4, 102.3, 105.0 | 25.2 | 23.3 | 17.9 | 15.3 | 8.5 | 7.7 | 5.1 | 1.8 |

The logs have one cell, refuse almost no request and have no envelopes, so the other changes are timed by themselves on the state of `two-hosts`, three times each.

| Change | Commit | Before | After | Cost elsewhere |
|---|---|---|---|---|
| A tick with a skipped rescore visits 256 sessions, not all | 35310f05 | 52 µs a sample | 18 | In a larger fleet, the others' odds are an estimate |
| Pending audits are counted by version. A cell other than 0 listed all 5,300 for each update from the root, and so for each seal | 097e4cc2 | 5.1 to 5.4 ms an update; 1.8 to 2.7% on real machines | 0.02 ms | One appended field; under 0.5 µs a sample |
| A commit or an update visits the suspected workers' samples, not the 8,000 prepared ones | 35310f05 | 5.6 to 7.7 ms while any worker is suspected | 1.0 to 1.1 | It grows with the suspected workers' samples |
| A request that the task limit refuses tests the disk once, not for each of 17 late leases, and skips the sessions of an account within its share | 35310f05 | 166 to 177 µs | 96 to 100 | |
| `is_conditional` builds no union of types | 35310f05 | 1.3 to 1.4 µs a command | 0.7 to 1.0 | |
| The cheaper conditions of a request come first | f834d5e3 | | 0.1 to 0.3 µs a sample less, within the noise | |

35310f05 and f834d5e3 left the replays' results unchanged, though the first row can change a result in a large fleet. `check_invariants` recomputes the count of audits.

## Suspects that were cheap

| Suspect | Measurement |
|---|---|
| Reservations after a publication | They take 0.055 cores in the model's busiest two seconds, and 0.04 to 0.05 in most others. Consumption and release take 0.15 cores for 12 s |
| An idle worker | Its heartbeats stay in the gateway. A request that the intake budget refuses takes 16 µs, and 20 to 30 alone in its operation |
| A sixth of the sessions time out; a verifier host is down; 5% of rescores are slow; 5% of audits fail | No cost per sample rose by more than a quarter, in one run each |
| All verifiers are down for 25 s | The next publication takes 100 ms, since it lists the versions of all pending rescores. Not changed |
| The task limit binds, at 0.8 of the demand | Leases take twice as long per sample, mostly for the refused requests' search for borrowers. Not changed further: the applier then has less to do |

## What did not pay

| Attempt | Result |
|---|---|
| Loading all fields of a record in one C loop, so that their cache misses overlap (fd984c97, reverted) | A third less stall time in a synthetic loop, but 134.4 µs against 132.8 in the replay |
| A collection of the youngest generation every 10 ms. It unlinks tuples from the collector's list, whose neighbours are cache misses when they are freed | 119.4 µs against 120.2 |
| The last segment's token count in one flat array (6d2346bb, reverted) | Reservations 7.3 to 4.4 µs, and 6.8 to 3.9. A real run with 4,000 workers had 3.5 increments a sample, about twice the model's. It is a bound: the array was in no snapshot. With pages, I estimate 2% of a real applier, for a second record of which seeds are disclosed |
| A `Pool` that outlives its operation | Not built. Building it is 1 to 2% of the profiles, and a cache that differed between replicas would change their grants |
| Leases in blocks | Not built. A request's records are its session's, worker's and account's, and most workers have one or two slots |
| Followers that neither build nor keep the results of `TakeChecks` and `ClaimSamples` | Not built. About 5% of a follower, but a copy of those commands would run again |

## Snapshots cost more than their child

On real machines each node stored a snapshot every 11 s, since the rule counted only the time of the forked child.

| CPU seconds for one snapshot of 183 MB, three runs | Child or encoding | Page faults in the parent | Huge pages again | All |
|---|---|---|---|---|
| A fork | 0.65 | 0.9 to 1.2 | 0.5 to 0.6 | 2.0 to 2.3 |
| Encoding in the applier | 0.5 to 0.7 | | | 0.6 to 0.9 |

Without the return to huge pages, a fork of 208 MB cost 4.2 s in the next 24 s, against 2.5. Replicas now take [fewer snapshots](replica-wakeups.md).
After that, encoding in the applier would save 3% of a core. It is not built, because a larger state or a slower machine would reach the 2 s after which an applier counts as stalled.

## What stands in the way

- **Cache misses.** A sample takes 3,520 bytecodes in 63 calls. A cached call takes 35 ns, and one miss takes 300 to 400. NumPy's `take` overlaps about ten misses, but `map` and list comprehensions overlap one or two.
- **A smaller fleet does not remove them.** With 400 workers at the same rate, a sample took 79 µs against 112. So dividing a fleet among cells gains little per sample.
- **The profile is flat.** Each index or record that I could remove is 1 to 2% of it. 70 µs would need about twenty such changes, or [rows](sample-rows.md).

**Wrong guess.** I first reported that the fixes cost 1%, from the log that had always been used. The large cost needed a rare event in a large fleet, which no benchmark had. tests/unit/exchange/test_bounded_work.py now counts executed lines at two sizes.
