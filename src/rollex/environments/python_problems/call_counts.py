"""Finds tests that call the program too often, without a solution that could show it."""

import ast

from rollex.environments.python_problems.syntax import list_names, parse_module
from rollex.environments.sandbox import Sandbox
from rollex.environments.sandbox.runner import MAX_ROUND_TRIP_COUNT

# The stub is in the tests' process, so it needs no round trip. Its operators give the stub.
_COUNTING_TESTS = """
counts = [0]
def count_call(*arguments, **keywords):
    counts[0] += 1
    if counts[0] > {max_count}:
        raise SystemExit
    return stub
class Stub:
    __call__ = __getattr__ = count_call
    __bool__ = __eq__ = __ne__ = __lt__ = __le__ = __gt__ = __ge__ = lambda *_: {truth}
    __hash__ = __len__ = __index__ = lambda self: 1
    __iter__ = lambda self: iter([stub])
for name in "add sub mul truediv floordiv mod pow getitem neg abs round".split():
    for prefix in ("", "r"):
        setattr(Stub, f"__{{prefix}}{{name}}__", lambda *_: stub)
stub = Stub()
try:
    exec({tests!r}, dict.fromkeys({names!r}, stub) | {{"__name__": "__main__"}})
except BaseException:
    pass
assert counts[0] > {max_count}
"""
_LOOP_FUNCTIONS = ("range", "product", "permutations", "combinations", "repeat")


class _AssertionRemover(ast.NodeTransformer):
    def visit_Assert(self, node: ast.Assert) -> ast.AST:
        return ast.Expr(node.test)


def makes_too_many_calls(sandbox: Sandbox, tests: str, names: list[str]) -> bool:
    """Whether `tests` exceed `MAX_ROUND_TRIP_COUNT` whether each result is true or false."""
    module = parse_module(tests)
    nodes = list(ast.walk(module))
    if not any(map(_may_repeat_often, nodes)) or any(map(_may_end_by_other_result, nodes)):
        return False
    source = ast.unparse(_AssertionRemover().visit(module))
    fields = {"tests": source, "names": names, "max_count": MAX_ROUND_TRIP_COUNT}
    return all(
        sandbox.run_tests("", _COUNTING_TESTS.format(truth=truth, **fields), []).value
        for truth in (True, False)
    )


def _may_end_by_other_result(node: ast.AST) -> bool:
    """A stub is never `None` or of a given type, never raises, and changes no argument."""
    if isinstance(node, ast.Try | ast.With):
        return any(
            _may_repeat_often(each) or isinstance(each, ast.Return) for each in ast.walk(node)
        )
    if not isinstance(node, ast.While):
        return isinstance(node, ast.Break)
    parts = list(ast.walk(node))
    assigned = {n.id for n in parts if isinstance(n, ast.Name) and isinstance(n.ctx, ast.Store)}
    return (
        not isinstance(node.test, ast.Compare)
        or assigned.isdisjoint(list_names([node.test]))
        or any(isinstance(each, ast.Call) for each in ast.walk(node.test))
        or any(isinstance(each, ast.Is | ast.IsNot | ast.Try) for each in parts)
    )


def _may_repeat_often(node: ast.AST) -> bool:
    """A loop over data that the row lists is as short as the row."""
    is_call = isinstance(node, ast.Call) and ast.unparse(node.func).endswith(_LOOP_FUNCTIONS)
    return is_call or isinstance(node, ast.While)
