"""A recovering node and its blob store."""

from tests.support.known_issues import mark_known_issue
from tests.unit.consensus.test_scenarios import Nodes, start_recovery_of_c


@mark_known_issue("the store needs a quorum for its repair, so the node votes first")
def test_recovering_node_does_not_vote_before_it_has_its_blobs():
    nodes = Nodes()
    # `test_store_delays_recovery_only_while_the_others_commit` checks this set-up.
    recovery = start_recovery_of_c(nodes, commit_count=20)
    nodes.kill(nodes.a)
    nodes.run_for(10_000)
    assert recovery.is_store_current or not nodes.running[nodes.c].state.is_voter
