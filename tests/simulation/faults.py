"""Injects faults at random. Any may overlap, except that one disk at a time loses synced data.

Two logs may also be absent at once. The ledger must then wait until they are put back.
"""

from collections.abc import Callable

from tests.simulation.cluster import Cluster
from tests.simulation.disk import Image
from tests.simulation.world import NODE_INDEXES, Process

_MAX_FAULT_DURATION = 1500


class FaultInjector:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._world = world = cluster.world
        self._backups: list[list[Image]] = [[] for _ in NODE_INDEXES]
        faults: list[Callable[[int], None]] = [
            self.kill_replica,
            self.kill_store,
            self.cut_power,
            self.cut_all_power,
            self.restore_old_disk,
            self.erase_disk,
            self.corrupt_disk,
            self.remove_two_logs,
            self.partition_node,
            self.cut_link,
            self.pause_replica,
            self.jump_clock,
            self.slow_disk,
            self.fill_disk,
            self.reset_connections,
            self.disrupt_elections,
        ]
        self._damaged_indexes: set[int] = set()
        cluster.handle_inconsistent_log = self._discard_entries
        # Each run stresses a few kinds, which finds more than a uniform mix does.
        self._faults = world.random.sample(faults, world.random.choice([3, 6, len(faults)]))
        self._max_gap = world.random.choice([300, 1000, 2500])

    def run(self) -> Process:
        world, cluster = self._world, self._cluster
        yield world.draw_duration(1500)
        while not world.is_healed:
            for node_index in NODE_INDEXES:
                self._backups[node_index].append(cluster.disks[node_index].image.clone())
            fault = world.random.choice(self._faults)
            world.counters[f"fault: {fault.__name__}"] += 1
            fault(self._choose_node())
            yield world.draw_duration(self._max_gap)

    def heal_faults(self) -> None:
        self._world.heal_network()
        for node_index, disk in enumerate(self._cluster.disks):
            disk.is_full, disk.max_sync_time = False, 4
            self._cluster.start_node(node_index)

    def kill_replica(self, node_index: int) -> None:
        self._stop_replica(node_index)
        self._cluster.send_disconnect(node_index)
        self._schedule_undo(self._cluster.start_node, node_index)

    def kill_store(self, node_index: int) -> None:
        self._cluster.stores[node_index].is_alive = False
        self._schedule_undo(self._cluster.start_node, node_index)

    def cut_power(self, node_index: int) -> None:
        self._stop_replica(node_index)
        self.kill_store(node_index)
        self._cluster.disks[node_index].lose_power(keeps_cache=self._world.draw_chance(0.3))

    def cut_all_power(self, _node_index: int) -> None:
        for node_index in NODE_INDEXES:
            self.cut_power(node_index)
        self._schedule_undo(self._trust_disks)

    def restore_old_disk(self, node_index: int) -> None:
        self._replace_image(node_index, self._world.random.choice(self._backups[node_index]))

    def erase_disk(self, node_index: int) -> None:
        self._replace_image(node_index, Image())

    def corrupt_disk(self, node_index: int) -> None:
        """Make some records, the snapshots or some blobs fail their checksums."""
        world, image = self._world, self._cluster.disks[node_index].image.clone()
        start = world.random.randint(0, len(image.records))
        del image.records[start : start + world.random.choice([0, 1, 10**6])]
        if world.draw_chance(0.3):
            image.snapshots.clear()
        image.blobs = {digest: None for digest in image.blobs if world.draw_chance(0.8)}
        self._replace_image(node_index, image)

    def remove_two_logs(self, survivor_index: int) -> None:
        world, cluster, oracle = self._world, self._cluster, self._cluster.oracle
        # Three empty logs are a new cluster.
        is_new = not cluster.replicas[survivor_index].node.state.durable_index
        if is_new or self._list_lost_nodes():
            return
        saved = {}
        for node_index in set(NODE_INDEXES) - {survivor_index}:
            self.kill_replica(node_index)
            disk = cluster.disks[node_index]
            disk.sync_cache()
            saved[node_index] = image = disk.image
            disk.image = Image(blobs=image.blobs)
            if image.records[-1][1].snapshot.index and world.draw_chance(0.5):
                disk.image.records = image.records.copy()
        oracle.nodes_with_removed_logs.update(saved)
        if fault := world.random.choice([None, self.kill_replica, self.partition_node]):
            fault(survivor_index)
        self._schedule_undo(self._trust_disks)
        world.schedule(world.draw_duration(2 * _MAX_FAULT_DURATION), self._put_logs_back, saved)

    def _put_logs_back(self, saved: dict[int, Image]) -> None:
        for node_index, image in saved.items():
            self.kill_replica(node_index)
            disk = self._cluster.disks[node_index]
            disk.image, disk.cached_record = image, None
        self._cluster.oracle.nodes_with_removed_logs.clear()

    def partition_node(self, node_index: int) -> None:
        directions = self._world.random.choice([[1], [-1], [1, -1]])
        for peer_index in NODE_INDEXES:
            for direction in directions:
                self._block_link((node_index, peer_index)[::direction])

    def cut_link(self, node_index: int) -> None:
        link = (node_index, self._world.random.choice(NODE_INDEXES))
        self._block_link(link)
        self._block_link(link[::-1])

    def pause_replica(self, node_index: int) -> None:
        paused_until = self._world.now + self._world.draw_duration(_MAX_FAULT_DURATION)
        self._cluster.replicas[node_index].paused_until = paused_until

    def jump_clock(self, node_index: int) -> None:
        offset_ms = self._world.random.choice([-(10**7), -500, 500, 10**7])
        self._cluster.replicas[node_index].clock_offset_ms += offset_ms

    def slow_disk(self, node_index: int) -> None:
        disk = self._cluster.disks[node_index]
        disk.max_sync_time = self._world.random.choice([60, 400])
        self._schedule_undo(setattr, disk, "max_sync_time", 4)

    def fill_disk(self, node_index: int) -> None:
        disk = self._cluster.disks[node_index]
        disk.is_full = True
        self._schedule_undo(setattr, disk, "is_full", False)

    def reset_connections(self, node_index: int) -> None:
        self._cluster.send_disconnect(node_index)

    def disrupt_elections(self, _node_index: int) -> None:
        self._world.start_process(self._run_election_faults())

    def _run_election_faults(self) -> Process:
        """Strike new leaders and fresh voters, in the moments that random timing rarely hits."""
        world, cluster = self._world, self._cluster
        struck_terms: set[tuple[int, int]] = set()
        for _ in range(100):
            yield world.draw_duration(25)
            for replica in cluster.replicas:
                node, node_index, state = replica.node, replica.node_index, replica.node.state
                has_voted = state.voted_for not in (None, node_index) and node.follower is None
                if world.is_healed or not (replica.is_alive and (node.leader or has_voted)):
                    continue
                if (node_index, state.term) in struck_terms:
                    continue
                struck_terms.add((node_index, state.term))
                faults = [self.kill_replica, self.cut_power, self.restore_old_disk]
                world.random.choice(faults)(node_index)
                cluster.send_disconnect(node_index)
                world.schedule(world.draw_duration(100), cluster.start_node, node_index)

    def _choose_node(self) -> int:
        """Prefer leaders and recovering nodes, whose failures are the hardest to survive."""
        replicas = self._cluster.replicas
        weights = [3 if r.is_alive and (r.node.leader or r.node.recovery) else 1 for r in replicas]
        return self._world.random.choices(NODE_INDEXES, weights)[0]

    def _schedule_undo(self, action: Callable[..., None], *arguments: object) -> None:
        max_duration = self._world.random.choice([20, _MAX_FAULT_DURATION, _MAX_FAULT_DURATION])
        self._world.schedule(self._world.draw_duration(max_duration), action, *arguments)

    def _block_link(self, link: tuple[int, int]) -> None:
        self._world.blocked_links.add(link)
        duration = _MAX_FAULT_DURATION // 3 + self._world.draw_duration(_MAX_FAULT_DURATION)
        self._world.schedule(duration, self._world.blocked_links.discard, link)

    def _stop_replica(self, node_index: int) -> None:
        replica = self._cluster.replicas[node_index]
        if replica.is_alive and replica.node.recovery is not None:
            self._world.counters["crash during recovery"] += 1
        replica.is_alive = False

    def _replace_image(self, node_index: int, image: Image) -> None:
        cluster, oracle = self._cluster, self._cluster.oracle
        if self._list_lost_nodes() - {node_index}:
            # The worst that may still happen: the only intact copies are out of reach.
            self.kill_replica(node_index)
            return
        self._damaged_indexes.add(node_index)
        self._world.counters["disk lost"] += 1
        oracle.node_with_lost_log = oracle.node_with_lost_blobs = node_index
        self.kill_replica(node_index)
        self.kill_store(node_index)
        disk = cluster.disks[node_index]
        disk.image, disk.cached_record = image.clone(), None
        if self._world.draw_chance(0.3):
            disk.marker = None

    def _list_lost_nodes(self) -> set[int]:
        """A damaged disk counts until its recovery is durable."""
        self._forget_repaired_blobs()
        oracle = self._cluster.oracle
        indexes = {oracle.node_with_lost_log, oracle.node_with_lost_blobs}
        for node_index in self._damaged_indexes:
            disk = self._cluster.disks[node_index]
            if not disk.image.records or disk.image.records[-1][1].has_lost_data:
                indexes.add(node_index)
        return {index for index in indexes if index is not None} | oracle.nodes_with_removed_logs

    def _discard_entries(self, node_index: int) -> None:
        """The node has stopped. Act as an operator, unless a peer is out of service."""
        self.kill_replica(node_index)
        peers = [r for r in self._cluster.replicas if r.node_index != node_index]
        are_serving = all(r.is_alive and not r.node.recovery for r in peers)
        if are_serving and not self._list_lost_nodes() - {node_index}:
            self._world.counters["entries discarded"] += 1
            self._cluster.oracle.node_with_lost_log = node_index
            self._damaged_indexes.add(node_index)
            disk = self._cluster.disks[node_index]
            disk.image, disk.cached_record = Image(blobs=disk.image.blobs), None

    def _forget_repaired_blobs(self) -> None:
        """A store also repairs itself in the background, after its node has rejoined."""
        oracle = self._cluster.oracle
        if (node_index := oracle.node_with_lost_blobs) is None:
            return
        store, blobs = self._cluster.stores[node_index], self._cluster.disks[node_index].image.blobs
        is_registered = store.is_alive and store.inventory.is_registered
        if is_registered and all(digest in blobs for digest in oracle.reference.blobs.pinned):
            oracle.node_with_lost_blobs = None

    def _trust_disks(self) -> None:
        """Act as an operator who knows that no disk is old."""
        if self._cluster.oracle.node_with_lost_log is not None:
            return
        for replica in self._cluster.replicas:
            if replica.is_alive and (recovery := replica.node.recovery) is not None:
                self._world.counters["disk trusted"] += 1
                self._cluster.oracle.nodes_exempt_from_repair.add(replica.node_index)
                replica.run_event(recovery.trust_disk)
