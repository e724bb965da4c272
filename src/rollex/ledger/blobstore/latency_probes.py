"""Measures the latency of a put to each store during a repair, for the repair's throttle."""

import asyncio
import contextlib
import time

from rollex.ledger.blobstore.repair_throttle import RepairThrottle
from rollex.ledger.client.store_connection import StoreConnection
from rollex.protocol.errors import RefusedError, UnavailableError
from rollex.transport.security import Security

PROBE_INTERVAL_S = 0.1


async def run_latency_probes(
    throttle: RepairThrottle, is_fetching: asyncio.Event, addresses: list[str], security: Security
) -> None:
    """Until cancelled, adjust `throttle` while `is_fetching` is set and clients write."""
    stores = [StoreConnection(address, security) for address in addresses]
    try:
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            if is_fetching.is_set() and throttle.has_recent_put(time.monotonic()):
                throttle.record_latencies(await _measure_latencies(stores), time.monotonic())
            else:
                throttle.remove_limit()
                await is_fetching.wait()
    finally:
        for store in stores:
            store.close()


async def _measure_latencies(stores: list[StoreConnection]) -> dict[str, float]:
    """Return seconds by address, for the stores that are connected and accept puts."""
    latencies_s = {}

    async def measure_latency(store: StoreConnection) -> None:
        if not store.is_connected:
            store.refresh_latency()
            return
        with contextlib.suppress(RefusedError, UnavailableError):
            latencies_s[store.address] = await store.measure_put_latency()

    await asyncio.gather(*map(measure_latency, stores))
    return latencies_s
