"""An update leaves a backup directory that its user can restore after a reboot."""

import os

import pytest

from rollex.admin.backup_file import (
    check_backup_owner,
    open_backup_writer,
    read_backup,
    verify_blob_files,
)
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import RollexError

BLOB = b"weights"


def update_backup(directory, intact_names=()):
    with open_backup_writer(directory, b"state", intact_names=intact_names) as writer:
        if not writer.reuse_blob(compute_digest(BLOB), is_public=True):
            writer.add_blob(compute_digest(BLOB), BLOB, is_public=True)


@pytest.mark.skipif(not hasattr(os, "posix_fadvise"), reason="needs posix_fadvise")
@pytest.mark.parametrize("verifies_first", [False, True])
async def test_update_repairs_a_file_whose_cached_pages_are_intact(
    tmp_path, monkeypatch, verifies_first
):
    update_backup(tmp_path)
    (path,) = (tmp_path / "public").iterdir()

    with path.open("r+b", buffering=0) as damaged_file:

        def expose_disk_damage(descriptor, *arguments):
            if os.path.sameopenfile(descriptor, damaged_file.fileno()):
                os.pwrite(damaged_file.fileno(), b"W", 0)

        monkeypatch.setattr(os, "posix_fadvise", expose_disk_damage)
        update_backup(tmp_path, await verify_blob_files(tmp_path) if verifies_first else ())
        # A reboot empties the cache.
        expose_disk_damage(damaged_file.fileno())

    with read_backup(tmp_path) as (_, blobs):
        assert [blob.data for blob in blobs] == [BLOB]


def test_root_does_not_update_a_directory_of_the_ledgers_user(tmp_path, monkeypatch):
    backup_directory, node_directory = tmp_path / "backup", tmp_path / "data" / "ledger-0"
    for directory in (backup_directory, node_directory):
        directory.mkdir(parents=True)
        if os.geteuid() == 0:
            os.chown(directory, 1000, -1)
    monkeypatch.setattr(os, "geteuid", lambda: 1000)
    check_backup_owner(backup_directory, node_directory.parent)

    monkeypatch.setattr(os, "geteuid", lambda: 0)
    with pytest.raises(RollexError, match="runuser"):
        check_backup_owner(backup_directory, node_directory.parent)
    check_backup_owner(backup_directory / "backup.tar", node_directory.parent)
    check_backup_owner(backup_directory, tmp_path / "no ledger")
