"""Reads a row's reference answer, and gives it the type that selects its comparison."""

import json
import re
from decimal import Decimal
from enum import Enum, auto
from functools import lru_cache
from typing import NamedTuple

from rollex.environments.math_problems.extraction import BOX, extract_answer
from rollex.environments.math_problems.notation import (
    MAX_ANSWER_LENGTH,
    WORD,
    Notation,
    normalize_text,
    remove_formatting,
)
from rollex.environments.math_problems.prompts import (
    is_order_requested,
    is_proof_requested,
    list_formulas,
    map_listed_choices,
    split_label,
    split_listed_choice,
)
from rollex.environments.math_problems.units import is_counted_noun
from rollex.environments.math_problems.values import NUMBER_SET, Value, parse_value, remove_label
from rollex.environments.problem_files import UnsolvableRowError

# No model repeats a longer text verbatim: journal/math-contract.md.
_MAX_TEXT_WORD_COUNT = 6
# JSON reads the `\t` of `\text` as a tab, unless the file doubles the backslash.
_DAMAGED_COMMAND = re.compile(
    r"\t(?=ext|imes|frac|heta)|\f(?=rac)|\x08(?=inom|egin|oxed)|^(?=rac\{)"
)
# Data sets have these in place of the answer to a proof, or of one that they could not extract.
_PLACEHOLDER = re.compile(
    r"""(?x) [(\[<]? (?: N/A | n/a | (?i: (?:see\ (?:the\ )?)?(?:proof|solution|explanation)s?
    (?:\ (?:above|below|omitted|required|complete|problem))? | prove[dn]? | q\.?e\.?d | omitted
    | not[\ _-]?(?:found|available|provided) | no[\ _]answer | null | nan | tbd | todo )
    | (?:证明|答案)?(?:略|详?见解析|见解答) | 证明 | [?]+ ) [)\]>]?"""
)
# The number alone is a correct answer to such a text.
_STATED_COUNT = re.compile(r"(?:He|She|They|It|We|There)(?: [a-z]+)+ \d+(?: [a-z]+)*\.?")
_SPELLED_COUNT = re.compile(
    r"(?i:two|three|four|five|six|seven|eight|nine|ten|eleven|twelve) [a-z]+s\.?"
)
# To such a question, "two lines" is a kind of figure, and no count.
_FIGURE_QUESTION = re.compile(
    r"(?is)(?!.*\b(?:how \w|number of)).*\b(?:locus|graph of the equation|(?:what|which) "
    r"(?:(?:kind|type) of )?(?:figure|shape|curve))\b"
)
_INTEGER = re.compile(r"0|-?[1-9][0-9]{0,99}")
_DECIMAL_COMMA_NUMBER = re.compile(r"[-+]?\d{1,3}\.\d{3}(?:(?:\.\d{3})*,\d+|(?:\.\d{3})+)")
_STYLED_LABEL = re.compile(r"\$?\\(?:text|math)[a-z]* ?\{ ?\([A-E]\)")
_VERDICT = re.compile(
    r"""(?ix) (yes|no) (?:$|[,.!;:]\ |(?<=no)\ such\ )
    (?! (?<=yes..)it\ is\ (?:im|not\ )possible | (?<=no..)it\ is\ possible )
    (?!.*\b(?:yes|or\ not?|no(?!\ (?!is\b)\w)|but|maybe|perhaps)\b)"""
)
# A reference may state its verdict as a sentence.
_AFFIRMATION = re.compile(r"There exists an? |It is possible\b")
_DENIAL = re.compile(
    r"(?:No [a-z ]+ exists?|It is (?:im|not )possible|There (?:do(?:es)? not exist|(?:is|are) no))"
    r"\b(?!.*\b(?:but|except|other|unless)\b)"
)
# A sentence states one value if it has one clause that ends in a value, and no condition.
_STATEMENT = re.compile(
    r"""(?x) (?!.*(?:\b(?:if|when|unless|otherwise)\b|[.;]\ )) (?=[A-Z][a-z]+\ )
    (?:(?!\ (?:is|are):?\ (?![a-z]{2}|a\ [a-z]{2})).)+ \ (?:is|are|equals):?\ (?P<value>.+)"""
)
_QUANTIFIED_RELATION = re.compile(
    rf"(?i:(?:for )?all)(?: {NUMBER_SET})+(?: [a-z],? (?:with|such that))? (?P<value>.*[<>\\].*)"
)
# A note that starts with a conjunction, or that mentions other orders, adds answers.
_NOTE = re.compile(r"(?P<value>.+) \((?! ?(?:and|or)\b|.*permut) ?[a-z]{2,}(?:[ ,']+[a-z]+)+ ?\)")
_LABELED_NUMBER = re.compile(r"(?P<value>-?[\d.,/]+) \((?P<label>[a-zA-Z][a-zA-Z'/ -]*)\)")
_VARIABLE_TUPLE = re.compile(r"\( ?[a-z](?:_\w)?(?:, ?[a-z](?:_\w)?)+ ?\)")


class ReferenceType(Enum):
    NUMBER = auto()
    # A formula, a relation or a collection.
    EXPRESSION = auto()
    YES_OR_NO = auto()
    TEXT = auto()


class Reference(NamedTuple):
    type: ReferenceType
    # An answer must equal one of them. The first is the bare value, which determines `type`.
    values: tuple[Value, ...]
    # The text that shows which words are units and which letters are variables.
    context: str


def read_reference(field: object, prompt: str) -> str:
    """Return the text to store for a row's answer: a number, text, a solution or a list of them."""
    if _INTEGER.fullmatch(text := _read_text(field)):
        return text
    reference = parse_reference(text, prompt)
    value = reference.values[0]
    if _DECIMAL_COMMA_NUMBER.fullmatch(value.expression):
        raise ValueError(f"the answer {text!r} is ambiguous; write numbers as in 1234.5")
    if not value.text:
        raise ValueError(f"the answer {field!r:.60} is empty")
    if is_placeholder(text):
        raise UnsolvableRowError(f"the answer {text!r} is a placeholder, with no value to compare")
    is_prose = reference.type is ReferenceType.TEXT and _is_prose(text, prompt)
    if len(text) > MAX_ANSWER_LENGTH or is_prose:
        error_type = ValueError if "\n" in text else UnsolvableRowError
        raise error_type(f"the answer {text!r:.60} is prose or too long, with no value to compare")
    if len(re.findall(r"(?<!\\)\{", text)) > text.count("}"):
        raise UnsolvableRowError(f"the answer {text!r:.60} has a brace that is not closed")
    is_decimal = value.literal is not None and value.literal.notation is Notation.DECIMAL
    is_bare = len(reference.values) == 1 and value.expression == value.text and not value.unit
    if value.literal and is_decimal and is_bare and value.literal.number.denominator == 1:
        return str(value.literal.number)
    return " ".join(text.split())


def is_proved_statement(reference: str, prompt: str) -> bool:
    """Whether `prompt` only asks for a proof, and has `reference` as one of its formulas."""
    if re.fullmatch(r"\([A-Z]\)", reference) and reference[1] in map_listed_choices(prompt):
        return False
    return is_proof_requested(prompt) and normalize_text(remove_label(reference)) in map(
        normalize_text, list_formulas(prompt)
    )


def is_placeholder(reference: str) -> bool:
    return _PLACEHOLDER.fullmatch(remove_label(reference[:MAX_ANSWER_LENGTH])) is not None


@lru_cache(maxsize=1024)
def parse_reference(text: str, prompt: str) -> Reference:
    context = f"{prompt}\n{' '.join(WORD.findall(text))}"
    whole = parse_value(text[:MAX_ANSWER_LENGTH], context)
    if verdict := _find_verdict(whole.text, prompt):
        return Reference(ReferenceType.YES_OR_NO, (parse_value(verdict), whole), context)
    values = (*(parse_value(each, context) for each in _list_parts(text, whole, prompt)), whole)
    if _is_ordered_list(values[0], prompt):
        values = (parse_value(f"({values[0].expression})", context)._replace(unit=values[0].unit),)
    if values[0].literal:
        return Reference(ReferenceType.NUMBER, values, context)
    is_text = WORD.search(values[0].expression)
    return Reference(ReferenceType.TEXT if is_text else ReferenceType.EXPRESSION, values, context)


def parse_verdict(text: str) -> str:
    """Return "yes" or "no" if `text` starts with that word, and does not also say the other."""
    return match[1].lower() if (match := _VERDICT.match(text)) else ""


def _find_verdict(text: str, prompt: str) -> str:
    verdict = "yes" if _AFFIRMATION.match(text) else "no" if _DENIAL.match(text) else ""
    if not (verdict := verdict or parse_verdict(text)):
        return ""
    # In "Yes, 5" and "Yes, x > y", the value is part of the answer.
    has_numbers = not set(re.findall(r"\d+", text)) <= set(re.findall(r"\d+", prompt))
    is_relation = re.search(r"[=<>]|\\[lgn]e\b", text) and len(WORD.findall(text)) < 4
    return "" if has_numbers or is_relation else verdict


def _is_prose(source: str, prompt: str) -> bool:
    """Whether `source` is long, has several sentences, or is a sentence around a number."""
    word_count = len(WORD.findall(text := remove_formatting(source)))
    is_sentence = word_count > 3 and re.fullmatch(r".* \d+\b.*\.", text)
    is_sentence = is_sentence or _STATED_COUNT.fullmatch(text)
    if _SPELLED_COUNT.fullmatch(text) and not _FIGURE_QUESTION.match(prompt):
        return True
    return bool(
        word_count > _MAX_TEXT_WORD_COUNT or is_sentence or re.search(r"[a-z]{3}\. [A-Z]", text)
    )


def _read_text(field: object) -> str:
    if isinstance(field, str) and re.fullmatch(r'(?s)\s*\[\s*".*"\s*\]\s*', field):
        field = json.loads(field)
    if isinstance(field, list) and field:
        # Several items are either spellings of one value, or all required.
        return " or ".join(filter(None, map(_read_text, field)))
    if isinstance(field, int | float | Decimal) and not isinstance(field, bool):
        if not Decimal(field).is_finite():
            raise ValueError(f"the answer is {field}; expected a finite number")
        # The last digit of a computed float, as in 0.30000000000000004, is a rounding error.
        rounded = f"{field:.15g}" if isinstance(field, float) and abs(field) < 10**14 else ""
        is_noisy = rounded and len(rounded) + 4 < len(str(field))
        return format(Decimal(rounded if is_noisy else str(field)), "f")
    if not isinstance(field, str):
        raise ValueError(f"the answer is {field!r:.60}; expected text, a number or a list of them")
    if _INTEGER.fullmatch(field):
        return field
    text = _DAMAGED_COMMAND.sub(lambda match: json.dumps(match[0] or "\f")[1:-1], field).strip()
    if answer := extract_answer(text, is_solution=True):
        return answer
    if BOX.search(text):
        raise UnsolvableRowError("the solution's last \\boxed is empty or not closed")
    if "####" in text:
        raise ValueError(f"the answer {text!r:.60} has no value after ####")
    return text


def _list_parts(source: str, whole: Value, prompt: str) -> list[str]:
    """Return the parts of a reference that are a complete answer on their own."""
    if choice := split_listed_choice(whole.text, prompt):
        return list(choice[::-1])
    # A label such as `\textbf{(C)}` needs no list of choices, which a row may lack.
    if _STYLED_LABEL.match(source) and (choice := split_label(whole.text)):
        is_one_choice = not re.search(r"^[,^_]|\([A-E]\)", choice[1])
        return list(choice[::-1]) if is_one_choice else []
    if not whole.literal and (match := _LABELED_NUMBER.fullmatch(source)):
        if re.search(rf"[+*^]{match['label']}\b|\b{match['label']} ?[+*]", prompt):
            return []
        # `107 (ft)` has a unit, and `8 (people)` names what it counts.
        if parse_value(quantity := f"{match['value']} {match['label']}", prompt).unit:
            return [quantity]
        if is_counted_noun(match["label"]):
            return [match["value"]]
    for pattern in (_STATEMENT, _QUANTIFIED_RELATION, _NOTE):
        if match := pattern.fullmatch(remove_label(source[:MAX_ANSWER_LENGTH])):
            expression = parse_value(match["value"], f"{prompt}\n{whole.text}").expression
            if not WORD.search(expression) or expression.isalpha():
                return [match["value"]]
    return []


def _is_ordered_list(value: Value, prompt: str) -> bool:
    """Whether `value` is a list without brackets, and the prompt gives it an order."""
    comma_count = value.expression.count(",")
    if value.literal or not comma_count or re.search(r"[(\[=<>]|\\\{|\\langle", value.expression):
        return False
    tuples = filter(_VARIABLE_TUPLE.fullmatch, list_formulas(prompt))
    return is_order_requested(prompt) or any(each.count(",") == comma_count for each in tuples)
