"""Compares an answer with a reference: numbers exactly, words as text, and all else by SymPy."""

import contextlib
import os
import re
import threading
from fractions import Fraction

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.math_problems import notation, prompts, references
from rollex.environments.math_problems.latex import add_degree_signs, rewrite_as_latex
from rollex.environments.math_problems.notation import WORD, Notation, normalize_text, parse_literal
from rollex.environments.math_problems.references import ReferenceType, parse_reference
from rollex.environments.math_problems.sequences import compare_sequences
from rollex.environments.math_problems.units import SCALES, are_units_compatible
from rollex.environments.math_problems.values import VARIABLE, Value, parse_value

_COMPARISON_TIMEOUT_S = 5
# The parser adds adjacent numbers, ignores a base, divides a time of day, and expands a large
# exponent in a call that its timeout cannot interrupt.
_NOT_LATEX = re.compile(r"(?<![\^_])\d \d|\d_|\d:\d\d|\dE[-+]?\d{4}")
# The parser reads these as a product or a remainder: a labeled choice, the minutes after degrees,
# a modulus, and a cross product.
_NOT_ARITHMETIC = re.compile(
    r"(?m)^\( ?[A-Z] ?\) ?[\d\\]|\^\\circ ?\d|\\pmod|\\equiv.*mod|\\vec ?\{?\w+\}? ?\\times ?\\vec"
)
# A prompt may contain a number that is too large to evaluate.
_HUGE_NUMBER = re.compile(r"\^\{[^{}]*[\^!]|\^\{?\d{6}|\d{6}!|!\)?!|\}\)?!")
# It has enough places to be a rounded value.
_LONG_DECIMAL = re.compile(r"-?\d*\.\d{5,}[1-9]0*")
_EVENT = re.compile(r"P\([A-Z](?:[<>=]|\\[lg]e)-?\d+\)")
_CHOICE = re.compile(r"\( ?([A-Za-z]) ?\)|([A-Za-z])\)?")
_EQUALS = re.compile(r"(?<![<>!])=|\\approx")
_RELATION = re.compile(r"[<>≠∈]|!=|\\(?:[lgn]e|[lg]t|in)(?![a-z])")
_OR = re.compile(r",? or | \( ?or (?=[^()]*\)$)")
_ITEM_NAME = re.compile(r"(?<![^ ,])([a-zA-Z])(?:_\{?\d+\}?)? ?= ?")
_NAMED_ITEM = re.compile(
    r"""(?x) (?P<name> (?:[a-zA-Z]|\\[a-zA-Z]+) (?:_\{?[0-9]{1,9}\}?|\(-?[0-9]{1,9}\))?
    | (?:\\angle\ )?[A-Z]{1,4} ) \ ?=\ ? (?P<value>.+)"""
)
_NAMED_TUPLES = re.compile(r"\( ?([a-zA-Z](?: ?, ?[a-zA-Z])+) ?\) ?(?:=|\\in\b).*")
_TUPLE = re.compile(r"\(((?:[^()]|\([^()]*\))*)\)")
_ELLIPSIS = re.compile(r", ?(?:\\[lc]?dots|…|\.*) ?$")
_POWER = re.compile(r"-?(\d+) ?(?:\^(?:\d|\{ ?-?\d+ ?\})|!)")
_ARITHMETIC = re.compile(r"[\d)}] ?(?:[-+*^]|\\(?:cdot|times|div))[ ({]*\d|\d!|sqrt|binom")
_BRACKETED_SUM = re.compile(
    r"(?<![a-z]{2})(?<!ln )(?<!log |sin |cos |tan |exp )\([^()]*[\w}] ?[-+][^()]*\)(?! ?/)"
)
_SYMBOL = re.compile(r"\d+(?:\.\d+)?|\\[a-zA-Z]+|[-a-zA-Z^!|/(]")
# A factor of 1, a sign of multiplication, or a parenthesis that LaTeX would not need.
_NO_SYMBOL = re.compile(
    r"(?<![\d.])1(?![\d.])|\\cdot|\\times|(?<=[/^])\(|(?<=[a-z]{2}) *\(|\((?=[^()]*\) ?/|\d+\))"
)


def compare_answer(
    reference: str, answer: str, prompt: str, *, use_math_verify: bool, has_notation: bool = True
) -> Score:
    """`has_notation` is false if `reference` may be another notation of the row's number."""
    comparison = _Comparison(reference, prompt, use_math_verify, has_notation)
    try:
        is_correct = comparison.is_correct(answer)
    except TimeoutError:
        return Score(0.0, ScoreStatus.TIMEOUT, is_reproducible=False)
    return Score(float(is_correct), is_reproducible=not comparison.has_used_sympy)


class _Comparison:
    def __init__(self, text: str, prompt: str, use_math_verify: bool, has_notation: bool) -> None:
        self._text, self._prompt, self._reference = text, prompt, parse_reference(text, prompt)
        self._use_math_verify, self._has_notation = use_math_verify, has_notation
        self.has_used_sympy = False

    @property
    def _formulas(self) -> tuple[str, ...]:
        return prompts.list_formulas(self._prompt)

    def is_correct(self, answer: str) -> bool:
        actual, values = self._parse(answer), self._reference.values
        if "=" not in self._text and (text := _reorder_tuples(answer, self._prompt)):
            actual = self._parse(text)
        if self._reference.type is ReferenceType.YES_OR_NO:
            texts = values[1].text, re.sub("^There (?:is|are) ", "", values[1].text)
            is_same_text = normalize_text(actual.text) in map(normalize_text, texts)
            return is_same_text or references.parse_verdict(actual.text) == values[0].text
        if choice := prompts.split_listed_choice(actual.text, self._prompt):
            is_label = re.fullmatch(r"\(?[A-Z]\)?", values[0].text)
            actual = self._parse(choice[0] if is_label else choice[1])
        if (
            values[0].text.startswith("(")
            and "(" not in self._text[:2]
            and prompts.is_order_requested(self._prompt)
        ):
            text = _format_sequence(actual.text, self._prompt)
            actual = actual if text == actual.text and actual.unit else self._parse(text)
        # Beside a choice's value, a lower-case letter is a variable and no label.
        if len(values) == 3 and re.fullmatch("[a-z]", actual.text):
            values = values[:1]
        if any(self._matches(each, actual) for each in values):
            return True
        spellings = self._split_spellings(values[0])
        return any(self._matches(each, actual) for each in spellings) and all(
            self._is_same_value(spellings[0], each) or self._is_rounding(spellings[0], each)
            for each in spellings[1:]
        )

    def _is_given(self, text: str) -> bool:
        return normalize_text(text) in map(normalize_text, self._formulas)

    def _is_rounding(self, exact: Value, decimal: Value) -> bool:
        chain = f"{exact.expression} = {decimal.expression}"
        is_constant = _is_decimal(decimal) and not VARIABLE.search(exact.expression)
        return is_constant and self._are_equal(decimal.expression, chain)

    def _parse(self, text: str) -> Value:
        return parse_value(text, self._reference.context)

    def _split_spellings(self, expected: Value) -> list[Value]:
        """Return the items of a reference such as `1/2 or 0.5`, if they may have one value."""
        texts = _split_alternatives(expected.text)
        if len(sides := _EQUALS.split(expected.expression)) > 1 and len(texts) == 1:
            # A side that the prompt contains is the question.
            items = [self._parse(each) for each in sides if not self._is_given(each)]
            items = [item._replace(unit=expected.unit) for item in items]
            return [] if VARIABLE.search(expected.expression) else items
        items = [self._parse(text) for text in texts]
        are_alike = len(items) > 1 and len({item.name for item in items} - {""}) < 2
        return sorted(items, key=_is_decimal) if are_alike else []

    def _matches(self, expected: Value, actual: Value) -> bool:
        """A list matches one value only if each of its items does."""
        if self._matches_item(expected, actual):
            return True
        texts = [item for each in _split_alternatives(actual.text) for item in each.split(", ")]
        items = [self._parse(text) for text in texts]
        if len(set(texts)) < 2 or len({item.name for item in items} - {""}) > 1:
            return False
        return all(
            are_units_compatible(items[0].unit, item.unit) and self._matches_item(expected, item)
            for item in items
        )

    def _matches_item(self, expected: Value, actual: Value) -> bool:
        if not are_units_compatible(expected.unit, actual.unit):
            return False
        if expected.domain and actual.domain and expected.domain != actual.domain:
            return False
        if normalize_text(expected.text) == normalize_text(actual.text):
            return True
        has_one_name = not (expected.name and actual.name) or expected.name == actual.name
        is_same = compare_sequences(_remove_name(expected), _remove_name(actual), self._are_equal)
        if is_same is not None:
            return is_same and has_one_name
        if _EVENT.fullmatch(name := normalize_text(actual.name)):
            events = set(filter(_EVENT.fullmatch, map(normalize_text, self._formulas)))
            if events and name not in events:
                return False
        is_scalar = not (_EQUALS.search(expected.expression) or _RELATION.search(expected.text))
        is_chain = _EQUALS.search(actual.expression) is not None
        if has_one_name and is_scalar and not is_chain:
            return self._is_result(expected, actual)
        is_list = re.search(r",|;|\band\b|\bor\b", re.sub(r"\([^()]*\)", "", actual.expression))
        if is_scalar and not is_list and (not expected.name or expected.name == actual.name):
            return self._matches_chain(expected, actual)
        texts = [_remove_unit(each) if each.unit else each.text for each in (expected, actual)]
        if not self._are_equal(*texts):
            return False
        # `f(x) = 2x` has the form of `2x`.
        if not _EQUALS.search(actual.text) and not re.search(",|\\bor\\b|\\band\\b", expected.text):
            return self._has_required_form(self._parse(_EQUALS.split(texts[0])[-1]), actual)
        return not self._is_rewritten_question(*texts)

    def _matches_chain(self, expected: Value, actual: Value) -> bool:
        """Of equal sides, the last is the result. So is an exact side before a rounded last one."""
        sides = [self._parse(text) for text in _EQUALS.split(actual.expression)]
        sides[-1] = last = sides[-1]._replace(unit=sides[-1].unit or actual.unit)
        constants = [side for side in sides if not VARIABLE.search(side.expression)]
        exact = [side for side in constants if not _is_decimal(side)] if _is_decimal(last) else []
        if exact and self._is_result(expected, exact[-1]):
            if "\\approx" in actual.expression:
                return True
        elif not self._is_result(expected, last) or self._is_given(actual.text):
            return False
        # A rounded side counts only against a reference that may be rounded too.
        elif exact and expected.literal and expected.literal.notation is Notation.FRACTION:
            angle = self._parse(add_degree_signs(f"{exact[-1].text}=")[:-1])
            if not any(self._is_same_value(expected, each) for each in (exact[-1], angle)):
                return False
        chain = _EQUALS.sub("=", actual.expression)
        # `15/60 x 100 = 25%` and `sin 30 = 1/2` omit a sign.
        readings = dict.fromkeys((chain, add_degree_signs(chain), chain.removesuffix(r"\%")))
        return any(self._are_equal(each.rpartition("=")[2], each) for each in readings)

    def _is_result(self, expected: Value, actual: Value) -> bool:
        if normalize_text(expected.expression) == normalize_text(actual.expression):
            return self._is_same_value(expected, actual)
        exact = None if _LONG_DECIMAL.fullmatch(expected.expression) else expected.literal
        if exact and not _is_evaluated(exact.number, actual, self._prompt):
            return False
        return self._is_same_value(expected, actual) and self._has_required_form(expected, actual)

    def _is_same_value(self, expected: Value, actual: Value) -> bool:
        return self._is_same_choice(expected, actual) or any(
            normalize_text(first) == normalize_text(second) or self._are_equal(first, second)
            for first, second in self._list_readings(expected, actual)
        )

    def _list_readings(self, expected: Value, actual: Value) -> list[tuple[str, str]]:
        """Return pairs of expressions. The values are the same if one pair is equal."""
        readings = [(expected.expression, actual.expression)]
        if expected.is_percentage and not actual.is_percentage:
            readings.append((_divide_by_100(expected), actual.expression))
        elif actual.is_percentage and not expected.is_percentage:
            # Against a proportion, `0.5%` is only 0.005.
            if not expected.literal or abs(expected.literal.number) <= 1:
                readings = readings if prompts.is_percentage_requested(self._prompt) else []
            readings.append((expected.expression, _divide_by_100(actual)))
        # Against a fraction, `5:12` is a ratio and no time of day.
        elif re.fullmatch(r"\d+:[1-9]\d+", actual.text) and re.search("/|frac", expected.text):
            readings.append((expected.expression, actual.text.replace(":", "/")))
        # The `m` of `3 m` is a variable if the other side is an expression in it.
        elif expected.unit and not actual.unit and VARIABLE.search(actual.expression):
            readings.append((expected.text, actual.expression))
        elif actual.unit and not expected.unit and VARIABLE.search(expected.expression):
            readings.append((expected.expression, actual.text))
        # `7 dozen` is also 7 if the prompt asks "How many dozen" or for a number "in dozens".
        for word in SCALES:
            request = rf"(?i)\b(?:many {word}|(?:in|of) {word}s)"
            if word in expected.text + actual.text and re.search(request, self._prompt):
                texts = (re.sub(rf" ?{word}s?( of)?", "", each.text) for each in (expected, actual))
                first, second = (self._parse(text).expression for text in texts)
                readings.append((first, second))
        return readings

    def _is_same_choice(self, expected: Value, actual: Value) -> bool:
        """A letter in parentheses or in text mode labels a choice, and has no case."""
        matches = [_CHOICE.fullmatch(each.expression) for each in (expected, actual)]
        letters = [match[1] or match[2] for match in matches if match]
        if "(" in self._text or "\\text" in self._text:
            letters = [letter.lower() for letter in letters]
        return len(letters) == 2 and letters[0] == letters[1]

    def _has_required_form(self, expected: Value, actual: Value) -> bool:
        """If the prompt contains the reference's value in another form, the form is the task."""
        if self._is_same_choice(expected, actual):
            return True
        if actual.literal is None or actual.literal.notation is Notation.UNREDUCED_FRACTION:
            return not self._is_rewritten_question(expected.expression, actual.expression)
        form = actual.literal, actual.is_percentage
        if form == (expected.literal, expected.is_percentage) or not self._has_notation:
            return True
        given = map(self._parse, self._formulas)
        return all((each.literal, each.is_percentage) != form for each in given)

    def _is_rewritten_question(self, reference: str, answer: str) -> bool:
        is_collection = re.search("[,&]", reference) is not None
        if is_collection and _ARITHMETIC.search(answer) and not _ARITHMETIC.search(reference):
            return True
        have_factors = [bool(_BRACKETED_SUM.search(each)) for each in (reference, answer)]
        form = prompts.find_requested_form(self._prompt)
        if form and have_factors == [form == "factor", form == "expand"]:
            return True
        symbols = _list_symbols(reference)
        if _list_symbols(answer) == symbols:
            return False
        has_equation = _EQUALS.search(reference) is not None
        has_same_factors = _have_same_factors(reference, answer)
        for formula in self._formulas:
            question = formula if has_equation else _EQUALS.split(formula)[-1]
            if _RELATION.search(question) or _HUGE_NUMBER.search(question):
                continue
            is_other_form = _list_symbols(question) != symbols
            if has_same_factors and not _have_same_factors(reference, question):
                continue
            is_alike = has_equation == (_EQUALS.search(question) is not None)
            # After a timeout, the formula is not the answer, whose evaluation has ended in time.
            with contextlib.suppress(TimeoutError):
                if is_other_form and is_alike and self._are_equal(reference, question):
                    return True
        return False

    def _are_equal(self, reference: str, answer: str) -> bool:
        expected, actual = parse_literal(reference.strip()), parse_literal(answer.strip())
        if expected and actual:
            are_decimals = {each.notation is Notation.DECIMAL for each in (expected, actual)}
            has_long_decimal = any(map(_LONG_DECIMAL.fullmatch, (reference, answer)))
            if expected.number == actual.number or len(are_decimals) == 1 or not has_long_decimal:
                return expected.number == actual.number
        texts = [_format_expression(each) for each in (reference, answer)]
        if not self._use_math_verify or not _are_parsable(texts[0], texts[1], self._text):
            return False
        # Importing SymPy takes a second, and numeric literals never need it.
        from rollex.environments.math_problems.expressions import compare_expressions

        # The timeout is a POSIX signal. Elsewhere, only the runner's own timeout applies.
        has_alarm = os.name == "posix" and threading.current_thread() is threading.main_thread()
        self.has_used_sympy = True
        first, second = map(_split_ratio, texts)
        timeout_s = _COMPARISON_TIMEOUT_S if has_alarm else None
        is_alike = len(first) == len(second)
        return is_alike and compare_expressions(first, second, timeout_s, self._prompt)


def _reorder_tuples(answer: str, prompt: str) -> str | None:
    """Return `(x, y) = (2, 1)` for `(y, x) = (1, 2)` if the prompt has that other order."""
    if not (match := _NAMED_TUPLES.fullmatch(notation.remove_formatting(answer))):
        return None
    names = re.split(" ?, ?", match[1])
    if (order := prompts.find_tuple_order(names, prompt)) is None or order == names:
        return None

    def reorder_items(group: re.Match[str]) -> str:
        if len(items := group[1].split(",")) != len(names):
            return group[0]
        return f"({', '.join(items[names.index(name)].strip() for name in order)})"

    return _TUPLE.sub(reorder_items, match[0])


def _format_sequence(text: str, prompt: str) -> str:
    r"""Write `x = 1 or x = 3` and `\{1, 3\}` as a list in that order, and named items by name."""
    text = re.sub(r"^\\\{(.*)\\\}$", r"\1", re.sub(r",? (?:or|and) ", ", ", text))
    if prompts.are_terms_requested(prompt):
        text = _ELLIPSIS.sub("", text)
    # `2 < 3` lists its sides in increasing order.
    if (sign := prompts.find_order_sign(prompt)) and "," not in text and "=" not in text:
        text = text.replace(sign, ",")
    items = [_NAMED_ITEM.fullmatch(item.strip()) for item in text.split(",")]
    values = {re.sub("[{}]", "", item["name"]): item["value"] for item in items if item}
    if len(values) == len(items) > 1 and (names := prompts.sort_names([*values], prompt)):
        return ", ".join(values[name] for name in names)
    return _ITEM_NAME.sub("", text) if len(set(_ITEM_NAME.findall(text))) == 1 else text


def _split_alternatives(text: str) -> list[str]:
    items = _OR.split(text)
    return [*items[:-1], items[-1][:-1]] if re.search(r"\( ?or [^()]*\)$", text) else items


def _is_evaluated(number: Fraction, actual: Value, prompt: str) -> bool:
    """Whether `actual` has a form that may answer the numeric reference `number`."""
    text = rewrite_as_latex(actual.expression.replace(":", "/")).strip()
    if literal := actual.literal or parse_literal(text):
        return literal.notation is not Notation.UNREDUCED_FRACTION or number.denominator > 1
    return bool((power := _POWER.fullmatch(text)) and power[1] not in re.findall(r"\d+", prompt))


def _is_decimal(value: Value) -> bool:
    pattern = r"-?[\d.]+" if value.is_percentage else r"-?\d*\.\d+"
    return re.fullmatch(pattern, value.expression) is not None


def _remove_name(value: Value) -> str:
    return _EQUALS.split(value.text, maxsplit=1)[-1].strip() if value.name else value.text


def _remove_unit(value: Value) -> str:
    return f"{value.name} = {value.expression}" if value.name else value.expression


def _divide_by_100(value: Value) -> str:
    fraction = rf"\frac{{{value.expression}}}{{100}}"
    return str(value.literal.number / 100) if value.literal else fraction


def _format_expression(text: str) -> str:
    literal = parse_literal(text.strip())
    if literal and not re.fullmatch(r" ?-?\d*\.\d+|.*frac.*", text):
        return str(literal.number)
    return rewrite_as_latex(notation.expand_repeating_decimals(text))


def _list_symbols(text: str) -> list[list[str]]:
    r"""Return the symbols of each side of `text`. `\frac{1}{2}x` and `x/2` have the same ones."""
    text = rewrite_as_latex(re.sub(r"\\frac ?(\d) ?(\d)", r"\\frac{\1}{\2}", text))
    text = _NO_SYMBOL.sub(" ", re.sub(r"\\frac|\\over\b", "/", text))
    return sorted(sorted(_SYMBOL.findall(side)) for side in _EQUALS.split(text))


def _have_same_factors(reference: str, answer: str) -> bool:
    """Whether two products differ only in their order and signs, as `2(1-x)` and `-2(x-1)` do."""
    factors = []
    for text in (reference, answer):
        rest = _BRACKETED_SUM.sub(" ", text).strip().removeprefix("-")
        if re.search(r"[-+=,]", rest):
            return False
        texts = [rest, *_BRACKETED_SUM.findall(text)]
        factors.append(sorted(_list_symbols(re.sub(r"(?<![\^{])-", " ", each)) for each in texts))
    return factors[0] == factors[1] and len(factors[0]) > 1


def _split_ratio(text: str) -> list[str]:
    """The parser divides at each colon, which is right only for two terms."""
    return text.split(":") if re.search(r":[^,=]*:", text) else [text]


def _are_parsable(reference: str, answer: str, source: str) -> bool:
    """The parser reads letters as a product, so it equates anagrams."""
    if any(
        pattern.search(f"{reference}\n{answer}") for pattern in (WORD, _NOT_LATEX, _NOT_ARITHMETIC)
    ):
        return False
    is_text = "\\text" in source or (reference.isupper() and len(reference) > 2)
    if is_text and all(re.fullmatch("[a-zA-Z]{2,}", each) for each in (reference, answer)):
        return False
    # The parser ignores a degree sign, and a multiple of pi without one is in radians.
    have_degrees = {"\\circ" in each.rpartition("=")[2] for each in (reference, answer)}
    return "\\pi" not in reference or len(have_degrees) == 1
