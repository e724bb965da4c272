# Who gets a reopened task

## Problem

A reopened task keeps its seeds, and went to the next demand. A volunteer read the seeds with one key, released the lease and asked with another key 2 ms later.
That key then knew all of the noise, and could [choose its switch position](token-reservations.md).

## Options

[protocol-3.md](protocol-3.md#passing-a-task-to-a-colluder) has the first five. These were weighed by calculation; only the last was built.

| Option | Verdict |
|---|---|
| Reserve the whole reissued sample on its first version | Its machine cannot switch until that sample ends, which stops 15 other slots of a server from following the learner. A sample that outlasts the window could never be reissued |
| Seeds that depend on the history of switches | It leaves one candidate per lost lease, but makes every withheld sample a fresh draw, and changes the noise of every engine, verifier and screen |
| Draw the recipient from recent deliveries | The drawn machine may not ask for minutes. Drawing until one asks favours a key that asks constantly, by a sample's duration over the time between draws |
| The n-th demand that is backed by a delivery, for a secret n | The same odds as the next row, but the delay has no bound in time |
| **A secret delay, then the first demand that is backed by a delivery** | Chosen: one draw per reopening and one counter per session |

Each delivery gives its session one credit, and every lease uses one. So a demand at the wrong time wastes a sample's work, and free keys have no credit.
The delay is uniform up to the least of 5 s, a step, and a sample's mean duration. My first version used `mean_lease_ms`, which weights accounts equally, so new keys could have shortened the delay.

## Measurements

`python -m benchmarks.task_passing`, with 320 honest slots that take 40 leases a second. Before: 200 attempts; after: 400, with `--seed 1`.

| The second key's demands | Wins before | Wins after | Its share of the demands in 5 s |
|---|---|---|---|
| One, after 2 ms | 0.875 | 0 | 0.005 |
| Eight, after 2 ms | 0.905 | 0 | 0.038 |
| Eight over 5 s | | 0.025 | 0.038 |
| 32 over 5 s | | 0.165 | 0.138 |
| 32 over 5 s, with no delivery | | 0 | |
| One after 5 s, with samples of 80 s | | 0.035 | 0.048 |

A task is reissued after 2.5 s on average instead of 0.02 s, and after 6.0 s instead of 3.0 s with samples of 80 s.

With two cells of 20 honest workers each, on the state machines, eight demands over 5 s won 8 of 100 attempts in cell 0 and 9 in cell 1, where their share was 0.074.
Eight at once, 64 without a delivery, and a second key in the other cell won none. So the share that counts is that of the cell.

## A burst of instant deliveries

A sample's mean duration follows the last 64 deliveries, so a third key could remove the delay by delivering a few hundred samples at once, however large the fleet.
They would be forged, but a ban of that key does not touch the other two. The bound on the delay is now renewed at each tick and falls by at most 0.1 s a second, so an attacker must dominate the cell's deliveries for up to 50 s.

| `--demand-count 8 --attempt-count 30`, and | Wins before | Wins after |
|---|---|---|
| `--burst-count 256 --spread-s 0.15` | 19 | 1 |
| `--burst-count 512 --spread-s 0.003` | 27 | 0 |

A fixed bound of 5 s was not chosen, since it would delay every reissue in a fleet with short samples.

## What remains

Credits can be saved: a key may hold several leases, deliver them together and spend them within 5 s. So a colluder's chance can exceed its long-run share of the work by the time for which it saves,
over 5 s. It still gets at most one task per 200 deliveries and released lease at 40 leases a second. No rule with a bounded delay avoids that, since an honest slot asks only once per sample.
If no backed demand comes within 5 s, anyone gets the task; otherwise a fleet that has delivered nothing could not retry.

## Two related faults

- At `max_lag = 0`, a lease that is granted after the step's last seal is not charged to its worker. Each cell used its own last seal. A holder in a cell that sealed early escaped the throttle,
  and in a cell without a seal every lease was charged. The root now tells the cells when the step's last seal was.
- A lease that a move had ended was refused as `duplicate`. An ended lease whose task still needs a sample is now refused as `stale`, as it already was once archived.

## A fleet that waits for the learner

The measurements above have no waiting demand. A gateway tries those in rotation, one every 50 ms, and a refusal uses no credit. So one delivery buys a key any number of chances,
and 100 keys in a row, even without a delivery, keep every honest demand from the ledger for the 5 s after which anyone gets the task.

| Beside 12 honest sessions that wait with credit | Wins on real processes | Wins on the state machine |
|---|---|---|
| 400 keys with no delivery | 3 of 12 | 42 of 60 |
| 36 keys with one delivery each | Not measured | 41 of 60 |

So while admission is blocked, only a drawn demand gets the task before the 5 s have passed. Ahead of each turn, the gateway draws a waiting session from its last 1,024 deliveries, and asks for
reopened tasks alone, which leaves the order for new tasks as it was. That doubles a waiting fleet's requests, to 40 a second for each gateway process. Its effect on the workloads was not measured.
With the real waiting list on the state machine, the 400 keys then won none of 60, and the 36 keys won 65 of 250, with 0.23 of the deliveries. On real processes the 400 keys won none of 12.

- A longer wait for keys without credit, not built: more keys outlast any wait, and one delivery each avoids it.
- Charging a credit for a refused demand, not built: honest sessions would spend theirs in one rotation.
