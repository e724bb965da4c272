"""Compares two LaTeX expressions with SymPy.

`math_verify.parse` folds the case of variables. `math_verify.verify` has an absolute tolerance,
drops the repeated items of a list, and reads only the right side of an equation. So it gets only
equations that need solving.
"""

import contextlib
import itertools
import re
import signal
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import math_verify
import sympy
from latex2sympy2_extended import is_expr_of_only_symbols
from math_verify.grader import should_treat_as_complex, sympy_expr_eq, unwrap_fcs
from sympy.core.evalf import PrecisionExhausted
from sympy.core.function import AppliedUndef
from sympy.core.relational import Relational

from rollex.environments.math_problems.parser import DECIMAL, normalize_expression, parse_expression
from rollex.environments.math_problems.prompts import list_formulas, list_function_names

# Irrational values are equal if their difference vanishes at this precision.
_PRECISION_DIGITS = 600
# A decimal may be a rounded value if it has this many places, and at most this relative error.
_MIN_ROUNDED_PLACES = 6
_MAX_ROUNDING_ERROR = sympy.Rational(1, 10**5)
_FLOAT_ERROR = sympy.Rational(1, 10**15)

_CONJUNCTION = re.compile(r"(?<![\\a-zA-Z])(?:and|or)(?![a-zA-Z])")
_INEQUALITY_SIGN = re.compile(r"[<>≠]|\\(?:[lgn]eq?|[lg]t)(?![a-z])")
_NAMING_FORMULA = re.compile(r"(?=.*(?<![\\a-zA-Z])[a-zA-Z])(?!.*\\(?:sum|prod|int))[^=<>!]{1,60}")
_BARE_NAME = re.compile(r"(?:\\[a-zA-Z]+|[a-zA-Z]) ?\(|(\\[a-zA-Z]+|[a-zA-Z])")
_EVALUATION_ERROR = (sympy.nan, sympy.zoo)
_NAMES = (sympy.Symbol, AppliedUndef)
_OPERATORS = (sympy.Integral, sympy.Limit, sympy.Sum, sympy.Product, sympy.Derivative)


def compare_expressions(
    references: Sequence[str], answers: Sequence[str], timeout_s: int | None, prompt: str = ""
) -> bool:
    """Each sequence has the terms of a ratio, or one expression. May raise `TimeoutError`."""
    try:
        with _limit_cpu_time(timeout_s) if timeout_s else contextlib.nullcontext():
            return _compare_terms(references, answers, prompt)
    except math_verify.errors.TimeoutException as error:
        raise TimeoutError from error
    except MemoryError:
        raise
    except Exception:
        # The parser and SymPy raise errors of many types for input that they cannot handle.
        return False


@contextlib.contextmanager
def _limit_cpu_time(timeout_s: float) -> Iterator[None]:
    """Math-Verify's own timeout would also count a pause, and give 0 to a correct answer."""

    def raise_timeout(*_arguments: object) -> None:
        raise math_verify.errors.TimeoutException

    previous_handler = signal.signal(signal.SIGVTALRM, raise_timeout)
    signal.setitimer(signal.ITIMER_VIRTUAL, timeout_s)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.signal(signal.SIGVTALRM, previous_handler)


def _compare_terms(references: Sequence[str], answers: Sequence[str], prompt: str) -> bool:
    texts = [normalize_expression(text) for text in (*references, *answers)]
    # Normalization replaces each conjunction by a comma.
    conjunctions = [set(_CONJUNCTION.findall(text)) for text in (*references, *answers)]
    are_different = conjunctions[0] and conjunctions[-1] and conjunctions[0] != conjunctions[-1]
    has_other_logic = are_different and _INEQUALITY_SIGN.search(" ".join(texts))
    if texts[: len(references)] == texts[len(references) :] and all(texts) and not has_other_logic:
        return True
    is_real = not should_treat_as_complex(" ".join(texts))
    # A letter without an argument is a variable, but an answer cannot overrule the prompt's `f(x)`.
    bare_names = _BARE_NAME.findall(" ".join(texts[: len(references)]))
    answer_names = _BARE_NAME.findall(" ".join(texts[len(references) :]))
    prompt_names = _BARE_NAME.findall(" , ".join(list_formulas(prompt))) if answer_names else []
    bare_names += [
        each for each in answer_names if f"{each}(" not in prompt or each in prompt_names
    ]
    function_names = list_function_names(prompt).difference(bare_names)
    terms = [parse_expression(text, is_real, function_names) for text in texts]
    expected, actual = terms[: len(references)], terms[len(references) :]
    comparison = _Comparison(texts, prompt, is_real)
    if len(expected) == 1:
        is_pair = any(_is_set_against_pair(texts[::step], terms[::step]) for step in (1, -1))
        if not (has_other_logic or is_pair) and comparison.is_equal(*terms):
            return True
        joined = list(map(_join_inequalities, terms, conjunctions))
        return joined != terms and comparison.is_equal(*joined)
    expected_sum, actual_sum = (sympy.Add(*map(abs, side)) for side in (expected, actual))
    return comparison.is_same_sequence(
        [term / expected_sum for term in expected], [term / actual_sum for term in actual]
    )


def _join_inequalities(term: Any, conjunctions: set[str]) -> Any:
    """Make one condition of a list of relations in one variable, if each of them is needed.

    "Or" joins disjoint ones, and "and" those that narrow each other. A comma can do either.
    """
    if not isinstance(term, sympy.FiniteSet) or len(term.free_symbols) != 1:
        return term
    items = term.args
    if not all(map(_is_relation, items)) or all(map(_is_equation, items)):
        return term
    try:
        sets = [item.as_set() for item in items]
    except (NotImplementedError, TypeError, ValueError):
        return term
    if all((first & second).is_empty for first, second in itertools.combinations(sets, 2)):
        # "n = 1 and n > 2" lists solutions.
        is_list = "and" not in conjunctions or any(map(_is_equation, items))
        return sympy.Or(*items) if is_list else term
    common = sympy.Intersection(*sets)
    is_narrowed = not common.is_empty and common not in sets
    return sympy.And(*items) if is_narrowed and "or" not in conjunctions else term


def _is_set_against_pair(texts: Sequence[str], terms: Sequence[Any]) -> bool:
    """Whether the first term is a set of two values, and the second a pair or an open interval."""
    if not isinstance(terms[0], sympy.FiniteSet):
        return False
    if re.search(r"\\in(?![a-z])", texts[1]) and _is_equation(terms[1]):
        return isinstance(_list_sides(terms[1])[-1], sympy.Interval)
    names = [str(_list_sides(item)[0]) for item in terms[0].args if _is_equation(item)]
    is_set = texts[0].startswith(r"\{") or len(set(names)) == 1 < len(names)
    return is_set and isinstance(terms[1], sympy.Interval | sympy.Tuple)


class _Comparison:
    """Compares the parts of two expressions. `texts` has the reference first."""

    def __init__(self, texts: Sequence[str], prompt: str, is_real: bool) -> None:
        self._prompt, self._is_real = prompt, is_real
        self._is_reference_exact, self._has_degrees = "frac" in texts[0], r"\circ" in texts[-1]
        decimals = DECIMAL.findall(" ".join(texts))
        self._place_counts = {
            sympy.Rational(text): len(text.rstrip("0").partition(".")[2]) for text in decimals
        }

    def is_equal(self, expected: Any, actual: Any) -> bool:
        if _is_equation(actual) or _is_equation(expected):
            return self._is_same_solution(expected, actual)
        if _is_relation(actual) and _is_solved(expected) and not _is_solved(actual):
            return False
        if _is_relation(expected):
            return self._is_same_inequality(expected, actual)
        if isinstance(expected, sympy.Set) and _is_relation(actual):
            return self._is_same_inequality(actual, expected)
        if any(isinstance(side, sympy.Set | sympy.Tuple) for side in (expected, actual)):
            return self._is_same_collection(expected, actual)
        if _is_relation(actual) or (actual.has(*_OPERATORS) and not expected.has(*_OPERATORS)):
            return False
        expected, actual = expected.doit(), actual.doit()
        if expected.is_Matrix and actual.is_Matrix:
            return expected.shape == actual.shape and self.is_same_sequence(expected, actual)
        return not (expected.is_Matrix or actual.is_Matrix) and self._is_same_value(
            expected, actual
        )

    def is_same_sequence(self, expected: Sequence[Any], actual: Sequence[Any]) -> bool:
        return len(expected) == len(actual) and all(map(self.is_equal, expected, actual))

    def _is_same_value(self, expected: Any, actual: Any) -> bool:
        if expected.has(*_EVALUATION_ERROR) or actual.has(*_EVALUATION_ERROR):
            return False
        if expected == actual:
            return True
        difference = expected - actual
        if not difference.is_number:
            return _may_vanish(difference) and bool(sympy.simplify(difference).is_zero)
        return (
            _is_zero(difference)
            or self._is_rounded_value(actual, expected)
            or self._is_rounded_value(expected, actual)
        )

    def _is_rounded_value(self, decimal: Any, value: Any) -> bool:
        if not decimal.is_Rational or not value.is_number or not value.is_real:
            return False
        place_count = self._place_counts.get(abs(decimal), 0)
        if place_count < _MIN_ROUNDED_PLACES or abs(value) in self._place_counts:
            return False
        tolerance = max(sympy.Rational(1, 2 * 10**place_count), abs(decimal) * _FLOAT_ERROR)
        return bool(abs(decimal - value) <= min(tolerance, abs(decimal) * _MAX_ROUNDING_ERROR))

    def _is_same_solution(self, expected: Any, actual: Any) -> bool:
        """At least one side is an equation, or a chain of them."""
        if not self._is_consistent_chain(actual):
            return False
        if not _is_equation(expected):
            left = _list_sides(actual)[0]
            return not self._is_unsolved(left) and self._has_result(actual, expected)
        left, *_, right = _list_sides(expected)
        is_assignment = is_expr_of_only_symbols(left) or isinstance(left, AppliedUndef)
        if not _is_equation(actual):
            # `x + y = 3` may be a line.
            is_curve = left.is_Add and left.doit() not in self._list_requests()
            return is_assignment and not is_curve and self.is_equal(right, actual)
        actual_left, *_, actual_right = _list_sides(actual := _rename_arguments(actual, left))
        if left == actual_left:
            return self._has_result(actual, right)
        equations = [sympy.Eq(left, right), sympy.Eq(actual_left, actual_right)]
        if not all(isinstance(each, sympy.Eq) and each.free_symbols for each in equations):
            return self.is_same_sequence([left, right], [actual_left, actual_right])
        if equations[0].free_symbols != equations[1].free_symbols:
            return False
        if _is_solved(equations[0]) and not _is_solved(equations[1]):
            return False
        factor = _compute_factor(left - right, actual_left - actual_right)
        if factor.is_number:
            return bool(factor.is_finite and factor != 0)
        return bool(
            sympy.solve(equations[0])
            and sympy_expr_eq(*equations, _PRECISION_DIGITS, _PRECISION_DIGITS)
        )

    def _has_result(self, equation: Any, expected: Any) -> bool:
        """A rounded side counts only against a reference that may be rounded too."""
        sides = _list_sides(equation)
        for previous, side in itertools.pairwise(sides):
            if self._is_rounded_side(previous, side):
                if self.is_equal(expected, previous):
                    return True
                if self._is_reference_exact:
                    return False
        return self.is_equal(expected, sides[-1])

    def _list_requests(self) -> list[Any]:
        """Return the prompt's formulas with a variable that stand alone, as in "Find $x^2$"."""
        expressions = []
        for text in filter(_NAMING_FORMULA.fullmatch, list_formulas(self._prompt)):
            # The parser raises `Exception` for text that is no expression.
            with contextlib.suppress(Exception):
                expression = parse_expression(
                    normalize_expression(text), self._is_real, list_function_names(self._prompt)
                )
                expressions.append(expression.doit())
        return expressions

    def _is_unsolved(self, left_side: Any) -> bool:
        """Whether an equation such as `2x = 14` constrains its one variable without giving it."""
        if not isinstance(left_side, sympy.Expr) or isinstance(left_side, _NAMES):
            return False
        requested = self._list_requests()
        if left_side.has(sympy.Derivative) or left_side.doit() in requested:
            return False
        if len(values := left_side.atoms(AppliedUndef)) == 1 and values.pop() in requested:
            return True
        if len(left_side.free_symbols) != 1:
            return False
        (variable,) = left_side.free_symbols
        if variable in requested:
            return True
        return not left_side.has(*_OPERATORS) and bool(left_side.doit().is_polynomial(variable))

    def _sort_by_name(self, items: Sequence[Any]) -> Sequence[Any]:
        """Order assignments as the problem's tuple of their names does, or else as `(x, y, z)`."""
        if not all(map(_is_equation, items)):
            return items
        names = [str(_list_sides(item)[0]) for item in items]
        text = re.sub(r"\\(?:left|right)|[\s\\{}]", "", self._prompt)
        orders = [each.split(",") for each in re.findall(r"\(([\w,]+)\)", text)]
        for order in [*reversed(orders), ["x", "y"], ["x", "y", "z"]]:
            if sorted(order) == sorted(set(names)) == sorted(names):
                return [items[names.index(name)] for name in order]
        return items

    def _is_consistent_chain(self, expression: Any) -> bool:
        """Whether all sides without variables are equal. The last may be a rounded decimal."""
        sides = _list_sides(expression) if _is_equation(expression) else []
        constants = [side for side in sides if not (side.free_symbols or side.has(AppliedUndef))]
        return all(
            self.is_equal(first, second)
            or self._is_rounded_side(first, second)
            or (self._has_degrees and self._is_same_angle(first, second))
            for first, second in itertools.pairwise(constants)
        )

    def _is_rounded_side(self, value: Any, decimal: Any) -> bool:
        """In a chain, a decimal of any length may be the rounded value of the side before it."""
        if not (isinstance(value, sympy.Expr) and isinstance(decimal, sympy.Expr)):
            return False
        value, decimal = value.doit(), decimal.doit()
        if not (decimal.is_Rational and value.is_number and value.is_real):
            return False
        place_count = self._place_counts.get(abs(decimal), 0)
        return place_count > 0 and bool(2 * 10**place_count * abs(value - decimal) <= 1)

    def _is_same_angle(self, first: Any, second: Any) -> bool:
        """The parser drops the degree sign of either one."""
        return self.is_equal(sympy.rad(first), second) or self.is_equal(first, sympy.rad(second))

    def _is_same_inequality(self, expected: Any, actual: Any) -> bool:
        if isinstance(actual, sympy.Set):
            return self._is_same_solution_set(unwrap_fcs(expected).as_set(), actual)
        if not _is_relation(actual) or expected.free_symbols != actual.free_symbols:
            return False
        is_alternative = any(isinstance(side, sympy.Or) for side in (expected, actual))
        if not is_alternative and _match_items(
            _list_relations(expected), _list_relations(actual), _is_same_relation
        ):
            return True
        # SymPy cannot solve a periodic inequality, which may match another item of a list.
        with contextlib.suppress(NotImplementedError):
            if len(expected.free_symbols) == 1:
                return self._is_same_solution_set(expected.as_set(), actual.as_set())
        return False

    def _is_same_solution_set(self, expected: Any, actual: Any) -> bool:
        """The open interval of an inequality is no pair."""
        sides = expected, actual
        has_interval = any(isinstance(side, sympy.Interval) for side in sides)
        has_list = any(isinstance(side, sympy.FiniteSet) for side in sides)
        return not (has_interval and has_list) and self._is_same_collection(expected, actual)

    def _is_same_collection(self, expected: Any, actual: Any) -> bool:
        if isinstance(expected, sympy.Interval) and isinstance(actual, sympy.Interval):
            are_open = [(each.left_open, each.right_open) for each in (expected, actual)]
            return are_open[0] == are_open[1] and self.is_same_sequence(
                [expected.start, expected.end], [actual.start, actual.end]
            )
        expected_items, actual_items = _list_items(expected), _list_items(actual)
        if expected_items is not None and actual_items is not None:
            is_named = _has_distinct_names(expected_items) != _has_distinct_names(actual_items)
            is_ordered = any(
                isinstance(each, sympy.Tuple | sympy.Interval) for each in (expected, actual)
            )
            if is_named or is_ordered:
                return self.is_same_sequence(
                    self._sort_by_name(expected_items), self._sort_by_name(actual_items)
                )
            return _match_items(expected_items, actual_items, self.is_equal)
        if not (isinstance(expected, sympy.Set) and isinstance(actual, sympy.Set)):
            return False
        expected, actual = expected.doit(), actual.doit()
        are_unions = expected.is_Union and actual.is_Union
        if are_unions and _match_items(expected.args, actual.args, self._is_same_subset):
            return True
        return bool(expected == actual or expected.symmetric_difference(actual).is_empty)

    def _is_same_subset(self, expected: Any, actual: Any) -> bool:
        is_same_kind = expected.is_Interval == actual.is_Interval
        return is_same_kind and self._is_same_collection(expected, actual)


def _may_vanish(expression: Any) -> bool:
    """One nonzero value rejects most wrong answers much faster than `simplify` does."""
    symbols = sorted(expression.free_symbols, key=str)
    point = {symbol: sympy.Rational(17 + 2 * index, 13) for index, symbol in enumerate(symbols)}
    value = sympy.nan if expression.has(*_OPERATORS) else expression.xreplace(point)
    return not (value.is_number and value.is_finite) or _is_zero(value)


def _is_zero(number: Any) -> bool:
    if number.is_Rational or number.is_finite is False:
        return bool(number == 0)
    try:
        return bool(number.evalf(maxn=_PRECISION_DIGITS, strict=True) == 0)
    except PrecisionExhausted:
        # A part of a nonzero number can exhaust the precision too.
        magnitude = abs(number.evalf(maxn=_PRECISION_DIGITS))
        return bool(magnitude < sympy.Rational(1, 10 ** (_PRECISION_DIGITS // 6)))


def _match_items(
    expected: Sequence[Any], actual: Sequence[Any], is_equal: Callable[[Any, Any], bool]
) -> bool:
    """Whether both have the same items equally often, in any order."""
    if len(expected) != len(actual):
        return False
    remaining = list(actual)
    for item in expected:
        index = next((i for i, other in enumerate(remaining) if is_equal(item, other)), None)
        if index is None:
            return False
        del remaining[index]
    return True


def _list_items(value: Any) -> Sequence[Any] | None:
    """Return the items as written, or None for a set that is not a list."""
    if isinstance(value, sympy.Interval):
        # The parser reads the pair `(1, 2)` as an interval.
        return (value.start, value.end) if value.left_open and value.right_open else None
    if isinstance(value, sympy.FiniteSet | sympy.Tuple):
        return tuple(getattr(value, "_unsorted_args", value.args))
    return None if isinstance(value, sympy.Set) else [value]


def _has_distinct_names(items: Sequence[Any]) -> bool:
    """Indexes do not count, since `x_1` and `x_2` name roots in any order."""
    names = (str(_list_sides(item)[0]) for item in items if _is_equation(item))
    return len({re.sub(r"_\{?\d+\}?$", "", name) for name in names}) > 1


def _list_relations(expression: Any) -> Sequence[Any]:
    if isinstance(expression, sympy.And):
        return tuple(getattr(expression, "_unsorted_args", expression.args))
    return [expression]


def _is_relation(expression: Any) -> bool:
    if isinstance(expression, sympy.And | sympy.Or):
        return all(map(_is_relation, expression.args))
    return isinstance(expression, Relational)


def _is_solved(expression: Any) -> bool:
    """Whether `expression` is a set, or only compares names such as `x` with constants."""
    if isinstance(expression, sympy.And | sympy.Or):
        return all(map(_is_solved, expression.args))
    if isinstance(expression, Relational):
        pairs = itertools.permutations(expression.args)
        return any(isinstance(side, _NAMES) and not other.free_symbols for side, other in pairs)
    return isinstance(expression, sympy.Set)


def _is_equation(expression: Any) -> bool:
    return all(isinstance(each, sympy.Eq) for each in _list_relations(expression))


def _list_sides(equation: Any) -> list[Any]:
    relations = _list_relations(equation)
    return [relations[0].lhs, *(relation.rhs for relation in relations)]


def _rename_arguments(equation: Any, function_value: Any) -> Any:
    """Write `f(n) = 2n` as `f(x) = 2x` if `function_value` is `f(x)`."""
    left = _list_sides(equation)[0]
    if not isinstance(left, AppliedUndef) or left.func != function_value.func:
        return equation
    names = dict(zip(left.args, function_value.args, strict=False))
    are_variables = all(each.is_Symbol for each in (*names, *names.values()))
    is_unambiguous = (equation.free_symbols - set(names)).isdisjoint(names.values())
    if not (isinstance(equation, sympy.Eq) and are_variables and is_unambiguous):
        return equation
    return sympy.Eq(*(side.xreplace(names) for side in equation.args), evaluate=False)


def _compute_factor(expected: Any, actual: Any) -> Any:
    return sympy.simplify(expected.doit() / actual.doit())


def _is_same_relation(expected: Any, actual: Any) -> bool:
    factor = _compute_factor(expected.lhs - expected.rhs, actual.lhs - actual.rhs)
    if not (factor.is_number and factor.is_real and factor != 0 and expected.free_symbols):
        return expected in (actual, actual.reversed)
    return bool(expected.rel_op == (actual if factor > 0 else actual.reversed).rel_op)
