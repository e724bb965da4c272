"""Continuous batching. A step has one row of each decoding sequence, and part of the prompts."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from statistics import fmean

import numpy as np
from msgspec.structs import replace

from rollex.policies.int8.backend import Chunk
from rollex.policies.int8.engine import Int8Engine, Pages, count_pages
from rollex.policies.int8.sampling import create_draws
from rollex.policies.interface import GenerationRequest
from rollex.policies.text import TextPolicy
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.seeds import ALL_POSITIONS, PositionSeeds

# The share of the time for `check_hardware`, and the same when a sample is about to leave.
_CHECK_TIME_SHARE = 0.005
_FINAL_CHECK_TIME_SHARE = 0.03


@dataclass(slots=True)
class _Sequence:
    request: GenerationRequest
    # The tokens that are not in the cache yet. Any number of them may precede a sampled token.
    input_ids: list[int]
    max_length: int
    position_count: int
    prompt_length: int
    # The positions before `input_ids`, and how many of those the current version has processed.
    cached_count: int = 0
    processed_count: int = 0
    # None while it waits for them.
    pages: Pages | None = None
    token_limit: int = ALL_POSITIONS
    token_ids: list[int] = field(default_factory=list)
    log_probabilities: list[float] = field(default_factory=list)
    # The sampled tokens since the last observation. A stop string cannot span one.
    turn_ids: list[int] = field(default_factory=list)
    has_ended_turn: bool = False

    @property
    def can_advance(self) -> bool:
        is_suspended = self.has_ended_turn or len(self.token_ids) >= self.token_limit
        return self.pages is not None and not is_suspended


class Int8Decoder:
    """A `BoundedDecoder` and an `EpisodeDecoder`.

    A sequence starts only with the pages for its longest completion. It could not be suspended to
    free them, because the versions that computed its cache may be gone.
    """

    def __init__(self, engine: Int8Engine, text: TextPolicy, *, adapts_to_speed: bool) -> None:
        self._adapts_to_speed = adapts_to_speed
        self._engine = engine
        self._text = text
        self._sequences: dict[int, _Sequence] = {}

    def load_weights(self, weights: Weights) -> None:
        self._weights = weights
        # The version that yields a token must process all inputs since the previous one.
        for sequence in self._sequences.values():
            sequence.processed_count = 0

    def add_sequence(self, sequence_id: int, request: GenerationRequest) -> None:
        prompt_ids, max_length = self._text.encode_request(request)
        position_count = len(prompt_ids) + max_length - 1
        self._engine.check_length(position_count)
        self._sequences[sequence_id] = _Sequence(
            request, prompt_ids, max_length, position_count, len(prompt_ids)
        )
        self._admit_sequences()

    def limit_sequence(
        self, sequence_id: int, token_count: int, position_seeds: PositionSeeds | None
    ) -> None:
        sequence = self._sequences[sequence_id]
        sequence.token_limit = token_count
        sequence.request = replace(sequence.request, position_seeds=position_seeds)

    def extend_sequence(self, sequence_id: int, token_ids: Sequence[int]) -> None:
        sequence = self._sequences[sequence_id]
        sequence.input_ids += token_ids
        sequence.max_length -= len(token_ids)
        sequence.turn_ids, sequence.has_ended_turn = [], False

    def remove_sequence(self, sequence_id: int) -> None:
        self._sequences.pop(sequence_id).pages = None
        self._admit_sequences()

    def count_tokens(self, sequence_id: int) -> int:
        return len(self._sequences[sequence_id].token_ids)

    def list_waiting_ids(self) -> list[int]:
        return [key for key, sequence in self._sequences.items() if sequence.pages is None]

    def estimate_capacity(self) -> int | None:
        counts = [count_pages(sequence.position_count) for sequence in self._sequences.values()]
        if not counts:
            return None
        capacity = self._engine.page_count * len(counts) // sum(counts)
        if not self._adapts_to_speed:
            return capacity
        times, sequences = self._engine.times, self._sequences.values()
        prompt_limit = times.estimate_prompt_limit(
            fmean(each.prompt_length for each in sequences),
            fmean(each.position_count + 1 - each.prompt_length for each in sequences),
        )
        return min(capacity, times.estimate_batch_size() or capacity, prompt_limit or capacity)

    def decode_step(self) -> dict[int, Generation]:
        chunks, sampled = self._take_chunks()
        if not chunks:
            if self._sequences and len(self.list_waiting_ids()) == len(self._sequences):
                raise MemoryError("another decoder or a replay holds the attention cache")
            return {}
        sequences = sampled.values()
        positions = [len(sequence.token_ids) for sequence in sequences]
        seeds = [each.request.derive_seed(len(each.token_ids)) % 2**64 for each in sequences]
        draws = create_draws(seeds, positions, [each.request.sampling for each in sequences])
        self._engine.use_weights(self._weights)
        token_ids, log_probabilities = self._engine.compute_tokens(chunks, draws)
        generations = {}
        for (sequence_id, sequence), token_id, log_probability in zip(
            sampled.items(), token_ids.tolist(), log_probabilities.tolist(), strict=True
        ):
            if generation := self._append_token(sequence, token_id, log_probability):
                generations[sequence_id] = generation
                sequence.has_ended_turn = True
                if not sequence.request.is_episode:
                    self.remove_sequence(sequence_id)
        self._engine.times.record_tokens(len(sampled), len(generations))
        if any(sequence.can_advance for sequence in self._sequences.values()):
            self._engine.check_hardware(
                _FINAL_CHECK_TIME_SHARE if generations else _CHECK_TIME_SHARE
            )
        else:
            # The weights may be replaced next, and a flipped bit with them.
            self._engine.check_hardware()
        return generations

    def _admit_sequences(self) -> None:
        """Oldest first, so that short sequences cannot starve a long one."""
        for sequence in self._sequences.values():
            sequence.pages = sequence.pages or self._engine.allocate_pages(sequence.position_count)
            if sequence.pages is None:
                return

    def _take_chunks(self) -> tuple[list[Chunk], dict[int, _Sequence]]:
        """Return the rows of a step, and by ID the sequences that it gives a token."""
        chunks, sampled, free_row_count = [], {}, self._engine.device.prefill_row_count
        for sequence_id, sequence in self._sequences.items():
            if sequence.pages is None or not sequence.can_advance:
                continue
            input_ids, start = sequence.input_ids, sequence.processed_count
            if len(input_ids) > 1:
                if not (input_ids := input_ids[start : start + free_row_count]):
                    continue
                free_row_count -= len(input_ids)
            sequence.processed_count += len(input_ids)
            if is_last := sequence.processed_count == len(sequence.input_ids):
                sampled[sequence_id] = sequence
            position = sequence.cached_count + start
            # A copy, because a backend's reference to `Pages` would keep them allocated.
            pages = sequence.pages[: count_pages(position + len(input_ids))]
            chunks.append(Chunk(input_ids, position, pages, int(is_last)))
        return chunks, sampled

    def _append_token(
        self, sequence: _Sequence, token_id: int, log_probability: float
    ) -> Generation | None:
        """Return the generation if this token ends it, or ends a turn."""
        sequence.cached_count += sequence.processed_count
        sequence.input_ids, sequence.processed_count = [token_id], 0
        sequence.token_ids.append(token_id)
        sequence.log_probabilities.append(log_probability)
        sequence.turn_ids.append(token_id)
        is_stopped = self._text.is_stopped(sequence.request, sequence.turn_ids)
        if not is_stopped and len(sequence.token_ids) < sequence.max_length:
            return None
        return Generation(
            np.array(sequence.token_ids, np.uint32),
            np.array(sequence.log_probabilities, np.float32),
            FinishReason.STOP if is_stopped else FinishReason.LENGTH,
        )
