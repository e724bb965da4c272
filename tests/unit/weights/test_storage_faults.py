"""A weight cache on a disk with a bad sector, too little space or no hard links."""

import errno
import io
from pathlib import Path
from types import SimpleNamespace

import pytest

from rollex.weights.cache.downloads import CacheFullError
from rollex.weights.cache.storage import DiskStorage
from tests.support.weights import VersionChain
from tests.unit.weights.test_store import open_store, read_version


@pytest.fixture
async def chain():
    chain = VersionChain()
    await chain.publish_versions(3)
    return chain


def make_unreadable(monkeypatch, path):
    """Fail each read of the file's inode. Return the open file, which keeps the inode in use."""
    held_file, open_file = path.open("rb"), Path.open
    inode = path.stat().st_ino

    class UnreadableFile(io.FileIO):
        def read(self, *_):
            raise OSError(errno.EIO, "Input/output error")

        readinto = read

    def open_path(path, mode="r", *arguments, **options):
        if mode in ("rb", "r+b") and path.exists() and path.stat().st_ino == inode:
            return UnreadableFile(path, mode)
        return open_file(path, mode, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_path)
    return held_file


@pytest.mark.parametrize("pattern", ["*.safetensors", "rollex-1-*.delta"])
async def test_unreadable_file_is_downloaded_again(chain, tmp_path, monkeypatch, pattern):
    store = await open_store(chain, DiskStorage(tmp_path), retained_download_count=8)
    await read_version(store, chain, 2)
    [path] = tmp_path.glob(pattern)
    with make_unreadable(monkeypatch, path):
        store = await open_store(chain, DiskStorage(tmp_path), retained_download_count=8)
        assert not path.exists()
        await read_version(store, chain, 2)


async def test_model_that_does_not_fit_is_not_downloaded(chain, tmp_path, monkeypatch):
    snapshot = chain.artifacts[0].file
    usage = SimpleNamespace(total=snapshot.size // 2, used=0, free=snapshot.size // 2)
    monkeypatch.setattr("shutil.disk_usage", lambda _: usage)
    store = await open_store(chain, DiskStorage(tmp_path))
    with pytest.raises(CacheFullError, match="the disk lacks"):
        await read_version(store, chain, 0)
    assert chain.read_counts.keys() == {snapshot.index_digest}
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("total_bytes", [0, 10**9], ids=["no size", "reserved blocks"])
async def test_disk_that_reports_no_free_space_is_tried(chain, tmp_path, monkeypatch, total_bytes):
    usage = SimpleNamespace(total=total_bytes, used=0, free=0)
    monkeypatch.setattr("shutil.disk_usage", lambda _: usage)
    monkeypatch.setattr("os.geteuid", lambda: 0)
    await read_version(await open_store(chain, DiskStorage(tmp_path)), chain, 2)


async def test_cap_holds_without_hard_links(chain, tmp_path, monkeypatch):
    def refuse_link(*_):
        raise OSError(errno.EPERM, "Operation not permitted")

    monkeypatch.setattr(Path, "hardlink_to", refuse_link)
    storage, max_bytes = DiskStorage(tmp_path), round(1.2 * chain.artifacts[0].file.size)
    store = await open_store(chain, storage, max_bytes=max_bytes, retained_download_count=8)
    for version in range(3):
        await read_version(store, chain, version)
        await storage.log.wait_for_writes()
        assert 0 < sum(path.stat().st_size for path in tmp_path.iterdir()) <= max_bytes
