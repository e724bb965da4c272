"""Finds what a module of tests uses beyond the sandbox's subset of pytest."""

import ast
import re
from collections import Counter
from collections.abc import Iterator

# The members of `pytest`, and the keywords that the subset implements. None allows any.
_KEYWORDS: dict[str, set[str] | None] = {
    "approx": {"expected", "rel", "abs", "nan_ok"},
    "raises": {"match"},
    "fixture": {"autouse", "scope"},
    "param": {"marks", "id"},
    "mark.parametrize": {"argnames", "argvalues", "ids"},
    "mark.xfail": {"condition", "reason", "strict"},
    **dict.fromkeys(("fail", "skip", "main", "mark", "mark.skip", "mark.skipif")),
}
# Other marks have no effect without a plug-in.
_UNSUPPORTED_MARKS = ("mark.filterwarnings", "mark.asyncio", "mark.anyio")
_UNSUPPORTED_NAME = re.compile(
    r"__test__|pytest_\w+|(?:setUp|tearDown)Module|load_tests|SkipTest|IsolatedAsyncioTestCase"
    r"|typename|exconly|errisinstance|group_contains"
)


def find_unsupported_pytest_use(tests: ast.Module) -> str | None:
    """Return the first use with which the subset and pytest could give different verdicts."""
    return next(_iterate_unsupported_uses(tests), None)


def _iterate_unsupported_uses(tests: ast.Module) -> Iterator[str]:
    members = _map_pytest_members(tests)
    for node, member in members.items():
        is_mark = member.startswith("mark.")
        if member in _UNSUPPORTED_MARKS or not (is_mark or member.split(".")[0] in _KEYWORDS):
            yield ast.unparse(node)
    fixtures = []
    # The scope of a fixture that only returns an immutable constant has no effect.
    constant_decorators: set[ast.expr] = set()
    for node in ast.walk(tests):
        match node:
            case ast.Call(function) if function in members:
                uses = _iterate_unsupported_keywords(node, members[function])
                is_constant = node in constant_decorators and members[function] == "fixture"
                yield from (use for use in uses if not (is_constant and use.startswith("scope=")))
            case ast.FunctionDef(name) | ast.AsyncFunctionDef(name):
                fixtures += [name] * _uses_member(node.decorator_list, members, "fixture")
                if _returns_constant(node.body):
                    constant_decorators.update(node.decorator_list)
                is_async_test = isinstance(node, ast.AsyncFunctionDef) and name.startswith("test")
                if is_async_test or _UNSUPPORTED_NAME.fullmatch(name):
                    yield f"{'async ' * is_async_test}def {name}"
            case ast.Name("typename"):
                pass
            case ast.Name(name) | ast.Attribute(attr=name) if _UNSUPPORTED_NAME.fullmatch(name):
                yield name
            case ast.ClassDef() if not _is_supported_class(node, members):
                yield f"class {node.name}"
    # A fixture of a class may override one of the module.
    yield from (f"def {name}" for name, count in Counter(fixtures).items() if count > 1)


def _returns_constant(body: list[ast.stmt]) -> bool:
    return isinstance(body[0], ast.Return) and isinstance(body[0].value, ast.Constant)


def _iterate_unsupported_keywords(call: ast.Call, member: str) -> Iterator[str]:
    allowed = _KEYWORDS.get(member)
    # With a function as its second argument, `raises` passes the keywords on.
    if allowed is None or (member == "raises" and len(call.args) > 1):
        return
    for keyword in call.keywords:
        text = ast.unparse(keyword)
        if keyword.arg not in allowed or (keyword.arg == "scope" and text != "scope='function'"):
            yield text
    if member == "mark.parametrize" and len(call.args) > 2:
        yield ast.unparse(call.args[2])


def _is_supported_class(node: ast.ClassDef, members: dict[ast.AST, str]) -> bool:
    has_fixture = _uses_member(node.body, members, "fixture")
    if any(ast.unparse(base).endswith("TestCase") for base in node.bases):
        return not (has_fixture or _uses_member(node.body, members, "skip"))
    methods = {each.name for each in node.body if isinstance(each, ast.FunctionDef)}
    has_tests = any(name.startswith("test") for name in methods)
    has_constructor = has_tests and not methods.isdisjoint(("__init__", "__new__"))
    has_inner_class = any(isinstance(each, ast.ClassDef) for each in node.body)
    return not (node.name.startswith("Test") and has_constructor) and not (
        has_fixture and has_inner_class
    )


def _uses_member(
    nodes: list[ast.stmt] | list[ast.expr], members: dict[ast.AST, str], member: str
) -> bool:
    return any(members.get(each) == member for node in nodes for each in ast.walk(node))


def _map_pytest_members(tests: ast.Module) -> dict[ast.AST, str]:
    """Map each expression that names a member of `pytest` to its name, such as `mark.skip`."""
    full_names = {"pytest": "pytest"}
    for node in ast.walk(tests):
        if isinstance(node, ast.Import | ast.ImportFrom):
            prefix = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
            full_names |= {each.asname or each.name: prefix + each.name for each in node.names}

    def get_full_name(node: ast.AST) -> str:
        if isinstance(node, ast.Attribute):
            return f"{get_full_name(node.value)}.{node.attr}"
        return full_names.get(node.id, "") if isinstance(node, ast.Name) else ""

    names = ((node, get_full_name(node)) for node in ast.walk(tests))
    return {node: name[len("pytest.") :] for node, name in names if name.startswith("pytest.")}
