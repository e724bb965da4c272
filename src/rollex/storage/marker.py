"""The marker: the name of the last fsynced log record, kept in memory-backed storage.

It outlives the process but not the machine, and is not part of any copy of the data directory. A
disk that contains the marked record therefore has everything that the node ever confirmed. The
marker does not go through `Disk`, since it is not on the disk.
"""

import os
import struct
from pathlib import Path

from rollex.consensus.durability import Marker
from rollex.storage.framing import encode_frame, iterate_frames
from rollex.storage.unreadable_files import read_optional_file

_FORMAT_VERSION = 1
_BODY = struct.Struct("<BQQ")


def encode_marker(marker: Marker, suffix: bytes = b"") -> bytes:
    """`suffix` gets a second frame, which releases before 0.8.0 ignore."""
    frame = encode_frame(_BODY.pack(_FORMAT_VERSION, marker.disk_id, marker.write_count))
    return frame + encode_frame(suffix) if suffix else frame


class MarkerFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._descriptor: int | None = None

    def read_marker(self) -> Marker | None:
        """Return None if the marker is missing, corrupt or of another format."""
        return self.read_marker_and_suffix()[0]

    def read_marker_and_suffix(self) -> tuple[Marker | None, bytes]:
        frames = iterate_frames(read_optional_file(self._path) or b"")
        if len(body := next(frames, b"")) != _BODY.size:
            return None, b""
        format_version, disk_id, write_count = _BODY.unpack(body)
        if format_version != _FORMAT_VERSION:
            return None, b""
        return Marker(disk_id, write_count), bytes(next(frames, b""))

    def write_marker(self, marker: Marker, suffix: bytes = b"") -> None:
        if self._descriptor is None:
            self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_CLOEXEC, 0o600)
        os.pwrite(self._descriptor, encode_marker(marker, suffix), 0)

    def delete_marker(self) -> None:
        self.close()
        self._path.unlink(missing_ok=True)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None
