"""A checksum of the state whose cost is bounded (journal/state-checksums.md).

It finds fields by reflection. Every checksum covers all counters and the lengths of the state's
containers. A round also covers one window of their elements, and a pass of rounds covers them all.
"""

import functools
from bisect import bisect_right
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import accumulate, chain, compress, islice
from typing import Any, cast

import msgspec
from msgspec import Struct, structs

from rollex.exchange.state import State
from rollex.protocol.blobs import compute_digest

CHECKSUM_BYTES = 8
_MAX_WINDOW_LENGTH = 2048
_MIN_ROUNDS_PER_PASS = 32
# In a container of at most this many containers, such as pages or shards, their elements count.
_MAX_PART_COUNT = 4096
# Of the elements inside one field of a window's records. The next pass covers the next ones.
_MAX_INNER_LENGTH = 8192

_CONTAINER_TYPES = (dict, list, tuple)


def compute_state_checksum(state: State, round_number: int | None) -> bytes:
    """Without `round_number`, no element of a container is covered."""
    values = list(_iterate_fields(state))
    containers = [value for value in values if isinstance(value, _CONTAINER_TYPES)]
    leaves: list[object] = [list(map(len, containers))]
    _collect_leaves(
        [value for value in values if not isinstance(value, _CONTAINER_TYPES)], 0, leaves
    )
    if round_number is not None:
        _collect_window(
            list(chain.from_iterable(map(_list_parts, containers))), round_number, leaves
        )
    return compute_digest(msgspec.msgpack.encode(leaves))[:CHECKSUM_BYTES]


def _iterate_fields(struct: Struct) -> Iterator[object]:
    for value in structs.astuple(struct):
        if isinstance(value, Struct):
            yield from _iterate_fields(value)
        else:
            yield value


def _get_values(container: Collection[Any]) -> Iterable[Any]:
    return container.values() if isinstance(container, dict) else container


def _list_parts(container: Collection[Any]) -> list[Collection[Any]]:
    values = _get_values(container)
    if len(container) > _MAX_PART_COUNT or not all(isinstance(v, _CONTAINER_TYPES) for v in values):
        return [container]
    return [list(container) if isinstance(container, dict) else [], *values]


def _collect_window(parts: list[Collection[Any]], round_number: int, leaves: list[object]) -> None:
    offsets = [0, *accumulate(map(len, parts))]
    element_count = offsets[-1]
    # A power of two, so that the windows keep their order while the state grows and shrinks.
    round_count = max(_MIN_ROUNDS_PER_PASS, 1 << (element_count // _MAX_WINDOW_LENGTH).bit_length())
    pass_count, window_index = divmod(round_number, round_count)
    start, stop = (element_count * n // round_count for n in (window_index, window_index + 1))
    window: list[object] = []
    first_index = bisect_right(offsets, start) - 1
    for part, offset in zip(parts[first_index:], offsets[first_index:], strict=False):
        if offset >= stop:
            break
        bounds = max(0, start - offset), stop - offset
        if isinstance(part, dict):
            keys = list(islice(part, *bounds))
            window += keys
            window += map(part.__getitem__, keys)
        else:
            window += cast(Sequence[object], part)[slice(*bounds)]
    _collect_leaves(window, pass_count, leaves)


def _collect_leaves(values: Sequence[Any], pass_count: int, leaves: list[object]) -> None:
    """Handle each field of all records of a type at once, which needs no loop in Python."""
    types = set(map(type, values))
    kinds = {each: _get_kind(each) for each in types}
    if len(distinct_kinds := set(kinds.values())) > 1:
        value_kinds = list(map(kinds.__getitem__, map(type, values)))
        leaves.append(value_kinds)
        for kind in sorted(distinct_kinds):
            selected = list(compress(values, map(kind.__eq__, value_kinds)))
            _collect_leaves(selected, pass_count, leaves)
    elif not values or isinstance(values[0], msgspec.UnsetType):
        return
    elif isinstance(values[0], Struct):
        for column in zip(*map(structs.astuple, values), strict=True):
            _collect_leaves(column, pass_count, leaves)
    elif isinstance(values[0], _CONTAINER_TYPES):
        lengths = list(map(len, values))
        leaves.append(lengths)
        window_count = -(-sum(lengths) // _MAX_INNER_LENGTH)
        inner_pass_count, window_index = divmod(pass_count, max(1, window_count))
        start = window_index * _MAX_INNER_LENGTH
        views = [values, map(dict.values, values)] if isinstance(values[0], dict) else [values]
        for view in views:
            elements = islice(chain.from_iterable(view), start, start + _MAX_INNER_LENGTH)
            _collect_leaves(list(elements), inner_pass_count, leaves)
    elif float in types:
        # A float field that was assigned an integer is a float once it is read from a snapshot.
        leaves.append(
            [
                int(v) if type(v) is float and v.is_integer() and abs(v) < 2**63 else v
                for v in values
            ]
        )
    else:
        leaves.append(values)


@functools.cache
def _get_kind(value_type: type) -> str:
    """A snapshot preserves the kind of a value, although not always its type."""
    if issubclass(value_type, Struct):
        return str(len(value_type.__struct_fields__))
    if value_type is msgspec.UnsetType:
        return "unset"
    if issubclass(value_type, dict):
        return "dict"
    return "list" if issubclass(value_type, list | tuple) else ""
