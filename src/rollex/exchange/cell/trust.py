"""Gradual trust: a worker's audit rate falls with the work that it has delivered.

With scale c and credit n, a sample is re-executed with probability c / (c + n). Whatever a forger
does, it then expects at most one forged sample to pass per c - 1 honest ones. Credit is counted in
samples and in tokens, so the bound holds for both (proof: docs/threat-model.md).

A sample earns credit when it is acknowledged, before its own checks end. That is safe because no
later sample of the worker is verified until those checks have ended, and an audit that does not
pass forfeits all credit.
"""

from rollex.exchange.cell.state import CellState, Worker
from rollex.protocol.records import Trust


def compute_audit_rate(trust: Trust, scale: int, token_count: int) -> float:
    """Return the probability, apart from the floor, of re-executing the worker's next sample."""
    credit: float = trust.sample_count
    if credit * token_count > trust.token_count:
        credit = trust.token_count / token_count
    return scale / (scale + trust.reputation + credit)


def earn_credit(trust: Trust, token_count: int) -> None:
    trust.sample_count += 1
    trust.token_count += token_count


def forfeit_credit(worker: Worker) -> None:
    worker.trust = Trust()


def defer_audit(worker: Worker) -> None:
    """Keep the worker on probation until a later sample has passed in place of a lost audit."""
    worker.trust.owed_audit_count += 1
    worker.trust.has_raised_audit_rate = True
    worker.probation_remaining = max(worker.probation_remaining, worker.trust.owed_audit_count)


def is_above_floor(state: CellState, worker: Worker) -> bool:
    """Return whether a sample of the worker's mean length is drawn more often than the floor."""
    settings = state.settings.verification
    scale = settings.probation_count
    if scale == 0 or state.has_released_rules:
        return False
    return compute_audit_rate(worker.trust, scale, 0) > settings.min_audit_rate
