# The recorded check of 0.8.0

Commit `2a5dbec0`. An independent model tester ran 27 cases once each.
The cases and seeds were fixed before that. Ten ran at a time on 24 shared cores, each on three. No case was rerun or dropped.

**No case showed a violation by the product. 24 cases exited with 0. Three exited with 2, because of bugs in the checkers.**
Those three histories were checked again with corrected checkers, and have no violation.

## Commands

The second checker and the directed cases are the testers' own, and not in this repository. The repository's trials are:

```sh
check_history() { PORT_BASE=20000 .venv/bin/python tests/history_check/check_promises.py --quiet-versions 2 "$@"; }
check_history --seed 4751 --duration-s 200 --workers 20 --tls --profile inexact --run-changes restore,from_version
check_history --seed 4752 --duration-s 200 --workers 16 --tls --cells 2 --profile episodes --run-changes abandon_cell
check_history --seed 4753 --duration-s 180 --workers 24 --profile disk_limit --run-changes new_run
check_history --seed 4754 --duration-s 120 --workers 16 --cells 2 --profile problem_set
# The command of bug 512, faulty verifiers, and power losses:
check_history --seed 5301 --duration-s 240 --workers 20 --tls --cells 2 --run-changes restore,from_version
check_history --seed 8001 --duration-s 120 --workers 20 --profile checkers --require-each-fault --faults corrupt_verifier,bias_verifier,restart_verifier_repeatedly,isolate_verifier_from_stores,kill_stateless_role
check_history --seed 8002 --duration-s 120 --workers 20 --require-each-fault --faults lose_power,recover_with_trusted_disks,fill_node_disks,kill_node --run-changes restore_from_survivor
```

## The repository's four trials

[The guarantees](../docs/reference/guarantees.md#the-independent-check) have their table.
The checker crashed on the first trial's history. That column is from the corrected checker, on the same history.
"Faults" includes the changes of the run. These four trials drew kills, pauses, partitions, delayed commands, faulty verifiers, power losses, old, empty or full disks, and a replaced machine.
**They drew no slow link, no clock jump and no verifier that passes forgeries.**

## The repository's other trials

| | Bug 512's command | Faulty verifiers, volunteer checks | Power losses | Planted violations |
|---|---|---|---|---|
| Acknowledged samples; trained on from the shipped worker | 35,881; 6,601 | 42,443; 4,958 | 30,499; 3,370 | 3,735; 1,004 |
| Faults | 15 | 10 | 10, with 4 power losses | 7 |
| Changes of the run | A restore, and `run new --from-version` | None | `--from-survivor` | A restore |
| Not read back: acknowledged during such a change | 4 | 0 | 0 | 0 |
| Bans by verdict | 41 | 37 | 24 | 5 |
| Stale reveals; those acknowledged | 0; 0 | 93; 0 | 84; 0 | 5; 0 |
| Reveals without a quorum; those acknowledged meanwhile | 406; 0 | 0; 0 | 103; 0 | 27; 0 |
| Sealed forgeries | 93 | 116 | 139 | 41 |
| Of those, confirmed by a faulty host's first vote | 0 | 0 | 0 | 0 |
| Other violations | 0 | 0 | 0 | 0 |

The checker crashed on the power losses' history too, and that column is from the corrected one.
Bug 512's command ran only one `account move`, after its restore, so it says little about that bug. One run of check_restored_moves.py was therefore added after the 27, and passed.
No random trial drew a host that passes every audit. Only the two directed cases below have one.

## The second checker

It runs deployments from `rollex init` over TLS, with a network namespace for each host. These are the totals of its 14 histories.

| | |
|---|---|
| Acknowledged samples; those of shipped workers | 510,114; 98,888 |
| Read back after their acknowledgement | 497,722 |
| Not read back: acknowledged after the last read before a restore, `run new` or `cell abandon` | 12,392 |
| Sealed samples; versions | 364,766; 1,923 |
| Faults; trainer sessions; operator commands | 194; 54; 494 |
| Restores; `run new`; `cell abandon`; upgrades from 0.7.0 through 0.7.1 | 5; 3; 1; 2 |
| Acknowledged before a backup; those without a record after its restore | 37,227; 0 |
| Acknowledged after a backup began, and so not required after its restore | 82,285 |
| Lost with the abandoned cell: sample records | 4,770 |
| Bans by verdict | 124 |
| Stale reveals; those acknowledged | 2,105; 0 |
| Reveals without a quorum; those acknowledged meanwhile | 682; 0 |
| Second commitments; those acknowledged | 983; 0 |
| Sealed forgeries that no audit drew | 145, and none with `min_audit_rate = 1` |
| Violations | 0 |

Two histories were overloaded, by slow appliers and by slow disks. Their fleets offered 2.5 to 5 times what was acknowledged.
The longest recovery after a fault took 68 s, under `disk_limit_mb`.

## Directed cases

| Case | Result |
|---|---|
| Corrected rewards (bug 541), with one and three ranks | 0 of 1,718 samples had a wrong reward. 32 were corrected after their claim |
| A lenient host and doubtful forgeries (bug 518), three hosts | 0 of 150 were sealed after the doubts. 13 forgeries were sealed without them, which is the known issue |
| The same with two hosts | 0 of 168, and 10 |
| Repair of an erased disk under overload (bug 527) | Repaired after 198 s, with a limit of 200 s. This is no evidence of a fix |

## Every failure

| Case | What happened | Cause | Second check |
|---|---|---|---|
| Seed 4751 | Exit code 2, `KeyError` | The repository's checker. A restored run finished a check from its backup, and the checker looked for the reveal only in the new run | No violation, with the checker of 9172e3b5 |
| Seed 8002 | The same | The same | The same |
| `changes` | Exit code 2: one of 44 planted violations was missed. The history had none | The plant chose a worker for which `ban remove` had been invoked, and V10 excuses those | With another worker, 44 of 44 are reported |

That correction changes no result of the five other random trials, and the planted violations are still reported. A model developer who did not write it reviewed it.
The tracebacks in the logs of seed 4752 and `slow_appliers` are the harness's own, from a closed connection and from a process that had exited.

Five earlier histories, on 3ce207c1 and 87f4c8ed, are in no total.
One had 25 `lenient_host` violations, which led to [bug 518](bug-518-doubted-audit-is-sealed.md). One missed a planted violation, since it edited a batch that a replay replaced; the plant was corrected. Three passed.

## Review of the checkers

The repository's checker reported 108 planted violations and missed none. Six others did not apply to that history.
The second checker reported its 44, as described above, and 21 added ones.

The tester reviewed the second checker, which another had extended. Its held-out K of 32, and the removal of a banned worker's results, are what changing-the-task.md says.
It was too lenient in three places, so these checks were added. All 14 histories pass them.

- Held-out counts must be exact after a lifted ban too, except in runs that began on 0.7.0.
- Every sample that was acknowledged before a backup must have its record after the restore.
- Every sealed sample must have a recorded reveal.

## What is excused

### Both checkers

- Forgeries that no audit drew are counted, and are no violation. Their bound is not tested.
- Samples that are acknowledged after the last read of their run are not read back.
- A restore may lose all that followed the start of its backup, bans included. Samples that were in flight may expire.
- An abandoned cell's records, credit and exports are not checked.
- A seal that began before a ban showed may have that worker's samples.
- `stale`, `duplicate`, `other_cell` and the retryable refusals are accepted before an acknowledgement. Nothing checks that a `stale` refusal was not early.
- Only the shipped worker's versions are checked across connections.
- Exports may lack tokens under `disk_limit_mb`, or from before a restore.
- Operator commands and reads may fail during the run. Tracebacks in servers' logs are no violation; the second checker counted none.
- A replaced trainer may exit as `fenced`.
- Reads use rollex's own client library. Between full reads, only a sample of the records is read.
- Neither covers downloads from peers, floating-point policies, real models, several machines or full size. A seed does not make a run repeatable.

### The repository's checker, with the counts of its eight histories

| Excused or not judged | Count |
|---|---|
| Samples acknowledged during a change of the run | 1,080 |
| Samples of an abandoned cell; its leases that another cell refused; workers that lost trust with it | 7,421; 30; 5 |
| Versions that an inexact replay recomputed with other bits | 1 |
| Failed verdicts near a `ban remove`; near a `verifier clear` | 15; 7 |
| Extra audits of samples that a volunteer's check contradicted | 205 |
| Groups whose baseline spans a restore; whose baseline may omit a banned member | 49; 179 |
| Wrong replays of steps before `cell abandon`; trust lost at the disk limit; groups split by an aborted batch | 0 |

- Any exit of a gateway or verifier is accepted during a restore or `run new`, and for 60 s after it. So is that of a verifier with injected errors, and of a node that `--trust-disk` left behind.
- A trainer may be refused for a wrong replay or another rank count, if the harness caused that.
- After a power loss, at least the cell's last 2,000 acknowledged samples must be read. A power loss keeps or reverts whole writes.
- `lenient_host` does not tell a seal before the repeat from one after it. That hid bug 518.
- A move may wait for its account's checks, and be suspended three times. Lost trust is inferred from bursts of audits.
- It covers no upgrade and no held-out set. Its README's "Limits" has the smaller cases.

### The second checker

- A reveal within 50 ms of an outage's start or of a publication is not judged. Only three kinds of fault count as an outage.
- After a `ban remove` was invoked, even a failed one, that worker's logins and later samples are accepted.
- `excluded` is accepted for a worker that is banned at any time, and `rejected` for any forgery.
- With changing lags, any setting that may have been in force is accepted. It does not check that a stale sample reads as `expired`, only that it is not trained on.
- On 0.7.0 a held-out sample may expire at `max_lag`, and a banned worker's results may stay. Only kills, pauses and an isolated leader precede the upgrade.
- A missing ban is accepted in a run that a restore ended, and for a false score whose sample expired or was a duplicate. An abandoned cell's ban need be listed only if cell 0 showed it first.
- A re-executed share from 4% is accepted, and any share below 3,000 sealed samples. Only two bans of each history are verified and reported.
- Only whole groups of four have their advantages recomputed. A changed reward scale may be any that was set. A task change may take 100 groups to arrive.
- At `run new`, credit may include seals whose reply was lost, and token credit is taken as listed.
- Servers may exit with `other_run` around a change of the run (22), or with a certificate error under a clock that is years off (7). A trainer may fail after its run has ended (8).
- Under `disk_limit_mb`, 13,492 exported samples and 1,303 held-out ones had no tokens, and evidence may be evicted. 32 operator commands and 50 reads failed.
- It covers no faulty verifier, tool or power loss.
