"""A trainer deletes only the checkpoints that the ledger has known and released."""

from rollex.exchange.machine import Exchange
from rollex.protocol.queries import ListReleasedCheckpoints
from tests.support.checkpoints import CheckpointHarness
from tests.unit.exchange.test_restart_points import list_needed_uris, record_backup, restore_state


def publish_checkpoints(harness, count):
    uris = set()
    for _ in range(count):
        harness.publish(1)
        uris.add(harness.root.checkpoint.location)
    return uris


def list_released_uris(harness):
    return set(harness.exchange.query(ListReleasedCheckpoints()))


def test_each_checkpoint_is_either_needed_or_released():
    harness = CheckpointHarness()
    harness.is_external = True
    uris = publish_checkpoints(harness, 3)
    record_backup(harness, 1)
    backup_uri = harness.root.checkpoint.location
    uris |= publish_checkpoints(harness, 5)
    assert backup_uri in list_needed_uris(harness)
    assert list_released_uris(harness) == uris - list_needed_uris(harness) != set()


def test_restored_ledger_releases_no_checkpoint_of_a_later_backup():
    harness = CheckpointHarness()
    harness.is_external = True
    publish_checkpoints(harness, 3)
    record_backup(harness, 1)
    snapshot = harness.exchange.encode_snapshot()
    later_uris = publish_checkpoints(harness, 3)
    record_backup(harness, 2)
    harness.exchange = Exchange.decode_snapshot(snapshot)
    restore_state(harness)
    released_uris = list_released_uris(harness)
    assert released_uris
    assert released_uris.isdisjoint(later_uris)


def test_list_of_released_checkpoints_is_bounded(monkeypatch):
    monkeypatch.setattr("rollex.exchange.root.backups._MAX_RELEASED_CHECKPOINT_COUNT", 256)
    harness = CheckpointHarness()
    harness.is_external = True
    publish_checkpoints(harness, 300)
    assert 256 <= len(list_released_uris(harness)) <= 258


def test_default_bound_of_released_checkpoints():
    harness = CheckpointHarness()
    harness.is_external = True
    harness.root.known_checkpoint_uris = [f"released-{index}" for index in range(17_000)]
    publish_checkpoints(harness, 3)
    assert 16_384 <= len(list_released_uris(harness)) <= 16_386
