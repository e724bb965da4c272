# Verifiers vote, and the ledger decides

## Problem

0.6.0 answered "is this verifier faulty?" case by case. A verifier's ID was random per process, so the ledger inferred from timing whether one was alone, had restarted or
was awaited, and verifiers judged themselves on control samples that came from the parties under test. There was no fault model, so each report added a branch.
Five tables held a pending check. What a lost audit cost depended on a guess at its cause: all trust, or the stake with owed audits and a raised rate.

One of those branches broke the bound on forgeries. It took the stake, and then released the samples that had waited behind the audit, which were drawn under the same credit.
With a floor of 25% and a credit of 36, a forger got 5.55 samples trained on, against a bound of 3.27 (1,000 trials, `test_forgery_bound.py`). With the default floor,
a design review measured 26.2 against 20.7. Re-executing the waiting samples fixes it.

## Decision

The fault model is in docs/reference/guarantees.md and the rules are in docs/internals/architecture.md. The review enumerated the histories of one check, with one arbitrary host:

| Variant | Honest worker banned | Wrong reward without a matching false claim |
|---|---|---|
| Configured hosts, two must agree (chosen) | Never | Never |
| A voter is a process, as in 0.6.0 | Possible | Possible |
| The quorum follows who is online, as in 0.6.0 | Possible | Possible |

`test_decisions.py` repeats that on the production function, with abstentions by sound hosts and an excluded host. The review also solved the forger's best strategy if no audit is decided:

| Cost of an undecided audit | Forgeries per honest sample |
|---|---|
| All credit | 0.0909 |
| The stake, 228 (chosen) | 0.0909 |
| 200 | 0.105 |
| A debt of 12 audits | 1.57 |

So forfeiting more than the stake gains nothing, and outages need no classification.

| Question | Rejected | Chosen |
|---|---|---|
| Who reports the claim? | The verifier, from the payload. A faulty host could then call any score "equal to the claim" | The gateway, with the reveal |
| How does the ledger learn the voters? | A command from the leader's configuration. A leader with an old file would lower the quorum | Each poll lists its peers. A voter stays until the operator retires it |
| Is an error the first vote? | Yes, as in the review's model. One broken host of two would then drop every sample that it touches | No. A doubt is, so a forger cannot turn one host's doubt into another's lone pass |
| A vote for a ban after another host has passed the check | Ignore it, which breaks P4c. Or check the sample in the vote, which a faulty host can alter so that sound hosts fail it | Reopen the check on the ledger's own record |
| When is a host outvoted? | On any disagreement. A flaky program could then have a sound host excluded | Only among reproducible results |
| The deadline | Four versions, with exceptions for outages, stalls and running checks. Or time alone, which makes every worker pay for one outage of all verifiers | An hour, and the version has left the window. Without verifiers no version is published, so with one cell an outage costs nothing |
| The order of audits | Strict priority. It relied on audits expiring: a starved one would now hold its worker for an hour | Each kind yields for one version window |
| Finding a check that a host may take | One queue, skipping those that it has voted on. With a peer down and no claims, each poll scans the whole backlog | One queue for each combination of votes, failures and holders. A poll takes or skips a whole queue |
| A long audit | A timeout of four times the mean, after which it took a slot of every verifier | A lease of 3 s, renewed by progress |

## Measurements

`python -m benchmarks.state_machine`, in microseconds per sample, in three alternating replays on one core of a host that was busy with other work:

| Load | Before | After | `Tick`, fastest replay | `ReportVerdicts` | `RevealSample` |
|---|---|---|---|---|---|
| `saturate` | 82.5, 106.6, 83.3 | 83.7, 91.8, 80.7 | 10.7 to 10.6 | 13.4 to 9.9 | 20.2 to 22.0 |
| `registry` | 193.6, 206.9, 186.7 | 198.0, 169.1, 159.4 | 49.6 to 26.9 | 20.9 to 18.5 | 27.7 to 28.0 |

A reveal now creates a record, and a report does less. Ticks no longer filter every assigned check. Taking and reporting a rescore without a claim, on two hosts,
costs 18 µs instead of 5. It cost 31 until the decision took one pass over the votes.

`rollex bench forgery` gives the same `strategies` and `collusion` tables as before. `forged_sample_reduction` is 71.7, and was 73; no honest worker was banned.

The `collusion` workload meets every criterion before and after. Both runs are **void**: on four cores of a busy host, the fleet's p99 scheduling delay was 295 and 275 ms, against 50.

| One run each | Token efficiency | Goodput per hour | Forged share | Reward bias | Honest bans |
|---|---|---|---|---|---|
| Before | 0.875 | 925,314 | 0.00075 | 0.0049 | 0 |
| After | 0.876 | 925,794 | 0.00058 | 0.0056 | 0 |

## Wrong guesses

- The review expected 830 fewer lines. The ledger's cell lost about 70 and the verifier about 370, but credentials for each host, leases, the operator's commands, status, the list
  of undecided audits and the migration are new, so the source grew by about 330.
- A standby first took first votes only while no other host was online. A host that polled and hung then stopped training beside two idle standbys.

## Faults that a later test found

A model tester who had not written the code ran faulty plug-ins on real processes, in clusters from `rollex init`.

| Fault | Before | Cause | Rule now |
|---|---|---|---|
| One of three hosts has an environment without `is_deterministic`, and wrong scores | 60 of 256 rewards were wrong; now none | The ledger believed one host that a score was subjective. No test varied `certainty` | Two hosts must say so once for each scorer |
| One of two hosts is down, and one worker omits its claims | No step in 70 s; now 1 to 3 a second, against 3 without that worker | Only disputed checks had their groups replaced | Any check with a vote does, and one that no online host can take is no backlog |
| A host votes for a ban and is repaired, and the dead other host is retired | An honest worker was banned | The old vote decided under the new quorum | `clear` and `retire` restart all votes |
| The only regular host's scorer fails after 1.2 s | 2 steps in 45 s beside idle standbys; now 15 in 19 s | Errors counted as progress | Standbys also replace a host whose last report was an error |
| A wrong scorer after a reward change | Found by reading: its host was never outvoted | Every such score was marked irreproducible | Only the ban is ruled out |
| A move during the rescore of an expired sample | Found by reading: a vote for a ban held only the old ID | Moves waited only for audits and suspicions | They wait for every check |

Status first blamed, in an undecided check, the host that contradicted the claim. A forger and a lenient host would then have had the sound one retired, so both are counted.

With the default floor and a credit of 228, each of the eight causes in `test_forgery_bound.py` let 19.0 ± 0.4 forgeries be trained on, against the bound of 20.7 (3,000 trials, the same seeds for each).
A search for dead code found 32 lines, and these fixes added 65. With the verifier's side, the votes have added about 500 lines of source.

## What remains

- A faulty host that votes first can confirm a false claim. Its share of audits then catches no forger, until it is outvoted in a dispute.
- A host that only abstains, or whose wrong scores are not reproducible, is never outvoted. With two hosts, it drops samples, and status only counts its unconfirmed votes.
- A rescore that was pending at the upgrade has no recorded claim, so it takes two votes. Its earlier attempts name no host and are discarded; its suspicion stays.
