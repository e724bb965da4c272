"""Where a command looks for rollex.toml."""

import errno
import os

from rollex.cli import options


def test_search_skips_a_directory_that_cannot_be_read(tmp_path, monkeypatch):
    unreadable_directory, stat = tmp_path / "unreadable", os.stat

    def deny_access(path, **flags):
        if str(path).startswith(str(unreadable_directory)):
            raise PermissionError(errno.EACCES, "Permission denied")
        return stat(path, **flags)

    (expected_path := tmp_path / "rollex.toml").touch()
    monkeypatch.setattr(options, "_SEARCH_DIRECTORIES", (unreadable_directory, tmp_path))
    monkeypatch.setattr(os, "stat", deny_access)
    assert options.locate_config(None) == expected_path
