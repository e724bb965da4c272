# Long samples, a capped learner, and the loss of the fastest machines

## Problem

`capacity-loss` has samples of 6,000 tokens, a learner that takes 384 to 512 of them every 20 s, and servers that leave at once. With the earlier rules, real processes reached a token efficiency of 0.41 and a step rate of 0.57
(a void run, with 1,000 problems). Half of the capacity idled while the learner waited.

`python -m benchmarks.scheduling` runs a workload on the real state machine in simulated time, in 15 s. It gave 0.44 and 0.69 for that run, and showed four causes:

1. A learner that waited for its minimum got at most (K + 1) / 2 steps' worth of tasks, and these samples need four.
2. Half of a step's samples came from split groups, which did not count toward the minimum.
3. After the departure, standby took five steps to end, since a slow session had half the limit.
4. Sessions on standby did not get the departed machines' tasks.

## The ceiling

`python -m benchmarks.capacity_ceiling` gives 0.711, 0.744 and 0.708 for seeds 2041, 1 and 2. The fastest slots supply the cap, lengths are matched to speeds by rank, and audits, downloads and the detection of a departure take no time.
The target was 92% of that. My first version gave 0.675, because it counted lost samples toward the cap.

I changed the workload once after the first results, from 1,000 problems to 333. The fleet is a third of `reasoning`'s, and the ceiling assumes that a problem's length is known. In the model that changed nothing (0.588 and 0.581).

## Admission

In the model, in the order in which I tried them. Rows with a range have two or three seeds. Differences below 0.02 are noise.

| Rules | Efficiency | Step rate | Longest reissue |
|---|---|---|---|
| The earlier ones | 0.437 | 0.69 | 81 s |
| The limit grows by what a waiting learner would have taken; standby costs at most a step's tasks; sessions on standby get waiting tasks | 0.574 | 0.84 | 46 s |
| Also in the first step, and standby ends with a short step | 0.560 to 0.585 | 0.93 to 0.95 | 48 to 61 s |
| Not in the first step, 333 problems | 0.589 | 0.90 | 46 s |
| Expiring groups count toward the minimum | 0.581 | 0.99 | 46 s |
| The growth is capped by K and by the samples' duration | 0.587 to 0.602 | 0.98 | 43 to 48 s |
| **Instead of ending with a short step, the standby speed falls four times as fast** | 0.589 to 0.615 | 0.92 to 0.99 | 47 to 48 s |

Counting expiring groups costs whole groups: 0.53 became 0.42.

What failed:

- **Growth in the first step** counted the initial limit twice. The limit reached 3,400 where 2,100 suffices, and the queue turned up to 0.2 of the capacity into context.
- **A cap of K steps** lost 21% of the tokens of a fixed batch with no context (`benchmarks.admission --step-s 10 --group-size 32 --claim-mode per_step --fixed-batch`, with a quarter of the machines). With K - 1 it loses 4 to 14%, against 1% before,
  and a step takes 22 s instead of 26 to 37. That is a real cost: the lost samples are the long ones.
- **Ending standby after each short step** made an ordinary oversupply oscillate, with a fill of 0.963 instead of 0.978.
- **Three or six times the gain on the backlog** drained it sooner, and starved the learner after the departure.
- **Finer placement** gained under 0.01. While the limit binds, the pool of open groups is empty.

Variations, one seed each, before the last row of the table:

| Variation | Earlier rules | New rules |
|---|---|---|
| Timed steps of 200 to 250, 8,000 tokens, servers 2.7 times as fast | 0.260, step rate 0.70 | 0.359, 0.98 |
| 12,000 tokens, groups of 16, `max_context_lag = 8`, four slots per desktop | 0.271, 0.58 | 0.316, 0.89, and 0.017 throttled |
| No context, groups of 16, a cap of 300 | 0.208, 0.83 | 0.238, 0.99 |
| No context, 9,000 tokens, timed steps of 128 to 256 | 0.317, 1.00 | **0.276**, 1.00 |
| Timed steps of 256 to 512, groups of 16, servers 1.8 times as fast | 0.579, 1.00 | **0.560**, 1.00, with the last row |

Without context, the weaker standby lets in slow machines whose samples go stale.

## Throttling

| Cause | Rule |
|---|---|
| A slow machine or old weights make leases age out | Age-outs lower a worker's limit to three leases per session, and pause it only above a loss rate of three quarters. Each takes a whole version window, so a withholder that uses them drops at most three samples per session and window |
| A lost gateway or a sleep ends a session that holds more leases than slots | The loss rate's weight follows the leases that it held, up to 64, so one timeout stays below the threshold. Declaring slots already gave that weight |
| A machine's share decays on standby, and it could then fill only two slots | It may borrow as many slots as it has ever delivered samples, at most 64 |
| A long lease of a borrower was reclaimed | That restricts borrowing, but is no loss if the worker has delivered |
| The limit binds, and a worker is beyond its share or behind a long audit | It is told `standby`. This changes only the label: the learner has no use for its samples |

I considered excusing an age-out by the worker's speed or by the age of its weights. A withholder can choose both, and could then drop any number of failures.

## Real processes

One valid run with seed 2041 on four cores: efficiency 0.572, which is 80% of the ceiling, and step rate 0.926. Both **miss** their criteria. The longest reissue took 46 s, and under 0.001 was throttled.
One step took 39 s. Two void runs gave 0.559 and 0.582, at step rates of 0.970 and 0.952.

The model puts the cost elsewhere at 0.006 in `slow-learner`, whose lag rises from 2.62 to 2.81 with the weaker standby, and at nothing in `collusion`. It has neither workload's events or forgers.

## What remains

In the model, `max_audit_rate = 0.05` gives 0.619 instead of 0.589, and versions that arrive 4.5 s later give 0.562. With no audit time and no download it is 0.600, so most of the gap to the ceiling is admission itself:

- The first leases go to machines of unknown speed, so the limit first rises to what slow machines need. Its queue drains in the window's first minute, when few samples start.
- After the departure, slow machines start at the learner's rate, over a minute, and not all at once. Counting a slow session's lease as a fraction of a task gains little; see below.

## A second design, not kept

A lease of a session slower than the mean counts toward the limit in proportion to its speed. Mean efficiency in the model:

| Workload | As built | Weighted | Twice the discount |
|---|---|---|---|
| `capacity-loss`, six seeds; its step rate | 0.608; 0.966 | 0.608; 0.981 | 0.616; 0.993 |
| Timed steps, groups of 16; three seeds, as in the next three rows | 0.664 | 0.666 | 0.678 |
| No context, 9,000 tokens | 0.304 | 0.310 | 0.306 |
| Faster servers, timed steps of 200 to 250 | 0.302 | 0.292 | 0.275 |
| 12,000 tokens, groups of 16 | 0.423 | 0.414 | 0.433 |
| `slow-learner`, one seed; its lag | 0.496; 2.82 | 0.512; 3.13 | |

It steadies the step rate, but gains no efficiency overall, raises the lag and needs a sum over sessions. On three seeds, against 0.610: no standby margin gave 0.601, twice the margin 0.603,
placement by the step's phase 0.601, a pool of 48 groups 0.588, known lengths and speeds 0.611, tiny weights 0.605 and instant audits 0.635.

After the departure the fleet is busy, and about 0.2 of its tokens become context. The ceiling also has foresight: before the departure, it already replaces the samples that the departure will lose.
Without that it is 0.671, 0.705 and 0.670. Separately, 12 s for delivery and audits give 0.665, 0.690 and 0.659. The criterion is unchanged.

## Three seeds

Valid runs on four cores of a busy machine, seeds 1 and 2 at `33aa2550` and seed 3 at `122fdc78`. None broke a promise or banned an honest worker, and under 0.001 was throttled. **The efficiency is missed** in each, and the step rate of 0.95 in one.

| Seed | Efficiency | Share of the ceiling | Step rate | Longest reissue | Idle, `learner_busy` | Context | Abandoned | Efficiency by minute |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.606 | 81% | 0.951 | 43 s | 0.219 | 0.125 | 0.035 | 0.33, 0.51, 0.75, 0.77, 0.82 |
| 2 | 0.584 | 82% | 0.946 | 43 s | 0.248 | 0.119 | 0.039 | 0.35, 0.48, 0.78, 0.77, 0.75 |
| 3 | 0.602 | 83% | 0.970 | 52 s | 0.224 | 0.128 | 0.037 | 0.31, 0.45, 0.88, 0.74, 0.84 |

The servers leave in the second minute. Before that the learner's cap binds, so most of the idle time is unavoidable. Afterwards three or four steps in a row take 385 to 445 samples instead of 512, and the slower machines' samples
outlast the version window. The runs agree with the model and show no further cause, so there is no third design. Even with instant audits, the model stays below the criterion.
