# Servers as witnesses of the ledger's progress

## Problem

After a reboot no marker remains, so an old copy of a disk looks intact. Two of them, or one and `--trust-disk`, rolled the run back under the same ID: independent model testers lost
950 to 960 of about 1,600 acknowledged samples, with three healthy nodes. Only something outside the ledger's disks can know better.

## What is remembered

| Option | Outcome |
|---|---|
| The version or revision, which a gateway already compared | Needs an applied state, and so a quorum that has already resumed. It misses a rollback within one step |
| A worker's claim | Unsigned, so any volunteer could stop the ledger |
| The position of the last committed entry, with the ledger's ID | Chosen. It is compared with the logs' ends before any vote, so nothing has been written on top of the old state, and `--from-survivor` works as it is |

Positions of two restores, or of two ledgers founded in one cluster, are not comparable. So each log has a random `ledger_id`, in its first entry or restored snapshot, and a witness keeps a point for each of the last 16.
A random first term would have served too, through the existing term gaps. But two nodes that draw at once make the third stop as after a forced recovery.

## How long to wait

| Option | Outcome |
|---|---|
| A fixed delay | After a site's power loss the ledger may boot first, serve the old state, and let the backup timer copy it |
| Hold only the learner's calls | The operator still gets wrong answers |
| Every server that was ever seen | One retired host would stop each reboot |
| One report, and then 1 s for the others; 10 s if that report is over 5 s behind the log's end | Chosen. Without a gateway or verifier, nothing trains anyway |

A standby verifier on a ledger machine is rolled back together with that machine's log, and would confirm it. Its reports can stop a recovery, but [end the wait](bug-354-late-witness.md) only in a cell that has had no other witness.

## Cost

When at least two nodes of a cell start without their markers, the cell waits until one of its gateways or verifiers runs, and then 1 s, or 10 s. With none left, the operator runs `--trust-disk`.
A new ledger starts 1 s later. One node's reboot waits for nothing. Each server process sends 15 small requests a second, and rewrites one file each second. Each log entry has one more byte.

## Limits

A witness that is killed forgets up to 1.2 s, so a shorter rollback then [goes unnoticed](bug-206-old-disks-roll-back.md). If the only witness that knows better reports after the wait, the ledger has resumed. That server then exits and
the leader's status says why, provided that the leader still has that index in memory or a forced recovery followed it.
