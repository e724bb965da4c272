import pytest

from rollex.protocol.commands import EndRun
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import CountReadySamples, ListNeededCheckpoints
from rollex.protocol.settings import RetentionSettings
from tests.support.exchange import Harness, check_invariants, hash_text


def test_ended_run_leaves_only_its_volunteers_and_kept_checkpoints():
    harness = Harness(retention=RetentionSettings(keep_checkpoint_every_versions=2))
    volunteer = harness.add_volunteer()
    for _ in range(7):
        volunteer.submit_samples(2)
        harness.verify_all()
        harness.consume()
        harness.publish()
    volunteer.submit_samples(2)
    volunteer.take_lease()
    harness.apply(EndRun(bytes(16), None))

    check_invariants(harness.state)
    assert [kept.version for kept in harness.exchange.query(ListNeededCheckpoints())] == [4, 6, 7]
    names = [f"checkpoint {version}" for version in (4, 6, 7)]
    names += ["artifact 0 None", *(f"artifact {base + 1} {base}" for base in range(7))]
    assert set(harness.state.blobs.pinned) == set(map(hash_text, names))
    assert harness.state.blobs.retained_bytes == 0
    assert [account.consumed_count for account in harness.state.accounts.values()] == [14]
    with pytest.raises(RefusedError, match="fenced"):
        harness.exchange.query(CountReadySamples(harness.epoch, 0, False))
    with pytest.raises(RefusedError, match="already ended"):
        harness.apply(EndRun(bytes(16), None))


def test_learner_with_a_later_epoch_than_the_root_is_fenced():
    """It has outlived a restore or a `--trust-disk` recovery, and must not wait for its epoch."""
    harness = Harness()
    with pytest.raises(RefusedError, match="fenced"):
        harness.exchange.query(CountReadySamples(harness.epoch + 1, 0, False))
