"""Proxies for the other process's classes and objects, inside the sandbox.

A proxy forwards attributes and special methods. In the tests, it never forwards an operator whose
other operand is the tests' own: that would reveal an expected value, and let the program judge it.
"""

import collections
import copy
import operator
import os
from abc import ABCMeta
from collections.abc import Callable, Generator, Mapping, Set
from typing import Any

# Takes the name of an operation, a proxy and further arguments.
RemoteCall = Callable[..., Any]

_ARITHMETIC = "add sub mul matmul truediv floordiv mod pow lshift rshift and or xor"
_OPERATORS = frozenset(
    [f"__{prefix}{name}__" for name in _ARITHMETIC.split() for prefix in ("", "r", "i")]
    + [f"__{name}__" for name in ("eq", "ne", "lt", "le", "gt", "ge", "contains")]
)
_METHODS = """
    call bool len iter next reversed getitem setitem delitem hash str repr format bytes int float
    complex index round trunc floor ceil abs neg pos invert enter exit fspath
"""
SPECIAL_METHODS = _OPERATORS | {f"__{name}__" for name in _METHODS.split()}
_LOCAL_ATTRIBUTES = SPECIAL_METHODS | {
    *("__class__", "__copy__", "__deepcopy__"),
    *("__traceback__", "__context__", "__suppress_context__"),
    # NumPy reads these from an instance. They give it a pointer, or replace an operator's result.
    *("__array_interface__", "__array_struct__", "__array_wrap__", "__array_prepare__"),
    "__array_priority__",
}
_GENERATOR_KIND = "generator"
# Collections that equal a built-in one with the same items.
_ABSTRACT_COLLECTIONS: dict[str, tuple[type, Callable[[Any], object]]] = {
    "mapping": (Mapping, lambda proxy: {key: proxy[key] for key in proxy}),
    "set": (Set, set),
    "list": (collections.UserList, list),
    "str": (collections.UserString, str),
}


class ProxyClass(type):
    """Calling the class creates the object in the other process."""

    def __call__(cls, /, *arguments: object, **keywords: object) -> Any:
        return _get_remote_call(cls)("__call__", cls, arguments, keywords)

    def __getattr__(cls, name: str) -> Any:
        if name.startswith("__") and name != "__members__":
            raise AttributeError(name)
        return _get_remote_call(cls)("getattr", cls, name)

    def __setattr__(cls, name: str, value: object) -> None:
        _get_remote_call(cls)("setattr", cls, name, value)

    def __iter__(cls) -> Any:
        return _get_remote_call(cls)("__iter__", cls)

    def __len__(cls) -> Any:
        return _get_remote_call(cls)("__len__", cls)

    def __bool__(cls) -> bool:
        return True

    def __getitem__(cls, key: object) -> Any:
        return _get_remote_call(cls)("__getitem__", cls, key)


def describe_methods(cls: type, copied_bases: Set[type]) -> tuple[list[str], str]:
    """Return the special methods that a proxy must forward, and the kind of collection."""
    names = []
    for name in SPECIAL_METHODS:
        owner = next((base for base in cls.__mro__ if name in vars(base)), None)
        is_inherited = owner in copied_bases or (owner is object and name in _OPERATORS)
        if owner is not None and not is_inherited and getattr(cls, name) is not None:
            names.append(name)
    if issubclass(cls, Generator):
        return names, _GENERATOR_KIND
    kinds = (kind for kind, (base, _) in _ABSTRACT_COLLECTIONS.items() if issubclass(cls, base))
    return names, next(kinds, "") if copied_bases.isdisjoint(cls.__mro__) else ""


def create_proxy_class(
    name: str,
    bases: tuple[type, ...],
    methods: tuple[list[str], str],
    call_remotely: RemoteCall,
    is_program: bool,
) -> type:
    def get_attribute(self: object, name: str) -> Any:
        if name in _LOCAL_ATTRIBUTES:
            return object.__getattribute__(self, name)
        return call_remotely("getattr", self, name)

    def create_method(name: str) -> Callable[..., Any]:
        def call_method(self: object, /, *arguments: object, **keywords: object) -> Any:
            if name == "__call__":
                return call_remotely(name, self, arguments, keywords)
            if not is_program and name in _OPERATORS and not _is_proxy(arguments[0]):
                return _apply_locally(name, self, arguments[0], collection_kind)
            result = call_remotely(name, self, *arguments)
            is_equal = not is_program and _reports_equality(name, result)
            return name != "__eq__" if is_equal and _equals_everything(self, name) else result

        return call_method

    names, collection_kind = methods
    namespace: dict[str, object] = {
        name: create_method(name) for name in SPECIAL_METHODS.intersection(names)
    }
    namespace.update(
        _call_remotely=call_remotely,
        __getattribute__=get_attribute,
        __setattr__=lambda self, name, value: call_remotely("setattr", self, name, value),
        __delattr__=lambda self, name: call_remotely("delattr", self, name),
        __copy__=lambda self: call_remotely("copy", self),
        __deepcopy__=lambda self, memo: call_remotely("deepcopy", self),
    )
    cls: type[Any] = ProxyClass(name, bases, namespace)
    if collection_kind == _GENERATOR_KIND:
        ABCMeta.register(Generator, cls)
    return cls


def apply_operation(name: str, target: Any, *arguments: Any) -> Any:
    """Perform what a proxy of `target` has forwarded."""
    if name == "__call__":
        return target(*arguments[0], **arguments[1])
    if name not in SPECIAL_METHODS:
        return _OPERATIONS[name](target, *arguments)
    return getattr(type(target), name)(target, *arguments)


_OPERATIONS: dict[str, Callable[..., object]] = {
    "getattr": getattr,
    "setattr": setattr,
    "delattr": delattr,
    "copy": copy.copy,
    "deepcopy": copy.deepcopy,
}


def _reports_equality(name: str, result: object) -> bool:
    is_comparison = name in ("__eq__", "__ne__") and result is not NotImplemented
    return is_comparison and bool(result) == (name == "__eq__")


def _equals_everything(proxy: object, name: str) -> bool:
    """Compare with a random string. The tests' process does this, where no program can patch it."""
    try:
        result = _get_remote_call(type(proxy))(name, proxy, os.urandom(8).hex())
        return _reports_equality(name, result)
    except Exception:
        return False


def _get_remote_call(cls: type) -> RemoteCall:
    call_remotely: RemoteCall = type.__getattribute__(cls, "_call_remotely")
    return call_remotely


def _is_proxy(value: object) -> bool:
    return isinstance(type(value), ProxyClass)


def _apply_locally(name: str, proxy: Any, operand: object, collection_kind: str) -> Any:
    """Apply an operator to the data that `proxy` has or yields."""
    for base in type(proxy).__mro__[:-1]:
        if not isinstance(base, ProxyClass) and name in vars(base):
            return getattr(base, name)(proxy, operand)
    if name == "__contains__":
        return operator.contains(list(proxy), operand)
    if collection_kind in _ABSTRACT_COLLECTIONS and not name.startswith("__i"):
        data = _ABSTRACT_COLLECTIONS[collection_kind][1](proxy)
        return getattr(data, name, lambda _: NotImplemented)(operand)
    return NotImplemented
