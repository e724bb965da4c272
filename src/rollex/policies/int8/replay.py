"""Audits by prefill: the reported tokens are the inputs, and every output must equal the report."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from rollex.policies.int8.backend import Chunk
from rollex.policies.int8.engine import Int8Engine, Pages, count_pages
from rollex.policies.int8.sampling import create_draws
from rollex.policies.interface import Agreement, Comparison, GenerationRequest
from rollex.policies.text import TextPolicy
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Generation


class Int8Replay:
    """`comparison` is that of the tokens so far."""

    def __init__(
        self, engine: Int8Engine, text: TextPolicy, request: GenerationRequest, reported: Generation
    ) -> None:
        self._engine = engine
        self._reported = reported
        self.sampling = request.sampling
        prompt_ids, _ = text.encode_request(request)
        token_ids, sampled_indexes = reported.merge_observations()
        self._input_ids = np.concatenate([prompt_ids, token_ids[:-1]])
        # For each sampled token, the number of input rows up to the one that yields it.
        self._row_counts = sampled_indexes + len(prompt_ids)
        # A chunk's output rows are its last ones, so none goes on past the end of a turn.
        self._turn_ends = [each.position for each in reported.observations]
        self._turn_ends.append(len(reported.token_ids))
        self._compared_count = 0
        self._request = request
        self._seeds = np.empty(0, np.uint64)
        self._pages: Pages | None = None
        self._cached_count = 0
        # The number of reported tokens in the segments so far.
        self._token_count = 0
        self.comparison = Comparison(Agreement.MATCH)
        if detail := text.find_impossibility(request, reported):
            self.comparison = Comparison(Agreement.MISMATCH, detail)

    @property
    def pending_row_count(self) -> int:
        if self.comparison.agreement is not Agreement.MATCH or not self._token_count:
            return 0
        return self._row_counts.item(self._token_count - 1) - self._cached_count

    def check_segment(self, weights: Weights, token_count: int) -> Comparison:
        self.add_segment(token_count)
        run_replays(self._engine, weights, [self])
        return self.comparison

    def add_segment(self, token_count: int) -> None:
        count = self._token_count = min(
            self._token_count + token_count, len(self._reported.token_ids)
        )
        if not self.pending_row_count:
            return
        if seeds := self._request.position_seeds:
            self._seeds = seeds.derive_seeds(count)
        else:
            self._seeds = np.full(count, self._request.seed % 2**64, np.uint64)

    def take_chunk(self, max_row_count: int) -> tuple[Chunk, range] | None:
        """Return the next rows and the indexes of their tokens, or None if no pages are free."""
        self._engine.check_length(len(self._input_ids))
        if not (pages := self._pages or self._engine.allocate_pages(len(self._input_ids))):
            return None
        start, first_index = self._cached_count, self._compared_count
        turn_end = next(each for each in self._turn_ends if each > first_index)
        stop = start + min(max_row_count, self.pending_row_count)
        stop = min(stop, self._row_counts.item(turn_end - 1))
        self._pages, self._cached_count = pages, stop
        self._compared_count = int(self._row_counts.searchsorted(stop, "right"))
        indexes = range(first_index, self._compared_count)
        chunk = Chunk(self._input_ids[start:stop], start, pages[: count_pages(stop)], len(indexes))
        return chunk, indexes

    def get_seeds(self, indexes: range) -> NDArray[np.uint64]:
        return self._seeds[indexes.start : indexes.start + len(indexes)]

    def compare_tokens(
        self, start: int, token_ids: NDArray[np.int64], log_probabilities: NDArray[np.float32]
    ) -> None:
        reported, indexes = self._reported, slice(start, start + len(token_ids))
        differs = reported.token_ids[indexes] != token_ids
        differs |= reported.log_probabilities[indexes] != log_probabilities
        if differs.any():
            index = start + (row := int(differs.argmax()))
            self.comparison = Comparison(
                Agreement.MISMATCH,
                f"position {index}: reported token {reported.token_ids[index]} with "
                f"log-probability {reported.log_probabilities[index]:.9g}, expected token "
                f"{token_ids[row]} with {log_probabilities[row]:.9g}",
            )
            # A fault of this machine must not become a vote for a ban.
            self._engine.check_hardware()
        if differs.any() or self._cached_count == len(self._input_ids):
            self._pages = None


def run_replays(engine: Int8Engine, weights: Weights, replays: Sequence[Int8Replay]) -> None:
    """Compare the added segments of `replays`, whose rows share steps."""
    pending = list(replays)
    while pending := [replay for replay in pending if replay.pending_row_count]:
        parts: list[tuple[Int8Replay, Chunk, range]] = []
        free_row_count = engine.device.prefill_row_count
        for replay in pending:
            if not free_row_count or (part := replay.take_chunk(free_row_count)) is None:
                break
            parts.append((replay, *part))
            free_row_count -= len(part[0].token_ids)
        if not parts:
            raise MemoryError("other sequences hold the attention cache that an audit needs")
        engine.use_weights(weights)
        draws = create_draws(
            np.concatenate([replay.get_seeds(indexes) for replay, _, indexes in parts]),
            [index for *_, indexes in parts for index in indexes],
            [replay.sampling for replay, _, indexes in parts for _ in indexes],
        )
        token_ids, log_probabilities = engine.compute_tokens([part[1] for part in parts], draws)
        stop = 0
        for replay, _, indexes in parts:
            rows = slice(stop, stop := stop + len(indexes))
            replay.compare_tokens(indexes.start, token_ids[rows], log_probabilities[rows])
