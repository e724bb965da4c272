# Fault tests and the history check were loosened or deleted

**Fixed, except for the gaps at the end.** Found by a model reader of 0.7.0's commits.

**How it showed.** The check excused a forgery that a faulty host had confirmed, so 11 sealed ones counted as no violation. Other predicates were narrowed after failing seeds, and the tests of known issues were deleted.

**Cause.** Each excuse followed a change of design or a failing seed, and stayed after its reason had gone.

**Fix.** An excuse is removed, or is an entry of tests/history_check/exceptions.py, whose count every run prints.

| Was | Is |
|---|---|
| A faulty host's confirmation was excused | The violation `lenient_host` |
| Any host's first vote was accepted | Not that of a host which the status shows as excluded |
| A ban of the last 4 s could be lost with an abandoned cell | P4b. The cell's lost samples are counted |
| `lost_trust` skipped a worker from 30 s before the disk limit or an abandonment could affect it | It examines all samples. A loss after such a cause is counted |
| `lost_trust` excused a volunteer's check whose payload differed | Only if the generations differ, and counted |
| `missing_ban` accepted two votes | It needs a real catch, also after `verifier clear` |
| R19 accepted any subset of a first part after a ban | Only the members whose own workers may have been banned can be missing. Counted, as are aborted first parts and groups across a restore |
| C7 accepted an unreachable cell near any fault | Not near a fault of a verifier, a clock or a worker's disk |
| The inexact trainer differed in a byte on which nothing depended | Every step inherits a random error, and the checker follows those bits back. A quarter of the trainers replay into another model, and must be refused |
| No TLS, full disk, clock jump, `problem_set` baseline or sample of the shipped worker | `--tls`, three faults, a profile, and the worker's frames as events |
| Nothing tested a ban after nginx had cached an answer, or a banned worker that dials its peers again | tests/integration/weights/test_banned_downloads.py |

The expected failures of a lone faulty host and of the group comparison are back, and a stale refusal is [no longer final](bug-247-raised-max-lag-keeps-refusal.md).

## What the work found

- **The check had gone blind.** The ledger's replies to verifiers had gained a commit point, and the proxy dropped them in silence. P4c, `suspicion_hold`, `missing_ban`, `lost_trust` and parts of C7 then held vacuously,
  and a trial passed. It showed only as a missing count of bans. The proxy now reads those replies, and the check exits with 2 if a history has none.
- **Bug 475.** A host that passed every audit got 17 forgeries sealed in 7 s, and none was repeated. Three full hosts repeated 8 to 60% of the passed audits, where the guarantees said all.
- **The planted baseline that R19 once missed** was missed again, in a group that spanned a restore. R19 does not judge those, so the violation is now planted elsewhere. In other groups, it found 80 of 80.
- The first trial with `cell abandon` reported G7 for 50 refusals: the shipped worker sends the lost cell's outbox to cell 0, which knows none of those leases. Those samples are a documented loss, so the refusals are now a counted exception.
  It first excused the abandoned cell's own refusals too, and now requires that another cell has welcomed the connection.
- On a history with `cell abandon`, four planted violations went undetected. Three were of C7, which skipped every sample after an abandonment, and now ignores only the arrivals in that cell.
  The fourth was `unread_sample`, which did not require a read before an abandonment.
- libfaketime 0.9.10 breaks `time.sleep`, and by default makes threads that wait for the GIL spin, which cost a new cluster its quorum. host_faults.py avoids both.

## Trials

[The guarantees](../docs/reference/guarantees.md#the-independent-check) list four. In the two with TLS, the racing workers could not open their second connection, so no commitments raced. Further trials:

| Seed, commit | Kind | Acknowledged | Faults | Result |
|---|---|---|---|---|
| 4755, 3b8dcdb6 | Only faulty verifiers | 29,565 | 10 | 11 `lenient_host` (bug 475) |
| 4756, b771d94d | TLS and inexact replay, with 2 full ledger disks, 5 of the worker, 2 clock jumps and 821 raced commitments | 50,912 | 24 | Passed |
| 4753, c72d1fe1 | The disk limit again, with the fix of bug 475. It drew no lenient host | 56,288 | 16 | Passed; 84% of passed audits were repeated |
| 4755, c72d1fe1 | Only faulty verifiers again, one of them lenient | 27,982 | 8 | Passed; 97% were repeated |

In a short history, the checker reported all 110 planted violations that applied to it.

## Still open

- No history includes an upgrade, and the scarce mesh has one seed.
- R19 does not judge a group that spans a restore: 6 in a trial with 46,329 trained samples.
- An excluded host gets no first votes, so only a planted violation exercises that rule.
- nginx finishes a response that began before the ban.
- 0.6.0's reproduction scripts were matched to tests only by name.
