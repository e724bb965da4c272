"""The problems of the `synthetic` policy: answer with the BLAKE3 hash of the prompt."""

from blake3 import blake3

from rollex.environments.interface import Score
from rollex.protocol.run import Problem

_CORRECT = Score(1.0)
_WRONG = Score(0.0)


class SyntheticEnvironment:
    is_deterministic = True
    runs_code = False

    def __init__(self, problem_count: int = 1024) -> None:
        if problem_count < 1:
            raise ValueError(f"problem_count is {problem_count}; expected at least 1")
        self._problem_count = problem_count

    def load_problems(self) -> list[Problem]:
        prompts = (f"problem {index}" for index in range(self._problem_count))
        return [Problem(prompt, blake3(prompt.encode()).hexdigest()) for prompt in prompts]

    def score_completion(self, problem: Problem, completion: str) -> Score:
        return _CORRECT if completion == problem.reference else _WRONG
