# Gradual trust

## Problem

In 0.4.0 the audit rate fell from 100% to the 5% floor after 20 samples. A forger that the screen cannot see then got about 19
samples trained on for 20 honest ones, and repeated that under a new key. The same 20 audits made a fleet of new accounts slow.

## The rate

A sample is now re-executed at the rate c / (c + n), where n is the identity's delivered work. The
[threat model](../docs/reference/threat-model.md#the-bound-on-forgeries) proves a bound of 1 / (c - 1) forged samples per honest one. 12 is the
smallest c that is below 0.1. The best strategy in `rollex bench forgery` gets 0.095 ± 0.003, against a bound of 0.091.

- **Credit counts tokens too.** With samples alone, a forger earns credit with short samples and spends it on long ones.
- **Any audit that does not pass forfeits the credit.** Otherwise a forger whose audits are only doubtful has many attempts.
- **It costs more audits in all, and fewer early.** Calculated for equal lengths: 12 in the first 20 samples instead of 20, and 36
  instead of 30 in the 228 that reach the floor.

A first version (378bdde) was reverted before 0.4.0. No workload had run with it, and its queue preferred machines with many
declared slots, which a worker can lie about.

## Who earns trust first

Trust costs every machine the same audits, so scarce verifiers should go to the machines that deliver most. A gateway measures
each session's acknowledged tokens over the time in which it holds leases. An unmeasured session ranks as three times the mean,
so that fast machines are found, and one turn in eight goes by arrival.

That rank had a flaw, which a review found. Workers that had left probation, but not reached the floor, waited in the same list
when the audit backlog was full, so a stream of new keys could starve them. In a test with the real state machine, the next two leases
went to new keys. Those workers now have their own wait reason and list, and no newcomer is served from the probation list while one waits there.

## `collusion`

Commit a76ec49, the last before this work, alternated with b93f3ff three times on an idle 32-core AMD EPYC machine. Each time,
seeds 2029, 1 and 2 ran on 10 cores each, with `--fleet-processes 5`. All 18 runs were valid and met every criterion.

| Seed | Forged samples per million, before | After | Goodput, thousands an hour, before | After |
|---|---|---|---|---|
| 2029 | 550, 786, 804 | 376, 437, 563 | 963, 970, 963 | 984, 986, 985 |
| 1 | 714, 717, 655 | 366, 332, 307 | 950, 947, 960 | 1,012, 1,005, 1,006 |
| 2 | 684, 741, 535 | 236, 509, 447 | 932, 960, 964 | 991, 989, 989 |
| Mean | 687 | **397** | 956 | **994** |

- The old commit already met the target of 1,000 per million. The worst step did not improve: 0.0021 before, 0.0022 after.
- The gain is probably that of [prefix audits](verifier-time.md): two void runs with gradual trust alone gave 600 and 630. Gradual
  trust limits a forger that first earns trust under a new key, and this workload has none.
- The commits also differ in how a step's claims are paced, so I do not attribute the goodput to this work.
- Mean token lag rose from 1.55 to 1.66. Whole re-executions fell from 24% of the samples to 18%, as prefix audits took their time.

Earlier runs of every workload, on a shared machine, were void by their scheduling delay.

## A fleet of new accounts

`beacon` with `--set fleet.new_account_share=1`, on 10 cores of a busy machine. Each row is one valid run. The runs at a third of the
size have verifiers, egress and batches in proportion, and ran at the same time.

| Size | Source | Token efficiency | Yield | Mean token lag | Worst class's yield |
|---|---|---|---|---|---|
| Full | a76ec49 | 0.296 | 0.73 | 3.19 | 0.23 |
| Full | b93f3ff, seeds 2027 and 1 | **0.570**, 0.578 | 0.996 | 1.91, 1.93 | 0.12 |
| A third | b93f3ff | 0.569 | 0.995 | 1.99 | 0.12 |
| A third | The same, with every turn by arrival | 0.387 | 0.991 | 2.06 | 0.22 |
| A third | The same, without b265483 | 0.468 | 0.978 | 2.74 | 0.17 |

- Serving the fastest first gains 0.18. Slow machines pay for it: the worst class delivers half as much in the window.
- b265483 gains 0.10. It halved the audit queue, counts a lease as half an audit, and stopped reclaiming newcomers' leases while
  audits are queued.
- The list for workers that have left probation changes nothing here: a void run without it gave 0.577. No key in this fleet is hostile.
- Nearly all the remaining loss, 0.42, is waiting for verifiers. They can re-execute 50 samples of 2,000 tokens a second. The fleet
  delivered 203 a second with 24% re-executed, so they are saturated, and only a smaller c or a better order can gain more.

Token efficiency in longer runs:

| Minute | 2 | 6 | 11 | 16 | 19 | 21 | 26 |
|---|---|---|---|---|---|---|---|
| Full size, void by a scheduling delay of 81 ms | 0.46 | 0.67 | 0.80 | 0.86 | 0.895 | 0.904 | 0.96 |
| A third, at 832fdb4 | 0.47 | 0.62 | 0.76 | 0.84 | 0.913 | 0.914 | |

## The cost for an established fleet

At 832fdb4, `home` has an efficiency of 0.958 and `beacon` 0.975, against 0.953 to 0.965 and 0.979 before. Their mean token lags rose
from 1.33 to 1.41 and from 1.28 to 1.35, and that of `exhaustion` from 1.58 to 1.74. These runs did not alternate, and I did not
isolate the cause.
