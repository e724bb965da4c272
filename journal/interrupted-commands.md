# Commands that write `fleet/` can be interrupted anywhere

**Problem.** Each of `init`, `host add`, `cell add`, `ledger replace`, `verifier retire` and the three `credentials` commands writes 10 to 60 files. Five reports (212, 213, 293, 308, 317) had one cause:
the state between two of those writes was visible to the next command, or to a concurrent one. Each failed `rotate` also added a secret, after which `retire` kept one that no host had.

| Option | Why not |
|---|---|
| Order the writes so that every prefix is a valid state | A certificate and its key, or the signing key and the manifest key, are two files |
| Undo an interrupted command | Under `rollex up` the processes read these files at once. Undoing a root that workers have followed locks them out |
| Run on a copy, and then rename | `credentials_directory` may be on another file system, `rollex up` keeps its data beside it, and errors would name the copy's paths |

**Decision.** A command takes a lock and records its arguments with the digest of every file (cluster/provisioning/changes.py). If the record is still there and a file differs, only that command may run, and it resumes.
The digests tell it whether it has already added its secret or its root, and let a command that was refused, or failed before its first change, block nothing. A host's directory appears and disappears by one rename.
The record is deleted after every directory has been synced.

**What the repeat needed.** A host's settings are written before its secrets, since a repeat takes a role's secret for proof that they were copied. `init` keeps the keys of its first attempt, so no path overwrites one.

**Cost.** After a failure, other commands exit with 2 until the failed one is repeated. Each command reads all of `fleet/` once more.

**Tests.** tests/unit/cluster/test_interrupted_commands.py kills each command before every change of a directory, fails each of its call sites with EIO, repeats it, and compares the result with an undisturbed run. It also checks that every changed directory was synced.
