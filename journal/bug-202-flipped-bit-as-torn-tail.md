# A flipped bit inside the log passed for a torn tail

**Found by** an independent model tester of the ledger.

**How it showed.** After a power loss, `--trust-disk` accepted a node with one bad bit in its newest segment, and lost 1,060 of 1,570 acknowledged samples.

**Cause.** The replay stopped silently at the first bad frame. Without a marker, nothing showed that frames had followed.

**Fix.** Only the last write can be torn. The log counts as lost if a valid record follows the bad frame, or if that frame decodes as a whole record and has no sector of zeros.
Taking every last frame without such a sector for damage would let a disk that tears with garbage stop the ledger after an ordinary power loss.

**Left.** A last frame whose structure is damaged, or a truncated file, still looks torn. The [witnesses](witnesses.md) notice if that hides more than a moment.

**Tests.** tests/unit/consensus/test_damaged_logs.py.
