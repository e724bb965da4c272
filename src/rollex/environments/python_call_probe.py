"""Runs a row's tests without a program, and counts the calls that every correct one would get.

This file's source runs in the sandbox, so it imports only the standard library.
"""

import ast
import collections
import contextlib
from collections.abc import Iterator, Sequence
from typing import NoReturn

_COUNTER_CONDITION_NODES = (
    (ast.Compare | ast.Lt | ast.LtE | ast.Gt | ast.GtE | ast.NotEq)
    | (ast.Name | ast.Load | ast.Constant)
    | (ast.BinOp | ast.operator | ast.UnaryOp | ast.USub)
)
_LOOP_NODES = ast.For | ast.While | ast.comprehension


class _LimitExceeded(BaseException):
    """Handlers of `Exception` in the tests must not catch it."""


class _RoundTripCounter:
    def __init__(self, max_count: int) -> None:
        self.remaining_count = max_count

    def count_round_trip(self) -> None:
        self.remaining_count -= 1
        if self.remaining_count < 0:
            raise _LimitExceeded


class _UnknownValue:
    """A value of the program. It has no `counter` if it may be a copy in the tests' process."""

    def __init__(self, counter: _RoundTripCounter | None, is_class: bool = False) -> None:
        self.__counter, self.__is_class = counter, is_class

    def __call__(self, /, *_arguments: object, **_keywords: object) -> "_UnknownValue":
        if self.__counter:
            self.__counter.count_round_trip()
        return _UnknownValue(self.__counter if self.__is_class else None)

    def __getattr__(self, _name: str) -> "_UnknownValue":
        if self.__counter:
            self.__counter.count_round_trip()
        return _UnknownValue(self.__counter)

    def __bool__(self) -> NoReturn:
        raise TypeError("the tests' control flow depends on the program")

    def _compare_value(self, _other: object) -> "_UnknownValue":
        return _UnknownValue(None)

    __eq__ = __ne__ = _compare_value  # type: ignore[assignment]
    __hash__ = None  # type: ignore[assignment]


class _TestRewriter(ast.NodeTransformer):
    """Lets assertions pass, and ends the tests at a loop that the program may end early."""

    def visit(self, node: ast.AST) -> ast.AST:
        if isinstance(node, ast.Assert):
            match node.test:
                case ast.Call(ast.Name("all") as function):
                    function.id = "_consume_items"
            context = ast.withitem(ast.Name("_ignored_errors", ast.Load()))
            return ast.With([context], [ast.Expr(node.test)])
        return ast.Raise() if _may_end_early(node) else self.generic_visit(node)


def has_loop(tests: ast.AST) -> bool:
    return any(isinstance(node, _LOOP_NODES) for node in ast.walk(tests))


def exceeds_round_trips(tests: str, names: Sequence[str], max_count: int) -> bool:
    """Execute `tests` up to the first use of a result of the program outside an assertion."""
    counter = _RoundTripCounter(max_count)
    module = _TestRewriter().generic_visit(ast.parse(tests))
    variables: dict[str, object] = {
        "__name__": "__main__",
        "_consume_items": collections.deque(maxlen=0).extend,
        "_ignored_errors": contextlib.suppress(Exception),
        **{name: _UnknownValue(counter, is_class=name[0].isupper()) for name in names},
    }
    with contextlib.suppress(BaseException):
        exec(ast.unparse(ast.fix_missing_locations(module)), variables)
    return counter.remaining_count < 0


def _may_end_early(node: ast.AST) -> bool:
    if isinstance(node, ast.Try | ast.With):
        return has_loop(node)
    if not isinstance(node, ast.For | ast.While):
        return False
    if isinstance(node, ast.While) and not (
        isinstance(node.test, ast.Compare)
        and all(isinstance(each, _COUNTER_CONDITION_NODES) for each in ast.walk(node.test))
    ):
        return True
    # An `_UnknownValue` cannot intercept `is`, and never raises the program's exceptions.
    exit_nodes = ast.Break | ast.Return | ast.Try | ast.Is | ast.IsNot
    return any(isinstance(each, exit_nodes) for each in _walk_outside_assertions(node))


def _walk_outside_assertions(node: ast.AST) -> Iterator[ast.AST]:
    for child in ast.iter_child_nodes(node):
        if not isinstance(child, ast.Assert):
            yield child
            yield from _walk_outside_assertions(child)
