"""P4: caught means excluded."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import combinations

from msgspec.structs import replace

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

# As in docs/internals/architecture.md, and independent of the ledger's constant.
_VOTE_LIFETIME_S = 5
# A host with an expired vote runs the check again, so it does not pass through every host.
_MAX_HOST_COUNT = 4
# After two hosts' votes, a ban takes one more run, and a wait for a slot or a restart.
_MAX_BAN_DELAY_TO_RUN_RATIO = 2
_MAX_BAN_WAIT_S = 60


def find_catches(
    index: HistoryIndex, *, include_timeouts: bool, needs_quorum: bool = False
) -> dict[int, list[Record]]:
    """Map each caught worker to the calls that show or cause its ban.

    No verifier of a workload is faulty, so the first failure must already keep the worker's samples
    from training. With `needs_quorum`, only a report after which a ban is due counts.
    """
    history = index.history
    catches: list[tuple[int, Record]] = []
    catches += ((ban.worker, ban) for ban in history.get_records(Ban) if ban.is_banned)
    catches += ((ban.worker, ban) for ban in history.get_records(OperatorBan) if not ban.is_lifted)
    reports_by_check: dict[tuple[int, Method], list[Report]] = defaultdict(list)
    for report in sorted(history.get_records(Report), key=lambda report: report.returned_at):
        if report.result is Result.OK or (include_timeouts and report.result is Result.TIMEOUT):
            for verdict in report.verdicts:
                if verdict.judgement is Judgement.FAIL and verdict.sample_id in index.leases:
                    reports_by_check[verdict.sample_id, verdict.method].append(report)
    for (sample_id, _), reports in reports_by_check.items():
        causes = _iterate_deciding_reports(index, reports) if needs_quorum else reports
        catches += ((index.leases[sample_id].worker, report) for report in causes)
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


def _iterate_deciding_reports(index: HistoryIndex, reports: list[Report]) -> Iterator[Report]:
    """Yield those of one check's failing `reports`, sorted by `returned_at`, that require a ban.

    One that requires it only after a further run has that deadline as its `returned_at`.
    """
    for count, report in enumerate(reports):
        earlier = reports[:count]
        others = [each for each in earlier if each.host != report.host]
        if report.quorum == 1:
            yield report
        elif others:
            started_at = min(report.invoked_at, max(each.invoked_at for each in others))
            is_recent = report.returned_at - started_at + index.clock_error_s < _VOTE_LIFETIME_S
            is_repeated = any(
                first.host == report.host != second.host
                and index.is_before(first, second)
                and index.is_before(second, report)
                for first, second in combinations(earlier, 2)
            )
            host_count = 1 + len({each.host for each in others})
            if is_recent or is_repeated or host_count >= _MAX_HOST_COUNT:
                yield report
            else:
                run_s = report.returned_at - reports[0].invoked_at
                delay_s = _MAX_BAN_DELAY_TO_RUN_RATIO * run_s + _MAX_BAN_WAIT_S
                yield replace(report, returned_at=report.returned_at + delay_s)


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
