"""A recovering node and its blob store."""

from tests.simulation.disk import Image
from tests.support.known_issues import mark_known_issue
from tests.unit.consensus.test_scenarios import Nodes


@mark_known_issue("the store needs a quorum for its repair, so the node votes first")
def test_emptied_node_does_not_vote_before_it_has_its_blobs():
    nodes = Nodes()
    nodes.kill(nodes.b)
    nodes.disks[nodes.b].image = Image()
    nodes.start(nodes.b)
    nodes.run_for(1000)
    nodes.kill(nodes.c)
    nodes.run_for(10_000)
    assert not nodes.running[nodes.b].state.is_voter
