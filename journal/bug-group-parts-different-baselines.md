# The parts of one group got different baselines

**Found by** an independent model tester of the learner's client, whose check of advantages flagged 42 groups. Reproduced in process.

**How it showed.** A step ended inside a group. The first part was compared with the whole group. The rest expired, was generated again, and was
compared with the first part and the new rewards. With a small `seal_size`, a step could consist only of half groups.

**Cause.** A group kept only the rewards of its consumed members. And consuming a part moved the rest to the end of the queue, where it could expire.

**Fix.** The rest keeps its position. A group keeps the baseline of its first part for all others, unless a worker whose unconsumed reward is in it gets banned.
A new sample's reward is not in that baseline, whose deviation may be 0, so an advantage is limited to the square root of the group's size. No reward that
the baseline covers reaches that limit.

Closing the expired tasks would give one baseline too, but every task that is not consumed is promised to be reopened.

**Cost.** Two more fields in each group. Log entries of 0.5.0 keep the old rules.

**Tests.** The first four in tests/integration/learner/test_group_parts.py.
