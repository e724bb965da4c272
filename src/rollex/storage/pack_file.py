"""One pack file: a sequence of records, each a batch of blobs written with one fsync.

A record is a magic number with the format version, a checksum of the batch's entries, and the
batch. It starts on a block boundary, so a torn write cannot damage an earlier record and a scan
can find the next record after a damaged one.

The entries' checksum is keyed by the file's name, which is random. So neither the leftover
content of a recycled file nor a payload that imitates a record is taken for one.
"""

import contextlib
import os
import re
import secrets
from collections.abc import Sequence
from pathlib import Path

from blake3 import blake3
from crc32c import crc32c
from msgspec import Struct

from rollex.protocol.errors import RollexError
from rollex.storage.blob_batch import COUNT, ENTRY, Blob, encode_entries
from rollex.storage.disk import Disk
from rollex.storage.missing_files import check_file_linked
from rollex.storage.page_cache import MAX_CACHED_READ_BYTES, PageCacheReader
from rollex.storage.unreadable_files import list_optional_directory, report_unreadable
from rollex.transport.frames import allocate_buffer

PACK_FORMAT = 2
BLOCK_BYTES = 4096

_MAGIC = b"RXP" + bytes([PACK_FORMAT])
_CHECKSUM_BYTES = 16
_PREFIX_BYTES = len(_MAGIC) + _CHECKSUM_BYTES
_NAME_PATTERN = re.compile(r"(\d{12})-[0-9a-f]{32}\.pack(\d+)")


class Location(Struct, gc=False):
    pack: "Pack"
    offset: int
    size: int
    checksum: int
    flags: int

    def read_blob(self, digest: bytes) -> Blob | None:
        """Return the blob, or None if it is corrupt. Blocks on the disk, and raises OSError."""
        return self._verify_blob(digest, self.pack.read_range(self.size, self.offset))

    def read_cached_blob(self, digest: bytes, cache: PageCacheReader) -> Blob | None:
        """Like `read_blob`, but return None rather than raise an error or wait for the disk."""
        if self.size > MAX_CACHED_READ_BYTES:
            return None
        data = allocate_buffer(self.size)
        is_read = cache.read_into(self.pack.descriptor, data, self.offset)
        return self._verify_blob(digest, data) if is_read else None

    def _verify_blob(self, digest: bytes, data: bytes | memoryview) -> Blob | None:
        blob = Blob(digest, self.checksum, self.flags, data)
        return blob if blob.is_intact() else None


class Scan(Struct):
    """The digest and location of each blob that was found in a pack."""

    copies: list[tuple[bytes, Location]] = []
    # If set, the pack may hold more blobs.
    error: OSError | None = None


def create_pack_name(sequence_number: int) -> str:
    return f"{sequence_number:012}-{secrets.token_hex(16)}.pack{PACK_FORMAT}"


def find_pack_paths(directory: Path) -> list[tuple[int, Path]]:
    """Return the sequence number and path of each pack in `directory`, oldest first."""
    packs = []
    for path in list_optional_directory(directory):
        if match := _NAME_PATTERN.fullmatch(path.name):
            if int(match[2]) != PACK_FORMAT:
                raise RollexError(f"{path} has pack format {match[2]}; expected {PACK_FORMAT}")
            packs.append((int(match[1]), path))
    return sorted(packs)


def read_pack_sizes(directory: Path) -> dict[int, int]:
    """Return the size of each pack's file, by `Pack.key`."""
    sizes: dict[int, int] = {}
    for _, path in find_pack_paths(directory):
        with contextlib.suppress(FileNotFoundError), report_unreadable(path):
            sizes[_compute_key(path)] = path.stat().st_size
    return sizes


def _compute_key(path: Path) -> int:
    """Return the sequence number, and a few bits that differ if that number is used again."""
    return int(path.name.partition("-")[0]) << 16 | crc32c(path.name.encode()) & 0xFFFF


class Pack:
    """An open pack file. Its methods block; the counters belong to the event loop."""

    def __init__(self, disk: Disk, path: Path) -> None:
        self.path = path
        self.key = _compute_key(path)
        self.descriptor = disk.open_file(path)
        # A recycled file is larger than its records.
        self.file_bytes = os.fstat(self.descriptor).st_size
        self.end_offset = 0
        # Every digest ever indexed in this pack, and the count and size of those that still are.
        # Unlike a list, a dict of bytes is not visited by the cyclic garbage collector.
        self.digests: dict[bytes, None] = {}
        self.indexed_count = 0
        self.indexed_bytes = 0
        # Reads and the writing queue. A pack is neither deleted nor recycled while it has users.
        self.user_count = 0
        self._disk = disk
        self._checksum_key = blake3(path.name.encode()).digest()

    def count_needed_bytes(self) -> int:
        """Return the size that the indexed blobs would have after compaction."""
        return self.indexed_bytes + self.indexed_count * ENTRY.size

    def append_record(self, blobs: Sequence[Blob]) -> list[Location]:
        """Durably append `blobs`. After an OSError nothing more may be appended."""
        entries = encode_entries(blobs)
        offset = self.end_offset + _PREFIX_BYTES + len(entries)
        locations = []
        for blob in blobs:
            locations.append(Location(self, offset, len(blob.data), blob.checksum, blob.flags))
            offset += len(blob.data)
        padding = bytes(-offset % BLOCK_BYTES)
        prefix = _MAGIC + self._compute_checksum(entries)
        parts = [prefix, entries, *[blob.data for blob in blobs], padding]
        try:
            self._disk.write_durably(self.descriptor, parts, self.end_offset)
            check_file_linked(self.descriptor, self.path)
        except OSError:
            # The page cache may hold bytes that the disk does not. A restart must not find them.
            with contextlib.suppress(OSError):
                self._disk.truncate_file(self.descriptor, self.end_offset)
                self.file_bytes = self.end_offset
            raise
        self.end_offset = offset + len(padding)
        self.file_bytes = max(self.file_bytes, self.end_offset)
        return locations

    def read_range(self, size: int, offset: int) -> bytes:
        """Return fewer than `size` bytes only at the end of the file."""
        data = b""
        # A read that reaches a bad sector is only short. The next one raises the error.
        while len(data) < size and (
            part := os.pread(self.descriptor, size - len(data), offset + len(data))
        ):
            data += part
        return data

    def scan_records(self) -> Scan:
        """List the blobs of every record with intact entries. The blobs are not verified."""
        scan = Scan()
        offset = 0
        # A failed read may take seconds, so each one in a row skips twice as far.
        skip_bytes = BLOCK_BYTES
        while offset < self.file_bytes:
            try:
                entries = self._read_entries(offset)
            except OSError as error:
                scan.error = error.with_traceback(None)
                offset += skip_bytes
                skip_bytes *= 2
                continue
            skip_bytes = BLOCK_BYTES
            if entries is None:
                offset += BLOCK_BYTES
                continue
            offset += _PREFIX_BYTES + len(entries)
            for digest, size, checksum, flags in ENTRY.iter_unpack(entries[COUNT.size :]):
                scan.copies.append((digest, Location(self, offset, size, checksum, flags)))
                offset += size
            offset += -offset % BLOCK_BYTES
        return scan

    def _read_entries(self, offset: int) -> bytes | None:
        header = self.read_range(_PREFIX_BYTES + COUNT.size, offset)
        if len(header) < _PREFIX_BYTES + COUNT.size or not header.startswith(_MAGIC):
            return None
        size = COUNT.size + COUNT.unpack_from(header, _PREFIX_BYTES)[0] * ENTRY.size
        if offset + size > self.file_bytes:
            return None
        entries = self.read_range(size, offset + _PREFIX_BYTES)
        is_intact = self._compute_checksum(entries) == header[len(_MAGIC) : _PREFIX_BYTES]
        return entries if is_intact else None

    def _compute_checksum(self, entries: bytes) -> bytes:
        return blake3(entries, key=self._checksum_key).digest(_CHECKSUM_BYTES)
