"""Elections while each write takes about as long as the election timeout, or longer."""

from random import Random

import pytest

from rollex.consensus.log import Entry, Log, Snapshot
from tests.simulation.disk import SimulatedDisk
from tests.unit.consensus.test_scenarios import STEP_MS, Nodes


def measure_first_commit_ms(nodes, write_latencies_ms):
    """Return the time until a leader has committed, or None after a minute."""
    confirm_times_ms = {}
    for elapsed_ms in range(0, 60_000, STEP_MS):
        nodes.now_ms += STEP_MS
        for index, node in nodes.running.items():
            node.advance_time(nodes.now_ms)
            if node.take_write():
                latency_ms = write_latencies_ms[index] * nodes.random.uniform(0.7, 1.3)
                confirm_times_ms[index] = nodes.now_ms + latency_ms
            if node.state.is_writing and nodes.now_ms >= confirm_times_ms[index]:
                node.confirm_write()
            for peer_index, message in node.take_messages():
                if peer_index in nodes.running:
                    nodes.running[peer_index].receive(message)
            if node.leader is not None and node.leader.has_committed:
                return elapsed_ms
    return None


@pytest.mark.parametrize("latencies_ms", [(800, 800, 800), (3000, 3000, 3000), (5, 2000, 2000)])
@pytest.mark.parametrize("is_new_cluster", [False, True])
@pytest.mark.parametrize("seed", range(5))
def test_slow_disks_elect_a_leader(latencies_ms, is_new_cluster, seed):
    nodes = Nodes()
    nodes.random = Random(seed)
    nodes.kill(0, 1, 2)
    if is_new_cluster:
        nodes.disks = [SimulatedDisk() for _ in range(3)]
        nodes.start(2)
    nodes.start(0, 1)
    assert measure_first_commit_ms(nodes, latencies_ms) is not None


def test_write_that_hung_delays_no_later_election():
    nodes = Nodes()
    nodes.kill(nodes.a)
    assert measure_first_commit_ms(nodes, [10**6] * 3) is None
    for node in nodes.running.values():
        node.confirm_write()
    assert measure_first_commit_ms(nodes, [0] * 3) < 2000
    assert all(node.state.write_latency_ms <= STEP_MS for node in nodes.running.values())


@pytest.mark.parametrize("full_disk_count", [1, 2])
def test_terms_do_not_rise_while_a_node_that_is_needed_cannot_write(full_disk_count):
    nodes = Nodes()
    first_term = nodes.running[nodes.a].state.term
    nodes.isolate(nodes.a)
    nodes.stalled = {*[nodes.b, nodes.c][:full_disk_count]}
    nodes.run_for(120_000)
    assert max(node.state.term for node in nodes.running.values()) <= first_term + 2

    nodes.stalled, nodes.blocked_links = set(), set()
    nodes.run_for(5000)
    assert nodes.commit(b"later")


def test_many_elections_without_an_entry_are_no_forced_recovery():
    log = Log(Snapshot(), [Entry(1, 0, b""), Entry(100_000, 0, b"")])
    assert log.find_recovery_epoch() == 0
