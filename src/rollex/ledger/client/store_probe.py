"""Tests whether a cell's blob stores can be reached, on connections that carry no blobs."""

import asyncio
import contextlib
from collections.abc import Sequence

from rollex.ledger.client.store_connection import PROBE_INTERVAL_S, StoreMethod
from rollex.protocol.errors import RefusedError, UnavailableError
from rollex.transport.client import RpcClient
from rollex.transport.security import Security

_MIN_TIMEOUT_S = 1.0
_MAX_TIMEOUT_S = 8.0


class StoreProbe:
    def __init__(self, addresses: Sequence[str], security: Security) -> None:
        self._clients = [RpcClient(address, security) for address in addresses]

    async def wait_for_answer(self) -> None:
        """Return once any store has answered an empty read."""
        probes = [asyncio.create_task(_probe_store(client)) for client in self._clients]
        try:
            await asyncio.wait(probes, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for probe in probes:
                probe.cancel()


async def _probe_store(client: RpcClient) -> None:
    """A connection that answers pings can still lose a reply. The timeout grows for slow links."""
    timeout_s = _MIN_TIMEOUT_S
    while True:
        with contextlib.suppress(RefusedError, UnavailableError):
            await client.call(StoreMethod.GET, bytes(1), timeout_s=timeout_s)
            return
        timeout_s = min(2 * timeout_s, _MAX_TIMEOUT_S)
        await asyncio.sleep(PROBE_INTERVAL_S)
