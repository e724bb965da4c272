# An erased disk is not repaired while the stores are overloaded (open)

**Found by** an independent model tester of histories.

**How it shows.** Three disks write 0.5 MB/s each, and the workers offer over twice that. One disk is erased. After 200 s its node still lacked blobs, in 3 of 3 runs. At a quarter of the offer it is repaired in 68 s.
Training goes on, nothing is lost, and `rollex health` fails. But some samples have one copy for that time. The node's reason is often a false "its blob store's disk fails or hangs".

**Cause, by reading.** The intake budget follows the two fastest stores, so the third has no bandwidth for both the puts and its repair. It misses new blobs, which are pinned, and repair fetches those before the older, kept ones.

**Attempt** (d02712ff, reverted). While the repair check waits only for kept blobs, fetch those first. That passes the test below. In one run on a busy machine, the blobs from before the loss were complete after 126 s, and all after 156 s.
A run without it had the former after 150 s, and not all after 200 s. So the gain is not shown, and the rule adds no bandwidth. It also delays the third copy of new samples during every long repair, overloaded or not.

**Not built.** A repairing store could lower the intake budget by a fixed share. That budget is a feedback loop whose earlier changes oscillated ([intake-budget.md](intake-budget.md)), so it needs runs at full size.

**Test.** `test_repair_ends_while_the_store_misses_as_many_puts_as_it_fetches` in tests/unit/store/test_inventory.py, expected to fail. It shows the order of repair, not the budget.
