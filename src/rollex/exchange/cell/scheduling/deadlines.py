"""The samples that the open step must take because `max_batch_samples` bounds the later ones.

Many groups that began together, as in a run's first step, reach their last fresh step together.
If they all wait for it, the learner first idles, and then cannot take them all
(journal/capped-start.md).
"""

from itertools import islice

from rollex.exchange.cell.lifecycle import ACKNOWLEDGED, CLAIMED
from rollex.exchange.cell.state import CellState

_SCANS_PER_STEP = 16
# Of a version with more live samples, a scan visits an even selection.
_MAX_VISITED_SAMPLES = 512


def count_excess_due_samples(state: CellState) -> float:
    """Return how many samples the open step must take beyond its claims and complete groups."""
    if not (due_count := state.scheduling.due_sample_count):
        return -float("inf")
    taken_count = sum(state.batches.step.lag_counts) + state.state_counts[CLAIMED]
    return due_count - taken_count - state.batches.complete_sample_count


def scan_deadlines_if_due(state: CellState) -> None:
    if state.time_ms >= state.scheduling.next_deadline_scan_ms:
        scan_deadlines(state)


def scan_deadlines(state: CellState) -> None:
    """Set `due_sample_count`. Leases do not count, since they may miss their deadlines anyway."""
    settings, scheduling = state.settings, state.scheduling
    versions = range(state.min_context_version, state.version + 1)
    excess_count = 0
    # The first test is cheaper, and rarely true.
    for count_samples in (_count_live_samples, _count_delivered_samples):
        excess_count = sample_count = 0
        for version in versions:
            sample_count += count_samples(state, version)
            if (step_count := version + settings.max_lag - state.version) > 0:
                capacity = step_count * settings.max_batch_samples
                excess_count = max(excess_count, sample_count - capacity)
        if not excess_count:
            break
    scheduling.due_sample_count = excess_count and excess_count + sum(state.batches.step.lag_counts)
    interval_ms = scheduling.step_duration_ms // _SCANS_PER_STEP
    scheduling.next_deadline_scan_ms = state.time_ms + interval_ms


def _count_live_samples(state: CellState, version: int) -> int:
    return sum(map(len, state.live_ids_by_version.get(version, {}).values()))


def _count_delivered_samples(state: CellState, version: int) -> int:
    stride = _count_live_samples(state, version) // _MAX_VISITED_SAMPLES + 1
    samples = state.samples.find_all([*islice(state.iterate_live_ids(version), 0, None, stride)])
    return stride * sum([sample.state >= ACKNOWLEDGED for sample in samples])
