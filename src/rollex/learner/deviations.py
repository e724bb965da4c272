"""Measures how far a sample is from what the trainer's logits and the sample's seed would yield.

A sampler picks the token that maximizes log-probability plus Gumbel noise, and the task's seeds
fix the noise. Only the most probable tokens are compared with the reported one, so a large
vocabulary stays on the trainer's device and needs little noise: journal/screen-any-trainer.md.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollex.learner.batches import TrainingSample
from rollex.policies.interface import GumbelPolicy, Seeds, uses_position_seeds
from rollex.protocol.batches import SampleRecord
from rollex.protocol.payloads import Generation
from rollex.protocol.seeds import build_position_seeds

# A NumPy array or a PyTorch tensor [position, token] of any floating-point type, on any device.
Logits = Any
_Values = NDArray[np.floating[Any]]

_RIVAL_COUNT = 8
# Bounds the temporary float32 copies of the logits.
_BLOCK_ELEMENT_COUNT = 2**22
# Keeps the log-odds of a nearly certain token from amplifying the rounding of its probability.
_MIN_REMAINDER = 0.01
# A policy may round a log-probability by this many nats.
_MAX_ROUNDING = 0.002


class Deviation(NamedTuple):
    """How far a sample is from the trainer's distribution, in nats."""

    # The most by which another token beats the reported one, noise included.
    margin: float
    # The same if the reported token has its reported probability. That removes most of an honest
    # sample's drift, and none of a forgery's unless it falsifies the log-probability too.
    corrected_margin: float
    # The root mean square difference between reported and recomputed log-odds.
    log_odds_gap: float


_INFINITE_DEVIATION = Deviation(math.inf, math.inf, math.inf)


class Candidates(NamedTuple):
    """Each step's reported token, then its most probable ones in order. Both are [step, column]."""

    token_ids: NDArray[np.int64]
    log_probabilities: _Values


def measure_sample(policy: GumbelPolicy, sample: TrainingSample, logits: Logits) -> Deviation:
    """Compare an unsealed sample with raw `logits`, whose last rows predict its completion."""
    generation, record = sample._generation, sample.record
    token_count = sample.completion_length
    if logits.ndim != 2 or len(logits) < token_count:
        raise ValueError(
            f"the logits of sample {record.sample_id} have shape {tuple(logits.shape)}; expected "
            f"[position, token] with at least {token_count} positions"
        )
    if generation.token_ids.max() >= logits.shape[1]:
        return _INFINITE_DEVIATION
    sampling, logits = record.sampling, logits[-token_count:]
    if generation.observations:
        logits = logits[generation.merge_observations()[1]]
    candidates = select_candidates(logits, generation.token_ids, sampling.temperature)
    noise = policy.draw_token_noise(derive_sample_seeds(policy, record), candidates.token_ids)
    return compare_candidates(generation, candidates, noise, sampling.top_p)


def derive_sample_seeds(policy: GumbelPolicy, record: SampleRecord) -> Seeds:
    """Return the first argument of `policy.draw_token_noise` for a sample."""
    position_seeds = build_position_seeds(record.seed, record.noise_key)
    if position_seeds is None or not uses_position_seeds(policy):
        return record.seed
    return position_seeds.derive_seeds(record.token_count)


def measure_deviation(
    generation: Generation, log_probabilities: _Values, noise: _Values
) -> Deviation:
    """Like `measure_sample`, given both [step, token] arrays at the sampling temperature."""
    step_count, vocabulary_size = log_probabilities.shape
    if len(generation.token_ids) != step_count or generation.token_ids.max() >= vocabulary_size:
        return _INFINITE_DEVIATION
    candidates = select_candidates(log_probabilities, generation.token_ids, temperature=1.0)
    noise = np.take_along_axis(noise, candidates.token_ids, axis=1)
    return compare_candidates(generation, candidates, noise, top_p=1.0)


def select_candidates(
    logits: Logits, token_ids: NDArray[np.uint32], temperature: float
) -> Candidates:
    select = _select_from_tensor if hasattr(logits, "topk") else _select_from_array
    claimed_ids = token_ids.astype(np.int64)[:, None]
    size = max(1, _BLOCK_ELEMENT_COUNT // logits.shape[1])
    blocks = [
        select(logits[start : start + size], claimed_ids[start : start + size], temperature)
        for start in range(0, len(logits), size)
    ]
    return Candidates(*map(np.concatenate, zip(*blocks, strict=True)))


def compare_candidates(
    generation: Generation, candidates: Candidates, noise: _Values, top_p: float
) -> Deviation:
    token_ids, values = candidates
    if not np.isfinite(values[:, 0]).all():
        return _INFINITE_DEVIATION
    scores = values + noise
    leads = scores[:, 1:] - scores[:, :1]
    # A token that the sampler may have cut off is a rival only by its distance from the cutoff.
    depths, exclusion = _measure_nucleus_distances(values, top_p) if top_p < 1 else (np.inf, 0.0)
    depths = np.where(token_ids[:, 1:] == token_ids[:, :1], -np.inf, depths)
    reported = generation.log_probabilities
    closest = values[:, 0].clip(reported - _MAX_ROUNDING, reported + _MAX_ROUNDING)
    gaps = _compute_log_odds(closest) - _compute_log_odds(values[:, 0])
    return Deviation(
        float(np.minimum(leads, depths).max(initial=exclusion)),
        float(np.minimum(leads - gaps[:, None], depths).max(initial=exclusion)),
        math.sqrt(np.square(gaps).mean()),
    )


def _measure_nucleus_distances(values: _Values, top_p: float) -> tuple[_Values, float]:
    """Return how far inside the nucleus each rival is, and how far outside any reported token is.

    A token crosses the cutoff if it trades ranks with others and the mass before it changes. The
    distance is the larger of those two changes, in nats, for the rank that needs the least.
    """
    reported, rivals = values[:, :1], values[:, 1:]
    probabilities = np.exp(rivals)
    masses = probabilities.cumsum(axis=1)
    # In [step, rival, rank]. Behind the last rank, any part of the remaining mass may precede it.
    drops = rivals[:, :, None] - np.hstack([rivals, rivals[:, -1:]])[:, None]
    before = np.hstack([masses, np.ones_like(reported)])[:, None] - probabilities[:, :, None]
    before = np.maximum(before, (masses - probabilities)[:, :, None])
    with np.errstate(divide="ignore", invalid="ignore"):
        cutoff = _compute_log_odds(np.log(top_p))
        depths = np.maximum(drops, cutoff - _compute_log_odds(np.log(before))).min(axis=2)
        excesses = _compute_log_odds(np.log(masses)) - cutoff
    return depths, float(np.minimum(rivals - reported, excesses).max(initial=0.0))


def _select_from_array(
    logits: Logits, claimed_ids: NDArray[np.int64], temperature: float
) -> Candidates:
    scaled = np.asarray(logits, np.float32) / temperature
    rows, count = np.arange(len(scaled))[:, None], min(_RIVAL_COUNT, scaled.shape[1])
    top_ids = scaled.argpartition(-count)[:, -count:]
    token_ids = np.hstack([claimed_ids, top_ids[rows, np.argsort(-scaled[rows, top_ids])]])
    scaled -= scaled[rows, token_ids[:, 1:2]]
    return Candidates(token_ids, scaled[rows, token_ids] - np.log(np.exp(scaled).sum(1))[:, None])


def _select_from_tensor(
    logits: Logits, claimed_ids: NDArray[np.int64], temperature: float
) -> Candidates:
    scaled = logits.detach().float() / temperature
    top_ids = scaled.topk(min(_RIVAL_COUNT, scaled.shape[1])).indices
    token_ids = np.hstack([claimed_ids, top_ids.cpu().numpy()])
    values = scaled.log_softmax(1).gather(1, top_ids.new_tensor(token_ids))
    return Candidates(token_ids, values.cpu().numpy())


def _compute_log_odds(log_probabilities: _Values) -> NDArray[np.float64]:
    values = log_probabilities.astype(np.float64)
    odds: NDArray[np.float64] = values - np.log(1 + _MIN_REMAINDER - np.exp(np.minimum(values, 0)))
    return odds
