"""What a worker keeps across a power cut, or a disk that is full for a time."""

import asyncio
import errno
import os
import shutil
import threading
from pathlib import Path

import pytest

from rollex.protocol.errors import RollexError
from rollex.weights.swarm.download_meter import DownloadMeter
from rollex.worker import files
from rollex.worker.control import ERROR_FILE_NAME, record_exit_error, request_pause
from rollex.worker.directory import DirectoryDisk
from rollex.worker.disk import TrustState
from rollex.worker.quota import MonthlyDownloads
from tests.support.scenario import WAIT_TIMEOUT_S
from tests.support.waiting import wait_until
from tests.unit.worker.test_worker_files import RUN_ID, create_submission

SUBMISSIONS = [create_submission(sample_id) for sample_id in (1, 2)]


@pytest.fixture
def disk(tmp_path, monkeypatch):
    monkeypatch.setattr("rollex.worker.directory.OUTBOX_FLUSH_INTERVAL_S", 0.01)
    disk = DirectoryDisk(tmp_path)
    disk.open_run(RUN_ID)
    return disk


@pytest.fixture
def synced_inodes(monkeypatch):
    inodes = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.append(os.fstat(descriptor).st_ino))
    return inodes


def fill_disk(patch):
    """Fail each write to a new file, and return a list that gets one entry for each."""

    def fail_write(*_, **__):
        failures.append(OSError(errno.ENOSPC, "No space left on device"))
        raise failures[-1]

    failures = []
    patch.setattr(Path, "write_bytes", fail_write)
    patch.setattr(files, "_rename_file", fail_write)
    return failures


def is_outbox_synced(directory, synced_inodes):
    paths = [directory, directory / "outbox", *directory.glob("outbox/*")]
    return len(paths) == 4 and {path.stat().st_ino for path in paths} <= set(synced_inodes)


@pytest.mark.parametrize("is_stopped", [False, True])
async def test_outbox_is_synced(disk, tmp_path, synced_inodes, is_stopped):
    for submission in SUBMISSIONS:
        disk.save_submission(submission)
    if is_stopped:
        disk.flush_outbox()
        assert is_outbox_synced(tmp_path, synced_inodes)
    await wait_until(lambda: is_outbox_synced(tmp_path, synced_inodes))


async def test_slow_sync_delays_no_write_and_restores_no_deleted_sample(
    disk, tmp_path, monkeypatch
):
    has_started, may_finish = threading.Event(), threading.Event()
    monkeypatch.setattr(os, "fsync", lambda _: has_started.set() or may_finish.wait(60))
    disk.save_submission(SUBMISSIONS[0])
    await wait_until(has_started.is_set)
    disk.delete_submission(1)
    disk.save_submission(SUBMISSIONS[1])
    await wait_until(lambda: list(tmp_path.glob("outbox/*-2.sample")))
    may_finish.set()
    disk.flush_outbox()
    assert DirectoryDisk(tmp_path).open_run(RUN_ID) == (0, SUBMISSIONS[1:])


async def test_sample_is_written_again_after_a_failed_sync(disk, tmp_path, monkeypatch):
    def drop_data_and_fail(descriptor):
        monkeypatch.setattr(os, "fsync", synced_descriptors.append)
        os.ftruncate(descriptor, 0)
        raise OSError(errno.EIO, "Input/output error")

    synced_descriptors = []
    monkeypatch.setattr(os, "fsync", drop_data_and_fail)
    disk.save_submission(SUBMISSIONS[0])
    await wait_until(lambda: synced_descriptors)
    assert DirectoryDisk(tmp_path).open_run(RUN_ID) == (0, SUBMISSIONS[:1])


async def test_samples_and_trust_are_written_once_the_disk_has_space(disk, tmp_path, monkeypatch):
    state = TrustState((), {b"key": 2})
    with monkeypatch.context() as patch:
        failures = fill_disk(patch)
        disk.save_trust_state(b"key", state)
        for submission in SUBMISSIONS:
            disk.save_submission(submission)
        await wait_until(lambda: len(failures) > 5)
        # As after `rollex worker set`.
        assert disk.open_run(RUN_ID) == (0, SUBMISSIONS)
    await wait_until(lambda: len(list(tmp_path.glob("outbox/*"))) == 2)
    restarted = DirectoryDisk(tmp_path)
    assert restarted.open_run(RUN_ID) == (0, SUBMISSIONS)
    assert restarted.load_trust_state(b"key") == state


@pytest.mark.parametrize("run_id", [RUN_ID, b"next run"])
async def test_version_is_stored_on_a_full_disk(disk, tmp_path, monkeypatch, run_id):
    await disk.save_highest_version(70_000)
    fill_disk(monkeypatch)
    for version in (70_001, 70_002) if run_id == RUN_ID else (1, 300):
        assert disk.open_run(run_id)[0] < version
        await disk.save_highest_version(version)
        assert DirectoryDisk(tmp_path).open_run(run_id) == (version, [])


async def test_version_that_cannot_be_stored_is_not_used_until_it_is(tmp_path, monkeypatch):
    monkeypatch.setattr("rollex.worker.directory.OUTBOX_FLUSH_INTERVAL_S", 0.01)
    disk = DirectoryDisk(tmp_path)
    with monkeypatch.context() as patch:
        failures = fill_disk(patch)
        disk.open_run(RUN_ID)
        saving = asyncio.create_task(disk.save_highest_version(3))
        await wait_until(lambda: len(failures) > 3 or saving.done())
        assert not saving.done()
    await saving
    assert DirectoryDisk(tmp_path).open_run(RUN_ID) == (3, [])


async def test_version_is_saved_after_the_directory_was_deleted(disk, tmp_path):
    shutil.rmtree(tmp_path)
    await asyncio.wait_for(disk.save_highest_version(3), WAIT_TIMEOUT_S)
    assert DirectoryDisk(tmp_path).open_run(RUN_ID) == (3, [])


async def test_run_is_opened_after_the_outbox_was_deleted(disk, tmp_path):
    shutil.rmtree(tmp_path / "outbox")
    assert disk.open_run(RUN_ID) == (0, [])


def test_file_error_that_ends_the_worker_is_kept_for_its_status(tmp_path):
    with pytest.raises(PermissionError), record_exit_error(tmp_path):
        raise PermissionError(errno.EACCES, "Permission denied", "outbox")
    assert "Permission denied: 'outbox'" in (tmp_path / ERROR_FILE_NAME).read_text()


def damage_files(paths, fault, patch):
    def read_bytes(path):
        if path in paths:
            raise OSError(errno.EIO, "Input/output error")
        return original(path)

    assert paths
    original = Path.read_bytes
    if fault == "read_error":
        patch.setattr(Path, "read_bytes", read_bytes)
    else:
        for path in paths:
            path.write_bytes(b"" if fault == "empty" else path.read_bytes()[:-1] + b"\xff")


async def save_state(disk):
    await disk.save_highest_version(7)
    disk.save_trust_state(b"key", TrustState((), {b"key": 2}))


def load_state(directory):
    disk = DirectoryDisk(directory)
    return disk.load_trust_state(b"key").min_generations[b"key"], disk.open_run(RUN_ID)[0]


@pytest.mark.parametrize("fault", ["read_error", "empty", "flipped"])
@pytest.mark.parametrize("suffix", ["version", "trust"])
async def test_state_survives_the_damage_of_each_file_in_turn(
    disk, tmp_path, monkeypatch, fault, suffix
):
    await save_state(disk)
    for pattern in (f"*.{suffix}", f"*.{suffix}.*", f"*.{suffix}"):
        with monkeypatch.context() as patch:
            damage_files(list(tmp_path.glob(pattern)), fault, patch)
            assert load_state(tmp_path) == (2, 7)


@pytest.mark.parametrize("fault", ["read_error", "empty", "flipped"])
@pytest.mark.parametrize(
    ("suffix", "has_copy"), [("version", False), ("trust", False), ("trust", True)]
)
async def test_state_without_a_usable_file_is_neither_reset_nor_overwritten(
    disk, tmp_path, monkeypatch, fault, suffix, has_copy
):
    await save_state(disk)
    if not has_copy:
        next(tmp_path.glob(f"*.{suffix}.*")).unlink()
    paths = list(tmp_path.glob(f"*.{suffix}*"))
    with monkeypatch.context() as patch:
        damage_files(paths, fault, patch)
        for _ in range(2):
            with pytest.raises(RollexError, match=f"cannot use .*{suffix}"):
                load_state(tmp_path)
    if fault == "read_error":
        assert load_state(tmp_path) == (2, 7)


def test_downloads_are_counted_on_a_full_disk(tmp_path, monkeypatch):
    downloads = MonthlyDownloads(tmp_path, meter := DownloadMeter(None))
    for byte_count in (10**6, 10**7):
        meter.byte_count = byte_count
        downloads.update_count()
        downloads.save_count()
        fill_disk(monkeypatch)
    assert MonthlyDownloads(tmp_path, meter).byte_count == 10**7


@pytest.mark.parametrize("is_paused", [True, False])
def test_pause_request_is_synced(tmp_path, synced_inodes, is_paused):
    request_pause(tmp_path, is_paused)
    assert tmp_path.stat().st_ino in synced_inodes
