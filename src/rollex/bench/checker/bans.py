"""P4: caught means excluded."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from rollex.bench.checker.index import HistoryIndex, Violation
from rollex.bench.history.records import (
    Ban,
    Judgement,
    Method,
    OperatorBan,
    Read,
    Record,
    Report,
    Result,
    Reveal,
)


def find_catches(
    index: HistoryIndex, *, include_timeouts: bool, needs_quorum: bool = False
) -> dict[int, list[Record]]:
    """Map each caught worker to the calls that show or cause its ban.

    No verifier of a workload is faulty, so the first failure must already keep the worker's samples
    from training. With `needs_quorum`, only a report that completes a quorum counts.
    """
    history = index.history
    catches: list[tuple[int, Record]] = []
    catches += ((ban.worker, ban) for ban in history.get_records(Ban) if ban.is_banned)
    catches += ((ban.worker, ban) for ban in history.get_records(OperatorBan) if not ban.is_lifted)
    hosts_by_check: dict[tuple[int, Method], set[str]] = defaultdict(set)
    for report in sorted(history.get_records(Report), key=lambda report: report.returned_at):
        if report.result is Result.OK or (include_timeouts and report.result is Result.TIMEOUT):
            for verdict in report.verdicts:
                if verdict.judgement is Judgement.FAIL and verdict.sample_id in index.leases:
                    hosts = hosts_by_check[verdict.sample_id, verdict.method]
                    hosts.add(report.host)
                    if not needs_quorum or len(hosts) >= report.quorum:
                        catches.append((index.leases[verdict.sample_id].worker, report))
    return _group_by_machine(index, catches)


def check_bans(index: HistoryIndex) -> Iterator[Violation]:
    catches = find_catches(index, include_timeouts=False)
    bans = find_catches(index, include_timeouts=False, needs_quorum=True)
    calls = index.history.get_records(OperatorBan)
    lifts = _group_by_machine(index, ((call.worker, call) for call in calls if call.is_lifted))

    def find_catch_in_force(
        causes: dict[int, list[Record]], worker: int, call: Record
    ) -> Record | None:
        for catch in causes.get(worker, ()):
            if index.is_before(catch, call) and all(
                index.is_before(lift, catch) or index.is_before(call, lift)
                for lift in lifts.get(worker, ())
            ):
                return catch
        return None

    for sample_id, seal in index.seals.items():
        lease = index.leases.get(sample_id)
        if lease is not None and (catch := find_catch_in_force(catches, lease.worker, seal)):
            yield Violation(
                "P4c" if isinstance(catch, Report) else "P4a",
                f"sample {sample_id} was sealed in step {seal.step} "
                f"after its worker {lease.worker} was caught",
            )
    for shown in index.history.get_records(Ban):
        # A moved machine's ban is listed under its new ID.
        is_allowed = not shown.is_banned and shown.worker not in index.moves
        if is_allowed and find_catch_in_force(bans, shown.worker, shown):
            yield Violation("P4b", f"worker {shown.worker} was caught and later is not banned")
    yield from _check_honest_workers(index, catches)


def _group_by_machine(
    index: HistoryIndex, calls: Iterable[tuple[int, Record]]
) -> dict[int, list[Record]]:
    groups: dict[int, list[Record]] = defaultdict(list)
    for named_worker, call in calls:
        for worker in index.get_worker_ids(named_worker):
            groups[worker].append(call)
    return dict(groups)


def _check_honest_workers(
    index: HistoryIndex, catches: dict[int, list[Record]]
) -> Iterator[Violation]:
    suspects = {call.worker for call in index.history.get_records(Reveal) if call.is_forged}
    suspects |= {call.worker for call in index.history.get_records(OperatorBan)}
    for worker in sorted(catches):
        if suspects.isdisjoint(index.get_worker_ids(worker)):
            yield Violation("P4d", f"worker {worker} was caught but revealed no forged sample")
    for read in index.history.get_records(Read):
        if read.is_reexecuted and not index.has_verdict(
            read.sample_id, Method.REEXECUTED, Judgement.PASS, read
        ):
            yield Violation(
                "P4d", f"sample {read.sample_id} counts as re-executed with no trusted pass"
            )
