"""Compares two answers: numbers exactly, words as text, and all else as LaTeX expressions."""

import os
import re
import threading
from fractions import Fraction

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.math_boxes import MAX_ANSWER_LENGTH
from rollex.environments.math_notation import (
    LONG_DECIMAL,
    PERCENT,
    Answer,
    list_reference_words,
    parse_answer,
    remove_requested_scale,
)
from rollex.environments.math_prompts import (
    is_proportion_requested,
    is_rounding_requested,
    is_tuple_requested,
    list_given_equations,
    list_requested_texts,
    split_labeled_choice,
    split_labeled_reference,
)
from rollex.environments.math_spellings import FUNCTION_NAME, rewrite_as_latex
from rollex.environments.math_units import has_conflicting_measures, has_qualifier

_MATH_VERIFY_TIMEOUT_S = 5
# The parser equates anagrams, adds adjacent numbers, ignores a base, divides a time of day, and
# expands a large exponent in a call that its timeout cannot interrupt.
_NOT_LATEX = re.compile(
    r"(?<![\\a-zA-Z])(?!(?:and|sqrt|sin|cos|tan|log|exp|infinity|.?matrix|array)\b)"
    r"(?=[a-zA-Z]+[aeiou])[a-zA-Z]{3,}|(?<![\^_])\d \d|\d_|\d:\d\d|\dE[-+]?\d{4}"
)
_INSIGNIFICANT_SPACE = re.compile(r"(?<![\d,]) | (?!\d)")
_SUBSCRIPT_BRACES = re.compile(r"(?<=\d_)\{ ?(\w+) ?\}|(?<=[_^])\{(\w)\}(?!\d)")
# Other letters are variables, whose case matters.
_ENGLISH_WORD = re.compile(
    r"\b(?:(?=\w*(?i:[aeiouy]))[A-Z]?[a-z]{2,}|[A-Z]+[AEIOUY][A-Z]*)(?<=\w{3})\b"
)
_CHOICE = re.compile(r"\(([A-Za-z])\)|([A-Za-z])\)?")
# The name of a quantity, a segment or a function's value at a number, which the parser may reject.
_ASSIGNMENT = re.compile(
    r"""(?: [a-zA-Z](?:_\w|_\{\ ?\\?\w+\})?(?:\ ?:\ ?[a-zA-Z])* | [A-Z]{2,4} | [a-zA-Z][a-z]{3,}
    | (?P<phrase> [a-zA-Z][a-z]{2,} (?:'s)? (?:\ [a-zA-Z][a-z]+){1,5} )
    | (?:[a-zA-Z](?:\^\{-1\}|'+)?\ ?\(\ ?)+ -?[\d.]+ (?:\ ?\))+ ) \ ?=\ ?(?=[^=]+$)
    # A probability, a moment, a function of variables, or an extremum.
    | (?: (?:[PE]|\\?Pr|Var|\\mathbb\ ?\{[PE]\}) \ ?[(\[] (?!(?:[\W\d]+|[a-z])\)) [^()\[\]]+ [)\]]
    | \\?(?:det|gcd|lcm|max|min|rank) \ ?\( [a-zA-Z] (?:,\ ?[a-zA-Z])* \)
    | [a-zA-Z]_\{\ ?\\?(?:max|min)\} ) \ ?=\ ?""",
    re.VERBOSE,
)
_APPROXIMATION = re.compile(r"(?:\\approx|≈) ?(-?[\d.]+)$")
# With fewer digits, a wrong value often rounds to an exact reference.
_MIN_SIGNIFICANT_DIGITS = 4
_ALTERNATIVE_SEPARATOR = re.compile(r",? or |, |\\text\{ ?or ?\}")
_LETTERS = re.compile(r"[a-zA-Z]{2,}")
_FRACTION = re.compile(r"-?\d*\\frac[-\d{}]+")
# A number, a fraction, a power or scientific notation, with no other operation.
_EVALUATED_NUMBER = re.compile(
    r"(?:[\d.,{}^/:%]|(?<![\d)}])[-+(]|\)(?!\d)|(?:\\cdot|\\times|[*x])10\^|\+0i$"
    r"|(?<=\d)[eE]|\\(?:[cdt]?frac|overline|over|bar|dot|circ|%))+"
)
_RELATION_SPELLINGS = {"≤": "<=", "≥": ">=", r"\le": "<=", r"\ge": ">="}
_EVENT = re.compile(r"P\(([A-Z])([<>]?=|[<>≤≥]|\\[lg]e)(-?\d+)\)")


def compare_answers(
    reference: str, answer: str, *, use_math_verify: bool, problem_text: str = ""
) -> Score:
    """A unit counts only if both sides have one."""
    is_reproducible = True
    parts = split_labeled_reference(reference, problem_text)
    # Beside a value, a lower-case letter is a variable and no label.
    is_variable = re.fullmatch("[a-z]", parse_answer(answer).value) is not None
    for form in (*parts[is_variable:], reference):
        score = _compare_forms(form, answer, use_math_verify, problem_text)
        is_reproducible = is_reproducible and score.is_reproducible
        if score.value or score.status is not ScoreStatus.SCORED:
            break
    return Score(score.value, score.status, is_reproducible)


def _compare_forms(reference: str, answer: str, use_math_verify: bool, problem_text: str) -> Score:
    context = f"{problem_text}\n{list_reference_words(reference)}"
    if is_tuple_requested(problem_text) and _is_bare_list(reference):
        reference = f"({reference})"
    if choice := split_labeled_choice(answer, problem_text):
        label, value = choice
        answer = label if re.fullmatch(r"\(?[A-Z]\)?", parse_answer(reference).text) else value
    score = _compare_texts(reference, answer, context, use_math_verify)
    unscaled = [remove_requested_scale(text, problem_text) for text in (reference, answer)]
    if score == Score(0.0) and unscaled != [reference, answer]:
        return _compare_texts(unscaled[0], unscaled[1], context, use_math_verify)
    if not score.value and score.status is ScoreStatus.SCORED:
        for spelling in _list_spellings(answer, context):
            partial_score = _compare_texts(reference, spelling, context, use_math_verify)
            is_reproducible = score.is_reproducible and partial_score.is_reproducible
            score = Score(partial_score.value, partial_score.status, is_reproducible)
            if not score.value:
                break
    return score


def _is_bare_list(reference: str) -> bool:
    parsed = parse_answer(reference)
    has_brackets = re.search(r"(?:[(\[]|\\\{|\\langle)[^)\]]*,", parsed.value)
    return "," in parsed.value and parsed.number is None and not has_brackets


def _list_spellings(answer: str, context: str) -> list[str]:
    """Return the items of `answer` if they may be spellings of one value, as in `1/2 or 0.5`."""
    items = [text.strip() for text in _ALTERNATIVE_SEPARATOR.split(answer)]
    if answer.count("=") > 1 or len(set(items)) < 2:
        return []
    units = {parse_answer(item, context).unit for item in items} - {"", PERCENT}
    return items if len(units) < 2 else []


def _compare_texts(reference: str, answer: str, context: str, use_math_verify: bool) -> Score:
    expected, actual = parse_answer(reference, context), parse_answer(answer, context)
    if expected.unit and actual.unit and expected.unit != actual.unit:
        return Score(0.0)
    if has_conflicting_measures(reference, answer):
        return Score(0.0)
    actual = _resolve_percentage(expected, actual, context)
    if _is_same_answer(expected, actual) or _is_same_choice(reference, expected, actual):
        return Score(1.0)
    are_numbers = expected.number is not None and actual.number is not None
    if not use_math_verify or (are_numbers and not _may_be_rounded(expected, actual)):
        return Score(0.0)
    assignment = _ASSIGNMENT.match(actual.value)
    if assignment and "=" not in expected.value and not has_qualifier(assignment["phrase"] or ""):
        if _is_other_probability(assignment[0], context):
            return Score(0.0, is_reproducible=False)
        right_side = parse_answer(actual.value[assignment.end() :], context)
        actual = right_side._replace(unit=actual.unit, text=actual.text[assignment.end() :])
        if _is_same_answer(expected, actual):
            return Score(1.0)
    if _is_copied_question(expected, actual, context):
        return Score(0.0)
    if _are_letter_sequences(expected.value, actual.value, reference + answer):
        return Score(0.0)
    score = Score(0.0)
    for expected_text, actual_text in _list_readings(expected, actual, context):
        if (score := _compare_expressions(expected_text, actual_text, context)).value:
            break
    if score.value and _is_unevaluated(expected, actual, context):
        return Score(0.0, is_reproducible=False)
    return score


def _is_unevaluated(expected: Answer, actual: Answer, context: str) -> bool:
    """Whether the prompt's only task is to evaluate an expression, and `actual` has not done so."""
    exact_part, *approximations = re.split(r"\\approx|≈", actual.value)
    if any(_is_same_answer(expected, parse_answer(text)) for text in approximations):
        return False
    sides = re.split(r"=|,? or |, ", exact_part)
    reference = _strip_grouping(expected.value)
    for question in _parse_questions(list_requested_texts(context)):
        formula = _strip_grouping(question.value)
        if question.number is not None or "=" in formula or sorted(formula) == sorted(reference):
            continue
        new_sides = [side for side in sides if not _is_bracketed_copy(side, question, expected)]
        if expected.number is None and not _FRACTION.fullmatch(_normalize_formula(expected.value)):
            is_evaluated = not all(_contains_formula(side, question.value) for side in new_sides)
        else:
            is_evaluated = actual.number is not None or any(
                _EVALUATED_NUMBER.fullmatch(rewrite_as_latex(side).replace(" ", ""))
                for side in new_sides
            )
        if not is_evaluated and _compare_expressions(expected.value, question.value, "").value:
            return True
    return False


def _is_bracketed_copy(text: str, question: Answer, expected: Answer) -> bool:
    """Whether `text` only adds brackets to a question whose symbols are not the reference's."""
    formula = _strip_brackets(question.value)
    return (
        _strip_brackets(text) == formula
        and text.count("(") >= question.value.count("(")
        and sorted(formula) != sorted(_strip_brackets(expected.value))
    )


def _strip_brackets(text: str) -> str:
    formula = _normalize_formula(rewrite_as_latex(text)).replace("}{", "/")
    return re.sub(r"\\frac(?=\{)|[(){} *]", "", formula)


def _contains_formula(text: str, formula: str) -> bool:
    text, formula = (_normalize_formula(rewrite_as_latex(each)) for each in (text, formula))
    return re.search(rf"(?<!\d){re.escape(formula)}(?!\d)", text) is not None


def _parse_questions(texts: list[str]) -> list[Answer]:
    return [parse_answer(text) for text in texts if len(text) <= MAX_ANSWER_LENGTH]


def _is_copied_question(expected: Answer, actual: Answer, context: str) -> bool:
    """A question that only reorders the reference's terms is its own answer."""
    reference, answer = _strip_grouping(expected.value), _strip_grouping(actual.value)
    questions = list_requested_texts(context)
    if "=" in answer and "=" not in reference:
        questions += list_given_equations(context)
    return sorted(answer) != sorted(reference) and any(
        answer == _strip_grouping(question.value) for question in _parse_questions(questions)
    )


def _is_other_probability(name: str, context: str) -> bool:
    """Whether the prompt requests probabilities such as `P(X = 2)`, and `name` is another one."""
    event, *requested = map(_parse_event, [name.rstrip("= "), *list_requested_texts(context)])
    return bool(event) and any(requested) and event not in requested


def _parse_event(text: str) -> str:
    """Return the condition of `P(X <= 2)` in one spelling, or "" for any other kind of name."""
    match = _EVENT.fullmatch(_normalize_formula(text))
    return "".join(_RELATION_SPELLINGS.get(part, part) for part in match.groups()) if match else ""


def _strip_grouping(text: str) -> str:
    r"""Return one text for spellings such as `sin(60°)` and `\sin 60^\circ`."""
    formula = _normalize_formula(rewrite_as_latex(text))
    formula = re.sub(
        r"(?<!\d)\\frac(?:\{([^{}]*)\}|(\d))(?:\{([^{}]*)\}|(\d))", r"\1\2/\3\4", formula
    )
    return re.sub(
        r"[{} ]", "", re.sub(rf"(\\(?:{FUNCTION_NAME})(?:_\d)?)\(+([^()]*)\)+", r"\1\2", formula)
    )


def _normalize_formula(text: str) -> str:
    return _normalize_text(re.sub(r"(?<=\\)[dt](?=frac|binom)|(?<=\\[lgn]e)q", "", text))


def _may_be_rounded(*numbers: Answer) -> bool:
    """Whether one of two plain numbers is a long decimal, and the other a fraction."""
    return any(LONG_DECIMAL.fullmatch(each.value) for each in numbers) and any(
        "/" in each.value for each in numbers
    )


def _resolve_percentage(expected: Answer, actual: Answer, context: str) -> Answer:
    r"""Against a proportion, `0.5\%` is only 0.005. A reference above 1 is a percentage itself."""
    is_bare_proportion = not expected.unit and abs(expected.number or Fraction()) <= 1
    if actual.unit != PERCENT or not is_bare_proportion or not is_proportion_requested(context):
        return actual
    if actual.number is not None:
        return parse_answer(str(actual.number / 100))
    if approximation := _APPROXIMATION.search(actual.value):
        return parse_answer(actual.value[: approximation.start()])
    left_side, equals, value = actual.value.rpartition("=")
    return parse_answer(rf"{left_side}{equals}\frac{{{value}}}{{100}}")


def _is_same_answer(expected: Answer, actual: Answer) -> bool:
    if expected.number is not None and actual.number is not None:
        ratios = expected.number * _get_factor(expected), actual.number * _get_factor(actual)
        return expected.number == actual.number or ratios[0] == ratios[1]
    return any(
        _normalize_text(expected_text) == _normalize_text(actual_text)
        for expected_text, actual_text in (
            (expected.value, actual.value),
            (expected.text, actual.text),
        )
    )


def _is_same_choice(reference: str, expected: Answer, actual: Answer) -> bool:
    """A letter in parentheses or in text mode labels a choice, and has no case."""
    matches = [_CHOICE.fullmatch(answer.value) for answer in (expected, actual)]
    letters = [match[1] or match[2] for match in matches if match]
    if "(" in reference or "\\text" in reference:
        letters = [letter.lower() for letter in letters]
    return len(letters) == 2 and letters[0] == letters[1]


def _are_letter_sequences(expected: str, actual: str, source: str) -> bool:
    """Whether both are letters whose order matters, unlike in a product."""
    is_text = "\\text" in source or (expected.isupper() and len(expected) > 2)
    return is_text and all(map(_LETTERS.fullmatch, (expected, actual)))


def _get_factor(answer: Answer) -> Fraction:
    return Fraction(1, 100 if answer.unit == PERCENT else 1)


def _normalize_text(text: str) -> str:
    is_word = _ENGLISH_WORD.search(text) or text.lower() == "no" or not text.isascii()
    text = _SUBSCRIPT_BRACES.sub(r"\1\2", _INSIGNIFICANT_SPACE.sub("", text))
    return text.casefold() if is_word and text.isalpha() and len(text) > 1 else text


def _list_readings(expected: Answer, actual: Answer, context: str) -> list[tuple[str, str]]:
    """Return pairs of expressions. The answer is correct if one pair is equal."""
    expected_value, actual_value = _format_value(expected), _format_value(actual)
    readings = [(expected_value, actual_value)]
    if PERCENT == expected.unit != actual.unit:
        readings.append((rf"\frac{{{expected_value}}}{{100}}", actual_value))
    elif PERCENT == actual.unit != expected.unit:
        readings.append((expected_value, rf"\frac{{{actual_value}}}{{100}}"))
    # Against a fraction, `5:12` is a ratio and no time of day.
    elif re.fullmatch(r"\d+:[1-9]\d+", actual.text) and re.search("/|frac", expected_value):
        readings.append((expected_value, actual.text.replace(":", "/")))
    # The `m` of `3 m` is a variable if the other side is an expression in it.
    elif expected.unit and not actual.unit and actual.number is None:
        readings.append((expected.text, actual_value))
    elif actual.unit and not expected.unit and expected.number is None:
        readings.append((expected_value, actual.text))
    approximation = _APPROXIMATION.search(actual_value)
    # The sides of `1/4 = 25\%` are equal only with the percent sign.
    if actual.unit == PERCENT and ("=" in actual_value or approximation):
        readings.append((f"({expected_value})/100", actual_value + PERCENT))
        if not expected.unit:
            readings.append((expected_value, actual_value + PERCENT))
    if expected.number is not None and approximation:
        digit_count = len(approximation[1].replace(".", "").strip("-0"))
        if digit_count >= _MIN_SIGNIFICANT_DIGITS or is_rounding_requested(context):
            readings.append((expected_value, _APPROXIMATION.sub(r"= \1", actual_value)))
    return readings


def _format_value(answer: Answer) -> str:
    if answer.number is None or re.fullmatch(r"-?\d*\.\d+", answer.value):
        return answer.value
    return str(answer.number)


def _split_ratio(text: str) -> list[str]:
    """The parser divides at each colon, which is right only for two terms."""
    return text.split(":") if re.search(r":[^,=]*:", text) else [text]


def _compare_expressions(reference: str, answer: str, problem_text: str) -> Score:
    reference, answer = rewrite_as_latex(reference), rewrite_as_latex(answer)
    references, answers = _split_ratio(reference), _split_ratio(answer)
    if len(references) != len(answers) or _NOT_LATEX.search(f"{reference}\n{answer}"):
        return Score(0.0)
    # The parser ignores a degree sign, and a multiple of pi without one is in radians.
    if "\\pi" in reference and ("\\circ" in reference.rpartition("=")[2]) != (
        "\\circ" in answer.rpartition("=")[2]
    ):
        return Score(0.0)
    # Importing SymPy takes a second, and plain numbers never need it.
    from rollex.environments.math_expressions import compare_expressions

    # The timeout is a POSIX signal. Elsewhere, only the runner's own timeout applies.
    has_alarm = os.name == "posix" and threading.current_thread() is threading.main_thread()
    timeout_s = _MATH_VERIFY_TIMEOUT_S if has_alarm else None
    return compare_expressions(references, answers, timeout_s, problem_text)
