"""Compares the notations whose adjacent parts are no factors, and which SymPy would multiply."""

import re
from collections.abc import Callable
from fractions import Fraction

from rollex.environments.math_problems.notation import normalize_text
from rollex.environments.math_problems.units import parse_measure

_LABEL = r"\d{1,2}|[ivx]{1,4}|[IVX]{1,4}"
_SEPARATOR = r"[ ,;]*(?:and )?"
_STATEMENTS = re.compile(rf"(?:\( ?(?:{_LABEL}) ?\){_SEPARATOR})+")
_BARE_STATEMENTS = re.compile(rf"(?:(?:{_LABEL})\b{_SEPARATOR})+")
_QUANTITY_PART = re.compile(r" ?(\d+(?:\.\d+)?) ?(\^\\circ|''|'|[a-zA-Z]+\.?)(?: and\b)?")
_PRIME = re.compile(r"\^ ?\{ ?((?:\\prime ?)+)\}|\^(\\prime)|([\u2032\u2019])|([\u2033\"])")
_CONGRUENCE = re.compile(
    r"""(?x) (?: (?P<name>[^=]+?) \ ?(?:\\equiv|≡|=)\ ? )? (?P<residue>.+?) \ ? \(? \ ?
    (?:\\[bp]?mod|\bmod(?:ulo)?|\\operatorname\ ?\{mod\})
    \ ? \{? (?P<modulus>[\w^ ]+?|.+?\}) \}?\ ?\)?"""
)


def compare_sequences(
    reference: str, answer: str, are_equal: Callable[[str, str], bool]
) -> bool | None:
    """Return None unless a text lists statements, is a compound quantity, or is a congruence."""
    if _STATEMENTS.fullmatch(reference) and (reference.count("(") > 1 or answer.count("(") > 1):
        is_list = _STATEMENTS.fullmatch(answer) or _BARE_STATEMENTS.fullmatch(answer)
        return bool(is_list) and _list_labels(reference) == _list_labels(answer)
    expected_parts, actual_parts = map(_split_quantity, (reference, answer))
    if expected_parts or actual_parts:
        return expected_parts == actual_parts
    expected, actual = (
        "mod" in each and _CONGRUENCE.fullmatch(each) for each in (reference, answer)
    )
    if not (expected and actual):
        return None
    keys = ["residue", "modulus"] + ["name"] * bool(expected["name"] and actual["name"])
    pairs = [(expected[key], actual[key]) for key in keys]
    return all(normalize_text(a) == normalize_text(b) or are_equal(a, b) for a, b in pairs)


def _list_labels(text: str) -> list[str]:
    return sorted(re.findall(rf"\b(?:{_LABEL})\b", text))


def _split_quantity(text: str) -> list[tuple[Fraction, str]]:
    r"""Return the numbers and units of `40^\circ 30'` or `3 h 20 min`, and none for other text."""
    text = _PRIME.sub(lambda m: "''" if m[4] else "'" * max(1, m[0].count("prime")), text)
    sign, parts = -1 if text.startswith("-") else 1, []
    position = int(sign < 0)
    while match := _QUANTITY_PART.match(text, position):
        unit = parse_measure(match[2].rstrip(".")) if match[2][0].isalpha() else match[2]
        parts.append((sign * Fraction(match[1]), "degree" if unit == r"^\circ" else unit))
        position = match.end()
    units = {unit for _, unit in parts}
    is_compound = position == len(text) and 1 < len(parts) == len(units) and "" not in units
    return parts if is_compound else []
