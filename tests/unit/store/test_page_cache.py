import os
from pathlib import Path

import pytest

from rollex.storage.page_cache import PageCacheReader


def test_cached_range_is_read_without_pythons_flag(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with (tmp_path / "file").open("w+b", buffering=0) as file:
        file.write(b"0123456789")
        try:
            os.preadv(file.fileno(), [bytearray(1)], 0, os.RWF_NOWAIT)
        except (AttributeError, OSError):
            pytest.skip("the file system is not known to support RWF_NOWAIT")
        monkeypatch.delattr(os, "RWF_NOWAIT")
        monkeypatch.delattr(os, "preadv")
        reader = PageCacheReader(max_bytes=4)

        assert reader.read_range(file.fileno(), 4, 2) == b"2345"
        assert reader.read_range(file.fileno(), 0, 2) == b""
        assert reader.read_range(file.fileno(), 5, 2) is None
        assert reader.read_range(file.fileno(), 4, 8) is None
        assert reader.read_range(-1, 4, 0) is None
