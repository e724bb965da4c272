"""Keeps a replaced node out of Raft, although a configuration may not show the replacement.

A message carries every node's replacement count as its sender knows it, and a node logs the
highest that it has seen. A new node needs both peers' replies to recover, so both remember it.
"""

import logging
import struct
from collections.abc import Callable, Sequence

from rollex.consensus.node import Node

# MessagePack never uses this byte, so the header can be absent while all counts are 0.
_HEADER_TAG = 0xC1
_HEADER = struct.Struct("<B3I")
_NO_COUNTS = (0, 0, 0)

_logger = logging.getLogger(__name__)


def split_header(body: memoryview) -> tuple[Sequence[int], memoryview]:
    """Return the counts by node index, and the encoded message."""
    if len(body) < _HEADER.size or body[0] != _HEADER_TAG:
        return _NO_COUNTS, body
    return _HEADER.unpack_from(body)[1:], body[_HEADER.size :]


class Assignments:
    """`own_count` is that of the process's start. `load_counts` returns the configuration's."""

    def __init__(self, node: Node, own_count: int, load_counts: Callable[[], list[int]]) -> None:
        self._node = node
        self._node_index = node.state.node_index
        self._own_count = own_count
        self._load_counts = load_counts
        self._reported_counts: set[tuple[int, int]] = set()
        self._merge_counts(_NO_COUNTS)

    def encode_header(self) -> bytes:
        counts = self._merge_counts(_NO_COUNTS)
        return _HEADER.pack(_HEADER_TAG, *counts) if any(counts) else b""

    def admit_message(self, sender_index: int, counts: Sequence[int]) -> bool:
        """Return False if one end of a message knows that the other has been replaced."""
        known_counts = self._merge_counts(counts)
        if (count := counts[self._node_index]) > self._own_count:
            index = self._node_index
        elif (count := known_counts[sender_index]) > counts[sender_index]:
            index = sender_index
        else:
            return True
        if (index, count) not in self._reported_counts:
            self._reported_counts.add((index, count))
            _logger.error(
                "node %d runs with a replacement count below %d, so it is left out; stop it if its "
                "machine was replaced, and otherwise copy its host's current rollex.toml to it. If "
                "that has a lower count too, raise it with `rollex ledger replace`",
                index,
                count,
            )
        return False

    def _merge_counts(self, counts: Sequence[int]) -> list[int]:
        logged_counts = self._node.state.replacement_counts or _NO_COUNTS
        merged = list(map(max, counts, logged_counts, self._load_counts()))
        merged[self._node_index] = self._own_count
        if any(merged):
            self._node.record_replacement_counts(tuple(merged))
        return merged
