"""Prompts and completions of different lengths, laid out as one matrix."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from rollex.policies.interface import GenerationRequest
from rollex.policies.transformer.network import CONTEXT_LENGTH, FloatArray, IndexArray
from rollex.policies.transformer.sampling import derive_step_seeds, draw_noise
from rollex.policies.transformer.vocabulary import END_TOKEN, VOCABULARY_SIZE, encode_text

# The last token is never an input, so it needs no position in the context.
MAX_SEQUENCE_LENGTH = CONTEXT_LENGTH + 1


class SequenceBatch:
    """Each row of `token_ids` is a prompt, its completion and then end tokens.

    A position counts from the start of the prompt, a step from the start of the completion.
    Completions are untrusted: they are cut at the step limit and clamped to the vocabulary.
    """

    def __init__(
        self,
        requests: Sequence[GenerationRequest],
        completions: Sequence[NDArray[np.uint32]] = (),
    ) -> None:
        self._requests = requests
        self.temperatures = np.array([request.sampling.temperature for request in requests])
        self.token_ids: IndexArray = np.full((len(requests), MAX_SEQUENCE_LENGTH), END_TOKEN)
        self.prompt_lengths: IndexArray = np.zeros(len(requests), np.int64)
        for row, request in enumerate(requests):
            prompt_ids = _encode_prompt(request.prompt)
            self.token_ids[row, : len(prompt_ids)] = prompt_ids
            self.prompt_lengths[row] = len(prompt_ids)
        self.step_limits: IndexArray = np.array(list(map(compute_step_limit, requests)))
        self.step_count = int(self.step_limits.max())

        self.completion_lengths: IndexArray = np.zeros(len(requests), np.int64)
        for row, completion in enumerate(completions):
            start, length = self.prompt_lengths[row], min(len(completion), self.step_limits[row])
            self.token_ids[row, start : start + length] = completion[:length]
            self.completion_lengths[row] = length
        np.minimum(self.token_ids, VOCABULARY_SIZE - 1, out=self.token_ids)

    def draw_noise(self) -> IndexArray:
        """Return the noise [batch, step, token]."""
        seeds = [derive_step_seeds(request, self.step_count) for request in self._requests]
        return draw_noise(seeds, self.step_count)

    def get_inputs(self) -> IndexArray:
        """Return enough positions to predict every completion and the step after it."""
        length = int((self.prompt_lengths + self.completion_lengths).max())
        return self.token_ids[:, : min(length, CONTEXT_LENGTH)]

    def index_completions(self) -> tuple[IndexArray, IndexArray]:
        """Return the row and the position of every completion token, row after row."""
        rows, steps = np.nonzero(np.arange(self.step_count) < self.completion_lengths[:, None])
        return rows, self.prompt_lengths[rows] + steps

    def select_steps(self, outputs: FloatArray) -> FloatArray:
        """Turn `outputs` [batch, position, ...] into the predictions [batch, step, ...]."""
        return outputs[self._index_steps(-1, outputs.shape[1])]

    def _index_steps(self, offset: int, length: int) -> tuple[IndexArray, IndexArray]:
        positions = self.prompt_lengths[:, None] + np.arange(self.step_count) + offset
        return np.arange(len(positions))[:, None], np.minimum(positions, length - 1)


def compute_step_limit(request: GenerationRequest) -> int:
    prompt_length = len(_encode_prompt(request.prompt))
    return min(request.sampling.max_tokens, MAX_SEQUENCE_LENGTH - prompt_length)


def _encode_prompt(prompt: str) -> list[int]:
    token_ids = encode_text(prompt)
    if not 1 <= len(token_ids) <= CONTEXT_LENGTH:
        raise ValueError(
            f"prompt {prompt!r} has {len(token_ids)} tokens; expected 1 to {CONTEXT_LENGTH}"
        )
    return token_ids
