"""Problems with one final answer, from GSM8K-style or verl-style files."""

import logging
import math
import re
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import msgspec

from rollex.environments.extra_fields import join_data_fields
from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.math_problems.choices import add_choices
from rollex.environments.math_problems.comparison import compare_answer
from rollex.environments.math_problems.extraction import extract_answer, has_irregular_box
from rollex.environments.math_problems.notation import has_recent_character
from rollex.environments.math_problems.prompts import (
    is_exclusion_requested,
    list_item_labels,
    mentions_mistake,
)
from rollex.environments.math_problems.references import (
    is_placeholder,
    is_proved_statement,
    read_reference,
)
from rollex.environments.math_problems.rewards import call_reward
from rollex.environments.problem_files import (
    Row,
    UnsolvableRowError,
    find_field,
    get_text,
    iterate_file_problems,
    read_conversation,
)
from rollex.environments.tools import load_tool
from rollex.plugins import load_entry_point
from rollex.protocol.errors import ConfigError
from rollex.protocol.prompts import decode_conversation, get_content
from rollex.protocol.reasoning import strip_reasoning
from rollex.protocol.run import PluginSpec, Problem

logger = logging.getLogger(__name__)

# Raise it with any change that can alter a reference or a score. Problems carry it, and a score
# under other rules than its problem's is not reproducible.
RULES_VERSION = 6
# From this version on, a reference keeps its notation.
_NOTATION_RULES_VERSION = 5
CORRECTNESS = "correctness"
DEFAULT_INSTRUCTION = 'Think step by step, and give the final answer after "####".'
_PROMPT_FIELDS = ("prompt", "question", "problem", "query", "input")
_ANSWER_FIELDS = (
    *("ground_truth", "answer", "final_answer", "expected_answer", "gt_answer", "gold"),
    *("solution", "target", "label"),
)
_PLAIN_NUMBER = re.compile(r"-?[0-9]+(?:\.[0-9]+)?")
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
        instruction: str | None = None,
        use_math_verify: bool = True,
        rewards: Mapping[str, float] | None = None,
        tool: Mapping[str, Any] | None = None,
    ) -> None:
        self._tool = msgspec.convert(tool, PluginSpec) if tool else None
        if instruction is None:
            preface = getattr(load_tool(self._tool), "instruction", "") if self._tool else ""
            instruction = f"{preface} {DEFAULT_INSTRUCTION}".lstrip()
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
        return list(self.iterate_problems())

    def iterate_problems(self) -> Iterator[Problem]:
        pairs: list[str] = []
        for problem in iterate_file_problems(self._path, self._sha256, self._load_row):
            pairs += filter(_INTEGER_PAIR.fullmatch, [problem.reference.get("answer", "")])
            yield problem
        if pairs:
            message = "%s: %d answers such as %r are read as lists; a decimal number needs a point"
            logger.warning(message, self._path, len(pairs), pairs[0])

    def reload_problems(self, stored: Sequence[Problem]) -> Sequence[Problem]:
        if _has_current_rules(stored[0]):
            return self.load_problems()
        for name, weight in self._weights.items():
            key = "answer" if name == CORRECTNESS else "columns"
            if weight and key not in stored[0].reference:
                raise ConfigError(
                    f"rewards.{name} would change the references, which needs a new problem set: "
                    f"the stored problems have no {key}"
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
            name: call_reward(function, problem, completion)
            for name, function in self._functions.items()
        }
        score = Score(0.0, is_reproducible=_has_current_rules(problem))
        if CORRECTNESS in self._weights and "answer" in problem.reference:
            text = strip_reasoning(completion) if final_text is None else final_text
            answer = _extract_requested_answer(problem, text)
            score = self._check_answer(problem, answer)
            if not _is_portable(problem, text, answer):
                score = msgspec.structs.replace(score, is_reproducible=False)
            values[CORRECTNESS] = score.value
        terms = [self._weights[name] * value for name, value in values.items() if value is not None]
        if values and not terms:
            raise ValueError(f"every reward function returned None: {', '.join(values)}")
        score = Score(math.fsum(terms), score.status, score.is_reproducible)
        # The only component would equal the reward, and the ledger would store it per sample.
        if self._weights == {CORRECTNESS: 1.0}:
            return score
        components = {name: value for name, value in values.items() if value is not None}
        return msgspec.structs.replace(score, components=components)

    def _check_answer(self, problem: Problem, answer: str | None) -> Score:
        if answer is None:
            return Score(0.0, ScoreStatus.UNPARSED)
        # Earlier releases stored such rows.
        if is_placeholder(problem.reference["answer"]):
            return Score(0.0)
        return compare_answer(
            problem.reference["answer"],
            answer,
            _join_messages(problem.prompt),
            use_math_verify=self._use_math_verify,
            # Earlier releases stored a decimal as a fraction.
            has_notation=problem.reference["rules_version"] >= _NOTATION_RULES_VERSION,
        )

    def _load_row(self, row: Row) -> Problem:
        """The scorer can compare the statement of a proof, but copying it would earn the reward."""
        problem = self._parse_row(row)
        answer = problem.reference.get("answer")
        if answer and is_proved_statement(answer, _join_messages(problem.prompt)):
            raise UnsolvableRowError(f"the answer {answer!r:.60} is the statement to be proved")
        return problem

    def _parse_row(self, row: Row) -> Problem:
        fields = _merge_fields(row)
        field, value = find_field(fields, *_PROMPT_FIELDS)
        conversation = read_conversation(value) if isinstance(value, list) else ""
        question = _join_messages(conversation) if conversation else get_text(fields, field).strip()
        # Without correctness, the other columns belong to the reward functions.
        if CORRECTNESS in self._weights:
            _, answer = find_field(fields, *_ANSWER_FIELDS)
            question = join_data_fields(fields, question, ("input",), can_extend=not conversation)
            question, answer = add_choices(fields, question, answer, can_extend=not conversation)
        prompt = conversation or f"{question}\n{self._instruction}".strip()
        reference: dict[str, Any] = {"rules_version": RULES_VERSION}
        if CORRECTNESS in self._weights:
            reference["answer"] = read_reference(answer, _join_messages(prompt))
        if self._stores_columns:
            reference["is_conversation"] = isinstance(value, list)
            reference["columns"] = _select_columns(row)
        return Problem(prompt, reference, self._tool)


def _extract_requested_answer(problem: Problem, text: str) -> str | None:
    prompt, comma_count = _join_messages(problem.prompt), problem.reference["answer"].count(",")
    labels = list_item_labels(prompt) if comma_count else []
    return extract_answer(
        text,
        allows_denial=is_exclusion_requested(prompt),
        allows_rejection=mentions_mistake(prompt),
        item_labels=labels if len(labels) == comma_count + 1 else (),
    )


def _has_current_rules(problem: Problem) -> bool:
    return bool(problem.reference["rules_version"] == RULES_VERSION)


def _is_portable(problem: Problem, final_text: str, answer: str | None) -> bool:
    """Whether the release that stored `problem`, and every Python, read the texts as this one."""
    reference = problem.reference["answer"]
    if any(map(has_recent_character, (final_text, reference, problem.prompt))):
        return False
    # Versions 5 and 6 agree on plain numbers, so an upgraded run keeps its scoring cases.
    return _has_current_rules(problem) or (
        (problem.reference["rules_version"], RULES_VERSION) == (5, 6)
        and not has_irregular_box(final_text)
        and (answer is None or all(map(_PLAIN_NUMBER.fullmatch, (reference, answer))))
    )


def _join_messages(prompt: str) -> str:
    return "\n".join(map(get_content, decode_conversation(prompt)))


def _merge_fields(row: Row) -> Row:
    """Return the fields of `row` and of its `reward_model`, with their names in lower case."""
    nested = row["reward_model"] if isinstance(row.get("reward_model"), dict) else {}
    ground_truth = {"ground_truth": nested["ground_truth"]} if "ground_truth" in nested else {}
    fields: dict[str, Any] = {}
    # A later table takes precedence, except with the nulls with which Parquet pads it.
    for table in (nested, {name.lower(): row[name] for name in row}, row, ground_truth):
        fields |= {
            name: value
            for name, value in table.items()
            if name.islower() and (value is not None or name not in fields)
        }
    return fields


def _select_columns(row: Row) -> dict[str, Any]:
    columns = {name: row[name] for name in row if name != "prompt"}
    try:
        msgspec.msgpack.encode(columns)
    except OverflowError as error:
        raise ValueError("a field has an integer of over 64 bits; write it as text") from error
    return columns
