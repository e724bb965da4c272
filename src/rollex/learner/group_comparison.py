"""The group comparison: finds wrong weights and false log-probabilities with no forward pass.

A token's log-probability depends only on the weights and on the tokens before it. So members of a
group that start on one version must report the same values for as long as their tokens are equal.
The comparison only selects samples for re-execution; it never convicts.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollex.learner.batches import TrainingSample
from rollex.protocol.batches import SampleRecord

# In nats, above the rounding of float32. `GroupComparison` raises it for a noisier policy.
_INITIAL_TOLERANCE = 0.001
_TOLERANCE_MARGIN = 1.25
# Bounds the re-executions that a noisy policy causes until the tolerance has risen.
_MAX_SUSPECT_SHARE = 1 / 8
_MIN_SUSPECT_LIMIT = 8


class _Member(NamedTuple):
    """The first segment of a sample."""

    record: SampleRecord
    token_ids: NDArray[np.uint32]
    log_probabilities: NDArray[np.float32]


class _Gap(NamedTuple):
    """The largest difference between the log-probabilities of `pair` on their common prefix."""

    size: float
    position: int
    pair: tuple[_Member, _Member]
    members: list[_Member]


class GroupComparison:
    """Only re-executed samples raise `tolerance`, so it stays near what re-execution accepts."""

    def __init__(self) -> None:
        self.tolerance = _INITIAL_TOLERANCE

    def select_suspects(self, samples: Sequence[TrainingSample]) -> list[int]:
        """Return the sample IDs to withhold from the seal."""
        gaps: list[_Gap] = []
        for members in _list_comparable_members(samples):
            gaps += _measure_gaps(members)
            for gap in _measure_gaps([member for member in members if member.record.is_reexecuted]):
                self.tolerance = max(self.tolerance, _TOLERANCE_MARGIN * gap.size)
        suspect_ids: dict[int, None] = {}
        limit = max(_MIN_SUSPECT_LIMIT, int(_MAX_SUSPECT_SHARE * len(samples)))
        for gap in sorted(gaps, key=lambda gap: gap.size, reverse=True):
            if gap.size <= self.tolerance or len(suspect_ids) >= limit:
                break
            suspect_ids |= dict.fromkeys(self._select_weaker_side(gap))
        return list(suspect_ids)[:limit]

    def _select_weaker_side(self, gap: _Gap) -> list[int]:
        """A re-executed member outweighs any majority, and a tie selects both sides.

        If forgers are the majority, the group returns with its honest members re-executed.
        """
        position = gap.position
        prefix = gap.pair[0].token_ids[: position + 1]
        claims = [
            (member.record, member.log_probabilities.item(position))
            for member in gap.members
            if np.array_equal(member.token_ids[: position + 1], prefix)
        ]
        sides = [
            [record for record, value in claims if abs(value - side_value) <= self.tolerance / 2]
            for side_value in (member.log_probabilities.item(position) for member in gap.pair)
        ]
        min_support = min(map(_measure_support, sides))
        return [
            record.sample_id
            for side in sides
            if _measure_support(side) == min_support
            for record in side
            if not record.is_reexecuted
        ]


def _list_comparable_members(samples: Sequence[TrainingSample]) -> list[list[_Member]]:
    """Each list is sorted, so a member has its longest common prefix with a neighbor."""
    by_start = defaultdict(list)
    for sample in samples:
        record = sample.record
        by_start[record.group_id, record.version, sample._generation.token_ids.item(0)].append(
            sample
        )
    return [
        sorted(map(_create_member, members), key=lambda member: member.token_ids.tobytes())
        for members in by_start.values()
        if len(members) > 1
    ]


def _create_member(sample: TrainingSample) -> _Member:
    generation = sample._generation
    end = generation.segments[0].token_count if generation.segments else None
    return _Member(sample.record, generation.token_ids[:end], generation.log_probabilities[:end])


def _measure_gaps(members: list[_Member]) -> list[_Gap]:
    gaps = []
    for first, second in pairwise(members):
        count = min(len(first.token_ids), len(second.token_ids))
        # The first tokens are equal, so 0 means that all are.
        count = int((first.token_ids[:count] != second.token_ids[:count]).argmax()) or count
        values = first.log_probabilities[:count], second.log_probabilities[:count]
        sizes = abs(np.subtract(*values, dtype=np.float64))
        position = int(sizes.argmax())
        # A low temperature magnifies rounding errors.
        size = sizes.item(position) * min(1.0, first.record.sampling.temperature)
        gaps.append(_Gap(size, position, (first, second), members))
    return gaps


def _measure_support(records: list[SampleRecord]) -> tuple[bool, int]:
    worker_ids = {record.worker_id for record in records}
    return any(record.is_reexecuted for record in records), len(worker_ids)
