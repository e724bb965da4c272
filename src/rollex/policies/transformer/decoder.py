"""Decoding of the built-in transformer. The rows of a forward pass are at different positions."""

from collections.abc import Callable
from itertools import islice

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from rollex.policies.interface import GenerationRequest
from rollex.policies.transformer.network import (
    CONTEXT_LENGTH,
    AttentionCache,
    IndexArray,
    IntegerNetwork,
)
from rollex.policies.transformer.sampling import (
    apply_temperature,
    choose_tokens,
    compute_log_probabilities,
    derive_step_seeds,
    draw_noise,
)
from rollex.policies.transformer.sequences import SequenceBatch, compute_step_limit
from rollex.policies.transformer.vocabulary import END_TOKEN
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.seeds import PositionSeeds

# Rows per pass at which the activations stay in the processor's cache.
_MAX_ROW_COUNT = 128


class TransformerDecoder:
    """The row of a sequence that has ended stays in the batch until others join.

    A suspended row takes part in each pass too, and its step is undone.
    """

    def __init__(self, get_network: Callable[[Weights], IntegerNetwork]) -> None:
        self._get_network = get_network
        self._waiting: dict[int, GenerationRequest] = {}
        # The row and the request of each sequence that has started.
        self._running: dict[int, tuple[int, GenerationRequest]] = {}
        # By sequence ID, for those that have a limit.
        self._token_limits: dict[int, int] = {}
        self._cache = AttentionCache(0)
        self._token_ids = np.zeros((0, CONTEXT_LENGTH + 1), np.int64)
        self._log_probabilities = np.zeros((0, CONTEXT_LENGTH), np.float32)

    def load_weights(self, weights: Weights) -> None:
        self._network = self._get_network(weights)

    def add_sequence(self, sequence_id: int, request: GenerationRequest) -> None:
        # This raises for an invalid prompt, which then fails alone.
        compute_step_limit(request)
        self._waiting[sequence_id] = request

    def limit_sequence(
        self, sequence_id: int, token_count: int, position_seeds: PositionSeeds | None
    ) -> None:
        self._token_limits[sequence_id] = token_count
        if (request := self._waiting.get(sequence_id)) is not None:
            self._waiting[sequence_id] = replace(request, position_seeds=position_seeds)
            return
        row, request = self._running[sequence_id]
        request, step_count = replace(request, position_seeds=position_seeds), self._noise.shape[1]
        self._running[sequence_id], self._row_limits[row] = (row, request), token_count
        self._noise[row] = draw_noise([derive_step_seeds(request, step_count)], step_count)[0]

    def remove_sequence(self, sequence_id: int) -> None:
        self._token_limits.pop(sequence_id, None)
        if self._waiting.pop(sequence_id, None) is None:
            self._is_running[self._running.pop(sequence_id)[0]] = False

    def count_tokens(self, sequence_id: int) -> int:
        if sequence_id in self._waiting:
            return 0
        row = self._running[sequence_id][0]
        return int(self._cache.lengths[row] + 1 - self._batch.prompt_lengths[row])

    def decode_step(self) -> dict[int, Generation]:
        # Joining costs about two steps, so a long queue waits for room for many.
        if self._waiting and (
            len(self._running) <= max(0, _MAX_ROW_COUNT - len(self._waiting))
            or not self._find_active_rows().any()
        ):
            self._start_sequences()
        if not self._running:
            return {}
        batch, cache, is_active = self._batch, self._cache, self._find_active_rows()
        cache.lengths[~self._is_running] = 0
        inputs = np.take_along_axis(self._token_ids, cache.lengths[:, None], axis=1)
        outputs = self._network.compute_logits(inputs, cache)
        cache.lengths[~is_active] -= 1
        rows = np.flatnonzero(is_active)
        steps = cache.lengths[rows] - batch.prompt_lengths[rows]
        logits = apply_temperature(outputs[rows], batch.temperatures[rows])[:, 0]
        chosen = choose_tokens(logits, self._noise[rows, steps])
        values = compute_log_probabilities(logits)
        self._log_probabilities[rows, steps] = values[np.arange(len(rows)), chosen]
        self._token_ids[rows, cache.lengths[rows]] = chosen
        ended_rows = rows[(chosen == END_TOKEN) | (steps + 1 == batch.step_limits[rows])]
        return {self._sequence_ids[row]: self._finish_row(row) for row in ended_rows.tolist()}

    def _find_active_rows(self) -> NDArray[np.bool_]:
        token_counts = self._cache.lengths + 1 - self._batch.prompt_lengths
        return self._is_running & (token_counts < self._row_limits)

    def _start_sequences(self) -> None:
        """Add new rows to the running ones, and cache all but each prompt's last token."""
        limits = self._token_limits
        # The version that yields the first token must process the prompt.
        added_ids = [
            *islice((key for key in self._waiting if limits.get(key) != 0), _MAX_ROW_COUNT)
        ]
        if not added_ids:
            return
        kept_rows = [row for row, _ in self._running.values()]
        requests = {key: request for key, (_, request) in self._running.items()}
        for sequence_id in added_ids:
            requests[sequence_id] = self._waiting.pop(sequence_id)
        self._sequence_ids = list(requests)
        self._running = {key: (row, requests[key]) for row, key in enumerate(requests)}
        self._is_running: NDArray[np.bool_] = np.ones(len(requests), bool)
        self._batch: SequenceBatch = SequenceBatch(list(requests.values()))
        self._noise: IndexArray = self._batch.draw_noise()
        self._row_limits: IndexArray = np.array(
            [limits.get(key, CONTEXT_LENGTH) for key in requests]
        )

        token_ids = self._batch.token_ids[len(kept_rows) :]
        lengths = self._batch.prompt_lengths[len(kept_rows) :] - 1
        cache = AttentionCache(len(lengths))
        self._network.compute_logits(token_ids[:, : max(1, lengths.max())], cache)
        cache.lengths = lengths
        self._cache.replace_rows(kept_rows, cache)
        self._token_ids = np.concatenate([self._token_ids[kept_rows], token_ids])
        padding = ((0, len(lengths)), (0, 0))
        self._log_probabilities = np.pad(self._log_probabilities[kept_rows], padding)

    def _finish_row(self, row: int) -> Generation:
        self.remove_sequence(self._sequence_ids[row])
        start, stop = self._batch.prompt_lengths[row], self._cache.lengths[row] + 1
        token_ids = self._token_ids[row, start:stop]
        return Generation(
            token_ids.astype(np.uint32),
            self._log_probabilities[row, : len(token_ids)],
            FinishReason.STOP if token_ids[-1] == END_TOKEN else FinishReason.LENGTH,
        )
