# The history check of 0.7.0

## Problem

0.7.0 adds votes, token reservations, the wait after two lost disks and new baselines. The [history check](../tests/history_check/README.md)
of 0.6.0 knew none of them. It also dropped no unsynced writes, checked P3a only within a connection, and left 4.8% of one history's
acknowledged samples unread. A model tester that wrote no product code extended and ran it.

## Promises and their predicates

| Source | Promise | Predicates |
|---|---|---|
| guarantees.md | Durable on two of three, also after a power loss | P1a, P1c, `unread_sample` |
| guarantees.md | Verified, at most once, fresh | P2a to P2d, V3 to V8 |
| guarantees.md | Versions never decrease; a restart neither replays nor loses | P3a to P3e |
| guarantees.md | Caught means excluded; a first vote holds the worker; no honest ban | P4a to P4d, B8, `suspicion_hold`, `missing_ban` |
| guarantees.md, ledger.md | No acknowledgement without a quorum, or after two lost disks | P5a |
| guarantees.md, architecture.md | One faulty host of three causes no honest ban, no dropped honest sample, and no wrong reward unless it confirms a false claim | P4d, V4, `vote_quorum`, `honest_rejection` |
| protocol.md | Seeds follow their reservation, which never changes and which the reveal must match | `early_seed`, `reservation` |
| protocol.md | A retry is acknowledged again; a task's first reveal wins | L2, L49 |
| training.md | Baselines and advantages | R19, R20 |
| threat-model.md | Every drawn sample is re-executed; an undecided audit has waiting samples re-executed | V5, V8, V10, V17, `lost_trust` |

No history checks the bound on forgeries, which is an expectation, nor disk reservations or idempotency keys.

## Review of the authors' changes to the check

| Change | Verdict |
|---|---|
| R19 accepted any baseline of a split group that had a plausible count, and the biased baseline of the whole group | Weaker. The checker now recomputes the first part, the prior and the advantage |
| `suspicion_hold` still ended at one pass, although one pass no longer ends a check | Weaker than the new rule. It now ends when two hosts agree or abstain |
| No verifier was lenient, and every worker made a claim, so V4 could hardly fail | A gap. Three biases that the self-test cannot see, missing claims and claims of 0 are new |
| Three hosts; a failure counts from the second host; C7 ends a check by the vote rule | As strict, for the new rules |
| `lost_trust` lost its excuses for outages, and gained two: probation after a change of run, and audits that a disk limit ends | Stricter, apart from the documented rules 8 and 9 |
| `crash` accepts a failed self-test, and the exits after `--trust-disk` | As strict: each needs its fault and its message |
| `--upgrade-from` is deleted | tests/upgrade_check covers upgrades |

One line of `tests/simulation/cells/simulation.py` changed too (5c7efef8). It is as strict: the deadline and both conditions, that every cell supplies and
every move ends, are the same. Of seeds 0 to 59, only 29 differs. There the old line idled the only cell with workers, so no step could end the move.

## Planted bugs

Besides the mutations of a recorded history, bugs were planted in a copy of the source.

| Bug | Reported as |
|---|---|
| No `fdatasync` and no `O_DSYNC` | L24: no leader after the power loss |
| The store syncs 2% of its writes | P1c. The first attempt hung in the read of a lost payload, which now has a timeout |
| One more key is disclosed; a reservation can be replaced; a reveal is not compared with it (one run) | `early_seed`, `reservation` |
| One vote decides a check (one run with the next) | `vote_quorum`, V4, P4d |
| A split group is compared with all its verified members | R19. A first run, with 49 split groups, did not show it |

## Histories

Each ran once, on a shared machine with a load average of up to 88 on 32 cores. The rate includes outages. The first two precede the new predicates.

| Source | Seed | Cells, profile | Changes of run | Acknowledged; per second | Faults; power losses | Reports |
|---|---|---|---|---|---|---|
| 2d0c1c28 | 101 | 1, `replay` | `from_version` | 181,388; 484 | 33; 0 | None |
| 2d0c1c28 | 102 | 2, `replay` | `restore`, `new_run` | 228,936; 565 | 35; 0 | 3 R19 (a) |
| cdd0c39e | 201 | 1, `context` | `from_version` | 197,470; 447 | 38; 2 | None |
| cdd0c39e | 202 | 2, `replay` | `restore`, `new_run` | 273,313; 467 | 50; 3 | None |
| 5d00138d | 301 | 1, `plain` | `restore` | 139,134; 505 | 26; 6 | 503 R19 (b) |
| df7bea4b | 302 | 2, `checkers` | `restore`, `from_version` | 151,849; 511 | 31; 1 | 15 `lost_trust` (c) |
| df7bea4b | 303 | 1, `disk_limit` | `restore`, `new_run` | 121,494; 435 | 32; 0 | 52 R19 (b) |
| c776c4fb | 401 | 1, `changing_lag`, `problem_set` | `restore`, `end_then_from_version` | 164,475; 613 | 31; 2 | None |
| c776c4fb | 402 | 2, `context` | `restore`, `new_run` | 158,970; 474 | 30; 6 | 10 L49 (d) |
| 01e47ac5 | 501 | 1, `faulty_problems` | `restore` | 77,697; 346 | 25; 2 | None |
| 01e47ac5 | 502 | 2, `retention` | `add_cell`, `restore` | 103,780; 467 | 29; 1 | 28 L49 (d) |
| bc1033ff | 601 | 1, `replay` | `restore`, `from_version` | 335,684; 970 | 38; 4 | 1 `unread_sample` (e) |
| bc1033ff | 602 | 2, `replay` | `restore`, `new_run` | 332,132; 818 | 47; 3 | None |
| bc1033ff, after (e) | 601 | 1, `replay` | `restore`, `from_version` | 281,313; 925 | 34; 2 | None |
| 06437e99 | 801 | 1, `replay` | `restore`, `from_version` | 128,152; 165 | 41; 3 | None |
| 69cef327, and (f) | 802 | 2, `episodes` | `restore`, `new_run` | 123,402; 177 | 45; 3 | None |
| 123c8c8d | 901 | 1, `replay` | `restore`, `from_version` | 200,483; 437 | 43; 2 | None |
| 123c8c8d | 902 | 2, `episodes` | `restore`, `new_run` | 193,237; 419 | 46; 5 | None |
| 99cbe398 | 9101 | 1, `replay` | `restore`, `from_version` | 195,650; 433 | 48; 6 | None |
| f997c818, before a rebase | 9102 | 2, `episodes` | `restore`, `new_run` | 185,645; 397 | 41; 1 | None |
| c46bf6fa | 9103 | 1, `inexact` | `restore`, `from_version` | 218,405; 467 | 44; 3 | None |
| 461a0d9a | 9104 | 1, `disk_limit` with the trainer of `inexact` | `restore` | 151,031; 454 | 29; 1 | None |
| 461a0d9a | 9105 | 1, `checkers` | `restore` | 154,332; 447 | 31; 1 | None |
| e632e55f | 9111 | 1, `replay` | `restore`, `from_version` | 206,097; 460 | 38; 2 | None |
| e632e55f | 9112 | 2, `episodes` | `restore`, `new_run` | 157,182; 351 | 50; 4 | None |

Reports (a) to (d) were of documented behavior, so the predicate was corrected and the same history was checked again, without a report. For (a), that covered only the checks of seals.

- (a) A batch that a cell had prepared split its group and was then aborted, so a late member was committed before the first part.
- (b) 029827d3 had given the prior to a member that is alone in its first part, after the predicate was written.
- (c) The new missing claims made a volunteer's check differ from its sample, which has both audited. With equal tokens, those audits are wasted.
- (d) Since 20e75ab1 a move ends its account's leases at once. Their refusal says `duplicate`, although the task is still open.
  That exception first covered any later refusal, and the histories above were checked with it. It was then limited to leases that overlap the move.
  A history with only moves (seed 701, 21,306 acknowledgements, 15 moved workers) passes with that, and has 18 reports without it.
- (e) The harness read a cell's last 10,000 samples after one node's power loss, but 25,199 had been acknowledged since. So 1,968 earlier ones were read only later,
  and none was lost. It now counts back from the power loss, and the trial was repeated.
- (f) Up to seed 801, the trainer's weights had 112 bytes, so the learner stored only snapshots and no history had a merged delta. Since 0e5f4384 they have
  1,320 bytes, with a merged delta every 4 versions and a base every 9. Seed 802 ran with that trainer and with the three fixes of the worker's cache in [long-lived-bases.md](long-lived-bases.md#independent-test).

Seeds 801 and 802 had 60 workers and shared five cores with other tests. They ran without L49's exception, which 2cef3f91 removed. No predicate checks to whom or when a
reopened task is offered, the order of admission, or separate hosts for rescores and audits. The upgrade check from 0.6.0 (`killed`, one and two cells) passed on the same day's source.

Seeds from 9101 on follow the bundles, the gateways' commits and the watches, and shared five cores with other tests. From 9102 on, a tenth of the honest workers race reservations and commitments through two gateways,
and the faults include long pauses of a gateway. Direct trials on real processes paused a gateway for 13, 22, 28 and 35 s: a worker with heartbeats kept its lease in the first three, and a silent one lost it after 31, 40, 46 and 31 s.
A gateway that was paused through a restore gave no seeds and no acknowledgement for sample IDs that had been issued again. Reading the code found [two faults](session-updates.md) that no history showed: the pacing of retries, and repeats that counted as deliveries.

Other observations:

- No gateway announced an older version on a reconnection, although the protocol allows it. So only mutations have tested P3a against such a gateway.
- The "no payload" errors of two histories were traced. In one, all 159 were for samples that no read found, and those examined came from a verifier
  that had outlived a restore. In the other, all 395 came after other hosts had ended the check, and the sample had expired.

## Before the release

A second model tester, which wrote no product code either, compared the documents with the check again, and reviewed the last speed changes.

### What the check lacked

| Promise or fault | Gap | Now |
|---|---|---|
| A restore with every gateway stopped, which is the documented procedure | Since f997c818, `gateway-0-0` survived every restore | `restore` draws each gateway again. `restore_without_gateways` and `restore_with_live_gateway` force either case |
| Reconnections every 10 to 60 s | Since f997c818, racing workers and those with long connections replaced 28% of such workers | They are additional to `--workers` |
| P1a: a consumed sample's payload is readable until a checkpoint includes it | Only a replay read those, although bundles share them with released payloads | Every read of records does |
| Replacing a ledger machine restarts no other process | No history changed an address | The fault `replace_machine` |
| An abandoned cell never acknowledges again, and its bans are repeated | None abandoned a cell | `abandon_cell` |
| `ledger recover --from-survivor` | Every restore used an ordinary backup | `restore_from_survivor` |

Of 105 planted violations, two of them new, 103 were detected in seed 9213, and two did not apply to its history. Seeds 9202 and 9217 missed none either.

### Faults in the product

| Combination | Wrong answer | Found by | Fix |
|---|---|---|---|
| `cell abandon` and `ban report` | The latest checkpoint was called clean, although it had the machine's samples from the lost cell | T16 in seed 9206 | 677e9952 |
| `cell abandon` and imported reputation | The other machines of a forger's account enrolled again with the trust that its ban had cost them | V8 and V3 in seed 9206 | 45f34337 |
| `--from-survivor`, two cells and `ban report` | Version 0 of the next run was called clean, although it had samples that the survivor had missed | By hand, as another case of lost records | 6a9519d4 |

None violated P1, P2, P3 or P5. The second broke a statement under P4's limits, but trained on no sample of a banned worker.

This review and these histories missed two faults in the paths of a large state, which [another tester found](large-state-paths.md): a deposed leader's crash (caa55eee), and a divided group's baseline (889d8ff2).

These trials by hand found nothing:

- `--drop-samples` with two ranks, deferred external checkpoints, a killed leader and a repeatedly killed trainer, and then a restore of the `--skip-cell` backup. All 34 replayed steps had exactly cell 0's samples.
- Abandoning the middle one of three cells, followed by an export, a backup, a restore and `run new`.
- Three shipped workers with the built-in model and an audit of every sample, under 39 pauses and kills, at 48e3fa44: 33,713 samples were re-executed, 136 samples had switched versions, and nobody was banned.
- 1,500 TLS streams in random fragments through the gateway's new read path, and again with its handshake threads.

### Histories

Most shared four cores with a second one. Seeds 9202, 9213 and 9217 are the small histories for the planted violations. Seeds 9202 to 9206 ran that source with the check's changes in progress.

| Source | Seed | Cells, profile | Changes of run | Acknowledged; per second | Faults; power losses | Reports |
|---|---|---|---|---|---|---|
| a8d11415 | 9201 | 2, `inexact` | `restore`, `from_version` | 140,612; 303 | 38; 3 | None |
| a8d11415 | 9202 | 1, `replay` | `restore_without_gateways` | 3,167; 42 | 5; 0 | None |
| a8d11415 | 9203 | 2, `inexact` | `restore_from_survivor`, `abandon_cell` | 29,906; 123 | 12; 0 | 1 L24 (g) |
| 9cecf590 | 9204 | 2, `inexact` | `abandon_cell`, `restore` | Not checked | | The harness failed (g) |
| 9cecf590 | 9205 | 1, `episodes`, deferred checkpoints | `restore_without_gateways`, `from_version`, `restore_from_survivor` | 178,679; 385 | 40; 0 | None |
| 9cecf590 | 9206 | 2, `inexact` | `abandon_cell`, `restore` | 28,869; 157 | 14; 0 | **1 T16, 9 V8, 59 V3**; 260 C7, 1 O13 (h) |
| 64a36df8 | 9207 | 3, `replay`, deferred external checkpoints | `abandon_cell`, `from_version`, `restore_with_live_gateway` | 54,175; 153 | 19; 2 | None |
| 64a36df8 | 9208 | 1, `retention`, inexact replay | `restore_from_survivor`, `end_then_from_version` | 76,753; 221 | 23; 3 | None |
| af388ed9 (i) | 9209 | 2, `replay` | `restore_from_survivor`, `abandon_cell` | 134,339; 289 | 38; 0 | 1 O13, 8 `lost_trust` (h) |
| 2f0556bc | 9210 | 2, `episodes`, volunteer checks, inexact replay | `abandon_cell`, `from_version` | 95,100; 232 | 35; 6 | None |
| 2f0556bc | 9211 | 1, `disk_limit`, deferred checkpoints | `restore_with_live_gateway`, `new_run` | 108,717; 273 | 36; 2 | None |
| 8e77368d | 9212 | 2, `context`, `problem_set`, deferred checkpoints | `add_cell`, `restore_from_survivor`, `end_then_from_version` | 156,922; 366 | 22; 1 | None |
| 8e77368d | 9213 | 1, `replay` | `restore`, `from_version` | 4,309; 49 | 6; 0 | None |
| 6a9519d4 | 9214 | 2, `episodes` | `restore_without_gateways`, `new_run` | 113,697; 236 | 44; 0 | 1 `lost_trust` (j) |
| 6a9519d4 | 9215 | 1, `replay` | `restore_with_live_gateway`, `from_version` | 121,635; 260 | 44; 5 | None |
| 122fdc78 | 9216 | 2, `inexact` | `restore_with_live_gateway`, `abandon_cell` | 158,811; 349 | 39; 1 | None |
| df73988c | 9217 | 1, `replay` | `restore`, `from_version` | 3,978; 50 | 5; 0 | None |
| 1827c876 (i) | 9218 | 1, `rare_checkpoints` | `restore`, `from_version` | 105,668; 242 | 55; 1 | None |
| 5d38cb2a | 9219 | 2, `episodes` | `restore_without_gateways`, `new_run` | 115,644; 225 | 35; 0 | None |
| 5d38cb2a | 9220 | 1, `inexact` | `restore_with_live_gateway`, `from_version` | 136,700; 290 | 28; 2 | None |
| 889d8ff2 (i) | 9221 | 1, `replay`, groups of 16 in seals of 12 | `restore` | 73,872; 268 | 21; 0 | None |

- (g) The harness first omitted `--yes`, and then read the run's secret under the abandoned cell's index.
- (h) The reports in bold are the faults above, and that history still shows them. The others were of documented behavior: moved accounts return to cell 0, a ban report counts
  a cell's samples until it is abandoned, and since 45f34337 its accounts lose their reputation. The predicates were corrected, and the same histories checked again.
- (i) A copy of the source with lower thresholds, so that a small cluster takes the paths of a large one: leaders copied a follower's snapshot (161 times in seed 9209), and 16 unconsumed samples counted as a burst of seals.
- (j) A faulty verifier disputed four spare audits of a trusted worker, and the check took their further votes for audits above its rate. Its other samples were audited only at the floor or when withheld.
  df73988c excuses those votes alone; the same history then has no report, and the planted losses of trust are still detected. Another model tester reviewed that change.

### The released source

These ran once each on 9b1f7eb5, side by side on 14 cores. [The guarantees](../docs/reference/guarantees.md#the-independent-check) have their commands and further counts.

| Seed | Cells, profile | Changes of run | Acknowledged; per second | Faults; power losses | Reports |
|---|---|---|---|---|---|
| 9301 | 2, `episodes` | `restore_without_gateways`, `new_run` | 194,497; 429 | 44; 3 | None |
| 9302 | 2, `inexact` | `restore_with_live_gateway`, `abandon_cell` | 195,625; 430 | 38; 2 | None |
| 9303 | 1, `replay` | `restore_with_live_gateway`, `from_version` | 222,900; 494 | 41; 1 | None |
| 9304 | 1, `inexact` | `restore_from_survivor`, `from_version` | 217,803; 490 | 41; 3 | None |

Of 17 "no payload" errors, 8 were for samples that read as expired, and 9 came from a verifier that had outlived a restore.
Seeds 9301, 9303 and 9304 each replaced one machine. In seed 9302, what the abandoned cell acknowledged between its last read and its loss was not read back, and is not counted as such.

Beside them, the upgrade check from 0.6.0 through 0.6.1 (`killed`) passed all 78 checks with one cell, and all 78 with two. It had also passed on af388ed9. Its scenarios `live` and `missing-node` did not run.
