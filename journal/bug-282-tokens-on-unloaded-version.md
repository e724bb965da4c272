# Tool episodes reserved tokens on an unloaded version

**Found by** an independent model tester of the volunteer's program.

**How it showed.** 26 of 155 long episodes were returned, without a pause.

**Cause.** A lease outside the slots can miss a whole version. At the next switch its last segment was lengthened, on a version that was no longer loaded, and a reservation is binding.

**Fix.** Only the version that is being replaced gets more tokens.

**Cost.** The first fix left such a lease idle in its slot: [bug 530](bug-530-lease-idles-until-switch.md).

**Tests.** `test_lease_that_missed_a_version_gets_no_more_tokens_on_its_old_one`.
