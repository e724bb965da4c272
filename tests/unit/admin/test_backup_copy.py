"""A backup copes with a slow disk, a paused node and another backup."""

import asyncio
import contextlib
import errno
from unittest.mock import AsyncMock, Mock

import pytest

from rollex.admin import backup, checkpoint_record, replica_copy
from rollex.cluster.clients import Clients
from rollex.exchange.machine import Exchange
from rollex.protocol.commands import EndStaging
from rollex.protocol.errors import RollexError, UnavailableError
from rollex.protocol.records import Checkpoint


async def test_event_loop_runs_while_a_blob_is_checked_or_written(monkeypatch, tmp_path):
    loop, state = asyncio.get_running_loop(), Exchange().state
    state.cell.blobs.pin(bytes(32), 4)

    def wait_for_event_loop(*_arguments, is_public):
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0), loop).result(timeout=30)

    writer = Mock(reuse_blob=wait_for_event_loop, add_blob=Mock(side_effect=wait_for_event_loop))
    monkeypatch.setattr(
        backup, "open_backup_writer", lambda *_, **__: contextlib.nullcontext(writer)
    )
    read_blobs = AsyncMock(side_effect=lambda _, __, digests, timeout_s: [b"data"] * len(digests))
    monkeypatch.setattr(backup, "read_deletable_blobs", read_blobs)

    await backup.copy_to_backup(Mock(cells=[Mock()]), [state], tmp_path)

    writer.add_blob.assert_called_once_with(bytes(32), b"data", is_public=False)


async def test_attempt_is_repeated_if_its_node_stops_answering(monkeypatch):
    monkeypatch.setattr(replica_copy, "_wait_for_durable_commits", AsyncMock())
    ledger = Mock(list_files=AsyncMock(side_effect=UnavailableError("silent for 2 s")))
    ledger.get_node_statuses = AsyncMock(return_value=[None] * 3)
    with pytest.raises(replica_copy.SourceChangedError, match="silent for 2 s"):
        await replica_copy.copy_replica(ledger, bytes(16), 0)


async def test_full_temporary_directory_is_named_in_the_error(monkeypatch):
    monkeypatch.setattr(replica_copy, "_wait_for_durable_commits", AsyncMock())
    error = OSError(errno.ENOSPC, "No space left on device")
    monkeypatch.setattr(replica_copy, "_download_files", AsyncMock(side_effect=error))
    with pytest.raises(RollexError, match=r"rollex-backup-.*No space left.*TMPDIR"):
        await replica_copy.copy_replica(Mock(), bytes(16), 0)


async def test_staging_ends_if_the_reply_to_the_start_is_lost(monkeypatch, tmp_path):
    ledger = Mock(submit=AsyncMock(side_effect=UnavailableError("no reply")))
    monkeypatch.setattr(backup, "call_cells", AsyncMock())
    with pytest.raises(UnavailableError):
        await backup.write_backup(Mock(), Clients(ledger, Mock(), []), tmp_path, None)
    start, *others = (call.args[0] for call in ledger.submit.call_args_list)
    assert others == [EndStaging(start.backup_id)]


async def test_record_includes_the_checkpoint_of_a_backup_that_started_later(monkeypatch):
    root, node = Exchange().state.root, Mock(call=AsyncMock())
    root.checkpoint = Checkpoint(1, bytes(32), "s3://earlier")
    ledger = Mock(query=AsyncMock(return_value=[Checkpoint(3, bytes(32), "s3://later")]))
    monkeypatch.setattr(checkpoint_record, "load_security", Mock())
    monkeypatch.setattr(checkpoint_record, "RpcClient", Mock(return_value=node))

    config = Mock(ledger=Mock(replica_addresses=["node"]))
    await checkpoint_record.write_checkpoint_record(config, ledger, root)

    _, data = node.call.call_args.args
    assert b"s3://earlier" in data
    assert b"s3://later" in data


@pytest.mark.parametrize("failure_count", [1, 2])
async def test_backup_needs_two_nodes_to_record_its_checkpoints(monkeypatch, failure_count):
    root = Exchange().state.root
    root.checkpoint = Checkpoint(1, bytes(32), "s3://checkpoint")
    results = [UnavailableError("no reply")] * failure_count + [b""] * (3 - failure_count)
    node, ledger = Mock(call=AsyncMock(side_effect=results)), Mock(query=AsyncMock(return_value=[]))
    monkeypatch.setattr(checkpoint_record, "load_security", Mock())
    monkeypatch.setattr(checkpoint_record, "RpcClient", Mock(return_value=node))
    config = Mock(ledger=Mock(replica_addresses=["a", "b", "c"]))
    refusal = pytest.raises(replica_copy.SourceChangedError, match="fewer than two")
    with refusal if failure_count == 2 else contextlib.nullcontext():
        await checkpoint_record.write_checkpoint_record(config, ledger, root)
    assert node.call.await_count == 3


@pytest.mark.parametrize("cell_index", [0, 1])
async def test_attempt_after_run_new_belongs_to_the_new_run(monkeypatch, tmp_path, cell_index):
    cells = [Mock(ledger=AsyncMock(leave_run=Mock())) for _ in range(2)]
    ledger, has_old_run = cells[cell_index].ledger, False

    def leave_run():
        nonlocal has_old_run
        has_old_run = False

    async def complete_backup(*_):
        nonlocal has_old_run
        assert not has_old_run
        has_old_run = True
        raise replica_copy.SourceChangedError("no store holds blob")

    ledger.leave_run = leave_run
    monkeypatch.setattr(backup, "_complete_backup", complete_backup)
    monkeypatch.setattr(backup, "call_cells", AsyncMock())
    with pytest.raises(replica_copy.SourceChangedError):
        await backup.write_backup(
            Mock(), Clients(cells[0].ledger, Mock(), cells[1:]), tmp_path, None
        )
