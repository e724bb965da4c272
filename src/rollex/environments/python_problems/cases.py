"""Runs a program on each case, and compares its outputs outside the sandbox."""

import itertools
import json
import math
import re
from collections.abc import Iterator

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.python_problems.reference import CaseReference, build_module
from rollex.environments.sandbox import ProgramStatus, Sandbox

# The output limit is a multiple of this, since a program can find out its limit.
_OUTPUT_LIMIT_STEP_BYTES = 8_000_000
_FRACTION = re.compile(r"\d\.\d|\de-\d")
_NUMBER = re.compile(r"[-+]?(?:\d+(?:\.\d*)?|\.\d+)(?:[eE][-+]?\d+)?", re.ASCII)
_JSON_TOKEN = re.compile(r'"[^"]*"|[-+.\w]+|[^\s,:]')
_TOKEN_BLOCK = re.compile(r"(?:\S+(?:\s+|\Z)){1,65536}")


def score_cases(
    sandbox: Sandbox,
    reference: CaseReference,
    code: str,
    tolerance: float,
    max_total_s: float | None = None,
) -> Score:
    """Score 1 if `code` gives every expected output. The first failure ends the run."""
    source = build_module(code, has_prelude=True) if reference.function_name else code
    step_count = 2 * max(map(len, reference.outputs)) // _OUTPUT_LIMIT_STEP_BYTES + 1
    is_expected = _Comparer(reference, tolerance).is_expected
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


def has_conflicting_cases(reference: CaseReference, tolerance: float) -> bool:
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
    def __init__(self, reference: CaseReference, tolerance: float) -> None:
        self._ignores_case = reference.ignores_case
        # If every expected number is an integer, so must the program's be.
        self._has_fractions = any(map(_FRACTION.search, reference.outputs))
        self._absolute_error = max(tolerance, reference.absolute_error)
        self._relative_error = max(tolerance, reference.relative_error)
        self._compare = self._compare_results if reference.function_name else self._compare_outputs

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
        return (
            bool(are_numbers)
            and not are_integers
            and self._is_close(float(actual), float(expected))
        )

    def _compare_scalars(self, actual: str, expected: str) -> bool:
        try:
            match json.loads(actual), json.loads(expected):
                case (float() as x, int() | float() as y) | (int() as x, float() as y):
                    return x == y or self._is_close(x, y)
                case int() as x, int() as y:
                    # As in Python, `true` equals 1.
                    return x == y
        except (ValueError, OverflowError):
            pass
        return False

    def _is_close(self, actual: float, expected: float) -> bool:
        if not self._has_fractions or not math.isfinite(expected):
            return False
        # The factor is for rounding: 0.333334 - 0.333333 exceeds 1e-6.
        error = max(self._absolute_error, self._relative_error * abs(expected))
        return abs(actual - expected) <= error * (1 + 1e-6)


def _iterate_token_blocks(text: str) -> Iterator[list[str]]:
    return (match[0].split() for match in _TOKEN_BLOCK.finditer(text.strip()))


def _iterate_json_tokens(text: str) -> Iterator[str]:
    # Without these escapes, a string ends at its next quote.
    text = text.replace("\\\\", "\0").replace('\\"', "\1")
    return (match[0] for match in _JSON_TOKEN.finditer(text))
