"""Finds what a row's tests do that has another effect across the sandbox's process boundary."""

import ast
from collections.abc import Sequence

# Their objects cross the boundary, and they have no state that the program would share.
_SUPPORTED_MODULES = frozenset(
    {
        *("__future__", "abc", "base64", "bisect", "calendar", "cmath", "collections", "copy"),
        *("dataclasses", "datetime", "decimal", "enum", "fractions", "functools", "hashlib"),
        *("heapq", "itertools", "json", "math", "numbers", "operator", "random", "re"),
        *("statistics", "string", "textwrap", "time", "typing", "unicodedata", "unittest"),
    }
)
_SUPPORTED_MEMBERS = ("sys.maxsize", "sys.float_info", "sys.version_info", "contextlib.suppress")
_UNSUPPORTED_MEMBERS = (
    *("dataclasses.asdict", "dataclasses.astuple", "dataclasses.fields", "dataclasses.replace"),
    *("dataclasses.is_dataclass", "decimal.getcontext", "decimal.localcontext"),
    *("decimal.setcontext", "random.getstate", "random.setstate", "unittest.main", "unittest.mock"),
)
_UNSUPPORTED_BUILTINS = ("__builtins__", "__import__", "dir", "globals", "memoryview")
_TYPE_CHECKS = ("isinstance", "issubclass", "type")


def find_unsupported_use(tests: ast.Module, prefix: ast.Module, names: Sequence[str]) -> str | None:
    """`tests` takes `names` from the program, and repeats `prefix`, which starts the program."""
    used_names = {node.id for node in ast.walk(tests) if isinstance(node, ast.Name)}
    for member in _list_imported_members(tests):
        is_supported = member.partition(".")[0] in _SUPPORTED_MODULES
        if not member.startswith(_SUPPORTED_MEMBERS) and (
            not is_supported or member.startswith(_UNSUPPORTED_MEMBERS)
        ):
            return f"use `{member}`"
    for name in used_names.intersection(_UNSUPPORTED_BUILTINS).difference(names):
        if not any(_is_bound(node, name) for node in ast.walk(tests)):
            return f"use `{name}`"
    for node in ast.walk(tests):
        if isinstance(node, ast.ClassDef) and any(_is_name(base, names) for base in node.bases):
            return f"derive `{node.name}` from a class of the program"
        if isinstance(node, ast.Await | ast.AsyncFor | ast.AsyncWith):
            return "await the program"
    for node in prefix.body:
        if isinstance(node, ast.ClassDef) and node.name in used_names.difference(names):
            has_equality = any(_is_bound(each, "__eq__") for each in node.body)
            is_checked = not used_names.isdisjoint(_TYPE_CHECKS)
            if node.bases or node.decorator_list or has_equality or is_checked:
                return f"use the prompt's class `{node.name}`"
    return None


def find_unverified_use(tests: ast.Module, names: Sequence[str]) -> str | None:
    """Find what works only for some programs, so that the row's own solution must pass."""
    if "random.seed" in _list_imported_members(tests):
        return "use `random.seed`"
    class_names = [name for name in names if name[0].isupper()]
    instance_names = {
        target.id
        for node in ast.walk(tests)
        if isinstance(node, ast.Assign) and _is_instance(node.value, class_names, [])
        for target in node.targets
        if isinstance(target, ast.Name)
    }
    for node in ast.walk(tests):
        match node:
            case ast.BinOp(left, _, right) | ast.AugAssign(left, _, right):
                pass
            case ast.Compare(left, [ast.Lt() | ast.LtE() | ast.Gt() | ast.GtE()], [right]):
                pass
            case ast.Compare(_, [ast.In() | ast.NotIn()], [right]):
                left = ast.Constant(None)
            case _:
                continue
        if len({_is_instance(each, class_names, [*instance_names]) for each in (left, right)}) > 1:
            return f"apply an operator to the program's object in `{ast.unparse(node):.60}`"
    return None


def _is_instance(node: ast.AST, class_names: Sequence[str], instance_names: Sequence[str]) -> bool:
    if isinstance(node, ast.BinOp):
        return _is_instance(node.left, class_names, instance_names)
    is_created = isinstance(node, ast.Call) and _is_name(node.func, class_names)
    return is_created or _is_name(node, instance_names)


def _is_name(node: ast.AST, names: Sequence[str]) -> bool:
    return isinstance(node, ast.Name) and node.id in names


def _is_bound(node: ast.AST, name: str) -> bool:
    match node:
        case ast.Name(bound, ast.Store()) | ast.arg(bound) | ast.FunctionDef(bound):
            return bound == name
    return False


def _list_imported_members(module: ast.Module) -> list[str]:
    """Return the full name, such as `sys.stdout`, of each use of an imported name."""
    full_names = {}
    for node in ast.walk(module):
        if isinstance(node, ast.Import):
            for alias in node.names:
                top_name = alias.name.partition(".")[0]
                full_names[alias.asname or top_name] = alias.name if alias.asname else top_name
        elif isinstance(node, ast.ImportFrom):
            for alias in node.names:
                full_names[alias.asname or alias.name] = f"{node.module}.{alias.name}"
    attributes = {
        node.value: f".{node.attr}" for node in ast.walk(module) if isinstance(node, ast.Attribute)
    }
    return [
        full_names[node.id] + attributes.get(node, "")
        for node in ast.walk(module)
        if isinstance(node, ast.Name) and node.id in full_names
    ] + ([full_names["*"]] if "*" in full_names else [])
