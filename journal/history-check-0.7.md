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

No history checks the bound on forgeries, which is an expectation, nor disk reservations, idempotency keys or `--from-survivor`.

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
