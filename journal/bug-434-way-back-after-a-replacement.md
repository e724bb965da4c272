# After `ledger replace`, the documented way back to 0.7.0 failed

**Found by** an independent model tester of the operator's tools.

**How it showed.** 0.7.0 exited with 2 on the unknown key `ledger.replacement_counts`.

**Cause.** The procedure omitted that key, which [bug 385](bug-385-returning-node-votes-with-old-disk.md) added.

**Fix.** The procedure now deletes it first, which the tester found to work. That is safe, since a restore moves away every directory that remembers a count. A file of its own for the counts was rejected: a host could then get a new address without its count.

**Test.** None, since only 0.7.0 shows it.
