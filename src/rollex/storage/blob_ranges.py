"""The encoding of a read of byte ranges of blobs.

A request is a byte that is 1 if the store must test each blob's checksum, then one (digest, offset,
size) entry per range. A reply is one `RangeStatus` per range, then the bytes of those found.
"""

import struct
from collections.abc import Iterable
from enum import IntEnum

from rollex.protocol.errors import Reason, RefusedError
from rollex.storage.blob_batch import MAX_BLOB_BYTES

MAX_RANGES_PER_READ = 1024

# A blob's digest, an offset in the blob, and a size.
BlobRange = tuple[bytes, int, int]

_ENTRY = struct.Struct("<32sII")


class RangeStatus(IntEnum):
    FOUND = 0
    ABSENT = 1
    # The disk failed to read the blob. It may be intact, so it must not be taken for absent.
    UNREADABLE = 2


def encode_range_request(ranges: Iterable[BlobRange], *, tests_checksums: bool) -> bytes:
    return bytes([tests_checksums]) + b"".join([_ENTRY.pack(*each) for each in ranges])


def decode_range_request(data: memoryview) -> tuple[list[BlobRange], bool]:
    """Return the ranges, and whether to test the checksums."""
    range_count, excess_bytes = divmod(len(data) - 1, _ENTRY.size)
    if excess_bytes or not 0 <= range_count <= MAX_RANGES_PER_READ:
        raise RefusedError(
            Reason.MALFORMED,
            f"request has {len(data)} bytes; expected up to {MAX_RANGES_PER_READ} ranges",
        )
    ranges: list[BlobRange] = list(_ENTRY.iter_unpack(data[1:]))
    if (byte_count := sum([size for _, _, size in ranges])) > MAX_BLOB_BYTES:
        raise RefusedError(
            Reason.OVERSIZED, f"ranges have {byte_count} bytes; the limit is {MAX_BLOB_BYTES}"
        )
    return ranges, bool(data[0])
