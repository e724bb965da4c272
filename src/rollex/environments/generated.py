"""The base of environments whose problems are drawn at random and have a known solution."""

from abc import ABC, abstractmethod
from random import Random

from blake3 import blake3

from rollex.environments.interface import Score
from rollex.protocol.run import Problem

MAX_PROBLEM_COUNT = 1_000_000
_HELD_OUT_MODULUS = 10


class GeneratedEnvironment(ABC):
    """A hash of the prompt holds out a tenth of all problems, so the two sets never overlap."""

    is_deterministic = True
    # Stack programs run in an interpreter without loops or I/O, which needs no sandbox.
    runs_code = False
    # The sampled accuracy at which the built-in learner ends its supervised warm start.
    warm_start_accuracy = 0.2

    def __init__(self, problem_count: int = 16_384, held_out_count: int = 1000) -> None:
        for name, count in (("problem_count", problem_count), ("held_out_count", held_out_count)):
            if not 1 <= count <= MAX_PROBLEM_COUNT:
                raise ValueError(f"{name} is {count}; expected 1 to {MAX_PROBLEM_COUNT}")
        self._problem_count = problem_count
        self._held_out_count = held_out_count

    def load_problems(self) -> list[Problem]:
        return self._draw_problems(self._problem_count, is_held_out=False)

    def load_held_out_problems(self) -> list[Problem]:
        return self._draw_problems(self._held_out_count, is_held_out=True)

    @abstractmethod
    def draw_problem(self, random: Random) -> Problem: ...

    @abstractmethod
    def write_solution(self, problem: Problem) -> str:
        """Return a completion that scores 1. Needs only the prompt."""

    @abstractmethod
    def score_completion(self, problem: Problem, completion: str) -> Score: ...

    def _draw_problems(self, count: int, *, is_held_out: bool) -> list[Problem]:
        random = Random(0)
        problems: list[Problem] = []
        while len(problems) < count:
            problem = self.draw_problem(random)
            bucket = int.from_bytes(blake3(problem.prompt.encode()).digest(4)) % _HELD_OUT_MODULUS
            if (bucket == 0) == is_held_out:
                problems.append(problem)
        return problems
