"""The rule that decides a check. It masks one host whose votes are arbitrary.

tests/unit/exchange/test_decisions.py enumerates its histories.
"""

from collections.abc import Sequence
from enum import Enum, auto

from rollex.exchange.cell.verification.state import Vote
from rollex.protocol.commands import Certainty, Outcome
from rollex.protocol.limits import SCORE_TOLERANCE

QUORUM = 2
# A host abstains with this many errors.
MAX_ERROR_COUNT = 3
_PASS, _FAIL, _ERROR = Outcome.PASS, Outcome.FAIL, Outcome.ERROR


class NoDecision(Enum):
    PENDING = auto()
    UNDECIDED = auto()


def decide_check(
    claim: float | None, votes: Sequence[Vote], host_count: int, excluded_host: str | None = None
) -> Vote | NoDecision:
    """Return the vote that decides the check, if there is one.

    `votes` are in log order, and have none of a host after it is in `list_voted_hosts`.
    `host_count` counts the cell's voters, online or not.
    """
    results = [vote for vote in votes if vote.outcome is _PASS or vote.outcome is _FAIL]
    opinions = (vote for vote in votes if vote.outcome is not _ERROR and vote.host != excluded_host)
    first = next(opinions, None)
    if (
        first is not None
        and first.outcome is _PASS
        and all(vote.outcome is _PASS for vote in results)
        and (is_claim_confirmed(claim, first) or first.certainty is Certainty.SUBJECTIVE)
    ):
        return first
    quorum = min(QUORUM, host_count)
    for vote in results:
        if sum(are_equal_results(vote, other) for other in results) >= quorum:
            return vote
    voted_count = len(list_voted_hosts(votes))
    # One of two hosts that abstain is sound, so the payload is the cause.
    if voted_count >= host_count or voted_count - len(results) >= QUORUM:
        return NoDecision.UNDECIDED
    return NoDecision.PENDING


def is_claim_confirmed(claim: float | None, vote: Vote) -> bool:
    return (
        vote.outcome is _PASS and claim is not None and abs(vote.reward - claim) <= SCORE_TOLERANCE
    )


def are_equal_results(first: Vote, second: Vote) -> bool:
    return first.outcome is second.outcome and abs(first.reward - second.reward) <= SCORE_TOLERANCE


def list_voted_hosts(votes: Sequence[Vote]) -> list[str]:
    """Return the hosts that have given a result or abstained."""
    hosts = [vote.host for vote in votes if vote.outcome is not _ERROR]
    if len(hosts) < len(votes):
        failed = [vote.host for vote in votes if vote.outcome is _ERROR]
        hosts += (host for host in dict.fromkeys(failed) if failed.count(host) >= MAX_ERROR_COUNT)
    return hosts
