import errno
from pathlib import Path
from unittest import mock

import pytest

from rollex.admin.backup_file import duplicate_backup, open_backup_writer
from rollex.admin.superseded_backups import (
    preserve_superseded_backup,
    read_archive_summaries,
    read_backup_summary,
)
from rollex.exchange.backups import begin_restored_run, compute_restored_run_id
from rollex.exchange.machine import Exchange
from rollex.protocol.cells import WORKER_IDS_PER_CELL
from rollex.protocol.commands import AddBan
from tests.support.checkpoints import CheckpointHarness, read_released_state
from tests.unit.admin.test_backup_faults import FIRST, SECOND, read_contents, write_backup
from tests.unit.exchange.test_cells import TwoCells
from tests.unit.exchange.test_restart_points import record_backup
from tests.unit.exchange.test_survivors import copy_exchange, end_run_without, move_account


def test_a_backup_is_an_ancestor_of_later_runs_but_not_of_a_reverted_ledger(tmp_path):
    harness = CheckpointHarness()
    earlier_snapshot = harness.exchange.encode_snapshot()
    harness.publish(3)
    record_backup(harness, 1)
    write_backup(tmp_path, harness.exchange.encode_snapshot(), [])
    summary = read_backup_summary(tmp_path)
    harness.end_run()
    harness.create_next_run()
    record_backup(harness, 2, kept_count=1)
    assert summary.is_ancestor_of(harness.exchange.state)

    harness.exchange = Exchange.decode_snapshot(earlier_snapshot)
    for backup_id in (3, 4):
        record_backup(harness, backup_id)
        assert not summary.is_ancestor_of(harness.exchange.state)


@pytest.mark.parametrize("name", [".", "backup.tar"])
def test_a_backup_is_duplicated_on_a_file_system_without_hard_links(tmp_path, name):
    write_backup(tmp_path / name, *FIRST)
    with mock.patch.object(Path, "hardlink_to", side_effect=OSError(errno.EPERM, "no links")):
        copy_path = duplicate_backup(tmp_path / name, "copy")
    write_backup(tmp_path / name, *SECOND)
    assert (read_contents(copy_path), read_contents(tmp_path / name)) == (FIRST, SECOND)


def test_an_ancestor_that_lacks_a_blob_is_replaced_without_a_copy(tmp_path):
    harness = CheckpointHarness()
    record_backup(harness, 1)
    write_backup(tmp_path, harness.exchange.encode_snapshot(), [b"page"])
    next(tmp_path.glob("private/*")).unlink()
    preserve_superseded_backup(tmp_path, read_archive_summaries(tmp_path), harness.exchange.state)
    assert not list(tmp_path.glob("superseded-*"))


def test_a_backup_with_a_read_error_is_preserved_once(tmp_path):
    path, state = tmp_path / "backup.tar", CheckpointHarness().exchange.state
    write_backup(path, *FIRST)
    with mock.patch("tarfile.open", side_effect=OSError(errno.EIO, "read error")):
        for _ in range(2):
            preserve_superseded_backup(path, read_archive_summaries(path), state)
    assert [read_contents(each) for each in tmp_path.glob("*superseded-*")] == [FIRST]


def test_the_backup_of_an_earlier_release_is_preserved(tmp_path):
    harness = CheckpointHarness()
    harness.load_released_state("one backup")
    write_backup(tmp_path, read_released_state("one backup")[0], [b"page"])
    assert read_backup_summary(tmp_path).is_ancestor_of(harness.exchange.state)
    preserve_superseded_backup(tmp_path, read_archive_summaries(tmp_path), harness.exchange.state)
    assert [*map(read_contents, tmp_path.glob("superseded-*"))] == [read_contents(tmp_path)]


def update_backup(path, harness, backup_id, *remote_exchanges):
    """Return the number of preserved backups."""
    record_backup(harness, backup_id)
    exchanges = [harness.exchange, *remote_exchanges]
    state, *remote_states = (exchange.state for exchange in exchanges)
    preserve_superseded_backup(path, read_archive_summaries(path), state, remote_states)
    with open_backup_writer(path, *(exchange.encode_snapshot() for exchange in exchanges)):
        pass
    return len(list(path.glob("superseded-*")))


def restore_current_state(harness):
    snapshot = harness.exchange.encode_snapshot()
    begin_restored_run(harness.exchange.state, compute_restored_run_id(bytes(16), snapshot), 0)
    # The receipts of the harness have this incarnation.
    harness.state.blobs.incarnations = dict.fromkeys(range(3), 1)


def test_the_last_backup_of_a_run_and_that_of_its_final_checkpoint_are_preserved(tmp_path):
    harness = CheckpointHarness()
    counts = [update_backup(tmp_path, harness, 1)]
    for change in (harness.publish, harness.end_run, harness.create_next_run):
        change()
        counts += [update_backup(tmp_path, harness, len(counts) + index) for index in (1, 2)]
    assert counts == [0, 0, 0, 1, 1, 2, 2]


@pytest.mark.parametrize("has_run_ended", [False, True])
@pytest.mark.parametrize("is_later_run", [False, True])
def test_a_restored_backup_is_replaced_only_within_its_run(tmp_path, is_later_run, has_run_ended):
    harness = CheckpointHarness()
    if is_later_run:
        harness.end_run()
        harness.create_next_run()
    update_backup(tmp_path, harness, 1)
    restore_current_state(harness)
    if has_run_ended:
        harness.end_run()
        harness.create_next_run()
    assert update_backup(tmp_path, harness, 2) == has_run_ended


@pytest.mark.parametrize("has_run_ended", [False, True])
def test_a_restored_survivor_descends_from_no_earlier_backup(tmp_path, has_run_ended):
    harness = CheckpointHarness()
    update_backup(tmp_path, harness, 1)
    harness.publish(3)
    if has_run_ended:
        end_run_without(harness, dict(harness.root.artifacts[-1].blobs))
    restore_current_state(harness)
    assert update_backup(tmp_path, harness, 2) == 1


def test_a_reverted_ledger_that_has_passed_a_backup_does_not_replace_it(tmp_path):
    harness = CheckpointHarness()
    update_backup(tmp_path, harness, 1)
    reverted = copy_exchange(harness.exchange)
    update_backup(tmp_path, harness, 2)
    harness.exchange = reverted
    harness.publish(3)
    record_backup(harness, 3)
    assert update_backup(tmp_path, harness, 4) == 1


def test_a_backup_with_a_ban_that_a_reverted_cell_lacks_is_preserved(tmp_path):
    cells = TwoCells()
    move_account(cells, lost_cell_index=1)
    reverted = copy_exchange(cells.remote)
    cells.remote.apply(AddBan(WORKER_IDS_PER_CELL, ""), 0)
    counts = [update_backup(tmp_path, cells, index, cells.remote) for index in (1, 2)]
    assert [*counts, update_backup(tmp_path, cells, 3, reverted)] == [0, 0, 1]
