"""Rows are checked in several threads, and each parses Python source."""

import ast
import gc
import time
from concurrent.futures import ThreadPoolExecutor

from rollex.environments.python_problems.syntax import parse_module


def test_threads_can_switch_during_a_garbage_collection_inside_the_parser():
    def switch_thread(_phase, _details):
        time.sleep(0.001)

    def parse_at_depth(depth):
        return parse_at_depth(depth - 1) if depth else parse_module("assert f(1) == 2\n" * 500)

    gc.callbacks.append(switch_thread)
    try:
        with ThreadPoolExecutor(4) as executor:
            modules = list(executor.map(parse_at_depth, range(16)))
    finally:
        gc.callbacks.remove(switch_thread)
    assert [len(module.body) for module in modules] == [500] * 16


def test_garbage_collection_cannot_reenter_the_parser():
    def parse_again(_phase, _details):
        ast.parse("x = 1")

    gc.callbacks.append(parse_again)
    try:
        module = parse_module("assert f(1) == 2\n" * 500)
    finally:
        gc.callbacks.remove(parse_again)
    assert len(module.body) == 500
    assert gc.isenabled()
