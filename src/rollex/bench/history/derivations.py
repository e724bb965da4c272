"""Facts that both the checker and the metrics derive from a history."""

from collections import Counter
from itertools import combinations

from rollex.bench.history.files import History
from rollex.bench.history.records import Fault, Observe, Publish, Result, Train
from rollex.cluster.config.schema import LEDGER_NODE_COUNT


def find_lineage(history: History) -> list[Train]:
    """Return the chain of steps, oldest first, that leads to the last published weights.

    If a link is missing, the first step's base version is above 0.
    """
    observed = {(seen.version, seen.weights_hash) for seen in history.get_records(Observe)}
    published = [
        call
        for call in history.get_records(Publish)
        if call.result is Result.OK
        or (call.result is Result.TIMEOUT and (call.version, call.weights_hash) in observed)
    ]
    if not published:
        return []
    steps = {(step.step + 1, step.weights_hash): step for step in history.get_records(Train)}
    final = max(published, key=lambda call: (call.version, call.returned_at))
    lineage = []
    step = steps.get((final.version, final.weights_hash))
    while step is not None:
        lineage.append(step)
        step = steps.get((step.step, step.base_weights_hash))
    return lineage[::-1]


def find_quorum_outages(history: History, cell_index: int = 0) -> list[tuple[float, float]]:
    """Return the (start, end) of each interval in which no two nodes of a cell could commit."""
    changes = sorted(
        (time, change, nodes)
        for fault in history.get_records(Fault)
        for nodes in (
            *((node_index,) for node_index in fault.disabled_nodes),
            *(_list_node_pairs(0) if fault.is_quorum_cut else fault.cut_node_pairs),
        )
        for time, change in ((fault.invoked_at + fault.injection_s, 1), (fault.returned_at, -1))
    )
    # By one node's index, or by those of a link's ends.
    fault_counts: Counter[tuple[int, ...]] = Counter()
    outages = []
    started_at = None
    for time, change, nodes in changes:
        fault_counts[nodes] += change
        is_outage = all(
            fault_counts[pair] or fault_counts[pair[:1]] or fault_counts[pair[1:]]
            for pair in _list_node_pairs(cell_index)
        )
        if is_outage and started_at is None:
            started_at = time
        elif not is_outage and started_at is not None:
            outages.append((started_at, time))
            started_at = None
    return outages


def _list_node_pairs(cell_index: int) -> list[tuple[int, int]]:
    first_index = cell_index * LEDGER_NODE_COUNT
    return list(combinations(range(first_index, first_index + LEDGER_NODE_COUNT), 2))
