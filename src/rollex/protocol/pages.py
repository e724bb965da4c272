"""Archive pages, which hold the records of terminal samples, and bundles of their payloads."""

from itertools import accumulate, pairwise
from typing import Any

import msgspec
import zstandard
from msgspec import msgpack, structs

from rollex.protocol.errors import CorruptDataError
from rollex.protocol.samples import Sample, SampleState

# Format 1 is a list of records. Format 2 is a list of compressed columns.
PAGE_FORMAT = 2
# Begins the replacement of a page that every store has lost, which decodes to no records.
_LOST_PAGE_PREFIX = b"\0lost page "
BUNDLE_FORMAT = 1
# The `seed` of a reduced record.
REDUCED_SEED = -1
# An archived record keeps this much of its commitment, to tell a retry from another submission.
COMMITMENT_PREFIX_BYTES = 4

# These columns change little from one sample to the next, and are stored as differences.
_DELTA_COLUMN_INDEXES = [
    Sample.__struct_fields__.index(name) for name in ("sample_id", "task_id", "leased_at_ms")
]
_STATE_INDEX, _BUNDLE_INDEX, _OFFSET_INDEX = map(
    Sample.__struct_fields__.index, ("state", "bundle_digest", "payload_offset")
)
_MAX_COLUMN_BYTES = 16 * 2**20


def encode_page(samples: list[Sample]) -> bytes:
    columns: list[Any] = list(zip(*map(structs.astuple, samples), strict=True))
    for index in _DELTA_COLUMN_INDEXES:
        columns[index] = [after - before for before, after in pairwise((0, *columns[index]))]
    compress = zstandard.ZstdCompressor().compress
    return bytes([PAGE_FORMAT]) + msgpack.encode([compress(msgpack.encode(c)) for c in columns])


def encode_lost_page(page_index: int) -> bytes:
    """`page_index` only gives each page a digest of its own."""
    return _LOST_PAGE_PREFIX + b"%d" % page_index


def decode_page(data: bytes) -> list[Sample]:
    if data[: len(_LOST_PAGE_PREFIX)] == _LOST_PAGE_PREFIX:
        return []
    try:
        if data[:1] == b"\1":
            return msgpack.decode(data[1:], type=list[Sample])
        _check_format(data, PAGE_FORMAT)
        columns = list(map(_decode_column, msgpack.decode(data[1:], type=list[bytes])))
        for index in _DELTA_COLUMN_INDEXES:
            columns[index] = list(accumulate(columns[index]))
        return msgspec.convert(list(zip(*columns, strict=True)), list[Sample])
    except (msgspec.MsgspecError, zstandard.ZstdError, ValueError, TypeError, IndexError) as error:
        raise CorruptDataError(f"an archive page does not parse: {error}") from error


def drop_payload_locations(data: bytes) -> bytes:
    """Rewrite a page whose payloads are deleted or merged. Ban evidence keeps its location."""
    if data[:1] != bytes([PAGE_FORMAT]):
        return data
    frames = msgpack.decode(data[1:], type=list[bytes])
    if len(frames) <= _OFFSET_INDEX:
        return data
    are_kept = [state == SampleState.EXCLUDED for state in _decode_column(frames[_STATE_INDEX])]
    for index, default in ((_BUNDLE_INDEX, b""), (_OFFSET_INDEX, 0)):
        pairs = zip(_decode_column(frames[index]), are_kept, strict=True)
        column = [value if is_kept else default for value, is_kept in pairs]
        frames[index] = zstandard.compress(msgpack.encode(column))
    return data[:1] + msgpack.encode(frames)


def reduce_record(sample: Sample) -> Sample:
    """Drop the fields that take most of a record's size, unless the sample may be ban evidence."""
    if sample.state is SampleState.EXCLUDED:
        return sample
    return structs.replace(
        sample,
        seed=REDUCED_SEED,
        leased_at_ms=0,
        payload_digest=b"",
        payload_size=0,
        bundle_digest=b"",
        payload_offset=0,
        noise_key=b"",
        encoded_components=b"",
    )


def encode_bundle(payloads: dict[int, bytes]) -> bytes:
    """`payloads` is keyed by sample ID."""
    return bytes([BUNDLE_FORMAT]) + msgpack.encode(payloads)


def decode_bundle(data: bytes) -> dict[int, bytes]:
    try:
        _check_format(data, BUNDLE_FORMAT)
        return msgpack.decode(memoryview(data)[1:], type=dict[int, bytes])
    except (msgspec.DecodeError, ValueError) as error:
        raise CorruptDataError(f"a bundle of payloads does not parse: {error}") from error


def _check_format(data: bytes, expected: int) -> None:
    if data[:1] != bytes([expected]):
        raise ValueError(f"its format is {data[:1].hex()}, not {expected:02x}")


def _decode_column(frame: bytes) -> list[Any]:
    if not 0 <= zstandard.frame_content_size(frame) <= _MAX_COLUMN_BYTES:
        raise ValueError(f"a column states no size of at most {_MAX_COLUMN_BYTES} bytes")
    return msgpack.decode(zstandard.decompress(frame), type=list[Any])
