# A slow background upload ended training under a disk limit

**Found by** a model's test of a limit in the manual, which said that an upload must finish within 64 versions. That limit did not exist: the ledger keeps the route from the newest base to the latest version, so it accepts a snapshot of any version on it.

**How it showed.** With the real learner and state machine in one process, and uploads of 80 versions each, `publish_version` was refused with "raise it with a margin". The limits were 2.3, 2.9 and 5 snapshots, all of which suffice with fast uploads. It was not run on separate processes.

**Cause.** The reservation covers the step deltas of one snapshot interval. Those that are published during an upload are needed until it ends.

**Fix.** After a refusal for a conflict under `disk_limit_mb`, the learner waits for the running upload, stores a base if that frees deltas ([bug 511](bug-511-lost-uploads-fill-the-limit.md)), and submits the publication once more.

**Cost.** Training then pauses for up to two rounds of uploads. A limit that is really too small is reported after those, and after a second upload of the step's files.

**Test.** `tests/unit/learner/test_slow_uploads.py`.
