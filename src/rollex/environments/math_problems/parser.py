"""Parses LaTeX with Math-Verify's parser, and corrects the notations that it misreads."""

import re
from typing import Any

import sympy
from latex2sympy2_extended import NormalizationConfig, normalize_latex
from latex2sympy2_extended.latex2sympy2 import ConversionConfig, _Latex2Sympy

DECIMAL = re.compile(r"\d*\.\d+")

# Its removal of units would also turn `2ab` into 2.
_NORMALIZATION = NormalizationConfig(units=False, malformed_operators=True, boxed="none")
_CONVERSION = ConversionConfig(lowercase_symbols=False)
_REWRITES = [
    (re.compile(pattern), replacement)
    for pattern, replacement in (
        (r"\{(\d+) ?\\over ?(\d+)\}", r"{\\frac{\1}{\2}}"),
        # Only this spelling is a mixed number.
        (
            r"(?<![\d^_.])(\d+) ?(\{)?(\\frac ?\{ ?\d+ ?\} ?\{ ?\d+ ?\})(?(2)\})",
            r"{(\1+\3)}",
        ),
        # The parser reads `I` as the imaginary unit, and `\Gamma` as Euler's constant.
        (r"(?<!\\)I", r"\\iota "),
        (r"\\varnothing", r"\\emptyset"),
        (r"\\Gamma(?! ?\()", r"\\omicron "),
    )
]
# The parser reads the product `d h` as a differential, and `i` as a variable.
_DIFFERENTIAL = re.compile(r"(?<![a-zA-Z\\])([a-zA-Z]?)d ?(?=[a-zA-Z]\b)")
_IMAGINARY_UNIT = re.compile(
    r"(?<![a-zA-Z\\_])(?<!_\{)i(?![a-zA-Z_]| ?=)|(?:(?<=[-+\d)}])|(?<=[-+] ))i(?= ?=)"
)
_BOUND_VARIABLE = re.compile(r"\\(?:int|sum|prod)|\\frac\{d[^{}]*\}\{d")


class _Parser(_Latex2Sympy):  # type: ignore[misc]
    """The base class adds an integer and a rational that are adjacent, also in `2(3)`."""

    def convert_postfix_list(self, arr: Any, i: int = 0) -> Any:
        factor = super().convert_postfix_list(arr, i)
        is_rational = i > 0 and isinstance(factor, sympy.Rational)
        return sympy.Mul(1, factor, evaluate=False) if is_rational else factor


def normalize_expression(text: str) -> str:
    text = normalize_latex(text, _NORMALIZATION)
    for pattern, replacement in _REWRITES:
        text = pattern.sub(replacement, text)
    if _BOUND_VARIABLE.search(text):
        return text
    return _DIFFERENTIAL.sub(r"\1{d}", _IMAGINARY_UNIT.sub("I", text))


def parse_expression(text: str, is_real: bool) -> Any:
    """Decimals become fractions, so that no arithmetic rounds them."""

    def format_fraction(match: re.Match[str]) -> str:
        whole, _, places = match[0].partition(".")
        return rf"{{\frac{{{int(whole + places)}}}{{1{'0' * len(places)}}}}}"

    text = re.sub(r"(\d*\.\d+|\d+) ?\\%", r"{(\1 \\cdot 0.01)}", text)
    text = re.sub(r"(?<=[\d.])E([-+]?\d+)", r" \\cdot 10^{\1}", text)
    parser = _Parser(is_real=is_real, config=_CONVERSION)
    return parser.parse(DECIMAL.sub(format_fraction, _expand_signs(text)))


def _expand_signs(text: str) -> str:
    r"""Give each item with one `\pm` twice. The parser does so only outside brackets."""
    if r"\pm" not in text:
        return text
    if text.startswith(r"\{") and text.endswith(r"\}") and text.count(r"\{") == 1:
        return rf"\{{{_expand_signs(text[2:-2])}\}}"
    items, depth = [""], 0
    for character in text:
        depth += (character in "([{") - (character in ")]}")
        if character == "," and not depth:
            items.append("")
        else:
            items[-1] += character
    for index, item in enumerate(items):
        before, sign, after = item.partition(r"\pm")
        is_nested = sum(map(before.count, "([{")) > sum(map(before.count, ")]}"))
        if sign and is_nested and not re.search(r"\\(?:pm|mp)", after):
            items[index] = f"{before}+{after},{before}-{after}"
    return ",".join(items)
