# The weight cache filled a small disk

**Found by** an independent model tester of the worker and weight delivery.

**Symptom.** With room for between one and two copies of the model, the worker filled the disk with applied
deltas and never updated again.

**Cause.** The cache counted free space against `--max-disk-mb` only.

**Fix.** The version log does not grow into the last 64 MB of the file system. A download that does not fit
first evicts older downloads, and then the log.

**Cost.** On a nearly full disk, a restart downloads more.

**Test.** `test_cache_fits_a_small_file_system` in `tests/unit/weights/test_store.py`.
