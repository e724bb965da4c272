"""The replica's end of its applier process."""

import asyncio
import contextlib
import io
import os
import select
import socket
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator
from typing import Any, BinaryIO

import msgspec

from rollex.ledger.replica import applier_process
from rollex.ledger.replica.applier import Job, Report
from rollex.protocol.errors import RollexError
from rollex.storage.snapshot_files import CHUNK_BYTES
from rollex.subprocesses import FRAME_HEADER, encode_frame

# Reading from the socket is paused while twice this much is buffered.
FIRST_SNAPSHOT_TIMEOUT_S = 10.0
_READ_BUFFER_BYTES = 4 * 2**20

_decoder: "msgspec.msgpack.Decoder[Report | str]" = msgspec.msgpack.Decoder(Report | str)


class _PipeReader(io.RawIOBase):
    """Owns `descriptor`. A read raises `TimeoutError` if no byte arrives for `timeout_s`."""

    def __init__(self, descriptor: int, timeout_s: float) -> None:
        self._descriptor = descriptor
        self._timeout_s = timeout_s
        self._poller = select.poll()
        self._poller.register(descriptor, select.POLLIN)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        if not self._poller.poll(1000 * self._timeout_s):
            raise TimeoutError(
                f"the process that encodes the state was silent for {self._timeout_s:g} s"
            )
        return os.readv(self._descriptor, [buffer])

    def close(self) -> None:
        if not self.closed:
            super().close()
            os.close(self._descriptor)


class ApplierClient:
    def __init__(
        self,
        process: "subprocess.Popen[bytes]",
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        pipe_socket: socket.socket,
    ) -> None:
        self._process = process
        self._reader = reader
        self._writer = writer
        self._pipe_socket = pipe_socket

    def send_job(self, job: Job) -> None:
        if not self._writer.is_closing():
            self._writer.write(encode_frame(job))

    async def receive_report(self) -> Report:
        """Return the next report, or raise `RollexError` if the process has failed."""
        try:
            (size,) = FRAME_HEADER.unpack(await self._reader.readexactly(FRAME_HEADER.size))
            report = _decoder.decode(await self._reader.readexactly(size))
        except (asyncio.IncompleteReadError, ConnectionError):
            raise RollexError("the process that applies the log has ended") from None
        if isinstance(report, str):
            raise RollexError(report)
        return report

    def open_snapshot_pipe(self, timeout_s: float = FIRST_SNAPSHOT_TIMEOUT_S) -> BinaryIO:
        """Return the pipe that the next job with `takes_snapshot` fills."""
        read_descriptor, write_descriptor = os.pipe()
        try:
            socket.send_fds(self._pipe_socket, [b"\0"], [write_descriptor])
        except OSError:
            os.close(read_descriptor)
            raise
        finally:
            os.close(write_descriptor)
        return io.BufferedReader(_PipeReader(read_descriptor, timeout_s))

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        self._writer.transport.abort()
        self._pipe_socket.close()


def read_snapshot_chunks(pipe: BinaryIO) -> Iterator[bytes]:
    """Block until each chunk has arrived. Raise `OSError` if the snapshot is cut off."""
    with pipe:
        header, byte_count = pipe.read(FRAME_HEADER.size), 0
        while chunk := pipe.read(CHUNK_BYTES):
            byte_count += len(chunk)
            yield chunk
    if header != FRAME_HEADER.pack(byte_count):
        raise ChildProcessError(f"the process that encodes the state ended at byte {byte_count}")


@contextlib.asynccontextmanager
async def start_applier(node_index: int) -> AsyncIterator[ApplierClient]:
    job_socket, remote_job_socket = socket.socketpair()
    pipe_socket, remote_pipe_socket = socket.socketpair()
    with remote_job_socket, remote_pipe_socket:
        descriptors = [remote_job_socket.fileno(), remote_pipe_socket.fileno()]
        arguments = map(str, [node_index, *descriptors])
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", applier_process.__name__, *arguments],
            stdin=subprocess.DEVNULL,
            pass_fds=descriptors,
        )
    reader, writer = await asyncio.open_connection(sock=job_socket, limit=_READ_BUFFER_BYTES)
    with contextlib.closing(ApplierClient(process, reader, writer, pipe_socket)) as client:
        yield client
