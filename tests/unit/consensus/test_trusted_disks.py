"""The return of the third node, after the other two have resumed with `--trust-disk`."""

import pytest
from msgspec.structs import replace

from rollex.consensus.durability import Record, Write
from rollex.consensus.log import Position, Snapshot
from rollex.consensus.messages import ProbeReply
from rollex.consensus.state import InconsistentLogError
from tests.simulation.disk import SimulatedDisk
from tests.unit.consensus.test_scenarios import STEP_MS, Nodes


def resume_with_trusted_disks(nodes, *indexes):
    for index in indexes:
        nodes.disks[index].lose_power(keeps_cache=False)
    nodes.start(*indexes)
    nodes.run_for(500)
    for index in indexes:
        nodes.running[index].recovery.trust_disk()
    nodes.run_for(2000)


def compact_logs(nodes, *indexes):
    """Leave the nodes with a snapshot of all that is committed, and no entry before it."""
    for index in indexes:
        state = nodes.running[index].state
        nodes.disks[index].image.snapshots[state.commit_index] = [b"state"]
        state.compact_log(replace(state.log.describe_snapshot(state.commit_index), chunk_count=1))
    nodes.run_for(100)
    nodes.kill(*indexes)
    nodes.start(*indexes)
    nodes.run_for(2000)


def lose_commits_of_a(election_count):
    """Return nodes of which B and C have resumed without the commands that A committed last."""
    nodes = Nodes()
    assert nodes.commit(b"first")
    old_image = nodes.disks[nodes.b].image.clone()
    nodes.kill(nodes.c)
    for _ in range(election_count):
        nodes.kill(nodes.b)
        nodes.run_for(2000)
        nodes.start(nodes.b)
        nodes.run_for(2000)
    for _ in range(3):
        assert nodes.commit(b"lost")
    nodes.kill(nodes.a, nodes.b)
    nodes.disks[nodes.b].image = old_image
    resume_with_trusted_disks(nodes, nodes.b, nodes.c)
    return nodes


@pytest.mark.parametrize("election_count", [0, 1, 4])
@pytest.mark.parametrize("later_count", [1, 12])
@pytest.mark.parametrize("is_compacted", [False, True])
@pytest.mark.parametrize("is_rebooted", [False, True])
def test_third_node_stops_and_keeps_its_log(election_count, later_count, is_compacted, is_rebooted):
    nodes = lose_commits_of_a(election_count)
    for _ in range(later_count):
        assert nodes.commit(b"later")
    if is_compacted:
        compact_logs(nodes, nodes.b, nodes.c)
    if is_rebooted:
        nodes.disks[nodes.a].lose_power(keeps_cache=False)

    for _ in range(3):
        nodes.kill(nodes.b, nodes.c)
        nodes.start(0, 1, 2)
        with pytest.raises(InconsistentLogError):
            nodes.run_for(5000)
        log = nodes.running[nodes.a].state.log
        assert [entry.command for entry in log.get_entries(1)].count(b"lost") == 3
        nodes.kill(nodes.a)

    nodes.run_for(3000)
    assert nodes.commit(b"last")
    earlier_commands = [] if is_compacted else [b"first", *[b"later"] * later_count]
    for index in (nodes.b, nodes.c):
        log = nodes.running[index].state.log
        commands = [entry.command for entry in log.get_entries(log.base_index + 1)]
        assert list(filter(None, commands)) == [*earlier_commands, b"last"]


@pytest.mark.parametrize("is_compacted", [False, True])
@pytest.mark.parametrize("lost_count", [1, 2])
def test_third_node_stops_if_any_committed_entry_was_lost(lost_count, is_compacted):
    nodes = Nodes()
    assert nodes.commit(b"first")
    old_image = nodes.disks[nodes.b].image.clone()
    nodes.kill(nodes.c)
    assert all(nodes.commit(b"lost") for _ in range(lost_count))
    nodes.kill(nodes.a, nodes.b)
    nodes.disks[nodes.b].image = old_image
    resume_with_trusted_disks(nodes, nodes.b, nodes.c)
    if is_compacted:
        compact_logs(nodes, nodes.b, nodes.c)

    nodes.start(nodes.a)
    with pytest.raises(InconsistentLogError, match="--discard-entries"):
        nodes.run_for(5000)
    assert nodes.running[nodes.a].state.log.get_entries(1)[-1].command == b"lost"

    nodes.kill(nodes.a)
    nodes.disks[nodes.a] = SimulatedDisk()
    nodes.start(nodes.a)
    nodes.run_for(3000)
    assert len({node.state.log.last_position for node in nodes.running.values()}) == 1


@pytest.mark.parametrize("is_compacted", [False, True])
def test_third_node_rejoins_if_the_others_have_all_of_its_entries(is_compacted):
    nodes = Nodes()
    assert nodes.commit(b"first")
    nodes.kill(0, 1, 2, loses_power=True)
    resume_with_trusted_disks(nodes, nodes.b, nodes.c)
    assert nodes.commit(b"later")
    if is_compacted:
        compact_logs(nodes, nodes.b, nodes.c)

    nodes.start(nodes.a)
    nodes.run_for(3000)

    assert len({node.state.log.last_position for node in nodes.running.values()}) == 1


def test_trusted_nodes_resume_although_the_lost_node_had_answered():
    nodes = Nodes()
    nodes.kill(nodes.b, nodes.c, loses_power=True)
    nodes.commit(b"uncommitted")
    nodes.kill(nodes.a, loses_power=True)
    nodes.start(nodes.b, nodes.c, nodes.a)
    nodes.run_for(STEP_MS)
    nodes.kill(nodes.a)

    for node in nodes.running.values():
        node.recovery.trust_disk()
    nodes.run_for(5000)

    assert nodes.get_leader_index() is not None


def report_position(nodes, receiver_index, sender_index, position):
    node = nodes.running[receiver_index]
    node.receive(ProbeReply(sender_index, position.term, node.state.incarnation, position, True, 0))


def test_trusted_node_waits_for_a_newer_log_whose_node_has_answered_since_the_command():
    nodes = Nodes()
    nodes.kill(0, 1, 2, loses_power=True)
    nodes.start(nodes.b, nodes.c)
    report_position(nodes, nodes.b, nodes.a, Position(9, 99))
    nodes.running[nodes.b].recovery.trust_disk()
    nodes.run_for(1000)
    report_position(nodes, nodes.b, nodes.a, Position(9, 99))
    nodes.run_for(10_000)

    assert nodes.running[nodes.b].recovery.target == Position(9, 99)


def test_log_is_copied_from_the_other_peer_if_the_source_is_lost():
    nodes = Nodes()
    assert nodes.commit(b"first")
    position = nodes.running[nodes.a].state.log.last_position
    nodes.kill(nodes.a, nodes.b)
    nodes.disks[nodes.b] = SimulatedDisk()
    nodes.start(nodes.b)
    report_position(nodes, nodes.b, nodes.a, position)
    nodes.run_for(8000)

    assert nodes.list_committed(nodes.b) == [b"first"]


def recover_a_with_a_copy_of_b(nodes):
    """Two recoveries skip more terms than the single later one can."""
    old_image = nodes.disks[nodes.b].image.clone()
    for _ in range(2):
        resume_with_trusted_disks(nodes, nodes.a, nodes.b)
        assert nodes.commit(b"lost")
        nodes.kill(nodes.a, nodes.b)
    nodes.disks[nodes.b].image = old_image


def restore_a(nodes):
    disk = nodes.disks[nodes.a] = SimulatedDisk()
    disk.load_state(1)
    snapshot = Snapshot(index=10**15, term=10**15, chunk_count=1)
    write = Write(Record(snapshot.term, None, snapshot, snapshot.index + 1, []), [b"state"], False)
    disk.begin_write(write)
    disk.finish_write(write)


def resume_without_the_highest_term(raise_term_of_a):
    nodes = Nodes()
    assert nodes.commit(b"first")
    nodes.kill(0, 1, 2)
    raise_term_of_a(nodes)
    resume_with_trusted_disks(nodes, nodes.b, nodes.c)
    assert nodes.commit(b"later")
    return nodes


@pytest.mark.parametrize("raise_term_of_a", [recover_a_with_a_copy_of_b, restore_a])
@pytest.mark.parametrize("rebooted_count", [0, 1, 2])
def test_third_node_stops_although_its_term_is_the_highest(raise_term_of_a, rebooted_count):
    nodes = resume_without_the_highest_term(raise_term_of_a)
    rebooted_indexes = [nodes.b, nodes.c][:rebooted_count]
    nodes.kill(*rebooted_indexes, loses_power=True)
    nodes.start(nodes.a, *rebooted_indexes)
    # Only A can win an election meanwhile.
    nodes.blocked_links = {(nodes.b, nodes.c), (nodes.c, nodes.b)}
    nodes.run_for(5000)
    nodes.blocked_links = set()
    with pytest.raises(InconsistentLogError):
        nodes.run_for(5000)
    nodes.kill(nodes.a)
    nodes.run_for(3000)

    assert nodes.commit(b"last")
    for index in (nodes.b, nodes.c):
        assert nodes.list_committed(index) == [b"first", b"later", b"last"]


def test_last_copy_of_a_recovered_log_is_not_replaced_by_a_restored_snapshot():
    nodes = resume_without_the_highest_term(restore_a)
    nodes.kill(nodes.b)
    nodes.disks[nodes.b] = SimulatedDisk()
    nodes.start(nodes.a, nodes.b)
    with pytest.raises(InconsistentLogError):
        nodes.run_for(10_000)

    assert nodes.list_committed(nodes.c) == [b"first", b"later"]


@pytest.mark.parametrize("later_count", [1, 30])
def test_third_node_confirms_nothing_with_a_snapshot_that_the_others_lack(later_count):
    nodes = Nodes()
    assert nodes.commit(b"first")
    compact_logs(nodes, 0, 1, 2)
    old_image = nodes.disks[nodes.b].image.clone()
    nodes.kill(nodes.c)
    nodes.run_for(3000)
    for _ in range(10):
        assert nodes.commit(b"lost")
    compact_logs(nodes, nodes.a)
    nodes.kill(nodes.a, nodes.b)
    nodes.disks[nodes.b].image = old_image
    resume_with_trusted_disks(nodes, nodes.b, nodes.c)
    for _ in range(later_count):
        assert nodes.commit(b"later")
    leader_index = nodes.get_leader_index()
    leader = nodes.running[leader_index].leader
    shared_index = nodes.running[leader_index].state.log.list_term_gaps()[0].last_position.log_index

    nodes.start(nodes.a)
    with pytest.raises(InconsistentLogError):
        nodes.run_for(5000)

    assert leader.followers[nodes.a].quorum_index <= shared_index
