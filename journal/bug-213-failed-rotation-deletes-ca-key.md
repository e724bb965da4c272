# A failed `credentials rotate` deleted both CA keys

**Found by** an independent model tester of disk errors.

**How it showed.** After a failed write, the three documented commands all exited with 0. No CA key was left, and the old certificates were still valid.

**Cause.** The activation deleted the old key before it wrote the new one. `prepare-root` took that for a supplied CA, and deleted the prepared root.

**Fix.** The key is replaced by a rename, and deleted only for a supplied CA. No other command runs until the rotation has been repeated (interrupted-commands.md).

**Cost.** See that file.

**Tests.** `test_replacement_of_the_root` and the test after it, in tests/unit/cluster/test_interrupted_commands.py.
