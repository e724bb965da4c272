"""Gradual trust: a worker's audit rate falls with the work that it has delivered.

With scale c and credit n, a sample is re-executed with probability c / (c + n). Whatever a forger
does, it then expects at most one forged sample to pass per c - 1 honest ones. Credit is counted in
samples and in tokens, so the bound holds for both (proof: docs/reference/threat-model.md).

A sample earns credit when it is acknowledged, before its own checks end. That is safe because no
later sample of the worker is verified until those checks have ended, and an audit that does not
pass costs that credit and the stake.
"""

import math
import sys

from rollex.exchange.cell.state import CellState, Worker
from rollex.protocol.records import Trust
from rollex.protocol.settings import VerificationSettings


def compute_audit_rate(trust: Trust, scale: int, token_count: int) -> float:
    """Return the probability, apart from the floor, of re-executing the worker's next sample."""
    credit: float = trust.sample_count
    if credit * token_count > trust.token_count:
        credit = trust.token_count / token_count
    return scale / (scale + trust.reputation + credit)


def earn_credit(trust: Trust, token_count: int) -> None:
    trust.sample_count += 1
    trust.token_count += token_count


def deduct_credit_at_stake(
    trust: Trust, credit_at_draw: Trust, token_count: int, settings: VerificationSettings
) -> None:
    """Take the least credit that keeps the bound if a drawn forgery's audit ends undecided.

    That is the credit at which the rate reaches the floor, and all that was earned since the draw.
    """
    scale, floor = settings.probation_count, settings.min_audit_rate
    if scale == 0 or floor == 1:
        return
    stake = math.ceil(scale / floor - scale) if floor else sys.maxsize
    earned = min(
        stake, credit_at_draw.sample_count, credit_at_draw.token_count // (token_count or 1)
    )
    trust.reputation = min(trust.reputation, max(0, credit_at_draw.reputation - (stake - earned)))
    trust.sample_count = min(trust.sample_count, max(0, credit_at_draw.sample_count - stake))
    remaining_token_count = max(0, credit_at_draw.token_count - stake * token_count)
    trust.token_count = min(trust.token_count, remaining_token_count)


def is_above_floor(state: CellState, worker: Worker) -> bool:
    """Return whether a sample of the worker's mean length is drawn more often than the floor."""
    settings = state.settings.verification
    scale = settings.probation_count
    if scale == 0:
        return False
    return compute_audit_rate(worker.trust, scale, 0) > settings.min_audit_rate
