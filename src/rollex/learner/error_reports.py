"""Records the exception that ends a trainer, for `rollex status`."""

import logging
import traceback

from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.commands import ReportLearnerError
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.limits import MAX_LEARNER_ERROR_LENGTH

logger = logging.getLogger(__name__)

_TIMEOUT_S = 3.0


async def report_error(ledger: LedgerClient, epoch: int, rank: int, error: Exception) -> None:
    """`epoch` is 0 before a session is open. A ledger that does not answer gets no report."""
    while isinstance(error, ExceptionGroup):
        error = error.exceptions[0]
    if isinstance(error, RefusedError) and error.reason is Reason.FENCED:
        return
    text = " ".join("".join(traceback.format_exception_only(error)).split())
    # A file name can contain surrogates, which MessagePack cannot encode.
    detail = text.encode(errors="backslashreplace").decode()[:MAX_LEARNER_ERROR_LENGTH]
    try:
        await ledger.submit(ReportLearnerError(epoch, rank, detail), timeout_s=_TIMEOUT_S)
    except RollexError as failure:
        logger.debug("the ledger did not record the learner's error: %s", failure)
