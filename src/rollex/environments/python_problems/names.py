"""Decides which names an MBPP row's tests take from the program, and which they give it."""

import ast
import importlib
import symtable
from collections.abc import Collection

from rollex.environments.python_problems.contract import SUPPORTED_MODULES

CLASS_SETTER_NAME = "_set_test_classes"
_CLASS_SETTER = f"""def {CLASS_SETTER_NAME}(**classes):
    for name in classes:
        globals().setdefault(name, classes[name])
"""


def list_unbound_globals(source: str) -> set[str]:
    """Return the global names that `source` reads and never binds. A local one is another name."""
    module = symtable.symtable(source, "<tests>", "exec")
    read: set[str] = set()
    bound: set[str] = set()
    for table in (tables := [module]):
        tables += table.get_children()
        for symbol in table.get_symbols():
            if table is module or symbol.is_global():
                is_bound = symbol.is_assigned() or symbol.is_imported()
                (bound if is_bound else read).add(symbol.get_name())
    return read - bound


def find_solution_imports(solution: ast.Module, names: Collection[str]) -> dict[str, str]:
    """Map those of `names` that `solution` only imports to a statement that imports them."""
    imports = {}
    for statement in solution.body:
        if isinstance(statement, ast.Import):
            for alias in statement.names:
                imports[alias.asname or alias.name] = f"import {ast.unparse(alias)}"
        elif isinstance(statement, ast.ImportFrom) and not statement.level:
            for alias in _expand_star(statement, names):
                source = f"from {statement.module} import {ast.unparse(alias)}"
                imports[alias.asname or alias.name] = source
    nodes = list(ast.walk(solution))
    defined = {node.name for node in nodes if isinstance(node, ast.FunctionDef | ast.ClassDef)}
    defined |= {n.id for n in nodes if isinstance(n, ast.Name) and isinstance(n.ctx, ast.Store)}
    return {name: imports[name] for name in names if name in imports and name not in defined}


def share_setup(setup: ast.Module) -> tuple[str, str]:
    """Return the program's header, and the tests' statement that gives it the classes of `setup`.

    Functions and variables stay with the tests, since they may hold the expected results.
    """
    imports = [each for each in setup.body if isinstance(each, ast.Import | ast.ImportFrom)]
    header = "".join(f"{ast.unparse(statement)}\n" for statement in imports)
    class_names = {each.name for each in setup.body if isinstance(each, ast.ClassDef)}
    if not class_names:
        return header, ""
    arguments = ", ".join(f"{name}={name}" for name in sorted(class_names))
    return header + _CLASS_SETTER, f"{CLASS_SETTER_NAME}({arguments})"


def _expand_star(statement: ast.ImportFrom, names: Collection[str]) -> list[ast.alias]:
    if statement.names[0].name != "*":
        return statement.names
    if statement.module not in SUPPORTED_MODULES:
        return []
    module = importlib.import_module(str(statement.module))
    return [ast.alias(name) for name in names if name in getattr(module, "__all__", dir(module))]
