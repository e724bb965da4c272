"""Loads the rows that a program can solve, and scores completions."""

import ast
import contextlib
import functools
import re
from collections.abc import Iterator, Sequence
from itertools import chain, islice

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.problem_files import Row, UnsolvableRowError, iterate_file_problems
from rollex.environments.python_problems.call_counts import makes_too_many_calls
from rollex.environments.python_problems.cases import (
    DEFAULT_TOLERANCE,
    has_conflicting_cases,
    score_cases,
)
from rollex.environments.python_problems.contract import (
    find_process_state_use,
    find_uncalled_test,
    find_unsupported_use,
    find_unverified_use,
    passes_variable,
)
from rollex.environments.python_problems.extraction import extract_code, extract_script
from rollex.environments.python_problems.layouts import is_script_row, list_solutions, parse_row
from rollex.environments.python_problems.prelude import is_library_name
from rollex.environments.python_problems.pytest_support import find_unsupported_pytest_use
from rollex.environments.python_problems.reference import CaseReference, Reference, decode_reference
from rollex.environments.python_problems.rows import RULES_VERSION
from rollex.environments.python_problems.statements import (
    find_checker_phrase,
    find_precision,
    may_allow_error,
)
from rollex.environments.python_problems.syntax import PARSE_ERRORS, parse_module
from rollex.environments.row_files import iterate_rows
from rollex.environments.sandbox import Sandbox, SandboxError, SandboxLimits
from rollex.environments.sandbox.bubblewrap import TotalTimeLimitError
from rollex.environments.sandbox.runner import MAX_ROUND_TRIP_COUNT
from rollex.protocol.reasoning import strip_reasoning
from rollex.protocol.run import Problem, encode_problems

# A stub's attributes, items and results are new stubs. With length 0 it is false. With length 2
# it is true, and yields a true and a false item.
# The limit on their count ends a loop such as `while node: node = node.next`.
_STUB_PROGRAM = """
def _create_stubs(names):
    remaining = [None] * 1000
    def create_stub(*arguments, **keywords):
        if not remaining:
            raise SystemExit
        remaining.pop()
        return Stub()
    class Stub:
        __call__ = __getattr__ = __getitem__ = create_stub
        __len__ = lambda self: {length}
        __iter__ = lambda self: (item for item in [create_stub(), None][:{length}])
    return {{name: Stub() for name in names}}
globals().update(_create_stubs({names!r}))
"""
# It passes `sort(items) == sorted(items)`.
_CLEARING_PROGRAM = """
def _clear_arguments(*arguments, **keywords):
    values = [*arguments, *keywords.values()]
    containers = [value for value in values if isinstance(value, list | dict | set)]
    for container in containers:
        container.clear()
    return containers[0]
globals().update(dict.fromkeys({names!r}, _clear_arguments))
"""
_EMPTY_RESULT_PROGRAM = "globals().update(dict.fromkeys({names!r}, lambda *_, **__: []))"
# For all cases. Each sample of a slower row would occupy a verifier for that long.
_MAX_SOLUTION_TIME_S = 50.0
_DIGEST_KEY = "rows_digest"
_CHECKER_FIELDS = ("checker", "generated_checker", "special_judge", "interactor")


class PythonEnvironment:
    """A completion scores 1 if it passes all tests. Without a sandbox, the constructor raises."""

    # A program can use the clock or random numbers, so an honest worker's score may not repeat.
    is_deterministic = False
    has_true_score = True
    runs_code = True

    def __init__(
        self,
        path: str,
        sha256: str | None = None,
        timeout_s: float = 10.0,
        memory_mb: int = 512,
        float_tolerance: float | None = None,
        max_test_count: int | None = None,
        check_solutions: bool = True,
        # Keeps 18% of CodeContests' rows, on which a correct program may score 0.
        # Turn it on only to compare with published figures: journal/code-data-sets.md.
        keep_multiple_outputs: bool = False,
    ) -> None:
        if float_tolerance is not None and not 0 <= float_tolerance < 1:
            raise ValueError(
                f"float_tolerance is {float_tolerance}; expected at least 0 and below 1"
            )
        if max_test_count is not None and max_test_count < 1:
            raise ValueError(f"max_test_count is {max_test_count}; expected at least 1")
        self._path, self._sha256 = path, sha256
        self._float_tolerance, self._max_test_count = float_tolerance, max_test_count
        self._checks_solutions = check_solutions
        self._keeps_multiple_outputs = keep_multiple_outputs
        limits = {"timeout_s": timeout_s, "memory_mb": memory_mb}
        self._sandbox = Sandbox(msgspec.convert(limits, SandboxLimits))
        self._can_execute = functools.cache(self._can_import)

    def load_problems(self) -> list[Problem]:
        return list(self.iterate_problems())

    def iterate_problems(self) -> Iterator[Problem]:
        """The last problem has a digest of all rows, for `reload_problems`."""
        hasher = blake3()

        def parse_and_hash(row: Row) -> Problem:
            self._hash_problem(hasher, row, problem := self._parse_row(row))
            return problem

        problems = iterate_file_problems(
            self._path, self._sha256, parse_and_hash, self._find_defect
        )
        last = next(problems)
        for problem in problems:
            yield last
            last = problem
        yield replace(last, reference=last.reference | {_DIGEST_KEY: hasher.hexdigest(16)})

    def reload_problems(self, stored: Sequence[Problem]) -> Sequence[Problem]:
        """Return the start of `stored` that the file has, in order, among rows that were skipped.

        Run no solution again: that is slow, and a randomized test could end differently.
        The last problem is missing if the file has other rows than were loaded or skipped.
        """
        last_reference = dict(stored[-1].reference)
        digest, hasher = last_reference.pop(_DIGEST_KEY, None), blake3()
        remaining = chain(
            islice(stored, len(stored) - 1), [replace(stored[-1], reference=last_reference)]
        )
        expected, found_count = next(remaining, None), 0
        last_row: Row = {}
        # An earlier release may have created the run from a file with repeated keys.
        for _, row in iterate_rows(self._path, self._sha256, allows_repeated_keys=True):
            if not isinstance(row, dict):
                continue
            if digest is not None:
                with contextlib.suppress(ValueError, UnsolvableRowError):
                    self._hash_problem(hasher, row, self._parse_row(row))
            if expected is not None and expected in self._iterate_stored_forms(row):
                expected, found_count, last_row = next(remaining, None), found_count + 1, row
            elif expected is None and digest is None and self._is_appended(row, last_row, stored):
                return stored[:-1]
        if expected is not None:
            return stored[:found_count]
        # The problems of 0.7.0 and earlier have no digest.
        return stored if digest in (None, hasher.hexdigest(16)) else stored[:-1]

    def score_completion(
        self, problem: Problem, completion: str, final_text: str | None = None
    ) -> Score:
        reference = decode_reference(problem.reference)
        text = strip_reasoning(completion) if final_text is None else final_text
        if isinstance(reference, Reference):
            code = extract_code(text, reference.names, reference.prefix)
        elif reference.function_name:
            code = extract_code(text, ["Solution", reference.function_name])
        else:
            code = extract_script(text)
        if not code.strip():
            return Score(0.0, ScoreStatus.UNPARSED)
        if isinstance(reference, CaseReference):
            return self._score_cases(problem, reference, code)
        program = reference.build_program(code)
        return self._sandbox.run_tests(program, reference.build_tests(), reference.names)

    def _parse_row(self, row: Row, rules_version: int = RULES_VERSION) -> Problem:
        problem = parse_row(row, self._max_test_count, rules_version)
        if not self._checks_solutions:
            problem.reference.pop("has_solution", None)
        return problem

    def _score_cases(
        self,
        problem: Problem,
        reference: CaseReference,
        code: str,
        max_total_s: float | None = None,
    ) -> Score:
        tolerance, precision = self._select_tolerance(problem), None
        if self._float_tolerance is None:
            precision = find_precision(problem.prompt, reference.outputs, reference.absolute_error)
        return score_cases(self._sandbox, reference, code, tolerance, max_total_s, precision)

    def _select_tolerance(self, problem: Problem) -> float | None:
        """A prompt may state an error in words from which the loader has not read its size."""
        is_unread = not problem.reference.get("absolute_error") and may_allow_error(problem.prompt)
        if self._float_tolerance is None and is_unread:
            return DEFAULT_TOLERANCE
        return self._float_tolerance

    def _hash_problem(self, hasher: blake3, row: Row, problem: Problem) -> None:
        is_skipped = "inputs" in problem.reference and self._find_checker(row, problem.prompt)
        hasher.update(encode_problems([problem]) + bytes([bool(is_skipped)]))

    def _is_appended(self, row: Row, last_row: Row, stored: Sequence[Problem]) -> bool:
        """Whether 0.7.0 would have stored `row` without running code, and has not.

        `last_row` is that of the last problem. 0.7.0 may not have read another layout.
        """
        if row.keys() != last_row.keys() or "inputs" not in stored[-1].reference:
            return False
        with contextlib.suppress(ValueError, UnsolvableRowError):
            problem = self._parse_row(row, rules_version=3)
            inputs = problem.reference.get("inputs")
            # 0.7.0 had another tolerance for the outputs of a repeated input.
            return (
                bool(inputs)
                and len(set(inputs)) == len(inputs)
                and not (self._checks_solutions and list_solutions(row))
                and not self._find_checker(row, problem.prompt)
                and problem not in stored
            )
        return False

    def _iterate_stored_forms(self, row: Row) -> Iterator[Problem]:
        """Yield the problem that each release stores for `row`."""
        # Other layouts than MBPP's and HumanEval's load since version 3.
        for rules_version in range(RULES_VERSION, 0 if is_script_row(row) else 2, -1):
            with contextlib.suppress(ValueError, UnsolvableRowError):
                yield self._parse_row(row, rules_version)

    def _find_defect(self, row: Row, problem: Problem) -> str | None:
        reference = decode_reference(problem.reference)
        if defect := (
            self._find_static_defect(reference)
            if isinstance(reference, Reference)
            else self._find_case_defect(row, problem.prompt, reference)
        ):
            return defect
        if isinstance(reference, Reference) and (name := _find_missing_import(row, reference)):
            return f"the tests use `{name}` without importing it, so a program could define it"
        if not self._checks_solutions:
            return None
        defects = []
        has_solution = isinstance(reference, CaseReference) or reference.has_solution
        for solution in list_solutions(row) if has_solution else ():
            defects.append(self._run_solution(problem, reference, solution))
            if defects[-1] is None:
                break
        if defects and defects[-1]:
            return defects[0]
        if isinstance(reference, CaseReference):
            return None
        if not defects and self._makes_too_many_calls(reference):
            return f"the tests call the program over {MAX_ROUND_TRIP_COUNT:,} times"
        if all(self._accepts_stub(reference, n) for n in (0, 2)):
            return "a stub program passes the tests; check that they run and assert its results"
        program = _EMPTY_RESULT_PROGRAM.format(names=reference.names)
        if "numpy" in reference.tests and self._accepts_program(reference, program):
            return "a program that returns [] passes the tests; assert the shape of its results"
        if passes_variable(parse_module(reference.tests)):
            program = _CLEARING_PROGRAM.format(names=reference.names)
            if self._accepts_program(reference, program):
                return "a program that empties its arguments passes the tests; pass it copies"
        return None

    def _find_case_defect(self, row: Row, prompt: str, reference: CaseReference) -> str | None:
        if has_conflicting_cases(reference, self._float_tolerance):
            return "two cases have the same input and different expected outputs"
        return self._find_checker(row, prompt)

    def _find_checker(self, row: Row, prompt: str) -> str | None:
        if self._keeps_multiple_outputs:
            return None
        if name := next(filter(row.get, _CHECKER_FIELDS), None):
            return f"the row has a {name}; keep_multiple_outputs=true loads it without that"
        if phrase := find_checker_phrase(prompt):
            return (
                f"the prompt says {phrase!r:.80}, so a correct output may differ from the "
                "expected one; keep_multiple_outputs=true loads such rows"
            )
        return None

    def _find_static_defect(self, reference: Reference) -> str | None:
        tests = parse_module(reference.tests)
        for statement in _list_required_imports(tests):
            if not self._can_execute(statement):
                return (
                    f"`{statement}` fails in the sandbox, which has the standard library and NumPy"
                )
        prefix, names = parse_module(reference.prefix), reference.names
        if not reference.has_test_runner and (name := find_uncalled_test(tests, prefix)):
            return f"the tests define `{name}` and never call it, so a wrong program would pass"
        if reference.has_test_runner and (use := find_unsupported_pytest_use(tests)):
            return f"the tests use `{use:.60}`, which the sandbox's subset of pytest lacks"
        if reference.has_solution:
            use = find_process_state_use(tests, prefix, names)
        else:
            use = find_unsupported_use(
                tests, prefix, names, allows_pytest=reference.has_test_runner
            )
            use = use or find_unverified_use(tests, names)
        return use and f"the tests {use}, which differs when the program runs in another process"

    def _run_solution(
        self, problem: Problem, reference: Reference | CaseReference, solution: str
    ) -> str | None:
        try:
            if isinstance(reference, CaseReference):
                score = self._score_cases(problem, reference, solution, _MAX_SOLUTION_TIME_S)
                count = 0
            else:
                sources = reference.build_program(solution), reference.build_tests()
                score, count = self._sandbox.measure_tests(*sources, reference.names)
        except TotalTimeLimitError as error:
            return f"with the row's own solution, {error}"
        if score.status is ScoreStatus.TIMEOUT:
            return "the row's own solution exceeds timeout_s in the sandbox"
        if not score.value:
            return "the row's own solution fails its tests in the sandbox"
        if count > MAX_ROUND_TRIP_COUNT:
            return (
                f"the tests need {count:,} round trips to the program's process; "
                f"the limit is {MAX_ROUND_TRIP_COUNT:,}"
            )
        return None

    def _makes_too_many_calls(self, reference: Reference) -> bool:
        try:
            return makes_too_many_calls(self._sandbox, reference.build_tests(), reference.names)
        except (SandboxError, *PARSE_ERRORS):
            return False

    def _accepts_stub(self, reference: Reference, length: int) -> bool:
        """Return whether the tests pass if every value of the program is a stub of `length`."""
        program = _STUB_PROGRAM.format(length=length, names=reference.names)
        return self._accepts_program(reference, program)

    def _accepts_program(self, reference: Reference, program: str) -> bool:
        try:
            return bool(
                self._sandbox.run_tests(program, reference.build_tests(), reference.names).value
            )
        except SandboxError:
            # Tests that crash with a stub may still accept a correct program.
            return False

    def _can_import(self, statement: str) -> bool:
        """A timeout proves nothing, since this machine may be busy."""
        return self._sandbox.run_tests("", statement, []) != Score(0.0)


def _find_missing_import(row: Row, reference: Reference) -> str | None:
    """Find a name of the standard library that nothing in the row asks the program to define."""
    names = [name for name in reference.names if is_library_name(name)]
    if list_solutions(row) or len(names) == len(reference.names):
        return None
    texts = [str(value) for key, value in row.items() if "test" not in key or key == "test_info"]
    texts += re.findall(r"\bsolution(?:\.\w+| import (?:\([^()]*\)|[\w, ]+))", str(row))
    return next((name for name in names if not re.search(rf"\b{name}\b", " ".join(texts))), None)


def _list_required_imports(node: ast.AST) -> list[str]:
    """Return the import statements that no condition or exception handler guards."""
    if isinstance(node, ast.Import | ast.ImportFrom):
        return [ast.unparse(node)]
    if isinstance(node, ast.If | ast.Try | ast.expr):
        return []
    return [
        module_name
        for child in ast.iter_child_nodes(node)
        for module_name in _list_required_imports(child)
    ]
