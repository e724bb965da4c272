"""The substituted disk is really slow, full or failing, and a power loss really drops writes."""

import errno
import os
import tempfile
import time
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rollex.bench.faults.disk import FaultyDisk
from rollex.bench.faults.power_loss import JournaledDisk, drop_unsynced_changes
from rollex.bench.roles.conditions import NodeConditions


def open_journaled_disk(root: Path) -> tuple[JournaledDisk, Path]:
    (root / "node").mkdir()
    return JournaledDisk(root / "undo", root / "node", NodeConditions()), root / "node"


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_fsync_takes_the_longer_of_both_times(tmp_path: Path) -> None:
    disk = FaultyDisk(tmp_path, NodeConditions(fsync_ms=60), fsync_ms=1)
    started_at = time.monotonic()
    disk.sync_directory(tmp_path)
    assert time.monotonic() - started_at >= 0.06


@pytest.mark.parametrize(
    ("condition", "error_number"), [("is_disk_full", errno.ENOSPC), ("is_fsync_failing", errno.EIO)]
)
def test_condition_applies_until_it_is_cleared(
    tmp_path: Path, condition: str, error_number: int
) -> None:
    injector_view = NodeConditions.open_file(tmp_path / "conditions")
    disk = FaultyDisk(tmp_path, NodeConditions.open_file(tmp_path / "conditions"))
    setattr(injector_view, condition, 1)
    with pytest.raises(OSError, match=os.strerror(error_number)):
        disk.replace_file(tmp_path / "file", b"data")
    setattr(injector_view, condition, 0)
    disk.replace_file(tmp_path / "file", b"data")
    assert (tmp_path / "file").read_bytes() == b"data"


def test_capacity_limits_growth_but_not_overwrites(tmp_path: Path) -> None:
    (tmp_path / "other").write_bytes(bytes(400))
    disk = FaultyDisk(tmp_path, NodeConditions(), capacity_bytes=1000)
    descriptor = disk.open_file(tmp_path / "file")
    disk.write_at(descriptor, bytes(500), 0)
    disk.write_at(descriptor, bytes(500), 0)
    assert disk.get_space(tmp_path) == (1000, 100)
    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        disk.write_at(descriptor, bytes(101), 500)
    disk.close_file(descriptor)


def test_power_loss_undoes_unsynced_names(tmp_path: Path) -> None:
    disk, directory = open_journaled_disk(tmp_path)
    for name in ("deleted", "renamed", "replaced", "replaced durably", "deleted durably"):
        disk.replace_file(directory / name, name.encode())
    disk.delete_file(directory / "deleted durably")
    disk.replace_file(directory / "replaced durably", b"new")
    expected = read_files(directory)
    descriptor = disk.open_file(directory / "created")
    disk.write_at(descriptor, b"synced content, unsynced name", 0)
    disk.sync_file(descriptor)
    disk.close_file(descriptor)
    disk.delete_file(directory / "deleted")
    disk.rename_file(directory / "renamed", directory / "replaced")
    drop_unsynced_changes(tmp_path / "undo")
    assert read_files(directory) == expected


def test_power_loss_covers_a_forked_child(tmp_path: Path) -> None:
    disk, directory = open_journaled_disk(tmp_path)
    disk.replace_file(directory / "file", b"synced")
    if (child_pid := os.fork()) == 0:
        disk.write_at(disk.open_file(directory / "file"), b"unsynced", 0)
        os._exit(0)
    os.waitpid(child_pid, 0)
    assert read_files(directory) == {"file": b"unsynced"}
    drop_unsynced_changes(tmp_path / "undo")
    assert read_files(directory) == {"file": b"synced"}


@settings(max_examples=60, deadline=None)
@given(
    st.lists(
        st.tuples(
            st.sampled_from(["write", "write", "truncate", "sync"]),
            st.integers(0, 30),
            st.binary(min_size=1, max_size=20),
        )
    )
)
def test_power_loss_restores_the_last_synced_content(changes: list[tuple[str, int, bytes]]) -> None:
    with tempfile.TemporaryDirectory() as root:
        disk, directory = open_journaled_disk(Path(root))
        disk.replace_file(directory / "file", b"initial")
        descriptor = disk.open_file(directory / "file")
        expected = read_files(directory)
        for kind, offset, data in changes:
            if kind == "write":
                disk.write_at(descriptor, data, offset)
            elif kind == "truncate":
                disk.truncate_file(descriptor, offset)
            else:
                disk.sync_file(descriptor)
                expected = read_files(directory)
        disk.close_file(descriptor)
        drop_unsynced_changes(Path(root) / "undo")
        assert read_files(directory) == expected
