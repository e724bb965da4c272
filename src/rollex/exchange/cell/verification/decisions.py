"""The rule that decides a check. It masks one host whose votes are arbitrary.

tests/unit/exchange/test_decisions.py enumerates its histories.
"""

from collections.abc import Sequence
from enum import Enum, auto

from msgspec.structs import replace

from rollex.exchange.cell.verification.state import Vote
from rollex.protocol.commands import Certainty, Outcome, Verdict
from rollex.protocol.limits import SCORE_TOLERANCE

# A host abstains with this many errors that are not provisional.
MAX_ERROR_COUNT = 3
# No host is repaired, and another broken, within this time.
VOTE_LIFETIME_MS = 5_000
TIMEOUT_STATUS = "timeout"
_PASS, _FAIL, _ERROR = Outcome.PASS, Outcome.FAIL, Outcome.ERROR


class NoDecision(Enum):
    PENDING = auto()
    UNDECIDED = auto()


def decide_check(
    claim: float | None,
    votes: Sequence[Vote],
    host_count: int,
    excluded_host: str | None = None,
    is_subjective: bool = False,
) -> Vote | NoDecision:
    """Return the vote that decides the check, if there is one.

    `votes` are in log order, and have none of a host after it is in `list_voted_hosts`.
    `host_count` counts the cell's voters, online or not. `is_subjective` is set once two hosts have
    agreed that the scorer has no true score; a faulty host can report that of any scorer.
    """
    results: list[Vote] = []
    is_contested = False
    for vote in votes:
        if vote.is_expired:
            is_contested = True
        elif vote.outcome is _PASS or vote.outcome is _FAIL:
            is_first = not is_contested and vote.host != excluded_host
            is_final = is_subjective and is_subjective_score(vote)
            if host_count == 1 or (is_first and (is_final or is_claim_confirmed(claim, vote))):
                return vote
            for earlier in results:
                if are_equal_results(earlier, vote):
                    return earlier
            results.append(vote)
        if vote.outcome is _FAIL or (vote.outcome is not _ERROR and vote.host != excluded_host):
            is_contested = True
    voted_count = len(list_voted_hosts(votes))
    # One of two hosts that abstain is sound, so the payload is the cause.
    if voted_count >= host_count or voted_count - len(results) >= 2:
        return NoDecision.UNDECIDED
    return NoDecision.PENDING


def create_vote(host: str, verdict: Verdict, time_ms: int) -> Vote:
    """An audit's result is always reproducible, so a host cannot avoid being outvoted on it."""
    if verdict.is_audit:
        return Vote(host, verdict.outcome, detail=verdict.detail, time_ms=time_ms)
    return Vote(
        host,
        verdict.outcome,
        verdict.reward,
        verdict.certainty,
        verdict.detail,
        verdict.encoded_components,
        time_ms,
    )


def expire_votes(votes: tuple[Vote, ...], vote: Vote) -> tuple[Vote, ...]:
    """Return `votes`, of which the old ones that `vote` would agree with are expired.

    Their hosts may have been repaired before that of `vote` went wrong. A vote that repeats an
    expired one expires no other: its host gave that result both before and after them.
    """
    if vote.outcome is not _PASS and vote.outcome is not _FAIL:
        return votes
    if any(each.host == vote.host and are_equal_results(each, vote) for each in votes):
        return votes
    cutoff_ms = vote.time_ms - VOTE_LIFETIME_MS
    return tuple(
        replace(each, is_expired=True)
        if each.time_ms < cutoff_ms and are_equal_results(each, vote)
        else each
        for each in votes
    )


def renew_vote(votes: tuple[Vote, ...], vote: Vote) -> tuple[Vote, ...]:
    """Return `votes`, in which the unexpired one that `vote` repeats has the time of `vote`."""
    return tuple(
        replace(each, time_ms=vote.time_ms)
        if each.host == vote.host and not each.is_expired and are_equal_results(each, vote)
        else each
        for each in votes
    )


def list_rerun_hosts(votes: Sequence[Vote], running_hosts: set[str]) -> list[str]:
    """Return the hosts that should run a suspected check again, beside `running_hosts`.

    Runs in series would each expire the vote before, if they take over `VOTE_LIFETIME_MS`. A vote
    gets one rerun, so that a slow host occupies no slot of a fast one for long.
    """
    results = [vote for vote in votes if vote.outcome is _PASS or vote.outcome is _FAIL]
    if running_hosts <= {vote.host for vote in results}:
        return []
    hosts = {vote.host for vote in results if not (vote.is_expired or vote.has_rerun)}
    return sorted(hosts - running_hosts)


def is_claim_confirmed(claim: float | None, vote: Vote) -> bool:
    return (
        vote.outcome is _PASS and claim is not None and abs(vote.reward - claim) <= SCORE_TOLERANCE
    )


def is_provisional_error(vote: Vote) -> bool:
    """The host does not know yet that the payload is the cause, as after a short timeout."""
    return vote.outcome is _ERROR and vote.certainty is Certainty.VARIABLE


def is_reproducible_doubt(vote: Vote) -> bool:
    """Any other doubt may come from a tool's timeout, on this host or on the worker."""
    return vote.outcome is Outcome.DOUBTFUL and vote.certainty is Certainty.REPRODUCIBLE


def refutes_claim(claim: float, vote: Vote) -> bool:
    """A timeout does not, since the host may be slow."""
    if vote.outcome is not _PASS:
        return vote.outcome is _FAIL or is_reproducible_doubt(vote)
    is_lower = claim - vote.reward > SCORE_TOLERANCE
    return is_lower and vote.detail != TIMEOUT_STATUS and not is_subjective_score(vote)


def is_subjective_score(vote: Vote) -> bool:
    return vote.outcome is _PASS and vote.certainty is Certainty.SUBJECTIVE


def are_equal_results(first: Vote, second: Vote) -> bool:
    if is_subjective_score(first) and is_subjective_score(second):
        return True
    return first.outcome is second.outcome and abs(first.reward - second.reward) <= SCORE_TOLERANCE


def list_voted_hosts(votes: Sequence[Vote]) -> list[str]:
    """Return the hosts that have given a result or abstained."""
    hosts = [vote.host for vote in votes if vote.outcome is not _ERROR and not vote.is_expired]
    if len(hosts) < len(votes):
        failed = [v.host for v in votes if v.outcome is _ERROR and not is_provisional_error(v)]
        hosts += (host for host in dict.fromkeys(failed) if failed.count(host) >= MAX_ERROR_COUNT)
    return hosts
