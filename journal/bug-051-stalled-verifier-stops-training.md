# A verifier that polled but could not work stopped training

**Found by** two independent model testers, of random histories and of the known issues, on 0.5.0.

**How it showed.** One of two verifiers had a stopped policy process, or could not reach the stores. No version was published until
the fault ended.

**Cause.** The ledger took checks away only from a silent verifier. A held check blocks its worker's later samples, and its other
deadline counted versions.

**Fix.** An overdue check is also offered to the other verifiers. Its holder keeps it and the first result counts, so a long audit
still finishes, and the timeout is no error of the sample. A verifier that has reported nothing for that long takes only checks
that others have left waiting.

**Cost.** A check that takes over four times the mean may run on several verifiers.

**Left.** If each verifier has one slot, such a check [takes all of them](bug-long-audit-takes-last-slot.md).

**Test.** `test_overdue_check_is_also_offered_to_another_verifier` in `tests/unit/exchange/test_faulty_verifiers.py`.
