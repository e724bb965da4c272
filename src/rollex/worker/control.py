"""The files through which `rollex worker pause`, `resume`, `stop` and `status` reach a worker.

Files work on every platform and for services, and open no port.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Final, Literal

import msgspec

from rollex.protocol.errors import RollexError
from rollex.worker import supervisor
from rollex.worker.files import is_data_directory_locked, sync_directory, update_small_file
from rollex.worker.status import Status

PAUSE_FILE_NAME = "paused"
STATUS_FILE_NAME = "status.json"
ERROR_FILE_NAME = "rollex-error.txt"
STOP_TIMEOUT_S = 60.0
STATUS_FORMAT: Final = 1
STATUS_INTERVAL_S = 2.0
MAX_STATUS_AGE_S = 10.0


class _StatusFile(msgspec.Struct):
    format: Literal[1]
    status: Status


def request_pause(directory: Path, is_paused: bool) -> None:
    """The request outlasts restarts of the worker."""
    path = directory / PAUSE_FILE_NAME
    try:
        if is_paused:
            path.touch()
        else:
            path.unlink(missing_ok=True)
        if directory.exists():
            sync_directory(directory)
    except OSError as error:
        raise RollexError(f"cannot use the data directory {directory}: {error.strerror}") from error


def stop_worker(directory: Path) -> bool:
    """Return once the worker and its supervisor have exited, and whether either was running."""
    path, deadline = directory / supervisor.STOP_FILE_NAME, time.monotonic() + STOP_TIMEOUT_S
    if not _is_running(directory):
        return False
    try:
        while _is_running(directory):
            if time.monotonic() > deadline:
                raise RollexError(f"the worker in {directory} did not stop in {STOP_TIMEOUT_S:g} s")
            # A process that is starting deletes the file.
            path.touch()
            time.sleep(0.1)
    finally:
        path.unlink(missing_ok=True)
    return True


def _is_running(directory: Path) -> bool:
    is_supervised = is_data_directory_locked(directory, supervisor.LOCK_FILE_NAME)
    return is_supervised or is_data_directory_locked(directory)


@contextlib.contextmanager
def record_exit_error(directory: Path) -> Iterator[None]:
    """Keep the error that ends the worker for `read_status`, since a service has no terminal."""
    for name in (ERROR_FILE_NAME, supervisor.STOP_FILE_NAME):
        with contextlib.suppress(OSError):
            (directory / name).unlink()
    try:
        yield
    except (RollexError, OSError) as error:
        with contextlib.suppress(OSError):
            (directory / ERROR_FILE_NAME).write_text(str(error), "utf-8", "replace")
        raise


def read_status(directory: Path) -> Status:
    if not is_data_directory_locked(directory):
        message = f"no worker is running in {directory}"
        with contextlib.suppress(OSError):
            error_text = (directory / ERROR_FILE_NAME).read_text("utf-8", "replace")
            message += f"; the last one exited because {error_text}"
        raise RollexError(message)
    try:
        path = directory / STATUS_FILE_NAME
        age_s = time.time() - path.stat().st_mtime
        content = msgspec.json.decode(path.read_bytes(), type=_StatusFile)
    except (OSError, msgspec.DecodeError) as error:
        raise RollexError(f"the worker in {directory} has reported no status: {error}") from error
    if age_s > MAX_STATUS_AGE_S:
        content.status.activity = (
            f"unknown; the worker has reported nothing for {age_s:.0f} s, so the figures are old"
        )
    return content.status


async def publish_status(directory: Path, get_status: Callable[[], Status]) -> None:
    path = directory / STATUS_FILE_NAME
    while True:
        data = msgspec.json.encode(_StatusFile(STATUS_FORMAT, get_status()))
        # `read_status` reports a file that stays old.
        with contextlib.suppress(OSError):
            await asyncio.to_thread(update_small_file, path, data, is_durable=False)
        await asyncio.sleep(STATUS_INTERVAL_S)
