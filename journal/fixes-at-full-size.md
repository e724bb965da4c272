# The latest fixes at full size

**Question.** Do the fixes since `6b168136` lower what three ledger machines carry, or break a promise at full size? Three kinds of them add work or delay under load:

- A node now copies only a snapshot that two nodes have produced, so both followers fork at once, and a leader forks while a follower is down.
- Verifiers repeat more passes.
- Intake and the pace at the disk limit have changed.

A 32-core machine cannot answer: the fleet and the gateways of 40,000 workers alone saturate it.
The comparison is with [the last run of 40,000 workers in two cells](shared-machines.md), which had a step rate of 0.963 and an acknowledgement p99 of 314 ms.

**Answer.** The machines carried no fewer samples, and neither history check found a violation. With 40,000 workers the other figures are close to the earlier ones too.
Under overload the rate was higher and more even, but **the step rate fell to 0.903, and the recovery from a machine's loss took 24.5 s**.
**Both runs are void**, so they neither show nor exclude a regression, and [the reference](../docs/reference/performance.md#the-registry) keeps its figures.

## Every run

The method, settings and faults are those of [the earlier runs](shared-machines.md#method), on 18 and 34 other virtual machines. The ledger's had under 0.03 cores of steal in the 8 s probe.

| 40,000 workers, two cells | `ebfaf09d` | `75ec8c18` |
|---|---|---|
| Validity | Valid | **Void**: a fleet process's scheduling delay had a p99 of 89 ms, above 50 |
| Steal in cores: the surviving ledger machines; the lost one | 0.9, 0.5; 0.2 | 0.3, 1.8; 0.1 |
| The same for gateways; the fleet | 0.1 to 0.4; 0.1 to 0.6 | 0.5 to 2.5; 0.8 to 2.3 |
| Samples a second | 4,590 | 4,580 |
| Step rate | 0.963 | 0.958 |
| Acknowledgement p50; p99; maximum | 59; 314; 985 ms | 73; 372; 5,902 ms |
| CPU time per sample: all servers; appliers | 4,524; 680 µs | 4,552; 619 µs |
| Violations; honest bans | 0; 0 | 0; 0 in 2.45 million samples |

| Overload, three cells | `ebfaf09d` | `1cfeb234` |
|---|---|---|
| Validity | Valid | **Void**: that p99 was 344 ms |
| Steal in cores on the ledger machines | 0.1 to 0.5 | 0.1 to 0.4. Gateways had 0.6 to 3.4 |
| Samples a second | 11,560 | 13,090 |
| The worst minute, as a share of the best | 0.56 | 0.80 |
| Step rate | 0.954 | **0.903** |
| Median of a seal; of a publication | 0.16; 0.53 s | 0.33; 1.68 s |
| Acknowledgement p50; p99 | 188 ms; 4.3 s | 263 ms; 5.4 s |
| Recovery after the machine's loss | 5.0 s | **24.5 s** |
| Whole groups | 0.74 | 0.76 |
| Server CPU time per sample | 4.1 ms | 3.9 ms |
| Violations; honest bans | 0; 0 | 0; 0 in 5.8 million samples |

## Not explained

The learner's calls do not pass through the slow fleet or gateways, so their steal is an unlikely cause of the longer steps. The appliers stayed near saturation, where the earlier pace had left them partly idle for minutes.
That probably delays each seal and publication, but no run isolated it. Leaders forked three times in the window, against once, which is too rare to lengthen every step.

## The long recovery (open)

A recovery ends once 90% of the reveals take under 1 s, for 5 s in a row. So it includes the time in which spare capacity drains the failover's backlog. The earlier run had idle appliers, and this one had none.
`tests/support/intake_overload.py` shows that effect with a leader for 100 samples a second that stalls for 3 s, leases of 10 s and steps of 15 s:

| Offered load, as a share of the capacity | Time until five such seconds | Such seconds among the 30 before the stall |
|---|---|---|
| 0.6 | 7 s | 30 |
| 0.9 | 13 s | 30 |
| 2 | 15 s | 20 |

At capacity only fewer leases drain the backlog, and the leases that are out arrive for one more lease duration. The intake budget's own queue also fails the criterion in a third of all seconds.
This is a model's result. It does not exclude the fleet's delays, or the one machine that led all three cells meanwhile, as further causes at full size.

No fix was built. Keeping 40% of the capacity spare would cost that much of the rate. Acknowledging the newest reveals first would meet the criterion, but only by delaying the oldest, which are the nearest to going stale.
The overloaded case of `test_reveals_are_timely_within_five_seconds_after_a_failover` is an expected failure.
