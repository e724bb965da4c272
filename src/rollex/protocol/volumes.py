"""Volumes: blobs that each hold many consecutive archive pages. See journal/archive-volumes.md.

A volume is a table and then the pages. The table is a format byte and each page's digest and size,
so that one page can be read and verified without the others.
"""

import struct
from collections.abc import Sequence
from itertools import accumulate

from msgspec import Struct, msgpack

from rollex.protocol.blobs import DIGEST_BYTES, compute_digest
from rollex.protocol.errors import CorruptDataError

VOLUME_FORMAT = 1

_ENTRY = struct.Struct("<32sI")


class VolumePart(Struct, frozen=True):
    """A range of a volume and the digest of that range. It is a `StoredPayload`."""

    bundle_digest: bytes
    payload_offset: int
    payload_size: int
    payload_digest: bytes

    @property
    def blob_digest(self) -> bytes:
        return self.bundle_digest


class Volume(Struct, frozen=True, array_like=True, gc=False):
    first_page_index: int
    page_count: int
    digest: bytes
    table_digest: bytes

    @property
    def end_page_index(self) -> int:
        return self.first_page_index + self.page_count

    def locate_table(self) -> VolumePart:
        return VolumePart(self.digest, 0, 1 + self.page_count * _ENTRY.size, self.table_digest)

    def locate_pages(self, table: bytes) -> list[VolumePart]:
        if table[0] != VOLUME_FORMAT:
            raise CorruptDataError(f"a volume has format {table[0]}; expected {VOLUME_FORMAT}")
        entries = list(_ENTRY.iter_unpack(table[1:]))
        offsets = accumulate((size for _, size in entries), initial=len(table))
        return [
            VolumePart(self.digest, offset, size, digest)
            for (digest, size), offset in zip(entries, offsets, strict=False)
        ]


def encode_volume(pages: Sequence[bytes]) -> tuple[bytes, bytes]:
    """Return the blob, and the digest of its table."""
    entries = (_ENTRY.pack(compute_digest(page), len(page)) for page in pages)
    table = bytes([VOLUME_FORMAT]) + b"".join(entries)
    return b"".join([table, *pages]), compute_digest(table)


def encode_page_address(volume: Volume) -> bytes:
    """The address of a page that is not in a volume is its digest, which is shorter."""
    return msgpack.encode(volume)


def decode_page_address(address: bytes) -> Volume | None:
    """Return None if `address` is the digest of the page's own blob."""
    return None if len(address) == DIGEST_BYTES else msgpack.decode(address, type=Volume)
