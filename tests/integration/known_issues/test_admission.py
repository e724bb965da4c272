"""Which samples, machines and accounts a cell admits."""

from rollex.exchange.cell.shares import can_borrow, get_share, restrict_borrower
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness
from tests.support.known_issues import mark_known_issue


@mark_known_issue("all newcomers share one restriction")
def test_lease_reclaimed_from_one_newcomer_lets_another_borrow():
    harness = Harness(verification=VerificationSettings())
    state = harness.state
    hoarder, honest = (state.workers[harness.add_volunteer().worker_id] for _ in range(2))
    get_share(state, honest)
    restrict_borrower(state, hoarder)
    assert can_borrow(state, honest)
