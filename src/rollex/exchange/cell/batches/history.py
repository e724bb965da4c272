"""The run's history, in bounded space: every recent version, and evenly spaced earlier ones."""

import copy

from msgspec.structs import replace

from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.checks import count_queued_rescores
from rollex.protocol.history import HistoryPoint

RECENT_POINT_COUNT = 32
MAX_SPACED_POINT_COUNT = 512


def record_backlog_peaks(state: CellState) -> None:
    """A stall has the largest backlogs, and no publication."""
    batches = state.batches
    batches.max_rescore_backlog = max(batches.max_rescore_backlog, count_queued_rescores(state))
    batches.max_audit_backlog = max(batches.max_audit_backlog, len(state.verification.audits))


def record_history(state: CellState) -> None:
    batches = state.batches
    record_backlog_peaks(state)
    step = replace(batches.step_summaries[-1], metrics=dict(batches.latest_metrics))
    point = HistoryPoint(
        step, copy.deepcopy(state.totals), batches.max_rescore_backlog, batches.max_audit_backlog
    )
    batches.max_rescore_backlog = batches.max_audit_backlog = 0
    stride = 1 << (step.version // MAX_SPACED_POINT_COUNT).bit_length()
    points, batches.history = [*batches.history, point], []
    rescore_backlog = audit_backlog = 0
    for point in points:
        # The peaks of a dropped point move to the next one.
        rescore_backlog = max(rescore_backlog, point.rescore_backlog)
        audit_backlog = max(audit_backlog, point.audit_backlog)
        version = point.step.version
        if version % stride == 0 or step.version - version < RECENT_POINT_COUNT:
            batches.history.append(
                replace(point, rescore_backlog=rescore_backlog, audit_backlog=audit_backlog)
            )
            rescore_backlog = audit_backlog = 0
