"""A node remembers a replacement before the new node can vote, and recovers only from that one."""

from rollex.consensus.messages import Probe, ProbeReply
from tests.unit.consensus.test_scenarios import Nodes


def list_probe_replies(node):
    node.receive(Probe(0, node.state.term, 1))
    return [message for _, message in node.take_messages() if isinstance(message, ProbeReply)]


def test_probe_is_answered_only_once_a_new_count_is_durable():
    nodes = Nodes()
    nodes.running[1].record_replacement_counts((1, 0, 0))
    assert not list_probe_replies(nodes.running[1])
    nodes.run_for(500)
    assert list_probe_replies(nodes.running[1])
    nodes.kill(1, loses_power=True)
    nodes.start(1)
    assert nodes.running[1].state.replacement_counts == (1, 0, 0)


def test_recovering_node_forgets_the_reply_of_a_replaced_peer():
    nodes = Nodes()
    nodes.kill(1, 2, loses_power=True)
    nodes.start(2)
    nodes.run_for(500)
    assert nodes.running[2].recovery.silent_peer_indexes == [1]
    nodes.kill(0)
    nodes.running[2].record_replacement_counts((1, 0, 0))
    nodes.start(1)
    nodes.run_for(5000)
    assert nodes.running[2].recovery.silent_peer_indexes == [0]
