"""Keeps a replaced node out of Raft, although its own configuration may not show the replacement.

A message carries the replacement counts of its sender and its receiver, as the sender knows them.
"""

import logging
import struct
from collections.abc import Callable

# MessagePack never uses this byte, so the header can be absent while both counts are 0.
_HEADER_TAG = 0xC1
_HEADER = struct.Struct("<BII")

_logger = logging.getLogger(__name__)


def split_header(body: memoryview) -> tuple[int, int, memoryview]:
    """Return the sender's count, the receiver's count and the encoded message."""
    if len(body) < _HEADER.size or body[0] != _HEADER_TAG:
        return 0, 0, body
    _, sender_count, receiver_count = _HEADER.unpack_from(body)
    return sender_count, receiver_count, body[_HEADER.size :]


class Assignments:
    """`own_count` is that of the process's start. `load_counts` returns every node's newest."""

    def __init__(
        self, node_index: int, own_count: int, load_counts: Callable[[], list[int]]
    ) -> None:
        self._node_index = node_index
        self._own_count = own_count
        self._load_counts = load_counts
        self._reported_counts: set[tuple[int, int]] = set()

    def encode_header(self, peer_index: int) -> bytes:
        counts = self._own_count, self._load_counts()[peer_index]
        return _HEADER.pack(_HEADER_TAG, *counts) if any(counts) else b""

    def is_outdated(self, sender_index: int, sender_count: int, receiver_count: int) -> bool:
        """Return whether one end of a message knows that the other has been replaced."""
        if receiver_count > self._own_count:
            index, count = self._node_index, receiver_count
        elif (count := self._load_counts()[sender_index]) > sender_count:
            index = sender_index
        else:
            return False
        if (index, count) not in self._reported_counts:
            self._reported_counts.add((index, count))
            _logger.error(
                "node %d runs with a replacement count below %d, so it is left out; stop it if its "
                "machine was replaced, and otherwise copy its host's current rollex.toml to it",
                index,
                count,
            )
        return True
