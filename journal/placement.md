# Long problems go to fast machines

In `reasoning`, the samples that age out are long ones on slow machines. The same problem would have finished in time
on a fast one. Lengths cluster by problem, so a group's length can be predicted from earlier samples of its problem.

## Design

The ledger keeps up to 16 groups open, and gives a session the one whose length ranks among recent lengths as the
session's speed ranks among recent speeds. A group's age counts against the mismatch, so none waits more than a step.

Ranks need no model of either distribution. A ratio of logarithms would also do, but `math.log` may differ in its last
bit between machines, and replicas must agree. When samples take under a sixteenth of the version window, there is
no pool and no cost.

## Measurements

`python -m benchmarks.placement` drives the real state machine in virtual time, with instant verification.
Token efficiency, one seed each:

| Variant | Without placement | With |
|---|---|---|
| Older tokens usable as context, as in `reasoning` | 0.850 | 0.915 |
| No context | 0.473 | 0.405 |
| No context, and age-outs do not throttle a worker | 0.565 | 0.538 |
| The same, and a task that aged out is closed, not retried | 0.697 | 0.725 |

Without context, placement first made things worse, and two older rules mattered far more than it did:

- **An age-out counted as an abandoned lease.** Four honest workers were throttled from 240 leases each to 4.
  Age-outs are now free while the fleet's samples are long. A review then showed that a worker could hold leases for
  ever at no cost, so each delivery buys only four.
- **A task that aged out was retried,** and aged out again, each time after a whole window of generation.

With the running cluster, placement took `reasoning` from 0.805 to 0.866, and the yield of long samples from 0.941 to 0.997.
Without context it gave nothing: 0.612 against 0.613 and 0.604, the latter two in void runs. There 8% of the tokens were
lost after their acknowledgement, because re-executing a long sample outlasts its remaining steps. Starting no
*spare* audit in a sample's last two steps gave 0.647, in one run. Forgers could use that, so [0.6.0 drops it](bug-094-optional-checks-evaded.md).

## Dropped

| Idea | Efficiency without context, against 0.70 to 0.71 |
|---|---|
| Retry an aged-out task only on a faster machine | 0.677 to 0.711 |
| Estimate a problem's length from its unfinished samples too | 0.711 |
| A pool of 32 groups | 0.706 |
| Decide that samples are long from each account's mean lease time | 0.405; hence the fleet-wide `mean_sample_ms` |
