"""Parses Python source, from several threads, and finds its names."""

import ast
import gc
import threading
from collections.abc import Sequence

Definition = ast.FunctionDef | ast.ClassDef
PARSE_ERRORS = (SyntaxError, ValueError, RecursionError, MemoryError)

_PARSER_LOCK = threading.Lock()


def parse_module(source: str) -> ast.Module:
    """Like `ast.parse`, which on Python 3.11 is not reentrant (CPython gh-106905).

    A garbage collection inside it can switch threads, or run a finalizer that formats a traceback.
    If either parses too, it raises SystemError.
    """
    with _PARSER_LOCK:
        was_enabled = gc.isenabled()
        gc.disable()
        try:
            return ast.parse(source)
        finally:
            if was_enabled:
                gc.enable()


def list_statements(block: str) -> list[tuple[ast.stmt, str]]:
    """Return the top-level statements with their source, or none if `block` is not Python."""
    try:
        return [
            (statement, f"{ast.unparse(statement)}\n") for statement in parse_module(block).body
        ]
    except PARSE_ERRORS:
        return []


def has_bare_return(node: ast.AST) -> bool:
    """Whether `node` has a `return` outside a function, which parses but does not compile."""
    if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.expr):
        return False
    return isinstance(node, ast.Return) or any(map(has_bare_return, ast.iter_child_nodes(node)))


def list_free_names(module: ast.Module) -> set[str]:
    """Return the names that `module` reads and never binds."""
    read: set[str] = set()
    bound: set[str] = set()
    for node in ast.walk(module):
        if isinstance(node, ast.Name):
            (read if isinstance(node.ctx, ast.Load) else bound).add(node.id)
        elif isinstance(node, ast.alias):
            bound.add(node.asname or node.name.partition(".")[0])
        elif isinstance(node, ast.arg):
            bound.add(node.arg)
        elif isinstance(node, Definition | ast.ExceptHandler) and node.name:
            bound.add(node.name)
    return read - bound


def list_names(statements: Sequence[ast.AST]) -> set[str]:
    nodes = (node for statement in statements for node in ast.walk(statement))
    return {node.id for node in nodes if isinstance(node, ast.Name)}
