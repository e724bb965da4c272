# A cell that had lost the root did not ban forgers

**Found by** two independent model testers of the verifiers.

**How it showed.** With the cell cut off at the first mismatch, a token forger was not banned within 15 s in 4 of 9 trials. In 3 of 10 other runs, a score forger was not banned either.

**Cause.** A verifier downloaded a version only when a check needed it, so the confirming one often lacked it. And it assumed that it had every version
below its newest, so it waited for an older one inside its slot, where that stopped all rescores.

**Fix.** A verifier downloads each version when it is published, and always obtains an audit's versions before it takes a slot.

**Result.** All 12 token forgers were banned within 1.4 s. The score forgers' stall is still open: in one of nine completed, instrumented runs of
tests/reproductions/verifiers/queued_searches_delay_ban.py, three suspected forgers were not banned within 25 s. Its cause was not captured.

**Cost.** An idle verifier downloads every version. One with fewer copies than versions in use applies more deltas. Neither was measured.

**Rejected.** Letting the first verifier confirm its own mismatch would let one faulty verifier ban during every outage of the root.

**Left.** The cut can interrupt a download, and a new verifier lacks older versions. A control's version, or one that is evicted before the audit gets its slot, is still awaited in the slot.

**Tests.** `test_idle_verifier_downloads_the_weights_that_a_confirmation_will_need`, `test_version_below_the_newest_is_also_downloaded_before_its_audit_takes_a_slot`
and the expected failures `test_ban_does_not_wait_for_weights_that_only_the_root_has` and `test_audit_that_waits_for_weights_does_not_block_rescores`, in tests/integration/verifier/test_confirmation.py.
