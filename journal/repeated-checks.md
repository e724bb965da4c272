# A second host repeats a secret share of passes

## Problem

Hosts voted twice only in a dispute, and a host that confirms false claims starts none.

| Option | Verdict |
|---|---|
| Two votes on every check | The only complete fix. Standbys have a quarter of a ledger host's cores, and would bound the cell's rate |
| A share of samples waits for a second vote | A standby that downloads weights would hold workers for minutes, and a timeout would hide the slow standbys' results |
| Hand a passed sample to another host, and rely on the rule for late votes | Nothing would keep its payload and weights, and the first vote would be forgotten, so its host would not be outvoted |
| **A check that holds no sample until a host votes for a ban** | Chosen |

One pass in 16 of the audits and in 64 of the rescores is repeated, by a keyed hash. Rescores need less, since honest workers' claims expose any scorer that is merely broken.
A repeat is dropped if no other host is online, if it waits for 10 minutes, or if 16 audits or 256 rescores already wait. Slow standbys therefore lower the share and delay nothing.

## Measurements

Forgeries trained on before the ban and the exclusion of the host, with every sample checked and prompt standbys. From `count_passed_forgeries` in tests/unit/exchange/test_repeats.py, with 400 secrets:

| Check | Mean | Median | 99th percentile | Before |
|---|---|---|---|---|
| Audit | 14.4 ± 0.8 | 10 | 63 | All |
| Rescore | 60 ± 3 | 39 | 276 | All |

On real processes, with one forger among 8 workers and a full host whose audits matched everything but its self-test, 0, 1 and 4 forgeries were trained on in three runs. Each banned the forger and named the host.
A host that also fails the self-test let none through.

## Cost

- The other hosts run 6.25% as many audits and 1.6% as many rescores as the first. Standbys therefore download the weights, which they needed only for disputes.
- Taking and reporting a rescore costs the applier 3.1 to 5.1 µs instead of 2.4, in three alternating runs of 8,000 on a busy machine. A cell with one online host pays nothing.
- A standby that votes for bans at random now holds honest workers until the third host has voted.

## A budget for cells with few checks

The shares above suit a cell at its limit. In a smaller one the other hosts were nearly idle, and 15 forgeries weigh more. So the share now rises toward 1 while a budget is unused: 20 rescores and 4 audits a second,
or the audits that two slots finish if those are fewer. The floor's repeats use the same budget, so a cell with over 1,280 samples or 64 audits a second has no further ones. The share falls in proportion to the used budget, so a host cannot tell which pass is repeated.

Forgeries that pass before the first that is repeated, on the state machine with prompt standbys. A quarter of the checks are of forgeries, after up to 250 honest ones; 50 secrets each:

| Passes a second | Audits, before | Audits, after | Rescores, before | Rescores, after |
|---|---|---|---|---|
| 1 | 18 ± 2 | 0 | 60 | 0 |
| 10 | 20 ± 2 | 1.5 ± 0.3 | 60 | 0 |
| 100 | 17 ± 2 | 15 ± 3 | 60 | 2.7 ± 0.4 |
| 1,000 | Not run | 16 ± 3 | 60 | 38 ± 6 |

The rescores' earlier figure is the one above, which did not depend on the rate. The forgery that is repeated can still be trained on first, since a repeat holds no sample.
The cost is up to that budget on the other hosts, within a standby's quarter of the cores, and a few operations for each report.

| Other option | Why not |
|---|---|
| The ledger plants checks that must fail | It finds what the self-test's altered samples find. The host that remains passes those, and can tell a planted record by its signature |
| A worker's doubtful report always goes to a second host | A forgery's report looks like any other, and only the lenient host's own check could mark it |
| Repeat only rewarded samples | It at most doubles the share, and leaves a forged zero unchecked |

## Every pass, while the other hosts keep up

A host may be lenient on a single sample, so only a second vote on every check is complete. Its cost has two parts.

- **The applier.** With every rescore repeated, taking and reporting one cost 27 to 43 µs instead of 7, in three alternating runs of 8,000 on a busy machine. A whole sample costs about 60 µs, so a cell at its limit would lose a quarter to a third of its rate.
- **The audits.** 3,000 workers need 105 slots for the floor. Two standbys with a quarter of eight cores have four, so samples that waited for them would cut the rate to 4%.

Neither cost arises below those limits, and the first budget stopped far short of them. It is now 500 rescores a second, which is about 1.3% of the applier, and 100 audits or what the standbys' slots finish.
Full hosts give repeats [their free slots](bug-475-full-hosts-repeat-few-audits.md), and at least two. The share is 1 over the first half of the burst, and not only with an unused budget.

Forgeries that pass before the first that is repeated, measured as above, with standbys of 64 slots and 30 secrets each, or 16 at the highest rate:

| Check | Passes a second | Before | After |
|---|---|---|---|
| Rescore | 100 | 4.7 ± 1.0 | 0 |
| Rescore | 350, as from 3,000 workers | 13 ± 2 | 0 |
| Rescore | 1,000 | 50 ± 11 | 1.6 ± 0.4 |
| Rescore | 4,650, as from 40,000 | 69 ± 12 | 11 ± 3 |
| Audit | 20 | 1.9 ± 0.4 | 0 |
| Audit | 100 | 10 ± 2 | 0 |
| Audit | 230 | 15 ± 3 | 1.6 ± 0.5 |

Up to the budget, the other hosts now do as much work as the first, and the stores read each payload once more. With two hosts of which one votes for bans at random, more samples are disputed and dropped.
On real processes with 8 workers, four runs with a lenient host each banned the forger with no forgery trained on, as did four with the first budget: three cores did not reach the rates at which the two differ.
