"""Carries the root's updates to a cell, and the cell's reports back. Its leader runs this."""

import asyncio
import logging

from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.cells import CELL_REPORT_INTERVAL_S, CellReport, CellUpdate
from rollex.protocol.commands import FollowRoot, ReportCell
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import CountPendingBans, GetCellUpdate

logger = logging.getLogger(__name__)

# Bounds the entries that one cell adds to the root's log, however often ranks commit.
_MIN_INTERVAL_S = 0.05
_RETRY_DELAY_S = 5.0


async def run_reconciler(
    root: LedgerClient, cell: LedgerClient, cell_index: int, gateway_urls: list[str]
) -> None:
    """Run until cancelled. One reconciler for a cell is enough, and several do no harm."""
    report, wait_s = CellReport(cell_index), CELL_REPORT_INTERVAL_S
    loop = asyncio.get_running_loop()
    while True:
        query = GetCellUpdate(cell_index, report.epoch, report.revision)
        try:
            update = await _wait_for_update(root, cell, query, wait_s)
            report = await cell.submit(FollowRoot(update))
            reported_at = loop.time()
            await root.submit(ReportCell(report, gateway_urls))
            # A ban or a suspicion may be pending until the next update confirms it.
            is_pending = report.ban_keys or report.suspected_batch_ids
            # On a slow link, a full interval on top of two round trips exceeds `CELL_TIMEOUT_MS`.
            remaining_s = reported_at + CELL_REPORT_INTERVAL_S - loop.time()
            wait_s = 0 if is_pending else max(0, remaining_s)
        except RefusedError as error:
            if error.reason is Reason.OTHER_RUN:
                # This is safe, because updates and reports name their own run.
                root.leave_run()
                cell.leave_run()
            else:
                logger.error("cell %d cannot follow the root: %s", cell_index, error)
                await asyncio.sleep(_RETRY_DELAY_S)
        await asyncio.sleep(_MIN_INTERVAL_S)


async def _wait_for_update(
    root: LedgerClient, cell: LedgerClient, query: GetCellUpdate, wait_s: float
) -> CellUpdate:
    """A new ban in the cell ends the wait, because replies are withheld until its report."""
    if wait_s > 0:
        update = asyncio.create_task(root.query(query, wait_s=wait_s))
        ban_count = asyncio.create_task(cell.query(CountPendingBans(), wait_s=wait_s))
        try:
            await asyncio.wait((update, ban_count), return_when=asyncio.FIRST_COMPLETED)
            if update.done() or not ban_count.result():
                return await update
        finally:
            update.cancel()
            ban_count.cancel()
            await asyncio.gather(update, ban_count, return_exceptions=True)
    return await root.query(query, wait_s=0)
