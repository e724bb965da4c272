# When the verifier is the faulty machine

Since 0.7.0, [votes](verifier-votes.md) replace the ledger's rules below for faulty verifiers and lost audits.

**Problem.** Verifiers are trusted, and the fault tests only killed, paused or slowed them. A review reproduced four
other faults of 0.3.0 on a local cluster with two verifiers.

| Fault | Effect |
|---|---|
| One 4 KiB page of a verifier's cached weights reads as zeros | Both honest workers were banned within 10 s, and 768 samples excluded |
| That file is deleted | Every audit crashed a child process. 266 samples were verified in 10 s instead of 16,112, and the health check passed |
| One verifier's scorer fails on everything | It took its own retries, and 7%, 58% and 44% of the samples were rejected in three runs |
| A ledger node is down, and a ban deletes a payload that is being read | The read never returned. Reproduced in the learner; the verifier had the same call |

## A wrong machine

| Option | Why not |
|---|---|
| Fsync the cache, or hash it at each load | Neither covers later damage to a mapped file, and a hash of 3 GB for each slot and version is too slow |
| Let a second verifier confirm each failure | It also covers faulty memory and GPUs. But a run with one verifier could ban nobody, and it changes logged commands |
| Test the machine after an audit that did not pass, and repair the cache in place | Child processes keep what they loaded from the damaged file, and other audits are still running on it |
| **The same test, and exit if it fails** | Chosen |

Exiting reuses what a crash already needs: the ledger assigns the checks again, and the next start deletes a file whose
hash is wrong. Passing audits cost nothing more. Audits that fail together share one hash, so a flood of forgeries costs
at most continuous hashing.

For the scorer I considered slowing a verifier whose checks all end in errors. But a volunteer who can make the scorer
raise could then slow every verifier. Instead, after an error it scores again the first payloads of four workers. Only if all of those fail
too is the machine at fault. One that has had only errors since its start takes one to ten rescores a second, until one succeeds.

None of this covers a transient fault, or a scorer that gives wrong scores without an error.

## Reads with a store down

A blob is absent only if all three stores say so, since otherwise an outage could reject acknowledged samples. A timeout
would have ended the wait, but also every large read on a slow link, again and again. So the read continues, and each second the
reader asks whether it still needs the blobs: the ledger for payloads, and the manifest for weights.
