"""An error is not an absence: no failed file operation of a node's start loses confirmed data."""

import asyncio
import contextlib
import errno
import os
import re
import shutil
from collections import Counter
from pathlib import Path
from unittest import mock

import pytest

from rollex.ledger.blobstore.inventory import Inventory
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.replica import read_errors
from rollex.ledger.replica.directories import NodeDirectories
from rollex.storage.disk import Disk
from rollex.storage.pack_directory import PackDirectory
from rollex.storage.replica_storage import ReplicaStorage
from rollex.storage.store_marker import StoreMarker
from tests.support.replicas import TIMEOUT_S
from tests.support.stores import SECURITY
from tests.support.waiting import wait_until

# `Path.open` stands for a read of the whole file, which does not go through `os`.
OPERATIONS = [
    (Path, "open"),
    (Path, "iterdir"),
    *((os, name) for name in ("open", "stat", "fstat", "pread", "pwrite", "pwritev")),
    *((os, name) for name in ("ftruncate", "fsync", "fdatasync", "replace", "unlink")),
]
# After the first failure, a node gets this long to act on it.
REACTION_S = 0.3


class FileFaults:
    """Counts the operations on node 0's files, and fails those of one kind from the first on."""

    def __init__(self, options):
        marker = options.store_marker
        self._roots = options.directory, options.marker_path, marker.directory, marker.path
        self.counts = Counter()
        self.failure_count = 0

    @contextlib.contextmanager
    def inject(self, failing_kind=None, error_number=errno.EIO):
        def wrap(name, function):
            def call_or_fail(target, *arguments, **keywords):
                if (kind := self._classify(name, target)) is not None:
                    self.counts[kind] += 1
                    if kind == failing_kind:
                        self.failure_count += 1
                        raise OSError(error_number, os.strerror(error_number))
                return function(target, *arguments, **keywords)

            return call_or_fail

        self.failure_count = 0
        with contextlib.ExitStack() as stack:
            for owner, name in OPERATIONS:
                function = wrap(f"{owner.__name__}.{name}", getattr(owner, name))
                stack.enter_context(mock.patch.object(owner, name, function))
            yield

    def _classify(self, name, target):
        if isinstance(target, int):
            target = os.readlink(f"/proc/self/fd/{target}")  # noqa: PTH115
        path = Path(os.fsdecode(target))
        if not any(path.is_relative_to(root) for root in self._roots):
            return None
        return name, re.sub(r"[0-9a-f-]{12,}", "*", f"{path.parent.name}/{path.name}")


def load_offline(options, marker_directory):
    """Return node 0's state as a start finds it, with the markers of `marker_directory`."""
    marker_path, store = marker_directory / options.marker_path.name, options.store_marker
    store_marker = StoreMarker(store.directory, marker_directory / store.path.name)
    storage = ReplicaStorage(options.directory, marker_path, SECURITY.cluster_id, Disk())
    with contextlib.closing(storage):
        directories = NodeDirectories(storage, store_marker, options.store_generation_path)
        return directories.load_state()[0]


async def run_node(ledger, faults):
    """Run node 0 until it is in service and has written its counter, or has met the fault."""

    async def wait_for_service():
        await ledger.wait_for_status(0, lambda status: status.waiting_reason is None)
        await wait_until(lambda: faults.counts["os.pwrite", "markers/store-0"])

    faults.counts.clear()
    ledger.start(0)
    service, tasks = asyncio.create_task(wait_for_service()), ledger.tasks.pop(0)
    await wait_until(lambda: faults.failure_count or service.done(), TIMEOUT_S)
    await asyncio.wait([service], timeout=REACTION_S)
    for task in (service, *tasks):
        task.cancel()
    await asyncio.gather(service, *tasks, return_exceptions=True)


async def prepare_node(ledger):
    """Give node 0 a snapshot, later entries and a blob. Node 2 lacks the entries."""
    await ledger.write_invites(100)
    await ledger.wait_for_status(0, lambda status: status.snapshot_index > 0)
    await ledger.list_nodes()
    await wait_until(ledger.options[0].store_generation_path.exists)
    await ledger.stop(2)
    await ledger.write_invites(10)
    with contextlib.closing(BlobClient(ledger._store_addresses, SECURITY)) as blobs:
        await blobs.put_blobs([b"payload"], is_bulk=True, timeout_s=TIMEOUT_S)


async def test_no_failed_operation_of_a_start_loses_data(ledger, tmp_path, monkeypatch):
    # No command pins the blob, so a store would delete it after its next registration.
    monkeypatch.setattr(Inventory, "has_garbage_checks", False)
    await prepare_node(ledger)
    options, faults = ledger.options[0], FileFaults(ledger.options[0])
    last_index = (await ledger.wait_for_status(0, bool)).commit_index
    await ledger.stop(0)
    with faults.inject():
        await run_node(ledger, faults)
    kinds = sorted(faults.counts)
    assert {name for name, _ in kinds} >= {"Path.open", "os.pread", "os.pwritev", "os.fdatasync"}

    cases = [(kind, errno.EIO) for kind in kinds]
    cases += [(kind, errno.EACCES) for kind in kinds if kind[0].startswith("Path.")]
    failed_count = 0
    for kind, error_number in cases:
        with faults.inject(kind, error_number):
            await run_node(ledger, faults)
        failed_count += faults.failure_count > 0

        for marker_directory in (tmp_path / "markers", tmp_path / "markers-after-reboot"):
            state = load_offline(options, marker_directory)
            assert not (state.has_lost_data or state.has_lost_blobs), kind
            assert state.snapshot.index + len(state.entries) >= last_index, kind
        assert load_offline(options, tmp_path / "markers").is_current, kind
        with contextlib.closing(PackDirectory(Disk(), options.store_marker.directory)) as packs:
            assert len(packs.index) == 1, kind
    assert failed_count > len(cases) / 2

    await ledger.stop(1)
    ledger.start(0, 2)
    await ledger.check_invites()


@pytest.mark.parametrize("name", ["0/log-*.bin", "0.store/counter.bin"])
@pytest.mark.parametrize("is_rebooted", [False, True])
async def test_node_with_a_bad_sector_copies_its_peers_once_both_answer(
    ledger, tmp_path, monkeypatch, name, is_rebooted
):
    monkeypatch.setattr(read_errors, "RETRY_INTERVAL_S", 0.05)
    await prepare_node(ledger)
    await ledger.stop(0)
    if is_rebooted:
        await ledger.stop(1)
        shutil.rmtree(ledger.options[0].marker_directory)
        ledger.start(1)
    bad_inode, open_file = max(tmp_path.glob(name)).stat().st_ino, Path.open
    os.link(max(tmp_path.glob(name)), tmp_path / "keeps-the-inode")

    def open_or_fail(path, *arguments, **keywords):
        if path.exists() and path.stat().st_ino == bad_inode:
            raise OSError(errno.EIO, "Input/output error")
        return open_file(path, *arguments, **keywords)

    monkeypatch.setattr(Path, "open", open_or_fail)
    ledger.start(0)
    await ledger.wait_for_status(0, lambda status: "cannot read" in (status.waiting_reason or ""))
    await asyncio.sleep(20 * read_errors.RETRY_INTERVAL_S)
    assert max(tmp_path.glob(name)).stat().st_ino == bad_inode

    ledger.start(2)
    await ledger.list_nodes()
    await ledger.stop(1)
    await ledger.check_invites()
