"""Rewrites plain-text and Unicode notation as the LaTeX that the parser reads."""

import re
import unicodedata

FUNCTION_NAME = "ln|log|exp|(?:arc)?(?:sin|cos|tan|cot|csc)h?|sec"
_GROUPED_DIGITS = re.compile(r"(?<![\w.^,])[1-9]\d{0,2}(?:,\d{3})+(?!\d|,\d)")
_TRIGONOMETRIC_FUNCTION = re.compile(r"(?<![a-z])(?:sin|cos|tan|cot|sec|csc)(?![a-z]| ?\^\{-1)")
_BARE_ANGLE = re.compile(r"((?:sin|cos|tan|cot|sec|csc) *[({]? ?-?\d+)(?= ?[)}]? ?=)")
_DEGREES = re.compile(r"(?<![\d.^])(\d+(?:\.\d+)?) ?\^\\circ")
_SUPERSCRIPTS = str.maketrans("⁻⁰¹²³⁴⁵⁶⁷⁸⁹", "-0123456789")
_TEX_ARGUMENT = r"(?:\{([^{}]*)\}|(\w|\\[a-z]+\b(?!\{)))"
_REWRITES = [
    (re.compile(pattern), replacement)
    for pattern, replacement in (
        (r"(?<=\d) ?x ?(?=\.?\d[^a-wyzA-Z]*=)", r"\\cdot "),
        (r"^C_\{?(\d+)\}?\^\{?(\d+)\}?(?= ?=)", r"\\binom{\1}{\2}"),
        (r"(?<![\w.^/])(\d+) (\d+)/(\d+)(?![\d.])", r"\1\\frac{\2}{\3}"),
        (r"(?<![\\a-zA-Z])log(\d+)(?=\()", r"log_{\1}"),
        (
            rf"(?<![\\a-zA-Z])(?<!name\{{)([xt]?)({FUNCTION_NAME})(?=[ (|_^²\d\u03b1-\u03c9]|x\b)",
            r"\1\\\2 ",
        ),
        # The parser would extend the argument over the division.
        (rf"(\\(?:{FUNCTION_NAME})) +(\d+|[a-z])(?= / )", r"\1(\2)"),
        (r"^\[\[([^\[\]]+(?:\], ?\[[^\[\]]+)+)\]\]$", lambda match: _format_matrix(match[1])),
        # With the space, a factor is outside the denominator.
        (
            rf"(?<![\w.^/])(\d+)/(\d+) (?=[a-zA-Z]\b|[(√]|\\?sqrt|\\pi|\\(?:{FUNCTION_NAME}))",
            r"\\frac{\1}{\2}",
        ),
        # TeX needs no braces around an argument of one token.
        (rf"(\\[dt]?(?:frac|binom)) ?{_TEX_ARGUMENT} {_TEX_ARGUMENT}(?!\d)", r"\1{\2\3}{\4\5}"),
        (r"(?<![\\a-zA-Z])sqrt ?(?=\d|\([^()]*\))", "√"),
        (r"√ ?(?:(\d+(?:\.\d+)?|[a-zA-Z])|\(([^()]*)\))", r"\\sqrt{\1\2}"),
        (
            r"(?<![\u0370-\u03ff])[\u03b1-\u03c9](?![\u0370-\u03ff])|π",
            lambda match: _format_greek_letter(match[0]),
        ),
        (r"∞|(?<![\\\w])inf(?:inity)?\b", r"\\infty "),
        (r"(?<![\\a-zA-Z])abs\(([^()|]*)\)", r"|\1|"),
        (r"\u2044", "/"),
        (r"\uff0c", ", "),
        ("∈", r"\\in "),
        # A set of real numbers is its inequality, if that has no other variable.
        (
            r"^\\?\{ ?([a-z]) ?(?:\\in +(?:\\mathbb ?\{R\}|R|\u211d) ?)?(?:\||:|\\mid\b|\\middle\|)"
            r"(?=.*(?<![\\a-z])\1(?![a-z]))(?=.*(?:[<>≤≥≠]|\\[lgn][et]))"
            r"((?:\\[a-z]+(?![a-z])|\b(?:or|and)\b|\1|[^a-zA-Z\\])+)\\?\}$",
            r"\2",
        ),
        ("∅", r"\\emptyset "),
        (r"(?<=[)\]]) ?U ?(?=[(\[])", r"\\cup "),
        (r"[\u00d7·⋅]", r"\\cdot "),
        ("⁻?[⁰¹²³⁴-⁹]+", lambda match: f"^{{{match[0].translate(_SUPERSCRIPTS)}}}"),
        (r" ?\*\* ?", "^"),
        (r"\^(-(?:\d+(?![\d.a-zA-Z])|[a-zA-Z]\b(?!\^)))", r"^{\1}"),
        (r"(?<=\d) x (?=10\^)|(?<=\d)x(?=10\^)", r"\\cdot "),
        (r"(?<=\^)(\d) (?=\d)", r"\1 \\cdot "),
        (r"\\langle|⟨", "("),
        (r"\\rangle|⟩", ")"),
        # SymPy takes the complex principal root.
        (r"\\sqrt\[(\d*[13579])\]\{ ?- ?([\d.]+) ?\}", r"(-\\sqrt[\1]{\2})"),
        # The parser drops the transposition of anything but a matrix, and every prime.
        (r"(?<=[a-zA-Z\d])\^(?:T|\\top\b|\{ ?(?:T|\\top) ?\})", "^{(T)}"),
        (r"\^\\prime|\^\{ ?\\prime ?\}|\u2032", "'"),
        (r"\^\{ ?\\prime ?\\prime ?\}|\u2033", "''"),
        (
            r"(?<!_)([a-zA-Z])('+)",
            lambda match: match[1] + "_{" + r"\prime" * len(match[2]) + "}",
        ),
    )
]


def rewrite_as_latex(text: str) -> str:
    def join_digit_groups(match: re.Match[str]) -> str:
        """In brackets, or beside other commas without a space, `1,250` is two items."""
        before = text[: match.start()]
        depth = len(re.findall(r"[(\[]|\\\{", before)) - len(re.findall(r"[)\]]|\\\}", before))
        is_list = depth > 0 or re.search(r",\S", _GROUPED_DIGITS.sub("", text))
        return match[0] if is_list and ",0" not in match[0] else match[0].replace(",", "")

    text = _GROUPED_DIGITS.sub(join_digit_groups, text)
    for pattern, replacement in _REWRITES:
        text = pattern.sub(replacement, text)
    if _TRIGONOMETRIC_FUNCTION.search(text):
        text = _DEGREES.sub(r"(\\frac{\1\\pi}{180})", text)
    return text


def add_degree_signs(text: str) -> str:
    """Read each integer angle before an equals sign in degrees."""
    return _BARE_ANGLE.sub(r"\1^\\circ", text)


def _format_matrix(rows: str) -> str:
    body = r" \\ ".join(row.replace(",", " &") for row in re.split(r"\], ?\[", rows))
    return rf"\begin{{pmatrix}} {body} \end{{pmatrix}}"


def _format_greek_letter(letter: str) -> str:
    return "\\" + unicodedata.name(letter).split()[-1].lower().replace("lamda", "lambda") + " "
