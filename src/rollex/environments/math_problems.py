"""Problems with one final answer, from GSM8K-style or verl-style files."""

import math
from collections.abc import Mapping
from importlib.util import find_spec
from typing import Any

import msgspec

from rollex.environments import math_answers
from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.problem_files import (
    Row,
    find_field,
    get_text,
    normalize_line_breaks,
    read_problems,
)
from rollex.plugins import load_entry_point
from rollex.protocol.errors import RollexError
from rollex.protocol.prompts import Message, decode_conversation, encode_conversation
from rollex.protocol.run import Problem

CORRECTNESS = "correctness"
DEFAULT_INSTRUCTION = 'Think step by step, and give the final answer after "####".'
_PROMPT_FIELDS = ("prompt", "question", "problem")


class MathEnvironment:
    """`rewards` maps "correctness" and names in the `rollex.rewards` group to their weights.

    Reward functions are entry points and never import paths: options reach every volunteer, and
    must not let an operator choose what their machines import.
    """

    runs_code = False

    def __init__(
        self,
        path: str,
        sha256: str | None = None,
        instruction: str = DEFAULT_INSTRUCTION,
        use_math_verify: bool = False,
        rewards: Mapping[str, float] | None = None,
    ) -> None:
        self._path, self._sha256, self._instruction = path, sha256, instruction
        self._use_math_verify = use_math_verify
        self._weights = msgspec.convert(rewards or {CORRECTNESS: 1.0}, dict[str, float])
        if not all(map(math.isfinite, self._weights.values())):
            raise ValueError(f"rewards is {rewards}; expected finite weights")
        if use_math_verify and find_spec("math_verify") is None:
            raise RollexError("use_math_verify needs the `math` extra, which is not installed")
        self._functions = {
            name: load_entry_point("rollex.rewards", name)
            for name in sorted(self._weights.keys() - {CORRECTNESS})
        }
        # Another release of a third-party scorer may disagree, which must not ban a worker.
        self.is_deterministic = not (use_math_verify or self._functions)

    def load_problems(self) -> list[Problem]:
        return read_problems(self._path, self._sha256, self._parse_row)

    def score_completion(self, problem: Problem, completion: str) -> Score:
        reference = problem.reference
        if reference["rules_version"] != math_answers.RULES_VERSION:
            raise RollexError(
                f"the problems have rules_version {reference['rules_version']}, but this "
                f"installation has {math_answers.RULES_VERSION}; install the operator's release"
            )
        values = {
            name: _call_reward(function, problem, completion)
            for name, function in self._functions.items()
        }
        status = ScoreStatus.SCORED
        if CORRECTNESS in self._weights:
            score = self._check_answer(reference["answer"], completion)
            values[CORRECTNESS], status = score.value, score.status
        terms = [self._weights[name] * value for name, value in values.items() if value is not None]
        if not terms:
            raise ValueError(f"every reward function returned None: {', '.join(values)}")
        return Score(math.fsum(terms), status)

    def _check_answer(self, reference: str, completion: str) -> Score:
        answer = math_answers.extract_answer(completion)
        if answer is None:
            return Score(0.0, ScoreStatus.UNPARSED)
        if self._use_math_verify:
            return math_answers.compare_symbolically(reference, answer)
        return math_answers.compare_literally(reference, answer)

    def _parse_row(self, row: Row) -> Problem:
        field, value = find_field(row, *_PROMPT_FIELDS)
        if isinstance(value, list):
            prompt = encode_conversation(_parse_messages(value))
        else:
            prompt = f"{get_text(row, field).strip()}\n{self._instruction}".strip()
        reference: dict[str, Any] = {"rules_version": math_answers.RULES_VERSION}
        if CORRECTNESS in self._weights:
            reference["answer"] = math_answers.normalize_reference(
                _find_answer(row), is_symbolic=self._use_math_verify
            )
        if self._functions:
            reference["is_conversation"] = isinstance(value, list)
            reference["columns"] = {name: row[name] for name in row if name != "prompt"}
        return Problem(prompt, reference)


def _parse_messages(value: list[object]) -> list[Message]:
    try:
        messages = msgspec.convert(value, list[Message])
    except msgspec.ValidationError as error:
        raise ValueError(f"the prompt is not a list of role and content: {error}") from error
    if not any(message["content"].strip() for message in messages):
        raise ValueError("the prompt has no content")
    return [Message(role=m["role"], content=normalize_line_breaks(m["content"])) for m in messages]


def _find_answer(row: Row) -> object:
    reward_model = row.get("reward_model")
    fields = {**row, **reward_model} if isinstance(reward_model, dict) else row
    return find_field(fields, "ground_truth", "answer", "solution")[1]


def _call_reward(function: Any, problem: Problem, completion: str) -> float | None:
    """Call `function` as TRL does, on a batch of one. None means that it does not apply."""
    arguments = {**problem.reference["columns"], "prompts": problem.prompt}
    arguments["completions"] = completion
    if problem.reference["is_conversation"]:
        arguments["prompts"] = decode_conversation(problem.prompt)
        arguments["completions"] = [Message(role="assistant", content=completion)]
    (value,) = function(**{name: [value] for name, value in arguments.items()})
    return None if value is None else float(value)
