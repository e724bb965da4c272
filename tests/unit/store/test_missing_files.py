"""A replica or a store whose files are deleted while it runs confirms nothing more."""

import asyncio
import contextlib
import logging
import shutil

import pytest

from rollex.consensus.log import Snapshot
from rollex.ledger.blobstore.server import StoreOptions, run_store
from rollex.protocol.errors import RollexError
from rollex.storage import replica_storage, write_ahead_log
from rollex.storage.disk import Disk
from rollex.storage.pack_directory import PackDirectory
from rollex.storage.store_marker import StoreMarker
from tests.support.stores import SECURITY, listen_silently
from tests.support.waiting import wait_until
from tests.unit.consensus.test_storage import create_entries, create_write, load_state, open_storage
from tests.unit.store.test_packs import hash_blob


def test_write_to_a_deleted_log_is_not_confirmed(tmp_path, monkeypatch):
    monkeypatch.setattr(replica_storage, "FILE_CHECK_INTERVAL_S", 3600, raising=False)
    with open_storage(tmp_path) as storage:
        storage.load_state()
        storage.perform_write(create_write(1, create_entries(1, 1)))
        shutil.rmtree(tmp_path / "data")
        with pytest.raises(RollexError, match="was deleted"):
            storage.perform_write(create_write(2, create_entries(1, 1)))
    assert not load_state(tmp_path).is_current


@pytest.mark.parametrize("pattern", ["log-*", "snapshot-*"])
def test_deletion_of_a_file_that_is_not_being_written_is_noticed(tmp_path, monkeypatch, pattern):
    monkeypatch.setattr(replica_storage, "FILE_CHECK_INTERVAL_S", 0, raising=False)
    monkeypatch.setattr(write_ahead_log, "SEGMENT_BYTES", 1)
    snapshot = Snapshot(5, 1, 0, 1)
    with open_storage(tmp_path) as storage:
        storage.load_state()
        storage.perform_write(create_write(6, create_entries(1, 1), snapshot, [b"state"]))
        storage.perform_write(create_write(7, create_entries(1, 1), snapshot))
        min((tmp_path / "data").glob(pattern)).unlink()
        with pytest.raises(RollexError, match="was deleted"):
            storage.perform_write(create_write(8, create_entries(1, 1), snapshot))
    assert not load_state(tmp_path).is_current


async def test_write_to_a_deleted_pack_is_not_confirmed(tmp_path):
    with contextlib.closing(PackDirectory(Disk(), tmp_path)) as directory:
        pack = await directory.open_pack(reserve_share=0)
        pack.append_record([hash_blob(b"first")])
        pack.path.unlink()
        with pytest.raises(RollexError, match="was deleted"):
            pack.append_record([hash_blob(b"second")])


async def test_store_whose_pack_is_deleted_exits_and_counts_as_lost(tmp_path, caplog):
    caplog.set_level(logging.INFO)
    path = tmp_path / "store"
    with contextlib.closing(PackDirectory(Disk(), path)) as directory:
        pack = await directory.open_pack(reserve_share=0)
        pack.append_record([hash_blob(b"payload")])
    marker = StoreMarker(path, tmp_path / "marker")
    marker.advance_counter(Disk(), dict, is_store_current=True)
    with listen_silently() as address:
        options = StoreOptions(
            0, path, "127.0.0.1:0", [address] * 3, [address] * 3, SECURITY, marker
        )
        store = asyncio.create_task(run_store(options))
        await wait_until(lambda: "serving 1 blobs" in caplog.text)
        pack.path.unlink()
        with pytest.raises(RollexError, match="was deleted"):
            await asyncio.wait_for(store, 30)
    assert marker.read_condition().is_lost
