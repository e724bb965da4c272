"""Explain a ban: who, why, on what evidence, and which samples and versions it concerns."""

import asyncio
import sys
from collections import Counter
from itertools import chain

from msgspec import Struct

from rollex.admin.cells import (
    PROPAGATION_WAIT_S,
    call_cells,
    check_cell_run,
    find_account_cell,
    find_worker_cell,
    wait_for_version,
)
from rollex.admin.history import find_pages, read_page
from rollex.admin.listing import get_worker, list_all, list_machine_records, resolve_account_name
from rollex.admin.runs import list_restart_points
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.run_watcher import check_run_id
from rollex.protocol.cells import get_worker_cell_index
from rollex.protocol.commands import AddBan, RemoveBan, SetAccountBan
from rollex.protocol.errors import Reason, RefusedError, RollexError, UnavailableError
from rollex.protocol.limits import MAX_BAN_DETAIL_LENGTH, SAMPLES_PER_SHORT_COMMAND
from rollex.protocol.queries import (
    LOST_RECORDS_RUN_ID,
    CountConsumedSamples,
    CountPendingBans,
    GetPosition,
    GetStatus,
    HasPreparedSamples,
    ListBans,
    ListRestartPoints,
    ListUndecidedChecks,
    ListWorkers,
    WorkerSummary,
)
from rollex.protocol.records import (
    ACCOUNT_BAN_PREFIX,
    Ban,
    BanCause,
    UndecidedChecks,
    is_account_ban,
)
from rollex.protocol.samples import SampleState

_POLL_INTERVAL_S = 0.1


class BanSummary(Struct):
    worker_id: int
    account: str
    public_key: str
    cause: str
    detail: str
    # The newest version at the time of the ban.
    version: int
    evidence_sample_id: int | None
    excluded_count: int
    consumed_count: int
    is_lifted: bool
    # If set, `version` and the counts are those of that run.
    is_from_earlier_run: bool


class WorkerImpact(Struct):
    """What became of one worker's samples."""

    excluded_sample_ids: list[int]
    # By the version that the samples went into: how many did, and how many were not re-executed.
    consumed_counts: dict[int, int]
    unchecked_counts: dict[int, int]
    # The worker's consumed samples that are not listed, since they precede the steps read.
    earlier_consumed_count: int
    # Its consumed samples of earlier runs, if this run started from an earlier run's checkpoint.
    # None if they are unknown: 0.5.0 kept only the count of its account, or a cell lost records.
    inherited_consumed_count: int | None = 0
    # Its audits and disputed scores that ended without a decision, in all runs.
    undecided_check_count: int = 0
    # No count includes their samples, and the ledger does not record which machines they had.
    abandoned_cell_indexes: list[int] = []

    def add_impact(self, other: "WorkerImpact") -> None:
        """Add that of another ID of the same machine."""
        self.excluded_sample_ids += other.excluded_sample_ids
        self.earlier_consumed_count += other.earlier_consumed_count
        versions = sorted({*self.consumed_counts, *other.consumed_counts})

        def add_counts(*counts: dict[int, int]) -> dict[int, int]:
            return {version: sum(each.get(version, 0) for each in counts) for version in versions}

        self.consumed_counts = add_counts(self.consumed_counts, other.consumed_counts)
        self.unchecked_counts = add_counts(self.unchecked_counts, other.unchecked_counts)

    def find_last_clean_version(self, versions: list[int]) -> int | None:
        """Return the last of `versions` that none of the worker's samples can have gone into."""
        is_start_clean = self.inherited_consumed_count == 0
        return self.find_last_run_clean_version(versions) if is_start_clean else None

    def find_last_run_clean_version(self, versions: list[int]) -> int | None:
        """Like `find_last_clean_version`, for the samples of the current run only."""
        if self.abandoned_cell_indexes:
            versions = [version for version in versions if version == 0]
        return self.find_last_version_before_counted_samples(versions)

    def find_last_version_before_counted_samples(self, versions: list[int]) -> int | None:
        first_version = (
            1 if self.earlier_consumed_count else min(self.consumed_counts, default=sys.maxsize)
        )
        return max((version for version in versions if version < first_version), default=None)


def summarize_ban(ban: Ban) -> BanSummary:
    return BanSummary(
        worker_id=ban.worker_id,
        account=ban.account,
        public_key=ban.public_key.hex(),
        cause=ban.cause.value,
        detail=ban.detail,
        version=ban.version,
        evidence_sample_id=None if ban.evidence is None else ban.evidence.sample.sample_id,
        excluded_count=ban.excluded_count,
        consumed_count=ban.consumed_count,
        is_lifted=ban.is_lifted,
        is_from_earlier_run=ban.is_from_earlier_run,
    )


async def list_worker_bans(cell: CellClients, worker_id: int) -> list[Ban]:
    """Return the worker's bans, oldest first. It must have one."""
    if not (bans := await _list_bans(cell, worker_id)):
        raise RefusedError(Reason.NOT_FOUND, f"worker {worker_id} was never banned")
    return bans


async def list_current_run_bans(
    clients: Clients, worker_id: int
) -> tuple[list[WorkerSummary], list[Ban]]:
    """Return the machine's records, and its bans whose evidence and samples the ledger has.

    The bans of an ID from before a move come first, so the last ban is the one that counts.
    """
    position = await clients.ledger.query(GetPosition(), timeout_s=ADMIN_TIMEOUT_S)
    workers, bans = await list_machine_records(clients, worker_id), []
    for worker in workers:
        cell = await find_worker_cell(clients, worker.worker_id)
        await check_cell_run(cell, get_worker_cell_index(worker.worker_id), position.run_id)
        bans += await _list_bans(cell, worker.worker_id)
    if not bans:
        count = await _count_undecided_checks(await find_worker_cell(clients, worker_id), worker_id)
        suffix = f", but {count} of its checks ended undecided; see `rollex ban report`" * (
            count > 0
        )
        raise RefusedError(Reason.NOT_FOUND, f"worker {worker_id} was never banned{suffix}")
    if not (bans := [ban for ban in bans if not ban.is_from_earlier_run]):
        raise RollexError(f"worker {worker_id} was banned in an earlier run; use its backup")
    return workers, bans


def find_evidence_ban(bans: list[Ban], worker_id: int) -> Ban:
    """Return the latest of a machine's `bans`, or else the one that has its evidence.

    Evidence in the latest ban of `worker_id` itself comes first.
    """
    own_bans = [ban for ban in bans if ban.worker_id == worker_id]
    if own_bans and own_bans[-1].evidence is not None:
        return own_bans[-1]
    latest = bans[-1]
    if latest.evidence is not None or latest.cause is BanCause.OPERATOR:
        return latest
    # A forwarded verdict leaves its evidence with the ID from before the move.
    sources = [ban for ban in bans if ban.worker_id != latest.worker_id and ban.evidence]
    return sources[-1] if sources else latest


async def ban_worker(clients: Clients, worker_id: int, reason: str) -> Ban:
    # The detail decides whether `lift_account_ban` lifts the ban.
    prefix = "machine ban: " if is_account_ban(BanCause.OPERATOR, reason) else ""
    ledger = (await find_worker_cell(clients, worker_id)).ledger
    detail = (prefix + reason)[:MAX_BAN_DETAIL_LENGTH]
    command = AddBan(worker_id, detail, SAMPLES_PER_SHORT_COMMAND)
    return await ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)


async def ban_account(clients: Clients, name: str, reason: str) -> list[Ban]:
    """Stop enrollment, ban every machine, and return their bans. Safe to repeat."""
    name = await resolve_account_name(clients, name)
    command = SetAccountBan(name, True, reason[: MAX_BAN_DETAIL_LENGTH - len(ACCOUNT_BAN_PREFIX)])
    await _set_enrollment_ban(clients, command)
    ledger = (await find_account_cell(clients, name)).ledger
    await ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)
    await _wait_for_pending_bans(ledger)
    return [
        ban for ban in await list_all(ledger, ListBans) if ban.account == name and not ban.is_lifted
    ]


async def lift_account_ban(clients: Clients, name: str) -> list[Ban]:
    """Undo `ban_account`. A machine that was banned for a reason of its own stays banned."""
    name = await resolve_account_name(clients, name)
    ledger = (await find_account_cell(clients, name)).ledger
    await ledger.submit(SetAccountBan(name, is_banned=False), timeout_s=ADMIN_TIMEOUT_S)
    await _set_enrollment_ban(clients, SetAccountBan(name, is_banned=False))
    lifted_bans = []
    for ban in await list_all(ledger, ListBans):
        if ban.account == name and not ban.is_lifted and is_account_ban(ban.cause, ban.detail):
            try:
                command = RemoveBan(ban.worker_id, ban.time_ms)
                lifted_bans.append(await ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S))
            except RefusedError as error:
                # A conflict means that the machine has since got a ban of its own.
                if error.reason is not Reason.CONFLICT:
                    raise
    await _wait_for_pending_bans(ledger)
    return lifted_bans


async def lift_ban(clients: Clients, worker_id: int) -> Ban:
    """A machine that has moved is banned under its latest ID."""
    worker = (await list_machine_records(clients, worker_id))[-1]
    if get_worker_cell_index(worker_id := worker.worker_id):
        await _wait_for_forwarded_bans(clients, worker.public_key)
    cell = await find_worker_cell(clients, worker_id)
    ban = (await list_worker_bans(cell, worker_id))[-1]
    ban = await cell.ledger.submit(RemoveBan(worker_id, ban.time_ms), timeout_s=ADMIN_TIMEOUT_S)
    await _wait_for_pending_bans(cell.ledger)
    return ban


async def fetch_ban_report(
    clients: Clients, worker_id: int, step_count: int
) -> tuple[Ban, WorkerImpact, list[int]]:
    """Return the machine's latest ban, its impact, and the versions that have a kept checkpoint.

    The ban's `consumed_count` and the impact cover every ID that the machine has had.
    """
    position = await clients.ledger.query(GetPosition(), timeout_s=ADMIN_TIMEOUT_S)
    if not position.run_id:
        raise RefusedError(
            Reason.NOT_FOUND,
            "the ledger holds no run, and only a backup has the sample records of an earlier run",
        )
    workers, bans = await list_current_run_bans(clients, worker_id)
    kept_versions = [*await list_restart_points(clients)]
    impact = WorkerImpact([], {}, {}, 0)
    for worker in workers:
        cell = await find_worker_cell(clients, worker.worker_id)
        await _wait_for_outcomes(cell, worker, max(kept_versions, default=0))
        impact.add_impact(await trace_worker(cell, bans, step_count, worker.worker_id))
        impact.undecided_check_count += await _count_undecided_checks(cell, worker.worker_id)
    impact.inherited_consumed_count = await count_inherited_samples(clients, workers)
    impact.abandoned_cell_indexes = await _list_abandoned_cell_indexes(clients)
    # Cell 0 ends a run before any other cell does.
    await check_run_id(clients.ledger, position.run_id, ADMIN_TIMEOUT_S)
    ban = bans[-1]
    ban.consumed_count += sum(w.consumed_count for w in workers if w.worker_id != ban.worker_id)
    ban.evidence = find_evidence_ban(bans, ban.worker_id).evidence
    return ban, impact, kept_versions


async def list_undecided_checks(clients: Clients) -> list[UndecidedChecks]:
    """Return the workers that may have escaped a ban, those with most votes for one first."""
    records = await call_cells(clients, lambda cell: list_all(cell.ledger, ListUndecidedChecks))
    return sorted(chain(*records), key=lambda each: (-each.suspected_count, -each.count))


async def _count_undecided_checks(cell: CellClients, worker_id: int) -> int:
    query = ListUndecidedChecks(worker_id=worker_id)
    return sum(each.count for each in await cell.ledger.query(query, timeout_s=ADMIN_TIMEOUT_S))


async def count_inherited_samples(clients: Clients, workers: list[WorkerSummary]) -> int | None:
    """Return an upper bound of a machine's samples in version 0, or None if none is known."""
    points = await clients.ledger.query(ListRestartPoints(), timeout_s=ADMIN_TIMEOUT_S)
    if points.start is None:
        return 0
    has_lost_records = LOST_RECORDS_RUN_ID in points.ancestor_run_ids
    if has_lost_records or await _list_abandoned_cell_indexes(clients):
        return None
    if b"" not in points.ancestor_run_ids:
        workers = [each for each in workers if each.last_consumed_run_id in points.ancestor_run_ids]
    elif await _count_unattributed_samples(clients, workers[-1]) > 0:
        return None
    return sum(each.ended_runs_consumed_count for each in workers)


async def _list_abandoned_cell_indexes(clients: Clients) -> list[int]:
    status = await clients.ledger.query(GetStatus(), timeout_s=ADMIN_TIMEOUT_S)
    return status.abandoned_cell_indexes


async def _count_unattributed_samples(clients: Clients, worker: WorkerSummary) -> int:
    """Return how many consumed samples of the worker's account no worker's record counts."""
    query = CountConsumedSamples(worker.account)
    cell_index = get_worker_cell_index(worker.worker_id)
    ledger = clients.cells[cell_index].ledger
    total_count, attributed_count = await ledger.query(query, timeout_s=ADMIN_TIMEOUT_S)
    if cell_index > 0:
        # An account that has moved brings its total, and leaves its workers' counts in cell 0.
        attributed_count += (await clients.ledger.query(query, timeout_s=ADMIN_TIMEOUT_S))[1]
    return total_count - attributed_count


async def trace_worker(
    cell: CellClients, bans: list[Ban], step_count: int, worker_id: int | None = None
) -> WorkerImpact:
    """Read records, newest first, up to the worker's first or `step_count` steps before its ban.

    `bans` are those of one machine, and `worker_id` is its ID in `cell`, by default the banned one.
    """
    ban = bans[-1]
    worker_id = ban.worker_id if worker_id is None else worker_id
    excluded_count = sum(each.excluded_count for each in bans if each.worker_id == worker_id)
    unlisted_count = (await get_worker(cell.ledger, worker_id)).consumed_count
    steps = range(ban.version - step_count, sys.maxsize if ban.is_lifted else ban.version + 1)
    excluded_ids: list[int] = []
    consumed_counts: Counter[int] = Counter()
    unchecked_counts: Counter[int] = Counter()
    for page_index in reversed(await find_pages(cell, steps)):
        # The counts of a worker whose ban is lifted may still grow.
        if unlisted_count == 0 and len(excluded_ids) == excluded_count and not ban.is_lifted:
            break
        for sample in await read_page(cell, page_index):
            if sample.worker_id != worker_id:
                continue
            if sample.state is SampleState.EXCLUDED:
                excluded_ids.append(sample.sample_id)
            elif sample.step is not None and sample.step in steps:
                unlisted_count -= 1
                consumed_counts[sample.step + 1] += 1
                unchecked_counts[sample.step + 1] += not sample.is_reexecuted
    return WorkerImpact(
        sorted(excluded_ids),
        dict(sorted(consumed_counts.items())),
        dict(sorted(unchecked_counts.items())),
        max(0, unlisted_count),
    )


async def _wait_for_outcomes(cell: CellClients, worker: WorkerSummary, version: int) -> None:
    """Raise unless the cell knows which of the worker's samples the root has committed.

    A worker whose ban is lifted prepares more, so for it only the steps before `version` count.
    """
    if not worker.is_banned:
        await wait_for_version(cell, version)
    elif await cell.ledger.query(
        HasPreparedSamples(worker.worker_id), wait_s=PROPAGATION_WAIT_S, timeout_s=ADMIN_TIMEOUT_S
    ):
        raise UnavailableError(
            f"the cell of worker {worker.worker_id} has not heard whether its last samples were "
            "trained on; repeat the command once that cell reaches cell 0"
        )


async def _list_bans(cell: CellClients, worker_id: int) -> list[Ban]:
    return [ban for ban in await list_all(cell.ledger, ListBans) if ban.worker_id == worker_id]


async def _wait_for_forwarded_bans(clients: Clients, public_key: bytes) -> None:
    """Cell 0 shows a moved machine as banned until its cell has every ban from there."""
    query = ListWorkers(public_key=public_key)
    for _ in range(round(PROPAGATION_WAIT_S / _POLL_INTERVAL_S)):
        records = await clients.ledger.query(query, timeout_s=ADMIN_TIMEOUT_S)
        if not any(record.is_banned for record in records):
            return
        await asyncio.sleep(_POLL_INTERVAL_S)
    raise UnavailableError(
        "the machine's cell has not confirmed a ban from cell 0, which would undo the removal; "
        "repeat the command once that cell reaches cell 0"
    )


async def _wait_for_pending_bans(ledger: LedgerClient) -> None:
    count = await ledger.query(CountPendingBans(), timeout_s=ADMIN_TIMEOUT_S)
    while known_count := count:
        query = CountPendingBans(known_count)
        count = await ledger.query(query, wait_s=PROPAGATION_WAIT_S, timeout_s=ADMIN_TIMEOUT_S)
        if count == known_count:
            raise UnavailableError(
                f"cell 0 has not confirmed {count} bans or removals of bans, which the loss of "
                "their cell would undo; repeat the command once that cell reaches cell 0"
            )


async def _set_enrollment_ban(clients: Clients, command: SetAccountBan) -> None:
    """Machines enroll in cell 0. It lacks only accounts that can enroll no second machine."""
    try:
        await clients.ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)
    except RefusedError as error:
        if error.reason is not Reason.NOT_FOUND:
            raise
