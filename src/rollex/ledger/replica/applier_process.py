"""The process around an `Applier`. It has no file or port, and ends when its replica does.

Usage: python -m rollex.ledger.replica.applier_process INDEX JOB_SOCKET PIPE_SOCKET

Jobs and reports cross the job socket as frames: a length and then msgpack. For each snapshot the
replica sends a pipe over the other socket, and a forked child writes one such frame to it.
"""

import contextlib
import gc
import os
import secrets
import signal
import socket
import sys
import time
from typing import NoReturn

import msgspec
import psutil

from rollex.exchange.machine import Exchange
from rollex.huge_pages import HeapCollapser
from rollex.ledger.blob_feed import BlobFeed
from rollex.ledger.replica.applier import Applier, Job
from rollex.protocol.errors import RollexError
from rollex.subprocesses import FRAME_HEADER, encode_frame, exit_with_parent, read_frames


def serve_jobs(applier: Applier, job_socket: socket.socket, pipe_socket: socket.socket) -> None:
    """Run jobs until the replica closes `job_socket`. A `RollexError` is sent as a string."""
    decoder, collapser = msgspec.msgpack.Decoder(Job), HeapCollapser()
    child: psutil.Process | None = None
    for body in read_frames(job_socket.makefile("rb")):
        started_at = time.perf_counter()
        job = decoder.decode(body)
        try:
            report = applier.run_job(job)
        except RollexError as error:
            job_socket.sendall(encode_frame(str(error)))
            return
        if job.takes_snapshot:
            if child is not None:
                # It has ended, or it hangs and the replica has given up on it.
                with contextlib.suppress(psutil.Error):
                    child.kill()
            pipe_descriptor = socket.recv_fds(pipe_socket, 1, 1)[1][0]
            child = _start_snapshot(applier.exchange, pipe_descriptor, job_socket)
        report.duration_s = time.perf_counter() - started_at
        job_socket.sendall(encode_frame(report))
        collapser.collapse_next_range()


def _start_snapshot(
    exchange: Exchange, pipe_descriptor: int, job_socket: socket.socket
) -> psutil.Process | None:
    """Return the child. If the fork fails, the replica reads an empty pipe and tries again."""
    child = None
    with contextlib.suppress(OSError, psutil.Error):
        if (process_id := os.fork()) == 0:
            # An inherited socket would hide this process's crash from the replica.
            os.close(job_socket.fileno())
            _write_snapshot(exchange, pipe_descriptor)
        child = psutil.Process(process_id)
    os.close(pipe_descriptor)
    return child


def _write_snapshot(exchange: Exchange, pipe_descriptor: int) -> NoReturn:
    try:
        exit_with_parent(os.getppid())
        data = exchange.encode_snapshot()
        with os.fdopen(pipe_descriptor, "wb") as pipe:
            pipe.write(FRAME_HEADER.pack(len(data)))
            pipe.write(data)
    finally:
        os._exit(0)


def _run_process(node_index: int, job_descriptor: int, pipe_descriptor: int) -> NoReturn:
    # The replica handles the signals that its process group gets. Children are reaped at exit.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGCHLD):
        signal.signal(signal_number, signal.SIG_IGN)
    exit_with_parent(os.getppid())
    # The applier creates no reference cycles, and a collection would visit the whole state.
    gc.disable()
    applier = Applier(BlobFeed(node_index, secrets.randbits(62)), time.perf_counter)
    job_socket, pipe_socket = (socket.socket(fileno=d) for d in (job_descriptor, pipe_descriptor))
    with contextlib.suppress(ConnectionError):
        serve_jobs(applier, job_socket, pipe_socket)
    # Freeing a large state would take seconds.
    os._exit(0)


if __name__ == "__main__":
    _run_process(*map(int, sys.argv[1:]))
