"""Problems with one final answer, from GSM8K-style or verl-style files."""

import logging
import math
import re
from collections.abc import Mapping, Sequence
from typing import Any

import msgspec

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.math_answers import extract_answer, normalize_reference
from rollex.environments.math_boxes import BOX, MAX_ANSWER_LENGTH
from rollex.environments.math_comparison import compare_answers
from rollex.environments.math_notation import parse_answer
from rollex.environments.problem_files import (
    Row,
    UnsolvableRowError,
    find_field,
    get_text,
    normalize_line_breaks,
    read_problems,
)
from rollex.plugins import load_entry_point
from rollex.protocol.errors import ConfigError
from rollex.protocol.prompts import (
    Message,
    decode_conversation,
    encode_conversation,
    parse_messages,
)
from rollex.protocol.reasoning import strip_reasoning
from rollex.protocol.run import Problem

logger = logging.getLogger(__name__)

# Raise it with any change that can alter a reference or a score. Problems carry it, and a score
# under other rules than its problem's is not reproducible.
RULES_VERSION = 4
CORRECTNESS = "correctness"
DEFAULT_INSTRUCTION = 'Think step by step, and give the final answer after "####".'
_PROMPT_FIELDS = ("prompt", "question", "problem")
_SENTENCE = re.compile(r"[A-Z][a-z]+(?:,(?= [a-z]+ ))?(?: \S+){3}")
_INTEGER_PAIR = re.compile(r"[-+]?\d+,\d+")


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
        use_math_verify: bool = True,
        rewards: Mapping[str, float] | None = None,
    ) -> None:
        self._path, self._sha256, self._instruction = path, sha256, instruction
        self._use_math_verify = use_math_verify
        self._weights = msgspec.convert(rewards or {CORRECTNESS: 1.0}, dict[str, float])
        if not all(map(math.isfinite, self._weights.values())):
            raise ValueError(f"rewards is {rewards}; expected finite weights")
        function_names = sorted(self._weights.keys() - {CORRECTNESS})
        # A function of weight 0 is turned off, but a later change may need the columns.
        self._stores_columns = bool(function_names)
        self._functions = {
            name: load_entry_point("rollex.rewards", name)
            for name in function_names
            if self._weights[name]
        }
        # Another release of a third-party scorer may disagree, which must not ban a worker.
        self.is_deterministic = not function_names

    def load_problems(self) -> list[Problem]:
        problems = read_problems(self._path, self._sha256, self._parse_row)
        answers = (problem.reference.get("answer", "") for problem in problems)
        if pairs := list(filter(_INTEGER_PAIR.fullmatch, answers)):
            message = "%s: %d answers such as %r are read as lists; a decimal number needs a point"
            logger.warning(message, self._path, len(pairs), pairs[0])
        return problems

    def reload_problems(self, stored: Sequence[Problem]) -> Sequence[Problem]:
        if _has_current_rules(stored[0]):
            return self.load_problems()
        for name, weight in self._weights.items():
            if weight and not _has_inputs(stored[0], name):
                raise ConfigError(
                    f"rewards.{name} would change the references, which needs a new problem set: "
                    f"the stored problems have no {_get_input_key(name)}"
                )
        logger.warning("using the problems that another release stored, not %s", self._path)
        return stored

    def has_other_rules(self, problem: Problem) -> bool:
        return not _has_current_rules(problem)

    def get_unchecked_options(self, stored: Sequence[Problem]) -> dict[str, object]:
        if _has_current_rules(stored[0]):
            return {}
        return {"path": self._path, "sha256": self._sha256, "instruction": self._instruction}

    def score_completion(
        self, problem: Problem, completion: str, final_text: str | None = None
    ) -> Score:
        values = {
            name: _call_reward(function, problem, completion)
            for name, function in self._functions.items()
        }
        score = Score(0.0)
        if CORRECTNESS in self._weights and _has_inputs(problem, CORRECTNESS):
            text = strip_reasoning(completion) if final_text is None else final_text
            score = self._check_answer(problem, text)
            values[CORRECTNESS] = score.value
        terms = [self._weights[name] * value for name, value in values.items() if value is not None]
        if values and not terms:
            raise ValueError(f"every reward function returned None: {', '.join(values)}")
        is_reproducible = score.is_reproducible and _has_current_rules(problem)
        return Score(math.fsum(terms), score.status, is_reproducible)

    def _check_answer(self, problem: Problem, final_text: str) -> Score:
        answer = extract_answer(final_text, problem.prompt)
        if answer is None:
            return Score(0.0, ScoreStatus.UNPARSED)
        return compare_answers(
            problem.reference["answer"],
            answer,
            use_math_verify=self._use_math_verify,
            problem_text=problem.prompt,
        )

    def _parse_row(self, row: Row) -> Problem:
        field, value = find_field(row, *_PROMPT_FIELDS)
        if isinstance(value, list):
            prompt = encode_conversation(_parse_messages(value))
        else:
            prompt = f"{get_text(row, field).strip()}\n{self._instruction}".strip()
        reference: dict[str, Any] = {"rules_version": RULES_VERSION}
        if CORRECTNESS in self._weights:
            reference["answer"] = normalize_reference(_find_answer(row))
        if self._stores_columns:
            reference["is_conversation"] = isinstance(value, list)
            reference["columns"] = _select_columns(row)
        return Problem(prompt, reference)


def _has_current_rules(problem: Problem) -> bool:
    return bool(problem.reference["rules_version"] == RULES_VERSION)


def _get_input_key(reward_name: str) -> str:
    return "answer" if reward_name == CORRECTNESS else "columns"


def _has_inputs(problem: Problem, reward_name: str) -> bool:
    return _get_input_key(reward_name) in problem.reference


def _parse_messages(value: list[object]) -> list[Message]:
    try:
        messages = parse_messages(value)
    except ValueError as error:
        raise ValueError(f"the prompt is not a list of role and content: {error}") from error
    if not any(message["content"].strip() for message in messages):
        raise ValueError("the prompt has no content")
    return [m | {"content": normalize_line_breaks(m["content"])} for m in messages]


def _find_answer(row: Row) -> object:
    reward_model = row.get("reward_model")
    if isinstance(reward_model, dict) and reward_model.get("ground_truth") is not None:
        return reward_model["ground_truth"]
    # Its other keys, and the nulls with which Parquet pads it, must not hide the row's fields.
    fields = dict(reward_model) if isinstance(reward_model, dict) else {}
    fields |= {
        name: value for name, value in row.items() if value is not None or name not in fields
    }
    name, value = find_field(fields, "ground_truth", "answer", "solution")
    if name == "solution" and isinstance(value, str) and _is_unmarked_sentence(value.strip()):
        raise UnsolvableRowError("the solution is a sentence with no #### or \\boxed")
    return value


def _is_unmarked_sentence(text: str) -> bool:
    if len(text) > MAX_ANSWER_LENGTH or "\n" in text or "####" in text or BOX.search(text):
        return False
    # Parsing removes a label such as "The answer is", and the full stop.
    return text.endswith((".", ".$")) and _SENTENCE.match(parse_answer(text).text) is not None


def _select_columns(row: Row) -> dict[str, Any]:
    columns = {name: row[name] for name in row if name != "prompt"}
    try:
        msgspec.msgpack.encode(columns)
    except OverflowError as error:
        raise ValueError("a field has an integer of over 64 bits; write it as text") from error
    return columns


def _call_reward(function: Any, problem: Problem, completion: str) -> float | None:
    """Call `function` as TRL does, on a batch of one. None means that it does not apply."""
    arguments = {**problem.reference["columns"], "prompts": problem.prompt}
    arguments["completions"] = completion
    if problem.reference["is_conversation"]:
        arguments["prompts"] = decode_conversation(problem.prompt)
        arguments["completions"] = [Message(role="assistant", content=completion)]
    (value,) = function(**{name: [value] for name, value in arguments.items()})
    return None if value is None else float(value)
