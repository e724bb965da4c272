# An independent check of the promises

The project's own checker was written beside the system, and could share its blind spots. So the
promises were listed again from the requirements and from `docs/`, and checked with a separate client,
fault injector and checker that use nothing from `rollex.bench`. That code is not in this repository.

The sections up to "Not checked here" are about 0.1.0. [The check of 0.2.0](#the-check-of-020),
[the third check](#the-third-check), [the check of 0.4.0](#the-check-of-040),
[the check of 0.5.0](#the-check-of-050) and [its extension](#cells-ranks-and-segments) follow them.

## Method

- **Deployment.** `rollex init` for eight loopback hosts with TLS; then three replicas, three stores,
  two gateways and two verifiers as real processes. K is 3, and the policy is `synthetic`.
- **Workers** were written from `docs/reference/protocol.md`, which needed no correction. Fourteen honest ones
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

## The check of 0.2.0

This release splits the replica in two, copies snapshots between nodes, and rewrites much of the state
machine. So an independent check was written again, with a new client, injector and checker.

- **Deployment.** `rollex init` with TLS on one 8-core AMD EPYC virtual machine, and a proxy on every
  link to the ledger. 40,000 imported accounts, and more during the run, make snapshots of up to 31 MiB.
- **Clients.** 46 workers written from `docs/reference/protocol.md`, of which four forge and two are banned by the
  operator; two shipped workers; a `LearnerClient` trainer whose weights are a hash chain; admin reads.
- **Faults.** Kills, pauses, one-way and two-way partitions, lost markers, and empty, old or corrupt
  disks. SIGKILL or SIGSTOP of a replica, its applier or the forked encoder alone, also during a fork or
  a copy of a snapshot. Gateways, verifiers and learners fail independently of the ledger.
- **Further predicates.** Downloaded weights, rebuilt by a separate delta decoder, match the signed
  hash. No single node answers from an old state. A terminal record never changes. Each replica, made
  leader in turn, has the same records. Each repaired store alone has the archive pages, the evidence
  and the newest retained payloads. Advantages, credit and totals equal a recomputation.
- **Power loss** of the whole machine, which drops unsynced writes. The markers are deleted, and two
  nodes resume alone with `--trust-disk`.
- **Upgrade.** 0.1.0 runs under load, is backed up and is killed after a seal. 0.2.0 continues on its
  directories, under faults, with the same processes of the 0.1.0 worker. Then it restores that backup.

### Findings

| Finding | Fix |
|---|---|
| With `PYTHONUNBUFFERED=1`, `--json` output into a pipe was cut at 64 KiB, with exit code 0, in 15 of 17 tries | d1888d1; then 0 of 25, 10 of them above 64 KiB |
| A node that was upgraded alone reported only "no leader", and other roles spoke of a nonce | d1888d1. Its store still logs nothing, and `rollex status` of a mixed cluster gives only the error |
| `docs/reference/protocol.md` did not say that a refusal can precede the challenge | The page says so |
| A record that was read as `expired` changed afterwards | 63d9d03 |

The last came from the fix of another bug. fad659e showed a stale sample as expired before a tick had
ended it, so a late rescore still gave it a reward. Six of seven runs failed on that code, with 3 to 12
such reads each. Documenting the window would have made "terminal" untrue, and ignoring the verdict would
have changed the replay of released logs. A read now waits for the tick.

The check passed on code with at least five bugs that were then found in other ways: a released lease
request that replayed differently (98beec7), a prepared pack that was used after a failed write (8eaa355),
a leader that deferred commands for its whole term (5de4391), a follower's deadlock (cde2066), and the
stale read that fad659e was for. It tested expiry only in the final state, and now tests it in every read.
One upgrade replays only a few MiB of log, so it is weak evidence about replay.

Two of its conditions were relaxed while it was written. It counts, but does not fail on, uvloop's log
line about a TLS handshake that was reset. And a node of the wrong release must say so in its replica's
log, but no longer in its store's too.

### Counts on cde2066

No predicate was violated in these six runs, which are all the runs on that commit.

| | Seed 11 | Seed 21 | Seed 22 | Seed 24 | Power loss | Upgrade |
|---|---|---|---|---|---|---|
| Faults | 114 | 134 | 129 | 131 | 3 | 45 |
| Of one process of a replica | 18 | 27 | 24 | 29 | | 8 |
| During a fork; a copy | 4; 2 | 4; 3 | 4; 2 | 5; 4 | | 1; 1 |
| Empty, old or corrupt disks | 6 | 10 | 8 | 10 | | 4 |
| Acknowledged samples, all read back | 195,889 | 193,346 | 206,708 | 202,594 | 137,778 | 159,464 |
| First reveals without a quorum | 228 | 618 | 204 | 1,069 | | 0 |
| First reveals of a stale version | 622 | 621 | 654 | 674 | 523 | 671 |
| Learners; fenced | 20; 10 | 17; 8 | 22; 14 | 16; 9 | 4; 0 | 8; 3 |
| Bans | 259 | 267 | 247 | 279 | 159 | 192 |
| Downloaded weight files | 1,926 | 1,918 | 1,996 | 1,956 | 1,079 | 1,208 |
| Compacted MB | 56 | 4 | 33 | 9 | | 16 |
| Slowest return to full service after a healed fault | 5.7 s | 6.4 s | 4.9 s | 4.3 s | | 3.8 s |

The acknowledgements exclude the shipped workers'. The restored backup had all of 72,244 sample records,
70 bans and 43,076 accounts, and the released workers rejoined it. 0.1.0 refuses a directory and a backup
of 0.2.0 with exit code 1, and changes no file of the replica.

### Can this check fail?

It catches all 40 violations that are planted in a clean history, and six bugs planted in a copy of rollex:

| Bug | Reported as |
|---|---|
| A payload is acknowledged after one copy | P5a |
| An old disk votes | The version goes back, workers are refused, and the run stops |
| A copied snapshot is stored under a later index | The same |
| Files are not fsynced | After a power loss, the first read fails |
| No fencing | Old learners crash instead of exiting as fenced, which is weaker evidence than P3e |
| The migration changes a counter | The replicas differ, and credit differs from the records |

A first attempt at the old disk's vote passed, because it left the recovery in place and so was no bug.

### Not checked in 0.2.0

Separate machines, power loss of one node alone, more than 48 workers or about 1,500 samples a second,
and so the pacing of a saturated leader. Full or failing disks, clock jumps, peers, relays and queued bulk
downloads, gateways of several processes, the built-in learner, `rollex ledger replace`, lifted bans and the
documented timings. P3a was checked on each connection, but not inside the shipped worker.

## The third check

After 0.2.0, claims and seals were split into concurrent parts, and bans, archiving, the recovering node's
vote, the stores' writes, the leader's pacing and gateway admission changed. The check was written again.

- **Deployment.** Eight network namespaces with TLS on an 8-core AMD EPYC virtual machine, two clusters at
  once. Each ledger node has its own ext4 file system, and every fsync is delayed by up to 3 ms, 1% by 50 ms.
- **Faults.** Power loss of one, two or three nodes is SIGKILL and `EXT4_IOC_SHUTDOWN` without a log flush,
  which drops unsynced data and metadata. Disks are also frozen, full, failing with EIO, old, empty, torn or
  corrupt. Partitions drop packets one way or both. Roles and appliers are killed and paused, and 800 workers
  connect at once. Two of the ten scenarios draw up to six overlapping faults.
- **Clients.** 64 workers written from `docs/reference/protocol.md`, some forging and some sharing their account; the
  shipped workers of all three versions; and the shipped verifiers, whose verdicts are now recorded.
- **The trainer** delays, reorders and repeats the parts of claims and seals. It stops at eight points, most
  often between two parts of a seal. Then come a ban, a kill, a successor, a failover, a power loss, a
  snapshot or a backup.
- **Further predicates.** Advantages, credit and the leaderboard equal a recomputation. After a ban, the
  account's earlier samples are sealed only if re-executed. A node without its store does not vote while its
  peers commit. Each replica, made leader in turn, has the same terminal records.
- **Upgrade.** 0.1.0 and 0.2.0 are killed or lose power under load, and the new code continues on their
  directories and restores their backups. Both versions also apply copies of the old log, and every result
  must be equal. 0.2.0 must refuse the new directories and backups.

### Findings

**1. Data loss: a read error counted as a missing blob.** A store dropped a blob from its index after EIO, and
answered that it lacked it. One random schedule combined that with an old disk on another node, and a read
failed with "no store holds archive page", although the page was intact. A scripted scenario then stopped one
store, emptied a second disk, and made the third return EIO for 12 s. On 488edb7, 2,285 samples ended as
`rejected`; on 0.2.0, 2,328. The earlier checks never made a read fail.

| Option | Verdict |
|---|---|
| Count a disk that fails reads as a second lost disk | Rejected: its data is intact, and the ledger may wait but not forget |
| Keep the copy, refuse the read, and fetch another copy | Chosen, in 5ae3a2d |

The scenario fails on 0.2.0, 488edb7 and 1101041, and passes unchanged on 5ae3a2d. The fix has two costs. The
store logs each blob of each failed read, 127,005 lines in that run. And, from reading the code, a record
header that stays unreadable keeps a store from starting until its disk is emptied.

**2. A claim could list a sample twice.** One part reserved it, a ban in its account sent it to re-execution,
and a later part reserved it again. It was trained on once, but the screen got it twice. A pause of 1 s after
such a ban reproduced it, with 173 distinct samples in a claim of 185. Fixed in 1101041.

### Counts

These are all the full passes on the last three commits. A pass takes 12 to 14 minutes of one machine. The
first two lack the scenarios for the findings.

| | 488edb7, seed 11 | 488edb7, seed 12 | 1101041, seed 11 | 5ae3a2d, seed 11 |
|---|---|---|---|---|
| Faults, including the operator's bans | 312 | 320 | 344 | 344 |
| Acknowledged samples | 703,020 | 740,326 | 692,856 | 747,231 |
| First reveals without a quorum | 4,271 | 4,605 | 4,652 | 4,505 |
| First reveals of a stale version | 2,984 | 3,416 | 3,833 | 3,960 |
| Learners; fenced | 57; 18 | 64; 21 | 65; 21 | 65; 20 |
| Stops between the parts of a seal | 34 | 39 | 38 | 39 |
| Bans; parts that lost a sample to one | 353; 307 | 372; 258 | 355; 215 | 385; 164 |
| Results compared with the released code's | 28,560 | 26,654 | 22,820 | 31,982 |
| Bugs | Finding 2 | Finding 1 | Finding 1 | None |
| Failures of a [wrong condition](#mistakes-in-the-check) | 1 | 0 | 0 | 1 |

Every sample that was acknowledged before the final read was read back, which is over 99.9% of them. The
random scenario that exposed finding 1 also passes on 5ae3a2d with seed 12, but a seed does not fix timing.

### Can the third check fail?

It catches all 50 violations that are planted in a clean history, and twelve bugs planted in a copy of rollex:

| Bug | Reported as |
|---|---|
| A payload is acknowledged after one copy; the leader commits alone | P5a, each |
| Packs are not fsynced; an old disk votes | P1a, each |
| A released ban replays with the new audit limit | P1a and P3d after the upgrade |
| The window is K + 1 | P2c, P2d |
| The learner ignores the order of a seal's parts | P3d, and wrong advantages |
| A ban skips claimed samples | P4a |
| A ban starts no audits in its account; the migration omits the leaderboard | Their own predicates |
| A node votes without its store; its status clears before the repair ends | Their own predicates |

### Mistakes in the check

- It required a repaired store to hold every consumed payload, and failed once on 10 of 2,860. That included
  payloads acknowledged after the store's start, whose third copy follows within 2 s. A store may now lack
  only those, and only if both others hold them. The failed run did not record which ten it lacked.
- That replacement missed the planted early status, because it listed samples while the repair finished. It
  now reads a list made before the fault, and catches it.
- That change repeated the first mistake for pages and evidence. On 5ae3a2d a store lacked two that did not
  exist before its fault, while both others held them, and it had them 3 s later. With that case allowed, the
  scenario passes and still catches the planted bug.
- It forbade sealing a withheld sample, although one that was already re-executed may be sealed. It now
  requires that verdict. This wrong condition is what exposed finding 2.
- Two upgrade runs stopped on an encoding error in the check, and a first attempt at the old disk's vote
  only kept the cluster from starting.

All three replaced conditions had a separate review.

### Not checked in the third check

Separate machines, network delay, torn sectors, clock jumps, and more than about 5,000 samples a second, so
not a leader at its limit. A read error that ends without a restart, or that occurs as a store starts. The
bytes of downloaded weights, peers, relays, volunteer checkers, the built-in learner, `disk_limit_mb`,
`rollex ledger replace`, lifted bans and the documented timings. Workers changed gateways, but their balance
was not measured, and no gateway announced an older version after a reconnection.

## The check of 0.4.0

This release overwrites zeros in the log, writes packs with `O_DSYNC`, starts a store despite read errors,
redirects workers and transfers leadership. The third check's harness was reviewed and extended from 10 to 17
scenarios, not written again. Three clusters share an 8-core AMD EPYC virtual machine, but the saturation
scenario runs alone.

| Promise | New fault | Predicate |
|---|---|---|
| 0.3.0 can be upgraded one machine at a time | Eight hosts in random order, under load. Each mixture of ledger nodes gets an old and a new leader, a rebuilt disk of the other release, and a power loss | P1 to P5. Workers of all four releases get acknowledgements afterwards |
| A torn write loses nothing | After a power loss, a random subset of the dropped 512-byte sectors is written back | P1 |
| A read error is not a missing blob | 2%, 20% or all of the packs' sectors fail, as a store starts or while it runs, and the other copy's disk is lost | P1a. With healthy peers, the store is repaired while its sectors stay bad |
| A receipt holds until it expires | Reads fail between a second put and the first receipt's expiry | The blob is readable under the second receipt |
| A corrupt second copy does not hide the first | Also with the other disk lost | P1a |
| A failed fsync confirms nothing | Only the logs' or only the packs' fsyncs fail on two nodes | P5a |
| Redirects and transfers are safe | A gateway, leader or applier with a throttled process, link or disk, then kills and power losses | P1 to P5. Only a worker that asked is redirected, and only to a gateway |
| A claim can be cancelled | Also seals and publications; their commands may arrive late | No sample is reserved after a step's last seal |
| One node can stay down | Bans and expiries under paused readers; an export; a backup | Training continues, the export equals the lineage, and the backup restores |

### Counts for 0.4.0

These are all the full passes. No predicate was violated in any of them.

| | bfd3695, seed 103 | c26a6ef, seed 104 | 5a16e8a, seed 106 | b2eef1f, seed 108 | b2eef1f, seed 109 |
|---|---|---|---|---|---|
| Scenarios | 15 | 16 | 16 | 17 | 17 |
| Faults, including the operator's bans | 505 | 520 | 524 | 537 | 539 |
| Acknowledged samples | 1,167,799 | 1,303,921 | 1,327,339 | 1,442,308 | 1,372,598 |
| Most acknowledgements in one second | 7,098 | 6,047 | 6,033 | 5,757 | 5,552 |
| First reveals without a quorum | 4,650 | 4,612 | 4,555 | 5,820 | 6,204 |
| First reveals of a stale version | 5,502 | 6,191 | 5,827 | 6,672 | 6,186 |
| Learners; fenced | 78; 22 | 85; 23 | 96; 32 | 88; 20 | 90; 28 |
| Bans | 528 | 550 | 572 | 616 | 591 |
| Cancelled claims | 1,655 | 1,591 | 1,853 | 2,125 | 1,824 |
| Redirects; transfers from a slow leader | 1,851; not built | 191; 4 | 223; 3 | 215; 3 | 205; 3 |
| Logs; packs torn by a power loss | 2; 10 | 11; 10 | 11; 5 | 8; 6 | 11; 6 |
| Results compared with the released code's | 60,038 | 46,941 | 45,077 | 66,540 | 40,377 |

Every sample that was acknowledged before the final read was read back, which is over 99.9% of them.

Three runs failed while the scenarios were written. One waited for a store with bad sectors on code that could
not yet start it. Two were errors in the harness: a wrong argument, and a cancelled seal that was sent late
without being recorded.

### What the check missed

It found no bug in this release. It or the third check passed on code with these bugs, which were found in other ways:

| Bug | Why it passed | Now |
|---|---|---|
| A read error made a store forget a receipt (26626b0) | No unpinned blob was read | Caught as a planted bug |
| A short read at a bad sector counted as corruption (fb67523) | The injector failed the whole read, whereas Linux returns the bytes before the error | Caught as a planted bug |
| With one node down, a ban stopped the learner (72566a0) | Every node returned within seconds | 0.3.0 publishes no version for 69 s, and fails |
| With one node down, a backup failed (75e2aab) | Backups were taken with all nodes up | Tested, but not on the old code |
| A verifier with damaged weights banned honest workers (0ec6835) | No fault damages them, and the synthetic policy uses only their hash | Still not tested |

One condition was too weak. Any inconclusive verdict justified `rejected`, including "no payload", which is how a
verifier reports a lost payload. That verdict no longer counts.

### Can the check of 0.4.0 fail?

It catches all 58 violations that are planted in a clean history, and 22 planted bugs: the third check's twelve
and these ten.

| Bug | Reported as |
|---|---|
| A blob that a read error hides is absent; a short read is corruption; the later of two copies wins | P1a, each |
| A failed log fsync is ignored; a failed pack write is ignored | P5a, each |
| The log is not fsynced | A process's exit in both runs, and P1a in one |
| A receipt is forgotten; a cancelled claim is forgotten; every worker is redirected; a commit's signature is ignored | Their own predicates |

Three survived a run, and each was caught once a fault had been added for it:

| Survivor | Likely cause | Added fault |
|---|---|---|
| The ignored log fsync | The packs' writes failed too, which stopped acknowledgements | Each fails alone |
| The short read | A store that started with the bad sectors treated every absent blob as unreadable | Bad sectors under a running store |
| The status that clears early | The repair ended before the store was read | A repair on a slow disk |

A planted bug in the export only made the command fail, and is not counted.

### Not checked for 0.4.0

Separate machines, network delay and loss other than by a rate limit or a partition, clock jumps, and more than
about 7,000 samples a second. Bad sectors in logs and snapshots. The verifier's self-tests, conda's Python, peers,
relays, bulk downloads, volunteer checkers, the built-in learner, `disk_limit_mb`, `rollex ledger replace`, lifted
bans, a downgrade to 0.3.0, fair admission and the documented timings. Whether a redirect or a transfer lowers
latency was not measured, and no gateway announced an older version after a reconnection.

## The check of 0.5.0

The earlier checks passed on 0.4.0 although it had the faults below: they never lifted a ban or let a
process outlive a restore. The check was written again, with 21 scenarios.

- **Deployment.** Real processes on loopback, from `rollex init`. Each ledger node has its own ext4, and a
  power loss is `EXT4_IOC_SHUTDOWN`. TLS is off, so that a proxy on each link can select a command.
- **Clients.** Twelve honest workers and two forgers from `docs/reference/protocol.md`, a trainer on `LearnerClient`, and a
  policy and an environment that record each check inside the shipped verifiers.
- **Delayed commands.** The proxy holds a connection's bytes from one command on, and later delivers them and
  waits for the reply. Meanwhile the sender retries, or it dies and another process repeats the request. In the
  second case the late command is not a duplicate, so a sequence number cannot stop it.

| Fault | Result on 0.4.0 |
|---|---|
| Late `ban remove` | The second ban is lifted, and 130 more samples are sealed |
| Late `ban add` or verdict; late import | A lift is undone; a later import is undone |
| Late `OpenSession`; late `AttachSession` | The live learner is fenced; all four new leases are released |
| Random commands again, up to 9 s later | A lift is undone |
| A verifier is cut off across a restore | 311 workers that had forged nothing are banned |
| A gateway is cut off across a restore | 357 calls of the lost run succeed, and it does not serve the new run |
| A restore on all three nodes | Three run IDs. With different backups, versions go back and acknowledged samples vanish |
| An invite is revoked after the backup; a lagging follower is backed up | The invite enrolls again; the backup lacks a ban |
| A store directory is lost; one replica runs altered rules | The node votes; the replica keeps answering |

### Findings on the new code

**1. A gateway could stop granting leases for good,** as in 0.4.0. A disconnection cancelled the handler before
it closed the channel, so a grant in flight put the demand back on the waiting list. Once its session had ended,
it stayed first in that list, and every worker was told `learner_busy`. It first looked like a wrong precondition
in another scenario. A scenario that replaces the whole fleet then failed in all five runs before the fix, 8339ba7.

**2. The first fix for a lost store directory missed a second loss** within a second of the repair, because the
replica waited for a flag to change. Fixed in 68a0e03.

### Counts for 0.5.0

These are all the full passes, on a shared 32-core machine at a load average of 20 to 90.

| | 55698e7 | a240fbd | 76df33d | 5909cc7 |
|---|---|---|---|---|
| Faults; restores; stalled commands | 174; 9; 13 | 183; 9; 13 | 173; 9; 13 | 176; 9; 13 |
| Late copies | 1,116 | 4,106 | 3,598 | 1,108 |
| Acknowledged samples | 103,720 | 149,071 | 143,476 | 103,741 |
| First reveals without a quorum; of a stale version | 494; 221 | 552; 570 | 566; 650 | 409; 152 |
| Failed scenarios | Finding 1; three mistakes | None | One mistake | None |

The mistakes were in the check, and their corrections were [reviewed later](#review-of-the-earlier-corrections):

- It required a sighting of the ban behind an `excluded` sample, but stopped the cluster before its next poll.
  It now reads the bans after each such sample.
- It did not recognize the refusal of a suspended invite. It now also resumes invites and tries them again.
- It ran `rollex ledger recover` once, and at a load of 90 no node answered within that command's 1 s. It now
  repeats this command and `rollex status` for up to 60 s.
- The shell that launched it exited, and two paused processes got SIGHUP. That was reproduced without rollex.

The check catches all 38 violations that are planted in a clean history, and six bugs planted in 0.4.0: no
`fdatasync` and no `O_DSYNC` (P1a), one copy (P5a), a window of K + 1 (P2d), a ban that skips claimed samples (P4a),
and no fencing, which shows only as crashes of old learners.

Not checked: separate machines, faults on TLS links, damaged or full disks, an upgrade, external checkpoints,
samples that span versions, several ranks or cells, the shipped worker, and more than about 300 samples a second.

## Cells, ranks and segments

The check of 0.5.0 was extended from 21 to 40 scenarios independently of the product's code.

- **Clients.** Workers follow redirections, restart with only the invite's gateways, and switch versions within 6% of
  their samples. A third forger mislabels its last segment. The trainer has one to three rank processes, and its hash
  chain covers each sample's number of target tokens. K is 3, and `max_context_lag` is 3 or 6.
- **Faults.** A cell or the root without a quorum; a cell cut off from the root or from the learner; `PrepareBatch` or
  `CommitBatch` delayed across a ban and a new learner; ranks that outlive rank 0; a restore of two cells; account moves;
  task changes; `rollex run new`; and the earlier random faults, lost disks and power losses with two or three cells.
- **Separate machines.** Three cells on nine one-core virtual machines with TLS, and all clients on a tenth. Eight power
  losses hit one node, a cell or all nine; one disk is emptied, and once each cell resumes with two nodes. There are two partitions.

### Findings

All three were in account moves. None lost a sample. The first was suspected from reading the code.

| Finding | Fix |
|---|---|
| P4a. A moved worker was banned by its old ID, and the ban was lifted by its new ID. The old record stayed active, so a second ban reported success and did nothing: 1,096 samples were sealed while it was listed. A lift by the old ID also reported success and did nothing | 566b77c: only the new cell has an active ban |
| Liveness. With such a ban pending for a cell that was cut off from the root, the root refused each commit, and the rank claimed the same samples again. No version was published for 63 s, until the link healed | 87ad3d5: the rank suspends the cell |
| P1a. After a move, the retry of an acknowledged reveal got `unknown_lease`, in three of three tries | 87ad3d5: the retry is answered from cell 0's record |

### Review of the earlier corrections

None of the three had relaxed a safety predicate, but each accepted more than it needed to.

| Correction | What it still accepted | Now |
|---|---|---|
| Read the bans after an `excluded` sample | Any ban of the worker justified the exclusion, even a later one. If the ban list timed out, the read was not recorded | The read is recorded first. The ban's cause must precede it, and not have been lifted before the reveal |
| A suspended invite's refusal is an answer | Any refusal that mentions an invite passed as a revocation | After `invite resume`, the reason must be `invalid_invite` |
| Repeat `status` and `ledger recover` | A crash was repeated too | A traceback, or their failure with a code other than 1, is a violation |

The extension had two mistakes of its own, whose corrections had a second reader: it took the new refusal of a lift by an old ID for a
crash, and it once planted its "ban of an honest worker" on a forger that had not yet been caught.

### Counts

Each column is one run, and none had a violation. The loopback run shared a 32-core machine, at a load average of up to about 80.

| | Separate machines, 916419b | Separate machines, f34cc58 | All scenarios on loopback, f34cc58 |
|---|---|---|---|
| Faults | 105 | 105 | 465 |
| Acknowledged samples | 36,841 | 37,886 | 245,645 |
| Trained: in all; with segments; with context | 32,597; 1,710; 772 | 33,315; 1,717; 780 | 201,759; 6,906; 947 |
| Banned workers; forgeries trained on without a re-execution | 151; 40 | 160; 40 | 1,218; 178 |
| First reveals without a quorum | 10 | 3 | 757 |
| First reveals of a stale sample; acknowledged by a cell that was behind the root | 169; 0 | 173; 0 | 771; 92 |

The runs on separate machines say little about P5a, because nothing there holds reveals back for an outage. In them, 442 and 679
reads showed a stale sample as not yet expired, all outside cell 0 and during a fault on the ledger or within 10 s of it.

The check catches all 48 violations that are planted in a clean history, with one cell and with two, and seven bugs planted in a copy of rollex:

| Bug | Reported as |
|---|---|
| Context tokens are delivered as targets | P2c |
| Only the first segment is re-executed | P2a |
| A ban skips prepared samples | P4a |
| A commit ignores a ban that the cell has not heard of | P4a, P1a |
| A replay omits a batch's second part | P3d, P1a |
| `publish_version` does not wait for the cells | P2d |
| A payload is acknowledged after one copy | P5a |

Not checked: corrupt or full disks, an upgrade, external checkpoints, a cell that is added during a run, held-out
problems, volunteer checks, the shipped worker, weight downloads, and more than about 300 samples a second.

### A blind spot in P2d

A repeat at b12d1df found no violation in 40 scenarios, but failed: the checker missed 2 of its 96 planted violations.

- One plant delayed a reveal that had been sent twice, and so made it a retry, which P2d exempts.
- The other was a real gap. The checker asked when the *first* version that makes a sample stale had been published, and that
  `publish_version` had never returned. Any later version proves as much. With that rule it caught the plant, and the same 40
  histories, six of which lack such a reply, still had no violation of P2d.

## Gradual trust and new runs

The previous harness was lost, and about 70 commits had landed since its last run. A model that had written none of rollex wrote a new one.

- **Deployment.** Real processes from `rollex init`, with TLS. Each host has a network namespace, and a partition drops packets.
  Each ledger node has its own ext4, and a power loss is `EXT4_IOC_SHUTDOWN`. There is no proxy, so unlike the earlier checks it cannot
  delay one chosen command. It also restores no backup.
- **Clients.** About 17 honest workers and four forgers at a time, with seven kinds of forgery, all speaking `docs/reference/protocol.md`. A trainer of
  one to three ranks, whose weights are a hash chain over each sample's bytes, target count, reward and advantage. The admin CLI, and a reader
  that uses the calls behind `sample show` and `ban list`. A policy and an environment record each check inside the shipped verifiers.
- **Audit draws.** Spare audits would hide a missing draw from a test of rates. So the trainer records the audit key that it creates, and
  the checker recomputes each draw. It compares the draw with max(0.05, c / (c + n)) for the largest n that the history allows. That formula
  for the draw is taken from the source.
- **P5.** Workers hold committed samples back for a second or two before an outage, and reveal them during it. Before a power loss they hold
  only 40%, so that acknowledgements go on until the fault. Random delays alone gave 21 such reveals in a rehearsal on separate machines,
  and none during its partition.
- **Separate machines.** Nine one-core ledger nodes, and every other role and client on a tenth machine with four cores.

### Findings

Both needed `rollex run new`, and neither lost a sample.

| Finding | Fix |
|---|---|
| Liveness. A cell that was down during `run new` never acknowledged again. Each store's client had bound itself to the old run just before the cell followed the root, so its registration was refused for ever, and logged only at debug level. `rollex status` called the cell "ok". At least one store was stuck in two of two tries | 278c54a |
| P1a. The retry of an acknowledged, archived sample got `unknown_lease`, once in 57 new runs. The gateway read the archive after the run had ended, and unlike commands, queries are not fenced by their run | 6bedf45. A review then found four more such queries: f8cebb4 |

### Mistakes in the check

No predicate was relaxed. Each correction had a second reader.

| Mistake | Correction |
|---|---|
| Three batches had both sides of a contradiction. In the check's policy, two honest members had shared a fifth token by chance, with different log-probabilities. Both passed re-execution, so the group comparison raised its tolerance above the forger's offset, as documented | A log-probability is now a function of its token. The predicate is unchanged |
| A copy of rollex without fsync lost its whole run on separate machines. That failed P4b but not P1a, because reads are matched by run | A run that vanishes without `run new` violates P1a |
| The plant that removes all lifts changed nothing in a history that had none | It needs a sample that was trained on after a lift |
| The planted bug "a prefix audit reports a pass" showed as only one violation of P4d, and as no missing draw | Audits now stop after 32 tokens |

### Counts

These are all the full passes on one machine, four scenarios at a time on eight cores. One takes about 11 minutes.

| Commit | Scenarios | Acknowledged samples | Failures |
|---|---|---|---|
| b93f3ff | 16 | 115,504 | The first finding; the plant without lifts |
| 278c54a | 19 | 127,386 | None |
| 9761686 | 23 | 153,437 | The second finding |
| 4c7096b | 23 | 150,374 | None |
| 2c60359 | 23 | 148,983 | The check's policy |
| 9798197 | 23 | 149,229 | None |
| 832fdb4 | 23 | 155,906 | None |

| | One machine, 832fdb4 | Separate machines, 4c7096b | Separate machines, 832fdb4 |
|---|---|---|---|
| Acknowledged; trained | 155,906; 129,916 | 23,761; 18,691 | 44,315; 34,343 |
| Trained after a floor draw; a draw above the floor; the screen | 6,529; 3,646; 2,207 | 955; 371; 323 | 1,730; 524; 603 |
| Prefix audits; claims with contradicting members | 42,177; 98 | 3,150; 34 | 6,594; 46 |
| Bans for forgery; by the operator | 915; 107 | 125; 16 | 223; 33 |
| Moved workers; replayed steps; new runs | 23; 39; 19 | 1; 8; 0 | 4; 21; 0 |
| First reveals without a quorum | 1,783 | 21 | 300 |
| First reveals of a stale sample; acknowledged behind the root | 1,035; 5 | 128; 1 | 234; 3 |
| Reads of a stale sample as waiting, behind the root | 166 | 211 | 173 |
| Violations | 0 | 0 | 0 |

In the last run, power losses hit one node four times, a whole cell twice, and all nine nodes three times. Each affected cell had acknowledged
at least 43 samples in the preceding 3 s. Once, every cell resumed with two nodes after `ledger recover --trust-disk`, and its third returned with an empty disk.
After a restart that restored a quorum, the first acknowledgement took 9 to 13 s, including the start of the processes on one core. After a partition
that had removed a quorum, it took 1 s.

Every acknowledged sample of a scenario's last run is read back at the end. Those of its earlier runs are only sampled.

| Bug planted in a copy of 832fdb4 | Reported as |
|---|---|
| No `fdatasync` and no `O_DSYNC` | P1a |
| A payload is acknowledged after one copy | P5a |
| A ban skips claimed samples | P4a |
| An audit re-executes only a prefix | P2a, P4d |
| Credit counts 1.5 times; a ban leaves the account's credit (two bugs) | P2a: a drawn sample was not re-executed |
| A seal ignores withheld samples; the group comparison is skipped (two bugs) | P2a |
| Context tokens are delivered as targets | P2c |
| A replay omits a batch's second part | P3d |

## Results on 0.5.0

A separate worker, trainer and checker, which are not in this repository, record what clients send and receive
under faults, with TLS, and judge it against the predicates. On 0.5.0 they found no violation, although that release had
[faults](../CHANGELOG.md#060) outside their scope.

| | 23 scenarios on one machine | One run on ten virtual machines |
|---|---|---|
| Cells; ranks | 1 to 3; 1 to 3 | 3; 2 |
| Faults on the ledger | 89: kills, pauses, partitions, file system shutdowns, and old, empty or full disks | 4 partitions, and 9 power losses of one node, a cell or all nine nodes |
| Kills and pauses of other roles | 95 | 40 |
| Acknowledged samples | 155,906 | 44,315 |
| First reveals without a quorum | 1,783 | 300 |
| Forgeries that were not drawn, and were trained on | 128 | 79 |
| Stale samples that a cell behind the root acknowledged | 5 | 3 |

Both have samples that span versions, context tokens, steps of fixed length, lifted bans, account moves, and added and held-out
problem sets. The scenarios also start new runs, and replace the signing key and the CA. The checker recomputes each audit draw,
and requires a whole re-execution of every trained sample that was drawn or that the screen withheld. It catches all 50 kinds of
violation that are planted in a clean history, and ten bugs that are planted in a copy of the source.

The check does not cover corrupt disks, clock jumps, backups and restores, commands that are delayed selectively, an upgrade, external checkpoints,
`run new --from-version`, a cell that is added during a run, volunteer checks, floating-point policies, the screen's statistics, the shipped worker,
weight downloads, or more than about 200 samples a second. It tests P4c only as a ban within 5 s of a failed audit, away from faults.

A repeat of the local scenarios at `6b90402`, on an overloaded machine, **failed P4c once** in 266 failed audits: the ban was first seen
after 5.4 s, against the check's limit of 5 s. No other predicate failed. [Starving the processes of CPU time](bug-090-slow-ban-under-overload.md)
gives such delays. Until a verifier's first report is committed, its worker's earlier samples can be sealed.
