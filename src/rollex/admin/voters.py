"""Says in words which verifier faults a cell tolerates, and clears or retires a verifier host."""

from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.protocol.commands import ClearVoter, RetireVoter
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import Status, VoterStatus


def count_usable_voters(status: Status) -> int:
    return sum(voter.is_online and not voter.is_excluded for voter in status.voters)


def describe_tolerance(status: Status) -> str:
    """`status` is that of one cell."""
    count, usable_count = len(status.voters), count_usable_voters(status)
    if count == 1:
        return "one verifier host, so no verifier fault is tolerated; start standbys, or add hosts"
    if usable_count < 2:
        text = "bans and scores without a claim may wait"
    elif any(voter.is_excluded for voter in status.voters):
        text = "no second faulty host is tolerated"
    elif usable_count > 2:
        text = "one faulty host is outvoted"
    else:
        outcome = "are lost" if count == 2 else "wait for a third, and can stop training"
        text = f"a faulty host is detected, but the disputed samples {outcome}"
    if usable_count == count:
        return f"{count} verifier hosts, so {text}"
    return f"{usable_count} of {count} verifier hosts are online and not outvoted, so {text}"


def describe_voters(status: Status) -> str | None:
    def describe_voter(voter: VoterStatus) -> str:
        notes = {
            "standby": voter.is_standby,
            "offline": not voter.is_online,
            "outvoted": voter.is_excluded,
            f"{voter.unconfirmed_count} votes unconfirmed": voter.unconfirmed_count,
        }
        text = ", ".join(note for note, applies in notes.items() if applies)
        return f"{voter.host} ({text})" if text else voter.host

    return ", ".join(map(describe_voter, status.voters)) or None


def describe_blocked_checks(status: Status) -> str:
    hosts = ", ".join(voter.host for voter in status.voters if not voter.is_online)
    prefix = f"{status.blocked_check_count} checks wait for the vote of a verifier host that is"
    if not hosts:
        return f"{prefix} outvoted; repair it, and then run `rollex verifier clear HOST`"
    return (
        f"{prefix} offline ({hosts}); start it, or add another host and then run "
        "`rollex verifier retire HOST`. A host that is left alone is trusted"
    )


def list_voter_problems(status: Status) -> list[str]:
    """Return what needs the operator. `status` is that of one cell."""
    problems = [
        f"verifier host {voter.host} was outvoted in {voter.outvoted_count} checks"
        f"{', and gets no first votes' if voter.is_excluded else ''}; repair it, and then run "
        f"`rollex verifier clear {voter.host}`"
        for voter in status.voters
        if voter.outvoted_count or voter.is_excluded
    ]
    if disagreeing := [voter for voter in status.voters if voter.unresolved_count]:
        problems.append(
            f"verifier hosts {' and '.join(voter.host for voter in disagreeing)} disagreed with "
            f"another in {max(voter.unresolved_count for voter in disagreeing)} checks that no "
            "third host decided; repair the faulty one or add a host, and then run "
            "`rollex verifier clear HOST` for each"
        )
    if status.blocked_check_count and status.verifier_count:
        problems.append(describe_blocked_checks(status))
    return problems


async def change_voter(
    clients: Clients, command: ClearVoter | RetireVoter, cell_index: int | None
) -> list[int]:
    """Submit `command` to one cell or to all. Return the indexes of those that know its host."""
    indexes = []
    for index in range(len(clients.cells)) if cell_index is None else [cell_index]:
        try:
            await clients.cells[index].ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)
            indexes.append(index)
        except RefusedError as error:
            if error.reason is not Reason.NOT_FOUND:
                raise
    return indexes
