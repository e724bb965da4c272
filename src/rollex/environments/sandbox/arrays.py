"""NumPy's values on the sandbox's pipes. A process imports NumPy only when it receives one."""

import sys
from collections import deque
from collections.abc import Callable
from typing import Any

# Booleans, numbers, times and strings. The bytes of other types are pointers, or have fields.
_PLAIN_KINDS = "biufcmMSU"


def is_array(value: Any) -> bool:
    """Any other array stays in its process."""
    is_exact = type(value) is getattr(sys.modules.get("numpy"), "ndarray", None)
    return is_exact and value.dtype.kind in _PLAIN_KINDS + "O"


def is_numpy_scalar(value: Any) -> bool:
    """A subclass is not one, since it can override comparisons."""
    base = getattr(sys.modules.get("numpy"), "generic", ())
    if not issubclass(type(value), base):
        return False
    return type(value) is value.dtype.type and value.dtype.kind in _PLAIN_KINDS


def find_type_code(value: Any) -> str | None:
    """Return the code of a data type, such as `array.dtype` or `numpy.float32`."""
    if (dtype_class := getattr(sys.modules.get("numpy"), "dtype", None)) is None:
        return None
    is_scalar_type = type(value) is type and value in sys.modules["numpy"].sctypeDict.values()
    if not (is_scalar_type or issubclass(type(value), dtype_class)):
        return None
    return str(dtype.str) if (dtype := dtype_class(value)).kind in _PLAIN_KINDS else None


def create_data_type(type_code: str, is_class: bool) -> object:
    dtype = create_array(type_code, [0]).dtype
    return dtype.type if is_class else dtype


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


def patch_allclose(*, includes_testing: bool) -> Callable[[object], None]:
    """Make `allclose` raise if one operand is the program's result, and exactly one is empty.

    NumPy broadcasts the other operand to size 0, and so accepts `[]` for any scalar. An empty value
    that the tests derive may be right. The caller passes each result to the returned function.
    """
    import numpy

    latest_results: deque[object] = deque(maxlen=1)

    def add_size_check(function: Any) -> Any:
        def compare_values(*arguments: Any, **keywords: Any) -> Any:
            if not any(x is result for x in arguments[:2] for result in latest_results):
                return function(*arguments, **keywords)
            # A proxy is converted once, since it could have another size the second time.
            operands = [x if numpy.isscalar(x) else numpy.asanyarray(x) for x in arguments[:2]]
            if len({numpy.size(operand) == 0 for operand in operands}) > 1:
                raise AssertionError("exactly one operand of allclose is empty")
            return function(*operands, *arguments[2:], **keywords)

        return compare_values

    numpy.allclose = add_size_check(numpy.allclose)
    if includes_testing:
        numpy.testing.assert_allclose = add_size_check(numpy.testing.assert_allclose)
    return latest_results.append
