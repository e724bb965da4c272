"""The calls in which a rank waits for the others. They meet only in the ledger."""

import logging
import secrets

from rollex.learner.batches import Rank
from rollex.learner.claims import POLL_S
from rollex.learner.launches import read_launch_id
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.batches import StepPhase
from rollex.protocol.commands import JoinSession, OpenSession, Resumption
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import GetRun, GetStepPhase, RunView
from rollex.protocol.records import DiskReservation
from rollex.protocol.settings import RunSettings

logger = logging.getLogger(__name__)


async def wait_for_run(ledger: LedgerClient) -> RunView:
    while not (view := await ledger.query(GetRun(), wait_s=POLL_S)):
        logger.info("waiting for rank 0 to create the run")
    return view


async def fetch_run(ledger: LedgerClient) -> RunView:
    """Return a run that is known to have been created."""
    if (view := await ledger.query(GetRun())) is None:
        raise RefusedError(Reason.FENCED, "the operator has ended the run")
    return view


async def check_run(ledger: LedgerClient, view: RunView) -> None:
    if (await fetch_run(ledger)).manifest.run_id != view.manifest.run_id:
        raise RefusedError(Reason.FENCED, "the operator has ended the run")


async def enter_session(
    ledger: LedgerClient,
    settings: RunSettings,
    rank: Rank,
    cell_count: int,
    reservation: DiskReservation,
) -> Resumption:
    nonce = secrets.randbits(63)
    if rank.index == 0:
        return await ledger.submit(
            OpenSession(
                rank.session_token,
                settings,
                rank.count,
                nonce,
                cell_count,
                reservation,
                read_launch_id(),
            )
        )
    command = JoinSession(rank.session_token, rank.index, rank.count, nonce, cell_count)
    while True:
        try:
            return await ledger.submit(command, wait_s=POLL_S)
        except RefusedError as error:
            if error.reason is not Reason.NOT_FOUND:
                raise
            logger.info("%s", error.detail)


async def wait_for_phase(
    ledger: LedgerClient, rank: Rank, epoch: int, phase: StepPhase, step: int
) -> None:
    query = GetStepPhase(epoch, step, phase)
    while rank.count > 1 and await ledger.query(query, wait_s=POLL_S) < phase:
        logger.debug("rank %d waits until step %d is %s", rank.index, step, phase.name)
