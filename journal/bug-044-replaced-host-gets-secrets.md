# A rotation gave a replaced ledger host the learner's, verifier's and dashboard's secrets

**Found by** two independent model testers, of the operator's commands and of recovery.

**How it showed.** After `ledger replace` with a new name, `credentials rotate` wrote three roles' new secrets into the old host's
directory, and told the operator to copy them there.

**Cause.** The old directory stayed, with no role. A host with no role gets those three, because 0.4.0 recorded none of them.

**Fix.** `ledger replace` deletes the old host's directory or, if the host has another role, the ledger's credentials in it. For a
directory that 0.5.0 left, the three rotation commands stop before any change and name it. They recognise it by `ledger.node_index`.

**Rejected.** Skipping such a directory silently: the documented copy loops over all of them, and stops at a dead host.

**Left.** 0.4.0 recorded no verifier, learner or dashboard role, so the first rotation after it gives such a host all three secrets.

**Tests.** The last two of tests/unit/cluster/test_rotation.py.
