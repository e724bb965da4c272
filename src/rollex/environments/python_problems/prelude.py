"""The imports that LeetCode gives a program. Only those that it lacks are added.

Star imports would cost 30 ms, and would replace built-ins such as `pow`.
"""

import builtins
import functools
import importlib
import re

from rollex.environments.python_problems.names import list_unbound_globals
from rollex.environments.python_problems.syntax import PARSE_ERRORS

# If several have a name, the first provides it.
_MODULE_NAMES = (
    *("collections", "typing", "functools", "itertools", "heapq", "bisect", "math", "operator"),
    *("string", "copy", "random", "re", "datetime", "statistics", "sortedcontainers", "sys"),
    *("io", "json"),
)
_RECURSION_LIMIT = 10**6


def build_prelude(source: str) -> str:
    return f'__import__("sys").setrecursionlimit({_RECURSION_LIMIT})\n' + build_imports(source)


def build_imports(source: str) -> str:
    try:
        names = sorted(list_unbound_globals(source) - vars(builtins).keys())
    except PARSE_ERRORS:
        return ""
    owners, lines = _map_members_to_modules(), []
    for name in names:
        # `bisect` and `copy` are modules and functions.
        if name in _MODULE_NAMES and (name not in owners or re.search(rf"\b{name}\.", source)):
            lines.append(f"import {name}\n")
        elif name in owners:
            lines.append(f"from {owners[name]} import {name}\n")
    return "".join(lines)


def is_library_name(name: str) -> bool:
    return name in _map_members_to_modules() or name in ("Decimal", "Fraction")


@functools.cache
def _map_members_to_modules() -> dict[str, str]:
    owners: dict[str, str] = {}
    for module in map(importlib.import_module, _MODULE_NAMES):
        for name in getattr(module, "__all__", dir(module)):
            if not name.startswith("_") and hasattr(module, name):
                owners.setdefault(name, module.__name__)
    return owners
