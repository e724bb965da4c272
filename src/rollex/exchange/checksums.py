"""A checksum of the state whose cost is bounded (journal/state-checksums.md).

It finds fields by reflection. Every round covers all counters and the lengths of the state's
containers, and in some of them a window of elements. The windows move over the whole state.
"""

from collections.abc import Iterable, Iterator
from itertools import islice

import msgspec
from msgspec import Struct, structs

from rollex.exchange.state import State
from rollex.protocol.blobs import compute_digest

CHECKSUM_BYTES = 8
# The elements that one round visits in a container of the state, and in a container inside one.
_OUTER_WINDOW_LENGTH = 32
_INNER_WINDOW_LENGTH = 4
# Each field has a window in one of this many rounds.
_ROUNDS_PER_WINDOW = 8


def compute_state_checksum(state: State, round_number: int) -> bytes:
    leaves: list[object] = []
    for field_index, value in enumerate(_iterate_fields(state)):
        window_number, phase = divmod(round_number + field_index, _ROUNDS_PER_WINDOW)
        _collect_leaves([value], window_number, 0 if phase else _OUTER_WINDOW_LENGTH, leaves)
    return compute_digest(msgspec.msgpack.encode(leaves))[:CHECKSUM_BYTES]


def _iterate_fields(struct: Struct) -> Iterator[object]:
    for value in structs.astuple(struct):
        if isinstance(value, Struct):
            yield from _iterate_fields(value)
        else:
            yield value


def _collect_leaves(
    values: Iterable[object], window_number: int, window_length: int, leaves: list[object]
) -> None:
    for value in values:
        if isinstance(value, int):
            leaves.append(value)
        elif isinstance(value, float):
            # A float field that was assigned an integer is a float once it is read from a snapshot.
            leaves.append(int(value) if value.is_integer() and abs(value) < 2**63 else value)
        elif isinstance(value, Struct):
            _collect_leaves(structs.astuple(value), window_number, window_length, leaves)
        elif isinstance(value, (dict, list, tuple)):
            leaves.append(len(value))
            if value and window_length:
                # The windows inside the elements move once per pass over this container.
                pass_count, window_index = divmod(window_number, -(-len(value) // window_length))
                start = window_index * window_length
                if isinstance(value, dict):
                    keys = list(islice(value, start, start + window_length))
                    window: Iterable[object] = [*keys, *map(value.__getitem__, keys)]
                else:
                    window = value[start : start + window_length]
                _collect_leaves(window, pass_count, _INNER_WINDOW_LENGTH, leaves)
        elif value is not msgspec.UNSET:
            leaves.append(value)
