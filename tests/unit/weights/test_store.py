import asyncio
import errno
import os
import shutil
import sys
import threading
from collections import Counter
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rollex.protocol.errors import CorruptDataError, RefusedError, UnavailableError
from rollex.protocol.manifests import Weights
from rollex.weights.cache import sources
from rollex.weights.cache.download import DiskDownload
from rollex.weights.cache.downloads import CacheFullError, DownloadCache
from rollex.weights.cache.memory import copy_to_shared_buffer, open_shared_buffer
from rollex.weights.cache.routes import find_cheapest_route
from rollex.weights.cache.sources import BlobSource
from rollex.weights.cache.storage import DiskStorage, MemoryStorage, SharedMemoryStorage
from rollex.weights.cache.store import WeightStore
from rollex.weights.format.delta import encode_delta
from tests.support.weights import VersionChain


@pytest.fixture
async def chain() -> VersionChain:
    """Versions 0 to 5, with snapshots of 0 and 3."""
    chain = VersionChain()
    await chain.publish_versions(4)
    await chain.add_snapshot()
    await chain.publish_versions(2)
    return chain


async def read_version(store: WeightStore, chain: VersionChain, version: int) -> None:
    async with store.use_version(chain.manifest, version) as weights:
        assert weights.buffer[:] == chain.versions[version].buffer


def list_versions(directory: Path, suffix: str = "safetensors") -> list[int]:
    return sorted(int(path.name.split("-")[1]) for path in directory.glob(f"rollex-*.{suffix}"))


async def open_store(chain: VersionChain, storage: DiskStorage, **options) -> WeightStore:
    store = WeightStore(chain.source, storage, **options)
    store.updates_in_place = True
    await store.load()
    return store


@pytest.mark.parametrize(
    ("held", "expected"),
    [([], [(None, 3), (3, 4), (4, 5)]), ([0, 2], [(2, 3), (3, 4), (4, 5)]), ([5], [])],
)
def test_route_has_the_fewest_bytes(
    chain: VersionChain, held: list[int], expected: list[tuple[int | None, int]]
) -> None:
    route = find_cheapest_route(chain.manifest, 5, held, {})
    assert [(artifact.base_version, artifact.version) for artifact in route] == expected


def test_route_finishes_a_started_snapshot_instead_of_a_newer_one(chain: VersionChain) -> None:
    started = chain.artifacts[0]
    downloaded = {started.file.index_digest: started.file.size // 2}
    assert find_cheapest_route(chain.manifest, 5, [], downloaded)[0] == started


def test_version_without_a_route_is_not_found(chain: VersionChain) -> None:
    with pytest.raises(RefusedError, match="no route to version 6"):
        find_cheapest_route(chain.manifest, 6, [], {})


@pytest.mark.parametrize("updates_in_place", [False, True])
@pytest.mark.parametrize("copy_count", [1, 2, 6])
async def test_concurrent_readers_each_get_their_version_from_a_few_copies(
    chain: VersionChain, updates_in_place: bool, copy_count: int
) -> None:
    store = WeightStore(
        chain.source,
        SharedMemoryStorage(),
        max_memory_bytes=copy_count * len(chain.versions[0].buffer),
        retained_version_count=10,
    )
    store.updates_in_place = updates_in_place
    used_versions, handles = Counter(), set()

    async def read_versions(*versions: int) -> None:
        for version in versions:
            async with store.use_version(chain.manifest, version) as weights:
                used_versions[version] += 1
                handles.add(weights.buffer.handle)
                await asyncio.sleep(0.01)
                assert len(+used_versions) <= copy_count
                assert weights.buffer[:] == chain.versions[version].buffer
                used_versions[version] -= 1

    routes = [(5,), (2, 3, 5), (4, 5), (0, 1, 2), (1, 4), (2,)]
    await asyncio.gather(*(read_versions(*route) for route in routes))
    assert (len(handles) == 1) == (updates_in_place and copy_count == 1)


async def test_update_is_in_place_unless_the_base_is_pinned(
    chain: VersionChain, tmp_path: Path
) -> None:
    store, contents_at_pause = await open_store(chain, DiskStorage(tmp_path)), []
    async with store.use_version(chain.manifest, 0) as pinned:
        await read_version(store, chain, 1)
        assert pinned.buffer[:] == chain.versions[0].buffer
    buffer = store.get_newest(5).buffer

    async def record_content(next_version) -> None:
        assert next_version == 2
        contents_at_pause.append(buffer[:])

    store.stop_readers = record_content
    await read_version(store, chain, 2)
    assert contents_at_pause == [chain.versions[1].buffer]
    assert store.get_newest(5).buffer is buffer
    assert store.get_newest(1) is None


async def test_version_has_the_last_deltas_unless_one_is_large(tmp_path: Path) -> None:
    chain = VersionChain()
    await chain.publish_versions(12, changed_share=0.0002)
    store = await open_store(chain, DiskStorage(tmp_path))
    await read_version(store, chain, 11)
    deltas = store.get_newest(11).deltas
    assert len(deltas) > 1
    assert sum(len(delta.buffer) for delta in deltas) <= len(chain.versions[0].buffer) / 256
    for delta, (base, target) in zip(deltas[::-1], [*pairwise(chain.versions)][::-1], strict=False):
        assert delta.weights_hashes == {base.weights_hash, target.weights_hash}
        assert delta.buffer[:] == b"".join(encode_delta(base.buffer, target.buffer))
    await chain.publish_versions(changed_share=0.1)
    await read_version(store, chain, 12)
    assert store.get_newest(12).deltas == ()


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux reuses a buffer's path")
def test_handle_of_a_freed_buffer_does_not_open_its_successor() -> None:
    handle = copy_to_shared_buffer(b"first").handle
    successor = copy_to_shared_buffer(b"other")
    with pytest.raises(FileNotFoundError):
        open_shared_buffer(replace(handle, path=successor.handle.path))


async def test_interrupted_update_leaves_no_version(chain: VersionChain, tmp_path: Path) -> None:
    store = await open_store(chain, DiskStorage(tmp_path))
    await read_version(store, chain, 1)

    async def cancel_update(next_version) -> None:
        raise asyncio.CancelledError

    store.stop_readers = cancel_update
    with pytest.raises(asyncio.CancelledError):
        await read_version(store, chain, 2)
    assert store.get_newest(5) is None
    restarted = await open_store(chain, DiskStorage(tmp_path))
    assert restarted.get_newest(5).buffer[:] == chain.versions[1].buffer


async def test_disk_gets_the_newest_base_and_the_deltas_since(tmp_path: Path) -> None:
    chain = VersionChain()
    for version in range(6):
        await chain.publish_versions()
        if version == 4:
            await chain.add_snapshot()
        storage = DiskStorage(tmp_path)
        await read_version(await open_store(chain, storage), chain, version)
        await storage.log.wait_for_writes()
        base = 0 if version < 4 else 4
        assert list_versions(tmp_path) == [base]
        assert list_versions(tmp_path, "delta") == list(range(base + 1, version + 1))
    assert set(chain.read_counts.values()) == {1}


async def test_directory_that_is_deleted_during_a_download_is_rebuilt(
    chain: VersionChain, tmp_path: Path
) -> None:
    async def delete_and_get_blobs(
        digests: Sequence[bytes], **_options: object
    ) -> list[bytes | None]:
        shutil.rmtree(tmp_path / "cache", ignore_errors=True)
        return await chain.get_blobs(digests)

    storage = DiskStorage(tmp_path / "cache")
    await read_version(WeightStore(BlobSource(delete_and_get_blobs), storage), chain, 5)
    await storage.log.wait_for_writes()
    restarted = await open_store(chain, DiskStorage(tmp_path / "cache"))
    assert restarted.get_newest(5).buffer[:] == chain.versions[5].buffer


@pytest.mark.parametrize("has_memfd", [True, False])
def test_shared_buffer_is_visible_through_its_handle_until_it_is_dropped(
    has_memfd: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Some builds of Python for Linux lack this function.
    monkeypatch.delattr(os, "memfd_create", raising=False)
    with monkeypatch.context() as patches:
        patches.setattr(sys, "platform", "linux" if has_memfd else "darwin")
        buffer = copy_to_shared_buffer(b"old")
    handle = buffer.handle
    assert (handle.path is not None) == has_memfd
    with open_shared_buffer(handle) as mapping:
        buffer[:] = b"new"
        assert mapping[:] == b"new"
    del buffer
    with pytest.raises(FileNotFoundError):
        open_shared_buffer(handle)


async def test_cache_stays_under_its_cap_and_deletes_only_its_own_files(
    chain: VersionChain, tmp_path: Path
) -> None:
    foreign = [tmp_path / name for name in ("model.safetensors", "notes.tmp", "rollex-1.download")]
    for path in foreign:
        path.touch()
    store = WeightStore(chain.source, DiskStorage(tmp_path), max_bytes=103_000)
    await store.load()
    for version in range(6):
        await read_version(store, chain, version)
        assert sum(path.stat().st_size for path in tmp_path.iterdir()) <= 103_000
    assert all(path.exists() for path in foreign)


async def test_cap_below_one_snapshot_is_reported(chain: VersionChain) -> None:
    store = WeightStore(chain.source, MemoryStorage(), max_bytes=50_000)
    with pytest.raises(CacheFullError, match="capped at 50000 bytes"):
        await read_version(store, chain, 1)


async def test_restart_resumes_a_partial_download(
    chain: VersionChain, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def get_first_blobs(digests: Sequence[bytes], **_options: object) -> list[bytes | None]:
        if chain.read_counts.total() > 100:
            raise UnavailableError("the link is down")
        return await chain.get_blobs(digests)

    monkeypatch.setattr(sources, "MAX_BLOB_BATCH_BYTES", 10_000)
    interrupted = WeightStore(BlobSource(get_first_blobs), DiskStorage(tmp_path))
    with pytest.raises(UnavailableError):
        await read_version(interrupted, chain, 0)
    restarted = WeightStore(chain.source, DiskStorage(tmp_path))
    await restarted.load()
    await read_version(restarted, chain, 0)
    del chain.read_counts[chain.artifacts[0].file.index_digest]
    assert set(chain.read_counts.values()) == {1}


@pytest.mark.parametrize("kept_share", [0, 0.5])
@pytest.mark.parametrize(("torn_version", "expected"), [(5, [3, 4]), (4, [3]), (3, [])])
async def test_restart_rebuilds_the_last_version_before_a_torn_file(
    chain: VersionChain, tmp_path: Path, torn_version: int, expected: list[int], kept_share: float
) -> None:
    await read_version(await open_store(chain, DiskStorage(tmp_path)), chain, 5)
    [path] = tmp_path.glob(f"rollex-{torn_version}-*")
    os.truncate(path, int(kept_share * path.stat().st_size))
    restarted = await open_store(chain, DiskStorage(tmp_path))
    assert list_versions(tmp_path, "*") == expected
    assert getattr(restarted.get_newest(5), "version", None) == max(expected, default=None)
    await read_version(restarted, chain, 5)


async def test_higher_versions_of_another_run_do_not_displace_this_one(chain: VersionChain) -> None:
    store = WeightStore(chain.source, MemoryStorage())
    for version in (8, 9):
        store.add_version(Weights(version, bytes(32), b""))
    await read_version(store, chain, 5)
    assert store.pin_version(5) is not None


async def test_base_from_another_run_is_never_built_upon(chain: VersionChain) -> None:
    other = VersionChain(seed=1)
    await other.publish_versions(2)
    store = WeightStore(chain.source, MemoryStorage())
    store.add_version(other.versions[1])
    await read_version(store, chain, 1)

    # Without the snapshot of version 0, only the resulting hash exposes a wrong version 0.
    del chain.artifacts[0]
    store = WeightStore(chain.source, MemoryStorage())
    store.add_version(other.versions[0])
    with pytest.raises(CorruptDataError, match="version 1 hashes to"):
        await read_version(store, chain, 5)
    await read_version(store, chain, 5)


async def test_file_that_is_still_mapped_is_deleted_once_it_is_not(
    chain: VersionChain, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Windows refuses to delete a file while any process maps it."""
    store = WeightStore(chain.source, DiskStorage(tmp_path), retained_version_count=1)
    unlink, mapped_prefixes = Path.unlink, set()

    def unlink_unless_mapped(path: Path, missing_ok: bool = False) -> None:
        if path.name.startswith(tuple(mapped_prefixes)):
            raise PermissionError(path)
        unlink(path, missing_ok)

    monkeypatch.setattr(Path, "unlink", unlink_unless_mapped)
    for version in range(6):
        await read_version(store, chain, version)
        mapped_prefixes = {"rollex-"} if version < 4 else set()
        assert len(list(tmp_path.glob("*.download"))) == version % 5


@pytest.mark.parametrize("spare_delta_count", [0, 2])
async def test_cache_fits_a_small_file_system(
    chain: VersionChain, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, spare_delta_count: int
) -> None:
    snapshot_bytes = chain.artifacts[0].file.size
    delta_bytes = max(item.file.size for item in chain.artifacts if item.base_version is not None)
    capacity = snapshot_bytes + spare_delta_count * delta_bytes

    def count_free_bytes() -> int:
        sizes = {path.stat().st_ino: path.stat().st_size for path in tmp_path.glob("rollex-*")}
        return capacity - sum(sizes.values())

    class SmallDiskStorage(DiskStorage):
        async def open_download(self, index_digest, index):
            assert index.size <= count_free_bytes(), "no space left on the device"
            return await super().open_download(index_digest, index)

    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=count_free_bytes()))
    store = await open_store(chain, SmallDiskStorage(tmp_path))
    for version in range(6):
        await read_version(store, chain, version)
    assert store.get_newest(5).buffer[:] == chain.versions[5].buffer
    assert count_free_bytes() == (capacity - snapshot_bytes if spare_delta_count else capacity)


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_disk_that_fills_during_a_download_is_freed_for_the_retry(
    chain: VersionChain, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_restarted: bool
) -> None:
    store = await open_store(chain, DiskStorage(tmp_path))
    await read_version(store, chain, 0)
    write_chunks = DiskDownload.write_chunks

    def get_disk_usage(_path=None):
        return SimpleNamespace(free=0 if list_versions(tmp_path) else chain.artifacts[0].file.size)

    async def write_to_full_disk(download, first_chunk, data):
        monkeypatch.setattr("shutil.disk_usage", get_disk_usage)
        if not get_disk_usage().free:
            raise OSError(errno.ENOSPC, "No space left on device")
        await write_chunks(download, first_chunk, data)

    monkeypatch.setattr(DiskDownload, "write_chunks", write_to_full_disk)
    with pytest.raises(OSError, match="No space"):
        await read_version(store, chain, 1)
    if is_restarted:
        store = await open_store(chain, DiskStorage(tmp_path))
    await read_version(store, chain, 1)


async def test_cache_is_kept_if_deleting_it_would_not_make_room(
    chain: VersionChain, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cache = DownloadCache(chain.source, DiskStorage(tmp_path), None)
    snapshot, delta = chain.artifacts[:2]
    await cache.download_file(delta.file.index_digest)
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=1, used=1, free=0))
    with pytest.raises(CacheFullError, match="the disk lacks"):
        await cache.download_file(snapshot.file.index_digest)
    assert cache.get_download(delta.file.index_digest)


async def test_file_whose_space_is_freed_late_is_the_only_one_deleted(
    chain: VersionChain, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    store = await open_store(chain, DiskStorage(tmp_path), retained_download_count=20)
    for version in range(3):
        await read_version(store, chain, version)
    # Version 3 would otherwise become the base.
    chain.artifacts = [each for each in chain.artifacts if each.base_version or each.version < 3]
    # As while a peer reads each deleted file.
    [size] = [each.file.size for each in chain.artifacts if each.base_version == 2]
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=size - 1))
    await read_version(store, chain, 3)
    assert list_versions(tmp_path) == [0]


async def test_base_is_written_again_if_its_directory_was_deleted_before_the_write(
    chain: VersionChain, tmp_path: Path
) -> None:
    storage, is_deleted = DiskStorage(tmp_path / "cache"), threading.Event()
    store = WeightStore(chain.source, storage)
    store.add_version(chain.versions[3])
    storage.log._executor.submit(is_deleted.wait)
    await read_version(store, chain, 4)
    shutil.rmtree(tmp_path / "cache")
    is_deleted.set()
    await storage.log.wait_for_writes()
    await read_version(store, chain, 5)
    await storage.log.wait_for_writes()
    restarted = await open_store(chain, DiskStorage(tmp_path / "cache"))
    assert restarted.get_newest(5).buffer[:] == chain.versions[5].buffer


@pytest.mark.parametrize(
    ("version", "has_room", "expects_prefetch"),
    [(1, True, True), (1, False, False), (5, True, False)],
)
async def test_next_delta_is_downloaded_while_a_stale_version_is_installed(
    version: int, has_room: bool, expects_prefetch: bool
) -> None:
    chain = VersionChain()
    await chain.publish_versions(8, changed_share=0.01)
    max_bytes = None if has_room else chain.artifacts[1].file.size * 3 // 2
    storage = SharedMemoryStorage()
    store = WeightStore(chain.source, storage, max_bytes=max_bytes, retained_download_count=4)
    store.updates_in_place = True
    base = chain.versions[version - 1]
    store.add_version(replace(base, buffer=copy_to_shared_buffer(base.buffer)))

    async def yield_to_other_tasks(_next_version: int | None) -> None:
        await asyncio.sleep(0)

    store.stop_readers = yield_to_other_tasks
    await store.advance_toward(chain.manifest, 7)
    assert store.get_newest(7).buffer[:] == chain.versions[version].buffer
    download = store.get_download(chain.artifacts[version + 1].file.index_digest)
    assert (download is not None and download.present_share == 1) == expects_prefetch
    await read_version(store, chain, 7)


async def test_full_cache_keeps_the_newest_versions() -> None:
    chain = VersionChain()
    store = WeightStore(chain.source, SharedMemoryStorage(), retained_version_count=3)
    store.updates_in_place = True
    for version in range(8):
        await chain.publish_versions()
        await read_version(store, chain, version)
    assert [version for version in range(8) if store.pin_version(version)] == [5, 6, 7]
