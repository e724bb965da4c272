"""What the cell's servers have seen committed. After a reboot, no disk shows that it is current.

A *witness* is a server that stores the latest `CommitPoint` on a disk of its own, and reports it to
every node. A log that ends before such a point has been rolled back.
"""

from collections.abc import Iterable
from typing import Annotated

from msgspec import Meta, Struct

from rollex.consensus.log import Log, Position
from rollex.consensus.state import State

# A witness whose commit point is this much older than the log's end may have missed later entries.
MAX_RECENT_AGE_MS = 5000
# The other witnesses then get this long to report.
STALE_REPORT_WAIT_MS = 10_000
# A witness has one for each of the latest ledger IDs that it has seen.
MAX_COMMIT_POINTS = 16


class CommitPoint(Struct, frozen=True, array_like=True):
    """A committed entry. Positions are comparable only within one `Log.ledger_id`."""

    ledger_id: int
    position: Position
    time_ms: int


class WitnessReport(Struct, frozen=True, array_like=True):
    points: Annotated[list[CommitPoint], Meta(max_length=MAX_COMMIT_POINTS)]
    # False if the witness cannot read its file, or may have been rolled back with a node's disk.
    is_independent: bool = True
    # The latest of `points` that is on the witness's disk.
    saved_point: CommitPoint | None = None


def get_commit_point(state: State) -> CommitPoint | None:
    log, index = state.log, state.commit_index
    if index == 0:
        return None
    return CommitPoint(log.ledger_id, log.get_position(index), log.get_entry(index).time_ms)


def merge_commit_points(latest: dict[int, CommitPoint], points: Iterable[CommitPoint]) -> None:
    """Keep the latest point of each ledger ID in `latest`, in the order of their changes."""
    for point in points:
        if (known := latest.get(point.ledger_id)) is None or known.position < point.position:
            latest.pop(point.ledger_id, None)
            latest[point.ledger_id] = point


class RollbackDetector:
    """Recognizes a point that is reported only after the ledger has resumed without it."""

    def __init__(self, state: State) -> None:
        self._state = state
        # By reported position beyond the commits, this leader's last position at its first report.
        self._ends_at_report: dict[Position, Position] = {}

    def is_absent(self, point: CommitPoint) -> bool:
        """Return whether this node, which must be the leader, can prove that it lacks `point`."""
        state, log, position = self._state, self._state.log, point.position
        if point.ledger_id != log.ledger_id:
            return False
        if log.get_position(state.commit_index) < position:
            return self._has_committed_since_report(position)
        if position.log_index < log.base_index:
            return state.contradicts_commit(position) or log.snapshot.excludes_position(position)
        # Three old disks use the same terms again, but hardly with the same times.
        if not log.has_position(position):
            return True
        return point.time_ms != log.get_entry(position.log_index).time_ms

    def _has_committed_since_report(self, position: Position) -> bool:
        """If so, this leader was not deposed when `position` was committed, and must have it."""
        state, log = self._state, self._state.log
        committed = log.get_position(state.commit_index)
        self._ends_at_report = {
            reported: end
            for reported, end in self._ends_at_report.items()
            if reported > committed and end.term == state.term
        }
        return committed > self._ends_at_report.setdefault(position, log.last_position)


class WitnessReports:
    """The reports that a recovering node has received."""

    def __init__(self, state: State) -> None:
        self._state = state
        self._points: dict[int, CommitPoint] = {}
        self._independent_points: dict[int, CommitPoint] = {}
        # By `is_independent`.
        self._first_report_times_ms: dict[bool, int] = {}

    @property
    def has_commit_points(self) -> bool:
        return bool(self._points)

    def add_report(self, report: WitnessReport) -> None:
        merge_commit_points(self._points, report.points)
        if report.is_independent:
            merge_commit_points(self._independent_points, report.points)
        self._first_report_times_ms.setdefault(report.is_independent, self._state.now_ms)

    def has_point_after(self, ledger_id: int, position: Position) -> bool:
        """An empty log belongs to no ledger yet."""
        point = self._points.get(ledger_id)
        return point is not None and position.log_index > 0 and position < point.position

    def are_sufficient(self, log: Log, witnessed_time_ms: int, *, needs_independent: bool) -> bool:
        """Return whether a witness has reported, and the others have had time to.

        It must remember about as much as one has before, which was up to `witnessed_time_ms`.
        """
        times_ms = self._first_report_times_ms
        report_at_ms = times_ms.get(True, None if needs_independent else times_ms.get(False))
        if report_at_ms is None:
            return False
        point = self._independent_points.get(log.ledger_id)
        if witnessed_time_ms and (
            not point or witnessed_time_ms - point.time_ms > MAX_RECENT_AGE_MS
        ):
            # The others' time begins with the report of one that does.
            times_ms.pop(True, None)
            return False
        end_time_ms = log.get_entry(log.last_index).time_ms
        is_recent = point is not None and end_time_ms - point.time_ms <= MAX_RECENT_AGE_MS
        wait_ms = self._state.config.witness_wait_ms if is_recent else STALE_REPORT_WAIT_MS
        return self._state.now_ms >= report_at_ms + wait_ms
