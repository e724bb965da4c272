"""Several problem sets in one run, each with an environment of its own."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice
from typing import Any

import msgspec

from rollex.environments import bind_scorer, iterate_problems, load_environment
from rollex.environments.affixes import Question, find_shared_question, is_operand
from rollex.environments.interface import (
    ResumableEnvironment,
    Score,
    SolvingEnvironment,
    VersionedEnvironment,
)
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import ConfigError
from rollex.protocol.prompts import decode_conversation, get_content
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
        return list(self.iterate_problems())

    def iterate_problems(self) -> Iterator[Problem]:
        for name, environment in self._environments.items():
            yield from _wrap_problems(name, iterate_problems(environment))

    def reload_problems(self, stored: Sequence[Problem]) -> Iterator[Problem]:
        # An earlier release created runs with a mix inside a mix, and drew from all its sets.
        for name, mix in self._get_inner_mixes().items():
            if not all(map(_is_training_set, mix._sets.values())):
                raise ConfigError(
                    f"set {name!r} of run.environment is a mix, so this run trains on its held-out "
                    "and zero-weight sets; start a new run that lists them in the outer mix"
                )
        for name, environment in self._environments.items():
            own = _SetProblems(name, stored)
            if own and isinstance(environment, ResumableEnvironment):
                yield from (_wrap_problem(name, each) for each in environment.reload_problems(own))
            else:
                yield from _wrap_problems(name, iterate_problems(environment))

    def has_other_rules(self, problem: Problem) -> bool:
        environment = self._environments[problem.reference[0]]
        return isinstance(environment, VersionedEnvironment) and environment.has_other_rules(
            _unwrap_problem(problem)
        )

    def get_unchecked_options(self, stored: Sequence[Problem]) -> dict[str, object]:
        return {
            f"{name}.{key}": value
            for name, environment in self._environments.items()
            if isinstance(environment, VersionedEnvironment) and (own := _SetProblems(name, stored))
            for key, value in environment.get_unchecked_options(own).items()
        }

    def describe_sets(self, problems: Sequence[Problem]) -> tuple[ProblemSet, ...]:
        if inner_mixes := self._get_inner_mixes():
            raise ConfigError(
                f"set {min(inner_mixes)!r} of run.environment cannot be a mix; "
                "list each of its sets in the outer mix instead"
            )
        if not any(map(_is_training_set, self._sets.values())):
            raise ConfigError("every training set of run.environment has weight 0")
        sets = tuple(
            ProblemSet(name, len(_SetProblems(name, problems)), spec.weight, spec.is_held_out)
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


def check_held_out_sets(
    sets: Sequence[ProblemSet], problems: Sequence[Problem], new_set: ProblemSet | None = None
) -> None:
    """Refuse a question that is both held out and trained on. `problems` are those of `sets`.

    A `new_set` is the first of `sets`, and the others are then not compared with each other.
    """
    if not any(problem_set.is_held_out for problem_set in sets):
        return
    sets_by_key: dict[object, ProblemSet] = {}
    earlier_sets: list[tuple[ProblemSet, list[Question]]] = []
    remaining = iter(problems)

    def are_compared(first: ProblemSet, second: ProblemSet) -> bool:
        return first.is_held_out != second.is_held_out and new_set in (None, first)

    def create_error(first: ProblemSet, second: ProblemSet, prompt: str) -> ConfigError:
        name = first.name if first.is_held_out else second.name
        return ConfigError(
            f"held-out set {name!r} shares a prompt with a training set: {prompt[:100]!r}"
        )

    for problem_set in sets:
        questions = []
        for problem, key in _iterate_keys(list(islice(remaining, problem_set.problem_count))):
            if isinstance(key, Question):
                questions.append(key)
            elif are_compared(first_set := sets_by_key.setdefault(key, problem_set), problem_set):
                raise create_error(first_set, problem_set, problem.prompt)
        for first_set, first_questions in earlier_sets:
            if are_compared(first_set, problem_set) and (
                question := find_shared_question(first_questions, questions)
            ):
                raise create_error(first_set, problem_set, question.prompt)
        earlier_sets.append((problem_set, questions))


def _iterate_keys(problems: list[Problem]) -> Iterator[tuple[Problem, object]]:
    """Yield each prompt, its `Question`, and a key of that which no template changes.

    The template is the lines that all `problems` have, such as an instruction or a system message.
    If the other lines are only an operand, the adjacent line states the task and is in the key.
    """

    def list_lines(problem: Problem) -> list[str]:
        text = "\n".join(map(get_content, decode_conversation(problem.prompt)))
        return [" ".join(line.split()) for line in text.splitlines()]

    template = set(list_lines(problems[0])) if len(problems) > 1 else set()
    for problem in problems:
        template.intersection_update(list_lines(problem) if template else ())
    for problem in problems:
        yield problem, problem.prompt
        lines = list(filter(None, list_lines(problem)))
        question = " ".join(line for line in lines if line not in template)
        if not question or (answer := _find_answer(problem.reference)) is None:
            continue
        answer_digest = compute_digest(msgspec.msgpack.encode(answer))
        yield problem, Question(problem.prompt, question, answer_digest)
        if is_operand(question):
            start = next(index for index, line in enumerate(lines) if line not in template)
            task = lines[start - 1] if start else next((x for x in lines if x in template), "")
            question = f"{task} {question}"
        yield problem, compute_digest(msgspec.msgpack.encode((question, answer_digest)))


def _find_answer(reference: Any, *, is_mixed: bool = True) -> object:
    """Return what identifies the answer in a reference of `math` or `python`, also in a mix."""
    match reference:
        case [str(), inner] if is_mixed:
            return _find_answer(inner, is_mixed=False)
        case {"answer": answer} | {"outputs": answer} | {"tests": answer}:
            return answer
    return reference


def _is_training_set(spec: SetOptions) -> bool:
    return spec.weight > 0 and not spec.is_held_out


def _wrap_problems(set_name: str, problems: Iterable[Problem]) -> Iterator[Problem]:
    problem = None
    for problem in problems:
        yield _wrap_problem(set_name, problem)
    if problem is None:
        raise ConfigError(f"set {set_name!r} of run.environment has no problems")


class _SetProblems(Sequence[Problem]):
    """One set's problems, read on demand from those of a mix, which are in order of set name."""

    def __init__(self, set_name: str, problems: Sequence[Problem]) -> None:
        self._problems = problems
        start, stop = (
            search(problems, set_name, key=lambda problem: problem.reference[0])
            for search in (bisect_left, bisect_right)
        )
        self._indexes = range(start, stop)

    def __len__(self) -> int:
        return len(self._indexes)

    def __getitem__(self, index: Any) -> Any:
        if isinstance(index, slice):
            return [_unwrap_problem(self._problems[each]) for each in self._indexes[index]]
        return _unwrap_problem(self._problems[self._indexes[index]])


def _wrap_problem(set_name: str, problem: Problem) -> Problem:
    return Problem(problem.prompt, [set_name, problem.reference], problem.tool)


def _unwrap_problem(problem: Problem) -> Problem:
    return Problem(problem.prompt, problem.reference[1], problem.tool)
