"""`LearnerClient` for a trainer that has no event loop."""

import asyncio
import contextlib
import functools
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import Concatenate, ParamSpec, TypeVar

from rollex.learner.batches import Batch
from rollex.learner.client import LearnerClient
from rollex.protocol.run import Problem
from rollex.protocol.settings import RunSettings

P = ParamSpec("P")
T = TypeVar("T")


def _wait_for_result(loop: asyncio.AbstractEventLoop, call: Callable[[], Awaitable[T]]) -> T:
    async def await_call() -> T:
        return await call()

    future = asyncio.run_coroutine_threadsafe(await_call(), loop)
    try:
        return future.result()
    finally:
        # This has an effect only if an exception such as KeyboardInterrupt has ended the wait.
        future.cancel()


def _wrap_call(
    method: Callable[Concatenate[LearnerClient, P], Awaitable[T]],
) -> Callable[Concatenate["SyncLearnerClient", P], T]:
    @functools.wraps(method)
    def call_method(owner: "SyncLearnerClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return _wait_for_result(owner._loop, lambda: method(owner._client, *args, **kwargs))

    return call_method


def _wrap_generator(
    method: Callable[Concatenate[LearnerClient, P], AsyncIterator[Batch]],
) -> Callable[Concatenate["SyncLearnerClient", P], Iterator[Batch]]:
    @functools.wraps(method)
    def iterate_batches(
        owner: "SyncLearnerClient", /, *args: P.args, **kwargs: P.kwargs
    ) -> Iterator[Batch]:
        batches = method(owner._client, *args, **kwargs)
        while (batch := _wait_for_result(owner._loop, lambda: anext(batches, None))) is not None:
            yield batch

    return iterate_batches


class SyncLearnerClient:
    """Has the methods of `LearnerClient`, and each blocks. KeyboardInterrupt cancels a call.

    Get one from `connect_learner_sync`.
    """

    def __init__(self, client: LearnerClient, loop: asyncio.AbstractEventLoop) -> None:
        self._client, self._loop = client, loop

    @property
    def settings(self) -> RunSettings:
        return self._client.settings

    @property
    def problems(self) -> list[Problem]:
        return self._client.problems

    @property
    def step(self) -> int:
        return self._client.step

    @property
    def epoch(self) -> int:
        return self._client.epoch

    @property
    def is_replaying(self) -> bool:
        return self._client.is_replaying

    @property
    def is_checkpoint_pending(self) -> bool:
        return self._client.is_checkpoint_pending

    open_session = _wrap_call(LearnerClient.open_session)
    confirm_weights = _wrap_call(LearnerClient.confirm_weights)
    stream_batches = _wrap_generator(LearnerClient.stream_batches)
    read_sealed_batches = _wrap_generator(LearnerClient.read_sealed_batches)
    claim_samples = _wrap_call(LearnerClient.claim_samples)
    seal_batch = _wrap_call(LearnerClient.seal_batch)
    publish_version = _wrap_call(LearnerClient.publish_version)
    change_task = _wrap_call(LearnerClient.change_task)
    add_problem_set = _wrap_call(LearnerClient.add_problem_set)
    set_problem_weights = _wrap_call(LearnerClient.set_problem_weights)
    fetch_reference = _wrap_call(LearnerClient.fetch_reference)
    is_checkpoint_due = _wrap_call(LearnerClient.is_checkpoint_due)
    list_released_checkpoints = _wrap_call(LearnerClient.list_released_checkpoints)
    list_needed_checkpoints = _wrap_call(LearnerClient.list_needed_checkpoints)
    wait_for_checkpoint = _wrap_call(LearnerClient.wait_for_checkpoint)
    report_error = _wrap_call(LearnerClient.report_error)
    wait_for_uploads = _wrap_call(LearnerClient.wait_for_uploads)
    close = _wrap_call(LearnerClient.close)


@contextlib.contextmanager
def open_sync_client(
    connection: contextlib.AbstractAsyncContextManager[LearnerClient],
) -> Iterator[SyncLearnerClient]:
    """The calls run on a loop in a new thread, so the caller's may have one, as in a notebook."""
    loop, stack = asyncio.new_event_loop(), contextlib.AsyncExitStack()
    thread = threading.Thread(target=loop.run_forever, name="rollex-sync", daemon=True)
    thread.start()
    try:
        client = _wait_for_result(loop, lambda: stack.enter_async_context(connection))
        try:
            yield SyncLearnerClient(client, loop)
        except BaseException as error:
            # KeyboardInterrupt and SystemExit would stop the loop, so it gets a cancellation.
            cause = error if isinstance(error, Exception) else asyncio.CancelledError()
            _wait_for_result(loop, lambda: stack.__aexit__(type(cause), cause, None))
            raise
        _wait_for_result(loop, stack.aclose)
    finally:
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
