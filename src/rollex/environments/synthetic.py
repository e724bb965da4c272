"""The problems of the `synthetic` policy: answer with the BLAKE3 hash of the prompt."""

from collections.abc import Sequence

from blake3 import blake3

from rollex.environments.interface import Score
from rollex.protocol.run import PluginSpec, Problem

_CORRECT = Score(1.0)
_WRONG = Score(0.0)


class SyntheticEnvironment:
    is_deterministic = True
    runs_code = False

    def __init__(self, problem_count: int = 1024, call_count: int = 0) -> None:
        """With a `call_count`, each sample is an episode with that many observations."""
        if problem_count < 1:
            raise ValueError(f"problem_count is {problem_count}; expected at least 1")
        self._problem_count = problem_count
        self._tool = PluginSpec("synthetic", {"call_count": call_count}) if call_count else None

    def load_problems(self) -> list[Problem]:
        prompts = (f"problem {index}" for index in range(self._problem_count))
        return [Problem(each, blake3(each.encode()).hexdigest(), self._tool) for each in prompts]

    def score_completion(self, problem: Problem, completion: str) -> Score:
        return _CORRECT if completion == problem.reference else _WRONG


class SyntheticTool:
    """Answers each of the first `call_count` turns with a hash of its text."""

    runs_code = False
    stop = ()
    role = ""

    def __init__(self, call_count: int = 1) -> None:
        self._call_count = call_count

    def answer_turn(self, prompt: str, turns: Sequence[str]) -> str | None:
        return blake3(turns[-1].encode()).hexdigest(2) if len(turns) <= self._call_count else None
