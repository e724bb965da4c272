"""Encodes the values that cross the sandbox's pipes, so that both processes share their objects.

Immutable data is copied. A container has a copy in each process, and every message carries the
changes since the last one. Any other object stays in its process, and the other gets a proxy.
"""

import builtins
import functools
import gc
import itertools
import math
import operator
import re
import sys
import types
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable
from datetime import date, datetime, time, timedelta, timezone, tzinfo
from decimal import Decimal
from fractions import Fraction
from typing import Any

from rollex.environments.sandbox import arrays
from rollex.environments.sandbox.proxies import (
    ProxyClass,
    RemoteCall,
    create_proxy_class,
    describe_methods,
)
from rollex.environments.sandbox.sets import (
    create_frozenset,
    fill_set,
    read_layout,
    summarize_layout,
)

SCALAR_TYPES = frozenset({type(None), bool, int, float, str})

# Conversion to and from decimal digits takes quadratic time.
_MAX_DECIMAL_BITS = 4096
_VIEW_METHODS: dict[type, str] = {
    type({}.keys()): "keys",
    type({}.values()): "values",
    type({}.items()): "items",
}
_CLOCK_FIELDS = ("hour", "minute", "second", "microsecond", "tzinfo", "fold")
# The parts of each immutable type, and the function that takes them.
_VALUE_TYPES: dict[type, tuple[Callable[[Any], Any], Callable[..., object]]] = {
    tuple: (iter, lambda *items: items),
    frozenset: (lambda value: (read_layout(value), *value), create_frozenset),
    bytes: (lambda value: [value.hex()], bytes.fromhex),
    complex: (operator.attrgetter("real", "imag"), complex),
    range: (operator.attrgetter("start", "stop", "step"), range),
    slice: (operator.attrgetter("start", "stop", "step"), slice),
    re.Pattern: (operator.attrgetter("pattern", "flags"), re.compile),
    Fraction: (Fraction.as_integer_ratio, Fraction),
    Decimal: (lambda value: [str(value)], Decimal),
    date: (operator.attrgetter("year", "month", "day"), date),
    time: (
        operator.attrgetter(*_CLOCK_FIELDS),
        lambda *parts: time(*parts[:-1]).replace(fold=parts[-1]),
    ),
    datetime: (
        operator.attrgetter("year", "month", "day", *_CLOCK_FIELDS),
        lambda *parts: datetime(*parts[:-1]).replace(fold=parts[-1]),
    ),
    timedelta: (operator.attrgetter("days", "seconds", "microseconds"), timedelta),
    timezone: (operator.methodcaller("__getinitargs__"), timezone),
    type({}.keys()): (iter, lambda *keys: dict.fromkeys(keys).keys()),
    type({}.values()): (iter, lambda *values: dict(enumerate(values)).values()),
    type({}.items()): (iter, lambda *items: dict(items).items()),
    types.EllipsisType: (lambda _: [], lambda: ...),
    types.NotImplementedType: (lambda _: [], lambda: NotImplemented),
    types.TracebackType: (lambda _: [], lambda: None),
}
# Subclasses come before their bases.
_CONTAINER_TYPES = (OrderedDict, Counter, defaultdict, dict, list, set, deque, bytearray)
# The proxy of a subclass of these has a copy of the data. Each function returns that data.
_IMMUTABLE_BASES: dict[type, Callable[[Any], object]] = {
    int: int.__int__,
    float: float.__float__,
    str: str.__str__,
    bytes: lambda value: bytes(memoryview(value)),
    tuple: lambda value: tuple(tuple.__iter__(value)),
    frozenset: lambda value: frozenset(frozenset.__iter__(value)),
}
_IMMUTABLE_TYPES = tuple(_IMMUTABLE_BASES)
_COPIED_BASES = frozenset({*_CONTAINER_TYPES, *_IMMUTABLE_BASES})
# These have a short encoding, since a result can have very many.
_PLAIN_CONTAINER_TYPES = (list, dict, set)
_COMMON_TYPES = {
    kind.__name__: kind
    for kind in (object, tzinfo, *SCALAR_TYPES, *_VALUE_TYPES, *_CONTAINER_TYPES)
}
_EXCEPTION_MODULES = ("builtins", "decimal", "json.decoder", "queue", "re", "statistics")
# Through these, the program could read or change the tests.
_PRIVATE_TYPES = (types.FrameType, types.CodeType, types.ModuleType)
# That of the table's entry, and that of the argument of `sys.getrefcount`.
_UNUSED_REFERENCE_COUNT = 2
# Looking for changes takes time for each item and message. After this many comparisons, a container
# that has not changed for some messages becomes dormant: it is checked only at its next use, at the
# end, and whenever the number of messages has doubled.
_MAX_COMPARISON_COUNT = 5_000_000
_COMPARISONS_PER_CONTAINER = 50
_DORMANCY_MESSAGE_COUNT = 16


class ObjectTable:
    """The objects that both processes know. The program's keys are even, and the tests' odd."""

    def __init__(self, call_remotely: RemoteCall, *, is_program: bool) -> None:
        self._call_remotely = call_remotely
        self._is_program = is_program
        self._new_keys = itertools.count(0 if is_program else 1, 2)
        self._objects: dict[int, Any] = {}
        self._keys_by_id: dict[int, int] = {}
        # The items of each container, as the other process has them.
        self._snapshots: dict[int, list[object]] = {}
        self._unsent_keys: list[int] = []
        # For each container that is not dormant, the number of messages since its last use.
        self._idle_counts: dict[int, int] = {}
        self._comparison_count = self._message_count = 0
        self.allows_dormant_containers = False
        self.has_dormant_containers = False

    def get_key(self, value: object) -> int:
        return self._keys_by_id[id(value)]

    def get_own_object(self, key: int) -> Any:
        if not self._is_own_key(key):
            raise KeyError(key)
        return self._objects[key]

    def encode_message(self, values: list[object], *, has_changes: bool) -> list[object]:
        """Return `values`, the items of new and changed containers, and the keys to forget."""
        self._unsent_keys = self._list_changed_keys() if has_changes else []
        encoded = list(map(self._encode_value, values))
        # Encoding items appends the keys of the containers among them.
        contents = [[key, *self._encode_items(key)] for key in self._unsent_keys]
        released_keys = list(filter(self._release_if_unused, list(self._idle_counts) * has_changes))
        return [encoded, contents, released_keys]

    def decode_message(self, message: list[Any]) -> list[Any]:
        encoded, contents, released_keys = message
        values = list(map(self._decode_value, encoded))
        updates = [(key, list(map(self._decode_value, items))) for key, *items in contents]
        # Inner containers come last, and the hash of an outer one's item may depend on them.
        for key, items in reversed(updates):
            self._watch_container(key)
            _replace_items(self._objects[key], items)
            self._snapshots[key] = _list_items(self._objects[key])
        for key in released_keys:
            self._watch_container(key)
            self._release_container(key)
        return values

    def check_dormant_containers(self) -> None:
        for key in self._snapshots.keys() - self._idle_counts.keys():
            self._check_unchanged(key)

    def _check_unchanged(self, key: int) -> None:
        if self._has_changed(key):
            raise RuntimeError("the other process has missed a change of a dormant container")

    def _watch_container(self, key: int) -> None:
        if key in self._snapshots and key not in self._idle_counts:
            self._check_unchanged(key)
        self._idle_counts[key] = 0

    def _list_changed_keys(self) -> list[int]:
        self._message_count += 1
        if self._message_count.bit_count() == 1:
            self.check_dormant_containers()
        changed_keys = []
        can_be_dormant = (
            self.allows_dormant_containers and self._comparison_count > _MAX_COMPARISON_COUNT
        )
        for key in list(self._idle_counts):
            self._comparison_count += _COMPARISONS_PER_CONTAINER + len(self._snapshots[key])
            self._idle_counts[key] += 1
            if self._has_changed(key):
                changed_keys.append(key)
            elif can_be_dormant and self._idle_counts[key] > _DORMANCY_MESSAGE_COUNT:
                del self._idle_counts[key]
                self.has_dormant_containers = True
        return changed_keys

    def _is_own_key(self, key: int) -> bool:
        return key % 2 == (0 if self._is_program else 1)

    def _has_changed(self, key: int) -> bool:
        items, snapshot = _list_items(self._objects[key]), self._snapshots[key]
        if arrays.is_array(container := self._objects[key]) and not container.dtype.hasobject:
            return items != snapshot
        return len(items) != len(snapshot) or not all(map(operator.is_, items, snapshot))

    def _encode_items(self, key: int) -> list[object]:
        container = self._objects[key]
        self._snapshots[key], self._idle_counts[key] = _list_items(container), 0
        items = self._snapshots[key]
        if issubclass(type(container), set):
            items = [read_layout(container), *items[1:]]
        return list(map(self._encode_value, items))

    def _release_if_unused(self, key: int) -> bool:
        """A container that only one process uses needs no more updates."""
        is_builtin = type(self._objects[key]) in _CONTAINER_TYPES or arrays.is_array(
            self._objects[key]
        )
        is_unused = is_builtin and sys.getrefcount(self._objects[key]) <= _UNUSED_REFERENCE_COUNT
        if is_unused:
            self._release_container(key)
        return is_unused

    def _release_container(self, key: int) -> None:
        del self._snapshots[key], self._idle_counts[key]
        del self._keys_by_id[id(self._objects.pop(key))]

    def _register_object(self, key: int, value: object) -> int:
        self._objects[key], self._keys_by_id[id(value)] = value, key
        return key

    def _encode_value(self, value: Any) -> object:
        kind = type(value)
        if kind is int and value.bit_length() > _MAX_DECIMAL_BITS:
            return ["int", hex(value)]
        # Containers compare NaN by identity, so it gets a key.
        if kind in SCALAR_TYPES and not (kind is float and math.isnan(value)):
            return value
        if value is math.nan:
            return ["nan"]
        if kind is tuple:
            return ["tuple", *map(self._encode_value, value)]
        # A view must not reveal a dict that the other process does not have.
        if kind in _VIEW_METHODS and id(mapping := gc.get_referents(value)[0]) in self._keys_by_id:
            return ["view", _VIEW_METHODS[kind], self._encode_value(mapping)]
        if kind in _VALUE_TYPES:
            return ["value", kind.__name__, *map(self._encode_value, _VALUE_TYPES[kind][0](value))]
        if arrays.is_numpy_scalar(value):
            return ["scalar", value.dtype.str, value.tobytes().hex()]
        if type_code := arrays.find_type_code(value):
            return ["dtype", type_code, kind is type]
        if id(value) in self._keys_by_id:
            if (key := self.get_key(value)) in self._snapshots:
                self._watch_container(key)
            return ["key", key]
        if issubclass(kind, type):
            return self._encode_class(value)
        if not self._is_program:
            if kind is types.BuiltinFunctionType and value.__self__ is builtins:
                return ["builtin", value.__name__]
            if issubclass(kind, _PRIVATE_TYPES):
                raise TypeError(f"a test cannot pass a {kind.__name__} to the program")
        key = self._register_object(next(self._new_keys), value)
        if kind is float:
            return ["nan", key]
        if arrays.is_array(value):
            self._unsent_keys.append(key)
            return ["array", key, value.dtype.str, value.shape]
        if issubclass(kind, _CONTAINER_TYPES):
            self._unsent_keys.append(key)
        if kind in _PLAIN_CONTAINER_TYPES:
            return [key] if kind is list else [kind.__name__, key]
        return ["object", key, *map(self._encode_value, (kind, _get_state(value)))]

    def _encode_class(self, cls: type) -> object:
        if _COMMON_TYPES.get(cls.__name__) is cls:
            return ["type", cls.__name__]
        if _find_exception_class(cls.__module__, cls.__name__) is cls:
            return ["exception", cls.__module__, cls.__name__]
        key = self._register_object(next(self._new_keys), cls)
        bases = self._encode_value(cls.__bases__)
        return ["class", key, cls.__name__, bases, describe_methods(cls, _COPIED_BASES)]

    def _decode_value(self, encoded: Any) -> Any:
        if type(encoded) in SCALAR_TYPES:
            return encoded
        match encoded:
            case ["value", name, *parts]:
                return _VALUE_TYPES[_COMMON_TYPES[name]][1](*map(self._decode_value, parts))
            case ["tuple", *items]:
                return tuple(map(self._decode_value, items))
            case [int() as key] if not self._is_own_key(key):
                value: Any = []
            case ["dict" | "set" as name, key] if not self._is_own_key(key):
                value = _COMMON_TYPES[name]()
            case ["array", key, type_code, shape] if not self._is_own_key(key):
                value = arrays.create_array(type_code, shape)
            case ["scalar", type_code, data]:
                return arrays.create_scalar(type_code, data)
            case ["dtype", type_code, is_class]:
                return arrays.create_data_type(type_code, is_class)
            case ["int", digits]:
                return int(digits, 16)
            case ["nan"]:
                return math.nan
            case ["nan", key] if not self._is_own_key(key):
                value = float("nan")
            case ["view", "keys" | "values" | "items" as name, mapping]:
                return getattr(dict, name)(self._decode_value(mapping))
            case ["key", key]:
                if key in self._snapshots:
                    self._watch_container(key)
                return self._objects[key]
            case ["type", name]:
                return _COMMON_TYPES[name]
            case ["builtin", name] if self._is_program:
                return getattr(builtins, name)
            case ["exception", module_name, name] if module_name in _EXCEPTION_MODULES:
                __import__(module_name)
                return _find_exception_class(module_name, name)
            case ["object", key, cls, state] if not self._is_own_key(key):
                value = _create_object(self._decode_value(cls), self._decode_value(state))
            case ["class", key, name, bases, methods] if not self._is_own_key(key):
                bases = tuple(filter(_is_proxy_base, self._decode_value(bases)))
                value = create_proxy_class(
                    name, bases, methods, self._call_remotely, self._is_program
                )
            case _:
                raise ValueError("the message has an unknown kind of value")
        self._register_object(key, value)
        return value


def _find_exception_class(module_name: str, name: str) -> type | None:
    """Return the class if both processes have it."""
    module = sys.modules.get(module_name) if module_name in _EXCEPTION_MODULES else None
    cls = getattr(module, name, None)
    return cls if isinstance(cls, type) and issubclass(cls, BaseException) else None


def _is_proxy_base(cls: type) -> bool:
    # A `datetime` accepts only a subclass of `tzinfo`.
    if isinstance(cls, ProxyClass) or cls is tzinfo:
        return True
    return cls in _COPIED_BASES or _find_exception_class(cls.__module__, cls.__name__) is cls


@functools.cache
def _find_base(cls: type, bases: tuple[type, ...]) -> Any:
    return next((base for base in bases if issubclass(cls, base)), None)


def _get_state(value: Any) -> object:
    """Return what `_create_object` needs."""
    cls: Any = type(value)
    if base := _find_base(cls, _IMMUTABLE_TYPES):
        return _IMMUTABLE_BASES[base](value)
    if issubclass(cls, BaseException):
        return tuple(value.args)
    if issubclass(cls, defaultdict):
        return value.default_factory
    return value.maxlen if issubclass(cls, deque) else None


def _create_object(cls: Any, state: Any) -> object:
    is_proxy = isinstance(cls, ProxyClass)
    if not is_proxy and cls not in _CONTAINER_TYPES and not _is_proxy_base(cls):
        raise TypeError(f"the other process cannot create a {cls.__name__}")
    if base := _find_base(cls, _IMMUTABLE_TYPES):
        return base.__new__(cls, state)
    if issubclass(cls, BaseException):
        error = cls.__new__(cls, *state)
        # The constructors of built-in exceptions also set attributes, such as `errno`.
        is_builtin = not is_proxy and cls.__module__ == "builtins"
        (cls if is_builtin else BaseException).__init__(error, *state)
        return error
    base = _find_base(cls, (*_CONTAINER_TYPES, tzinfo)) or object
    value = base.__new__(cls)
    if base is defaultdict:
        defaultdict.__init__(value, state)
    elif base is deque:
        deque.__init__(value, (), state)
    return value


def _get_container_base(container: object) -> Any:
    """Return the type whose methods reach the items, whatever a subclass overrides."""
    cls: Any = type(container)
    return _find_base(cls, (OrderedDict, dict, list, set, deque, bytearray))


def _list_items(container: Any) -> list[object]:
    if type(container) is list:
        return container.copy()
    if arrays.is_array(container):
        return arrays.list_array_items(container)
    base = _get_container_base(container)
    if base is set:
        return [summarize_layout(container), *set.__iter__(container)]
    if not issubclass(base, dict):
        return list(base.__iter__(container))
    keys = list(base.__iter__(container))
    return keys + [dict.__getitem__(container, key) for key in keys]


def _replace_items(container: Any, items: list[Any]) -> None:
    if arrays.is_array(container):
        arrays.replace_array_items(container, items)
        return
    base = _get_container_base(container)
    base.clear(container)
    if issubclass(base, dict):
        key_count = len(items) // 2
        for key, value in zip(items[:key_count], items[key_count:], strict=True):
            base.__setitem__(container, key, value)
    elif base is set:
        fill_set(container, items[1:], items[0])
    else:
        base.extend(container, items)
