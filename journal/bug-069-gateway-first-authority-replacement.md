# The documented order of a CA replacement locked workers out

**Found by** an independent model tester of the operator's commands.

**How it showed.** After `rotate`, the gateway got its copy before the ledger hosts. No worker could connect until they had theirs.

**Cause.** That one step gave the gateway a certificate from the new CA, and gave the ledger the signed successor from which workers learn that CA.

**Fix.** `prepare-root` already gives the ledger hosts the new root's manifest key. Workers then trust both CAs before any host uses the new one. Since a worker accepts
only one successor of a key, a repeated `prepare-root` has the prepared root sign the next. Keeping the prepared one instead would keep a leaked key.

**Rejected.** Keeping the gateways' old certificates until `retire`: that step would then have the opposite order. Cross-signing the new CA: an operator's own CA has no key here.

**Test.** `test_worker_trusts_the_next_authority_before_any_host_uses_it` in tests/unit/cluster/test_rotation.py.
