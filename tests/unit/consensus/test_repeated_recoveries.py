"""Random series of restores and `--trust-disk` recoveries, after which an old disk returns."""

from random import Random

import pytest

from rollex.consensus.durability import Record, Write
from rollex.consensus.log import MIN_SKIPPED_TERMS, Snapshot
from rollex.consensus.state import InconsistentLogError
from tests.simulation.disk import SimulatedDisk
from tests.unit.consensus.test_scenarios import Nodes
from tests.unit.consensus.test_trusted_disks import compact_logs, resume_with_trusted_disks


def create_restored_disk(random):
    start = random.choice([2, 3]) * 2**32
    snapshot = Snapshot(start + random.randrange(2**31), start, chunk_count=1)
    term = start + MIN_SKIPPED_TERMS + random.randrange(2**31)
    write = Write(Record(term, None, snapshot, snapshot.index + 1, []), [b"state"], False)
    disk = SimulatedDisk()
    disk.load_state(1)
    disk.begin_write(write)
    disk.finish_write(write)
    return disk


def create_old_disk(random, images):
    disk = SimulatedDisk()
    disk.image = random.choice(images).clone()
    return disk


def commit_and_copy_disks(nodes, random):
    for _ in range(random.choice([1, 3, 12])):
        assert nodes.commit(b"command")
    indexes = list(nodes.running)
    compact_logs(nodes, *random.sample(indexes, random.randint(0, len(indexes))))
    assert nodes.commit(b"command")
    return [nodes.disks[index].image.clone() for index in indexes]


@pytest.mark.parametrize("seed", range(100))
def test_old_disk_rejoins_or_stops_and_replaces_nothing(seed):
    random, nodes, images = Random(seed), Nodes(), []
    for _ in range(random.randint(1, 4)):
        images += commit_and_copy_disks(nodes, random)
        nodes.kill(*nodes.running)
        first, second, third = random.sample(range(3), 3)
        is_restore = random.random() < 0.4
        nodes.disks[first] = (
            create_restored_disk(random) if is_restore else create_old_disk(random, images)
        )
        nodes.disks[second] = SimulatedDisk()
        if not is_restore:
            # With an empty disk, `--trust-disk` would have no effect.
            nodes.disks[second].image = nodes.disks[first].image.clone()
        resume_with_trusted_disks(nodes, first, second)
    commit_and_copy_disks(nodes, random)
    leader_state = nodes.running[nodes.get_leader_index()].state
    expected_gaps = leader_state.log.list_term_gaps()
    committed_position = leader_state.log.get_position(leader_state.commit_index)

    nodes.disks[third] = create_old_disk(random, images)
    nodes.start(third)
    old_state = nodes.running[third].state
    old_position = old_state.log.get_position(old_state.known_commit_index)
    try:
        nodes.run_for(6000)
    except InconsistentLogError:
        assert old_state.log.has_position(old_position)
        nodes.kill(third)
        nodes.run_for(3000)

    assert nodes.commit(b"last")
    for node in nodes.running.values():
        log = node.state.log
        assert log.list_term_gaps()[: len(expected_gaps)] == expected_gaps
        assert log.base_index > committed_position.log_index or log.has_position(committed_position)
