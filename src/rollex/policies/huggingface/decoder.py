"""Continuous batching: a prompt is processed by itself, and its rows then join the others."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from statistics import fmean

import numpy as np
import torch
from msgspec.structs import replace

from rollex.policies.huggingface.cache import BatchCache
from rollex.policies.huggingface.network import Network
from rollex.policies.interface import GenerationRequest
from rollex.policies.tolerant import Logits, choose_token
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.seeds import ALL_POSITIONS, PositionSeeds

# A step starts no further prompt after this many tokens. A slow machine could otherwise lose all
# of its leases during one step, and so never report its capacity.
_MAX_PREFILL_TOKEN_COUNT = 1024


@dataclass(eq=False)
class _Sequence:
    sequence_id: int
    request: GenerationRequest
    prompt_ids: list[int]
    max_length: int
    token_ids: list[int] = field(default_factory=list)
    log_probabilities: list[float] = field(default_factory=list)
    token_limit: int = ALL_POSITIONS

    @property
    def is_suspended(self) -> bool:
        return len(self.token_ids) >= self.token_limit

    def append_token(self, logits: Logits) -> None:
        token_id, log_probability = choose_token(self.request, len(self.token_ids), logits)
        self.token_ids.append(token_id)
        self.log_probabilities.append(log_probability)


@dataclass
class _Batch:
    """Sequences that share a forward pass, in the order of the cache's rows."""

    sequences: list[_Sequence]
    cache: BatchCache

    def keep_rows(self, is_kept: list[bool]) -> None:
        self.sequences = [self.sequences[row] for row in self.cache.keep_rows(is_kept)]

    def append_rows(self, other: "_Batch") -> None:
        self.sequences += other.sequences
        self.cache.append_rows(other.cache)


class HuggingFaceDecoder:
    """`encode_request` and `is_stopped` are like the methods of `TextPolicy`."""

    def __init__(
        self,
        network: Network,
        encode_request: Callable[[GenerationRequest], tuple[list[int], int]],
        is_stopped: Callable[[GenerationRequest, list[int]], bool],
    ) -> None:
        self._network = network
        self._encode_request = encode_request
        self._is_request_stopped = is_stopped
        self._sequences: dict[int, _Sequence] = {}
        # At most one if the network can pad.
        self._batches: list[_Batch] = []
        self._suspended_batches: list[_Batch] = []
        # For a small model, sampling takes as long as a forward pass on several threads.
        self._executor = ThreadPoolExecutor(torch.get_num_threads(), "rollex-sampling")

    def load_weights(self, weights: Weights) -> None:
        self._weights = weights

    def add_sequence(self, sequence_id: int, request: GenerationRequest) -> None:
        self._sequences[sequence_id] = _Sequence(
            sequence_id, request, *self._encode_request(request)
        )

    def limit_sequence(
        self, sequence_id: int, token_count: int, position_seeds: PositionSeeds | None
    ) -> None:
        sequence = self._sequences[sequence_id]
        sequence.token_limit = token_count
        sequence.request = replace(sequence.request, position_seeds=position_seeds)

    def remove_sequence(self, sequence_id: int) -> None:
        del self._sequences[sequence_id]

    def count_tokens(self, sequence_id: int) -> int:
        return len(self._sequences[sequence_id].token_ids)

    def list_waiting_ids(self) -> list[int]:
        return []

    def estimate_capacity(self) -> int | None:
        if not (sequences := self._sequences.values()):
            return None
        return self._network.times.estimate_prompt_limit(
            fmean(len(each.prompt_ids) for each in sequences),
            fmean(each.max_length for each in sequences),
        )

    def decode_step(self) -> dict[int, Generation]:
        self._network.load_weights(self._weights)
        with torch.inference_mode():
            batches = self._batches + self._suspended_batches
            self._batches, self._suspended_batches = [], []
            for batch in filter(self._drop_ended_rows, batches):
                self._separate_suspended_rows(batch)
            for batch in self._batches:
                inputs = [sequence.token_ids[-1:] for sequence in batch.sequences]
                # This includes the time of the rows, which falls as the capacity does.
                self._network.times.record_small_step(self._extend_sequences(batch, inputs))
            self._start_sequences()
        ended = [
            sequence
            for sequence in self._sequences.values()
            if sequence.token_ids
            and (self._is_stopped(sequence) or len(sequence.token_ids) == sequence.max_length)
        ]
        generations = {sequence.sequence_id: self._finish_sequence(sequence) for sequence in ended}
        self._network.times.record_tokens(0, len(generations))
        if not self._sequences:
            self._batches, self._suspended_batches = [], []
        return generations

    def _is_stopped(self, sequence: _Sequence) -> bool:
        return self._is_request_stopped(sequence.request, sequence.token_ids)

    def _drop_ended_rows(self, batch: _Batch) -> bool:
        """Return whether any row is left."""
        is_running = [
            self._sequences.get(sequence.sequence_id) is sequence for sequence in batch.sequences
        ]
        if any(is_running) and not all(is_running):
            batch.keep_rows(is_running)
        return any(is_running)

    def _separate_suspended_rows(self, batch: _Batch) -> None:
        rows = [row for row, sequence in enumerate(batch.sequences) if sequence.is_suspended]
        if len(rows) == len(batch.sequences):
            self._suspended_batches.append(batch)
            return
        if rows:
            sequences = [batch.sequences[row] for row in rows]
            self._suspended_batches.append(_Batch(sequences, batch.cache.copy_rows(rows)))
            batch.keep_rows([not sequence.is_suspended for sequence in batch.sequences])
        self._add_batch(batch)

    def _add_batch(self, batch: _Batch) -> None:
        if self._network.can_pad and self._batches:
            self._batches[0].append_rows(batch)
        else:
            self._batches.append(batch)

    def _start_sequences(self) -> None:
        by_prompt_length: dict[int, list[_Sequence]] = {}
        config, can_pad, token_count = self._network.model.config, self._network.can_pad, 0
        for sequence in self._sequences.values():
            length = len(sequence.prompt_ids)
            # Without padding, only sequences that start together can share their later passes.
            must_join = not can_pad and length in by_prompt_length
            has_room = token_count < _MAX_PREFILL_TOKEN_COUNT or must_join
            if has_room and not (sequence.token_ids or sequence.is_suspended):
                by_prompt_length.setdefault(length, []).append(sequence)
                token_count += length
        for length, sequences in by_prompt_length.items():
            batch = _Batch(sequences, BatchCache(config, len(sequences), can_pad=can_pad))
            duration_s = self._extend_sequences(batch, [each.prompt_ids for each in sequences])
            self._network.times.record_prefill_step(length * len(sequences), duration_s)
            self._add_batch(batch)

    def _extend_sequences(self, batch: _Batch, inputs: list[list[int]]) -> float:
        """Return the duration in seconds."""
        started_at = time.perf_counter()
        logits = batch.cache.compute_logits(self._network.model, inputs)[:, 0]
        list(self._executor.map(_Sequence.append_token, batch.sequences, logits))
        self._network.times.record_tokens(len(inputs), 0)
        return time.perf_counter() - started_at

    def _finish_sequence(self, sequence: _Sequence) -> Generation:
        del self._sequences[sequence.sequence_id]
        return Generation(
            np.array(sequence.token_ids, np.uint32),
            np.array(sequence.log_probabilities, np.float32),
            FinishReason.STOP if self._is_stopped(sequence) else FinishReason.LENGTH,
        )
