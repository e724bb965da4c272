# `python` refused the significant digits that the prompt asked for

**Found by** an independent model tester of the learner and rewards.

**How it showed.** For "Print 1000/n with at least 8 significant digits", `142.85714` scored 0 against `142.857142857143`. A sum of a million copies of 0.1 scored 0 against `100000.00000000000000000000`.

**Cause.** The fix of bug 383 read only one to six digits, and allowed a printed float of over 17 digits only 1e-14 of its value.

**Fix.** If the prompt asks for N significant digits, an expected number with more may be off by less than one unit of its Nth. A relative error of 10^(1-N) was rejected: it accepts 1.5 for 1.4 with N = 2.
Every rounded number, of any length, may be off by 1e-9 of its value up to 0.01.

**Cost.** A rounded number above 10^7 with at most 17 digits had no such bound of 0.01 before.

**Tests.** `test_only_the_requested_digits_count` and `test_outputs_compare_by_token` in tests/unit/environments/test_python_test_kinds.py.
