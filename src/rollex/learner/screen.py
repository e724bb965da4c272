"""The seeded screen: finds forgeries in the logits of the trainer's current weights.

Those weights are a few steps newer than a sample's, so an honest sample deviates a little from
what they would pick with its seed, and a forged one usually deviates a lot. The screen only
selects samples for re-execution; it never convicts.

    screen = create_screen(client, compute_logits)
    client.stream_batches(screen)
"""

import logging
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from rollex.learner.batches import TrainingSample
from rollex.learner.client import LearnerClient, Screen
from rollex.learner.deviations import (
    Deviation,
    Logits,
    derive_sample_seeds,
    measure_deviation,
    measure_sample,
)
from rollex.learner.synchronous import SyncLearnerClient
from rollex.policies import load_policy
from rollex.policies.interface import GumbelPolicy
from rollex.protocol.errors import ConfigError

__all__ = [
    "Deviation",
    "SeededScreen",
    "create_screen",
    "derive_sample_seeds",
    "measure_deviation",
    "measure_samples",
]

ComputeLogits = Callable[[Sequence[TrainingSample]], Iterable[Logits]]

DEFAULT_FLAG_RATE = 0.015
# An honest deviation is about proportional to the version lag plus an offset. The offset is large
# if the trainer's rounding differs from the workers' by more than a step changes the weights.
_LAG_OFFSETS = 2.0 ** np.arange(-2, 6)
# With the smallest offset. They apply until enough re-executed samples have been measured.
_INITIAL_THRESHOLDS = Deviation(margin=0.5, corrected_margin=0.1, log_odds_gap=0.3)
# Added to those, per nat of the policy's `rounding_gap`: see journal/screen-any-trainer.md.
_ROUNDING_FACTORS = Deviation(margin=8, corrected_margin=3, log_odds_gap=4)
# In nats at any lag. A re-execution would accept a deviation that is much smaller.
_MIN_THRESHOLD = 0.005
# Each statistic's share of the honest samples that are flagged.
_FLAG_SHARES = Deviation(margin=0.35, corrected_margin=0.5, log_odds_gap=0.15)
# Samples needed to raise the initial thresholds, and those above lag 0 needed to lower them.
_MIN_RAISING_COUNT = 32
_MIN_LOWERING_COUNT = 200
_MAX_CALIBRATION_COUNT = 2048
# The largest values, from which a quantile beyond all values is extrapolated.
_TAIL_COUNT = 6
_MAX_CALIBRATIONS_PER_CLAIM = 32
# In nats per version. A language model's logits of the wrong positions have a gap above 10.
_MAX_HONEST_MEDIAN_GAP = 1.0

logger = logging.getLogger(__name__)


def create_screen(
    client: LearnerClient | SyncLearnerClient,
    compute_logits: ComputeLogits,
    honest_flag_rate: float = DEFAULT_FLAG_RATE,
) -> Screen:
    """Return a `screen` for every call of `client.stream_batches`.

    `compute_logits(samples)` returns or yields each sample's logits [position, token] under the
    trainer's weights, before temperature. The last rows must predict all of its generated tokens.
    """
    policy = load_policy(client.settings.policy)
    if not isinstance(policy, GumbelPolicy):
        raise ConfigError(
            f"run.policy {client.settings.policy.name!r} has no method draw_token_noise, "
            "which the seeded screen needs"
        )
    measure_deviations = partial(measure_samples, policy, compute_logits)
    screen = SeededScreen(measure_deviations, honest_flag_rate, getattr(policy, "rounding_gap", 0))
    return lambda samples: screen.select_suspects(samples, client.step)


def measure_samples(
    policy: GumbelPolicy, compute_logits: ComputeLogits, samples: Sequence[TrainingSample]
) -> list[Deviation]:
    pairs = zip(samples, compute_logits(samples), strict=True)
    return [measure_sample(policy, sample, logits) for sample, logits in pairs]


class SeededScreen:
    """Flags about `honest_flag_rate` of honest samples.

    The thresholds are quantiles over re-executed samples, which are known to be honest, so
    forgers cannot raise them. `measure_deviations` runs the trainer's forward pass.
    `rounding_gap` is the median `log_odds_gap` that the workers' arithmetic causes at lag 0.
    """

    def __init__(
        self,
        measure_deviations: Callable[[Sequence[TrainingSample]], Sequence[Deviation]],
        honest_flag_rate: float = DEFAULT_FLAG_RATE,
        rounding_gap: float = 0.0,
    ) -> None:
        if not 0 <= honest_flag_rate <= 1:
            raise ValueError(f"honest_flag_rate is {honest_flag_rate}; expected 0 to 1")
        self._measure_deviations = measure_deviations
        self._honest_flag_rate = honest_flag_rate
        self._rounding_allowances = rounding_gap * np.array(_ROUNDING_FACTORS)
        # Each row is a lag and then a `Deviation`.
        self._honest_rows: deque[list[float]] = deque(maxlen=_MAX_CALIBRATION_COUNT)
        self._has_reported_wrong_logits = False

    def select_suspects(self, samples: Sequence[TrainingSample], step: int) -> list[int]:
        """Return the sample IDs to withhold from the seal of the step with base version `step`."""
        unchecked = [sample for sample in samples if not sample.record.is_reexecuted]
        if not unchecked:
            return []
        # Cleared suspects, of any rank, would bias the quantiles upward.
        honest = [s for s in samples if s.record.is_reexecuted and not s.record.was_withheld]
        measured = unchecked + honest[:_MAX_CALIBRATIONS_PER_CLAIM]
        lags = [step - sample.record.version for sample in measured]
        rows, honest_rows = np.vsplit(
            np.column_stack([lags, self._measure_deviations(measured)]), [len(unchecked)]
        )
        self._honest_rows.extend(honest_rows[np.isfinite(honest_rows).all(axis=1)].tolist())
        is_plausible = (rows[:, 1:] <= self._compute_thresholds(rows[:, :1])).all(axis=1)
        return [unchecked[index].record.sample_id for index in np.flatnonzero(~is_plausible)]

    def _compute_thresholds(self, lags: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return [sample, statistic] for `lags` [sample, 1]."""
        initial = np.outer(lags + _LAG_OFFSETS[0], _INITIAL_THRESHOLDS)
        initial += self._rounding_allowances
        if len(self._honest_rows) < _MIN_RAISING_COUNT:
            return initial
        honest_lags, deviations = np.hsplit(np.array(self._honest_rows), [1])
        self._report_wrong_logits(float(np.median(deviations[:, -1:] / (honest_lags + 1))))
        offset = _fit_lag_offset(honest_lags, deviations[:, -1:])
        columns = (deviations / (honest_lags + offset)).T
        quantiles = [
            _estimate_quantile(column, self._honest_flag_rate * share)
            for column, share in zip(columns, _FLAG_SHARES, strict=True)
        ]
        can_lower = np.count_nonzero(honest_lags) >= _MIN_LOWERING_COUNT
        return np.outer(lags + offset, quantiles).clip(min=_MIN_THRESHOLD if can_lower else initial)

    def _report_wrong_logits(self, median_gap: float) -> None:
        """The thresholds adapt to any error of the trainer, and then let forgeries pass."""
        if median_gap > _MAX_HONEST_MEDIAN_GAP and not self._has_reported_wrong_logits:
            self._has_reported_wrong_logits = True
            logger.error(
                "the screen cannot detect forgeries: the logits differ from honest samples by "
                "%.1f nats per version. Compute them with the current weights on "
                "sample.build_sequence(prompt_ids).input_ids, with no padding on the right",
                median_gap,
            )


def _estimate_quantile(values: NDArray[np.float64], tail_share: float) -> float:
    """Return the value that a new sample exceeds with probability `tail_share`, on average.

    It exceeds the maximum of n values with probability 1 / (n + 1). Beyond that, this assumes an
    exponential tail.
    """
    expected_count = tail_share * (len(values) + 1)
    if expected_count >= 1:
        return float(np.quantile(values, 1 - tail_share, method="weibull"))
    if expected_count == 0:
        return np.inf
    tail = np.sort(values)[-_TAIL_COUNT - 1 :]
    factor = (len(tail) / expected_count) ** (1 / _TAIL_COUNT) - 1
    return float(max(tail[-1], tail[0] + factor * (tail - tail[0]).sum()))


def _fit_lag_offset(lags: NDArray[np.float64], gaps: NDArray[np.float64]) -> float:
    """Return the offset that leaves `gaps` the least relative spread, or the smallest of a tie."""
    scaled_gaps = (gaps + _MIN_THRESHOLD) / (lags + _LAG_OFFSETS)
    spreads = scaled_gaps.std(axis=0) / scaled_gaps.mean(axis=0)
    return float(_LAG_OFFSETS[spreads.round(6).argmin()])
