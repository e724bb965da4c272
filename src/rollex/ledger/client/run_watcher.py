"""Follows the run's description, its newest manifest and its bans."""

import asyncio
from collections.abc import AsyncGenerator

from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.envelopes import check_same_run
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import GetPosition, GetRun, ListBanChanges, RunView

_POLL_S = 10.0
_MIN_BAN_POLL_INTERVAL_S = 0.25


async def check_run_id(ledger: LedgerClient, run_id: bytes, timeout_s: float | None = None) -> None:
    """Raise unless the ledger still holds `run_id`. Call it after the reads that depend on that.

    Queries are not fenced, and the next run uses the same sample IDs.
    """
    position = await ledger.query(GetPosition(), timeout_s=timeout_s)
    check_same_run(run_id, position.run_id)


async def watch_run(ledger: LedgerClient) -> AsyncGenerator[RunView, None]:
    """Yield the run once it exists, and again after each change. Raise if it is replaced."""
    revision, own_run_id, signed_documents = 0, b"", None
    ledger.checks_recovery_epoch = True
    while True:
        view = await ledger.query(GetRun(revision), wait_s=_POLL_S)
        run_id = b"" if view is None else view.manifest.run_id
        if own_run_id:
            check_same_run(own_run_id, run_id)
        if view is not None and view.revision < revision:
            raise RefusedError(
                Reason.OTHER_RUN,
                f"the run went back from revision {revision} to {view.revision}, as after "
                "a start from old disks; start this process again",
            )
        if view is not None and (
            view.revision > revision or view.signed_documents != signed_documents
        ):
            revision, own_run_id, signed_documents = view.revision, run_id, view.signed_documents
            yield view


async def watch_bans(
    ledger: LedgerClient, banned_worker_ids: set[int]
) -> AsyncGenerator[None, None]:
    """Keep `banned_worker_ids` up to date, and yield after the first answer and each later one."""
    query, wait_s = ListBanChanges(), 0.0
    while True:
        changes = await ledger.query(query, wait_s=wait_s)
        query = ListBanChanges(changes.ban_count, changes.unban_count, changes.moved_count)
        wait_s = _POLL_S
        banned_worker_ids.difference_update(changes.is_banned)
        banned_worker_ids.update(key for key, is_banned in changes.is_banned.items() if is_banned)
        yield
        await asyncio.sleep(_MIN_BAN_POLL_INTERVAL_S)
