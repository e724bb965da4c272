# After `--trust-disk`, the third node erased later samples, or its own only copy

**Found by** independent model testers of storage and of recovery. An independent model tester of the core found the third form.

**How it showed.** Two nodes resumed with `--trust-disk`, one of them with an old disk. When the third node returned:

1. with a higher term, it won an election and replaced what the two had acknowledged since;
2. after a restart, it dropped its own acknowledged entries without an error;
3. with the same term, its entries were appended to the other history, and an honest worker was banned with a forger's evidence.

**Cause.** The two nodes went on with the next term, which the third may have used or passed. The third node's check compared the leader's log
with a commit index that was only in memory, and could not compare it with a later snapshot at all.

**Fix.** A node that recovers without a peer's reply skips a random 1 to 2 million terms. Each log record holds the commit index, and no entry up to it
is replaced. A snapshot lists the large steps between its terms, which shows whether it includes a given entry. Entries beyond the recorded commit index
that such a step excludes are saved in a file, with a warning, and the node rejoins.

**Rejected.** A term from the clock: no promise may depend on one. Stopping for any entry that the others lack: a former leader often has uncommitted entries,
so it would stop although nothing was lost. A history ID in every message: it needs the two nodes to agree on the point of the fork, and a higher term needs no new protocol.

**Second fix.** The third node's term can still be the highest, if it took part in an earlier `--trust-disk` or a restore that both other disks predate. The other two then stopped,
or installed the restored snapshot. Vote requests and probe replies now list the sender's term gaps. A node that has committed a gap does not vote for a log without it, copy that log or install its snapshot.
The two nodes adopt the higher term and elect one of themselves, and the third stops.

No disk shows whether a restore came before or after a `--trust-disk` on other disks. So a directory with such a gap that is left in place at a restore is no longer overwritten:
the minority stops with the error, and the operator chooses which directories to move.

**Third fix.** A follower that got a heartbeat for a position before its snapshot confirmed its whole snapshot. A third node with a later snapshot than the
other two thus crashed their leader with an `IndexError`, or counted toward a commit of entries that it lacked. It now confirms no more than the leader sent.
Random histories of up to four recoveries and restores showed the crash in 72 of 1,000 cases, and no fault in 3,600 after the fix.

**Left.** Until 0.7.0 the node rejoined although an entry beyond its recorded commit index may have been acknowledged. It [now stops](survivor-recovery.md).
Two recoveries from copies of one disk share a term with a probability of about one in a million per election. A disk last written by 0.5.0 has no commit index, so its entries after its snapshot are saved in the file instead.

**Cost.** A few bytes in each log record. Terms have 7 digits after `--trust-disk`.

**Tests.** test_trusted_disks.py and test_repeated_recoveries.py in tests/unit/consensus/.
