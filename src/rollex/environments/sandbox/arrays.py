"""NumPy's values on the sandbox's pipes. A process imports NumPy only when it receives one."""

import functools
import re
import sys
from collections import deque
from collections.abc import Callable
from typing import Any

# Booleans, numbers, times and strings. The bytes of other types are pointers, or have fields.
_PLAIN_KINDS = "biufcmMSU"
_COMPARISONS = ("allclose", "assert_allclose")
# A length in a range, a product or a quotient checks no size.
_SIZE_USE = r"(?<!range\()(?<![/*])(?<![/*] )\blen\(|\.(?:shape|size)\b"
_OPERAND_KEYWORDS = ("a", "b", "actual", "desired")
# Each is compared at every message while it is recorded.
_MAX_EMPTY_RESULT_COUNT = 8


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


def patch_allclose(tests: str) -> Callable[[object], None] | None:
    """Make `allclose` raise if an operand is the program's result, and only one is empty.

    NumPy broadcasts the other operand to size 0, and so accepts `[]` for any scalar. An empty value
    that the tests derive may be right, and so may any in tests that check sizes themselves.
    The caller passes each result to the returned function.
    """
    if "numpy" not in tests or not (names := [name for name in _COMPARISONS if name in tests]):
        return None
    if re.search(_SIZE_USE, tests):
        return None
    import numpy

    # A reference would keep a large result shared, so earlier results stay only if they are empty.
    latest_results: list[object] = []
    empty_results: deque[object] = deque(maxlen=_MAX_EMPTY_RESULT_COUNT)

    def record_result(result: Any) -> None:
        latest_results[:] = [result]
        is_sequence = type(result) in (list, tuple)
        if (is_sequence and not result) or (is_array(result) and not result.size):
            empty_results.append(result)

    def is_result(value: object) -> bool:
        return any(value is result for result in (*latest_results, *empty_results))

    def add_size_check(function: Any) -> Any:
        @functools.wraps(function)
        def compare_values(*arguments: Any, **keywords: Any) -> Any:
            keys = [key for key in _OPERAND_KEYWORDS if key in keywords]
            values = [*arguments[:2], *(keywords[key] for key in keys)]
            if not any(map(is_result, values)):
                return function(*arguments, **keywords)
            # A proxy is converted once, since it could have another size the second time.
            operands = [x if numpy.isscalar(x) else numpy.asanyarray(x) for x in values]
            count = len(operands) - len(keys)
            keywords.update(zip(keys, operands[count:], strict=True))
            outcome = function(*operands[:count], *arguments[2:], **keywords)
            if len({numpy.size(each) == 0 for each in operands}) > 1:
                raise AssertionError(f"exactly one operand of {function.__name__} is empty")
            return outcome

        return compare_values

    for name in names:
        module = numpy.testing if name.startswith("assert_") else numpy
        setattr(module, name, add_size_check(getattr(module, name)))
    return record_result
