# A long outage from full disks was taken for a forced recovery

**Found by** an independent model tester of the ledger.

**How it showed.** With the leader cut off and full disks on the followers, the term rose to 1,058 in 11 minutes. Gateways then exited as after `--trust-disk`, and the former leader could not rejoin.

**Cause.** A node that could not write still campaigned and granted pre-votes. Any step of 1,024 terms counted as a forced recovery.

**Fix.** A node does either only in a term that it has fsynced, so the terms stop rising. A forced recovery records itself by skipping at least 2^20 terms, and only a step of half that counts as one.
A flag in the first entry would not do: the two nodes skip before either leads, and the third compares their snapshots' gaps.

**Tests.** The last two of tests/unit/consensus/test_slow_elections.py.
