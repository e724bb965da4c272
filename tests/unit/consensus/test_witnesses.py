"""Rebooted nodes resume only with a log that reaches what the servers have seen committed."""

import pytest
from msgspec.structs import replace

from rollex.consensus.log import Position
from rollex.consensus.witnesses import (
    MAX_RECENT_AGE_MS,
    STALE_REPORT_WAIT_MS,
    RollbackDetector,
    WitnessReport,
    get_commit_point,
)
from tests.simulation.disk import Image, SimulatedDisk
from tests.support.known_issues import mark_known_issue
from tests.unit.consensus.test_repeated_recoveries import create_restored_disk
from tests.unit.consensus.test_scenarios import Nodes


class WitnessedNodes(Nodes):
    """C misses the second command, and `old_images` are from before it."""

    def __init__(self, has_independent_witness=True):
        super().__init__()
        self.report_points(is_independent=has_independent_witness)
        assert self.commit(b"first")
        self.early_point = self.get_point()
        self.old_images = [disk.image.clone() for disk in self.disks]
        self.kill(self.c)
        assert self.commit(b"second")
        self.point = self.get_point()
        self.kill(self.a, self.b, loses_power=True)

    def get_point(self):
        return get_commit_point(self.running[self.get_leader_index()].state)

    def report_points(self, *points, is_independent=True):
        for node in self.running.values():
            node.receive_witness_report(WitnessReport([*points], is_independent))

    def roll_disks_back(self, *indexes):
        for index in indexes:
            self.disks[index].image = self.old_images[index].clone()

    def has_leader_after(self, duration_ms):
        self.run_for(duration_ms)
        return self.get_leader_index() is not None


@pytest.fixture
def nodes():
    return WitnessedNodes()


@pytest.mark.parametrize("is_second_disk_empty", [False, True])
def test_two_old_disks_wait_until_a_current_one_is_put_back(nodes, is_second_disk_empty):
    image = nodes.disks[nodes.a].image
    nodes.roll_disks_back(nodes.a, nodes.b)
    if is_second_disk_empty:
        nodes.disks[nodes.b] = SimulatedDisk()
    nodes.start(0, 1, 2)
    assert not nodes.has_leader_after(30_000)
    nodes.report_points(nodes.point)
    assert not nodes.has_leader_after(30_000)
    assert all(node.lacks_intact_quorum for node in nodes.running.values())

    nodes.kill(nodes.a)
    nodes.disks[nodes.a].image = image
    nodes.start(nodes.a)
    nodes.report_points(nodes.point)
    assert nodes.has_leader_after(5000)
    assert all(nodes.list_committed(index) == [b"first", b"second"] for index in range(3))


@pytest.mark.parametrize("is_disk_old", [False, True])
@pytest.mark.parametrize("is_report_first", [False, True])
def test_trusted_disks_resume_only_if_they_reach_the_witness(nodes, is_disk_old, is_report_first):
    nodes.roll_disks_back(*[nodes.b] * is_disk_old)
    nodes.start(nodes.b, nodes.c)
    nodes.run_for(500)
    if is_report_first:
        nodes.report_points(nodes.point)
    nodes.running[nodes.b].recovery.trust_disk([nodes.b, nodes.c])
    nodes.run_for(2000)
    nodes.report_points(nodes.point)
    assert nodes.has_leader_after(30_000) != is_disk_old


@pytest.mark.parametrize("is_disk_old", [False, True])
def test_two_nodes_vouch_for_their_disks_only_if_they_reach_the_witness(nodes, is_disk_old):
    """The third node, which cannot read its log, gives that log up on their word."""
    nodes.roll_disks_back(*[nodes.b] * is_disk_old)
    nodes.start(nodes.b, nodes.c)
    nodes.run_for(1000)
    assert nodes.running[nodes.b].recovery.may_be_rolled_back
    nodes.report_points(nodes.point)
    nodes.run_for(1000)
    assert nodes.running[nodes.b].recovery.may_be_rolled_back == is_disk_old


def test_ledger_waits_for_a_witness_unless_the_operator_trusts_its_disks(nodes):
    nodes.start(0, 1, 2)
    assert not nodes.has_leader_after(30_000)
    for index in (nodes.a, nodes.b):
        assert nodes.running[index].recovery.is_awaiting_witness
        nodes.running[index].recovery.trust_disk([0, 1, 2])
    assert nodes.has_leader_after(5000)


@pytest.mark.parametrize("has_memory", [False, True])
def test_witness_that_missed_the_end_of_the_log_leaves_time_for_the_others(nodes, has_memory):
    nodes.start(0, 1, 2)
    nodes.report_points(*[replace(nodes.early_point, time_ms=-60_000)] * has_memory)
    assert not nodes.has_leader_after(STALE_REPORT_WAIT_MS - 1000)
    assert nodes.has_leader_after(5000)


@pytest.mark.parametrize("has_independent_witness", [False, True])
def test_witness_on_a_ledger_machine_ends_the_wait_only_if_there_is_no_other(
    has_independent_witness,
):
    nodes = WitnessedNodes(has_independent_witness)
    nodes.start(0, 1, 2)
    nodes.report_points(nodes.point, is_independent=False)
    assert not nodes.has_leader_after(STALE_REPORT_WAIT_MS - 1000)
    assert nodes.has_leader_after(30_000) != has_independent_witness


@pytest.mark.parametrize("has_old_point", [False, True])
def test_witness_that_remembers_less_than_one_has_saved_does_not_end_the_wait(has_old_point):
    nodes = Nodes()
    state = nodes.running[nodes.a].state
    old_point = get_commit_point(state)
    while state.commit_time_ms <= old_point.time_ms + MAX_RECENT_AGE_MS:
        assert nodes.commit(b"first")
    point = get_commit_point(state)
    for node in nodes.running.values():
        node.receive_witness_report(WitnessReport([point], True, point))
    nodes.run_for(500)
    nodes.kill(0, 1, 2, loses_power=True)
    nodes.start(0, 1, 2)
    for points, has_leader in (([old_point] * has_old_point, False), ([point], True)):
        for node in nodes.running.values():
            node.receive_witness_report(WitnessReport(points))
        nodes.run_for(30_000)
        assert (nodes.get_leader_index() is not None) == has_leader


@mark_known_issue("nothing that reports in time remembers the lost entries")
@pytest.mark.parametrize("has_memory", [False, True], ids=["new witness", "short rollback"])
def test_rollback_that_no_witness_remembers_does_not_resume(nodes, has_memory):
    nodes.roll_disks_back(nodes.a, nodes.b)
    nodes.start(0, 1, 2)
    nodes.report_points(*[nodes.early_point] * has_memory)
    assert not nodes.has_leader_after(30_000)


def test_one_rebooted_node_needs_no_witness(nodes):
    nodes.start(0, 1, 2)
    nodes.report_points(nodes.point)
    assert nodes.has_leader_after(5000)
    nodes.kill(nodes.a, loses_power=True)
    nodes.roll_disks_back(nodes.a)
    nodes.start(nodes.a)
    nodes.run_for(5000)
    assert nodes.running[nodes.a].state.is_voter


def test_witness_keeps_three_empty_disks_from_founding_a_ledger(nodes):
    nodes.disks = [SimulatedDisk() for _ in range(3)]
    nodes.start(0, 1, 2)
    nodes.running[1].receive_witness_report(WitnessReport([nodes.point]))
    assert not nodes.has_leader_after(30_000)
    assert nodes.running[1].recovery.are_all_logs_lost


def test_restored_ledger_ignores_the_points_of_an_earlier_one(nodes):
    for disk in nodes.disks:
        disk.image = Image()
    nodes.disks[0] = create_restored_disk(nodes.random)
    nodes.start(0, 1, 2)
    nodes.report_points(replace(nodes.point, position=nodes.point.position._replace(term=2**60)))
    assert nodes.has_leader_after(5000)


@pytest.mark.parametrize("term_offset", [-1, 0, 1])
def test_leader_recognizes_a_point_that_arrives_after_a_rollback(nodes, term_offset):
    nodes.roll_disks_back(nodes.a, nodes.b)
    nodes.start(0, 1, 2)
    nodes.report_points(nodes.early_point)
    assert nodes.has_leader_after(5000)
    state = nodes.running[nodes.get_leader_index()].state
    position = Position(state.term + term_offset, state.log.last_index + 1)
    lost_point, detector = replace(nodes.point, position=position), RollbackDetector(state)
    detector.is_absent(lost_point)
    for _ in range(3):
        assert nodes.commit(b"later")
        assert detector.is_absent(lost_point)
        assert detector.is_absent(nodes.point)
        assert not detector.is_absent(nodes.early_point)
        assert not detector.is_absent(nodes.get_point())


@pytest.mark.parametrize("is_compacted", [False, True])
def test_deposed_leader_does_not_take_a_later_point_for_a_rollback(is_compacted):
    nodes = Nodes()
    deposed = nodes.running[nodes.a]
    log, detector = deposed.state.log, RollbackDetector(deposed.state)
    # As at a new leader, a report arrives before its entry counts as committed there.
    position = log.get_position(deposed.leader.propose(b"first"))
    assert not detector.is_absent(replace(get_commit_point(deposed.state), position=position))
    assert nodes.commit(b"second")
    if is_compacted:
        log.compact(log.describe_snapshot(deposed.state.commit_index), trailing_bytes=0)
    del nodes.running[nodes.a]
    nodes.run_for(5000)
    assert nodes.commit(b"later")
    point = get_commit_point(nodes.running[nodes.get_leader_index()].state)
    for _ in range(3):
        assert not detector.is_absent(point)
        deposed.leader.propose(b"uncommitted")
