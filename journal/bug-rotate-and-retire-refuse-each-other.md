# `credentials rotate` and `retire` each required the other

**Found by** an independent model tester of the operator's tools.

**How it showed.** After three rotations without `retire`, and then `prepare-root`, `rotate` refused a fifth secret and `retire` refused the unused root. A compromised host could not be revoked.

**Cause.** The limit on secrets assumed that a retirement is always possible.

**Fix.** The rotation that activates a prepared root drops the oldest secret if the list is full. The procedure already requires every host to have the
prepared root, and that copy has the three newer secrets. Refusing `prepare-root` instead would not have helped a fleet that is already in this state.

**Tests.** `test_a_prepared_root_can_be_activated_with_the_maximum_count_of_secrets` in tests/unit/cluster/test_rotation.py;
tests/reproductions/operator/rotate_and_retire_refuse_each_other.py.
