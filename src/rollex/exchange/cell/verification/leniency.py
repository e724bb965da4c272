"""A host whose confirmations of one account's scores are refuted stops deciding that account's.

Scores that are not reproducible exclude no host, since a program can behave differently on a sound
one. So an account's samples affect only its own (journal/bug-232-lenient-host-passes-forgeries.md).
"""

from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.decisions import is_claim_confirmed, refutes_claim
from rollex.exchange.cell.verification.state import Check, Voter

# A sound host refutes a flaky program's claim at least four times as often as it alone confirms it.
_DISTRUST_COUNT, _REPORT_COUNT = 8, 16
_MAX_REPORTED_ACCOUNT_COUNT = 3


def record_refutations(state: CellState, check: Check) -> None:
    """Call for a rescore that ends. A host that refutes a claim is not lenient with its account."""
    if (claim := check.claim) is None:
        return
    voters, account = state.verification.voters, state.workers[check.worker_id].account
    refuting_hosts = {vote.host for vote in check.votes if refutes_claim(claim, vote)}
    confirming_hosts = {vote.host for vote in check.votes if is_claim_confirmed(claim, vote)}
    for host in refuting_hosts:
        voters[host].refuted_counts.pop(account, None)
    if len(refuting_hosts) > 1 and len(confirming_hosts) == 1:
        counts = voters[confirming_hosts.pop()].refuted_counts
        counts[account] = counts.get(account, 0) + 1


def is_distrusted(state: CellState, host: str, worker_id: int) -> bool:
    counts = state.verification.voters[host].refuted_counts
    return counts.get(state.workers[worker_id].account, 0) >= _DISTRUST_COUNT


def list_refuted_accounts(voter: Voter) -> list[str]:
    accounts = [
        account for account, count in voter.refuted_counts.items() if count >= _REPORT_COUNT
    ]
    return accounts[:_MAX_REPORTED_ACCOUNT_COUNT]
