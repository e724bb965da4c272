# A lease that had missed a version idled in its slot until the switch

**Found by** a model developer, in a comparison of `abuse` and `exhaustion` with 0.7.0. It was a regression from [the fix of bug 282](bug-282-tokens-on-unloaded-version.md), and is in no release.

**How it showed.** `idle_suspended` rose by 0.003 to 0.005 of the fleet's capacity, nearly all of it on machines with two slots.

**Cause.** A prefetched lease may generate its first tokens outside the slots, and then wait for a slot for a whole version. If it got one during the next switch, it was extended on the new version only.
An engine decodes one version at a time, so the lease held its slot until the other sequences had used their tokens on the old version. In a trace of 80 machines, such waits took up to 6 s each.

**Fix.** While new leases still start on the version that is being replaced, such a lease gets tokens on that version up to the switch. Its own last version, which may be unloaded, still gets none.

**Cost.** Such a sample has one more segment. [The comparison](cost-of-fixes.md#abuse-and-exhaustion) has the gain.

**Tests.** `test_lease_that_missed_a_version_decodes_with_the_batch_until_the_switch`. It has the set-up of bug 282's test, which had asserted the idle wait. That test now has no tokens left on the replaced version.
