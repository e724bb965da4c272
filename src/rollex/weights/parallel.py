"""Runs work on large buffers on several cores, and work on small ones without any thread."""

import asyncio
import mmap
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeAlias, TypeVar

from blake3 import blake3

from rollex.subprocesses import count_usable_cores

Bytes: TypeAlias = bytes | memoryview
Buffer: TypeAlias = bytes | bytearray | memoryview | mmap.mmap

# Work on fewer bytes takes about a millisecond, which an event loop can afford.
MAX_INLINE_BYTES = 2 * 1024 * 1024
MAX_THREAD_COUNT = 8

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


def choose_thread_count(byte_count: int) -> int:
    thread_count = min(MAX_THREAD_COUNT, byte_count // MAX_INLINE_BYTES)
    return min(thread_count, count_usable_cores()) if thread_count > 1 else 1


def map_in_order(
    function: Callable[[_Item], _Result],
    items: Sequence[_Item],
    byte_count: int,
    max_thread_count: int = MAX_THREAD_COUNT,
) -> Iterator[_Result]:
    """Map over `items`, which total `byte_count` bytes, holding two results per thread at most."""
    thread_count = min(choose_thread_count(byte_count), max_thread_count)
    if thread_count == 1:
        yield from map(function, items)
        return
    with ThreadPoolExecutor(thread_count, "rollex-weights") as executor:
        pending: deque[Future[_Result]] = deque()
        for item in items:
            if len(pending) == 2 * thread_count:
                yield pending.popleft().result()
            pending.append(executor.submit(function, item))
        while pending:
            yield pending.popleft().result()


async def run_by_size(byte_count: int, function: Callable[[], _Result]) -> _Result:
    """Call `function`, in a thread if it handles enough bytes to delay the event loop."""
    if byte_count <= MAX_INLINE_BYTES:
        return function()
    return await asyncio.to_thread(function)


def compute_weights_hash(buffer: Buffer) -> bytes:
    """Return the BLAKE3 hash of a whole safetensors file, as `b3sum` prints it."""
    return blake3(buffer, max_threads=choose_thread_count(len(buffer))).digest()
