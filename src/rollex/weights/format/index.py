"""The index of a stored file: its size and the digest of each chunk."""

import math
import struct
from typing import Annotated

import msgspec
from blake3 import blake3

from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import CorruptDataError

INDEX_FORMAT = 1
DIGEST_BYTES = 32
# Peers pass on a piece only when it is whole, so each hop costs this fraction of a delta's time.
DELTA_PIECE_COUNT = 32
# A home uplink sends this much in a few seconds. Larger pieces are often sent twice.
_MAX_PIECE_BYTES = 2 * 1024 * 1024
SMALL_CHUNK_BYTES = 64 * 1024
MAX_CHUNK_BYTES = 4 * 1024 * 1024
# Chunks grow beyond that to keep a file within this many blobs.
TARGET_CHUNK_COUNT = 512
MAX_INDEX_BYTES = 8 * 1024 * 1024


class FileIndex(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """All chunks but the last have `chunk_size` bytes. `digests` holds 32 bytes per chunk."""

    format: int
    size: Annotated[int, msgspec.Meta(ge=0)]
    chunk_size: Annotated[int, msgspec.Meta(ge=1, le=MAX_CHUNK_BYTES)]
    digests: bytes

    @property
    def chunk_count(self) -> int:
        return len(self.digests) // DIGEST_BYTES

    def get_digest(self, chunk_index: int) -> bytes:
        return self.digests[chunk_index * DIGEST_BYTES : (chunk_index + 1) * DIGEST_BYTES]

    def list_digests(self, chunks: range) -> tuple[bytes, ...]:
        layout = f"{DIGEST_BYTES}s" * len(chunks)
        return struct.unpack_from(layout, self.digests, chunks.start * DIGEST_BYTES)

    def get_offset(self, chunk_index: int) -> int:
        """Return where a chunk starts, or the file's size for `chunk_count`."""
        return min(chunk_index * self.chunk_size, self.size)

    def count_bytes(self, chunks: range) -> int:
        return self.get_offset(chunks.stop) - self.get_offset(chunks.start)

    def count_chunks(self, byte_count: int) -> int:
        return -(-byte_count // self.chunk_size)

    def get_piece(self, piece_index: int, piece_count: int) -> range:
        return range(
            self.chunk_count * piece_index // piece_count,
            self.chunk_count * (piece_index + 1) // piece_count,
        )

    def find_valid(self, chunks: range, data: bytearray | memoryview) -> range:
        """Return the longest prefix of `chunks` whose bytes in `data` match their digests."""
        size, view = self.chunk_size, memoryview(data)
        digests = [blake3(view[at : at + size]).digest() for at in range(0, len(view), size)]
        expected = self.list_digests(chunks)
        if tuple(digests) == expected:
            return chunks
        return chunks[: list(map(bytes.__eq__, digests, expected)).index(False)]

    def split_chunks(self, chunks: range, max_bytes: int) -> list[range]:
        """Split `chunks` into runs of at most `max_bytes`, or of one chunk if that is larger."""
        run_length = max(1, max_bytes // self.chunk_size)
        return [chunks[start : start + run_length] for start in range(0, len(chunks), run_length)]


def choose_chunk_size(file_size: int, byte_scale: float = 1.0) -> int:
    """Return the chunk size of a file in which each byte stands for 1 / `byte_scale` bytes."""
    chunk_size = SMALL_CHUNK_BYTES
    while chunk_size < MAX_CHUNK_BYTES and file_size > chunk_size * byte_scale * TARGET_CHUNK_COUNT:
        chunk_size *= 2
    chunk_count = math.ceil(file_size / (chunk_size * byte_scale))
    # The longest piece sets the pace, so all should have the same number of chunks.
    if chunk_count > DELTA_PIECE_COUNT // 2:
        chunk_count += -chunk_count % DELTA_PIECE_COUNT
    return max(1, math.ceil(file_size / max(1, chunk_count)))


def choose_min_piece_count(delta_size: int, byte_scale: float = 1.0) -> int:
    """Return a power of two, which divides the chunks evenly more often than any other number."""
    return 1 << int(delta_size / byte_scale / _MAX_PIECE_BYTES).bit_length()


def decode_index(data: bytes, index_digest: bytes) -> FileIndex:
    """Parse untrusted bytes, which must hash to `index_digest`."""
    name = f"index {index_digest.hex()}"
    if compute_digest(data) != index_digest:
        raise CorruptDataError(f"{name} does not match its digest")
    try:
        index = msgspec.msgpack.decode(data, type=FileIndex)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptDataError(f"{name} does not parse: {error}") from error
    if index.format != INDEX_FORMAT:
        raise CorruptDataError(f"{name} has format {index.format}; expected {INDEX_FORMAT}")
    expected_bytes = index.count_chunks(index.size) * DIGEST_BYTES
    if len(index.digests) != expected_bytes:
        raise CorruptDataError(
            f"{name} has {len(index.digests)} bytes of digests; expected {expected_bytes}"
        )
    return index


def encode_index(index: FileIndex) -> bytes:
    return msgspec.msgpack.encode(index)
