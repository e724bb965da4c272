"""Runs `rollex worker`, and logs its WebSocket frames and the versions that it accepts or installs.

worker_frames.py converts the frames to events.
"""

import os
import secrets
import sys
import time
from pathlib import Path
from unittest import mock

from aiohttp import ClientWebSocketResponse, WSMsgType
from recording_policy import append_event
from worker_frames import FRAME_FILE_NAME

from rollex.cli.main import main
from rollex.worker.status import StatusTracker

send_bytes, receive = ClientWebSocketResponse.send_bytes, ClientWebSocketResponse.receive


def log_frame(socket, frame):
    connection_id = vars(socket).setdefault("recorded_id", secrets.token_hex(8))
    with Path(FRAME_FILE_NAME).open("ab", buffering=0) as frame_file:
        frame_file.write(f"{time.monotonic()} {connection_id} {frame.hex()}\n".encode())


async def send_logged_bytes(socket, frame):
    log_frame(socket, frame)
    await send_bytes(socket, frame)


async def receive_logged_message(socket, *arguments):
    message = await receive(socket, *arguments)
    if message.type is WSMsgType.BINARY:
        log_frame(socket, message.data)
    return message


def record_version(tracker, stage, source):
    """`source` is a manifest or weights. Weights belong to the run of the last manifest."""
    if stage == "accepted":
        tracker.recorded_run_id = source.run_id.hex()
    append_event(
        "observation",
        run_id=tracker.recorded_run_id,
        name=os.environ["PROCESS_NAME"],
        process_id=os.getpid(),
        stage=stage,
        version=source.version,
        weights_hash=source.weights_hash.hex(),
    )


if __name__ == "__main__":
    with (
        mock.patch.multiple(
            StatusTracker,
            on_manifest=lambda tracker, manifest: record_version(tracker, "accepted", manifest),
            on_weights_installed=lambda tracker, each: record_version(tracker, "installed", each),
        ),
        mock.patch.multiple(
            ClientWebSocketResponse, send_bytes=send_logged_bytes, receive=receive_logged_message
        ),
        # A sample then takes four steps of `SlowDecoder`, and may span versions.
        mock.patch("rollex.policies.synthetic.TOKENS_PER_STEP", 8),
    ):
        sys.exit(main())
