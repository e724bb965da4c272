# A power loss brought a replaced host back

**Found by** an independent model tester of power losses.

**How it showed.** After `ledger replace` and a power loss, the old host had its directory again, and the next rotation gave it new secrets.

**Cause.** No sync followed the deletions and renames in `fleet/`.

**Fix.** All go through cluster/files.py, which syncs, and a command syncs every directory before it reports success (interrupted-commands.md).

**Cost.** Two more syncs for each host.

**Tests.** Each case of tests/unit/cluster/test_interrupted_commands.py checks that no changed directory is left unsynced.
