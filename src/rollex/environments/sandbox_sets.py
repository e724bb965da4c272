"""Restores a copied set's iteration order, which depends on its insertion order and table size."""

from collections.abc import Iterable, Iterator
from typing import Any

_MAX_SHUFFLE_COUNT = 500
# For all sets of one process, so that the search cannot cause a timeout.
_MAX_SEARCHED_ITEM_COUNT = 200_000


class SetOrderSearch:
    def __init__(self) -> None:
        self._remaining_item_count = _MAX_SEARCHED_ITEM_COUNT

    def find_source(self, items: list[Any]) -> Iterable[Any]:
        """Return an iterable whose set has the order of `items`, or `items` if none is found."""
        if 1 < len(items) <= self._remaining_item_count and all(map(_has_fixed_hash, items)):
            for order in _generate_orders(items):
                if len(items) > self._remaining_item_count:
                    break
                self._remaining_item_count -= len(items)
                # A set allocates its table once for a dict, and in steps for a list.
                for source in (order, dict.fromkeys(order)):
                    if list(set(source)) == items:
                        return source
        return items


def _has_fixed_hash(value: Any) -> bool:
    """The hash of a proxy would need a remote call."""
    if type(value) in (tuple, frozenset):
        return all(map(_has_fixed_hash, value))
    return type(value) in (bool, int, float, str, bytes, type(None))


def _generate_orders(items: list[Any]) -> Iterator[list[Any]]:
    yield items
    yield items[::-1]
    yield sorted(items, key=hash)
    # An import before the fork would leave the tests' seed in the program's memory.
    import random

    generator = random.Random(0)
    for _ in range(_MAX_SHUFFLE_COUNT):
        yield generator.sample(items, len(items))
