"""The group comparison: finds wrong weights and false log-probabilities with no forward pass.

A token's log-probability depends only on the tokens up to it and on their weights. So members of a
group must report the same values for as long as their tokens and the tokens' versions are equal.
The comparison only selects samples for re-execution; it never convicts.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollex.learner.batches import TrainingSample
from rollex.protocol.batches import SampleRecord

# Members rarely have more tokens in common.
_MAX_PREFIX_LENGTH = 64
_NO_TOKEN = -1
_TOKEN_ID_BITS = 32
# In nats, above the rounding of float32. `GroupComparison` raises it for a noisier policy.
_INITIAL_TOLERANCE = 0.001
_TOLERANCE_MARGIN = 1.25
# The tolerance is at most this multiple of the gap that this share of recent samples exceeds.
# Noise that is rarer costs re-executions instead, so that a few workers cannot raise it.
_NOISE_FACTOR = 4
_NOISY_SHARE = 1 / 8
_RECENT_SAMPLE_COUNT = 2048
# A value that this many workers report, up to the rounding of float32, is taken to have no noise.
_MIN_CONSENSUS_WORKERS = 2
_MAX_CONSENSUS_GAP = 0.0001


class Contradictions(NamedTuple):
    """Sample IDs of the weaker sides, to be withheld, and of stronger ones that no check backs."""

    suspect_ids: list[int]
    contested_ids: list[int]


class GroupComparison:
    """The tolerance covers noise that re-execution has accepted, while many samples have it."""

    def __init__(self) -> None:
        self._tolerance = _INITIAL_TOLERANCE
        self._max_reexecuted_gap = 0.0
        # By sample ID, oldest first: the gap to the closest neighbor, unless it is a suspect's.
        self._recent_gaps: dict[int, float] = {}

    def select_suspects(self, samples: Sequence[TrainingSample]) -> list[int]:
        """Return the sample IDs to withhold from the seal."""
        return self.find_contradictions(samples).suspect_ids

    def find_contradictions(self, samples: Sequence[TrainingSample]) -> Contradictions:
        by_start = defaultdict(list)
        for sample in samples:
            first_token_id = sample._generation.token_ids.item(0)
            by_start[sample.record.group_id, sample.record.version, first_token_id].append(sample)
        if len(by_start) == len(samples):
            return Contradictions([], [])
        table = _PrefixTable([members for members in by_start.values() if len(members) > 1])
        rows = table.sort_rows()
        gaps = table.measure_gaps(rows)
        max_gaps = gaps.max(axis=1)
        self._update_tolerance(table, rows, max_gaps)

        suspect_ids: dict[int, None] = {}
        contested_ids: dict[int, None] = {}
        # The gap between two re-executed samples may be the sum of two opposite errors. So against
        # a consensus, half of it is all that re-execution is known to accept.
        max_error = _TOLERANCE_MARGIN * self._max_reexecuted_gap / 2
        consensus_tolerance = min(self._tolerance, max(_INITIAL_TOLERANCE, max_error))
        for index in np.argsort(-max_gaps, kind="stable").tolist():
            if max_gaps[index] <= consensus_tolerance:
                break
            needs_consensus = max_gaps[index] <= self._tolerance
            max_gap = _MAX_CONSENSUS_GAP if needs_consensus else self._tolerance / 2
            sides = [
                table.find_agreeing_records(row, int(gaps[index].argmax()), max_gap)
                for row in rows[index : index + 2]
            ]
            if needs_consensus and max(map(_count_workers, sides)) < _MIN_CONSENSUS_WORKERS:
                continue
            suspect_ids |= dict.fromkeys(_select_weaker_side(sides))
            for side in sides:
                if not any(record.is_reexecuted for record in side):
                    contested_ids |= dict.fromkeys(record.sample_id for record in side)
        return Contradictions([*suspect_ids], [i for i in contested_ids if i not in suspect_ids])

    def _update_tolerance(
        self, table: "_PrefixTable", rows: list[int], max_gaps: NDArray[np.float64]
    ) -> None:
        honest_gaps = table.measure_gaps([row for row in rows if table.records[row].is_reexecuted])
        self._max_reexecuted_gap = max(self._max_reexecuted_gap, honest_gaps.max(initial=0))
        recent = self._recent_gaps
        for row, gap in zip(rows, table.select_closest_gaps(rows, max_gaps).tolist(), strict=True):
            if gap <= self._tolerance or table.records[row].is_reexecuted:
                recent[table.records[row].sample_id] = gap
        for sample_id in [*islice(recent, max(0, len(recent) - _RECENT_SAMPLE_COUNT))]:
            del recent[sample_id]
        common_gap = float(np.quantile([0.0, *recent.values()], 1 - _NOISY_SHARE))
        needed = min(_TOLERANCE_MARGIN * self._max_reexecuted_gap, _NOISE_FACTOR * common_gap)
        self._tolerance = max(_INITIAL_TOLERANCE, needed)


class _PrefixTable:
    """The start of each sample, as [row, position]. Tokens of different versions are unequal.

    Only the samples of one item of `sample_sets` are compared with each other.
    """

    def __init__(self, sample_sets: list[list[TrainingSample]]) -> None:
        samples = [sample for members in sample_sets for sample in members]
        self.records = [sample.record for sample in samples]
        self._set_indexes = np.repeat(range(len(sample_sets)), [*map(len, sample_sets)])
        self._token_ids = np.full((len(samples), _MAX_PREFIX_LENGTH), _NO_TOKEN)
        self._log_probabilities = np.zeros(self._token_ids.shape)
        for row, sample in enumerate(samples):
            generation, segments = sample._generation, sample.record.segments
            length = min(len(generation.token_ids), _MAX_PREFIX_LENGTH)
            self._token_ids[row, :length] = generation.token_ids[:length]
            start = 0
            for segment in segments:
                end = min(length, start + segment.token_count)
                version_offset = segment.version - sample.record.version
                self._token_ids[row, start:end] += version_offset << _TOKEN_ID_BITS
                start = end
            self._log_probabilities[row, :length] = generation.log_probabilities[:length]
        # A low temperature magnifies rounding errors.
        temperatures = np.array([record.sampling.temperature for record in self.records])
        self._log_probabilities *= temperatures.clip(max=1)[:, None]

    def sort_rows(self) -> list[int]:
        """In this order, each row has its longest common prefix with a neighbor."""
        keys = [*zip(self._set_indexes.tolist(), map(bytes, self._token_ids), strict=True)]
        return sorted(range(len(keys)), key=keys.__getitem__)

    def measure_gaps(self, rows: list[int]) -> NDArray[np.float64]:
        """Return how much each of `rows` differs from the next; 0 after their common prefix."""
        token_ids = self._token_ids[rows]
        is_equal = (token_ids[:-1] == token_ids[1:]) & (token_ids[1:] != _NO_TOKEN)
        is_equal[:, 0] = np.diff(self._set_indexes[rows]) == 0
        differences = abs(np.diff(self._log_probabilities[rows], axis=0))
        return np.where(np.logical_and.accumulate(is_equal, axis=1), differences, 0)

    def select_closest_gaps(
        self, rows: list[int], max_gaps: NDArray[np.float64]
    ) -> NDArray[np.float64]:
        """Given each row's gap to the next, return that to the closer neighbor in its set."""
        gaps = np.where(np.diff(self._set_indexes[rows]) == 0, max_gaps, np.inf)
        closest: NDArray[np.float64] = np.minimum([*gaps, np.inf], [np.inf, *gaps])
        return closest

    def find_agreeing_records(self, row: int, position: int, max_gap: float) -> list[SampleRecord]:
        """Return those with the tokens of `row` up to `position`, and its log-probability there."""
        prefixes, values = self._token_ids[:, : position + 1], self._log_probabilities[:, position]
        rows = np.flatnonzero(self._set_indexes == self._set_indexes[row])
        rows = rows[(prefixes[rows] == prefixes[row]).all(axis=1)]
        return [self.records[other] for other in rows[abs(values[rows] - values[row]) <= max_gap]]


def _count_workers(records: list[SampleRecord]) -> int:
    return len({record.worker_id for record in records})


def _select_weaker_side(sides: list[list[SampleRecord]]) -> list[int]:
    """A re-executed sample outweighs any majority of workers, and a tie selects both sides.

    If forgers are the majority, the group returns with its honest members re-executed.
    """
    supports = [
        (any(record.is_reexecuted for record in side), _count_workers(side)) for side in sides
    ]
    return [
        record.sample_id
        for side, support in zip(sides, supports, strict=True)
        for record in side
        if support == min(supports) and not record.is_reexecuted
    ]
