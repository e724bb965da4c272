"""Copies a set's hash table, which determines the order of its items, also after later changes."""

import contextlib
import ctypes
import itertools
import sys
from typing import Any

# The number of slots, the slot at which `pop` starts, and two bit masks in hexadecimal: the slots
# that have an item, and the slots that have or had one.
SetLayout = tuple[int, int, str, str]

_MIN_SLOT_COUNT = 8
# An integer of this size is its own hash, so `_PLACEHOLDER_BASE + slot` belongs in `slot`.
_PLACEHOLDER_BASE = sys.hash_info.modulus // 3 >> 28 << 28


class _SetObject(ctypes.Structure):
    """CPython's `PySetObject`. Each entry of `table` is a key's address and a hash."""

    _fields_ = (
        ("header", ctypes.c_void_p * (object.__basicsize__ // ctypes.sizeof(ctypes.c_void_p) - 1)),
        ("type", ctypes.c_void_p),
        ("fill", ctypes.c_ssize_t),
        ("used", ctypes.c_ssize_t),
        ("mask", ctypes.c_ssize_t),
        ("table", ctypes.POINTER(ctypes.c_ssize_t)),
        ("hash", ctypes.c_ssize_t),
        ("finger", ctypes.c_ssize_t),
    )


class _IncomparableKey:
    """Comparing two of these raises, which interrupts `set.update`."""

    def __init__(self, slot: int) -> None:
        self._slot = slot
        self.is_comparable = True

    def __hash__(self) -> int:
        return self._slot

    def __eq__(self, other: object) -> bool:
        if not self.is_comparable:
            raise InterruptedError
        return False


def read_layout(source: set[Any] | frozenset[Any]) -> SetLayout:
    fields = _SetObject.from_address(id(source))
    entries = fields.table[: 2 * (fields.mask + 1)]
    keys, hashes = entries[::2], entries[1::2]
    # A removed item leaves a key with the hash -1.
    used = "".join(
        "1" if key and value != -1 else "0" for key, value in zip(keys, hashes, strict=True)
    )
    filled = "".join("1" if key else "0" for key in keys)
    return len(keys), fields.finger, f"{int(used, 2):x}", f"{int(filled, 2):x}"


def summarize_layout(source: set[Any]) -> str:
    """Return a string that is another object after a change that leaves the same items."""
    fields = _SetObject.from_address(id(source))
    return sys.intern(f"{fields.fill} {fields.mask} {fields.finger}")


def fill_set(target: set[Any], items: list[Any], layout: SetLayout) -> None:
    """Add `items` to the empty `target`. A false `layout` can change only their order."""
    slot_count, finger, used_mask, filled_mask = layout
    used, filled = (_list_slots(mask, slot_count) for mask in (used_mask, filled_mask))
    placeholders = [_PLACEHOLDER_BASE + slot for slot in filled]
    if slot_count > _MIN_SLOT_COUNT and filled:
        _allocate_table(target, slot_count, filled[0])
    # `pop` reduces any value modulo the number of slots.
    _SetObject.from_address(id(target)).finger = finger
    set.update(target, placeholders)
    # An item takes the slot of a removed one, and there is only one such slot at a time.
    for slot, item in zip(used, items, strict=True):
        set.discard(target, _PLACEHOLDER_BASE + slot)
        set.add(target, item)
    for slot in set(filled).difference(used):
        set.discard(target, _PLACEHOLDER_BASE + slot)
    if set.__len__(target) != len(items):
        set.clear(target)
        set.update(target, items)


def create_frozenset(layout: SetLayout, *items: Any) -> object:
    """`frozenset` would allocate another table, so this changes the type of a new, equal `set`."""
    target: set[Any] = set()
    fill_set(target, list(items), layout)
    _SetObject.from_address(id(target)).type = id(frozenset)
    return target


def _list_slots(mask: str, slot_count: int) -> list[int]:
    bits = f"{int(mask, 16):0{slot_count}b}"
    return list(itertools.compress(itertools.count(), map("1".__eq__, bits)))


def _allocate_table(target: set[Any], slot_count: int, slot: int) -> None:
    """Leave `target` empty with `slot_count` slots, of which only `slot` has had an item.

    `set.update` allocates for all keys of a dict before it adds the first.
    """
    first, second = _IncomparableKey(slot), _IncomparableKey(slot)
    keys = dict.fromkeys([first, second, *range(slot_count // 2 - 3)])
    first.is_comparable = second.is_comparable = False
    with contextlib.suppress(InterruptedError):
        set.update(target, keys)
    set.discard(target, first)
