# An edited problem file with large references went unnoticed (open for runs without a digest)

**Found by** a model reader of the manual, which stated it as a limit.

**How it showed.** A row was appended, and the restarted learner succeeded with the stored problems. With small references it is refused. A repeated `add_problem_set` skipped the same check.

**Cause.** `reload_problems` did not read the source of a run that has a reference file: [large-references.md](large-references.md).

**Fix.** The record of such a run or set has the SHA-256 of the files that each `path` option names, taken before the load. A restart and a repeated call refuse other bytes. A deleted source is accepted as before, since the run does not need it.

**Cost.** Each rank reads and hashes the source at each restart, without parsing it. A file that was only reformatted is refused too.

**Still open.** A run or set from 0.7.0 has no digest, and neither has a custom environment without a `path` option that names files. Comparing their problems would download the references and parse the source at each restart, which takes minutes. A digest taken at the upgrade would accept an edit made before it.

**Tests.** `test_edited_source_is_refused_and_a_deleted_one_is_not_needed`, on separate processes, and `test_a_restart_notices_an_edited_file`, whose last case is expected to fail.
