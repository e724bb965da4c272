"""Throttles a worker whose samples are mostly rejected, or whose scores are false.

Neither is proof for a ban. Each adds to a debt that the worker's further samples pay off, so the
rare ones of an honest worker cost nothing.
"""

from rollex.exchange.cell.scheduling.throttling import record_loss
from rollex.exchange.cell.state import CellState, Worker
from rollex.exchange.cell.verification.state import Check, RejectionDebt
from rollex.protocol.commands import Certainty, Outcome
from rollex.protocol.samples import Sample

REJECTION_DEBT = 1.0
# An honest worker reports an exact score wrongly only after a timeout.
FALSE_SCORE_DEBT = 4.0
# A debt up to this, and one faulty problem's group, is no sign against the worker.
_MAX_CREDIBLE_DEBT = 4
_THROTTLE_TO_CREDIBLE_RATIO = 2


def is_caused_by_worker(state: CellState, sample: Sample, check: Check) -> bool:
    """Return whether no host has passed `sample`, and no other worker has failed its problem."""
    group = state.get_group(sample.task_id)
    is_problem_suspected = group.avoided_worker_id != sample.worker_id and any(
        count >= 1 for count in group.failure_counts.values()
    )
    outcomes = {vote.outcome for vote in check.votes}
    return bool(outcomes) and Outcome.PASS not in outcomes and not is_problem_suspected


def is_irreproducible(state: CellState, check: Check) -> bool:
    """Standbys may be slow, so their timeouts do not count unless another host has voted too."""
    voters = state.verification.voters
    first_hosts = {
        host for host, each in voters.items() if not each.is_standby and each.can_vote(False)
    }
    is_replaced = bool(first_hosts) and first_hosts.isdisjoint(vote.host for vote in check.votes)
    return any(
        vote.outcome is Outcome.DOUBTFUL
        and not (is_replaced and vote.certainty is Certainty.VARIABLE)
        for vote in check.votes
    )


def is_credible(state: CellState, worker: Worker) -> bool:
    """Otherwise its rejections use up little of their tasks' attempts."""
    return _compute_debt(state, worker) <= _MAX_CREDIBLE_DEBT + state.settings.group_size


def add_debt(state: CellState, worker: Worker, amount: float) -> bool:
    """Return whether the sample has counted toward a throttle."""
    # The results of the samples that wait may arrive together.
    limit = _THROTTLE_TO_CREDIBLE_RATIO * (_MAX_CREDIBLE_DEBT + state.settings.group_size)
    limit += len(worker.unverified_ids) // 2
    debt = min(_compute_debt(state, worker) + amount, 2.0 * limit)
    state.verification.rejection_debts[worker.worker_id] = RejectionDebt(
        debt, worker.acknowledged_count
    )
    if debt > limit:
        charge_rejection(state, worker)
    return debt > limit


def charge_rejection(state: CellState, worker: Worker) -> None:
    """The sample must cost more than a withheld one, though it has counted as a delivery."""
    record_loss(state, worker)
    record_loss(state, worker)


def _compute_debt(state: CellState, worker: Worker) -> float:
    debt = state.verification.rejection_debts.get(worker.worker_id)
    return 0.0 if debt is None else debt.compute_amount(worker.acknowledged_count)
