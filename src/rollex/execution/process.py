"""The parent's handle on one child process of a runner."""

import asyncio
import contextlib
import os
import subprocess
import sys
import time
from typing import TypeVar

import msgspec
import psutil

from rollex.execution import calls
from rollex.execution.interface import Failure
from rollex.plugins import PluginError, PluginProcessError, PolicyUnavailableError
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Weights
from rollex.subprocesses import FRAME_HEADER, encode_frame
from rollex.weights.cache.memory import SharedBuffer, copy_to_shared_buffer

T = TypeVar("T")

# Covers importing a large framework and loading a model from a slow disk.
STARTUP_TIMEOUT_S = 300.0
_MAX_CALL_WITH_PROGRESS_S = 360.0
_MAX_READ_BYTES = 2**20

# A few architectures of `transformers` would download and run compiled kernels.
_NO_KERNEL_DOWNLOADS = {"USE_HUB_KERNELS": "NO"}
_THREAD_VARIABLES = (
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "VECLIB_MAXIMUM_THREADS",
)
# By default glibc returns NumPy's temporaries to the kernel, and faults them in on every call.
_ALLOCATOR_DEFAULTS = {
    "MALLOC_MMAP_THRESHOLD_": str(32 * 2**20),
    "MALLOC_TRIM_THRESHOLD_": str(64 * 2**20),
}
_capabilities_decoder = msgspec.msgpack.Decoder(calls.Reply[calls.Capabilities])


class ChildError(Exception):
    """The child crashed or timed out, and has been killed."""


class ChildTimeoutError(ChildError):
    pass


class FingerprintChangedError(RefusedError):
    """A new child has loaded another policy than the one that passed the self-test."""

    def __init__(self, fingerprint: bytes, expected_fingerprint: bytes) -> None:
        super().__init__(
            Reason.SELF_TEST_FAILED,
            f"a new policy process has the fingerprint {fingerprint.hex()[:16]}; expected "
            f"{expected_fingerprint.hex()[:16]}. The policy's files or libraries have changed "
            "since the start. Install the same versions as the operator",
        )


class ChildProcess:
    """Runs one request at a time. After a `ChildError`, `start` makes a new process.

    The children of a runner share one `setup`, in which the first to start sets the fingerprint.
    """

    def __init__(self, setup: calls.Setup, thread_count: int) -> None:
        self._setup = setup
        self._thread_count = thread_count
        self._process: asyncio.subprocess.Process | None = None
        # The last weights that were not in shared memory, and their copy.
        self._shared_copy: tuple[Weights, SharedBuffer] | None = None
        self._unread_reply_count = 0
        self._received = bytearray()
        self._startup_duration_s = 0.0

    @property
    def has_started(self) -> bool:
        return self._startup_duration_s > 0

    @property
    def is_ready(self) -> bool:
        """Whether the process is running and owes no reply."""
        is_running = self._process is not None and self._process.returncode is None
        return is_running and self._unread_reply_count == 0

    async def start(self) -> calls.Capabilities:
        """Replace the process by a new one, or raise `PluginError` or `RefusedError`."""
        await self.kill()
        started_at = time.monotonic()
        thread_limits = dict.fromkeys(_THREAD_VARIABLES, str(self._thread_count))
        try:
            self._process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", "rollex.execution.child", str(os.getpid())),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                env={**_ALLOCATOR_DEFAULTS, **os.environ, **thread_limits, **_NO_KERNEL_DOWNLOADS},
                # Windows ends the processes of a console that closes, the newest first.
                creationflags=getattr(subprocess, "CREATE_NO_WINDOW", 0),
            )
        except OSError as error:
            raise PluginProcessError(f"cannot start a child process: {error}") from error
        self.send_request(self._setup, reply_count=1)
        try:
            result = await self.read_reply(_capabilities_decoder, STARTUP_TIMEOUT_S)
        except ChildError as error:
            raise PluginProcessError(f"the plug-ins did not load: {error}") from error
        if isinstance(result, Failure):
            await self.kill()
            error_type = PolicyUnavailableError if result.is_machine_fault else PluginError
            raise error_type(result.detail)
        if self._setup.fingerprint is None:
            if result.fingerprint_explanation:
                await self.kill()
                raise RefusedError(Reason.SELF_TEST_FAILED, result.fingerprint_explanation)
            self._setup.fingerprint = result.fingerprint
        elif result.fingerprint != self._setup.fingerprint:
            await self.kill()
            raise FingerprintChangedError(result.fingerprint, self._setup.fingerprint)
        self._startup_duration_s = time.monotonic() - started_at
        return result

    async def recover(self) -> None:
        """Make the child ready after a crash or a cancelled call, or raise as `start` does.

        A cancelled call may finish for as long as a restart would take.
        """
        with contextlib.suppress(TimeoutError, EOFError):
            async with asyncio.timeout(self._startup_duration_s):
                while self._unread_reply_count:
                    await self._read_frame()
        if not self.is_ready:
            await self.start()

    def refer_to_weights(self, weights: Weights) -> calls.WeightsReference:
        """Return a reference that is valid until the next call, as long as `weights` exists."""
        buffer = weights.buffer
        if not isinstance(buffer, SharedBuffer):
            if self._shared_copy is None or self._shared_copy[0] is not weights:
                self._shared_copy = weights, copy_to_shared_buffer(buffer)
            buffer = self._shared_copy[1]
        deltas = [
            (delta.weights_hashes, delta.buffer.handle)
            for delta in weights.deltas
            if isinstance(delta.buffer, SharedBuffer)
        ]
        return calls.WeightsReference(weights.version, weights.weights_hash, buffer.handle, deltas)

    def send_request(self, request: calls.Request | calls.Setup, reply_count: int) -> None:
        assert self._process is not None and self._process.stdin is not None
        self._unread_reply_count = reply_count
        # If the child has exited, `read_reply` reports it.
        if not self._process.stdin.is_closing():
            self._process.stdin.write(encode_frame(request))

    async def read_reply(
        self, decoder: "msgspec.msgpack.Decoder[calls.Reply[T]]", timeout_s: float
    ) -> T | Failure:
        try:
            # Most replies arrive with an earlier one, and a timer costs more than a reply.
            frame = self._take_frame() or await self._wait_for_reply(timeout_s)
            reply = decoder.decode(frame)
        except TimeoutError:
            await self.kill()
            raise ChildTimeoutError(f"timed out after {timeout_s:g} s") from None
        except EOFError:
            exit_code = await self.kill()
            raise ChildError(f"the process crashed with exit code {exit_code}") from None
        except msgspec.DecodeError as error:
            return Failure(f"the plug-in returned a value of the wrong type: {error}")
        if reply.value is None:
            return reply.failure or Failure("the plug-in returned None")
        return reply.value

    async def kill(self) -> int | None:
        """Kill the process and its descendants; return its exit code."""
        process, self._process = self._process, None
        self._unread_reply_count = 0
        self._received.clear()
        if process is None:
            return None
        if process.returncode is None:
            _kill_process_tree(process.pid)
        if process.stdin is not None:
            process.stdin.close()
        return await process.wait()

    async def _wait_for_reply(self, timeout_s: float) -> bytearray:
        """An empty frame reports progress, and starts the timeout again."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + max(timeout_s, _MAX_CALL_WITH_PROGRESS_S)
        while True:
            async with asyncio.timeout_at(min(loop.time() + timeout_s, deadline)):
                if frame := await self._read_frame():
                    return frame

    async def _read_frame(self) -> bytearray:
        """Safe to cancel: the next call continues the same frame."""
        assert self._process is not None and self._process.stdout is not None
        reader = self._process.stdout
        while (frame := self._take_frame()) is None:
            if not (data := await reader.read(_MAX_READ_BYTES)):
                raise EOFError
            self._received += data
        return frame

    def _take_frame(self) -> bytearray | None:
        """Return the body of the next frame, if all of it has been received."""
        if len(self._received) < FRAME_HEADER.size:
            return None
        end = FRAME_HEADER.size + FRAME_HEADER.unpack_from(self._received)[0]
        if len(self._received) < end:
            return None
        body = self._received[FRAME_HEADER.size : end]
        del self._received[:end]
        self._unread_reply_count -= bool(body)
        return body


def _kill_process_tree(pid: int) -> None:
    with contextlib.suppress(psutil.Error):
        root = psutil.Process(pid)
        for process in [root, *root.children(recursive=True)]:
            with contextlib.suppress(psutil.Error):
                process.kill()
