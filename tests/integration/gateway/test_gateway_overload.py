"""An overloaded gateway's intake should level off."""

import asyncio
import contextlib
import os
import subprocess
import sys

import pytest
from yarl import URL

from rollex.protocol.messages import SESSION_PATH
from tests.support.scenario import open_scenario, poll_until

WORKER_COUNT = 150
SAMPLE_INTERVAL_S = 4
FLOOD_DURATION_S = 30
ACCESS_CHECK = f"GET /v1/weights/{'0' * 64}/access HTTP/1.1\r\nHost: a\r\n\r\n".encode()
UPGRADE = (
    f"GET {SESSION_PATH} HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: upgrade\r\n"
    f"Sec-WebSocket-Key: {'A' * 22}==\r\nSec-WebSocket-Version: 13\r\n\r\n"
).encode()
PING = b"\x89\x80\0\0\0\0"

pytestmark = pytest.mark.skipif(
    not os.environ.get("RUN_OVERLOAD_TEST"),
    reason="it needs three minutes on idle cores; set RUN_OVERLOAD_TEST=1",
)


def test_gateway_with_a_third_of_its_cpu_time_keeps_acknowledging():
    command = [sys.executable, "-m", "tests.support.gateway_overload"]
    result = subprocess.run(command, capture_output=True, text=True)
    if "acknowledgements a second" not in result.stdout:
        raise RuntimeError(f"the script failed: {result.stdout}{result.stderr}")
    assert result.returncode == 0, result.stdout


async def send_requests(url, is_ping):
    """Pipeline pings or access checks for FLOOD_DURATION_S, and return the number of writes."""
    write_count = 0
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(FLOOD_DURATION_S):
            while True:
                with contextlib.suppress(OSError, EOFError), contextlib.ExitStack() as stack:
                    reader, writer = await asyncio.open_connection(
                        url.host, url.port, local_addr=("127.0.0.2", 0)
                    )
                    stack.callback(writer.close)
                    writer.write(UPGRADE if is_ping else ACCESS_CHECK)
                    await reader.readuntil(b"\r\n\r\n")
                    while True:
                        writer.write(PING * 100 if is_ping else ACCESS_CHECK * 10)
                        write_count += 1
                        for _ in range(10):
                            await (
                                reader.readexactly(20) if is_ping else reader.readuntil(b"\r\n\r\n")
                            )
    return write_count


@pytest.mark.parametrize(("is_ping", "connection_count"), [(False, 2000), (True, 6000)])
async def test_client_without_a_token_gets_no_worker_disconnected(
    tmp_path, is_ping, connection_count
):
    settings = {"step_interval_s": 5, "min_batch_samples": 100, "max_batch_samples": 2000}
    overrides = {f"learner.{key}": value for key, value in settings.items()}
    async with open_scenario(tmp_path, **overrides) as scenario:

        async def wait_for_acknowledgements():
            expected_count = scenario.count_acknowledgements() + WORKER_COUNT

            async def is_count_reached():
                return scenario.count_acknowledgements() >= expected_count

            await poll_until(is_count_reached)

        await scenario.start_learner()
        scenario.start_load(WORKER_COUNT, interval_s=SAMPLE_INTERVAL_S)
        await wait_for_acknowledgements()
        url = URL(scenario.system.gateway_urls[0])
        requests = (send_requests(url, is_ping) for _ in range(connection_count))
        assert sum(await asyncio.gather(*requests)) > 0
        await asyncio.sleep(FLOOD_DURATION_S)
        await wait_for_acknowledgements()
        assert "overloaded: " not in scenario.read_logs()["gateway-0.0"]
