"""Finds the program in a completion."""

import ast
import builtins
import keyword
import re
import textwrap
from collections.abc import Sequence

from rollex.environments.problem_files import (
    normalize_line_breaks,
)
from rollex.environments.python_problems.excerpts import list_excerpted_names
from rollex.environments.python_problems.syntax import (
    PARSE_ERRORS,
    Definition,
    list_free_names,
    list_statements,
    parse_module,
)

# An opening fence is indented, or follows text and names a language. The closing one is optional.
# A fence with another indentation does not close the block inside a triple-quoted string.
_CODE_BLOCK = re.compile(
    r"""(?: ^(?P<indent>[\ \t]*)```[^\n`]* | ```\w+\ * ) \n
    (?P<code> (?:
        (?P<quotes>"{3}|'{3}) (?: (?!\n(?(indent)(?P=indent))```) . )*? (?P=quotes)
        | \#[^\n]* | "[^"\n]*" | '[^'\n]*' | .
    )*? ) (?: ^[\ \t]*``` | \Z )""",
    re.DOTALL | re.MULTILINE | re.VERBOSE,
)
_TILDE_BLOCK = re.compile(r"^~~~(\w*\n)(.*?)^~~~$", re.DOTALL | re.MULTILINE)
_LEADING_FENCE = re.compile(r"^[ \t]*```|```\w+ *$", re.MULTILINE)
# A closing fence on the last line of code.
_TRAILING_FENCE = re.compile(r"(?<=[^\s`])``` *$", re.MULTILINE)
_FUNCTION_BODY = re.compile(r"\n* (?:.*\n)*?[^#\n]*\breturn\b")
# Bounds the time for a completion that repeats itself.
_MAX_SCRIPT_COUNT = 50
_INPUT_NAMES = frozenset({"input", "stdin", "__stdin__", "fileinput"})
_OUTPUT_NAMES = frozenset({"print", "stdout", "__stdout__", "write", "writelines", "pprint"})
_FILE_FUNCTIONS = ("open", "fdopen", "read", "FileIO", "mmap")
_INPUT_PATH = re.compile(r"/dev/stdin|/(?:dev|proc/self)/fd/0")
# A completion keeps the stop string that ended it.
_STOP_KEYWORD = re.compile(
    rf"(?<=\n)(?:{'|'.join(keyword.kwlist)}|async def|if __name__|@|print\() *\Z"
)


def extract_code(completion: str, names: Sequence[str], prefix: str = "") -> str:
    """Return the last fenced block that is a solution, or else the last block, or else all.

    A solution defines one of `names`, unlike an example of its use. If no block does and the code
    continues a `prefix`, it is a function's body. A quotation of either is none.
    """
    text = _STOP_KEYWORD.sub("", normalize_line_breaks(completion))
    if "```" in text and list_statements(prefix + text):
        # Every fence is in a string or a comment.
        return text
    text = _normalize_fences(text)
    name = "|".join(map(re.escape, names))
    pattern = rf"(?m)^(?:def|class) +({name})\b|^({name}) *= *lambda\b"
    # An unpaired fence after code closes a block that the prompt was taken to have opened.
    before, _, after = f"{text}\n".partition("\n```\n")
    is_solution = re.search(pattern, before) or (prefix and _FUNCTION_BODY.match(before))
    if is_solution and len(_LEADING_FENCE.findall(text)) % 2 and list_statements(prefix + before):
        text = f"```\n{text}"
    blocks = _list_blocks(text)
    if not prefix and not any(re.search(pattern, block) for block in blocks):
        # The code can be indented further than its fence, as after the marker of a list item.
        blocks = [block if list_statements(block) else textwrap.dedent(block) for block in blocks]
    excerpted_names = list_excerpted_names(blocks, prefix)
    originals = [
        index
        for index, block in enumerate(blocks)
        if not any(block != other and block.strip() in other for other in blocks[:index])
        or list_statements(block)
    ]
    solutions = [
        index
        for index in originals
        if set(map("".join, re.findall(pattern, blocks[index]))) - excerpted_names[index]
    ]
    if prefix and not solutions:
        solutions = [index for index in originals if _FUNCTION_BODY.match(blocks[index])]
    if not solutions and "```" not in before + after and re.match(r"\n*( |def |class )", before):
        return before
    if not solutions:
        return str([text, *blocks][-1])
    return _add_definitions(blocks, solutions[-1], excerpted_names, names, prefix)


def extract_script(completion: str) -> str:
    """Return the last Python block that reads input and writes output, or else that does either.

    Other blocks are examples of input and output, or quote a part of the script.
    """
    text = normalize_line_breaks(completion)
    if list_statements(text):
        return text
    text = _normalize_fences(text)
    # The first fence may close a block that the prompt was taken to have opened.
    blocks = [text.partition("\n```")[0], *_list_blocks(text)]
    scripts = [block for block in map(textwrap.dedent, blocks) if list_statements(block)]
    ranks = [_count_used_streams(parse_module(each)) for each in scripts]
    if not (best_rank := max(ranks, default=0)):
        return extract_code(completion, [])
    best = [script for script, rank in zip(scripts, ranks, strict=True) if rank == best_rank]
    del best[:-_MAX_SCRIPT_COUNT]
    while _is_quotation(best[-1], best[:-1]):
        best.pop()
    return best[-1]


def _count_used_streams(module: ast.Module) -> int:
    """Count standard input and output. A comment, a string or a variable's name uses neither."""
    names: set[str] = set()
    variables, mentions = set[str](), set[ast.AST]()
    for node in ast.walk(module):
        match node:
            case ast.Expr(value) | ast.AnnAssign(annotation=value):
                mentions.add(value)
            case ast.Call(ast.Name(name) | ast.Attribute(attr=name), arguments):
                is_input = name in _FILE_FUNCTIONS and arguments and _is_zero(arguments[0])
                names.add("stdin" if is_input else f"{name}()")
            case ast.Name(name, ast.Store()) | ast.arg(name):
                variables.add(name)
            case ast.Name(name, ast.Load()) | ast.Attribute(_, name, ast.Load()):
                names.update([name] if node not in mentions else [])
            case ast.alias(name):
                names.add(name)
            case ast.Constant(str(text)) if _INPUT_PATH.fullmatch(text):
                names.add("stdin")
    used = {name.removesuffix("()") for name in names - (variables & {"input", "print", "write"})}
    return bool(used & _INPUT_NAMES) + bool(used & _OUTPUT_NAMES)


def _is_zero(node: ast.expr) -> bool:
    return isinstance(node, ast.Constant) and node.value == 0


def _is_quotation(block: str, earlier_blocks: Sequence[str]) -> bool:
    """A part of an earlier block that runs by itself is a correction, and no quotation."""
    text, *earlier_texts = (" ".join(each.split()) for each in (block, *earlier_blocks))
    if not any(text in other and text != other for other in earlier_texts):
        return False
    module = parse_module(block)
    is_complete = list_free_names(module) <= vars(builtins).keys()
    is_complete &= _count_used_streams(module) == 2
    return not is_complete or isinstance(module.body[-1], Definition)


def _normalize_fences(text: str) -> str:
    if "```" not in text:
        text = _TILDE_BLOCK.sub(r"```\1\2```", text)
    return _TRAILING_FENCE.sub("\n```", text) if len(_LEADING_FENCE.findall(text)) % 2 else text


def _list_blocks(text: str) -> list[str]:
    return [
        re.sub(f"(?m)^{indent}", "", code) if indent else code
        for indent, code, _ in _CODE_BLOCK.findall(text)
    ]


def _add_definitions(
    blocks: Sequence[str],
    code_index: int,
    excerpted_names: Sequence[set[str]],
    names: Sequence[str],
    prefix: str,
) -> str:
    """Return `blocks[code_index]` with the imports and definitions that it or the tests lack."""
    code = blocks[code_index]
    try:
        module = parse_module(code)
    except PARSE_ERRORS:
        return code
    own_statements = [*module.body, *(statement for statement, _ in list_statements(prefix))]
    bound = {name for statement in own_statements for name in _list_bound_names(statement)}
    needed = (list_free_names(module) | set(names)) - bound
    earlier: list[tuple[ast.stmt, str]] = []
    later: list[tuple[ast.stmt, str]] = []
    for index, block in enumerate(blocks):
        for statement, source in list_statements(block) if index != code_index else []:
            # An example may use the name of a built-in for a variable, as in `sum = 1 + 2`.
            may_be_example = index > code_index or isinstance(statement, ast.Assign | ast.AnnAssign)
            ignored_names = excerpted_names[index].union(vars(builtins) if may_be_example else ())
            if _list_bound_names(statement).isdisjoint(ignored_names):
                (earlier if index < code_index else later).append((statement, source))
    # A definition before the code takes precedence.
    statements = later + earlier
    indexes: set[int] = set()
    while needed:
        bound.add(name := needed.pop())
        candidates = [i for i, each in enumerate(statements) if name in _list_bound_names(each[0])]
        if candidates:
            indexes.add(candidates[-1])
            needed |= list_free_names(ast.Module([statements[candidates[-1]][0]], [])) - bound
    header, footer = "", ""
    for index in sorted(indexes):
        statement, source = statements[index]
        if index >= len(later) or isinstance(statement, ast.Import | ast.ImportFrom):
            header += source
        else:
            footer += source
    return header + code + footer


def _list_bound_names(statement: ast.stmt) -> set[str]:
    if isinstance(statement, Definition):
        return {statement.name}
    if isinstance(statement, ast.Import | ast.ImportFrom):
        return {alias.asname or alias.name.partition(".")[0] for alias in statement.names}
    if isinstance(statement, ast.Assign | ast.AnnAssign):
        nodes = (node for node in ast.walk(statement) if isinstance(node, ast.Name))
        return {node.id for node in nodes if isinstance(node.ctx, ast.Store)}
    return set()
