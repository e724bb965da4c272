"""The three simulated machines, each with a disk, a replica process and a store process."""

from collections.abc import Callable
from typing import Any

from rollex.consensus.messages import Message
from rollex.consensus.state import InconsistentLogError
from tests.simulation.disk import SimulatedDisk
from tests.simulation.oracle import Oracle
from tests.simulation.replica import SimulatedReplica
from tests.simulation.store import SimulatedStore
from tests.simulation.world import NODE_INDEXES, ViolationError, World


class Cluster:
    def __init__(self, world: World) -> None:
        self.world = world
        self.handle_inconsistent_log: Callable[[int], None] | None = None
        self.disks = [SimulatedDisk() for _ in NODE_INDEXES]
        self.replicas: list[SimulatedReplica] = []
        self.oracle = Oracle(world, self.disks, self.replicas)
        self.replicas += [SimulatedReplica(self, i, self.disks[i]) for i in NODE_INDEXES]
        self.stores = [SimulatedStore(self, i, self.disks[i]) for i in NODE_INDEXES]

    def start_node(self, node_index: int) -> None:
        """Start whichever of the node's processes are not running."""
        disk = self.disks[node_index]
        if not self.replicas[node_index].is_alive:
            self.replicas[node_index] = SimulatedReplica(self, node_index, disk)
        if not self.stores[node_index].is_alive:
            self.stores[node_index] = SimulatedStore(self, node_index, disk)

    def send_peer_message(self, peer_index: int, message: Message) -> None:
        self.world.send(message.sender, peer_index, self._deliver_message, peer_index, message)

    def send_disconnect(self, node_index: int) -> None:
        """Close the node's connections to its peers."""
        for replica in self.replicas:
            if replica.node_index != node_index:
                arguments = (replica.run_event, replica.node.report_disconnect, node_index)
                self.world.send(node_index, replica.node_index, *arguments)

    def send_to_store(self, source: int, node_index: int, method: str, *arguments: Any) -> None:
        self.world.send(source, node_index, self._call_store, node_index, method, arguments)

    def _deliver_message(self, node_index: int, message: Message) -> None:
        replica = self.replicas[node_index]
        replica.run_event(self._receive_message, replica, message)

    def _receive_message(self, replica: SimulatedReplica, message: Message) -> None:
        try:
            replica.node.receive(message)
        except InconsistentLogError:
            if self.handle_inconsistent_log is None or not self.world.counters["disk trusted"]:
                raise ViolationError("a leader lacks a committed entry") from None
            self.handle_inconsistent_log(replica.node_index)

    def _call_store(self, node_index: int, method: str, arguments: tuple[Any, ...]) -> None:
        if self.stores[node_index].is_alive:
            getattr(self.stores[node_index], method)(*arguments)
