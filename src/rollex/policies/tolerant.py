"""Seeded sampling and comparison for policies whose logits differ slightly between machines.

A step picks the token that maximizes log-probability plus Gumbel noise, and its seed fixes the
noise. A verifier recomputes every step on the reported tokens, so a near tie that rounding decided
differently costs only its own small margin, however the rest of the completion diverges.
"""

import math
import struct
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from rollex.policies.interface import Agreement, Comparison, GenerationRequest, Seeds
from rollex.protocol.payloads import FinishReason, Generation

Logits = NDArray[np.float32]
_Values = NDArray[np.float64]

# Zero, with room for rounding.
_MAX_LOG_PROBABILITY = 0.1
# A tokenizer decodes the first tokens of a window differently than it does in context.
_STOP_CONTEXT_TOKEN_COUNT = 4


@dataclass(frozen=True)
class Tolerance:
    """Bounds on the largest error of a generation, in nats: journal/float-tolerance.md."""

    match_margin: float = 0.002
    mismatch_margin: float = 0.1

    def __post_init__(self) -> None:
        if not 0 < self.match_margin <= self.mismatch_margin:
            raise ValueError(
                f"match_margin is {self.match_margin}; expected a positive number up to "
                f"mismatch_margin {self.mismatch_margin}"
            )

    def classify_errors(self, errors: NDArray[np.float64]) -> Comparison:
        position = int(errors.argmax())
        if errors[position] <= self.match_margin:
            return Comparison(Agreement.MATCH)
        # NaN, from an overflow on the verifier, fails both comparisons and so is doubtful.
        is_mismatch = errors[position] > self.mismatch_margin
        return Comparison(
            Agreement.MISMATCH if is_mismatch else Agreement.DOUBTFUL,
            f"position {position}: the token or its log-probability is off by "
            f"{errors[position]:.3g} nats; mismatch_margin is {self.mismatch_margin}",
        )


_DEFAULT_TOLERANCE = Tolerance()


def draw_noise(seed: int, position: int, vocabulary_size: int) -> NDArray[np.float64]:
    """Return Gumbel noise. Unlike a library's generator, a hash cannot change between releases."""
    return _decode_noise(_create_hasher(seed, position).digest(4 * vocabulary_size))


def draw_token_noise(seed: Seeds, token_ids: NDArray[np.int64]) -> NDArray[np.float64]:
    """Return the elements of `draw_noise` for `token_ids` [position, column], and no others."""
    words = []
    seeds = seed.tolist() if isinstance(seed, np.ndarray) else [seed] * len(token_ids)
    for position, row in enumerate(token_ids.tolist()):
        hasher = _create_hasher(seeds[position], position)
        words += [hasher.digest(4, seek=4 * token_id) for token_id in row]
    return _decode_noise(b"".join(words)).reshape(token_ids.shape)


def choose_token(request: GenerationRequest, position: int, logits: Logits) -> tuple[int, float]:
    """Return the token ID of one step and its log-probability, which `top_p` does not change."""
    log_probabilities, scores = _score_tokens(request, position, logits)
    token_id = _find_best_token(log_probabilities, scores, request.sampling.top_p, slack=0.0)
    if token_id is None or not np.isfinite(scores[token_id]):
        raise ValueError(f"the logits at position {position} are not finite")
    return token_id, float(log_probabilities[token_id])


def measure_errors(
    request: GenerationRequest,
    generation: Generation,
    logits: Logits,
    start: int = 0,
    tolerance: Tolerance = _DEFAULT_TOLERANCE,
) -> NDArray[np.float64]:
    """Return the error of each step from `start` on, given teacher-forced `logits` [step, token].

    It is the margin by which another token beats the reported one, or the error of the reported
    log-probability, whichever is larger. A disagreement about the nucleus of `top_p` gives no error
    above a margin of `tolerance` if log-probabilities that are off by that margin explain it.
    """
    errors = np.empty(len(logits))
    # A low temperature magnifies rounding errors.
    scale, top_p = min(1.0, request.sampling.temperature), request.sampling.top_p
    for position, step_logits in enumerate(logits, start):
        token_id = generation.token_ids[position]
        log_probabilities, scores = _score_tokens(request, position, step_logits)
        gap = generation.log_probabilities[position] - log_probabilities[token_id]
        step = log_probabilities, scores, token_id, top_p
        margin = scale * _measure_margin(*step, slack=tolerance.match_margin / scale)
        if top_p < 1 and margin > tolerance.mismatch_margin:
            certain_margin = scale * _measure_margin(*step, slack=tolerance.mismatch_margin / scale)
            margin = max(certain_margin, tolerance.mismatch_margin)
        errors[position - start] = np.maximum(margin, scale * abs(gap))
    return errors


def has_stop_string(
    stop: Sequence[str], decode: Callable[[list[int]], str], token_ids: list[int], length: int
) -> bool:
    """Return whether the text of the last few of `token_ids[:length]` contains one of `stop`."""
    if not stop:
        return False
    window_length = max(len(string.encode()) for string in stop) + _STOP_CONTEXT_TOKEN_COUNT
    text = decode(token_ids[max(0, length - window_length) : length])
    return any(string in text for string in stop)


def find_invalid_value(generation: Generation, max_length: int, vocabulary_size: int) -> str | None:
    """Return what is impossible in `generation` wherever it should have stopped, if anything."""
    token_ids = generation.token_ids
    if not 0 < len(token_ids) <= max_length:
        return f"it has {len(token_ids)} tokens; expected 1 to {max_length}"
    if token_ids.max() >= vocabulary_size:
        return f"token {token_ids.max()} is outside the vocabulary of {vocabulary_size}"
    if (log_probability := generation.log_probabilities.max()) > _MAX_LOG_PROBABILITY:
        return f"a log-probability is {log_probability:.3g}; expected at most 0"
    return None


def find_impossibility(
    generation: Generation,
    max_length: int,
    vocabulary_size: int,
    stop_ids: Collection[int],
    is_stopped: Callable[[list[int], int], bool] | None = None,
) -> str | None:
    """Return why no weights could yield `generation`, if that is so.

    `is_stopped` takes the last two arguments of `has_stop_string`.
    """
    if detail := find_invalid_value(generation, max_length, vocabulary_size):
        return detail
    token_ids = generation.token_ids
    is_stop = np.isin(token_ids, list(stop_ids))
    if is_stopped is not None:
        id_list = token_ids.tolist()
        is_stop |= [is_stopped(id_list, index + 1) for index in range(len(id_list))]
    if is_stop[:-1].any():
        return f"it continues after the stop token at position {is_stop.argmax()}"
    if not is_stop[-1] and len(token_ids) < max_length:
        return f"it ends after {len(token_ids)} of {max_length} tokens without a stop token"
    expected = FinishReason.STOP if is_stop[-1] else FinishReason.LENGTH
    if generation.finish_reason != expected:
        return f"finish_reason is {generation.finish_reason}; expected {expected}"
    return None


def _create_hasher(seed: int, position: int) -> blake3:
    return blake3(struct.pack("<QQ", seed % 2**64, position))


def _decode_noise(stream: bytes) -> NDArray[np.float64]:
    noise: NDArray[np.float64] = -np.log(-np.log((np.frombuffer(stream, "<u4") + 0.5) / 2**32))
    return noise


def _find_best_token(
    log_probabilities: _Values, scores: _Values, top_p: float, slack: float
) -> int | None:
    """Return the best token that is in the nucleus even if log-probabilities are off by `slack`.

    A token is in the nucleus if the more probable ones sum to less than `top_p`. Testing the best
    candidates in turn takes about 1 - ln(`top_p`) passes, which is cheaper than a sort.
    """
    token_id = int(scores.argmax())
    while top_p < 1:
        may_precede = log_probabilities > log_probabilities[token_id] - 2 * slack
        may_precede[token_id] = False
        if _compute_log_mass(log_probabilities[may_precede]) < math.log(top_p) - slack:
            break
        candidate_ids = np.flatnonzero(log_probabilities > log_probabilities[token_id])
        if not len(candidate_ids):
            return None
        token_id = int(candidate_ids[scores[candidate_ids].argmax()])
    return token_id


def _measure_margin(
    log_probabilities: _Values, scores: _Values, token_id: int, top_p: float, slack: float
) -> float:
    """Return by how much `token_id` loses in the most favorable nucleus that `slack` allows."""
    if top_p < 1:
        must_precede = log_probabilities > log_probabilities[token_id] + 2 * slack
        if _compute_log_mass(log_probabilities[must_precede]) - slack >= math.log(top_p):
            return math.inf
    if (best_id := _find_best_token(log_probabilities, scores, top_p, slack)) is not None:
        return float(scores[best_id] - scores[token_id])
    # Any of these may be the most probable token, which is in every nucleus.
    may_be_first = log_probabilities >= log_probabilities.max() - 2 * slack
    return float(scores[may_be_first].min() - scores[token_id])


def _compute_log_mass(log_probabilities: _Values) -> float:
    """At a low temperature, the probabilities themselves underflow to 0."""
    if (largest := float(log_probabilities.max(initial=-math.inf))) == -math.inf:
        return largest
    return largest + math.log(np.exp(log_probabilities - largest).sum())


def _score_tokens(
    request: GenerationRequest, position: int, logits: Logits
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    scaled = (logits.astype(np.float64) - logits.max()) / request.sampling.temperature
    log_probabilities = scaled - np.log(np.exp(scaled).sum())
    noise = draw_noise(request.derive_seed(position), position, len(logits))
    return log_probabilities, log_probabilities + noise
