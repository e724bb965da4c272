import errno
from pathlib import Path
from unittest import mock

import pytest

from rollex.admin.backup_file import duplicate_backup
from rollex.admin.superseded_backups import (
    preserve_superseded_backup,
    read_archive_summaries,
    read_backup_summary,
)
from rollex.exchange.machine import Exchange
from tests.support.checkpoints import CheckpointHarness, read_released_state
from tests.unit.admin.test_backup_faults import FIRST, SECOND, read_contents, write_backup
from tests.unit.exchange.test_restart_points import record_backup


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
