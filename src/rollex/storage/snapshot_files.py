"""Snapshot files: a format frame, then one frame per chunk. Each file is named by its log index."""

from collections.abc import Iterable
from pathlib import Path

from rollex.consensus.log import Snapshot
from rollex.protocol.errors import CorruptDataError
from rollex.storage.disk import Disk
from rollex.storage.framing import FRAME_HEADER_BYTES, encode_frame, iterate_frames
from rollex.storage.unreadable_files import report_unreadable

# The size of every chunk but the last.
CHUNK_BYTES = 2**20
# Small fsyncs keep a snapshot from delaying the log's fsyncs on the same disk for long.
CHUNKS_PER_SYNC = 4

_FORMAT_FRAME = encode_frame(b"rollex snapshot 1")
_FRAME_BYTES = FRAME_HEADER_BYTES + CHUNK_BYTES


class SnapshotFiles:
    """Different snapshots may be written and read from different threads."""

    def __init__(self, directory: Path, disk: Disk) -> None:
        self._directory = directory
        self._disk = disk

    def write_snapshot(self, index: int, chunks: Iterable[bytes]) -> int:
        """Durably store `chunks` and return their count. A failure leaves no file."""
        disk, path = self._disk, self.get_path(index)
        temporary_path = path.with_suffix(".partial")
        descriptor = disk.open_file(temporary_path)
        try:
            disk.truncate_file(descriptor, 0)
            disk.write_at(descriptor, _FORMAT_FRAME, 0)
            chunk_count = 0
            for chunk in chunks:
                offset = len(_FORMAT_FRAME) + chunk_count * _FRAME_BYTES
                disk.write_at(descriptor, encode_frame(chunk), offset)
                chunk_count += 1
                if chunk_count % CHUNKS_PER_SYNC == 0:
                    disk.sync_file(descriptor)
            disk.sync_file(descriptor)
        except BaseException:
            disk.delete_file(temporary_path)
            raise
        finally:
            disk.close_file(descriptor)
        disk.rename_file(temporary_path, path)
        disk.sync_directory(self._directory)
        return chunk_count

    def read_chunk(self, snapshot: Snapshot, chunk_index: int) -> bytes:
        """Raise `CorruptDataError` if the chunk is absent or damaged, or `UnreadableFileError`."""
        path = self.get_path(snapshot.index)
        try:
            with report_unreadable(path), path.open("rb") as file:
                has_known_format = file.read(len(_FORMAT_FRAME)) == _FORMAT_FRAME
                file.seek(len(_FORMAT_FRAME) + chunk_index * _FRAME_BYTES)
                chunk = next(iterate_frames(file.read(_FRAME_BYTES)), None)
        except FileNotFoundError as error:
            raise CorruptDataError(f"cannot read {path}: {error}") from error
        if chunk is None or not has_known_format:
            raise CorruptDataError(f"chunk {chunk_index} of {path} fails its checksum")
        return bytes(chunk)

    def read_chunks(self, snapshot: Snapshot) -> list[bytes]:
        return [self.read_chunk(snapshot, index) for index in range(snapshot.chunk_count)]

    def list_older_paths(self, snapshot: Snapshot) -> list[Path]:
        stem = self.get_path(snapshot.index).stem
        return [path for path in self._directory.glob("snapshot-*") if path.stem < stem]

    def get_path(self, index: int) -> Path:
        return self._directory / f"snapshot-{index:020d}.bin"
