# An edited problem file with large references goes unnoticed (open)

**Found by** a model reader of the manual, which stated it as a limit.

**How it showed.** A row is appended, and the restarted learner succeeds with the stored problems. With small references it is refused. A repeated `add_problem_set` skips the same check.

**Cause.** `reload_problems` does not read the source of a run that has a reference file: [large-references.md](large-references.md).

**Not fixed.** No fix was built. Comparing the problems would download the references and parse the source at each restart, on each rank, which takes minutes. It would also refuse a run whose source file has since been deleted.
A cheap check needs a digest of the source's bytes in the run's record, which no run has, and an interface through which an environment names its files.

**Test.** `test_a_restart_notices_an_edited_file`, whose second case is expected to fail.
