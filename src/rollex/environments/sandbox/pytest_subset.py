"""The module `pytest` of the sandbox: the part that data sets use, and a runner.

pytest itself needs writable files, and takes longer to start than most samples take to score.
"""

import cmath
import contextlib
import functools
import inspect
import itertools
import re
import sys
from collections.abc import Iterator, Mapping, Sequence
from numbers import Number
from types import FunctionType, GeneratorType, MethodType, SimpleNamespace
from typing import Any, NoReturn

Variables = dict[str, Any]

_FUNCTION_TYPES = (FunctionType, MethodType, functools.partial, type(functools.cache(len)))


class _Skipped(BaseException):
    """No `except Exception` catches it, and the program cannot raise it."""


class _Failed(BaseException):
    pass


class approx:  # noqa: N801
    # NumPy then leaves `array == approx(...)` to this class.
    __array_ufunc__ = None
    __hash__ = None  # type: ignore[assignment]

    def __init__(
        self,
        expected: object,
        rel: float | None = None,
        abs: float | None = None,
        nan_ok: bool = False,
    ) -> None:
        self._expected, self._allows_nan = expected, nan_ok
        self._relative = rel if rel is not None else 1e-6 if abs is None else 0.0
        self._absolute = 1e-12 if abs is None else abs

    def __eq__(self, actual: object) -> bool:
        return self._is_close(actual, self._expected)

    def _is_close(self, actual: Any, expected: Any) -> bool:
        is_array = (converted := _convert_numpy(actual)) is not actual and type(converted) is list
        actual, expected = converted, _convert_numpy(expected)
        if isinstance(expected, Mapping):
            has_keys = isinstance(actual, Mapping) and set(actual) == set(expected)
            return has_keys and all(self._is_close(actual[key], expected[key]) for key in expected)
        if isinstance(expected, list | tuple):
            items = list(actual) if hasattr(actual, "__len__") else None
            has_length = items is not None and len(items) == len(expected)
            return has_length and all(map(self._is_close, items or [], expected))
        if is_array:
            return all(
                self._is_close(item, expected) for item in sys.modules["numpy"].ravel(actual)
            )
        if not all(isinstance(x, Number) and not isinstance(x, bool) for x in (actual, expected)):
            return isinstance(actual, bool) == isinstance(expected, bool) and actual == expected
        # A float would round a large integer or a `Decimal`.
        if type(actual) is not type(expected):
            actual, expected = complex(actual), complex(expected)
        if actual == expected:
            return True
        if not cmath.isfinite(expected):
            is_nan = cmath.isnan(expected) and cmath.isnan(actual)
            return is_nan and self._allows_nan
        return bool(
            abs(actual - expected)
            <= max(float(self._relative) * float(abs(expected)), self._absolute)
        )


def _convert_numpy(value: Any) -> Any:
    numpy = sys.modules.get("numpy")
    return value.tolist() if numpy and isinstance(value, numpy.ndarray | numpy.generic) else value


def raises(expected: Any, *call: Any, match: str | None = None, **keywords: object) -> Any:
    if not call:
        return _expect_exception(expected, match)
    with _expect_exception(expected, match) as info:
        call[0](*call[1:], **keywords)
    return info


@contextlib.contextmanager
def _expect_exception(expected: Any, pattern: str | None) -> Iterator[SimpleNamespace]:
    info = SimpleNamespace()
    try:
        yield info
    except expected as error:
        info.value, info.type = error, type(error)
        info.match = lambda regex: bool(re.search(regex, str(info.value))) or fail()
        info.match(pattern or "")
    else:
        fail()


def fail(*_: object, **__: object) -> NoReturn:
    raise _Failed


def skip(*_: object, **__: object) -> NoReturn:
    raise _Skipped


def main(*_: object) -> int:
    """A program may end with this call. `run_tests` runs the row's tests."""
    return 0


def fixture(function: Any = None, **options: Any) -> Any:
    if function is None:
        return lambda function: fixture(function, **options)
    function.fixture_options = options
    return function


def param(*values: object, marks: Any = (), **_: object) -> SimpleNamespace:
    return SimpleNamespace(parameter_values=values, pytestmark=marks)


class _Mark:
    def __init__(self, name: str, /, *arguments: Any, **keywords: Any) -> None:
        self.name, self.arguments, self.keywords = name, arguments, keywords

    def __call__(self, /, *arguments: Any, **keywords: Any) -> Any:
        if len(arguments) != 1 or keywords or not callable(arguments[0]):
            return _Mark(self.name, *self.arguments, *arguments, **self.keywords | keywords)
        target = getattr(arguments[0], "__func__", arguments[0])
        target.pytestmark = [*_list_marks(vars(target)), self]
        return arguments[0]


class _Marks:
    def __getattr__(self, name: str) -> _Mark:
        return _Mark(name)


mark = _Marks()


def _list_marks(attributes: Mapping[str, Any]) -> list[_Mark]:
    marks = attributes.get("pytestmark", [])
    return [marks] if isinstance(marks, _Mark) else list(marks)


def _find_active_mark(marks: list[_Mark], variables: Variables, *names: str) -> _Mark | None:
    """Return the first mark with one of `names` that has no condition, or a true one."""
    scope = {name: __import__(name) for name in ("os", "sys")} | variables
    for each in (each for each in marks if each.name in names):
        conditions = each.arguments or [each.keywords.get("condition", True)]
        if each.name == "skip" or any(
            eval(condition, scope) if isinstance(condition, str) else condition
            for condition in conditions
        ):
            return each
    return None


def _list_parameter_sets(
    argnames: str | Sequence[str], argvalues: Any, **_: object
) -> list[tuple[Variables, list[_Mark]]]:
    keys = re.findall(r"\w+", argnames) if isinstance(argnames, str) else argnames
    is_single = isinstance(argnames, str) and len(keys) == 1
    rows = [
        row
        if type(row) is SimpleNamespace and hasattr(row, "parameter_values")
        else param(*([row] if is_single else row))
        for row in argvalues
    ]
    return [
        (dict(zip(keys, row.parameter_values, strict=True)), _list_marks(vars(row))) for row in rows
    ]


def run_tests(variables: Variables, program_names: Sequence[str]) -> None:
    """Run the tests among a module's `variables`. Raise at the first failure, or if none ran."""
    members = {name: value for name, value in variables.items() if name not in program_names}
    with _run_hooks(variables, "module", sys.modules["__main__"]):
        if not _run_members(variables, members, _list_marks(variables)):
            fail()


def _run_members(
    variables: Variables, members: Variables, marks: list[_Mark], cls: Any = None
) -> int:
    """Run what pytest collects among the `members` of the module or `cls`, and count the passes."""
    passed_count = 0
    for name, value in members.items():
        # `isinstance` would ask a proxy of the program for its class.
        if issubclass(type(value), type):
            passed_count += _run_class(variables, name, value, marks)
        elif name.startswith("test") and type(value) in _FUNCTION_TYPES:
            passed_count += _run_cases(variables, name, _list_marks(vars(value)) + marks, cls)
    return passed_count


def _run_class(variables: Variables, name: str, cls: Any, outer_marks: list[_Mark]) -> int:
    unittest = sys.modules.get("unittest")
    is_test_case = unittest is not None and issubclass(cls, unittest.TestCase)
    if not (is_test_case or name.startswith("Test")):
        return 0
    marks = [each for base in cls.__mro__ for each in _list_marks(vars(base))] + outer_marks
    if unittest and is_test_case:
        suite, result = unittest.TestSuite(), unittest.TestResult()
        result.failfast = True
        for case in unittest.defaultTestLoader.loadTestsFromTestCase(cls):
            own_marks = _list_marks(vars(getattr(cls, case._testMethodName)))
            if not _find_active_mark(own_marks + marks, variables, "skip", "skipif", "xfail"):
                suite.addTest(case)
        suite.run(result)
        return int(result.testsRun - len(result.skipped)) if result.wasSuccessful() else fail()
    keys = [key for base in reversed(cls.__mro__) for key in vars(base) if key[:2] != "__"]
    with _run_hooks({key: getattr(cls, key) for key in keys}, "class", cls):
        return _run_members(variables, {key: getattr(cls, key) for key in keys}, marks, cls)


def _run_cases(variables: Variables, name: str, marks: list[_Mark], cls: Any) -> int:
    if hasattr(getattr(cls, name) if cls else variables[name], "fixture_options"):
        return 0
    parameter_lists = [
        _list_parameter_sets(*each.arguments, **each.keywords)
        for each in marks
        if each.name == "parametrize"
    ]
    passed_count = 0
    for parameter_sets in itertools.product(*parameter_lists):
        values = {key: value for table, _ in parameter_sets for key, value in table.items()}
        case_marks = [each for _, own_marks in parameter_sets for each in own_marks] + marks
        if _find_active_mark(case_marks, variables, "skip", "skipif"):
            continue
        with contextlib.suppress(_Skipped):
            if not (expected_failure := _find_active_mark(case_marks, variables, "xfail")):
                _run_case(variables, name, case_marks, cls, values)
                passed_count += 1
            elif expected_failure.keywords.get("strict"):
                with raises((expected_failure.keywords.get("raises", Exception), _Failed)):
                    _run_case(variables, name, case_marks, cls, values)
    return passed_count


def _run_case(
    variables: Variables, name: str, marks: list[_Mark], cls: Any, values: Variables
) -> None:
    instance = cls and cls()
    scope = variables | {key: getattr(instance, key) for key in dir(instance)}
    fixture_names = [key for key in scope if _get_fixture_options(scope[key]).get("autouse")]
    fixture_names += [key for each in marks if each.name == "usefixtures" for key in each.arguments]
    with (
        _run_hooks(scope, "method" if cls else "function", scope[name]),
        contextlib.ExitStack() as teardown,
    ):
        for fixture_name in fixture_names:
            _get_value(fixture_name, scope, values, teardown)
        # The body of a coroutine has not run.
        if hasattr(_call_with_fixtures(scope[name], scope, values, teardown), "send"):
            fail()


def _get_fixture_options(value: Any) -> Variables:
    return getattr(value, "fixture_options", {}) if type(value) in _FUNCTION_TYPES else {}


def _list_parameters(function: Any) -> list[str]:
    """Return those that need a value."""
    return [
        name
        for name, each in inspect.signature(function).parameters.items()
        if each.default is each.empty and each.kind not in (each.VAR_POSITIONAL, each.VAR_KEYWORD)
    ]


@contextlib.contextmanager
def _run_hooks(scope: Variables, kind: str, argument: object) -> Iterator[None]:
    def call_hook(name: str) -> None:
        if hook := scope.get(name):
            hook(*[argument][: len(_list_parameters(hook))])

    call_hook(f"setup_{kind}")
    try:
        yield
    finally:
        call_hook(f"teardown_{kind}")


def _call_with_fixtures(
    function: Any, scope: Variables, values: Variables, teardown: contextlib.ExitStack
) -> Any:
    names = _list_parameters(function)
    return function(**{name: _get_value(name, scope, values, teardown) for name in names})


def _get_value(
    name: str, scope: Variables, values: Variables, teardown: contextlib.ExitStack
) -> Any:
    """Return a parameter of the test case, or a fixture, which is created for each case."""
    if name not in values:
        value = _call_with_fixtures(scope[name], scope, values, teardown)
        if type(value) is GeneratorType:
            teardown.callback(next, value, None)
            value = next(value)
        values[name] = value
    return values[name]
