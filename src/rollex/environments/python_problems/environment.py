"""Loads the rows that a program can solve, and scores completions."""

import ast
import contextlib
import functools
from collections.abc import Sequence

import msgspec

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.problem_files import (
    Row,
    read_problems,
)
from rollex.environments.python_problems.contract import (
    find_process_state_use,
    find_uncalled_test,
    find_unsupported_use,
    find_unverified_use,
)
from rollex.environments.python_problems.extraction import extract_code
from rollex.environments.python_problems.reference import Reference
from rollex.environments.python_problems.rows import RULES_VERSION, get_solution, parse_row
from rollex.environments.python_problems.syntax import parse_module
from rollex.environments.sandbox.runner import (
    MAX_ROUND_TRIP_COUNT,
    RoundTripLimitError,
    Sandbox,
    SandboxError,
    SandboxLimits,
)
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


class PythonEnvironment:
    """A completion scores 1 if it passes all tests. Without a sandbox, the constructor raises."""

    # A program can use the clock or random numbers, so an honest worker's score may not repeat.
    is_deterministic = False
    has_true_score = True
    runs_code = True

    def __init__(
        self, path: str, sha256: str | None = None, timeout_s: float = 10.0, memory_mb: int = 512
    ) -> None:
        self._path, self._sha256 = path, sha256
        limits = {"timeout_s": timeout_s, "memory_mb": memory_mb}
        self._sandbox = Sandbox(msgspec.convert(limits, SandboxLimits))
        self._can_execute = functools.cache(self._can_import)

    def load_problems(self) -> list[Problem]:
        return read_problems(self._path, self._sha256, parse_row, self._find_defect)

    def reload_problems(self, stored: Sequence[Problem]) -> list[Problem]:
        """Run no solution again: that is slow, and a randomized test could end differently."""
        encoded = {encode_problems([problem]) for problem in stored}

        def find_defect(_row: Row, problem: Problem) -> str | None:
            return (
                None if encode_problems([problem]) in encoded else "the run was created without it"
            )

        def parse_stored_row(row: Row) -> Problem:
            for rules_version in range(1, RULES_VERSION):
                with contextlib.suppress(ValueError):
                    if encode_problems([problem := parse_row(row, rules_version)]) in encoded:
                        return problem
            return parse_row(row)

        # An earlier release may have created the run from a file with repeated keys.
        problems = read_problems(
            self._path, self._sha256, parse_stored_row, find_defect, allows_repeated_keys=True
        )
        # A skipped row can give the same problem as a stored one, if only their solutions differ.
        kept: list[Problem] = []
        for problem in problems:
            if encode_problems([problem]) == encode_problems(stored[len(kept) : len(kept) + 1]):
                kept.append(problem)
        return kept

    def score_completion(
        self, problem: Problem, completion: str, final_text: str | None = None
    ) -> Score:
        reference = msgspec.convert(problem.reference, Reference)
        text = strip_reasoning(completion) if final_text is None else final_text
        code = extract_code(text, reference.names, reference.prefix)
        if not code.strip():
            return Score(0.0, ScoreStatus.UNPARSED)
        program = reference.build_program(code)
        return self._sandbox.run_tests(program, reference.build_tests(), reference.names)

    def _find_defect(self, row: Row, problem: Problem) -> str | None:
        reference = msgspec.convert(problem.reference, Reference)
        tests = parse_module(reference.tests)
        for statement in _list_required_imports(tests):
            if not self._can_execute(statement):
                return (
                    f"`{statement}` fails in the sandbox, which has the standard library and NumPy"
                )
        if name := find_uncalled_test(tests, parse_module(reference.prefix)):
            return f"the tests define `{name}` and never call it, so a wrong program would pass"
        prefix, names = parse_module(reference.prefix), reference.names
        if reference.has_solution:
            use = find_process_state_use(tests, prefix, names)
        else:
            use = find_unsupported_use(tests, prefix, names) or find_unverified_use(tests, names)
        if use:
            return f"the tests {use}, which differs when the program runs in another process"
        if reference.has_solution and (defect := self._run_solution(reference, get_solution(row))):
            return defect
        if all(self._accepts_stub(reference, length) for length in (0, 2)):
            return "a stub program passes the tests; check that they run and assert its results"
        return None

    def _run_solution(self, reference: Reference, solution: str) -> str | None:
        sources = reference.build_program(solution), reference.build_tests()
        try:
            score, count = self._sandbox.measure_tests(*sources, reference.names)
        except RoundTripLimitError as error:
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

    def _accepts_stub(self, reference: Reference, length: int) -> bool:
        """Return whether the tests pass if every value of the program is a stub of `length`."""
        program = _STUB_PROGRAM.format(length=length, names=reference.names)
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
