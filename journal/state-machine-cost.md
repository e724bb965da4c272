# The cost of the state machine

**Goal.** Half the CPU per sample in `Exchange.apply`, and no command or frequent query above 5 ms, in plain Python
and with every logged command keeping its effect. **Both are missed.** A sample costs 1.6 times less at registry scale
and 1.4 times less at saturation. The longest pause fell from 45-219 ms to 11-15 ms.
Later, [short commands](short-commands.md) cut the pauses to about 3 ms, and [huge pages](#huge-pages) saved another 7 to 13%.

## Method

`python -m benchmarks.state_machine record LOAD PATH` writes the log of a modelled cluster, and `replay PATH` applies it
in a fresh process, with decoding and encoding and without the cyclic collector. `registry` has 40,000 sessions, 4,550
samples and 5,000 heartbeats a second, spare audits, bans and 690,000 samples in memory. `saturate` has 64 sessions and
16,000 samples a second. It sends one lease request per sample, where the real load sends one per four, so it overstates
what the lease path gained.

Figures are from an 8-core AMD EPYC virtual machine with Python 3.11.7. Its speed varies twofold with the load on its
host: the old code took 45 to 101 µs a sample on one log. From runs that followed each other I first concluded that I had
reached a factor of two, which was noise. So versions are compared in lockstep: each has a process, and they take turns
on one core, 2 s or 0.2 s of log at a time. Only figures in the same row or series are comparable.

## Result

Before is commit 2c7ecb6, the released state machine with a limit on ticks. Both sides get the same log.

| Load | µs per sample, before | After | Longest call in ms, before | After |
|---|---|---|---|---|
| registry | 159 | 97 | 137 | 14 |
| registry | 167 | 103 | 173 | 15 |
| registry | 195 | 122 | 219 | 11 |
| registry | 200 | 125 | 45 | 15 |
| saturate | 45 | 32 | 10 | 4 |
| saturate | 75 | 53 | 11 | 8 |
| saturate | 94 | 67 | 60 | 7 |
| saturate | 101 | 73 | 63 | 18 |

The last three registry rows lack the last change below. Of about 94,000 calls in a registry minute, 71 to 200 take over
5 ms, against 1,437 to 1,769. The registry log has ticks of 256 and claims of 256. With the released 4,096 and 2,048, the
old code's ticks took up to 52 ms and its seals 29 ms.

## Where the 140 µs of [registry.md](registry.md) came from

The old code, one run each, at the same time on different cores:

| Variant | µs per sample | Remarks |
|---|---|---|
| No collector, no fork | 126 | The `saturate` log: 82 |
| A snapshot fork every 30 s | 137 | 12 µs more system time, 1.2 page faults a sample, 16-33 ms per fork |
| Default collector | 146 | Only 2 µs in the collector, so the rest is noise. One pass took 220 ms |

So neither copy-on-write nor collection explains it. Two thirds are there with a small state too.

## What each change gained

Each row adds to the one above. The registry log of this series had no disk limit, and ticks and claims of 512. The
saturate series had only six turns, and its rows vary by about 7 µs.

| Change | Commit | registry | saturate | Mostly in |
|---|---|---|---|---|
| Before | 2c7ecb6 | 114.7 | 82.9 | |
| One keyed BLAKE3 hasher, reset for each draw | 34e27ff | 110.7 | 77.6 | 0.39 µs a hash, not 0.93 |
| No `min`, `max` or `Enum.MEMBER` per sample | 5d3ffe4 | 102.4 | 72.8 | They take 130-170 ns; a call takes 42 |
| No task records; session counters | 9e45649 | 91.7 | 70.0 | `GetStatus` 34 ms to 0.2; commits and heartbeats -30% |
| Leases built as they are granted | 8743f2c | 86.5 | 51.1 | No scan of the held leases |
| Shorter verdict path; bans do not scan all audits | 6962ba5 | 83.4 | 47.9 | Verdicts 13.7 to 11.0 |
| Claims and seals a group at a time | 217c5bf | 80.1 | 54.8 | Seals 10.6 to 9.3 |
| Ticks do not skip evicted entries; large batches are split | 2c26c42 | 77.6 | 47.7 | Ticks 14.4 to 12.3 |
| Samples by page, blobs in 256 shards | 5c1d3c3 | **84.5** | **54.1** | Costs 9%; see below |

A second series has the registry's disk limit and a learner that claims whatever is ready:

| Change | Commit | registry | Claims alone |
|---|---|---|---|
| Before | 2c7ecb6 | 159.2 | 36.5 |
| All of the above | 5c1d3c3 | 130.9 | 37.0 |
| Indexes of waiting groups and searched pages | 75be7fb | 96.9 | 5.5 |
| `sorted`, not `heapq.nlargest`, for spare audits | 2cc4d57 | 96.0 | 5.5 |
| Lists of samples looked up in one loop | b6ee520 | 96.9 | 5.4 |

The last is within noise here, and gained 1.4% to 2.2% in three saturate runs. I expected far more, from overlapping
cache misses.

My first model missed the largest item. A real run showed claims of 10 to 25 ms, because near the disk limit each walked
10,000 groups that had only a straggler left. The index is a `bytearray` with a flag per group: it keeps the released order
of IDs, an update is one store, and `find` is `memchr`.

**The split tables trade CPU for pauses.** A dict whose entries come and go is rebuilt whenever its entry array fills. With
500,000 entries that took 25 ms in the benchmark's quiet runs. A real 40,000-worker run had pauses of 150 to 460 ms about
every 15 s, which alone failed its acknowledgement p99. So the tables are kept, although each lookup is now a Python call.

## What did not help, or was not done

| Idea | Result |
|---|---|
| Python 3.13 with profile-guided optimization | 57.4 µs against 61.2, and 44.1 against 46.1 |
| `PYTHONMALLOC=malloc` | 53.3 µs against 46.1 |
| The same with `glibc.malloc.hugetlb=1` | 77.9 µs against 84.5, but pauses of 10-19 ms in commands that took 2 |
| `gc=False` on `State`, for faster stores | 33 ns against 36 |
| A batched heartbeat operation | Not built: decoding and encoding, which it would save, are 0.35 of 2.5 µs |
| `GetFinishedPage` returns the page's bytes | Not built: clearing the commitments would move from the archiver into the serial process |
| A smaller `Sample` in replies | Not built: all of msgspec, decoding included, is 12% of the profile |

## What is left

A saturate sample takes 2,760 bytecodes and 81 calls, and no function has more than 5% of the bytecodes. The native
profile has 36% in the evaluation loop, 13% in dict lookups and 9% in allocation. That a much faster interpreter gains 5%
suggests that the time goes to memory stalls: a sample is a dozen separate objects, visited ten times. I had no hardware
counts to confirm it. Another factor of two needs contiguous records, and so compiled code, or several state machines.

Pauses that remained, until [short-commands.md](short-commands.md):

- Heartbeats and lease requests take up to 15 ms, presumably when `sessions` and `groups`, 40,000 entries or more, are rebuilt.
- A tick that releases 256 samples and evicts 512 blobs takes up to 12 ms, and a seal of 256 up to 8 ms.
- A ban starts an audit of every unconsumed sample of its account in one command. The model's accounts have two machines,
  so this is not measured. For an account with thousands it must be far above 5 ms. Bounding it changes what a ban does.
- `GetLeaderboard` visits every account.

## Compatibility

That release's snapshots have format 2, and `exchange/migration.py` reads format 1: 2.1 s for a state of 121 MB, against 1.3 s for format 2.
A `Tick` with no `limit` has the released one, and a batch is split only if it is larger than the limit, which no
batch is at 4,096.

The released code recorded 1.26 million random commands, with changes of settings, disk limits, volunteer checks and, for a
quarter of them, pages of 8 samples. The new code gave the same result, blob changes and status for each, and at 3,272
snapshots the same state and the same backup as the migrated released snapshot. A released snapshot of the registry model, migrated
and given the next minute of log, gave the same results as the released code. That check needs both versions, so it is not
in the repository; `check_invariants` recomputes every new index and counter in the random histories.

**Mistake, found in review.** That check missed a change in 8743f2c: a lease from a reopened group shortened the search of
the open groups, so a replayed request could get another task, and its acknowledged sample would be refused. It needs more
than 16 unsuitable open groups. With large requests and uneven token counts, 3 of 480 released histories diverged; with the
released search limit restored, none did in 1.86 million commands. `test_migration.py` now replays 800 commands of one of the
three against the results of the released code.

## Work per batch instead of per sample

Before restructuring anything I deleted each candidate outright, which bounds what it can gain. The saturate log, in
lockstep on one core of a busy 32-core AMD EPYC virtual machine, two runs:

| Without | µs per sample | In the affected commands alone |
|---|---|---|
| Nothing (two processes) | 42.8, 42.7; 43.7, 42.5 | |
| The blob table and the store's feed | 35.6; 37.4 | 6.8 less |
| Encoding `Sample` records in checks, claims, seals and pages | 39.6; 41.2 | About 1 less in each |
| Checking receipts | 41.9; 43.7 | 0.5 less |
| Credits to workers and accounts | 42.8; 44.1 | 0.3 less |
| The index of live IDs | 43.4; 44.6 | 0.2 less |

So all of them together are a quarter of the time, and none can be removed whole.

- **Releasing and evicting payloads in bulk** (62ea38a) halved the calls per blob. It gave 48.9 and 49.4 µs against 49.3 and
  50.1, and was harder to read, so it is reverted.
- **Encoding a record takes 0.15 µs when it is cached and 1.1 µs here.** That confirms the earlier guess: the time goes to
  memory stalls, not to instructions. Only the seal's reply could do without records. It would gain 2%, and the learner would
  have to repeat the seal's changes to each record, so I did not build it.

## Huge pages

In a virtual machine a TLB miss walks two sets of page tables. The earlier attempts missed the objects themselves: they are
in Python's 1 MiB arenas, which are mapped one at a time and not through `malloc`. One lockstep run per column:

| Variant | saturate, µs | registry, µs | Longest saturate call, ms |
|---|---|---|---|
| Small pages | 43.8 | 89.7 | 3.9 |
| `glibc.malloc.hugetlb=1` | 42.6 | | 9.4 |
| The same with `PYTHONMALLOC=malloc` | 44.5 | | 10.4 |
| The same with arenas from `aligned_alloc`, which were never freed | 39.1 | | 10.2 |
| **`MADV_COLLAPSE` on the existing heap** | **39.9** | **77.8** | 5.8 |

A thread of the leader's applier now collapses its heap, 2 MiB at a time (`ledger/huge_pages.py`). Followers do not, because
each snapshot's fork would split the pages again. The applier stalls while a range is copied, so copying gets 2% of the
time, and a new leader needs about 20 s for 500 MB. The stalls were 1.2 ms at the median but 9.3 ms at p90, presumably while
the host backs an unused page. Touching and freeing a huge page just before each copy lowered the p99 to 1.6 ms.

In three pairs of `rollex bench saturate` on an idle machine, the leader's applier used 1.12, 1.12 and 1.11 times a
follower's user time before, and 1.04, 1.07 and 1.02 after: about 7% less. The rate did not change (12,496, 9,673, 13,735
against 12,403, 12,132, 12,967), since the applier was at most 82% busy in those runs.
