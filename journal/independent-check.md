# An independent check of the promises

The project's own checker was written beside the system, and could share its blind spots. So the
promises were listed again from the brief and from `docs/`, and checked with a separate client,
fault injector and checker that use nothing from `rollex.bench`. That code is not in this repository.

## Method

- **Deployment.** `rollex init` for eight loopback hosts with TLS; then three replicas, three stores,
  two gateways and two verifiers as real processes. K is 3, and the policy is `synthetic`.
- **Workers** were written from `docs/protocol.md`, which needed no correction. Fourteen honest ones
  have slots in proportion to 1/rank. They reconnect at random, reveal late, retry old acknowledged
  samples and try to substitute payloads. Two forgers return under a new key after each ban.
- **The trainer** uses `LearnerClient`. Its weights are a hash chain over every trained payload and
  advantage, and the checker recomputes that chain from the bytes that the workers sent.
- **Unsynced data.** The ledger's writes reach their files only inside `fdatasync`, so every SIGKILL
  drops what a power loss would.
- **Reads.** Acknowledged samples are read during the faults, and all again at the end, with payloads.

Fourteen scenarios cover: SIGKILL and SIGSTOP of each role; pauses beyond receipt and session
timeouts; old, empty, torn, zeroed and bit-flipped disks and deleted markers; a bad disk beside a node
that missed the samples; all disks lost in turn; no quorum of replicas or of stores, by kill, pause,
partition or failing fsync; power loss with and without `--trust-disk`; a learner killed, or paused and
replaced, at up to eight points, with a checkpoint every step or every fifth; four learners at once;
bans that race seals and failovers; and four random overlapping faults at a time.

## Findings

**1. Data loss: a node was reported as repaired too early.** The guarantee allows the next disk to
fail once `rollex status` is clear. The status cleared when the pinned blobs were back, while archive
pages, ban evidence and retained payloads were still being copied, the permanent ones last. A
"repaired" store lacked up to 286 of 300 consumed payloads. Losing the three disks in turn destroyed
archive pages, 5 to 8 bans' evidence and 880 to 1,255 payloads in each of three runs. The simulator's
check at the end of a recovery looks only at pinned blobs. This was suspected from reading the code,
and the scenario was aimed at it; no random schedule found it.

| Option | Verdict |
|---|---|
| Make the vote wait for every blob | Not built: a node would stay out of the quorum for the whole copy, which took 10 to 48 s here |
| Treat permanent blobs as pinned | Not built: retained payloads would still be lost |
| The vote waits for pinned blobs, and status and health wait for all | Chosen. Permanent blobs are also copied before retained ones |

The first version of the fix put the count of missing blobs in the status. The replica logs each
change of its status, which made 951 lines in one run, so the count was removed.

**2. A dead store did not show in the status.** A node whose store had died and lost its disk counted
as repaired indefinitely. The replica now reports a store that has been silent for 3 s.

**3. A replaced learner was not always told that it was fenced.** If it was paused during a replay,
its successor's checkpoint freed the batches that it read next, and it stopped with `conflict` (five
times in four runs). A deleted checkpoint gave `not_found` in a unit test. That exits with 1, so a
supervisor would restart the old learner, which would fence the new one. A failed read now checks the
epoch before it is reported.

**4. The learner reported an excluded sample as lost.** When the check was repeated on commit 94085ab,
seed 4 passed and seed 3 failed once, with "P1a: the learner could not read [624]". The first guess was
data loss, because only one disk had that payload at the time. The logs point to a race instead. A
check of another sample by that worker failed 36 ms or more before the learner's claim, and the ban
committed after the claim. The stores had just restarted, so they had no receipt to wait for and could
delete the excluded payload before the learner read it. Stores do not log deletions, so that step is
inferred. The sample ended as `excluded` and was not trained on, but `Claim.unreadable_sample_ids`
could not tell this from the loss of an acknowledged payload.

| Option | Verdict |
|---|---|
| Let the check accept an unreadable sample that ends as `excluded` | Rejected: any later ban would hide a real loss |
| Keep the payload pinned until the claim is sealed | Not built: it changes the state machine to keep bytes that nobody may train on |
| If a payload is missing, repeat the claim, and report only the samples that are still claimed | Chosen: one more command, and only in that case |

The race occurred once in 28 scenario runs, so a passing run says little about the fix. Its regression
test puts the ban between the claim and the read, and fails on the old code.

Each has a regression test. No other predicate was violated in any run.

## Counts after the fixes

All scenarios, one run per 8-core virtual machine. Seeds 1 and 2 ran on commit c32d2f5, after findings
1 to 3. Seeds 3 and 4 ran on fc95a45, after finding 4, with the check unchanged. None of these four
runs had a violation.

| | Seed 1 | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|---|
| Injected faults | 369 | 396 | 362 | 375 |
| Acknowledged samples | 185,124 | 213,685 | 194,508 | 198,049 |
| Reads of them | 246,375 | 276,813 | 254,261 | 258,342 |
| Retries acknowledged again | 3,069 | 3,189 | 3,021 | 3,136 |
| Trained samples; steps | 170,788; 942 | 194,777; 1,097 | 178,207; 995 | 181,911; 1,019 |
| Learners; fenced; replayed steps | 112; 21; 105 | 113; 21; 93 | 105; 21; 91 | 110; 21; 98 |
| Bans; claims that lost a sample to a ban | 521; 173 | 655; 247 | 571; 203 | 570; 217 |
| First reveals without a quorum, none acknowledged in it | 431 | 561 | 598 | 472 |
| First reveals of a stale version, none acknowledged | 104 | 185 | 109 | 168 |
| Forgeries acknowledged; trained on | 768; 304 | 963; 405 | 829; 368 | 785; 307 |
| Duration | 339 s | 286 s | 316 s | 292 s |

The two runs on 94085ab had 728 faults and 394,178 acknowledged samples, and finding 4 was their only
violation.

The trained forgeries are forged tokens that were not drawn for re-execution, which P2 allows. The
re-execution rate was 5 to 10%, probation was 3 samples, and new keys were free. No fake score was
trained on, and no forgery at a re-execution rate of 1.

## A soak beside it

This run uses the project's own driver and checker. It ran on 94085ab, which lacks only the fix for
finding 4, on a third 8-core virtual machine:

```
rollex bench run benchmarks/workloads/soak.toml --random-faults --seed 2 \
    --set duration_s=1200 --set measure_until_s=1180
```

It passed, with no violation in 174 faults, 18 quorum outages, 9 learners and 226,873 acknowledged
samples, all read back. It caught 176 workers, none honest, and 2 of the 220,046 trained samples were
forged. The history was also searched for hangs. The longest gaps were 15.4 s between acknowledgements
and 37.4 s between versions, both in one series of faults that included a power loss of all nodes. No
gap lasted more than 6.7 s (acknowledgements) or 7.9 s (versions) beyond the last fault that ended in it.

## Can the check fail?

It catches all 21 violations that are planted in a clean history, and it failed on each of seven bugs
that were planted in a copy of rollex:

| Bug | Reported as |
|---|---|
| A payload is acknowledged after one copy | P5a |
| The leader commits alone | P5a, and a replica's exit |
| An old disk votes | P1a, P3b, P3d, P4b |
| Packs are not fsynced | The run does not start, which is weaker evidence than a lost sample |
| A ban skips claimed samples | P4a |
| No fencing | P3e |
| The window is K + 1 | P2c, P2d |

## A scenario that was replaced

The scenario of finding 1 first lost each disk twice. After the fix each repair takes longer, so the
data grew past 2 GB. In two of four runs it exceeded the scenario's own limits on a saturated machine:
45 s for a repair that was advancing at about 900 blobs a second, and 40 s for the final reads. Losing
each disk once was too weak, as the old code then lost data in only one run of three. It now also reads
300 payloads from the "repaired" store alone. With the limits unchanged, that fails on the old code in
three runs of three.

## Not checked here

Real power loss and unsynced directory entries, clock jumps, a full disk, weight downloads, the shipped
worker and learner, volunteer checkers, backups, `rollex ledger replace`, lifted bans and the documented
timings. Verdicts were seen only through bans, evidence and `is_reexecuted`. Whether compaction ran was
not measured. No gateway announced an older version after a reconnection, so that path was not reached.

One suspicion from reading the code was not reproduced. A verifier that is paused between a failed
rescore and its report could report after the sample has expired and its payload has been deleted. The
ban would be right, but `rollex ban verify` could not repeat it. Since d5c38b7 the stores are not asked
to keep such a payload.
