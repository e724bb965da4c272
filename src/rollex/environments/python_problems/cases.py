"""Runs a program on each case, and compares its outputs outside the sandbox."""

import contextlib
import itertools
import json
import math
import re
import sys
from collections.abc import Iterator
from decimal import Decimal, DecimalException
from fractions import Fraction

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.python_problems.reference import CaseReference, build_module
from rollex.environments.python_problems.statements import Precision
from rollex.environments.sandbox import ProgramStatus, Sandbox

# The output limit is a multiple of this, since a program can find out its limit.
_OUTPUT_LIMIT_STEP_BYTES = 8_000_000
DEFAULT_TOLERANCE = 1e-6
# A large float cannot meet an absolute error.
_MIN_RELATIVE_ERROR = 1e-12
_MIN_ROUNDED_PLACE_COUNT = 6
_MAX_PRINTED_PLACE_COUNT = 100
_LONG_DOUBLE_BIT_COUNT = 64
_ROUNDED_ERROR, _ROUNDED_RELATIVE_ERROR, _FLOAT_ERROR = map(Decimal, ("1e-6", "1e-9", "1e-14"))
_MAX_ROUNDED_ERROR = Decimal("0.01")
_FRACTION = re.compile(r"\d\.\d|\de-\d")
_NUMBER = re.compile(r"[-+]?(?:\d+(?:\.\d*)?|\.\d+)(?:[eE][-+]?\d+)?", re.ASCII)
_JSON_TOKEN = re.compile(r'"[^"]*"|[-+.\w]+|[^\s,:]')
_TOKEN_BLOCK = re.compile(r"(?:\S+(?:\s+|\Z)){1,65536}")


def score_cases(
    sandbox: Sandbox,
    reference: CaseReference,
    code: str,
    tolerance: float | None,
    max_total_s: float | None = None,
    precision: Precision | None = None,
) -> Score:
    """Score 1 if `code` gives every expected output. The first failure ends the run."""
    source = build_module(code, has_prelude=True) if reference.function_name else code
    step_count = 2 * max(map(len, reference.outputs)) // _OUTPUT_LIMIT_STEP_BYTES + 1
    is_expected = _Comparer(reference, tolerance, precision).is_expected
    # In UTF-8, one stray character would make the whole output take four bytes for each.
    encoding = "latin-1" if all(map(str.isascii, reference.outputs)) else "utf-8"
    with sandbox.load_program(source, reference.function_name, max_total_s) as program:
        for stdin, expected in zip(reference.inputs, reference.outputs, strict=True):
            result = program.run_input(stdin, step_count * _OUTPUT_LIMIT_STEP_BYTES, encoding)
            if result.status is ProgramStatus.TIMEOUT:
                return Score(0.0, ScoreStatus.TIMEOUT)
            if not (result.is_success and is_expected(result.stdout, expected)):
                return Score(0.0)
    return Score(1.0)


def has_conflicting_cases(reference: CaseReference, tolerance: float | None) -> bool:
    """Return whether two cases have the same input and different expected outputs."""
    first_outputs: dict[str, str] = {}
    pairs = [
        (first_outputs.setdefault(stdin, output), output)
        for stdin, output in zip(reference.inputs, reference.outputs, strict=True)
    ]
    return len(first_outputs) < len(pairs) and not all(
        itertools.starmap(_Comparer(reference, tolerance).is_expected, pairs)
    )


class _Comparer:
    """Without a `tolerance` or a stated error, each digit of an expected number counts."""

    def __init__(
        self, reference: CaseReference, tolerance: float | None, precision: Precision | None = None
    ) -> None:
        self._precision = precision or Precision()
        self._is_strict = tolerance is None and not reference.absolute_error
        is_absolute = tolerance is None and reference.absolute_error > DEFAULT_TOLERANCE
        tolerance = DEFAULT_TOLERANCE if tolerance is None else tolerance
        self._ignores_case = reference.ignores_case
        # If every expected number is an integer, so must the program's be.
        self._has_fractions = any(map(_FRACTION.search, reference.outputs))
        self._absolute_error = max(tolerance, reference.absolute_error)
        self._relative_error = max(
            _MIN_RELATIVE_ERROR if is_absolute else tolerance, reference.relative_error
        )
        self._compare = self._compare_results if reference.function_name else self._compare_outputs
        # If the inputs have the expected values in another notation, that is the task.
        cases = reference.inputs, reference.outputs
        if self._is_strict and self._has_fractions and all(map(self._compare, *cases)):
            self._has_fractions = all(a.split() == b.split() for a, b in zip(*cases, strict=True))

    def is_expected(self, actual: str, expected: str) -> bool:
        return actual == expected or self._compare(actual, expected)

    def _compare_outputs(self, actual: str, expected: str) -> bool:
        """Compare the tokens between whitespace, as a contest's default checker does."""
        if actual.strip() == expected.strip():
            return True
        # In blocks, since all tokens of a large output would take 20 times its size.
        blocks = itertools.zip_longest(
            *map(_iterate_token_blocks, (actual, expected)), fillvalue=[]
        )
        return all(
            left == right
            or (len(left) == len(right) and all(map(self._compare_tokens, left, right)))
            for left, right in blocks
        )

    def _compare_results(self, actual: str, expected: str) -> bool:
        """Compare JSON with sorted keys by token, as its objects could take 20 times its size."""
        pairs = itertools.zip_longest(*map(_iterate_json_tokens, (actual, expected)), fillvalue="")
        return all(left == right or self._compare_scalars(left, right) for left, right in pairs)

    def _compare_tokens(self, actual: str, expected: str) -> bool:
        if actual == expected:
            return True
        if self._ignores_case and expected.lower() in ("yes", "no"):
            return actual.lower() == expected.lower()
        are_numbers = _NUMBER.fullmatch(actual) and _NUMBER.fullmatch(expected)
        are_integers = actual.lstrip("+-").isdigit() and expected.lstrip("+-").isdigit()
        return bool(are_numbers) and not are_integers and self._is_close(actual, expected)

    def _compare_scalars(self, actual: str, expected: str) -> bool:
        try:
            match json.loads(actual), json.loads(expected):
                case (float() as x, int() | float() as y) | (int() as x, float() as y):
                    return x == y or self._is_close(actual, expected)
                case int() as x, int() as y:
                    # As in Python, `true` equals 1.
                    return x == y
        except (ValueError, OverflowError):
            pass
        return False

    def _is_close(self, actual_text: str, expected_text: str) -> bool:
        actual, expected = float(actual_text), float(expected_text)
        if not self._has_fractions or not math.isfinite(expected):
            return False
        with contextlib.suppress(DecimalException):
            numbers = Decimal(actual_text), Decimal(expected_text)
            if (is_precise := _compare_precision(*numbers, self._precision)) is not None:
                return is_precise
        # The factor is for rounding: 0.333334 - 0.333333 exceeds 1e-6.
        error = max(self._absolute_error, self._relative_error * abs(expected))
        return abs(actual - expected) <= error * (1 + 1e-6) and (
            not self._is_strict or _has_expected_digits(actual_text, expected_text)
        )


def _compare_precision(actual: Decimal, expected: Decimal, precision: Precision) -> bool | None:
    """Return None if `precision` neither accepts nor refuses `actual`."""
    _, digits, exponent = expected.as_tuple()
    difference, last_unit = abs(actual - expected), Decimal(1).scaleb(int(exponent))
    digit_unit = Decimal(1).scaleb(expected.adjusted() + 1 - precision.digit_count)
    if 0 < precision.digit_count < len(digits) and difference < digit_unit:
        return True
    place_unit = Decimal(1).scaleb(-precision.place_count)
    # If `expected` is rounded to the requested place, a difference of half a unit changes it.
    if precision.place_count and difference < place_unit / (1 if last_unit < place_unit else 2):
        return True
    relative_error = precision.max_relative_error
    error = max(precision.max_absolute_error, relative_error * abs(float(expected)))
    return False if relative_error and difference > Decimal(error) + last_unit else None


def _has_expected_digits(actual_text: str, expected_text: str) -> bool:
    """A number with at least six places that a float can hold is taken for a rounded result."""
    try:
        actual, expected = Decimal(actual_text), Decimal(expected_text)
        difference = abs(actual - expected)
    except DecimalException:
        return False
    _, digits, exponent = expected.as_tuple()
    is_float = len(digits) <= sys.float_info.dig + 2
    rounded_error = min(abs(expected) * _ROUNDED_RELATIVE_ERROR, _MAX_ROUNDED_ERROR)
    if not is_float and _is_printed_float(expected):
        # Two integers that are both written in full are exact.
        is_short = len(actual.as_tuple().digits) <= sys.float_info.dig + 2
        is_rounded = is_short or expected != int(expected)
        error = max(rounded_error, abs(expected) * _FLOAT_ERROR) * is_rounded
        return difference <= max(_ROUNDED_ERROR, error)
    if is_float and int(exponent) <= -_MIN_ROUNDED_PLACE_COUNT:
        return difference <= max(_ROUNDED_ERROR, rounded_error)
    float_error = abs(expected) * _FLOAT_ERROR * is_float
    return difference < Decimal(f"0.5e{exponent}") + float_error


def _is_printed_float(number: Decimal) -> bool:
    """Whether `number` is a `double` or `long double`, rounded or padded as by `%.20f`."""
    _, digits, exponent = number.as_tuple()
    place_count = -int(exponent)
    if not _MIN_ROUNDED_PLACE_COUNT <= place_count <= _MAX_PRINTED_PLACE_COUNT:
        return False
    spacing = Fraction(2) ** (math.frexp(number)[1] - _LONG_DOUBLE_BIT_COUNT)
    error = abs(Fraction(number) - round(Fraction(number) / spacing) * spacing)
    # The complete expansion of a number such as 2**-40 is an exact answer.
    return 2 * error * 10**place_count <= 1 if error else digits[-1] == 0


def _iterate_token_blocks(text: str) -> Iterator[list[str]]:
    return (match[0].split() for match in _TOKEN_BLOCK.finditer(text.strip()))


def _iterate_json_tokens(text: str) -> Iterator[str]:
    # Without these escapes, a string ends at its next quote.
    text = text.replace("\\\\", "\0").replace('\\"', "\1")
    return (match[0] for match in _JSON_TOKEN.finditer(text))
