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
_ARITHMETIC = re.compile(r"[-+*/^\d]|\\(?:frac|cdot|times|sqrt)")
_REWRITES = [
    (re.compile(pattern), replacement)
    for pattern, replacement in (
        (r"\{(\d+) ?\\over ?(\d+)\}", r"{\\frac{\1}{\2}}"),
        # Only this spelling is a mixed number.
        (
            r"(?<![\d^_.])(\d+) ?(\{)?(\\frac ?\{ ?\d+ ?\} ?\{ ?\d+ ?\})(?(2)\})",
            r"{(\1+\3)}",
        ),
        # These letters form one name, and no product. An angle can be read from either end.
        (
            r"(?:\\angle|∠) ?(\{)?((?: ?[A-Z](?:_\w|_\{\w+\})?){3})(?(1) ?\})",
            lambda match: _format_name("angle", _orient_points(match[2])),
        ),
        (
            r"(?<![\w\\{])(?:II+|I[VX]|X*VI+|X+I+[VX]?|X+V)(?![\w(])",
            lambda match: (
                match[0] if _ARITHMETIC.search(match.string) else _format_name("numeral", match[0])
            ),
        ),
        # The parser reads `I` as the imaginary unit, and `\Gamma` as Euler's constant.
        (r"(?<!\\)I", r"\\iota "),
        (r"\\varnothing", r"\\emptyset"),
        (r"\\Gamma(?! ?\()", r"\\omicron "),
        # It reads `\gamma` as a function of what follows.
        (r"\\gamma(?![a-z])", r"\\text{gamma}"),
        (r"\\log_e", r"\\log_{e}"),
    )
]
# The parser reads the product `d h` as a differential, and `i` as a variable.
_DIFFERENTIAL = re.compile(r"(?<![a-zA-Z\\])([a-zA-Z]?)d ?(?=[a-zA-Z]\b)")
_IMAGINARY_UNIT = re.compile(
    r"(?<![a-zA-Z\\_])(?<!_\{)i(?![a-zA-Z_]| ?=)|(?:(?<=[-+\d)}])|(?<=[-+] ))i(?= ?=)"
)
_BOUND_VARIABLE = re.compile(r"\\(?:int|sum|prod)|\\frac\{d[^{}]*\}\{d")


class _Parser(_Latex2Sympy):  # type: ignore[misc]
    function_names: frozenset[str] = frozenset()
    _applied_name = ""

    def convert_comp(self, comp: Any) -> Any:
        """A function applies to the group after its name, before that group's exponent does."""
        name, self._applied_name = self._applied_name, ""
        value = super().convert_comp(comp)
        return sympy.Function(name)(value.doit()) if name else value

    def handle_gcd_lcm(self, f: str, args: Any) -> Any:
        """The base class takes those of polynomials, by which `gcd(m, n)` is 1."""
        if all(argument.is_number for argument in args):
            return super().handle_gcd_lcm(f, args)
        if f == "lcm" and len(args) == 2:
            return args[0] * args[1] / self.handle_gcd_lcm("gcd", args)
        return sympy.Function(f)(
            *sorted((each.doit() for each in args), key=sympy.default_sort_key)
        )

    def convert_postfix_list(self, arr: Any, i: int = 0) -> Any:
        """The base class adds the adjacent numbers of `2(3)`, and multiplies in `f(x + 1)`."""
        name, *following = (each.getText() for each in arr[i : i + 2])
        if name in self.function_names and following and following[0].startswith("("):
            self._applied_name = name
            value = self.convert_postfix(arr[i + 1])
            return value * self.convert_postfix_list(arr, i + 2) if arr[i + 2 :] else value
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


def _orient_points(text: str) -> str:
    points = re.findall(r"[A-Z][^A-Z]*", re.sub(r"[ _{}]", "", text))
    return min("".join(points), "".join(reversed(points)))


def _format_name(kind: str, name: str) -> str:
    """No later rewrite changes these digits, as it would an `I`."""
    return rf"\text{{{kind}}}_{{{int.from_bytes(name.encode())}}}"


def parse_expression(text: str, is_real: bool, function_names: frozenset[str] = frozenset()) -> Any:
    """Decimals become fractions, so that no arithmetic rounds them."""

    def format_fraction(match: re.Match[str]) -> str:
        whole, _, places = match[0].partition(".")
        return rf"{{\frac{{{int(whole + places)}}}{{1{'0' * len(places)}}}}}"

    text = re.sub(r"(\d*\.\d+|\d+) ?\\%", r"{(\1 \\cdot 0.01)}", text)
    text = re.sub(r"(?<=[\d.])E([-+]?\d+)", r" \\cdot 10^{\1}", text)
    parser = _Parser(is_real=is_real, config=_CONVERSION)
    parser.function_names = function_names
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
