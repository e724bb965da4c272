"""Programs for a stack machine that must pass two tests.

`123>1322_;542>5244_=` shows each test's stack before and after, with the top on the right.
`swap dup ` solves it. Any program of up to `MAX_PROGRAM_LENGTH` operations that passes scores 1.
"""

import functools
import itertools
from collections.abc import Sequence
from random import Random

from rollex.environments.generated import GeneratedEnvironment
from rollex.environments.interface import Score, ScoreStatus
from rollex.protocol.run import Problem

MAX_PROGRAM_LENGTH = 4
_TEST_COUNT = 2
_INPUT_DEPTH = 3
_MAX_OUTPUT_DEPTH = 5
_VALUES = "12345"

# Each operation pops a number of values and pushes those at the given indices, bottom first.
_OPERATIONS = {
    "dup": (1, (0, 0)),
    "swap": (2, (1, 0)),
    "drop": (1, ()),
    "rot": (3, (1, 2, 0)),
    "over": (2, (0, 1, 0)),
}


class StackEnvironment(GeneratedEnvironment):
    # From 0.2, 100 steps of GRPO gain only half as much.
    warm_start_accuracy = 0.35

    def draw_problem(self, random: Random) -> Problem:
        program = random.choice(list(_find_shortest_programs().values()))
        inputs = ["".join(random.sample(_VALUES, _INPUT_DEPTH)) for _ in range(_TEST_COUNT)]
        tests = [[stack, run_program(program, stack)] for stack in inputs]
        prompt = ";".join(f"{before}>{after:_<{_MAX_OUTPUT_DEPTH}}" for before, after in tests)
        return Problem(prompt + "=", tests)

    def write_solution(self, problem: Problem) -> str:
        before, after = problem.prompt.partition(";")[0].rstrip("_").split(">")
        effect = "".join(_VALUES[before.index(value)] for value in after)
        return "".join(f"{operation} " for operation in _find_shortest_programs()[effect])

    def score_completion(self, problem: Problem, completion: str) -> Score:
        program = completion.split()
        if not 1 <= len(program) <= MAX_PROGRAM_LENGTH or not set(program) <= set(_OPERATIONS):
            return Score(0.0, ScoreStatus.UNPARSED)
        tests = problem.reference
        return Score(float(all(run_program(program, before) == after for before, after in tests)))


def run_program(program: Sequence[str], stack: str) -> str | None:
    """Return the resulting stack, one character per value, or None after an underflow."""
    for operation in program:
        pop_count, pushed_indices = _OPERATIONS[operation]
        if len(stack) < pop_count:
            return None
        popped = stack[-pop_count:]
        stack = stack[:-pop_count] + "".join(popped[index] for index in pushed_indices)
    return stack


@functools.cache
def _find_shortest_programs() -> dict[str, tuple[str, ...]]:
    """Map each reachable result of the stack `123` to the first shortest program for it."""
    initial_stack = _VALUES[:_INPUT_DEPTH]
    programs: dict[str, tuple[str, ...]] = {}
    for length in range(1, MAX_PROGRAM_LENGTH + 1):
        for program in itertools.product(_OPERATIONS, repeat=length):
            result = run_program(program, initial_stack)
            if result and result != initial_stack and len(result) <= _MAX_OUTPUT_DEPTH:
                programs.setdefault(result, program)
    return programs
