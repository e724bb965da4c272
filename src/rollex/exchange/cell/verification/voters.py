"""The cell's verifier hosts. A restart or another process of a host adds no voter."""

from collections.abc import Sequence

from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.decisions import are_equal_results
from rollex.exchange.cell.verification.delays import list_working_hosts
from rollex.exchange.cell.verification.leniency import list_refuted_accounts
from rollex.exchange.cell.verification.state import Vote, Voter
from rollex.protocol.commands import Certainty, Outcome, TakeChecks
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import VoterStatus


def check_not_retired(state: CellState, host: str) -> None:
    if host in state.verification.retired_hosts:
        raise RefusedError(Reason.FORBIDDEN, f"the operator has retired verifier host {host!r}")


def check_known_host(state: CellState, host: str) -> None:
    if host not in state.verification.voters and host not in state.verification.retired_hosts:
        raise RefusedError(Reason.NOT_FOUND, f"cell {state.cell_index} has no voter {host!r}")


def register_voters(state: CellState, command: TakeChecks) -> bool:
    """Return whether the host has ceased to be a voter of one kind of check.

    A peer counts for both kinds before its first poll, so that the host which starts first is not
    trusted. Later polls only add kinds, so that no host can keep changing a quorum.
    """
    check_not_retired(state, command.host)
    if command.verifier_id not in state.verification.verifiers:
        _check_same_pools(state, command)
    voters = state.verification.voters
    for host in (command.host, *command.peers):
        if host not in voters and host not in state.verification.retired_hosts:
            voters[host] = Voter()
    voter, (can_rescore, can_audit) = voters[command.host], command.pools
    is_first_poll, earlier = voter.pools is None, voter.pools or (False, False)
    voter.is_standby = command.is_standby
    voter.pools = earlier[False] or can_rescore, earlier[True] or can_audit
    return is_first_poll and not all(command.pools)


def _check_same_pools(state: CellState, command: TakeChecks) -> None:
    """Otherwise a quorum would lack the host until the last of its verifiers has polled."""
    verification, host = state.verification, command.host
    if {*verification.voters, *command.peers} <= {host, *verification.retired_hosts}:
        return
    for verifier in verification.verifiers.values():
        if verifier.host == host and verifier.pools != command.pools:
            raise RefusedError(
                Reason.CONFLICT,
                f"an online verifier of host {host!r} runs other kinds of check; give this one the "
                "same kinds or its own host name, or start it once the other is offline",
            )


def record_disagreements(state: CellState, votes: Sequence[Vote], decision: Vote | None) -> None:
    """Only reproducible results outvote, so that no payload can have a sound host excluded."""
    verification = state.verification
    for vote in {vote.host: vote for vote in votes}.values():
        if decision is None or not are_equal_results(vote, decision):
            verification.voters[vote.host].unconfirmed_count += 1
    if decision is not None and len(votes) <= 2:
        return
    results = [
        vote
        for vote in votes
        if vote.outcome in (Outcome.PASS, Outcome.FAIL)
        and vote.certainty is Certainty.REPRODUCIBLE
        and not vote.is_expired
    ]
    if all(are_equal_results(vote, results[0]) for vote in results):
        return
    if decision is None:
        for vote in results:
            verification.voters[vote.host].unresolved_count += 1
        return
    outvoted_hosts = [vote.host for vote in results if not are_equal_results(vote, decision)]
    if len(results) - len(outvoted_hosts) >= 2:
        for host in outvoted_hosts:
            verification.voters[host].outvoted_count += 1
            if verification.excluded_host is None:
                verification.excluded_host = host


def describe_voters(state: CellState) -> list[VoterStatus]:
    online_hosts = {verifier.host for verifier in state.verification.verifiers.values()}
    stalled_hosts: set[str] = set()
    for is_audit in (False, True):
        hosts = {verifier.host for verifier in state.verification.list_verifiers(is_audit)}
        stalled_hosts |= hosts - list_working_hosts(state, is_audit)
    return [
        VoterStatus(
            state.cell_index,
            host,
            voter.is_standby,
            host in online_hosts,
            host == state.verification.excluded_host,
            voter.outvoted_count,
            voter.unresolved_count,
            voter.unconfirmed_count,
            voter.pools or (True, True),
            host in stalled_hosts,
            list_refuted_accounts(voter),
        )
        for host, voter in state.verification.voters.items()
    ]
