"""The nodes of a workload, and the links between them that a fault can affect."""

from collections.abc import Iterator, Sequence
from itertools import chain, permutations
from typing import Any, NamedTuple

from rollex.bench.faults.actions import FLEET, LEARNER, RANKS, VERIFIER
from rollex.bench.workload.faults import Fault, FaultKind
from rollex.bench.workload.schema import Topology, Workload
from rollex.cluster.config.schema import LEDGER_NODE_COUNT, CellConfig, encode_cells

# Those of cell 0. The numbers go on in the other cells.
LEDGER_NODES = [f"ledger-{index}" for index in range(LEDGER_NODE_COUNT)]


class Link(NamedTuple):
    """The connections that `source` opens to `destination`."""

    source: str
    destination: str

    @property
    def proxy_node(self) -> str:
        """The node whose machine runs the link's proxy."""
        return self.destination if self.source == FLEET else self.source


def get_node_index(node: str) -> int:
    return int(node.rpartition("-")[2])


def is_ledger_node(node: str) -> bool:
    return node.startswith("ledger-")


def locate_ledger_node(node: str) -> tuple[int, int]:
    """Return the index of the node's cell, and the node's index in that cell."""
    return divmod(get_node_index(node), LEDGER_NODE_COUNT)


def list_cell_nodes(cell_index: int) -> list[str]:
    first_index = cell_index * LEDGER_NODE_COUNT
    return [f"ledger-{first_index + index}" for index in range(LEDGER_NODE_COUNT)]


def get_machine_index(workload: Workload, ledger_node: str) -> int:
    return get_node_index(ledger_node) % (
        LEDGER_NODE_COUNT * workload.environment.machine_group_count
    )


def list_machine_nodes(workload: Workload, ledger_nodes: Sequence[str]) -> list[str]:
    """Return the nodes of every cell on the machines of `ledger_nodes`."""
    indexes = {get_machine_index(workload, node) for node in ledger_nodes}
    nodes = list_candidates(workload, "ledger")
    return [node for node in nodes if get_machine_index(workload, node) in indexes]


def build_cell_values(
    replica_addresses: list[str], store_addresses: list[str], gateway_urls: list[str]
) -> dict[str, Any]:
    """Return the configuration keys of all cells. The cells take the gateways in turn."""
    size, count = LEDGER_NODE_COUNT, len(replica_addresses) // LEDGER_NODE_COUNT
    return encode_cells(
        CellConfig(
            replica_addresses[index * size :][:size],
            store_addresses[index * size :][:size],
            gateway_urls[index::count],
        )
        for index in range(count)
    )


def list_nodes(workload: Workload) -> list[str]:
    roles = ("ledger", "gateway", VERIFIER, LEARNER, RANKS)
    return [node for role in roles for node in list_candidates(workload, role)]


def list_candidates(workload: Workload, selector: str) -> list[str]:
    """Return the nodes that a fault's `target` or `peers` can name, whichever node leads."""
    role, _, argument = selector.partition(":")
    if role == "cell":
        return list_cell_nodes(int(argument))
    if argument.isdigit():
        nodes = [f"{role}-{int(argument)}"]
        return list_machine_nodes(workload, nodes) if role == "ledger" else nodes
    if role == "gateway":
        return [f"gateway-{index}" for index in range(workload.environment.gateway_count)]
    if role == VERIFIER:
        return [f"{role}-{index}" for index in range(workload.environment.verifier_node_count)]
    if role == RANKS:
        return [f"{role}-{index}" for index in range(1, workload.environment.learner_node_count)]
    if selector in ("ledger", "ledger:all", "ledger:others"):
        return [*chain(*map(list_cell_nodes, range(workload.environment.cell_count)))]
    if role == "ledger":
        return list_machine_nodes(workload, LEDGER_NODES[: 2 if argument == "follower" else None])
    return [role]


def list_crossing_links(senders: Sequence[str], receivers: Sequence[str]) -> Iterator[Link]:
    """Yield the links from `senders` to `receivers`. Among nodes, only the ledger's listen."""
    for sender in senders:
        for receiver in receivers:
            if is_ledger_node(receiver) and receiver != sender:
                yield Link(sender, receiver)


def list_reply_links(workload: Workload, node: str) -> list[Link]:
    """Return the links that carry the replies of `node` or, if it only dials, its replies."""
    if is_ledger_node(node):
        return list(list_crossing_links(list_nodes(workload), [node]))
    if node.startswith((LEARNER, VERIFIER)):
        return list(list_crossing_links([node], list_candidates(workload, "ledger")))
    return [Link(FLEET, node)]


def get_added_rtt_ms(workload: Workload) -> float:
    """Between separate machines, the real network supplies `ledger_rtt_ms`."""
    environment = workload.environment
    return environment.ledger_rtt_ms if environment.topology is Topology.SINGLE_HOST else 0.0


def find_lossy_links(workload: Workload) -> set[Link]:
    return {
        link
        for fault in workload.faults
        if fault.kind is FaultKind.DROP_RESPONSES
        for node in list_candidates(workload, fault.target)
        for link in list_reply_links(workload, node)
    }


def find_proxied_links(workload: Workload) -> set[Link]:
    """A proxy costs time, so only the links with a delay or a fault have one."""
    links = find_lossy_links(workload)
    if get_added_rtt_ms(workload) > 0:
        for index in range(workload.environment.cell_count):
            links.update(Link(*pair) for pair in permutations(list_cell_nodes(index), 2))
    for fault in workload.faults:
        if fault.kind is FaultKind.PARTITION:
            links.update(_list_partitioned_links(workload, fault))
    return links


def _list_partitioned_links(workload: Workload, fault: Fault) -> Iterator[Link]:
    targets = list_candidates(workload, fault.target)
    peers = list_candidates(workload, fault.peers)
    yield from list_crossing_links(targets, peers)
    yield from list_crossing_links(peers, targets)
