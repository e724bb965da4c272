"""Updates and restores of backups are failed and killed at their file operations, and repeated."""

import asyncio
from unittest import mock

import pytest

from rollex.admin.backup_file import lock_backup
from rollex.admin.restore import restore_node
from rollex.admin.superseded_backups import preserve_superseded_backup, read_archive_summaries
from rollex.cluster.config.schema import load_config
from rollex.cluster.provisioning.directories import create_local_cluster
from rollex.exchange.machine import Exchange
from rollex.protocol.blobs import compute_digest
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


def test_interrupted_restore_leaves_a_whole_directory_or_none(tmp_path):
    template, directory, exchange = tmp_path / "template", tmp_path / "copy", Exchange()
    create_local_cluster(template, {"ledger.node_index": 0})
    exchange.blobs.keep_forever(compute_digest(b"only copy"), 9)
    write_backup(template / "backup.tar", exchange.encode_snapshot(), [b"only copy"])
    ledger = mock.Mock(get_node_statuses=mock.AsyncMock(return_value=[None] * 3))
    clients, node_directory = (
        mock.Mock(cells=[mock.Mock(ledger=ledger)]),
        directory / "data/ledger-0",
    )

    def restore_backup():
        asyncio.run(restore_node(load_config(directory), clients, directory / "backup.tar"))

    expected = None
    for has_succeeded in iterate_faults(template, directory, restore_backup):
        if not (has_succeeded or node_directory.exists()):
            with FileFaults(directory):
                restore_backup()
        contents = [path.read_bytes() for path in node_directory.rglob("*") if path.is_file()]
        assert any(b"only copy" in content for content in contents)
        assert len(contents) == (expected := expected or len(contents))
