"""Lookup tables over a history, shared by the predicates."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import accumulate
from typing import Generic, NamedTuple, TypeVar

from msgspec.structs import replace

from rollex.bench.history.derivations import find_lineage, find_quorum_outages
from rollex.bench.history.files import History
from rollex.bench.history.records import (
    Commit,
    Judgement,
    Lease,
    Method,
    Move,
    Publish,
    Record,
    Report,
    Restore,
    Result,
    Reveal,
    Seal,
)
from rollex.protocol.cells import get_sample_cell_index

K = TypeVar("K")
R = TypeVar("R", bound=Record)

# The states of a sample that is acknowledged and not terminal.
OPEN_STATES = ("acknowledged", "verified", "claimed")


class Violation(NamedTuple):
    predicate: str
    detail: str


class RunningMaximum(Generic[R]):
    """The highest value among the records whose time is at or before a given moment."""

    def __init__(
        self, records: Iterable[R], get_time: Callable[[R], float], get_value: Callable[[R], int]
    ) -> None:
        ordered = sorted(records, key=get_time)
        self._times = [get_time(record) for record in ordered]
        self._maximums = list(accumulate(map(get_value, ordered), max, initial=-1))

    def get_maximum(self, time: float) -> int:
        """Return -1 if no record is that early."""
        return self._maximums[bisect_right(self._times, time)]


def group_records(records: Iterable[R], get_key: Callable[[R], K]) -> dict[K, list[R]]:
    groups: dict[K, list[R]] = defaultdict(list)
    for record in records:
        groups[get_key(record)].append(record)
    return dict(groups)


class HistoryIndex:
    """An attempt is a call that was not refused, and so did or may yet take effect."""

    def __init__(self, history: History) -> None:
        self.history = history
        self.clock_error_s = history.clock_error_s
        self.max_lag = min((call.max_lag for call in history.get_records(Restore)), default=0)
        self.max_context_lag = min(
            (call.max_context_lag or call.max_lag for call in history.get_records(Restore)),
            default=0,
        )
        self.lineage = find_lineage(history)
        self.final_version = self.lineage[-1].step + 1 if self.lineage else 0
        self.trained_steps = {
            sample_id: step.step for step in self.lineage for sample_id in step.sample_ids
        }
        self.leases = {lease.sample_id: lease for lease in reversed(history.get_records(Lease))}
        cell_indexes = {0, *map(get_sample_cell_index, self.leases)}
        self.outages = {key: find_quorum_outages(history, key) for key in cell_indexes}
        self.moves = {move.previous_worker: move.worker for move in history.get_records(Move)}
        self._worker_ids = {worker: pair for pair in self.moves.items() for worker in pair}
        self.commit_attempts = group_records(
            (call for call in history.get_records(Commit) if call.result is not Result.REFUSED),
            lambda call: call.sample_id,
        )
        self.reveal_attempts = group_records(
            (call for call in history.get_records(Reveal) if call.result is not Result.REFUSED),
            lambda call: call.sample_id,
        )
        # The earliest acknowledgement of each sample.
        self.acknowledgements = {
            call.sample_id: call
            for call in sorted(history.get_records(Reveal), key=lambda call: -call.returned_at)
            if call.result is Result.OK
        }
        self.seals = self._index_seals()
        self.verdict_times = self._index_verdicts()
        self.publish_attempts = [
            call for call in history.get_records(Publish) if call.result is not Result.REFUSED
        ]
        self.published_versions = RunningMaximum(
            (call for call in self.publish_attempts if call.result is Result.OK),
            lambda call: call.returned_at + self.clock_error_s,
            lambda call: call.version,
        )

    def get_worker_ids(self, worker: int) -> tuple[int, ...]:
        """Return every ID of the machine, which has two if it has moved."""
        return self._worker_ids.get(worker, (worker,))

    def list_outages(self, sample_id: int) -> list[tuple[float, float]]:
        return self.outages.get(get_sample_cell_index(sample_id), [])

    def is_before(self, first: Record, second: Record) -> bool:
        """Whether `first` returned before `second` was invoked, whatever the clock error."""
        return first.returned_at + self.clock_error_s < second.invoked_at

    def is_stale(self, reveal: Reveal, version: int) -> bool:
        """Return whether a step from `version` may use no token of the sample."""
        newest_version = reveal.segments[-1].version if reveal.segments else reveal.version
        is_too_old = version - reveal.version > self.max_context_lag
        return is_too_old or version - newest_version > self.max_lag

    def has_verdict(
        self, sample_id: int, method: Method, judgement: Judgement, not_after: Record
    ) -> bool:
        reported_at = self.verdict_times[method, judgement].get(sample_id, math.inf)
        return reported_at <= not_after.returned_at + self.clock_error_s

    def _index_seals(self) -> dict[int, Seal]:
        """Map each sample to its seal.

        A batch that is known only from recovery was sealed by a call that got no reply, at some
        time between the first such call and the recovery.
        """
        seals: dict[int, Seal] = {}
        attempts = (
            call for call in self.history.get_records(Seal) if call.result is not Result.REFUSED
        )
        for calls in group_records(attempts, lambda call: call.batch_id).values():
            for seal in (call for call in reversed(calls) if call.result is Result.OK):
                if seal.is_recovered:
                    seal = replace(seal, invoked_at=calls[0].invoked_at)
                seals.update(dict.fromkeys(seal.sample_ids, seal))
        return seals

    def _index_verdicts(self) -> dict[tuple[Method, Judgement], dict[int, float]]:
        """For each kind of verdict, map samples to the `invoked_at` of their first report."""
        times: dict[tuple[Method, Judgement], dict[int, float]] = defaultdict(dict)
        for report in self.history.get_records(Report):
            for verdict in report.verdicts if report.result is not Result.REFUSED else ():
                by_sample = times[verdict.method, verdict.judgement]
                by_sample.setdefault(verdict.sample_id, report.invoked_at)
        return times
