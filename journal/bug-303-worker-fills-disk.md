# A worker filled a small disk, or exceeded its disk cap

**Found by** an independent model tester of the volunteer's program.

**How it showed.** A model that did not fit took the last byte and was downloaded without end. Without hard links, the cache took twice the model.

**Cause.** The check for space returned silently if it could free too little. The copy that replaces a link was not checked against the cap.

**Fix.** A download that cannot fit does not start, and status says why. A snapshot is copied only if it fits.

**Wrong guess.** Refusing at every retry. Where files are not sparse, an open download already has its space, so only a failed write proves a lack.

**Cost.** Without hard links and room for two copies, the base is written from memory with the next delta.

**Tests.** `tests/unit/weights/test_storage_faults.py`.
