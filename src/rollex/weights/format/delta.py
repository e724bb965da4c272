"""Lossless deltas between two safetensors files.

The target is cut into blocks of one element width. A block stores the gaps between its changed
elements and the integer differences of their bit patterns, each entropy-coded by itself. Blocks
are independent, so both directions run on several cores in bounded memory.
"""

import contextlib
import struct
import threading
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Annotated, Any, Literal, NamedTuple

import msgspec
import numpy as np
import zstandard
from blake3 import blake3
from numpy.typing import NDArray

from rollex.protocol.errors import CorruptDataError
from rollex.protocol.limits import Natural
from rollex.weights.format.tensors import list_tensors
from rollex.weights.parallel import MAX_THREAD_COUNT, Buffer, choose_thread_count, map_in_order

MAX_BLOCK_BYTES = 4 * 1024 * 1024
_MAGIC = b"RXD\x02"
# Up to release 0.6.0, no block had `low_gaps`.
_READABLE_MAGICS = (b"RXD\x01", _MAGIC)
_LENGTH = struct.Struct("<I")
# This gap byte skips 255 elements without changing one. Gaps between random positions are
# memoryless, so splitting long ones costs no entropy.
_GAP_ESCAPE = 255
# Huffman coding spends a bit on each escape, however likely it is. So from this mean gap on, a
# gap's low byte, which is then almost uniform, is stored apart (journal/long-lived-bases.md).
_MIN_SPLIT_GAP = 400
# With fewer bytes of gaps, a block's NumPy calls are shorter than a handover of the GIL, so its
# changes are applied by one thread at a time (journal/weight-deltas.md).
_MIN_PARALLEL_GAP_BYTES = 64 * 1024
# A patch holds the decoded changes of a block up to this share, which bounds its memory.
_MAX_PREPARED_SHARE = 1 / 64
# The streams have no repeats to find, and spurious matches cost more than Huffman-coded
# literals, so the match finder is as weak as zstd allows. It still finds runs.
_ZSTD_PARAMETERS = zstandard.ZstdCompressionParameters(
    format=zstandard.FORMAT_ZSTD1_MAGICLESS,
    strategy=zstandard.STRATEGY_FAST,
    window_log=17,
    hash_log=6,
    min_match=7,
    target_length=0,
    write_content_size=False,
)


class _Block(msgspec.Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    """`size` target bytes, coded against those at `base_offset`, or against zeros if None."""

    size: Annotated[int, msgspec.Meta(ge=1, le=MAX_BLOCK_BYTES)]
    element_width: Literal[1, 2, 4, 8]
    base_offset: Natural | None
    gaps: memoryview
    # The zigzag-coded differences, one stream per byte, least significant first. Trailing
    # streams that hold only zeros are omitted.
    difference_planes: list[memoryview]
    # If present, the low byte of each gap, uncompressed. `gaps` then counts in units of 256.
    low_gaps: memoryview | None = None


class _Span(NamedTuple):
    offset: int
    size: int
    element_width: int
    base_offset: int | None


_block_decoder = msgspec.msgpack.Decoder(_Block)


def encode_delta(
    base: Buffer, target: Buffer, max_thread_count: int = MAX_THREAD_COUNT
) -> Iterator[bytes]:
    """Yield the parts of a delta that turns `base` into `target`."""
    yield _MAGIC
    spans = _align_spans(base, target)
    yield from map_in_order(
        partial(_encode_block, base, target), spans, len(target), max_thread_count
    )


class Patch(NamedTuple):
    """`write_changes` turns the buffer that it was prepared for into one with `weights_hash`."""

    weights_hash: bytes
    write_changes: Callable[[], None]


class Delta:
    """A parsed delta. Its blocks stay compressed in the buffer until they are applied.

    If it `is_reversed`, it turns the target into the base, provided that it `keeps_layout`.
    """

    def __init__(self, buffer: Buffer, *, is_reversed: bool = False) -> None:
        self.is_reversed = is_reversed
        self._sparse_lock = threading.Lock()
        view = memoryview(buffer)
        if view[: len(_MAGIC)] not in _READABLE_MAGICS:
            raise CorruptDataError(f"delta starts with {bytes(view[:4])!r}; expected {_MAGIC!r}")
        self.target_size = 0
        self._blocks: list[tuple[int, _Block]] = []
        position = len(_MAGIC)
        while position < len(view):
            try:
                start = position + _LENGTH.size
                position = start + _LENGTH.unpack_from(view, position)[0]
                block = _block_decoder.decode(view[start:position])
            except (struct.error, msgspec.DecodeError, UnicodeDecodeError) as error:
                raise CorruptDataError(f"delta does not parse at byte {start}: {error}") from error
            self._blocks.append((self.target_size, block))
            self.target_size += block.size
        if not self._blocks:
            raise CorruptDataError("delta has no blocks")

    def keeps_layout(self, base: Buffer) -> bool:
        """Return whether every element has the same offset in `base` as in the target."""
        return len(base) == self.target_size and all(
            block.base_offset == offset for offset, block in self._blocks
        )

    def apply(self, base: Buffer, target: Buffer) -> None:
        """Fill `target`, which has `target_size` bytes. It may be `base` if that `keeps_layout`."""

        def apply_block(item: tuple[int, _Block]) -> None:
            offset, block = item
            self._decode_block(base, offset, block, memoryview(target)[offset:])

        list(map_in_order(apply_block, self._blocks, self.target_size))

    def prepare_patch(self, buffer: Buffer) -> Patch:
        """Do all the work of `apply(buffer, buffer)` that needs only to read `buffer`."""

        def prepare_block(item: tuple[int, _Block]) -> tuple[Buffer, Callable[[], object]]:
            offset, block = item
            content, view = np.empty(block.size, np.uint8).data, memoryview(buffer)[offset:]
            elements, positions = self._decode_block(buffer, offset, block, content)
            if len(positions) > _MAX_PREPARED_SHARE * len(elements):
                return content, partial(self._decode_block, buffer, offset, block, view)
            target = _view_elements(view, 0, block.size, block.element_width)
            return content, partial(target.put, positions.astype(np.int32), elements[positions])

        hasher, writes = blake3(max_threads=choose_thread_count(self.target_size)), []
        for content, write in map_in_order(prepare_block, self._blocks, self.target_size):
            hasher.update(content)
            writes.append(write)
        return Patch(hasher.digest(), partial(_run_writes, writes, self.target_size))

    def iterate_changed_offsets(self) -> Iterator[NDArray[np.intp]]:
        """Yield for each block the ascending offsets of all bytes of its changed elements."""

        def decode_offsets(item: tuple[int, _Block]) -> NDArray[np.intp]:
            offset, block = item
            width = block.element_width
            with _report_invalid_block(offset):
                positions = _decode_positions(block, _create_decompressor(block.size // width))
            return (positions[:, None] * width + np.arange(offset, offset + width)).ravel()

        return map(decode_offsets, self._blocks)

    def _revert_block(self, block_index: int, content: Buffer) -> None:
        """Turn `content`, a copy of one block of the target, into the base's."""
        offset, block = self._blocks[block_index]
        with _report_invalid_block(offset):
            elements = _view_elements(content, 0, block.size, block.element_width)
            positions, differences = _decode_changes(block, elements)
            elements[positions] -= differences

    def _decode_block(
        self, base: Buffer, offset: int, block: _Block, output: Buffer
    ) -> tuple[NDArray[Any], NDArray[np.intp]]:
        """Write the block to the start of `output`. Return its elements and changed positions."""
        is_sparse = len(block.gaps) < _MIN_PARALLEL_GAP_BYTES
        with _report_invalid_block(offset):
            elements = _copy_block(base, block, output)
            with self._sparse_lock if is_sparse else contextlib.nullcontext():
                positions, differences = _decode_changes(block, elements)
                elements[positions] += -differences if self.is_reversed else differences
        return elements, positions


def can_revert(target: Buffer, deltas: Sequence[Delta]) -> bool:
    """Return whether `deltas` all keep the layout of `target`, and have the same blocks."""
    offsets = {tuple(offset for offset, _ in delta._blocks) for delta in deltas}
    return len(offsets) == 1 and all(delta.keeps_layout(target) for delta in deltas)


def iterate_base_blocks(target: Buffer, deltas: Sequence[Delta]) -> Iterator[memoryview]:
    """Yield the file that `deltas`, for which `can_revert` holds, have turned into `target`."""
    revert = partial(_revert_deltas, target, deltas)
    return map_in_order(revert, range(len(deltas[0]._blocks)), len(target))


def merge_deltas(
    target: Buffer, deltas: Sequence[Delta], max_thread_count: int
) -> Iterator[tuple[bytes, memoryview]]:
    """Yield each part of one delta that equals `deltas`, with the part of the base that it codes.

    It needs no copy of the base. `can_revert` must hold.
    """
    blocks = deltas[0]._blocks

    def merge_block(block_index: int) -> tuple[bytes, memoryview]:
        (offset, block), base = blocks[block_index], _revert_deltas(target, deltas, block_index)
        span = _Span(offset, block.size, block.element_width, offset)
        old = _view_elements(base, 0, span.size, span.element_width)
        return _encode_changes(old, target, span), base

    yield _MAGIC, memoryview(b"")
    yield from map_in_order(merge_block, range(len(blocks)), len(target), max_thread_count)


def _revert_deltas(target: Buffer, deltas: Sequence[Delta], block_index: int) -> memoryview:
    offset, block = deltas[0]._blocks[block_index]
    content = _view_elements(target, offset, block.size, 1).copy().data
    for delta in reversed(deltas):
        delta._revert_block(block_index, content)
    return content


@contextlib.contextmanager
def _report_invalid_block(offset: int) -> Iterator[None]:
    try:
        yield
    except (zstandard.ZstdError, ValueError, IndexError, OverflowError) as error:
        raise CorruptDataError(f"delta block at {offset} is invalid: {error}") from error


def _run_writes(writes: list[Callable[[], object]], byte_count: int) -> None:
    """Each thread takes one long task, because a single write is as short as its dispatch."""
    thread_count = choose_thread_count(byte_count)
    tasks = [writes[index::thread_count] for index in range(thread_count)]

    def run_task(task: list[Callable[[], object]]) -> None:
        # The result of a write has 8 bytes for each change, so none may be kept.
        for write in task:
            write()

    list(map_in_order(run_task, tasks, byte_count))


def _align_spans(base: Buffer, target: Buffer) -> list[_Span]:
    """Pair tensors by name, join neighbours that can share a block, and cut them into blocks."""
    base_tensors = {tensor.name: tensor for tensor in list_tensors(base)}
    spans: list[_Span] = []
    for tensor in list_tensors(target):
        old = base_tensors.get(tensor.name)
        base_offset = old.offset if old is not None and old.size == tensor.size else None
        span = _Span(tensor.offset, tensor.size, tensor.element_width, base_offset)
        if spans and span == _slice_span(spans[-1], spans[-1].size, span.size):
            spans[-1] = spans[-1]._replace(size=spans[-1].size + span.size)
        else:
            spans.append(span)
    return [
        _slice_span(span, start, min(MAX_BLOCK_BYTES, span.size - start))
        for span in spans
        for start in range(0, span.size, MAX_BLOCK_BYTES)
    ]


def _slice_span(span: _Span, start: int, size: int) -> _Span:
    base_offset = None if span.base_offset is None else span.base_offset + start
    return _Span(span.offset + start, size, span.element_width, base_offset)


def _view_elements(buffer: Buffer, offset: int | None, size: int, width: int) -> NDArray[Any]:
    if offset is None:
        return np.zeros(size // width, f"<u{width}")
    return np.frombuffer(buffer, f"<u{width}", size // width, offset)


def _encode_block(base: Buffer, target: Buffer, span: _Span) -> bytes:
    old = _view_elements(base, span.base_offset, span.size, span.element_width)
    return _encode_changes(old, target, span)


def _encode_changes(old: NDArray[Any], target: Buffer, span: _Span) -> bytes:
    width = span.element_width
    new = _view_elements(target, span.offset, span.size, width)
    positions = np.flatnonzero(old != new)
    differences = (new[positions] - old[positions]).view(f"<i{width}")
    zigzag = (differences << 1) ^ (differences >> (8 * width - 1))
    planes = list(zigzag.view(np.uint8).reshape(-1, width).T)
    while planes and not planes[-1].any():
        planes.pop()

    gap_sizes, low_gaps = np.diff(positions, prepend=-1).astype(np.int32) - 1, []
    if 0 < len(positions) * _MIN_SPLIT_GAP <= len(new):
        gap_sizes, low_gaps = gap_sizes >> 8, [gap_sizes.astype(np.uint8).data]
    compressor = zstandard.ZstdCompressor(compression_params=_ZSTD_PARAMETERS)
    gaps, *difference_planes = (
        memoryview(compressor.compress(stream.tobytes()))
        for stream in (_encode_gaps(gap_sizes), *planes)
    )
    fields = (span.size, width, span.base_offset, gaps, difference_planes, *low_gaps)
    encoded = msgspec.msgpack.encode(fields)
    return _LENGTH.pack(len(encoded)) + encoded


def _copy_block(base: Buffer, block: _Block, output: Buffer) -> NDArray[Any]:
    width = block.element_width
    if block.size % width:
        raise ValueError(f"size {block.size} is not a multiple of element_width {width}")
    elements = _view_elements(output, 0, block.size, width)
    elements[:] = _view_elements(base, block.base_offset, block.size, width)
    return elements


def _create_decompressor(element_count: int) -> Callable[[memoryview], NDArray[np.uint8]]:
    """No stream has more bytes than its block has elements."""
    open_reader = zstandard.ZstdDecompressor(format=zstandard.FORMAT_ZSTD1_MAGICLESS).stream_reader
    return lambda stream: np.frombuffer(open_reader(stream).read(element_count), np.uint8)


def _decode_positions(
    block: _Block, decompress: Callable[[memoryview], NDArray[np.uint8]]
) -> NDArray[np.intp]:
    positions = _decode_gaps(decompress(block.gaps))
    if block.low_gaps is not None:
        indexes, low_gaps = np.arange(len(positions)), np.frombuffer(block.low_gaps, np.uint8)
        positions = ((positions - indexes) << 8) + np.cumsum(low_gaps, dtype=np.intp) + indexes
    return positions


def _decode_changes(block: _Block, elements: NDArray[Any]) -> tuple[NDArray[np.intp], NDArray[Any]]:
    decompress = _create_decompressor(len(elements))
    positions = _decode_positions(block, decompress)
    planes = np.zeros((len(positions), block.element_width), np.uint8)
    for plane_index, stream in enumerate(block.difference_planes):
        planes[:, plane_index] = decompress(stream)
    zigzag = planes.view(elements.dtype).ravel()
    return positions, (zigzag >> 1) ^ -(zigzag & 1)


def _encode_gaps(gaps: NDArray[np.int32]) -> NDArray[np.uint8]:
    escape_counts = gaps // _GAP_ESCAPE
    code_ends = np.cumsum(escape_counts + 1)
    codes = np.full(len(gaps) + escape_counts.sum(), _GAP_ESCAPE, np.uint8)
    codes[code_ends - 1] = gaps - escape_counts * _GAP_ESCAPE
    return codes


def _decode_gaps(codes: NDArray[np.uint8]) -> NDArray[np.intp]:
    is_change = codes != _GAP_ESCAPE
    ends = np.cumsum(codes + is_change, dtype=np.intp)
    return np.compress(is_change, ends) - 1
