import os
from pathlib import Path

import pytest

from rollex.storage.page_cache import MAX_CACHED_READ_BYTES, PageCacheReader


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
        reader, buffer = PageCacheReader(), memoryview(bytearray(6))

        assert reader.read_into(file.fileno(), buffer[1:5], 2)
        assert buffer == b"\x002345\x00"
        assert not reader.read_into(file.fileno(), buffer, 8)
        assert not reader.read_into(-1, buffer, 0)
        assert not reader.read_into(file.fileno(), buffer[:0], 0)
        file.write(bytes(MAX_CACHED_READ_BYTES))
        large = memoryview(bytearray(MAX_CACHED_READ_BYTES + 1))
        assert reader.read_into(file.fileno(), large[1:], 0)
        assert not reader.read_into(file.fileno(), large, 0)
