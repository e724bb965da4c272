"""The order in which waiting connections are admitted."""

import ipaddress
from collections import deque
from itertools import chain
from typing import Generic, TypeVar

T = TypeVar("T")

# Bounds the wait of a source's next item while new sources keep arriving.
MAX_ITEMS_PER_ROUND = 256
_IPV6_PREFIX_BYTES = 8


def compute_source(host: str) -> str:
    """Return the part of an IP address that one client cannot vary: for IPv6, its /64."""
    if ":" not in host:
        return host
    address = ipaddress.IPv6Address(host)
    return str(address.ipv4_mapped or address.packed[:_IPV6_PREFIX_BYTES].hex())


class FairQueue(Generic[T]):
    """Yields one item of each source per round, and within a round the newest first.

    The newest connection has the most time left before its client's timeout.
    """

    def __init__(self) -> None:
        # The sources that have not had their turn in this round, and those that have. Sources and
        # items are oldest first. Only a served source can have no items.
        self._unserved: dict[str, deque[T]] = {}
        self._served: dict[str, deque[T]] = {}
        # Updated only by `add_item`, so it is approximate, but eviction needs no scan.
        self._largest: deque[T] = deque()
        self._item_count = 0

    def __len__(self) -> int:
        return self._item_count

    def add_item(self, source: str, item: T) -> None:
        items = self._served.get(source)
        if items is None:
            items = self._unserved.pop(source, None) or deque()
            self._unserved[source] = items
        items.append(item)
        self._largest = max(self._largest, items, key=len)
        self._item_count += 1

    def pop_item(self) -> T:
        if not self._unserved or len(self._served) >= MAX_ITEMS_PER_ROUND:
            self._unserved.update(entry for entry in reversed(self._served.items()) if entry[1])
            self._served.clear()
        source, items = self._unserved.popitem()
        self._served[source] = items
        self._item_count -= 1
        return items.pop()

    def evict_item(self) -> T:
        """Remove the oldest item of the largest source or, if that has only one, of the oldest."""
        items = self._largest
        if len(items) <= 1:
            entries = chain(self._unserved.items(), self._served.items())
            source, items = next(entry for entry in entries if entry[1])
            if len(items) == 1:
                self._unserved.pop(source, None)
        self._item_count -= 1
        return items.popleft()
