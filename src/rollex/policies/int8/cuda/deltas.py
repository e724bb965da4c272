"""Finds the bytes in which two versions may differ, from the deltas that came with versions.

A delta supplies only offsets, and the values come from the new version. So deltas apply in either
direction and in any order.
"""

from collections import defaultdict, deque
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from rollex.protocol.manifests import AppliedDelta, Weights
from rollex.weights.cache.applied_deltas import MAX_DELTA_SHARE
from rollex.weights.format.delta import Delta
from rollex.weights.format.tensors import list_tensors
from rollex.weights.parallel import Buffer

# The host memory for deltas and their decoded offsets, as a share of the model's size.
MAX_HISTORY_SHARE = 1 / 16
_MAX_VERSION_COUNT = 64

# By tensor name, ascending byte offsets within that tensor.
Offsets = dict[str, NDArray[np.signedinteger]]


@dataclass
class _Edge:
    delta: AppliedDelta
    offsets: Offsets | None = None

    def count_bytes(self) -> int:
        return len(self.delta.buffer) + sum(each.nbytes for each in (self.offsets or {}).values())


class DeltaGraph:
    """It keeps deltas only once a caller has returned to an earlier version, as verifiers do."""

    def __init__(self) -> None:
        self._edges: dict[frozenset[bytes], _Edge] = {}
        self._loaded_hashes: deque[bytes] = deque(maxlen=_MAX_VERSION_COUNT)
        self._keeps_edges = False

    def find_changes(self, source_hash: bytes | None, target: Weights) -> list[Offsets] | None:
        """Return the offsets of each delta on a route, or None if none is known or short enough."""
        self._keeps_edges |= target.weights_hash in self._loaded_hashes
        self._loaded_hashes.append(target.weights_hash)
        for delta in target.deltas:
            self._edges.setdefault(delta.weights_hashes, _Edge(delta))
        route, changes = self._find_route(source_hash, target.weights_hash), None
        # A delta that fails to decode must not stay in the graph.
        edges, self._edges = self._edges, {}
        max_route_bytes = MAX_DELTA_SHARE * len(target.buffer)
        if route and sum(len(edge.delta.buffer) for edge in route) <= max_route_bytes:
            changes = []
            for edge in route:
                edge.offsets = edge.offsets or _decode_offsets(edge.delta, target.buffer)
                changes.append(edge.offsets)
        if self._keeps_edges:
            self._edges = edges
            self._trim_edges(MAX_HISTORY_SHARE * len(target.buffer))
        return changes

    def _find_route(self, source_hash: bytes | None, target_hash: bytes) -> list[_Edge] | None:
        routes: dict[bytes | None, list[_Edge]] = {source_hash: []}
        reached = [source_hash]
        for weights_hash in reached:
            for weights_hashes, edge in self._edges.items():
                if weights_hash in weights_hashes:
                    for neighbor in weights_hashes - routes.keys():
                        routes[neighbor] = [*routes[weights_hash], edge]
                        reached.append(neighbor)
        return routes.get(target_hash)

    def _trim_edges(self, max_bytes: float) -> None:
        while (
            len(self._edges) > _MAX_VERSION_COUNT
            or sum(edge.count_bytes() for edge in self._edges.values()) > max_bytes
        ):
            del self._edges[next(iter(self._edges))]


def _decode_offsets(delta: AppliedDelta, file: Buffer) -> Offsets:
    """`file` may be any version on the route, because all have the same layout."""
    tensors = list_tensors(file)[1:]
    bounds = np.array([(tensor.offset, tensor.offset + tensor.size) for tensor in tensors])
    parts = defaultdict(list)
    for offsets in Delta(delta.buffer).iterate_changed_offsets():
        starts, stops = offsets.searchsorted(bounds).T
        for index in np.flatnonzero(starts < stops):
            tensor, part = tensors[index], offsets[starts[index] : stops[index]]
            dtype = np.int32 if tensor.size < 2**31 else np.int64
            parts[tensor.name].append((part - tensor.offset).astype(dtype))
    return {name: np.concatenate(parts.pop(name)) for name in list(parts)}
