"""The seeded screen: finds forgeries with one forward pass of the trainer's current weights.

A sampler picks the token that maximizes log-probability plus Gumbel noise, and the lease's seed
fixes the noise. The trainer's weights are a few steps newer than the sample's, so an honest sample
deviates a little from what they would pick, and a forged one usually deviates a lot. The screen
only selects samples for exact re-execution; it never convicts.

    screen = SeededScreen(measure_deviations)
    client.stream_batches(lambda samples: screen.select_suspects(samples, client.step))
"""

import math
from collections import deque
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollex.learner.batches import TrainingSample
from rollex.protocol.payloads import Generation

# Keeps the log-odds of a nearly certain token from amplifying the rounding of its probability.
_MIN_REMAINDER = 0.01
# Deviations grow about linearly with the version lag. The offset covers rounding at lag 0.
_LAG_OFFSET = 0.25
_MIN_CALIBRATION_COUNT = 200
_MAX_CALIBRATION_COUNT = 2048
_MAX_CALIBRATIONS_PER_CLAIM = 32
_MAX_REMEMBERED_SUSPECTS = 4096


class Deviation(NamedTuple):
    """How far a sample is from the trainer's distribution, in nats."""

    # The most by which another token beats the claimed one, noise included.
    margin: float
    # The same if the claimed token has its claimed probability. That removes most of an honest
    # sample's drift, and none of a forgery's unless it falsifies the log-probability too.
    corrected_margin: float
    # The root mean square difference between claimed and recomputed log-odds.
    log_odds_gap: float


# Per version of lag. They apply until enough re-executed samples have been measured.
INITIAL_THRESHOLDS = Deviation(margin=0.5, corrected_margin=0.1, log_odds_gap=0.3)
# Each statistic's share of the honest samples that are flagged.
_FLAG_SHARES = Deviation(margin=0.35, corrected_margin=0.5, log_odds_gap=0.15)
# An exact policy has no deviation at lag 0, and a threshold of 0 would flag every other lag.
_MIN_THRESHOLDS = Deviation(margin=0.1, corrected_margin=0.01, log_odds_gap=0.05)


def measure_deviation(
    generation: Generation, log_probabilities: NDArray[np.float32], noise: NDArray[np.float32]
) -> Deviation:
    """Compare an untrusted generation with the teacher-forced distribution of each step.

    `log_probabilities` and the seed's `noise` are [step, token], at the sampling temperature.
    """
    token_ids = generation.token_ids
    step_count, vocabulary_size = log_probabilities.shape
    if len(token_ids) != step_count or token_ids.max() >= vocabulary_size:
        return Deviation(math.inf, math.inf, math.inf)
    claimed = np.arange(step_count), token_ids
    scores = log_probabilities + noise
    own_scores = scores[claimed]
    scores[claimed] = -np.inf
    margins = scores.max(axis=1) - own_scores
    gaps = _compute_log_odds(generation.log_probabilities) - _compute_log_odds(
        log_probabilities[claimed]
    )
    return Deviation(
        float(margins.max()), float((margins - gaps).max()), math.sqrt(np.square(gaps).mean())
    )


class SeededScreen:
    """Flags about `honest_flag_rate` of honest samples.

    The thresholds are quantiles over re-executed samples, which are known to be honest, so
    forgers cannot raise them. `measure_deviations` runs the trainer's forward pass.
    """

    def __init__(
        self,
        measure_deviations: Callable[[Sequence[TrainingSample]], Sequence[Deviation]],
        honest_flag_rate: float = 0.015,
    ) -> None:
        self._measure_deviations = measure_deviations
        self._honest_flag_rate = honest_flag_rate
        self._honest_rows: deque[NDArray[np.float64]] = deque(maxlen=_MAX_CALIBRATION_COUNT)
        # Cleared suspects return re-executed, and would bias the quantiles upward.
        self._suspect_ids: deque[int] = deque(maxlen=_MAX_REMEMBERED_SUSPECTS)

    def select_suspects(self, samples: Sequence[TrainingSample], step: int) -> list[int]:
        """Return the sample IDs to withhold from the seal of the step with base version `step`."""
        unchecked = [sample for sample in samples if not sample.record.is_reexecuted]
        if not unchecked:
            return []
        past_suspect_ids = set(self._suspect_ids)
        honest = [
            sample
            for sample in samples
            if sample.record.is_reexecuted and sample.record.sample_id not in past_suspect_ids
        ]
        measured = unchecked + honest[:_MAX_CALIBRATIONS_PER_CLAIM]
        lags = np.array([step - sample.record.version for sample in measured])
        rows = np.array(self._measure_deviations(measured)) / (lags[:, None] + _LAG_OFFSET)
        self._honest_rows.extend(rows[len(unchecked) :])

        is_suspect = (rows[: len(unchecked)] > self._compute_thresholds()).any(axis=1)
        suspect_ids = [unchecked[index].record.sample_id for index in np.flatnonzero(is_suspect)]
        self._suspect_ids.extend(suspect_ids)
        return suspect_ids

    def _compute_thresholds(self) -> NDArray[np.float64]:
        if len(self._honest_rows) < _MIN_CALIBRATION_COUNT:
            return np.array(INITIAL_THRESHOLDS)
        columns = np.array(self._honest_rows).T
        # With this method a new sample exceeds the quantile at the stated rate, on average.
        quantiles = [
            np.quantile(column, 1 - self._honest_flag_rate * share, method="weibull")
            for column, share in zip(columns, _FLAG_SHARES, strict=True)
        ]
        return np.maximum(quantiles, _MIN_THRESHOLDS)


def _compute_log_odds(log_probabilities: NDArray[np.float32]) -> NDArray[np.float64]:
    values = log_probabilities.astype(np.float64)
    odds: NDArray[np.float64] = values - np.log(1 + _MIN_REMAINDER - np.exp(np.minimum(values, 0)))
    return odds
