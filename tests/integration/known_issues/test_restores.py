"""What a backup cannot hold, and what a restored cluster has forgotten."""

from rollex.admin.backup_file import open_backup_writer
from rollex.admin.sibling_backups import adopt_sibling_checkpoints
from rollex.exchange.machine import Exchange
from tests.support.checkpoints import CheckpointHarness
from tests.support.known_issues import mark_known_issue
from tests.unit.exchange.test_restart_points import list_needed_uris, record_backup, restore_state


@mark_known_issue("on a new machine, a restore sees only one directory")
def test_restore_keeps_the_checkpoint_of_a_later_backup_in_another_directory(tmp_path):
    harness, snapshots = CheckpointHarness(), []
    harness.is_external = True
    paths = [tmp_path / name / "backup.tar" for name in ("older", "newer")]
    for backup_id, path in enumerate(paths):
        harness.publish(3)
        record_backup(harness, backup_id)
        snapshots.append(harness.exchange.encode_snapshot())
        path.parent.mkdir()
        with open_backup_writer(path, snapshots[-1]):
            pass
    later_uri = harness.root.checkpoint.location
    harness.exchange = Exchange.decode_snapshot(snapshots[0])
    adopt_sibling_checkpoints(harness.root, paths[0])
    restore_state(harness)
    assert later_uri in list_needed_uris(harness)
