"""Reads a measurement from every gateway of the cluster, including this one."""

import asyncio
import contextlib
import math
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence

import aiohttp

ProbeGateways = Callable[[], Awaitable[dict[str, float]]]

_PROBE_TIMEOUT_S = 0.5
_MAX_REPLY_BYTES = 32


@contextlib.asynccontextmanager
async def open_gateway_probe(
    gateway_urls: Sequence[str], path: str, ssl_context: ssl.SSLContext | None
) -> AsyncIterator[ProbeGateways]:
    """Yield a function that returns the seconds at `path` by gateway URL; infinity on failure."""

    async def fetch_seconds(gateway_url: str) -> float:
        try:
            async with http.get(gateway_url.rstrip("/") + path) as response:
                return float(await response.content.read(_MAX_REPLY_BYTES))
        except (aiohttp.ClientError, TimeoutError, ValueError):
            return math.inf

    async def probe_gateways() -> dict[str, float]:
        values_s = await asyncio.gather(*map(fetch_seconds, gateway_urls))
        return dict(zip(gateway_urls, values_s, strict=True))

    connector = aiohttp.TCPConnector(ssl=ssl_context or True)
    timeout = aiohttp.ClientTimeout(total=_PROBE_TIMEOUT_S)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as http:
        yield probe_gateways
