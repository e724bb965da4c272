"""Says in words which verifier faults a cell tolerates, and clears or retires a verifier host."""

from rollex.admin.cells import list_cell_indexes
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.protocol.commands import ClearVoter, RetireVoter
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import Status, VoterStatus

# By `is_audit`.
_KIND_NAMES = "rescores", "audits"


def count_usable_voters(status: Status) -> int:
    """Count those of the kind of check that has fewer."""
    return min(map(_count_usable, _list_voters_by_kind(status)))


def describe_tolerance(status: Status) -> str:
    """`status` is that of one cell."""
    texts = [_describe_kind_tolerance(voters) for voters in _list_voters_by_kind(status)]
    if texts[False] == texts[True]:
        return texts[False]
    return "; ".join(f"for {name}, {text}" for name, text in zip(_KIND_NAMES, texts, strict=True))


def describe_missing_pool(status: Status) -> str | None:
    """A run that draws no audits needs no verifier for them."""
    if not status.verifier_count:
        return "no verifier is online"
    if not status.rescore_pool.verifier_count:
        return "no online verifier runs rescores; see verifier.rescore_process_count"
    if status.audit_backlog and not status.audit_pool.verifier_count:
        return "no online verifier runs audits; see verifier.audit_process_count"
    return None


def describe_short_pools(status: Status) -> str | None:
    pools = zip(_KIND_NAMES, (status.rescore_pool, status.audit_pool), strict=True)
    if names := [name for name, pool in pools if pool.is_behind]:
        return f"{' and '.join(names)} are behind, which stops new leases"
    return "new workers wait for audits" if status.are_newcomers_limited else None


def _list_voters_by_kind(status: Status) -> list[list[VoterStatus]]:
    return [[voter for voter in status.voters if voter.pools[kind]] for kind in (False, True)]


def _count_usable(voters: list[VoterStatus]) -> int:
    return sum(voter.is_online and not (voter.is_excluded or voter.is_stalled) for voter in voters)


def _describe_kind_tolerance(voters: list[VoterStatus]) -> str:
    count, usable_count = len(voters), _count_usable(voters)
    if count == 0:
        return "no verifier host"
    if count == 1:
        return "one verifier host, so no verifier fault is tolerated; start standbys, or add hosts"
    if usable_count < 2:
        text = "bans and unscored samples may wait"
    elif any(voter.is_excluded for voter in voters):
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
            "only rescores": not voter.pools[True],
            "only audits": not voter.pools[False],
            "offline": not voter.is_online,
            "stalled": voter.is_stalled,
            "outvoted": voter.is_excluded,
            f"{voter.unconfirmed_count} votes unconfirmed": voter.unconfirmed_count,
        }
        text = ", ".join(note for note, applies in notes.items() if applies)
        return f"{voter.host} ({text})" if text else voter.host

    texts_by_cell: dict[int, list[str]] = {}
    for voter in status.voters:
        texts_by_cell.setdefault(voter.cell_index, []).append(describe_voter(voter))
    if len(texts_by_cell) > 1:
        return "; ".join(f"cell {i}: {', '.join(texts)}" for i, texts in texts_by_cell.items())
    return ", ".join(map(describe_voter, status.voters)) or None


def describe_blocked_checks(status: Status) -> str:
    hosts = ", ".join(voter.host for voter in status.voters if not voter.is_online)
    prefix = f"{status.blocked_check_count} checks wait for the vote of a verifier host that is"
    if stalled_hosts := ", ".join(voter.host for voter in status.voters if voter.is_stalled):
        return (
            f"{prefix} stalled ({stalled_hosts}); unless it still downloads or loads the model, "
            "restart its verifier"
        )
    if not hosts and not any(voter.is_excluded for voter in status.voters):
        return (
            f"{prefix} online, but no longer runs their kind; restore its pool, or run "
            "`rollex verifier clear HOST` to end its votes on that kind"
        )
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
    problems += [
        f"verifier host {voter.host} keeps confirming scores that two other hosts refute, of the "
        f"accounts {', '.join(voter.refuted_accounts)}, whose samples now need a second host; "
        "repair it or, if it is sound, ban them, and then run "
        f"`rollex verifier clear {voter.host}`"
        for voter in status.voters
        if voter.refuted_accounts and not voter.is_excluded
    ]
    if disagreeing := [voter for voter in status.voters if voter.unresolved_count]:
        problems.append(
            f"verifier hosts {' and '.join(voter.host for voter in disagreeing)} disagreed with "
            f"another in {max(voter.unresolved_count for voter in disagreeing)} checks that no "
            "third host decided; repair the faulty one or add a host, and then run "
            "`rollex verifier clear HOST` for each"
        )
    if status.verifier_count and (missing := describe_missing_pool(status)):
        problems.append(missing)
    if status.blocked_check_count and status.verifier_count:
        problems.append(describe_blocked_checks(status))
    return problems


async def change_voter(
    clients: Clients, command: ClearVoter | RetireVoter, cell_index: int | None
) -> list[int]:
    """Submit `command` to one cell or all, unless abandoned. Return those that know its host."""
    indexes = []
    for index in (each for each in await list_cell_indexes(clients) if cell_index in (None, each)):
        try:
            await clients.cells[index].ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)
            indexes.append(index)
        except RefusedError as error:
            if error.reason is not Reason.NOT_FOUND:
                raise
    return indexes
