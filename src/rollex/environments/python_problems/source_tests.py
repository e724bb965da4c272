"""Reads tests that are Python source: a pytest module, or LeetCode's `check(Solution().name)`."""

import ast
import re

from rollex.environments.problem_files import UnsolvableRowError
from rollex.environments.python_problems.prelude import build_imports
from rollex.environments.python_problems.reference import Reference, hoist_future_imports
from rollex.environments.python_problems.rows import bind_tests, parse_source
from rollex.environments.python_problems.syntax import (
    Definition,
    list_free_names,
    list_names,
    list_statements,
)

_MODULE_NAME = "solution"
_DEFERRED_NAME = re.compile(r"test|check$|\w*Test")
# They would observe the tests' process, or need files.
_UNSUPPORTED_FIXTURE = re.compile(r"cap(?:sys|fd|log)|monkeypatch|mocker|tmp_?(?:path|dir)|request")
# LeetCodeDataset's tests use these without defining them. The classes belong to the tests, since
# a program's own would receive the expected values.
_NODE_HELPERS = """
class ListNode:
    def __init__(self, val=0, next=None):
        self.val, self.next = val, next
class TreeNode:
    def __init__(self, val=0, left=None, right=None):
        self.val, self.left, self.right = val, left, right
def list_node(values):
    head = None
    for value in reversed(values):
        head = ListNode(value, head)
    return head
def tree_node(values):
    nodes = [None if value is None else TreeNode(value) for value in values]
    children = iter(nodes[1:])
    for node in filter(None, nodes):
        node.left, node.right = next(children, None), next(children, None)
    return nodes[0] if nodes else None
def is_same_list(p, q):
    while p and q and p.val == q.val:
        p, q = p.next, q.next
    return not p and not q
def is_same_tree(p, q):
    if not p or not q:
        return not p and not q
    return p.val == q.val and is_same_tree(p.left, q.left) and is_same_tree(p.right, q.right)
"""
_DEFINITIONS = {"pytest": "import pytest\n", "__file__": "__file__ = 'test_solution.py'\n"}
_NODE_HELPER_NAMES = ("list_node", "tree_node", "is_same_list", "is_same_tree")


def find_entry_point(prompt: str, tests: str) -> str | None:
    """Return the prompt's last function if the row is HumanEval's, without its `entry_point`."""
    if not re.search(r"(?m)^def check\(", tests) or re.search(r"(?m)^check\(", tests):
        return None
    nodes = [statement for statement, _ in list_statements(prompt)]
    return next((node.name for node in reversed(nodes) if isinstance(node, ast.FunctionDef)), None)


def join_sources(sources: list[str]) -> str:
    """Join the sources of a row's fields, so that none replaces a definition of another."""
    if len(sources) < 2:
        return "".join(sources)
    modules = [list_statements(source) for source in sources]
    bindings = [
        {name: text for statement, text in module for name in _list_defined_names(statement)}
        for module in modules
    ]
    # The statements of a script have run before the next source rebinds their names.
    if not any(_has_deferred_tests([statement for statement, _ in each]) for each in modules):
        return "\n".join(sources)
    parts, earlier = [], dict[str, str]()
    for index, (source, names) in enumerate(zip(sources, bindings, strict=True)):
        for name in [name for name, text in names.items() if earlier.get(name, text) != text]:
            if not re.match(
                rf"(?ms)(?!.*fixture)(?:@.*)?^(?:def test|class (?:Test|{name}\(.*Case))",
                names[name],
            ):
                raise UnsolvableRowError(f"two fields with tests define `{name}` differently")
            source = re.sub(rf"(?<![.\w]){name}(?= ?[(:)])", f"{name}_{index}_", source)
        parts.append(source)
        earlier = names | earlier
    return "\n".join(parts)


def _has_deferred_tests(statements: list[ast.stmt]) -> bool:
    """Whether `statements` define a test or a `check` that they do not run themselves."""
    nodes = [node for statement in statements for node in ast.walk(statement)]
    read_names = {n.id for n in nodes if isinstance(n, ast.Name) and isinstance(n.ctx, ast.Load)}
    script = [each for each in statements if not isinstance(each, Definition)]
    calls = {ast.unparse(each) for each in script if isinstance(each, ast.Expr)}

    def is_deferred(statement: ast.stmt) -> bool:
        names = set(filter(_DEFERRED_NAME.match, _list_defined_names(statement)))
        match statement:
            case ast.ClassDef(body=body):
                methods = [each.name for each in body if isinstance(each, ast.FunctionDef)]
                return bool(names) or any(name.startswith("test") for name in methods)
            case ast.FunctionDef(name="check"):
                return "check" not in list_names(script)
            case ast.FunctionDef(name=name):
                return bool(names) and f"{name}()" not in calls
            case ast.Assign(value=ast.Lambda() | ast.Call() | ast.Name()):
                return not names <= read_names
        return False

    return any(map(is_deferred, statements))


def _list_defined_names(statement: ast.stmt) -> list[str]:
    if isinstance(statement, Definition):
        return [statement.name]
    return sorted(list_names(statement.targets)) if isinstance(statement, ast.Assign) else []


def read_source_tests(source: str, solution: str) -> Reference:
    module = parse_source("the tests", source)
    remover = _ImportRemover()
    module = remover.visit(module)
    has_test_runner = _has_tests(module)
    if has_test_runner:
        # The runner replaces `pytest.main()` and `unittest.main()`.
        module.body = [each for each in module.body if not _is_main_guard(each)]
    for node in ast.walk(module):
        if (
            isinstance(node, ast.arg)
            and _UNSUPPORTED_FIXTURE.fullmatch(node.arg)
            and has_test_runner
        ):
            raise UnsolvableRowError(f"the tests use the fixture `{node.arg}` of pytest")
    free_names = list_free_names(module)
    tests = ast.unparse(module)
    if is_leetcode := "Solution" in free_names:
        tests = build_imports(tests) + tests
    tests = "".join(line for name, line in _DEFINITIONS.items() if name in free_names) + tests
    setup = [] if free_names.isdisjoint(_NODE_HELPER_NAMES) else [_NODE_HELPERS]
    # An imported name is the program's even if a built-in or a module has it.
    definitions = "".join(f"\ndef {name}(): ..." for name in remover.names)
    try:
        reference = bind_tests(setup, [tests], solution + definitions)
    except ValueError as error:
        raise UnsolvableRowError(str(error)) from error
    reference.tests = hoist_future_imports(reference.tests)
    reference.has_solution = bool(solution)
    reference.has_prelude, reference.has_test_runner = is_leetcode, has_test_runner
    return reference


class _ImportRemover(ast.NodeTransformer):
    """Makes what the tests import from `solution` global names, which come from the program."""

    def __init__(self) -> None:
        self.names: list[str] = []
        self._module_aliases: set[str] = set()

    def visit_ImportFrom(self, node: ast.ImportFrom) -> ast.AST:
        if node.module != _MODULE_NAME:
            return node
        self.names += [alias.name for alias in node.names if alias.name != "*"]
        lines = [f"{alias.asname} = {alias.name}" for alias in node.names if alias.asname]
        return parse_source("the tests", "\n".join(lines) or "pass")

    def visit_Import(self, node: ast.Import) -> ast.AST:
        aliases = [alias for alias in node.names if alias.name == _MODULE_NAME]
        self._module_aliases |= {alias.asname or alias.name for alias in aliases}
        node.names = [alias for alias in node.names if alias not in aliases]
        return node if node.names else ast.Pass()

    def visit_Attribute(self, node: ast.Attribute) -> ast.AST:
        if isinstance(node.value, ast.Name) and node.value.id in self._module_aliases:
            self.names.append(node.attr)
            return ast.Name(node.attr, node.ctx)
        return self.generic_visit(node)


def _has_tests(module: ast.Module) -> bool:
    """Whether `module` has tests that may not run unless a runner calls them."""
    used_names = {node.id for node in ast.walk(module) if isinstance(node, ast.Name)}
    guards = [each for each in module.body if isinstance(each, ast.If) and _is_main_guard(each)]
    statements = [*module.body, *(each for guard in guards for each in guard.body)]
    calls = {ast.unparse(each) for each in statements if isinstance(each, ast.Expr)}
    return any(
        node.name not in used_names
        or (node in module.body and not node.args.args and f"{node.name}()" not in calls)
        for node in ast.walk(module)
        if isinstance(node, ast.FunctionDef) and node.name.startswith("test")
    )


def _is_main_guard(statement: ast.stmt) -> bool:
    return isinstance(statement, ast.If) and ast.unparse(statement.test) == "__name__ == '__main__'"
