"""Gives the client an event loop of its own, which runs while the trainer blocks the caller's."""

import asyncio
import concurrent.futures
import contextlib
import functools
import threading
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, TypeVar

import uvloop

P = ParamSpec("P")
T = TypeVar("T")
Owner = TypeVar("Owner", bound="LoopOwner")


class LoopOwner:
    """Belongs to the event loop that created it. Any loop can call its decorated methods."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()

    def _reclaim_result(self, result: object) -> None:
        """Runs on the owner's loop for each result that a cancelled caller did not receive."""


def run_on_own_loop(
    method: Callable[Concatenate[Owner, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate[Owner, P], Coroutine[Any, Any, T]]:
    @functools.wraps(method)
    async def call_method(owner: Owner, /, *args: P.args, **kwargs: P.kwargs) -> T:
        if owner._loop is asyncio.get_running_loop():
            return await method(owner, *args, **kwargs)
        outcome: concurrent.futures.Future[T] = concurrent.futures.Future()

        async def record_result() -> T:
            outcome.set_result(await method(owner, *args, **kwargs))
            return outcome.result()

        call = asyncio.run_coroutine_threadsafe(record_result(), owner._loop)
        try:
            return await asyncio.wrap_future(call)
        except asyncio.CancelledError:
            # The method may have returned, or may return before the cancellation reaches it.
            if not owner._loop.is_closed():
                owner._loop.call_soon_threadsafe(
                    outcome.add_done_callback, lambda _: owner._reclaim_result(outcome.result())
                )
            raise

    return call_method


def iterate_on_own_loop(
    method: Callable[Concatenate[Owner, P], AsyncIterator[T]],
) -> Callable[Concatenate[Owner, P], AsyncIterator[T]]:
    """For a generator that never yields None. It advances only when the caller asks."""

    @functools.wraps(method)
    async def iterate_items(owner: Owner, /, *args: P.args, **kwargs: P.kwargs) -> AsyncIterator[T]:
        items = method(owner, *args, **kwargs)

        @run_on_own_loop
        async def take_item(_owner: LoopOwner) -> T | None:
            return await anext(items, None)

        while (item := await take_item(owner)) is not None:
            yield item

    return iterate_items


@contextlib.asynccontextmanager
async def enter_in_thread(context: contextlib.AbstractAsyncContextManager[T]) -> AsyncIterator[T]:
    """Enter and exit `context` on the event loop of a new thread."""
    entered: concurrent.futures.Future[T] = concurrent.futures.Future()
    released: concurrent.futures.Future[None] = concurrent.futures.Future()
    entered.set_running_or_notify_cancel()

    async def hold_context() -> None:
        try:
            async with context as value:
                entered.set_result(value)
                await asyncio.wrap_future(released)
        except Exception as error:
            if entered.done():
                raise
            entered.set_exception(error)

    thread = threading.Thread(target=uvloop.run, args=[hold_context()], name="rollex", daemon=True)
    thread.start()
    try:
        yield await asyncio.wrap_future(entered)
    finally:
        released.set_result(None)
        await asyncio.to_thread(thread.join)
