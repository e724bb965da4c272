# `benchmarks.step_rate` failed at its start

**Found by** a model developer, while measuring the fix of bug 507.

**How it showed.** It raised `AttributeError` in `open_session`.

**Cause.** Its stand-in for the run's view lacked `run`, which `open_session` had begun to read.

**Fix.** The stand-in has the cell's run.

**Test.** None in CI, which does not run this benchmark. It ran to its end with `--worker-count 12000`.
