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
_TOKEN_BLOCK = re.compile(r"(?:\S+(?:\s+|\Z)){1,65536}")


def score_cases(sandbox: Sandbox, reference: CaseReference, code: str, tolerance: float) -> Score:
    """Score 1 if `code` gives every expected output. The first failure ends the run."""
    source = build_module(code, has_prelude=True) if reference.function_name else code
    step_count = 2 * max(map(len, reference.outputs)) // _OUTPUT_LIMIT_STEP_BYTES + 1
    # If every expected number is an integer, so must the program's be.
    has_fractions = any(map(_FRACTION.search, reference.outputs))
    comparer = _Comparer(tolerance if has_fractions else None, reference.ignores_case)
    is_expected = comparer.compare_results if reference.function_name else comparer.compare_outputs
    with sandbox.load_program(source, reference.function_name) as program:
        for stdin, expected in zip(reference.inputs, reference.outputs, strict=True):
            result = program.run_input(stdin, step_count * _OUTPUT_LIMIT_STEP_BYTES)
            if result.status is ProgramStatus.TIMEOUT:
                return Score(0.0, ScoreStatus.TIMEOUT)
            if not (result.is_success and is_expected(result.stdout, expected)):
                return Score(0.0)
    return Score(1.0)


class _Comparer:
    def __init__(self, tolerance: float | None, ignores_case: bool) -> None:
        self._tolerance, self._ignores_case = tolerance, ignores_case

    def compare_outputs(self, actual: str, expected: str) -> bool:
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

    def compare_results(self, actual: str, expected: str) -> bool:
        """Compare JSON. `actual` is untrusted."""
        try:
            return self._compare_values(json.loads(actual), json.loads(expected))
        except (ValueError, RecursionError, OverflowError):
            return False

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

    def _compare_values(self, actual: object, expected: object) -> bool:
        match actual, expected:
            case list() as items, list() as expected_items if len(items) == len(expected_items):
                return all(map(self._compare_values, items, expected_items))
            case dict() as table, dict() as expected_table if table.keys() == expected_table.keys():
                return all(self._compare_values(table[key], expected_table[key]) for key in table)
            case (float() as x, int() | float() as y) | (int() as x, float() as y):
                return x == y or (math.isnan(x) and math.isnan(y)) or self._is_close(x, y)
        return actual == expected

    def _is_close(self, actual: float, expected: float) -> bool:
        if self._tolerance is None or not math.isfinite(expected):
            return False
        # The second term is for rounding: 0.333334 - 0.333333 exceeds 1e-6.
        return abs(actual - expected) <= self._tolerance * max(1, abs(expected)) * (1 + 1e-6)


def _iterate_token_blocks(text: str) -> Iterator[list[str]]:
    return (match[0].split() for match in _TOKEN_BLOCK.finditer(text.strip()))
