"""A running replica names a damaged file, and rejoins after a restart."""

import os
import sys
from pathlib import Path

import pytest

from rollex.admin.status import CellStatus, ClusterStatus
from rollex.ledger.replica import directories
from rollex.storage.replica_storage import ReplicaStorage
from tests.support.waiting import wait_until


@pytest.fixture(autouse=True)
def scrub_results(monkeypatch):
    """Whether each pass so far has found its files intact."""

    def verify_and_record(storage):
        results.append(False)
        index = len(results) - 1
        yield from verify_files(storage)
        results[index] = True

    results, verify_files = [], ReplicaStorage.verify_files
    monkeypatch.setattr(directories, "SCRUB_INTERVAL_S", 0.01)
    monkeypatch.setattr(ReplicaStorage, "verify_files", verify_and_record)
    return results


@pytest.mark.parametrize("pattern", ["log-*.bin", "snapshot-*.bin"])
async def test_flipped_bit_is_reported(ledger, pattern):
    await ledger.write_invites(1)
    _, index, _ = await ledger.list_nodes()
    directory = ledger.options[index].directory
    if "snapshot" in pattern:
        await ledger.write_invites(100)
        await ledger.wait_for_status(index, lambda status: status.snapshot_index)

    def flip_bit_and_check(status):
        """A new snapshot may replace the damaged one."""
        if not status.file_damage and (path := max(directory.glob(pattern))) not in damaged_paths:
            damaged_paths.append(path)
            with path.open("r+b") as file:
                file.seek(30)
                [value] = file.read(1)
                file.seek(30)
                file.write(bytes([value ^ 1]))
        return status.file_damage

    damaged_paths = []
    status = await ledger.wait_for_status(index, flip_bit_and_check)
    problem = ClusterStatus([CellStatus(None, [status])]).redundancy_problem
    assert any(path.name in problem for path in damaged_paths)

    await ledger.stop(index)
    ledger.start(index)
    await ledger.list_nodes()
    await ledger.check_invites()


@pytest.mark.skipif(sys.platform != "linux", reason="needs posix_fadvise and /proc")
@pytest.mark.parametrize("prefix", ["log-", "snapshot-"])
async def test_flipped_bit_under_cached_pages_is_reported(ledger, monkeypatch, prefix):
    await ledger.write_invites(100)
    _, index, _ = await ledger.list_nodes()
    await ledger.wait_for_status(index, lambda status: status.snapshot_index)
    path_prefix = str(ledger.options[index].directory.resolve() / prefix)

    def expose_disk_damage(descriptor, *arguments):
        """Simulate a damaged sector, which reads return only after the file's eviction."""
        path = Path(f"/proc/self/fd/{descriptor}")
        if str(path.readlink()).startswith(path_prefix):
            with path.open("r+b") as file:
                file.seek(30)
                file.write(b"damage")

    monkeypatch.setattr(os, "posix_fadvise", expose_disk_damage)
    status = await ledger.wait_for_status(index, lambda status: status.file_damage)
    assert prefix in status.file_damage


async def test_files_that_are_written_and_replaced_count_as_intact(ledger, scrub_results, caplog):
    for _ in range(10):
        await ledger.write_invites(100)
    count = len(scrub_results)
    await wait_until(lambda: any(scrub_results[count:]))
    assert "restart this node" not in caplog.text
