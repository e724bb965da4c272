"""The counter's list of packs shows a directory that has lost some of them."""

import contextlib
import os
from functools import partial

import pytest

from rollex.consensus.durability import Marker
from rollex.storage.disk import Disk
from rollex.storage.marker import encode_marker
from rollex.storage.pack_directory import PackDirectory
from rollex.storage.store_marker import StoreMarker
from tests.support.stores import FaultyDisk
from tests.unit.store.test_packs import hash_blob


class Store:
    def __init__(self, root, directory, disk):
        self.root, self.directory, self.disk = root, directory, disk
        self.marker = StoreMarker(root / "store", root / "marker")
        directory.unlist_packs = partial(self.marker.unlist_packs, disk)

    async def write_pack(self, payload):
        pack, blob = await self.directory.open_pack(reserve_share=0), hash_blob(payload)
        self.directory.add_blob(blob.digest, *pack.append_record([blob]))
        pack.user_count -= 1
        list_packs = self.directory.list_durable_sizes
        self.marker.advance_counter(self.disk, list_packs, is_store_current=True)
        self.marker.record_generation(self.root / "generation", self.disk)
        return pack

    def is_lost_at_start(self):
        marker = StoreMarker(self.root / "store", self.root / "marker")
        marker.check_packs()
        return marker.is_replaced(self.root / "generation")


@pytest.fixture
def store(tmp_path):
    disk = FaultyDisk()
    with contextlib.closing(PackDirectory(disk, tmp_path / "store")) as directory:
        yield Store(tmp_path, directory, disk)


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("is_truncated", [False, True])
async def test_directory_is_lost_until_its_pack_is_put_back(store, is_rebooted, is_truncated):
    await store.write_pack(b"first")
    path = (await store.write_pack(b"second")).path
    if is_rebooted:
        store.marker.path.unlink()
    assert not store.is_lost_at_start()

    content = path.read_bytes()
    os.truncate(path, 10) if is_truncated else path.unlink()
    assert store.is_lost_at_start()
    path.write_bytes(content)
    assert not store.is_lost_at_start()


@pytest.mark.parametrize("failing_operation", [None, "write", "sync"])
async def test_released_pack_is_no_loss(store, failing_operation):
    await store.write_pack(b"kept")
    pack = await store.write_pack(b"released")
    store.directory.remove_blobs([*pack.digests])
    store.disk.failing_operation = failing_operation
    await store.directory.release_packs(missing_bytes=2**30)

    # A full disk must still free its packs. After any other error, they wait.
    assert pack.path.exists() == (failing_operation == "sync")
    assert not store.is_lost_at_start()


async def test_repair_after_a_missing_pack_begins_a_new_generation(store):
    (await store.write_pack(b"lost")).path.unlink()
    store.marker.check_packs()
    lost = store.marker.read_condition()
    store.marker.advance_counter(Disk(), dict, is_store_current=False)
    assert store.marker.read_condition() == (lost.generation, False, False)
    assert store.is_lost_at_start()

    store.marker.advance_counter(Disk(), dict, is_store_current=True)
    store.marker.record_generation(store.root / "generation", Disk())
    assert not store.is_lost_at_start()


def test_old_copy_stays_lost_after_a_reboot(store):
    (store.root / "store/counter.bin").write_bytes(encode_marker(Marker(7, 1)))
    (store.root / "generation").write_bytes(encode_marker(Marker(7, 0)))
    store.marker.path.write_bytes(encode_marker(Marker(7, 2)))
    store.marker.record_rollback(Disk())
    store.marker.path.unlink()
    assert store.is_lost_at_start()


def test_counter_of_0_7_0_without_a_list_is_continued(store):
    for path in (store.marker.path, store.root / "store/counter.bin"):
        path.write_bytes(encode_marker(Marker(7, 3)))
    store.marker.check_packs()
    store.marker.advance_counter(Disk(), dict, is_store_current=False)
    assert store.marker.read_condition() == (7, False, True)
