"""Parses Python source from several threads."""

import ast
import threading

# `ast.parse` of Python 3.11 and 3.12 keeps its recursion depth in state that all threads share. If
# a garbage collection switches threads during a call, it raises SystemError (CPython gh-106905).
_PARSER_LOCK = threading.RLock()


def parse_module(source: str) -> ast.Module:
    with _PARSER_LOCK:
        return ast.parse(source)
