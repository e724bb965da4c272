"""A backup's file I/O leaves the event loop free to renew its staging."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

from rollex.admin import backup
from rollex.exchange.machine import Exchange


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
