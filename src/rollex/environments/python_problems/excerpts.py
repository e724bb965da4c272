"""Recognizes a function that an explanation quotes in part, as opposed to a revision of it."""

import ast
import re
from collections.abc import Sequence

from rollex.environments.python_problems.syntax import PARSE_ERRORS, parse_module

# A compound statement's header, if no line of code below it has a larger indentation.
_EMPTY_SUITE = re.compile(
    r"(?m)^(?P<header>(?P<indent> *)\w[^#\n]*:) *(?:#.*)?$"
    r"(?!(?:\n *(?:#.*)?$)*\n(?P=indent) +[^#\s])"
)


def list_excerpted_names(blocks: Sequence[str], prefix: str) -> list[set[str]]:
    """Return, for each block, the functions that it has only as a stub or an excerpt."""
    originals: dict[str, list[str]] = {}
    excerpted_names = []
    for block in blocks:
        names = set()
        source = prefix + block if re.match(r"\n* ", block) else block
        for function, lines in _list_functions(source):
            if _is_excerpt(function, lines, originals.get(function.name, [])):
                names.add(function.name)
            else:
                names.discard(function.name)
                originals[function.name] = lines
        excerpted_names.append(names)
    return excerpted_names


def _list_functions(source: str) -> list[tuple[ast.FunctionDef, list[str]]]:
    """Return the top-level functions, each with the lines of its body."""
    for text in (source, _EMPTY_SUITE.sub(r"\g<header> ...", source)):
        try:
            functions = [
                each for each in parse_module(text).body if isinstance(each, ast.FunctionDef)
            ]
            return [(function, _list_body_lines(function)) for function in functions]
        except PARSE_ERRORS:
            continue
    return []


def _list_body_lines(function: ast.FunctionDef) -> list[str]:
    """Return normalized lines, without comments and the docstring."""
    statements = function.body[ast.get_docstring(function) is not None :]
    return [line for statement in statements for line in ast.unparse(statement).splitlines()]


def _is_excerpt(function: ast.FunctionDef, lines: list[str], original_lines: list[str]) -> bool:
    """An excerpt adds no line, and has an ellipsis or stops before the original's last `return`."""
    code_lines = [line for line in lines if line.strip() not in ("...", "pass")]
    remaining_lines = iter(original_lines)
    if not all(line in remaining_lines for line in code_lines):
        return False
    if not code_lines or (lines != original_lines and "..." in map(str.strip, lines)):
        return True
    omits_return = any(line.lstrip().startswith("return ") for line in remaining_lines)
    return omits_return and not _has_final_return(function.body)


def _has_final_return(statements: Sequence[ast.stmt]) -> bool:
    match statements[-1:]:
        case [ast.If(body=body, orelse=alternative)]:
            return _has_final_return(body) and _has_final_return(alternative)
        case [ast.Try(body=body) | ast.With(body=body)]:
            return _has_final_return(body)
        case [ast.Return() | ast.Raise() | ast.While(test=ast.Constant())]:
            return True
    return False
