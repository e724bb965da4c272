"""Adapts a client's timeouts for one replica to the round trip of their link."""

import asyncio
import contextlib
import time

from rollex.ledger.client.replica_protocol import Method
from rollex.protocol.errors import RefusedError, UnavailableError
from rollex.transport.client import RpcClient
from rollex.transport.security import Security

STATUS_TIMEOUT_S = 1.0
SILENCE_TIMEOUT_S = 2.0
MAX_TIMEOUT_S = 16.0
ROUND_TRIPS_PER_TIMEOUT = 3


class NodeTimeouts:
    def __init__(self, node: RpcClient, security: Security) -> None:
        # For the next status request of a search for the leader.
        self.status_timeout_s = STATUS_TIMEOUT_S
        self._node = node
        self._security = security
        self._measurement: asyncio.Task[None] | None = None

    def record_reply(self, duration_s: float) -> None:
        timeout_s = min(ROUND_TRIPS_PER_TIMEOUT * duration_s, MAX_TIMEOUT_S)
        self.status_timeout_s = max(STATUS_TIMEOUT_S, timeout_s)
        self._node.silence_timeout_s = max(SILENCE_TIMEOUT_S, timeout_s)

    def record_failure(self, duration_s: float) -> None:
        """The silence timeout stays, so that a link that was cut is in use again soon."""
        if duration_s < STATUS_TIMEOUT_S / 2:
            return
        if self.status_timeout_s > SILENCE_TIMEOUT_S and not self._is_measuring():
            self._measurement = asyncio.create_task(self._measure_link())
        self.status_timeout_s = min(2 * self.status_timeout_s, MAX_TIMEOUT_S)

    def close(self) -> None:
        if self._measurement is not None:
            self._measurement.cancel()

    def _is_measuring(self) -> bool:
        return self._measurement is not None and not self._measurement.done()

    async def _measure_link(self) -> None:
        """Use a second connection, which outlasts the first one's silence timeout."""
        client = RpcClient(self._node.address, self._security, silence_timeout_s=MAX_TIMEOUT_S)
        with contextlib.closing(client), contextlib.suppress(RefusedError, UnavailableError):
            # The first call includes the handshake, and any time for which the node was paused.
            await client.call(Method.GET_NODE_STATUS, timeout_s=2 * MAX_TIMEOUT_S)
            started_at = time.monotonic()
            await client.call(Method.GET_NODE_STATUS, timeout_s=MAX_TIMEOUT_S)
            self.record_reply(time.monotonic() - started_at)
