"""Damaged files, interrupted copies and overlapping writers of backups and exports."""

import errno
import shutil
import tarfile
from pathlib import Path

import pytest

from rollex.admin.backup_file import ArchiveWriter, open_backup_writer, read_backup
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.storage.atomic_files import write_atomically

FIRST = (b"first", {b"page", b"old weights"})
SECOND = (b"second", {b"page", b"new weights", b"new checkpoint"})


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "backup").mkdir()
    return tmp_path / "backup"


def write_backup(path, state, blobs):
    with open_backup_writer(path, state) as writer:
        for data in blobs:
            if not writer.reuse_blob(compute_digest(data), is_public=False):
                writer.add_blob(compute_digest(data), data, is_public=False)


def read_contents(path):
    with read_backup(path) as ([state], blobs):
        return state, {bytes(blob.data) for blob in blobs}


def get_blob_path(directory, data):
    return directory / "private" / compute_digest(data).hex()


def list_files(directory):
    return sorted(path.relative_to(directory) for path in directory.rglob("*") if path.is_file())


@pytest.mark.parametrize("content", [b"", b"pa", b"pagE"])
def test_an_update_rewrites_a_damaged_file(directory, content):
    write_backup(directory, *FIRST)
    get_blob_path(directory, b"page").write_bytes(content)
    with pytest.raises(CorruptDataError, match="fails its checksum"):
        read_contents(directory)
    write_backup(directory, *SECOND)
    assert read_contents(directory) == SECOND


def test_a_damaged_file_that_the_state_does_not_need_is_ignored(directory):
    write_backup(directory, *FIRST)
    get_blob_path(directory, b"unused").write_bytes(b"damaged")
    assert read_contents(directory) == FIRST


@pytest.mark.parametrize("is_archive_first", [False, True])
@pytest.mark.parametrize("is_source_emptied", [False, True])
def test_a_copy_that_deletes_last_is_whole_after_every_file(
    directory, tmp_path, is_archive_first, is_source_emptied
):
    copy = tmp_path / "copy"
    write_backup(directory, *FIRST)
    shutil.copytree(directory, copy)
    if is_source_emptied:
        shutil.rmtree(directory)
        directory.mkdir()
    write_backup(directory, *SECOND)

    for name in sorted(list_files(directory), reverse=is_archive_first):
        shutil.copy(directory / name, copy / name)
        assert read_contents(copy) in (FIRST, SECOND)
    for name in sorted({*list_files(copy)} - {*list_files(directory)}, reverse=is_archive_first):
        (copy / name).unlink()
        assert read_contents(copy) in (FIRST, SECOND)
    assert read_contents(copy) == SECOND


def test_a_directory_of_release_0_5_is_read_and_updated(directory):
    for name in ("public", "private"):
        (directory / name).mkdir()
    with tarfile.open(directory / "state.tar", "w") as archive:
        ArchiveWriter(archive, FIRST[0])
    for data in FIRST[1]:
        get_blob_path(directory, data).write_bytes(data)
    get_blob_path(directory, b"unused").write_bytes(b"damaged")
    get_blob_path(directory, b"interrupted").with_suffix(".tmp").touch()
    assert read_contents(directory) == FIRST

    write_backup(directory, *SECOND)
    assert read_contents(directory) == SECOND
    assert len(list_files(directory)) == 1 + len(SECOND[1])


def test_a_first_backup_that_was_killed_between_its_subdirectories_is_repeated(directory):
    (directory / "public").mkdir()
    write_backup(directory, *FIRST)
    assert read_contents(directory) == FIRST


def interrupt_backup(directory, blobs, error):
    with open_backup_writer(directory, b"interrupted") as writer:
        for data in blobs:
            writer.add_blob(compute_digest(data), data, is_public=False)
        raise error


def test_an_update_first_deletes_what_an_interrupted_one_has_left_and_it_does_not_need(directory):
    write_backup(directory, *FIRST)
    expected = sorted([*list_files(directory), get_blob_path(Path(), b"needed")])
    with pytest.raises(KeyboardInterrupt):
        interrupt_backup(directory, [b"needed", b"old checkpoint"], KeyboardInterrupt())
    get_blob_path(directory, b"partial").with_suffix(".tmp").touch()
    with open_backup_writer(directory, b"second", needed_digests={compute_digest(b"needed")}):
        assert list_files(directory) == expected
        assert read_contents(directory) == FIRST


def test_an_update_that_fills_the_disk_deletes_its_files(directory):
    write_backup(directory, *FIRST)
    expected = list_files(directory)
    with pytest.raises(RollexError, match="no space"):
        interrupt_backup(directory, SECOND[1], OSError(errno.ENOSPC, "no space"))
    assert (list_files(directory), read_contents(directory)) == (expected, FIRST)


@pytest.mark.parametrize("is_archive_damaged", [False, True])
def test_a_failed_update_keeps_every_blob_of_an_archive_without_a_list(
    directory, is_archive_damaged
):
    write_backup(directory, *FIRST)
    [archive_path] = directory.glob("state-*.tar")
    with tarfile.open(archive_path, "w") as archive:
        if not is_archive_damaged:
            ArchiveWriter(archive, FIRST[0])
    expected = list_files(directory)
    with pytest.raises(RollexError, match="no space"):
        interrupt_backup(directory, [], OSError(errno.ENOSPC, "no space"))
    assert list_files(directory) == expected


def test_a_second_writer_of_a_backup_file_is_refused(tmp_path):
    path, data = tmp_path / "backup.tar", bytes(100_000)
    with open_backup_writer(path, b"first") as writer:
        writer.add_blob(compute_digest(data), data, is_public=False)
        with pytest.raises(RollexError, match="in use by another rollex process"):
            write_backup(path, *SECOND)
    assert read_contents(path) == (b"first", {data})


def test_the_partial_file_of_a_killed_writer_is_replaced(tmp_path):
    (tmp_path / "samples.jsonl.partial").write_text("rows of the killed writer")
    with write_atomically(tmp_path / "samples.jsonl") as path, path.open("a") as file:
        file.write("row")
    assert [(p.name, p.read_text()) for p in tmp_path.iterdir()] == [("samples.jsonl", "row")]
