"""What a backend of the int8 engine implements. `reference.py` defines every result."""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from rollex.policies.int8.architecture import Architecture
from rollex.protocol.manifests import Weights

# Positions per page of the attention cache. Results depend on it.
PAGE_SIZE = 64


class Step(NamedTuple):
    """One forward pass. A row is one token, so prefill and decode differ only in row counts.

    Sequence `i` has the rows `row_starts[i]:row_starts[i + 1]`, at consecutive positions. Position
    `p` of it is cached in page `page_tables[i, p // PAGE_SIZE]`, which holds its earlier positions
    and arbitrary values after them. Unused entries of a table are valid page indices.
    """

    token_ids: NDArray[np.int32]
    positions: NDArray[np.int32]
    row_starts: NDArray[np.int32]
    page_tables: NDArray[np.int32]
    # The rows that yield a token, in ascending order. There may be none.
    output_rows: NDArray[np.int32]


class Draws(NamedTuple):
    """The sampler's parameters for each of a step's `output_rows`: see `sampling.create_draws`."""

    noise_keys: NDArray[np.uint64]
    logit_scales: NDArray[np.float32]
    top_ps: NDArray[np.float64]


class Chunk(NamedTuple):
    """Tokens of one sequence from `start_position` on. The last `output_count` yield a token."""

    token_ids: Sequence[int] | NDArray[np.integer]
    start_position: int
    pages: Sequence[int]
    output_count: int


class Backend(Protocol):
    """Its constructor takes an `Architecture`, a page count and keywords of its own."""

    def load_weights(self, weights: Weights) -> None:
        """Use `weights` from the next step on, and keep the cache.

        `weights.buffer` may be used without a copy. It is overwritten only between the last step
        on this version and the next call of this method.
        """

    def compute_step(self, step: Step, draws: Draws) -> NDArray[np.int64]:
        """Cache the rows, and return [token ID, its weight, total weight] for each output row."""

    def compute_logits(self, step: Step) -> NDArray[np.float32]:
        """Cache the rows, and return the logits [output row, token]. It need not be fast."""


def create_step(chunks: Sequence[Chunk]) -> Step:
    """Join at least one chunk, each with at least one token and of another sequence."""
    counts = np.array([len(chunk.token_ids) for chunk in chunks], np.int32)
    row_starts = np.concatenate([[0], counts.cumsum()]).astype(np.int32)
    page_tables = np.zeros((len(chunks), max(len(chunk.pages) for chunk in chunks)), np.int32)
    token_ids = np.empty(row_starts[-1], np.int32)
    for table, start, chunk in zip(page_tables, row_starts.tolist(), chunks, strict=False):
        table[: len(chunk.pages)] = chunk.pages
        token_ids[start : start + len(chunk.token_ids)] = chunk.token_ids
    rows = np.arange(len(token_ids), dtype=np.int32)
    offsets = np.array([chunk.start_position for chunk in chunks], np.int32) - row_starts[:-1]
    output_starts = row_starts[1:] - [chunk.output_count for chunk in chunks]
    output_rows = rows[rows >= output_starts.repeat(counts)]
    return Step(token_ids, rows + offsets.repeat(counts), row_starts, page_tables, output_rows)


def count_page_bytes(architecture: Architecture) -> int:
    """Return the size of one page over all layers: int8 keys and values, with float32 scales."""
    head_bytes = 2 * (architecture.head_size + 4)
    return architecture.layer_count * architecture.kv_head_count * PAGE_SIZE * head_bytes
