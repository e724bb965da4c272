"""Takes snapshots without pausing the replica: a forked child encodes its copy of the state."""

import asyncio
import contextlib
import gc
import os
import signal
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from typing import BinaryIO, NoReturn

from rollex.ledger import replica_metrics as metrics
from rollex.storage.snapshot_files import CHUNK_BYTES, SnapshotFiles


def start_snapshot(
    encode_state: Callable[[], bytes], index: int, files: SnapshotFiles, executor: Executor
) -> asyncio.Future[int]:
    """Capture the state now. The future gives the chunk count once the file is durable.

    The child only fills a pipe, so all disk writes stay in this process and end with it.
    """
    read_descriptor, write_descriptor = os.pipe()
    pipe = os.fdopen(read_descriptor, "rb")
    try:
        with metrics.FORK_SECONDS.time():
            process_id = os.fork()
            if process_id == 0:
                _run_child(encode_state, write_descriptor)
    except OSError:
        pipe.close()
        raise
    finally:
        os.close(write_descriptor)
    loop = asyncio.get_running_loop()
    return loop.run_in_executor(executor, _store_output, process_id, pipe, index, files)


def _run_child(encode_state: Callable[[], bytes], write_descriptor: int) -> NoReturn:
    exit_code = 1
    try:
        # A collection would touch, and so copy, every page of the state.
        gc.disable()
        signal.set_wakeup_fd(-1)
        # Inherited sockets would hide the parent's crash from its peers, and keep its port bound.
        os.closerange(3, write_descriptor)
        os.closerange(write_descriptor + 1, os.sysconf("SC_OPEN_MAX"))
        with os.fdopen(write_descriptor, "wb") as pipe:
            pipe.write(encode_state())
        exit_code = 0
    finally:
        os._exit(exit_code)


def _store_output(process_id: int, pipe: BinaryIO, index: int, files: SnapshotFiles) -> int:
    is_reaped = False

    def read_chunks() -> Iterator[bytes]:
        nonlocal is_reaped
        yield from iter(lambda: pipe.read(CHUNK_BYTES), b"")
        exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
        is_reaped = True
        if exit_code != 0:
            raise ChildProcessError(f"the process that encodes the state exited with {exit_code}")

    try:
        with pipe:
            return files.write_snapshot(index, read_chunks())
    finally:
        if not is_reaped:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)
            os.waitpid(process_id, 0)
