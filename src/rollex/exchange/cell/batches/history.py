"""The run's history, in bounded space: every recent version, and evenly spaced earlier ones."""

import copy

from msgspec.structs import replace

from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.checks import count_queued_rescores
from rollex.protocol.history import HistoryPoint

RECENT_POINT_COUNT = 32
MAX_SPACED_POINT_COUNT = 512


def record_history(state: CellState) -> None:
    step = replace(state.batches.step_summaries[-1], metrics=dict(state.batches.latest_metrics))
    point = HistoryPoint(
        step,
        copy.deepcopy(state.totals),
        count_queued_rescores(state),
        len(state.verification.audits),
    )
    stride = 1 << (step.version // MAX_SPACED_POINT_COUNT).bit_length()
    state.batches.history = [
        kept
        for kept in [*state.batches.history, point]
        if kept.step.version % stride == 0 or step.version - kept.step.version < RECENT_POINT_COUNT
    ]
