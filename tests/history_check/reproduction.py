"""The shared entry point of the scripts that reproduce one find each."""

import asyncio
import os
import signal
import sys
import tempfile
import traceback
from pathlib import Path

import uvloop
from scenario import Scenario


def run_reproduction(
    check_scenario, cell_count=1, run_settings=(), trainer_options=(), timeout_s=600
):
    """`check_scenario(scenario, is_control)` returns (expected, got). Exit 1 if they differ."""

    async def run_scenario(directory):
        loop, base_port = asyncio.get_running_loop(), int(os.environ.get("PORT_BASE", 10000))
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(signal_number, asyncio.current_task().cancel)
        arguments = directory, base_port, cell_count, run_settings, trainer_options
        async with asyncio.timeout(timeout_s), Scenario(*arguments) as scenario:
            return await check_scenario(scenario, "--control" in sys.argv)

    try:
        with tempfile.TemporaryDirectory() as directory:
            expected, got = uvloop.run(run_scenario(Path(directory)))
    except (Exception, asyncio.CancelledError):
        traceback.print_exc()
        sys.exit(2)
    print(f"expected: {expected}\ngot:      {got}")
    sys.exit(int(expected != got))
