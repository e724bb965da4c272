"""The encoding of a batch of blobs, shared by the wire and the pack files.

A batch is a count, one (digest, size, flags) entry per blob, then the blobs' bytes in order.
"""

import struct
from collections.abc import Sequence

from msgspec import Struct

from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import Reason, RefusedError

MAX_BLOB_BYTES = 64 * 2**20

# Gateways may serve the blob to anyone who knows its digest.
PUBLIC_FLAG = 1
# The blob is not a sample payload, and is written apart from those.
BULK_FLAG = 2

COUNT = struct.Struct("<I")
ENTRY = struct.Struct("<32sIB")


class Blob(Struct, gc=False):
    digest: bytes
    flags: int
    data: bytes | bytearray | memoryview

    def is_intact(self) -> bool:
        return compute_digest(self.data) == self.digest


def encode_entries(blobs: Sequence[Blob]) -> bytes:
    """Encode the part of a batch that precedes the blobs' bytes."""
    entries = [ENTRY.pack(blob.digest, len(blob.data), blob.flags) for blob in blobs]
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
    """Parse a batch into views of `data`. The digests are not checked."""
    offset = COUNT.size + decode_count(data) * ENTRY.size
    blobs = []
    if offset <= len(data):
        for digest, size, flags in ENTRY.iter_unpack(data[COUNT.size : offset]):
            blobs.append(Blob(digest, flags, data[offset : offset + size]))
            offset += size
    if offset != len(data):
        raise RefusedError(
            Reason.MALFORMED, f"batch has {len(data)} bytes; its entries describe {offset}"
        )
    return blobs
