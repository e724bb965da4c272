# Cells

## The problem

Every sample passed one applier thread, three stores and one reader. On separate 8-core virtual machines with TLS, one
cluster saturates at 4,900 to 7,100 samples/s. Its busiest store then uses a whole core and its applier 50 to 75% of one,
so a faster state machine would gain nothing. State, stores and reads all had to be divided.

A sample joins a worker and a task. Tasks are keyed hashes of a counter, so a partition can create its own. Partitioned
by account, a lease, its verification, a ban and the seal's checks all stay in one log.

## Decisions

The rejected options here were reasoned about, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Is a batch from one cell? | It has a part in each; the root commits those that answered | One cell per batch: `min_count`, the planner and read-ahead would all have to know of cells. Now they share one `SampleSupply` interface |
| How does a cell learn of a key? | Cell 0 enrolls it, and the root's updates carry it | A ticket that the worker carries: a gateway could forge reputation |
| Whose gateways do invites name? | Cell 0's | All: a dead cell's gateways would delay the start of other cells' workers |
| A commit gets no answer | Commit an empty batch with the same ID; the first to arrive wins | Retry: it would ignore every ban during the outage |
| A cell's call times out | Suspend the cell, let the call finish, release its samples | Cancel it: the samples stay claimed until they expire |
| How does a rank claim? | From one cell after another, each claim starting one later | In parallel with quotas: stale counts make a claim look drained |
| Which accounts move? | Those in cell 0, where leaving is one entry with the root | Any: two more messages, for a case that placement by size makes rare |

## Throughput

The first run with 8 cells and 32 ranks gave 235 to 10,570 samples/s. I had expected the stores or the enrollment of
8,000 workers to fail first. A profile showed the applier of cell 0 at 95%, three quarters of it in `count_known_batches`:
each rank's long poll recomputed the step's phase after every entry, at ranks × ranks × batches. Storing the phase, and
nothing else, gave 46,939, against 47,591 for eight independent clusters on the same 48 machines.

The goal of 60,000 is missed by the speed of one cell, not by the partitioning. A later profile showed that [the applier limits a cell before its stores do](stage-rooflines.md).
An earlier pair of cells gave 8,040 against 4,019 + 6,194, which later pairs (101%, 97%) did not repeat. Each size ran
once or twice, so differences of a tenth are noise.

One cell on one machine, alternating `04261e3` and `0c8df40`, which differ by more than cells:

| Machine | Before | After |
|---|---|---|
| A | 8,033, 8,130, 8,488 | 7,128, 8,363, 7,348 |
| B | 5,930, 6,079, 5,929 | 5,856, 5,741, 6,063 |

That is 5% less in all, and 13% less in the worst pair.

## A run with errors

Eight cells gave 50,633 at `0781a79`, without an error. A repeat gave 31,184, because I had left the benchmark's workers at 1,000 in all; they
are now per cell. The next, on a third set of machines, gave 39,908 and an `error_count` of 33,318, which then was one sum of seven kinds.

It acknowledged 7,000 samples/s more than it consumed. Ranks suspended cells six times, three gateway processes lost their ledger, and the three
slowest machines of the set ran ranks and verifiers. The logs of the workers and verifiers show no refusal and no failed check. So
expiry is the likely kind. The benchmark now reports each kind, and I tried to reproduce the run:

| Attempt | Steps | Errors |
|---|---|---|
| Four cells on one machine, with one rank paused for most of the time | 25 | 0 |
| The same, with random stores and gateways paused too | 26 | 0 |
| Eight cells on 48 machines of 2 or 3 cores, at 23,687 samples/s | 15 | 0 |
| Four cells, with one cell's verifier paused for most of the time, and at times a rank or a cell's stores | 27 | 50,095, **all expired** |

So my first guess, a slow rank, was wrong. The last attempt also acknowledged more than it consumed, 7,176 a second against 5,220: a cell
goes on admitting work that its verifiers cannot rescore in time. That fits the run, but does not prove its cause.
A stale, repeated or altered sample would break a promise. The history checker found none among `surge`'s 9.5 million.

## Fleets

[surge.md](surge.md) has the later and larger runs. A tenth of `surge` in two cells met every criterion: token efficiency 0.951, mean lag 1.41, step rate 0.961. The run is
void, because four load machines were too few (scheduling delay 83 ms at p99). Each ledger node seemed to write 21 to 24 GB for about
7.6 GB of payloads, which was [an error of the counter](written-bytes.md).

With three cells and one killed for 60 s, the other two supplied 39,737 and 36,815 samples in the two steps, against
37,440 in the step before. The longest step took 31.7 s.

## What was wrong

| Fault | Found by | Fix |
|---|---|---|
| Joining parts dropped the context token counts, so stale tokens were trained on | Reading; then 17 of 40 seeds | `BatchContents.add_part` |
| A replayed record differed in `is_reexecuted` | 2 of 2,000 seeds | The seal reports it |
| A finished rank held every admitted sample, and the other waited for ever | 1 of 100,100 seeds | An overdue step counts only unclaimed samples |
| With a slow learner, one cell supplied nothing in 3 of 12 runs | `rollex up` | See below |
| Moving every machine stopped the steps that the move waited for | The first test with real processes | A stalled step cancels moves |
| A moved machine had two bans, of which a lift ended one | The independent check | Only its new cell's is active |
| Ranks claimed for ever from a cell that lacked a forwarded ban | The same | Such a cell is not current |
| A moved worker's retry was told `unknown_lease` | The same | Its gateway reads cell 0 |

For the idle cell I blamed the claim order, and tried least recently used first: 4 of 12 runs still had one. The cause was
standby. Once a cell's samples had expired, its reopened tasks counted as work in progress, so no session got a lease, and
the other cells kept the step from becoming overdue. Counting only live samples gave 0 of 12 with either order. Separately,
each cell admitted at least a whole step, so the mean lag equalled the number of cells: 2.9 with three. Dividing that floor gave 1.2.

One check was itself wrong. It demanded a sample from every cell while others filled each step, which with `max_lag` 0
failed in 4 of 2,000 seeds. It now idles the cells that have supplied, so each must fill a step alone.

Four of the eight faults came from moves, the smallest feature: a second ID for one machine touches every promise.

## Bans, moves and restarts that race

`tests/integration/promises/cell_races.py` runs two cells of real processes. In each round it kills the learner, moves seven
machines and bans six of them, all at random times. The history checker first had to learn that a moved machine's two IDs are one.

18 runs, with 60 to 200 load workers, acknowledged 231,256 samples at 70 to 560 a second. They had 72 restarts and 432 bans, with no
violation, no lost ban, and credit equal to the sealed samples.

| Ban | The machine stayed in cell 0 | It moved |
|---|---|---|
| Of its ID in cell 0 | 47 | 97 |
| Of its account | 51 | 93 |
| By a verifier, for a forgery | 21 | 123 |

With a step interval of 1 s, steps took 1.15 s at the median, 3.7 s at p99 and 5.1 s at most. Across a restart, they took up to
14.6 s. The machine's 32 cores had a load of 30 to 127; in the last two runs, with the least load, those maximums were 1.05 and 2.8 s.
A nineteenth run was still making steps at the scenario's limit of 300 s, and so had no final check.

Writing the race, and reading for it, found these:

| Fault | Fix |
|---|---|
| A slow restart of the learner cancelled moves after the command had reported success | The command waits, and fails if a move is cancelled |
| Only a cell's report ended moves, so with the destination down the machines idled until it returned | Ticks end moves, and cancel those to a cell that is down |
| A ban of an account between two cells was refused, although the command already waits for that account's cell | The refusal is deleted |

Moves out of other cells stay unbuilt. They need a departure in two logs, bans that follow a chain of IDs, and gateways that read
any cell's archive.
