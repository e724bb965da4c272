# A recovering node can vote before it has copied its blobs

**Found by** a model that compared the documents. Two pages said that a node copies its blobs before it votes. That holds only while the other two commit without it.

**Why it stays.** A store learns what to fetch from the committed log, after it has registered in that log. When two nodes recover at once, as after a power loss
or in a new cluster, nothing commits until one of them votes. With one recovering node and one that has died, the wait would last until the dead one returns.

**Why nothing acknowledged is lost.**

- The vote concerns only the log, which the node has in full by then.
- A store deletes only what the committed log has released, and a blob counts as absent only if all three stores say so.
- Each later write needs two fsynced copies, under incarnations that the log has on record.
- A blob that has one copy left has that one whether or not the node votes. The vote lets the repair begin.
- The node's status and `rollex health ledger` fail until the repair is done, so an operator who waits for them removes no last copy.

**Rejected.** Waiting in every case. After a power loss that is a deadlock. With a dead peer it stops the ledger for blobs that perhaps only that peer has, and adds no copy.

**Why no fix is possible.** Let a blob be acknowledged by A and C, which the first promise allows. C loses its disk and copies the log, and A fails before C has read the blob.
Neither B nor C has it, so no protocol lets C hold all blobs. Either C votes without it, or the ledger has no quorum until A returns, which may be never, although two nodes have the whole log.
In both cases the blob has the same one copy, on A. Only three copies before every acknowledgement exclude that state, and then one stopped node stops intake.
A weaker rule is possible: copy what the reachable peers have, as listed by a log that is not yet committed. It ends the repair no sooner, and stops the ledger meanwhile.

**Not a bug.** The two pages now state the condition.

**Tests.** tests/integration/cluster/test_vote_before_repair.py shows that the last copy survives.
