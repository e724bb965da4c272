"""Checkpoints that are files or directories."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from rollex import (
    ConfigError,
    CorruptDataError,
    ExternalCheckpoint,
    compute_digest,
    create_checkpoint_path,
    delete_checkpoints,
    finish_checkpoint,
    verify_checkpoint,
)
from rollex.learner.checkpoints import MANIFEST_NAME


@pytest.fixture
def directory(tmp_path):
    with create_checkpoint_path(tmp_path / "checkpoints") as path:
        (path / "shards").mkdir(parents=True)
        (path / "shards" / "0.bin").write_bytes(b"shard")
        (path / "state.json").write_bytes(b"{}")
    return path


def test_exception_deletes_only_the_partial_checkpoint(directory):
    with pytest.raises(OSError, match="full"), create_checkpoint_path(directory.parent) as path:
        (path / "shards").mkdir(parents=True)
        raise OSError("the disk is full")
    assert list(directory.parent.iterdir()) == [directory]


def test_next_call_deletes_the_partial_checkpoint_of_a_killed_process_only(directory):
    program = """
import os, sys, rollex
with rollex.create_checkpoint_path(sys.argv[1]) as path:
    (path / "shards").mkdir(parents=True)
    os._exit(0)
"""
    with create_checkpoint_path(directory.parent, ".bin") as open_path:
        open_path.touch()
        subprocess.run([sys.executable, "-c", program, directory.parent], check=True)
        assert len(list(directory.parent.glob("*/shards"))) == 2
        with create_checkpoint_path(directory.parent):
            pass
    assert set(directory.parent.iterdir()) == {directory, open_path}


@pytest.mark.parametrize("copy_file", [shutil.copy2, shutil.copy, os.link])
@pytest.mark.parametrize("is_copied_back", [False, True])
def test_copied_marker_does_not_delete_a_finished_checkpoint(tmp_path, copy_file, is_copied_back):
    original, copy = tmp_path / "original", tmp_path / "copy"
    with create_checkpoint_path(original) as path:
        shutil.copytree(original, copy, copy_function=copy_file)
        path.write_bytes(b"state")
        checkpoint = finish_checkpoint(path)
    shutil.copytree(original, copy, copy_function=copy_file, dirs_exist_ok=True)
    shutil.rmtree(original)
    (shutil.copytree if is_copied_back else os.rename)(copy, original)
    with create_checkpoint_path(original):
        pass
    assert path.read_bytes() == b"state"
    delete_checkpoints([checkpoint.uri])
    assert not list(original.iterdir())


def test_copied_marker_of_an_earlier_release_does_not_delete_a_checkpoint(directory):
    Path(f"{directory}.rollex-writing").touch()
    with create_checkpoint_path(directory.parent):
        pass
    assert verify_checkpoint(finish_checkpoint(directory)) == directory
    assert list(directory.parent.iterdir()) == [directory]


def test_verified_checkpoint_is_kept_although_a_snapshot_has_its_original_marker(tmp_path):
    program = """
import os, sys, rollex
with rollex.create_checkpoint_path(sys.argv[1], ".bin") as path:
    path.write_bytes(b"state")
    rollex.verify_checkpoint(rollex.finish_checkpoint(path))
    os._exit(0)
"""
    subprocess.run([sys.executable, "-c", program, tmp_path], check=True)
    [path], [_] = tmp_path.glob("*.bin"), tmp_path.glob("*.rollex-writing")
    verify_checkpoint(ExternalCheckpoint(str(path), compute_digest(b"state")))
    with create_checkpoint_path(tmp_path):
        pass
    assert list(tmp_path.iterdir()) == [path]


def test_writer_fails_if_a_machine_that_cannot_see_its_lock_has_deleted_its_files(
    directory, monkeypatch
):
    monkeypatch.setattr("fcntl.flock", lambda *_: None)
    with pytest.raises(FileNotFoundError), create_checkpoint_path(directory.parent) as path:
        (path / "shards").mkdir(parents=True)
        with create_checkpoint_path(directory.parent):
            pass
        (path / "optimizer").mkdir(parents=True)
    assert list(directory.parent.iterdir()) == [directory]


def test_every_file_and_directory_entry_is_synced(directory, tmp_path, monkeypatch):
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda each: synced_inodes.add(os.fstat(each).st_ino))
    finish_checkpoint(directory)
    assert synced_inodes >= {path.stat().st_ino for path in (tmp_path, *tmp_path.rglob("*"))}


@pytest.mark.parametrize("name", ["shards/0.bin", MANIFEST_NAME])
def test_changed_or_missing_file_is_named(directory, name):
    checkpoint = finish_checkpoint(directory)
    (directory / ".DS_Store").touch()
    assert verify_checkpoint(checkpoint) == directory
    (directory / name).write_bytes(b"other")
    with pytest.raises(CorruptDataError, match=f"{name} differs"):
        verify_checkpoint(checkpoint)
    (directory / name).unlink()
    with pytest.raises(CorruptDataError, match=f"{name} is missing"):
        verify_checkpoint(checkpoint)


def test_digest_of_a_file_is_that_of_its_content(tmp_path):
    (path := tmp_path / "checkpoint.bin").write_bytes(data := os.urandom(5_000_000))
    assert finish_checkpoint(path) == ExternalCheckpoint(str(path), compute_digest(data))
    assert verify_checkpoint(finish_checkpoint(path)) == path


def test_empty_directory_and_symbolic_link_are_refused(directory, tmp_path):
    (tmp_path / "empty").mkdir()
    with pytest.raises(ConfigError, match="has no files"):
        finish_checkpoint(tmp_path / "empty")
    (directory / "link").symlink_to(tmp_path / "empty")
    with pytest.raises(ConfigError, match="symbolic link"):
        finish_checkpoint(directory)


def test_interrupted_deletion_is_repeated_and_other_directories_stay(directory, monkeypatch):
    uris = [finish_checkpoint(directory).uri, str(directory.parent)]
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(Path, "unlink", lambda *_, **__: 1 / 0)
        delete_checkpoints(uris)
    for _ in range(2):
        delete_checkpoints(uris)
        assert list(directory.parent.iterdir()) == []
