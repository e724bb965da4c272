"""An update of a backup is failed and killed at its file operations, and then repeated."""

import pytest

from rollex.admin.backup_file import lock_backup
from rollex.admin.superseded_backups import preserve_superseded_backup, read_archive_summaries
from tests.support.checkpoints import CheckpointHarness
from tests.support.interrupted_commands import FileFaults, iterate_faults
from tests.unit.admin.test_backup_faults import read_contents, write_backup
from tests.unit.exchange.test_restart_points import record_backup


@pytest.mark.parametrize("has_run_ended", [False, True])
@pytest.mark.parametrize("name", ["backup", "backup.tar"])
def test_interrupted_update_loses_no_backup(tmp_path, name, has_run_ended):
    template, directory, harness = tmp_path / "template", tmp_path / "copy", CheckpointHarness()
    (template / "backup").mkdir(parents=True)
    record_backup(harness, 1)
    first = harness.exchange.encode_snapshot(), {b"page", b"old weights"}
    write_backup(template / name, *first)
    harness.end_run() if has_run_ended else harness.publish()
    record_backup(harness, 2)
    second, path = (harness.exchange.encode_snapshot(), {b"page", b"weights"}), directory / name

    def update_backup():
        with lock_backup(path):
            preserve_superseded_backup(path, read_archive_summaries(path), harness.exchange.state)
            write_backup(path, second[0], sorted(second[1]))

    for has_succeeded in iterate_faults(template, directory, update_backup):
        assert read_contents(path) in ([second] if has_succeeded else [first, second])
        with FileFaults(directory):
            update_backup()
        assert read_contents(path) == second
        if has_run_ended:
            copies = [
                each for each in directory.rglob("*superseded-*") if each.suffix != ".partial"
            ]
            assert first in map(read_contents, copies)
