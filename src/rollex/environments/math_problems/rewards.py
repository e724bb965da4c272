"""Calls reward functions as TRL does."""

import asyncio
import inspect
import os
import threading
from functools import cache
from typing import Any

from rollex.protocol.prompts import Message, decode_conversation
from rollex.protocol.run import Problem


def call_reward(function: Any, problem: Problem, completion: str) -> float | None:
    """Call `function` on a batch of one. None means that it does not apply."""
    arguments = {**problem.reference["columns"], "prompts": problem.prompt}
    arguments["completions"] = completion
    if problem.reference["is_conversation"]:
        arguments["prompts"] = decode_conversation(problem.prompt)
        arguments["completions"] = [Message(role="assistant", content=completion)]
    values = function(**{name: [value] for name, value in arguments.items()})
    if inspect.iscoroutine(values):
        loop = _start_event_loop(os.getpid())
        values = asyncio.run_coroutine_threadsafe(_await_reward(values), loop).result()
    (value,) = values
    return None if value is None else float(value)


async def _await_reward(coroutine: Any) -> Any:
    """These exceptions would end the loop's thread, and leave every later call waiting."""
    try:
        return await coroutine
    except (SystemExit, KeyboardInterrupt) as error:
        raise RuntimeError(f"the reward function raised {error!r}") from error


@cache
def _start_event_loop(_process_id: int) -> asyncio.AbstractEventLoop:
    """A process has one loop, since a function may keep connections that are bound to it."""
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, name="rewards", daemon=True).start()
    return loop
