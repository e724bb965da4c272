# A tolerance that the problem did not state let wrong programs pass

**Found by** an independent model tester of rewards.

**How it showed.** A balance of 2,500,000.00 passed for 2,500,001.25, `0.1428571` for 30 exact digits, and an echo for "convert from exponent notation".

**Cause.** One fraction in a row's outputs gave every number a relative tolerance of 1e-6, and "a precision of 0.01" was read as an allowed error.

**Fix.** Without a stated error or a `float_tolerance`, the expected digits count. A number that looks like a printed float keeps a small tolerance, because many statements give theirs in words that the loader misses. If an echo would pass only through the tolerance, the notation counts. A stated precision excludes its own bound.

**Cost.** `float_tolerance=1e-6` gives the old comparison.

**Tests.** tests/unit/environments/test_python_test_kinds.py. One of its cases required 1000000001.5 to pass for 1000000000.5, and now does so only with a stated relative error.
