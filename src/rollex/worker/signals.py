"""Turns signals, and the events of a Windows console, into requests to exit."""

import asyncio
import contextlib
import ctypes
import os
import signal
import sys
import threading
from collections.abc import Callable, Iterator
from functools import partial
from types import FrameType

# Windows ends a process 5 s after its console closes.
_CONSOLE_CLOSE_TIMEOUT_S = 4.5
_CTRL_C_EVENT = 0


@contextlib.contextmanager
def handle_signals(request_exit: Callable[[bool], None]) -> Iterator[Callable[[], None]]:
    """Call `request_exit(should_drain)` on the event loop. Only the first SIGINT drains.

    It uses `signal.signal`, because event loops have no signal handlers on Windows. Call the
    yielded function regularly, since a terminal can also close without a SIGHUP.
    """
    loop = asyncio.get_running_loop()
    is_draining = False
    signal_numbers = [signal.SIGINT, signal.SIGTERM]
    hangup = getattr(signal, "SIGHUP", None)
    # Under `nohup` it stays ignored.
    if hangup is not None and signal.getsignal(hangup) != signal.SIG_IGN:
        signal_numbers.append(hangup)
    discard_closed_outputs = partial(_discard_closed_outputs, set(filter(os.isatty, (1, 2))))

    def handle_signal(signal_number: int, frame: FrameType | None) -> None:
        nonlocal is_draining
        should_drain = signal_number == signal.SIGINT and not is_draining
        is_draining = True
        discard_closed_outputs()
        loop.call_soon_threadsafe(request_exit, should_drain)

    with contextlib.ExitStack() as stack:
        for signal_number in signal_numbers:
            stack.callback(
                signal.signal, signal_number, signal.signal(signal_number, handle_signal)
            )
        stack.enter_context(
            _handle_console_events(lambda: loop.call_soon_threadsafe(request_exit, False))
        )
        yield discard_closed_outputs


def _discard_closed_outputs(descriptors: set[int]) -> None:
    """A write to a terminal that has hung up raises EIO."""
    for descriptor in descriptors:
        if not os.isatty(descriptor):
            with open(os.devnull, "wb") as null:  # noqa: PTH123
                os.dup2(null.fileno(), descriptor)


@contextlib.contextmanager
def _handle_console_events(request_stop: Callable[[], object]) -> Iterator[None]:
    """Ctrl-Break, a closed console, a logoff and a shutdown. They end a process as this returns."""
    if sys.platform != "win32":
        yield
        return
    has_stopped = threading.Event()

    def handle_event(event: int) -> bool:
        if event == _CTRL_C_EVENT or has_stopped.is_set():
            return False
        request_stop()
        has_stopped.wait(_CONSOLE_CLOSE_TIMEOUT_S)
        return True

    handler = ctypes.WINFUNCTYPE(ctypes.c_int, ctypes.c_uint)(handle_event)
    # Removing the handler would wait for a call of it that is in progress.
    _console_handlers.append(handler)
    ctypes.windll.kernel32.SetConsoleCtrlHandler(handler, True)
    try:
        yield
    finally:
        has_stopped.set()


_console_handlers: list[object] = []
