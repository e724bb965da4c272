"""`--trust-disk` applies once, and empty disks found a ledger only if there was none before."""

import pytest

from rollex.consensus.recovery import PERMISSION_TIMEOUT_MS
from tests.simulation.disk import Image, SimulatedDisk
from tests.unit.consensus.test_repeated_recoveries import create_restored_disk
from tests.unit.consensus.test_scenarios import Nodes, commit_on_a_and_b_only


def reboot_b_with_an_old_disk():
    nodes = Nodes()
    nodes.disks[nodes.b].image = commit_on_a_and_b_only(nodes)
    nodes.disks[nodes.b].lose_power(keeps_cache=False)
    nodes.start(nodes.b)
    return nodes


def check_that_b_waits_for_a(nodes):
    nodes.run_for(5000)
    assert not nodes.running[nodes.b].state.is_voter
    nodes.start(nodes.a)
    nodes.run_for(5000)
    assert nodes.list_committed(nodes.b) == [b"first", b"second"]


def test_permission_to_trust_disks_expires():
    nodes = reboot_b_with_an_old_disk()
    nodes.running[nodes.b].recovery.trust_disk([nodes.b, nodes.c])
    nodes.run_for(PERMISSION_TIMEOUT_MS + 100)
    nodes.start(nodes.c)
    check_that_b_waits_for_a(nodes)


def test_permission_covers_only_the_nodes_that_it_names():
    nodes = reboot_b_with_an_old_disk()
    nodes.running[nodes.b].recovery.trust_disk([nodes.b, nodes.a])
    nodes.start(nodes.c)
    check_that_b_waits_for_a(nodes)


def test_permission_without_effect_does_not_apply_to_the_next_disk():
    nodes = reboot_b_with_an_old_disk()
    disk, nodes.disks[nodes.c] = nodes.disks[nodes.c], SimulatedDisk()
    nodes.start(nodes.c)
    nodes.run_for(500)
    nodes.running[nodes.b].recovery.trust_disk([nodes.b, nodes.c])
    nodes.kill(nodes.c)
    nodes.disks[nodes.c] = disk
    nodes.start(nodes.c)
    check_that_b_waits_for_a(nodes)


def start_on_empty_disks(nodes, rebooted_indexes):
    """Return the images that the disks had."""
    assert nodes.commit(b"first")
    nodes.kill(0, 1, 2)
    images = [disk.image for disk in nodes.disks]
    for index, disk in enumerate(nodes.disks):
        disk.image = Image()
        if index in rebooted_indexes:
            disk.lose_power(keeps_cache=False)
    nodes.start(0, 1, 2)
    nodes.run_for(5000)
    return images


def put_disk_back(nodes, index, image):
    nodes.kill(index)
    nodes.disks[index].image = image
    nodes.start(index)
    nodes.run_for(5000)


@pytest.mark.parametrize("rebooted_indexes", [(), (0,), (1, 2)])
def test_one_marker_makes_three_empty_disks_wait_for_the_real_ones(rebooted_indexes):
    nodes = Nodes()
    images = start_on_empty_disks(nodes, rebooted_indexes)
    assert all(node.recovery.are_all_logs_lost for node in nodes.running.values())

    put_disk_back(nodes, 0, images[0])
    assert not any(node.state.term > 1 or node.leader for node in nodes.running.values())
    put_disk_back(nodes, 1, images[1])
    assert all(nodes.list_committed(index) == [b"first"] for index in range(3))


def test_operator_can_start_an_empty_ledger():
    nodes = Nodes()
    start_on_empty_disks(nodes, ())
    for node in nodes.running.values():
        node.recovery.start_empty()
    nodes.run_for(5000)
    assert nodes.commit(b"new")
    assert nodes.list_committed(0) == [b"new"]


def test_start_empty_has_no_effect_while_a_node_has_a_log():
    nodes = Nodes()
    images = start_on_empty_disks(nodes, ())
    put_disk_back(nodes, 0, images[0])
    for index in (1, 2):
        nodes.running[index].recovery.start_empty()
    nodes.run_for(5000)
    assert nodes.get_leader_index() is None


def test_real_disk_does_not_join_a_ledger_that_empty_disks_have_founded():
    nodes = Nodes()
    images = start_on_empty_disks(nodes, (0, 1, 2))
    assert all(nodes.commit(b"other") for _ in range(3))
    for index, image in enumerate(images):
        nodes.disks[index].lose_power(keeps_cache=False)
        put_disk_back(nodes, index, image)
        assert index == 2 or nodes.running[index].recovery.has_two_ledgers
    assert all(nodes.list_committed(index) == [b"first"] for index in range(3))


def test_one_disk_of_a_restored_ledger_waits_for_a_second_one():
    nodes = Nodes()
    nodes.kill(0, 1, 2)
    nodes.disks = [SimulatedDisk(), create_restored_disk(nodes.random), SimulatedDisk()]
    nodes.start(0, 1, 2)
    nodes.run_for(5000)
    nodes.kill(0)
    nodes.run_for(5000)
    nodes.start(0)
    nodes.isolate(0)
    images = start_on_empty_disks(nodes, (0, 1, 2))
    nodes.blocked_links = set()
    nodes.run_for(5000)
    assert nodes.commit(b"other")

    nodes.disks[0].lose_power(keeps_cache=False)
    put_disk_back(nodes, 0, images[0])
    assert nodes.running[0].recovery.has_two_ledgers
