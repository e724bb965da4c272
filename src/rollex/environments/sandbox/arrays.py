"""NumPy's values on the sandbox's pipes. A process imports NumPy only when it receives one."""

import sys
from typing import Any

# Booleans, numbers, times and strings. The bytes of other types are pointers, or have fields.
_PLAIN_KINDS = "biufcmMSU"


def is_array(value: object) -> bool:
    return type(value) is getattr(sys.modules.get("numpy"), "ndarray", None)


def is_numpy_scalar(value: Any) -> bool:
    """A subclass is not one, since it can override comparisons."""
    base = getattr(sys.modules.get("numpy"), "generic", ())
    if not issubclass(type(value), base):
        return False
    return type(value) is value.dtype.type and value.dtype.kind in _PLAIN_KINDS


def create_scalar(type_code: str, data: str) -> object:
    array = create_array(type_code, [])
    if data:
        replace_array_items(array, [bytes.fromhex(data)])
    return array[()]


def create_array(type_code: str, shape: list[int]) -> Any:
    import numpy

    if (dtype := numpy.dtype(str(type_code))).kind not in _PLAIN_KINDS + "O":
        raise TypeError(f"an array of {dtype} cannot cross between the processes")
    return numpy.zeros(shape, dtype)


def list_array_items(array: Any) -> list[object]:
    return list(array.flat) if array.dtype.hasobject else [array.tobytes()]


def replace_array_items(array: Any, items: list[Any]) -> None:
    if array.dtype.hasobject:
        for index, item in enumerate(items):
            array.flat[index] = item
    else:
        array[...] = sys.modules["numpy"].frombuffer(items[0], array.dtype).reshape(array.shape)
