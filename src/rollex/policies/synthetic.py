"""A policy for benchmarks: pseudo-random payloads of real size that cost microseconds.

Its task, which the `synthetic` environment scores, is to end with the BLAKE3 hash of the prompt.
"""

import functools
import math
import struct
from collections.abc import Sequence
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from rollex.policies.exact import compare_exactly
from rollex.policies.interface import Comparison, EpisodeDecoder, GenerationRequest, Replay
from rollex.protocol.limits import MAX_TOKENS_PER_SAMPLE
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.run import SamplingParameters
from rollex.protocol.seeds import PositionSeeds

ANSWER_TOKEN_COUNT = 8
TOKENS_PER_STEP = 256
# Every turn of an episode has this length, and ends with the answer if the episode is correct.
TOKENS_PER_TURN = 16

_POOL_OFFSET_COUNT = 1 << 16
_MANTISSA_MASK = 0x007F_FFFF
# Sign and exponent of the float32 values in (-1, -0.5].
_NEGATIVE_HALF_BITS = 0xBF00_0000
_STANDARD_NORMAL = NormalDist()


class SamplePlan(NamedTuple):
    """The length and outcome of an honest sample. Its reward is 1 if `is_correct`, else 0."""

    token_count: int
    is_correct: bool


class SyntheticPolicy:
    """Lengths are log-normal, clamped to [min_tokens, max_tokens]; `sigma` 0 makes them fixed.

    The request's `sampling.max_tokens` clamps them too. The prompt fixes `problem_length_share` of
    the variance of the logarithm. It takes part in reservations, but draws no noise per token.
    """

    batch_size = 64
    uses_position_seeds = True

    def __init__(
        self,
        median_tokens: float = 2000,
        sigma: float = 0.0,
        min_tokens: int = ANSWER_TOKEN_COUNT,
        max_tokens: int = MAX_TOKENS_PER_SAMPLE,
        correct_share: float = 0.5,
        problem_length_share: float = 0.0,
    ) -> None:
        if not 1 <= min_tokens <= max_tokens <= MAX_TOKENS_PER_SAMPLE:
            raise ValueError(
                f"min_tokens is {min_tokens} and max_tokens is {max_tokens}; "
                f"expected 1 <= min_tokens <= max_tokens <= {MAX_TOKENS_PER_SAMPLE}"
            )
        if not (median_tokens > 0 and 0 <= sigma <= 10 and 0 <= correct_share <= 1):
            raise ValueError("expected median_tokens > 0, sigma in 0..10, correct_share in 0..1")
        if not 0 <= problem_length_share <= 1:
            raise ValueError(f"problem_length_share is {problem_length_share}; expected 0 to 1")
        self._median_tokens = median_tokens
        self._problem_sigma = sigma * math.sqrt(problem_length_share)
        self._sample_sigma = sigma * math.sqrt(1 - problem_length_share)
        self._min_tokens = min_tokens
        self._max_tokens = max_tokens
        self._correct_share = correct_share

    def plan_sample(
        self, request: GenerationRequest, version: int, length_factor: float = 1.0
    ) -> SamplePlan:
        """Return what `generate_tokens` yields, without generating.

        `length_factor` multiplies the length before the clamps.
        """
        digest = blake3(f"{request.seed} {version} {request.prompt}".encode()).digest(8)
        length_draw, outcome_draw = struct.unpack("<II", digest)
        is_correct = outcome_draw < self._correct_share * 2**32
        if request.is_episode:
            return SamplePlan(request.sampling.max_tokens, is_correct)
        exponent = self._sample_sigma * _convert_to_normal(length_draw)
        if self._problem_sigma:
            problem_draw = int.from_bytes(blake3(f"length {request.prompt}".encode()).digest(4))
            exponent += self._problem_sigma * _convert_to_normal(problem_draw)
        length = round(self._median_tokens * length_factor * math.exp(exponent))
        count = min(max(length, self._min_tokens), self._max_tokens, request.sampling.max_tokens)
        return SamplePlan(count, is_correct and count >= ANSWER_TOKEN_COUNT)

    def generate_tokens(
        self, weights: Weights, requests: Sequence[GenerationRequest]
    ) -> list[Generation]:
        """Use only `weights.version` and `weights.weights_hash`, not the buffer."""
        return [
            build_generation(
                weights.weights_hash, request, self.plan_sample(request, weights.version)
            )
            for request in requests
        ]

    def verify_tokens(
        self,
        weights: Weights,
        requests: Sequence[GenerationRequest],
        generations: Sequence[Generation],
    ) -> list[Comparison]:
        expected = self.generate_tokens(weights, requests)
        return list(map(_compare_generations, requests, generations, expected))

    def create_decoder(self) -> EpisodeDecoder:
        return SyntheticDecoder(self)

    def start_replay(self, request: GenerationRequest, generation: Generation) -> Replay:
        return SyntheticReplay(self, request, generation)

    def decode_tokens(self, generation: Generation) -> str:
        """Return the last `ANSWER_TOKEN_COUNT` tokens in hexadecimal."""
        return generation.token_ids[-ANSWER_TOKEN_COUNT:].astype("<u4").tobytes().hex()

    def compute_max_length(self, request: GenerationRequest) -> int:
        return request.sampling.max_tokens

    def find_turn_end(self, request: GenerationRequest, token_ids: list[int]) -> int | None:
        return TOKENS_PER_TURN if len(token_ids) >= TOKENS_PER_TURN else None

    def decode_turn(self, token_ids: list[int]) -> str:
        return np.array(token_ids, "<u4").tobytes().hex()

    def encode_observation(
        self, prompt: str, turn_ids: list[int], text: str, role: str
    ) -> list[int]:
        """One token per byte. No sampled token depends on them."""
        return list(text.encode(errors="replace"))

    def compute_fingerprint(self) -> bytes:
        request = GenerationRequest("fingerprint", 0, SamplingParameters(MAX_TOKENS_PER_SAMPLE))
        generation = build_generation(bytes(32), request, self.plan_sample(request, 0))
        return blake3(
            generation.token_ids.tobytes() + generation.log_probabilities.tobytes()
        ).digest()


class SyntheticSequence:
    """The first version fixes the plan. Each token is the one that its version has there."""

    def __init__(self, request: GenerationRequest, plan: SamplePlan) -> None:
        self.request = request
        self.plan = plan
        self.token_count = 0
        self.token_limit = MAX_TOKENS_PER_SAMPLE
        # The position from which each weights hash was used.
        self._starts: list[tuple[int, bytes]] = []

    @property
    def is_finished(self) -> bool:
        return self.token_count == self.plan.token_count

    def append_tokens(self, weights_hash: bytes, token_count: int) -> None:
        if not self._starts or self._starts[-1][1] != weights_hash:
            self._starts.append((self.token_count, weights_hash))
        total_count = min(self.token_count + token_count, self.token_limit)
        self.token_count = min(total_count, self.plan.token_count)

    def build_generation(self) -> Generation:
        """Any tokens that have not been appended yet are those of the last version."""
        result = build_generation(self._starts[0][1], self.request, self.plan)
        for start, weights_hash in self._starts[1:]:
            later = build_generation(weights_hash, self.request, self.plan)
            result.token_ids[start:] = later.token_ids[start:]
            result.log_probabilities[start:] = later.log_probabilities[start:]
        return result


class SyntheticDecoder:
    def __init__(self, policy: SyntheticPolicy) -> None:
        self._policy = policy
        self._sequences: dict[int, SyntheticSequence] = {}
        # By the ID of an episode: the end of its turn, and its limit on sampled tokens.
        self._turn_limits: dict[int, tuple[int, int]] = {}

    def load_weights(self, weights: Weights) -> None:
        self._weights = weights
        for sequence in self._sequences.values():
            if not sequence.token_count:
                sequence.plan = self._policy.plan_sample(sequence.request, weights.version)

    def add_sequence(self, sequence_id: int, request: GenerationRequest) -> None:
        plan = self._policy.plan_sample(request, self._weights.version)
        self._sequences[sequence_id] = SyntheticSequence(request, plan)
        if request.is_episode:
            self._turn_limits[sequence_id] = TOKENS_PER_TURN, plan.token_count

    def extend_sequence(self, sequence_id: int, token_ids: Sequence[int]) -> None:
        turn_end, max_count = self._turn_limits[sequence_id]
        self._turn_limits[sequence_id] = turn_end + TOKENS_PER_TURN, max_count - len(token_ids)

    def limit_sequence(
        self, sequence_id: int, token_count: int, position_seeds: PositionSeeds | None
    ) -> None:
        self._sequences[sequence_id].token_limit = token_count

    def remove_sequence(self, sequence_id: int) -> None:
        del self._sequences[sequence_id]
        self._turn_limits.pop(sequence_id, None)

    def count_tokens(self, sequence_id: int) -> int:
        return self._sequences[sequence_id].token_count

    def decode_step(self) -> dict[int, Generation]:
        generations = {}
        for key, sequence in list(self._sequences.items()):
            if key not in self._turn_limits:
                sequence.append_tokens(self._weights.weights_hash, TOKENS_PER_STEP)
                if sequence.is_finished:
                    generations[key] = self._sequences.pop(key).build_generation()
            elif (stop := min(self._turn_limits[key])) > sequence.token_count:
                sequence.append_tokens(self._weights.weights_hash, stop - sequence.token_count)
                if sequence.token_count == stop:
                    reason = FinishReason.LENGTH if stop % TOKENS_PER_TURN else FinishReason.STOP
                    generations[key] = _truncate_generation(
                        sequence.build_generation(), stop, reason
                    )
        return generations


class SyntheticReplay:
    def __init__(
        self,
        policy: SyntheticPolicy,
        request: GenerationRequest,
        reported: Generation,
        length_factor: float = 1.0,
    ) -> None:
        self._plan_sample = functools.partial(policy.plan_sample, length_factor=length_factor)
        self._request = request
        self._reported = reported
        self._sequence: SyntheticSequence | None = None
        self._checked_count = 0

    def check_segment(self, weights: Weights, token_count: int) -> Comparison:
        if self._sequence is None:
            plan = self._plan_sample(self._request, weights.version)
            self._sequence = SyntheticSequence(self._request, plan)
        self._sequence.append_tokens(weights.weights_hash, token_count)
        self._checked_count += token_count
        expected = self._sequence.build_generation()
        return _compare_generations(self._request, self._reported, expected, self._checked_count)


def _compare_generations(
    request: GenerationRequest,
    reported: Generation,
    expected: Generation,
    token_count: int | None = None,
) -> Comparison:
    """The rescore checks where an episode ends."""
    if request.is_episode:
        expected = _truncate_generation(expected, len(reported.token_ids), reported.finish_reason)
    return compare_exactly(reported, expected, token_count)


def _truncate_generation(generation: Generation, count: int, reason: FinishReason) -> Generation:
    return Generation(generation.token_ids[:count], generation.log_probabilities[:count], reason)


def compute_answer_tokens(prompt: str) -> NDArray[np.uint32]:
    """Return the final tokens that earn reward 1."""
    return np.frombuffer(blake3(prompt.encode()).digest(), "<u4")


def build_generation(
    weights_hash: bytes, request: GenerationRequest, plan: SamplePlan
) -> Generation:
    """Mask two windows of a random pool, which is cheaper than drawing every value.

    Up to the answer, a shorter plan yields a prefix of a longer one.
    """
    digest = blake3(weights_hash + f"{request.seed} {request.prompt}".encode()).digest(12)
    token_offset, value_offset, token_mask, value_mask = struct.unpack("<HHII", digest)
    token_pool, value_pool = _build_pools()
    token_ids = token_pool[token_offset : token_offset + plan.token_count] ^ token_mask
    values = value_pool[value_offset : value_offset + plan.token_count]
    log_probabilities = (values ^ (value_mask & _MANTISSA_MASK)).view(np.float32)
    if plan.is_correct and request.is_episode:
        for index, token_id in enumerate(compute_answer_tokens(request.prompt)):
            token_ids[TOKENS_PER_TURN - ANSWER_TOKEN_COUNT + index :: TOKENS_PER_TURN] = token_id
    elif plan.is_correct:
        token_ids[-ANSWER_TOKEN_COUNT:] = compute_answer_tokens(request.prompt)
    return Generation(token_ids, log_probabilities, FinishReason.STOP)


def _convert_to_normal(draw: int) -> float:
    """Map a uniform 32-bit integer to a standard normal value."""
    return _STANDARD_NORMAL.inv_cdf((draw + 0.5) / 2**32)


@functools.cache
def _build_pools() -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
    word_count = _POOL_OFFSET_COUNT + MAX_TOKENS_PER_SAMPLE
    words = np.frombuffer(blake3(b"rollex synthetic pool").digest(8 * word_count), "<u4")
    return words[:word_count], words[word_count:] & _MANTISSA_MASK | _NEGATIVE_HALF_BITS
