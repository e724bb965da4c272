import asyncio
import contextlib
import os
import threading
from collections.abc import AsyncIterator
from pathlib import Path
from unittest import mock

import pytest

from rollex.protocol.errors import RefusedError
from rollex.storage import pack_writer
from rollex.storage.blob_batch import PUBLIC_FLAG
from rollex.storage.call_thread import CallThread
from rollex.storage.pack_directory import PackDirectory
from rollex.storage.pack_file import BLOCK_BYTES, Pack
from rollex.storage.pack_reader import PackReader
from rollex.storage.pack_writer import PackWriter
from tests.support.stores import FaultyDisk
from tests.support.waiting import wait_until
from tests.unit.store.test_packs import hash_blob, read_intact_blobs

PACK_BYTES = 8 * BLOCK_BYTES


class WriteQueue:
    def __init__(self, path: Path) -> None:
        self.disk = FaultyDisk()
        self.directory = PackDirectory(self.disk, path)
        self.writer = PackWriter(self.directory, "sample", reserve_share=0, prepares_packs=True)

    async def write_blob(self, data: bytes) -> RefusedError | None:
        error: asyncio.Future[RefusedError | None] = asyncio.Future()
        self.writer.queue_blobs([hash_blob(data)], error.set_result)
        return await error

    def list_file_sizes(self) -> list[int]:
        return [pack.file_bytes for pack in self.directory.packs]


@pytest.fixture
async def queue(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[WriteQueue]:
    monkeypatch.setattr(pack_writer, "PACK_BYTES", PACK_BYTES)
    queue = WriteQueue(tmp_path)
    task = asyncio.create_task(queue.writer.run_commits())
    yield queue
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task
    queue.directory.close()


async def test_next_pack_is_opened_before_it_is_used(queue: WriteQueue, tmp_path: Path) -> None:
    await queue.write_blob(b"first")
    await wait_until(lambda: queue.list_file_sizes() == [BLOCK_BYTES, 0])
    blobs = [bytes(PACK_BYTES), b"last"]
    for data in blobs:
        assert await queue.write_blob(data) is None

    assert queue.list_file_sizes()[1] == BLOCK_BYTES
    assert read_intact_blobs(tmp_path) == {b"first", *blobs}


async def test_commits_continue_while_the_event_loop_is_blocked(
    queue: WriteQueue, monkeypatch: pytest.MonkeyPatch
) -> None:
    await queue.write_blob(b"first")
    await wait_until(lambda: queue.list_file_sizes() == [BLOCK_BYTES, 0])
    sync_semaphore = threading.Semaphore(0)
    monkeypatch.setattr(queue.disk, "sync_file", lambda _: sync_semaphore.release())
    errors: list[RefusedError | None] = []
    for data in (b"second", b"third"):
        queue.writer.queue_blobs([hash_blob(data)], errors.append)
        assert sync_semaphore.acquire(timeout=30)
    await wait_until(lambda: errors == [None, None])


async def test_failed_fsync_refuses_the_queued_writes_and_never_writes_them(
    queue: WriteQueue, tmp_path: Path
) -> None:
    await queue.write_blob(b"first")
    queue.disk.is_running.clear()
    errors: list[RefusedError | None] = []
    for data in (b"second", b"third"):
        queue.writer.queue_blobs([hash_blob(data)], errors.append)
        await asyncio.sleep(0.01)
    queue.disk.failing_operation = "sync"
    queue.disk.is_running.set()
    await wait_until(lambda: len(errors) == 2)
    queue.disk.failing_operation = None

    assert None not in errors
    assert await queue.write_blob(b"last") is None
    assert read_intact_blobs(tmp_path) == {b"first", b"last"}


async def test_exception_in_a_callback_stops_the_queue(tmp_path: Path) -> None:
    queue = WriteQueue(tmp_path)
    queue.writer.queue_blobs([hash_blob(b"data")], mock.Mock(side_effect=KeyError))
    with contextlib.closing(queue.directory), pytest.raises(RuntimeError, match="queue sample"):
        await asyncio.wait_for(queue.writer.run_commits(), timeout=30)


async def test_prepared_pack_does_not_take_the_reserved_space(
    queue: WriteQueue, monkeypatch: pytest.MonkeyPatch
) -> None:
    def get_space(_path: Path) -> tuple[int, int]:
        return 0, 3 * PACK_BYTES // 2 - sum(queue.list_file_sizes())

    monkeypatch.setattr(queue.disk, "get_space", get_space)
    for _ in range(PACK_BYTES // BLOCK_BYTES):
        assert await queue.write_blob(b"data") is None
    assert queue.list_file_sizes() == [PACK_BYTES]


async def test_growing_pack_does_not_take_the_reserved_space(
    queue: WriteQueue, monkeypatch: pytest.MonkeyPatch
) -> None:
    def get_space(_path: Path) -> tuple[int, int]:
        return 0, PACK_BYTES // 2 - sum(queue.list_file_sizes())

    monkeypatch.setattr(queue.disk, "get_space", get_space)
    errors = [await queue.write_blob(bytes([index])) for index in range(PACK_BYTES // BLOCK_BYTES)]
    assert [error is None for error in errors] == [True] * 4 + [False] * 4
    assert sum(queue.list_file_sizes()) == PACK_BYTES // 2


async def test_full_disk_takes_writes_again_once_a_pack_is_spare(
    queue: WriteQueue, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(queue.disk, "get_space", lambda _: (0, PACK_BYTES + BLOCK_BYTES))
    assert await queue.write_blob(bytes(PACK_BYTES)) is None
    monkeypatch.setattr(queue.disk, "get_space", lambda _: (0, 0))
    assert await queue.write_blob(b"refused") is not None
    queue.directory.remove_blobs(list(queue.directory.index))
    await queue.directory.release_packs()
    assert await queue.write_blob(b"accepted") is None


async def test_garbage_of_an_idle_queue_does_not_fill_a_small_disk(tmp_path, monkeypatch):
    def get_space(_disk, path):
        total_bytes = 128 * BLOCK_BYTES
        return total_bytes, total_bytes - sum(file.stat().st_size for file in path.iterdir())

    monkeypatch.setattr(FaultyDisk, "get_space", get_space)
    queue = WriteQueue(tmp_path)
    other_writer = PackWriter(queue.directory, "bulk", reserve_share=0)
    tasks = [asyncio.create_task(each.run_commits()) for each in (queue.writer, other_writer)]
    try:
        for index in range(110):
            error = asyncio.Future()
            other_writer.queue_blobs([hash_blob(b"garbage %d" % index)], error.set_result)
            assert await error is None
        queue.directory.remove_blobs(list(queue.directory.index))
        await queue.directory.release_packs()
        for index in range(64):
            assert await queue.write_blob(bytes([index])) is None
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        queue.directory.close()


async def test_no_record_is_lost_when_packs_are_needed_early(
    queue: WriteQueue, tmp_path: Path
) -> None:
    blobs = {os.urandom(PACK_BYTES // 3) for _ in range(200)}
    for data in blobs:
        assert await queue.write_blob(data) is None
    assert read_intact_blobs(tmp_path) == blobs


@pytest.mark.parametrize("operation", ["write", "sync"])
async def test_queue_recovers_from_a_disk_that_fails_during_preparation(
    queue: WriteQueue, operation: str, tmp_path: Path
) -> None:
    await queue.write_blob(b"first")
    queue.disk.failing_operation = operation
    assert await queue.write_blob(b"refused") is not None
    queue.disk.failing_operation = None
    assert await queue.write_blob(b"last") is None
    assert read_intact_blobs(tmp_path) == {b"first", b"last"}


@pytest.mark.parametrize(
    ("required_flags", "expected_counts"), [(PUBLIC_FLAG, {0, 1, 2, 3, 4, 5}), (0, {0, 5})]
)
async def test_only_chunk_reads_yield_to_other_work(
    queue: WriteQueue, required_flags: int, expected_counts: set[int]
) -> None:
    reader = PackReader(queue.directory, lambda *_: None, lambda _: True)
    reads = [asyncio.create_task(reader.read_blobs([bytes(32)], required_flags)) for _ in range(5)]
    done_counts = {0}
    while max(done_counts) < len(reads):
        await asyncio.sleep(0)
        done_counts.add(sum(read.done() for read in reads))
    assert done_counts == expected_counts


async def test_call_thread_reports_errors_and_finishes_cancelled_calls() -> None:
    finished: list[bool] = []
    with CallThread("test") as thread:
        with pytest.raises(ZeroDivisionError):
            await thread.start_call(lambda: 1 / 0)
        assert await thread.start_call(lambda: 2) == 2
        thread.start_call(lambda: finished.append(True)).cancel()
    assert finished


@pytest.mark.parametrize(
    ("blob_bytes", "duration_s", "expected_wait_s"),
    [(0, 0, 1), (0, 0.25, 0.75), (0, 1, 1), (0, 2, 1), (2**21, 0.75, 0.25)],
)
async def test_only_commits_beyond_the_burst_wait_for_the_interval(
    tmp_path: Path, monkeypatch, blob_bytes: int, duration_s: float, expected_wait_s: float
) -> None:
    clock = mock.Mock(**{"monotonic.return_value": 0.0})

    def advance_clock(duration_s: float) -> None:
        clock.monotonic.return_value += duration_s

    def append_slowly(pack, blobs, append_record=Pack.append_record):
        advance_clock(duration_s)
        return append_record(pack, blobs)

    clock.sleep.side_effect = advance_clock
    queue = WriteQueue(tmp_path)
    queue.writer = PackWriter(queue.directory, "sample", reserve_share=0, commit_interval_s=1)
    with mock.patch.object(pack_writer, "time", clock), contextlib.closing(queue.directory):
        task = asyncio.create_task(queue.writer.run_commits())
        for index in range(pack_writer.COMMIT_BURST_COUNT):
            assert await queue.write_blob(b"burst %d" % index) is None
        clock.sleep.assert_not_called()
        monkeypatch.setattr(Pack, "append_record", append_slowly)
        for index in range(3):
            assert await queue.write_blob(bytes(blob_bytes) + b"paced %d" % index) is None
        expected_call = mock.call(expected_wait_s)
        await wait_until(lambda: clock.sleep.call_args_list == [expected_call] * 3)
        task.cancel()
        await asyncio.wait([task])
