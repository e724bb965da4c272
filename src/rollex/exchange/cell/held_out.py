"""The results of held-out sets, from which a ban removes its worker's samples."""

import struct

from rollex.exchange.cell.state import CellState, HeldOutResults, increment_count
from rollex.protocol.records import Totals
from rollex.protocol.samples import Sample

# The cell's version when a sample was evaluated, and its reward.
_RESULT_LAYOUT = struct.Struct("<Id")
# For each worker and set. At an audit rate of 5%, 1 in 700 forgers passes this many samples.
RECENT_RESULT_COUNT = 128


def record_result(state: CellState, sample: Sample, set_name: str) -> None:
    reward = sample.reward or 0.0
    _add_results(state.totals, set_name, 1, reward)
    by_set = state.held_out_results.setdefault(sample.worker_id, {})
    results = by_set.setdefault(set_name, HeldOutResults())
    results.count += 1
    results.reward_sum += reward
    recent = results.encoded_recent + _RESULT_LAYOUT.pack(state.version, reward)
    results.encoded_recent = recent[-RECENT_RESULT_COUNT * _RESULT_LAYOUT.size :]


def remove_results(state: CellState, worker_id: int) -> None:
    """Remove all of the worker's samples from the totals, and its recent ones from the history."""
    totals = state.totals
    for set_name, results in state.held_out_results.pop(worker_id, {}).items():
        _add_results(totals, set_name, -results.count, -results.reward_sum)
        recent = [*_RESULT_LAYOUT.iter_unpack(results.encoded_recent)]
        recent_sum = sum(reward for _, reward in recent)
        if charted_count := results.count - len(recent):
            increment_count(totals.removed_held_out_counts, set_name, charted_count)
            sums = totals.removed_held_out_reward_sums
            sums[set_name] = sums.get(set_name, 0.0) + results.reward_sum - recent_sum
        for point in reversed(state.batches.history):
            while recent and recent[-1][0] >= point.step.version:
                recent_sum -= recent.pop()[1]
            if not recent:
                break
            _add_results(point.totals, set_name, -len(recent), -recent_sum)


def _add_results(totals: Totals, set_name: str, count: int, reward_sum: float) -> None:
    increment_count(totals.held_out_counts, set_name, count)
    sums = totals.held_out_reward_sums
    sums[set_name] = sums.get(set_name, 0.0) + reward_sum
