# Withholding, floods, refused payloads and the group comparison have gaps

**Partly open.** Found by a model reader of the journal.

**How it showed.** By reading. A worker that lets leases age out is paused only above 75%. Many addresses can delay handshakes. A worker can store one refused payload for each lease, gateway process and minute. The group comparison misses a lone early switch, and noisy workers raise its tolerance. A compromised gateway can get a worker banned.

**Cause.** Each defence was traded against honest workers' throughput; the threat model has the figures.

**Tried on the real programs.** No attempt stopped training. The first four rows are the `smoke` workload with 100 machines, steps of 3 s and no faults, on two busy cores, so each run was void for its scheduling delay.
The gain is the reward that the misbehaving machines' reissued tasks added, over all 4,400 to 5,500 tasks. The report's `reward_bias` also has sampling noise, and was 0.001 and 0.007 in two runs of the first row.

| Attempt | Result |
|---|---|
| 7 machines return each lease with reward 0 as failed | A gain of 0.0038, and 0.0043 with another seed |
| They return 35% of those, to stay under the throttle | 0.0037 |
| They let each such lease age out (a patched worker) | 0.0051, and 0.011 with another seed |
| 8 machines run `exhaust_all` and `malformed` | 0.0015, and no starved step |
| One key holds 64 leases, and reveals refused payloads of 131 kB through two gateway processes for 90 s | 261 reached the ledger, or two for each of its 133 leases; 483 further commits were refused before any upload. An honest worker delivered 27,037 samples, against 21,526 without that key |

**Fixed: age-outs.** They gained up to 2.6 times as much as returned leases, because a machine with one slot loses about three leases in a version window anyway, so the limit of three hardly bound it. The limit is now one, and the gains are 0.0036 and 0.0051.
A limit by slot count was rejected, since a worker declares that. In `benchmarks.scheduling`, `capacity-loss` and three variants with longer samples or less lag changed by at most 0.003 in efficiency and 0.001 in step rate, over three seeds. A worker whose leases all age out now reaches its pause after as many losses, which takes three times as long.
`test_worker_whose_leases_age_out_keeps_one` shows it.

The group comparison's two gaps were not run. A forger with the true weights evades the comparison by generating its first tokens honestly, and the bound on forgeries assumes no comparison. Floods from many addresses need more than a few keys.

**Expected failures.** `tests/unit/learner/test_group_comparison_gaps.py`, which 0.7.0 had deleted, and `tests/integration/gateway/test_refused_payloads.py`. Also `test_withholder_that_drops_leases_in_every_step_is_throttled` and `test_flood_delays_a_worker_by_few_accepts`.

**Cost of the limit of one lease.** An honest worker that loses 28% of its leases to age-outs delivers about 2 samples in 10 s while throttled, against 4 with the limit of three and 31 unthrottled. An independent model tester measured that in one run each.
