"""What a backup cannot hold, and what a restored cluster has forgotten."""

import contextlib

import pytest

from rollex.admin.backup_file import open_backup_writer
from rollex.admin.sibling_backups import adopt_sibling_checkpoints
from rollex.exchange.backups import begin_restored_run
from rollex.exchange.machine import Exchange
from rollex.protocol.commands import AddBan, ResumeInvites
from rollex.protocol.errors import RefusedError
from tests.support.checkpoints import CheckpointHarness
from tests.support.exchange import Harness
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


@pytest.mark.parametrize(
    "second_run_number",
    [2, pytest.param(900_001, marks=mark_known_issue("both run IDs select the same worker IDs"))],
)
def test_ban_that_is_repeated_after_a_second_restore_hits_no_other_machine(second_run_number):
    harness, worker_ids = Harness(), {}
    backup = harness.exchange.encode_snapshot()
    for name, run_number in (("abuser", 1), ("honest", second_run_number)):
        harness.exchange = Exchange.decode_snapshot(backup)
        begin_restored_run(harness.exchange.state, run_number.to_bytes(16), epoch=1000)
        harness.apply(ResumeInvites(list(harness.root.invites)))
        worker_ids[name] = harness.add_volunteer(name).worker_id
    with contextlib.suppress(RefusedError):
        harness.apply(AddBan(worker_ids["abuser"], "abuse"))
    assert not harness.state.bans
