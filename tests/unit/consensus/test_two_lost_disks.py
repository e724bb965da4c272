"""No node votes after two disks have lost data, whatever the third one holds."""

import pytest

from tests.simulation.disk import Image, SimulatedDisk
from tests.unit.consensus.test_repeated_recoveries import create_restored_disk
from tests.unit.consensus.test_scenarios import Nodes
from tests.unit.consensus.test_trusted_disks import compact_logs


def erase_disk(disk, _old_image):
    disk.image = Image()
    disk.lose_power(keeps_cache=False)


def roll_disk_back(disk, old_image):
    disk.image = old_image


def damage_snapshot(disk, _old_image):
    disk.image.snapshots.clear()
    disk.lose_power(keeps_cache=False)


def assert_that_nodes_wait(nodes, lost_indexes):
    nodes.run_for(5000)
    assert nodes.get_leader_index() is None
    assert not any(nodes.running[index].state.is_voter for index in lost_indexes)


@pytest.mark.parametrize("lose_first", [erase_disk, roll_disk_back, damage_snapshot])
@pytest.mark.parametrize("lose_second", [erase_disk, roll_disk_back, damage_snapshot])
@pytest.mark.parametrize("survivor", ["current", "behind", "rebooted", "down", "cut off"])
def test_nodes_wait_until_a_lost_disk_is_put_back(lose_first, lose_second, survivor):
    nodes = Nodes()
    assert nodes.commit(b"first")
    compact_logs(nodes, 0, 1, 2)
    old_images = [disk.image.clone() for disk in nodes.disks]
    if survivor != "current":
        nodes.kill(2, loses_power=survivor == "rebooted")
        nodes.run_for(3000)
    assert nodes.commit(b"second")
    nodes.kill(0, 1)
    intact_image = nodes.disks[0].image.clone()
    lose_first(nodes.disks[0], old_images[0])
    lose_second(nodes.disks[1], old_images[1])

    nodes.start(0, 1)
    if survivor in ("down", "cut off"):
        if survivor == "cut off":
            nodes.start(2)
            nodes.isolate(2)
        for index in (0, 1):
            nodes.running[index].recovery.trust_disk()
        assert_that_nodes_wait(nodes, [0, 1])
        nodes.blocked_links.clear()
    if 2 not in nodes.running:
        nodes.start(2)
    assert_that_nodes_wait(nodes, [0, 1])
    nodes.kill(0, 1, loses_power=True)
    nodes.start(0, 1)
    assert_that_nodes_wait(nodes, [0, 1])
    assert all(node.lacks_intact_quorum for node in nodes.running.values())

    nodes.kill(0)
    nodes.disks[0].image = intact_image
    nodes.start(0)
    nodes.run_for(5000)
    for node in nodes.running.values():
        log = node.state.log
        assert b"second" in [entry.command for entry in log.get_entries(log.base_index + 1)]
        assert not node.lacks_intact_quorum


def test_trusting_disks_has_no_effect_if_one_of_the_two_is_empty():
    nodes = Nodes()
    nodes.kill(0, 1, 2, loses_power=True)
    nodes.disks[0] = SimulatedDisk()
    nodes.start(0, 1)
    for node in nodes.running.values():
        node.recovery.trust_disk()
    assert_that_nodes_wait(nodes, [0, 1])


def test_three_damaged_disks_do_not_found_a_new_cluster():
    nodes = Nodes()
    assert nodes.commit(b"first")
    compact_logs(nodes, 0, 1, 2)
    nodes.kill(0, 1, 2)
    for disk in nodes.disks:
        damage_snapshot(disk, None)
    nodes.start(0, 1, 2)
    assert_that_nodes_wait(nodes, [0, 1, 2])


@pytest.mark.parametrize("is_restored", [False, True])
def test_new_or_restored_cluster_starts_without_a_command(is_restored):
    nodes = Nodes()
    nodes.kill(0, 1, 2)
    if is_restored:
        for disk in nodes.disks:
            disk.image = Image()
        nodes.disks[0] = create_restored_disk(nodes.random)
    else:
        nodes.disks = [SimulatedDisk() for _ in range(3)]
    nodes.start(0, 1, 2)
    nodes.run_for(5000)
    assert nodes.commit(b"command")


@pytest.mark.parametrize("has_stalled_disk", [False, True])
@pytest.mark.parametrize("crash_after_ms", [10, 20, 30, 200, 1000])
def test_one_lost_disk_needs_no_command_if_a_third_node_failed_in_its_first_start(
    crash_after_ms, has_stalled_disk
):
    nodes = Nodes()
    nodes.kill(0, 1, 2)
    nodes.disks = [SimulatedDisk() for _ in range(3)]
    nodes.stalled = {2} if has_stalled_disk else set()
    nodes.start(0, 1, 2)
    nodes.run_for(crash_after_ms)
    nodes.kill(2, loses_power=True)
    nodes.stalled.clear()
    nodes.run_for(5000)
    is_committed = nodes.get_leader_index() is not None and nodes.commit(b"first")
    assert not any(node.lacks_intact_quorum for node in nodes.running.values())

    nodes.kill(0)
    erase_disk(nodes.disks[0], None)
    nodes.start(0, 2)
    nodes.run_for(5000)
    assert nodes.get_leader_index() is not None
    assert nodes.commit(b"second")
    assert nodes.list_committed(0) == [b"first"] * is_committed + [b"second"]
