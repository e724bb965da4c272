"""Estimates the round trips between the sandbox's processes that a row's tests need."""

import ast
import math
from collections.abc import Collection, Sequence

_MAX_EXPONENT = 64


def estimate_round_trips(tests: ast.Module, names: Sequence[str]) -> int:
    """Count the calls of the program. A loop runs once, unless it is over a constant `range`."""
    remote_names, constants = set(names), {}
    for node in ast.walk(tests):
        if isinstance(node, ast.FunctionDef) and node.name == "check":
            remote_names.update(argument.arg for argument in node.args.args[:1])
    for node in ast.walk(tests):
        match node:
            case ast.Assign([ast.Name(name)], ast.Call(ast.Name(callee))):
                if callee in remote_names and callee[0].isupper():
                    remote_names.add(name)
            case ast.Assign([ast.Name(name)], value):
                constants[name] = _evaluate_integer(value, {})
    return _count_round_trips(tests, remote_names, constants)


def _count_round_trips(
    node: ast.AST, remote_names: Collection[str], constants: dict[str, int | None]
) -> int:
    children = ast.iter_child_nodes(node)
    count = sum(_count_round_trips(child, remote_names, constants) for child in children)
    match node:
        case ast.Call(ast.Name(name)) if name in remote_names:
            return count + 1
        # One round trip gets the method, and another calls it.
        case ast.Call(ast.Attribute(ast.Name(name))) if name in remote_names:
            return count + 2
        case ast.For(_, iterable):
            return count * _count_iterations(iterable, constants)
        case ast.ListComp() | ast.SetComp() | ast.DictComp() | ast.GeneratorExp():
            counts = (_count_iterations(each.iter, constants) for each in node.generators)
            return count * math.prod(counts)
    return count


def _count_iterations(iterable: ast.expr, constants: dict[str, int | None]) -> int:
    match iterable:
        case ast.Call(ast.Name("range"), arguments):
            match [_evaluate_integer(argument, constants) for argument in arguments]:
                case [int() as stop]:
                    return max(1, stop)
                case [int() as start, int() as stop]:
                    return max(1, stop - start)
                case [int() as start, int() as stop, int() as step] if step:
                    return max(1, (stop - start) // step)
    return 1


def _evaluate_integer(node: ast.expr, constants: dict[str, int | None]) -> int | None:
    match node:
        case ast.Constant(int() as value):
            return value
        case ast.Name(name):
            return constants.get(name)
        case ast.UnaryOp(ast.USub(), operand):
            return _evaluate_integer(ast.BinOp(ast.Constant(0), ast.Sub(), operand), constants)
        case ast.BinOp(left, operator, right):
            match operator, _evaluate_integer(left, constants), _evaluate_integer(right, constants):
                case ast.Add(), int() as first, int() as second:
                    return first + second
                case ast.Sub(), int() as first, int() as second:
                    return first - second
                case ast.Mult(), int() as first, int() as second:
                    return first * second
                case ast.Pow(), int() as base, int() as exponent if 0 <= exponent <= _MAX_EXPONENT:
                    return int(base**exponent)
    return None
