"""What a row's tests may not do, because they run in another process than the program."""

import ast
from collections.abc import Sequence

from rollex.environments.python_problems.syntax import list_names

# Their objects cross the boundary, and they have no state that the program would share.
SUPPORTED_MODULES = frozenset(
    {
        *("__future__", "abc", "base64", "bisect", "calendar", "cmath", "collections", "copy"),
        *("dataclasses", "datetime", "decimal", "enum", "fractions", "functools", "hashlib"),
        *("heapq", "itertools", "json", "math", "numbers", "operator", "random", "re"),
        *("statistics", "string", "textwrap", "time", "typing", "unicodedata", "unittest"),
        "numpy",
    }
)
_SUPPORTED_MEMBERS = ("sys.maxsize", "sys.float_info", "sys.version_info", "contextlib.suppress")
# These observe or change the tests' own process, so a wrong program may pass as the solution does.
_PROCESS_STATE_MEMBERS = (
    *("builtins.", "dis.", "gc.", "inspect.", "logging.", "resource.", "tracemalloc.", "warnings."),
    *("contextlib.redirect_", "os.environ", "sys.modules", "sys.set", "sys.std", "unittest.mock"),
    *("decimal.getcontext", "decimal.localcontext", "decimal.setcontext", "random.getstate"),
    *("numpy.may_share_memory", "numpy.shares_memory"),
)
_UNSUPPORTED_MEMBERS = (
    *("dataclasses.asdict", "dataclasses.astuple", "dataclasses.fields", "dataclasses.replace"),
    *("dataclasses.is_dataclass", "random.setstate", "unittest.main", "numpy.random.seed"),
    *_PROCESS_STATE_MEMBERS,
)
_UNSUPPORTED_BUILTINS = (
    *("__builtins__", "__import__", "dir", "globals", "memoryview"),
    *("exit", "input", "quit"),
)
# The program can neither raise these exceptions in the tests nor send these attributes of one.
_LOCAL_EXCEPTION_NAMES = frozenset(
    {
        *("GeneratorExit", "KeyboardInterrupt", "StopIteration", "SystemExit"),
        *("__cause__", "__context__", "__notes__", "__suppress_context__", "__traceback__"),
    }
)
_MUTABLE_EXPRESSIONS = (
    *(ast.List, ast.Dict, ast.Set, ast.ListComp, ast.DictComp, ast.SetComp),
    *(ast.GeneratorExp, ast.Call),
)


def find_process_state_use(
    tests: ast.Module, prefix: ast.Module, names: Sequence[str]
) -> str | None:
    """Find what a solution that passes does not show to work, such as a patch of `sorted`."""
    for member in _list_imported_members(tests):
        if member.startswith(_PROCESS_STATE_MEMBERS):
            return f"use `{member}`"
    if "__builtins__" in list_names([tests]):
        return "use `__builtins__`"
    # The instances of a class cross, but each process has its own class.
    statements = [each for each in prefix.body if not isinstance(each, ast.ClassDef)]
    class_names = {each.name for each in prefix.body if isinstance(each, ast.ClassDef)} - {*names}
    prefix_sources = set(map(ast.dump, prefix.body))
    own_statements = [each for each in tests.body if ast.dump(each) not in prefix_sources]
    for node in ast.walk(ast.Module(own_statements, [])):
        is_type_check = isinstance(node, ast.Call) and _is_name(node.func, ["isinstance"])
        if is_type_check and not class_names.isdisjoint(list_names([node])):
            return f"use a class of the prompt in `{ast.unparse(node):.60}`"
    state_name = _find_prompt_state(tests, ast.Module(statements, []), names)
    return state_name and f"use the prompt's variable `{state_name}`"


def find_unsupported_use(
    tests: ast.Module, prefix: ast.Module, names: Sequence[str], *, allows_pytest: bool = False
) -> str | None:
    """`tests` takes `names` from the program, and repeats `prefix`, which starts the program."""
    used_names = {node.id for node in ast.walk(tests) if isinstance(node, ast.Name)}
    modules = SUPPORTED_MODULES | {"pytest"} if allows_pytest else SUPPORTED_MODULES
    for member in _list_imported_members(tests):
        is_supported = member.partition(".")[0] in modules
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
    if state_name := _find_prompt_state(tests, prefix, names):
        return f"use the prompt's class or variable `{state_name}`"
    return None


def find_uncalled_test(tests: ast.Module, prefix: ast.Module) -> str | None:
    """Find a function that only a test runner would call. Those of `prefix` are no tests."""
    used_names = list_names([tests])
    used_names |= {node.attr for node in ast.walk(tests) if isinstance(node, ast.Attribute)}
    if "wasSuccessful" in used_names:
        return None
    used_names |= {node.name for node in ast.walk(prefix) if isinstance(node, ast.FunctionDef)}
    for node in ast.walk(tests):
        if isinstance(node, ast.FunctionDef) and node.name not in used_names:
            is_test = node.name.startswith("test") or node.name == "check"
            if is_test and "assert" in ast.unparse(node):
                return node.name
    return None


def passes_variable(tests: ast.Module) -> bool:
    """Whether one variable is an argument of several calls, so that one could change it."""
    calls = [node for node in ast.walk(tests) if isinstance(node, ast.Call)]
    values = [each for call in calls for each in (*call.args, *(k.value for k in call.keywords))]
    names = [value.id for value in values if isinstance(value, ast.Name)]
    return len(names) > len(set(names))


def _find_prompt_state(tests: ast.Module, prefix: ast.Module, names: Sequence[str]) -> str | None:
    """Find a class or variable of `prefix` that the tests reach. Each process has its own."""
    prefix_sources = set(map(ast.dump, prefix.body))
    own_statements = [each for each in tests.body if ast.dump(each) not in prefix_sources]
    functions = {each.name: each for each in prefix.body if isinstance(each, ast.FunctionDef)}
    state_names = _list_global_names(tests.body) & (list_names(prefix.body) | functions.keys())
    for statement in prefix.body:
        if isinstance(statement, ast.ClassDef):
            state_names.add(statement.name)
        elif isinstance(statement, ast.FunctionDef):
            defaults = [*statement.args.defaults, *filter(None, statement.args.kw_defaults)]
            if statement.decorator_list or not all(map(_is_constant, defaults)):
                state_names.add(statement.name)
        else:
            state_names |= _list_mutable_names(statement)
    pending, reached = list_names(own_statements), set(names)
    while pending := pending - reached:
        reached |= pending
        pending = list_names([functions[name] for name in pending if name in functions])
    return min((reached & state_names).difference(names), default=None)


def _list_global_names(statements: Sequence[ast.stmt]) -> set[str]:
    nodes = (node for statement in statements for node in ast.walk(statement))
    return {name for node in nodes if isinstance(node, ast.Global) for name in node.names}


def _list_mutable_names(statement: ast.stmt) -> set[str]:
    """Return the names to which `statement` gives a mutable value, an attribute or an item."""
    targets = [
        node
        for node in ast.walk(statement)
        if isinstance(getattr(node, "ctx", None), ast.Store)
        and not (isinstance(node, ast.Name) and _is_constant(statement))
    ]
    return list_names(targets)


def _is_constant(node: ast.AST) -> bool:
    """Whether `node` has no display or call that could create a mutable object."""
    return not any(isinstance(each, _MUTABLE_EXPRESSIONS) for each in ast.walk(node))


def find_unverified_use(tests: ast.Module, names: Sequence[str]) -> str | None:
    """Find what works only for some programs, so that the row's own solution must pass."""
    if "random.seed" in _list_imported_members(tests):
        return "use `random.seed`"
    for node in ast.walk(tests):
        if isinstance(node, ast.withitem) and not list_names([node.context_expr]).isdisjoint(names):
            return f"use the program's context manager `{ast.unparse(node.context_expr):.60}`"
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
    return _find_local_exception_use(tests) or _find_opaque_result_use(tests, names)


def _find_local_exception_use(tests: ast.Module) -> str | None:
    used_names = list_names([tests])
    used_names |= {node.attr for node in ast.walk(tests) if isinstance(node, ast.Attribute)}
    # The end of an iterator does cross.
    if "next" in list_names([tests]) or "__next__" in used_names:
        used_names.discard("StopIteration")
    name = min(used_names & _LOCAL_EXCEPTION_NAMES, default=None)
    return f"use `{name}`" if name else None


def _find_opaque_result_use(tests: ast.Module, names: Sequence[str]) -> str | None:
    """Find `is` between two results, or `in` on a result that no test uses as a collection."""
    results = _map_results_to_functions(tests, names)
    membership_tests, collection_functions = {}, set()
    for node in ast.walk(tests):
        match node:
            case ast.Compare(left, [ast.Is() | ast.IsNot()], [right]):
                if left in results and right in results:
                    return f"compare the identity of two results in `{ast.unparse(node):.60}`"
            case ast.Compare(_, [ast.In() | ast.NotIn()], [right]) if right in results:
                membership_tests[results[right]] = node
            case ast.Assign() | ast.Attribute() | ast.Expr():
                pass
            case _:
                children = ast.iter_child_nodes(node)
                collection_functions |= {results[child] for child in children if child in results}
    for name, node in membership_tests.items():
        if name not in collection_functions:
            return f"apply `in` to a result of unknown type in `{ast.unparse(node):.60}`"
    return None


def _map_results_to_functions(tests: ast.Module, names: Sequence[str]) -> dict[ast.AST, str]:
    """Map each call of a program's function, and each variable with its result, to its name."""
    nodes = list(ast.walk(tests))
    function_names = [name for name in names if not name[0].isupper()]
    for node in nodes:
        if isinstance(node, ast.FunctionDef) and node.name == "check" and function_names:
            function_names += [argument.arg for argument in node.args.args[:1]]
    calls: dict[ast.AST, str] = {
        node: ast.unparse(node.func)
        for node in nodes
        if isinstance(node, ast.Call) and _is_name(node.func, function_names)
    }
    variables = {
        ast.unparse(target): calls[node.value]
        for node in nodes
        if isinstance(node, ast.Assign) and node.value in calls
        for target in node.targets
    }
    return calls | {
        node: variables[node.id]
        for node in nodes
        if isinstance(node, ast.Name) and node.id in variables
    }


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
