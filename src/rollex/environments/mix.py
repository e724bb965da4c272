"""Several problem sets in one run, each with an environment of its own."""

from collections import Counter
from collections.abc import Sequence
from itertools import islice
from typing import Any

import msgspec

from rollex.environments import bind_scorer, load_environment
from rollex.environments.interface import (
    ResumableEnvironment,
    Score,
    SolvingEnvironment,
    VersionedEnvironment,
)
from rollex.protocol.errors import ConfigError
from rollex.protocol.reasoning import strip_reasoning
from rollex.protocol.run import PluginSpec, Problem, ProblemSet, Weight

MAX_SET_COUNT = 32


class SetOptions(PluginSpec, frozen=True, forbid_unknown_fields=True):
    weight: Weight = 1.0
    is_held_out: bool = False


class MixEnvironment:
    """Each option is a set. A reference is the set's name and its environment's reference."""

    # The scores of a set whose environment is not deterministic are marked one by one.
    is_deterministic = True

    def __init__(self, **sets: Any) -> None:
        if not 1 <= len(sets) <= MAX_SET_COUNT:
            raise ValueError(f"there are {len(sets)} sets; expected 1 to {MAX_SET_COUNT}")
        self._sets = msgspec.convert(dict(sorted(sets.items())), dict[str, SetOptions])
        self._environments = {name: load_environment(spec) for name, spec in self._sets.items()}
        self._scorers = {name: bind_scorer(each) for name, each in self._environments.items()}
        self.runs_code = any(each.runs_code for each in self._environments.values())

    def load_problems(self) -> list[Problem]:
        problems = []
        for name, environment in self._environments.items():
            problems += _wrap_problems(name, environment.load_problems())
        return problems

    def reload_problems(self, stored: Sequence[Problem]) -> list[Problem]:
        # An earlier release created runs with a mix inside a mix, and drew from all its sets.
        for name, mix in self._get_inner_mixes().items():
            if not all(map(_is_training_set, mix._sets.values())):
                raise ConfigError(
                    f"set {name!r} of run.environment is a mix, so this run trains on its held-out "
                    "and zero-weight sets; start a new run that lists them in the outer mix"
                )
        problems = []
        for name, environment in self._environments.items():
            own = _select_problems(name, stored)
            if own and isinstance(environment, ResumableEnvironment):
                problems += _wrap_problems(name, environment.reload_problems(own))
            else:
                problems += _wrap_problems(name, environment.load_problems())
        return problems

    def has_other_rules(self, problem: Problem) -> bool:
        environment = self._environments[problem.reference[0]]
        return isinstance(environment, VersionedEnvironment) and environment.has_other_rules(
            _unwrap_problem(problem)
        )

    def get_unchecked_options(self, stored: Sequence[Problem]) -> dict[str, object]:
        return {
            f"{name}.{key}": value
            for name, environment in self._environments.items()
            if isinstance(environment, VersionedEnvironment)
            and (own := _select_problems(name, stored))
            for key, value in environment.get_unchecked_options(own).items()
        }

    def describe_sets(self, problems: Sequence[Problem]) -> tuple[ProblemSet, ...]:
        if inner_mixes := self._get_inner_mixes():
            raise ConfigError(
                f"set {min(inner_mixes)!r} of run.environment cannot be a mix; "
                "list each of its sets in the outer mix instead"
            )
        counts = Counter(problem.reference[0] for problem in problems)
        if not any(map(_is_training_set, self._sets.values())):
            raise ConfigError("every training set of run.environment has weight 0")
        sets = tuple(
            ProblemSet(name, counts[name], spec.weight, spec.is_held_out)
            for name, spec in self._sets.items()
        )
        check_held_out_sets(sets, problems)
        return sets

    def write_solution(self, problem: Problem) -> str:
        environment = self._environments[problem.reference[0]]
        if isinstance(environment, SolvingEnvironment):
            return environment.write_solution(_unwrap_problem(problem))
        return ""

    def score_completion(
        self, problem: Problem, completion: str, final_text: str | None = None
    ) -> Score:
        name = problem.reference[0]
        text = strip_reasoning(completion) if final_text is None else final_text
        return self._scorers[name](_unwrap_problem(problem), completion, lambda: text)

    def _get_inner_mixes(self) -> dict[str, "MixEnvironment"]:
        environments = self._environments.items()
        return {name: each for name, each in environments if isinstance(each, MixEnvironment)}


def check_held_out_sets(sets: Sequence[ProblemSet], problems: Sequence[Problem]) -> None:
    """Refuse a prompt that is both held out and trained on. `problems` are those of `sets`."""
    sets_by_prompt: dict[str, ProblemSet] = {}
    remaining = iter(problems)
    for problem_set in sets:
        for problem in islice(remaining, problem_set.problem_count):
            first_set = sets_by_prompt.setdefault(problem.prompt, problem_set)
            if first_set.is_held_out != problem_set.is_held_out:
                name = first_set.name if first_set.is_held_out else problem_set.name
                raise ConfigError(
                    f"held-out set {name!r} shares a prompt with a training set: "
                    f"{problem.prompt[:100]!r}"
                )


def _is_training_set(spec: SetOptions) -> bool:
    return spec.weight > 0 and not spec.is_held_out


def _wrap_problems(set_name: str, problems: Sequence[Problem]) -> list[Problem]:
    if not problems:
        raise ConfigError(f"set {set_name!r} of run.environment has no problems")
    return [Problem(problem.prompt, [set_name, problem.reference]) for problem in problems]


def _select_problems(set_name: str, problems: Sequence[Problem]) -> list[Problem]:
    return [_unwrap_problem(problem) for problem in problems if problem.reference[0] == set_name]


def _unwrap_problem(problem: Problem) -> Problem:
    return Problem(problem.prompt, problem.reference[1])
