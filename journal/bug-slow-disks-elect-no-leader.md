# With slow fsyncs, no leader was ever elected

**Found by** a model that looked for the cause of a new cluster which once had no quorum for 90 s. 180 starts under CPU load alone all elected a leader.
Whether that run had this cause is unknown.

**How it showed.** With `strace -e inject=fsync,fdatasync,pwritev2:delay_exit=900000` on the three replicas, a new cluster had no leader after 120 s.
In the scripted tests, fsyncs of 0.8 s on two nodes prevent any election, also after a leader's crash.

**Cause.** A request for a vote and the vote each wait for an fsync. The next campaign began after 1 to 1.5 s and discarded the votes of the last.

**Fix.** A candidate and its voter wait four write latencies longer. The latency is the shorter of a node's last two writes, at most 5 s, and a pre-vote reply carries the
voter's. The same cluster then started in 19 s.

**Rejected.** Doubling the timeout after each failed election: it would stay long after full or hung disks have healed.

**Cost.** None with fast disks. The detection of a dead leader is unchanged.

**Test.** tests/unit/consensus/test_slow_elections.py.
