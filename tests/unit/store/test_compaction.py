import asyncio
from pathlib import Path
from typing import cast
from unittest.mock import Mock

import pytest

from rollex.ledger.blobstore.maintenance import Maintenance, select_pack_to_compact
from rollex.protocol.limits import BLOB_SHARE_OF_DISK
from rollex.storage.blob_batch import create_blob
from rollex.storage.disk import Disk
from rollex.storage.pack_directory import PackDirectory
from rollex.storage.pack_file import Pack
from rollex.storage.pack_reader import PackReader
from rollex.storage.pack_writer import PackWriter
from tests.support.waiting import wait_until

GB = 10**9


def create_pack(live_bytes: float) -> Pack:
    pack = Mock(file_bytes=GB, user_count=0, indexed_count=1)
    pack.count_needed_bytes.return_value = live_bytes
    return cast(Pack, pack)


@pytest.mark.parametrize(
    ("live_share", "budget_bytes", "is_compacted"),
    [
        (0.85, None, False),
        (0.75, None, True),
        (0.5, 11 * GB, False),
        (0.5, 9 * GB, True),
        (0.35, 1000 * GB, True),
        (0.85, 9 * GB, True),
        (0.95, 9 * GB, False),
    ],
)
def test_garbage_may_use_the_budget_within_a_range_of_ratios(
    live_share: float, budget_bytes: int | None, is_compacted: bool
) -> None:
    packs = [create_pack(live_share * GB - index) for index in range(10)]
    assert select_pack_to_compact(packs, budget_bytes) is (packs[-1] if is_compacted else None)


@pytest.mark.parametrize("blob_share", [0.91, 0.93, 0.95])
async def test_unused_ends_of_recycled_packs_trigger_no_compaction(
    tmp_path: Path, blob_share: float
) -> None:
    file_bytes, digests = 2**20, [bytes([index]) * 32 for index in range(8)]
    directory = PackDirectory(Disk(), tmp_path)
    directory.max_pack_bytes = file_bytes // 32
    writer = PackWriter(directory, "bulk", 0)

    async def write_blobs(size: int) -> None:
        for digest in digests:
            written = asyncio.get_running_loop().create_future()
            writer.queue_blobs([create_blob(digest, 0, bytes(size))], written.set_result)
            assert await written is None
        await wait_until(lambda: not any(pack.user_count for pack in directory.packs))

    task = asyncio.create_task(writer.run_commits())
    try:
        await write_blobs(file_bytes)
        directory.remove_blobs(digests)
        await directory.release_packs()
        await write_blobs(int(blob_share * file_bytes))
        assert select_pack_to_compact(list(directory.packs), 0, directory.max_pack_bytes) is None
    finally:
        task.cancel()
        await asyncio.wait([task])
        directory.close()


async def test_compaction_at_the_disk_limit_leaves_spare_packs(tmp_path: Path) -> None:
    limit_mb, blob_bytes = 40, 2**18
    directory = PackDirectory(Disk(), tmp_path)
    directory.set_disk_limit(limit_mb)
    writer = PackWriter(directory, "maintenance", 0)
    reader = PackReader(directory, Mock(), Mock())
    maintenance = Maintenance(Mock(disk_limit_mb=limit_mb), directory, reader, writer)
    digests = [bytes([index]) * 32 for index in range(128)]
    tasks = [asyncio.create_task(writer.run_commits())]
    try:
        for digest in digests:
            await maintenance.write_copies([create_blob(digest, 0, bytes(blob_bytes))])
        directory.remove_blobs(digests[::2])
        tasks.append(asyncio.create_task(maintenance.run_compactions()))
        await wait_until(
            lambda: (
                len(directory.list_open_packs()) >= len(directory.packs) + 3
                and directory.count_file_bytes() <= BLOB_SHARE_OF_DISK * limit_mb * 1e6
            )
        )
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        directory.close()
