"""Parses Python source from several threads."""

import ast
import gc
import threading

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
