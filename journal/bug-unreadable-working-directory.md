# Commands failed in a working directory that they could not read

**Found by** an independent model tester of the operator's tools.

**How it showed.** In a directory without search permission, as /root is under the documented `runuser -u rollex`, `backup create` exited with "rollex.toml: Permission denied".

**Cause.** `Path.exists` raises on `EACCES`, so the search ended before /etc/rollex.

**Fix.** The search uses `os.path.exists`.

**Test.** tests/unit/cli/test_options.py.
