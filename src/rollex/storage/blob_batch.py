"""The encoding of a batch of blobs, shared by the wire and the pack files.

A batch is a count, one (digest, size, checksum, flags) entry per blob, then the blobs' bytes.

The writer computes the CRC32C checksum, and stores test it on every write and read. Only readers
recompute the digest, which takes ten times as long (journal/intake-throughput.md).
"""

import struct
from collections.abc import Sequence

from crc32c import crc32c
from msgspec import Struct

from rollex.protocol.errors import Reason, RefusedError

MAX_BLOB_BYTES = 64 * 2**20
# Bounds the size of a reply, and the time that one read blocks the event loop.
MAX_READ_BYTES = 512 * 2**10

# Gateways may serve the blob to anyone who knows its digest.
PUBLIC_FLAG = 1
# The blob is not a sample payload, and is written apart from those.
BULK_FLAG = 2

COUNT = struct.Struct("<I")
ENTRY = struct.Struct("<32sIIB")


class Blob(Struct, gc=False):
    digest: bytes
    checksum: int
    flags: int
    data: bytes | bytearray | memoryview

    def is_intact(self) -> bool:
        return crc32c(self.data) == self.checksum


def create_blob(digest: bytes, flags: int, data: bytes | bytearray | memoryview) -> Blob:
    return Blob(digest, crc32c(data), flags, data)


def encode_entries(blobs: Sequence[Blob]) -> bytes:
    """Encode the part of a batch that precedes the blobs' bytes."""
    entries = [ENTRY.pack(blob.digest, len(blob.data), blob.checksum, blob.flags) for blob in blobs]
    return COUNT.pack(len(blobs)) + b"".join(entries)


def encode_batch(blobs: Sequence[Blob]) -> list[bytes | bytearray | memoryview]:
    """Return the parts whose concatenation is the batch, without copying the blobs."""
    return [encode_entries(blobs), *[blob.data for blob in blobs]]


def decode_count(data: memoryview) -> int:
    if len(data) < COUNT.size:
        raise RefusedError(Reason.MALFORMED, f"{len(data)} bytes are too few for a count")
    count: int = COUNT.unpack_from(data)[0]
    return count


def decode_batch(data: memoryview) -> list[Blob]:
    """Parse a batch into views of `data`. The checksums are not tested."""
    offset = COUNT.size + decode_count(data) * ENTRY.size
    blobs = []
    if offset <= len(data):
        for digest, size, checksum, flags in ENTRY.iter_unpack(data[COUNT.size : offset]):
            blobs.append(Blob(digest, checksum, flags, data[offset : offset + size]))
            offset += size
    if offset != len(data):
        raise RefusedError(
            Reason.MALFORMED, f"batch has {len(data)} bytes; its entries describe {offset}"
        )
    return blobs
