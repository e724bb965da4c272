"""The module `pytest` of the sandbox: the part that data sets use, and a runner.

pytest itself needs writable files, and takes longer to start than most samples take to score.
"""

import cmath
import contextlib
import itertools
import re
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from numbers import Number
from types import FunctionType, GeneratorType, SimpleNamespace
from typing import Any, NoReturn

Variables = dict[str, Any]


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
        actual, expected = _convert_numpy(actual), _convert_numpy(expected)
        if isinstance(expected, Mapping):
            has_keys = isinstance(actual, Mapping) and set(actual) == set(expected)
            return has_keys and all(self._is_close(actual[key], expected[key]) for key in expected)
        if isinstance(expected, list | tuple):
            items = list(actual) if hasattr(actual, "__len__") else None
            has_length = items is not None and len(items) == len(expected)
            return has_length and all(map(self._is_close, items or [], expected))
        if not all(isinstance(x, Number) and not isinstance(x, bool) for x in (actual, expected)):
            return isinstance(actual, bool) == isinstance(expected, bool) and actual == expected
        actual, expected = complex(actual), complex(expected)
        if not cmath.isfinite(expected):
            is_nan = cmath.isnan(expected) and cmath.isnan(actual)
            return bool(actual == expected or (is_nan and self._allows_nan))
        return bool(abs(actual - expected) <= max(self._relative * abs(expected), self._absolute))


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


def param(*values: object, **_: object) -> SimpleNamespace:
    return SimpleNamespace(parameter_values=values)


class _Marks:
    def parametrize(self, names: str | Sequence[str], rows: Any, **_: object) -> Any:
        keys = re.findall(r"\w+", names) if isinstance(names, str) else names
        is_single = isinstance(names, str) and len(keys) == 1
        values = [getattr(row, "parameter_values", [row] if is_single else row) for row in rows]
        cases = [dict(zip(keys, row, strict=True)) for row in values]

        def add_cases(test: Any) -> Any:
            test.case_lists = [*getattr(test, "case_lists", []), cases]
            return test

        return add_cases

    def skipif(self, condition: object, **_: object) -> Any:
        return self.skip if condition else lambda test: test

    def __getattr__(self, name: str) -> Any:
        """A test that is skipped or expected to fail does not run. Other marks have no effect."""

        def apply_mark(*arguments: Any, **_: object) -> Any:
            if not (arguments and callable(arguments[0])):
                return apply_mark
            return None if name in ("skip", "xfail") else arguments[0]

        return apply_mark


mark = _Marks()


def run_tests(variables: Variables) -> None:
    """Run the tests among a module's `variables`. Raise at the first failure, or if none ran."""
    passed_count = 0
    _call_hook(variables.get("setup_module"), sys.modules["__main__"])
    for name, value in list(variables.items()):
        # The program's objects are proxies, whose types are neither of these.
        if type(value) is FunctionType and name.startswith("test"):
            passed_count += _run_cases(variables, value)
        elif type(value) is type and value.__module__ == "__main__":
            passed_count += _run_class(variables, value)
    if not passed_count:
        fail()


def _run_class(variables: Variables, cls: Any) -> int:
    unittest = sys.modules.get("unittest")
    if unittest and issubclass(cls, unittest.TestCase):
        result = unittest.TestResult()
        result.failfast = True
        unittest.defaultTestLoader.loadTestsFromTestCase(cls).run(result)
        return int(result.testsRun - len(result.skipped)) if result.wasSuccessful() else fail()
    if not cls.__name__.startswith("Test"):
        return 0
    _call_hook(getattr(cls, "setup_class", None), cls)
    names = [name for base in reversed(cls.__mro__) for name in vars(base)]
    tests = [getattr(cls, name) for name in dict.fromkeys(names) if name.startswith("test")]
    return sum(_run_cases(variables, test, cls) for test in tests if callable(test))


def _run_cases(variables: Variables, test: Any, cls: Any = None) -> int:
    if hasattr(test, "fixture_options"):
        return 0
    passed_count = 0
    case_lists = [*getattr(test, "case_lists", []), *getattr(cls, "case_lists", [])]
    for cases in itertools.product(*case_lists):
        values = {name: value for case in cases for name, value in case.items()}
        with contextlib.suppress(_Skipped), contextlib.ExitStack() as teardown:
            instance = cls and cls()
            scope = variables | {name: getattr(instance, name) for name in dir(instance)}
            kind = "method" if cls else "function"
            _call_hook(scope.get(f"setup_{kind}"), test)
            teardown.callback(_call_hook, scope.get(f"teardown_{kind}"), test)
            for name, value in scope.items():
                if _get_fixture_options(value).get("autouse"):
                    _get_value(name, scope, values, teardown)
            bound_test = getattr(instance, test.__name__) if cls else test
            # The body of a coroutine has not run.
            if hasattr(_call_with_fixtures(bound_test, scope, values, teardown), "send"):
                fail()
            passed_count += 1
    return passed_count


def _get_fixture_options(value: Any) -> Variables:
    is_own = type(value).__name__ in ("function", "method") and type(type(value)) is type
    return getattr(value, "fixture_options", {}) if is_own else {}


def _list_parameters(function: Any) -> Sequence[str]:
    """Return those without a default."""
    code = function.__code__
    stop = code.co_argcount - len(function.__defaults__ or ())
    return list(code.co_varnames[hasattr(function, "__self__") : stop])


def _call_hook(hook: Callable[..., object] | None, argument: object) -> None:
    if hook is not None:
        hook(*[argument][: len(_list_parameters(hook))])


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
