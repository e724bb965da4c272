"""A worker's WebSocket behind the machine's modelled access link."""

import asyncio
import contextlib
import time
from collections import deque

from rollex.bench.fleet.calls import ConnectionLog, MachineLog
from rollex.bench.fleet.network import AccessLink
from rollex.protocol.errors import UnavailableError
from rollex.worker.link import Connection, Link

# TCP, TLS 1.3, and the upgrade up to its reply, which shares a flight with the first message.
_HANDSHAKE_ROUND_TRIPS = 2.5


class SimulatedLink:
    """A `Link` whose connections are delayed, die in outages, and are recorded."""

    def __init__(self, link: Link, access: AccessLink, log: MachineLog) -> None:
        self._link = link
        self._access = access
        self._log = log

    async def connect(self, gateway_url: str) -> Connection:
        await asyncio.sleep(_HANDSHAKE_ROUND_TRIPS * self._access.rtt_s)
        await self._access.wait_until_up()
        return SimulatedConnection(await self._link.connect(gateway_url), self._access, self._log)


class SimulatedConnection:
    """An outage silences both ends. They learn that the connection is dead when the link is back.

    Each timer delivers the oldest frame of its direction, so timers that fire out of order
    cannot reorder frames. An inbound None is the end of the stream.
    """

    def __init__(self, connection: Connection, access: AccessLink, log: MachineLog) -> None:
        self._connection = connection
        self._access = access
        self._outage_count = access.outage_count if access.is_up else -1
        self._log = ConnectionLog(log)
        self._context = log.context
        self._loop = asyncio.get_running_loop()
        self._outbound: deque[tuple[bytes, float]] = deque()
        self._inbound: deque[bytes | None] = deque()
        self._inbox: asyncio.Queue[bytes | None] = asyncio.Queue()
        self._reader = self._context.start_task(self._read_frames())
        access.reset_callbacks.add(self._reset)

    def send(self, data: bytes) -> None:
        if self._is_alive():
            transfer_s = self._access.uplink.reserve_message(len(data)) - time.monotonic()
            self._outbound.append((data, transfer_s + self._access.rtt_s))
            self._loop.call_later(transfer_s + self._access.rtt_s / 2, self._deliver_outbound)

    async def receive(self) -> bytes:
        frame = await self._inbox.get()
        if frame is None:
            self._inbox.put_nowait(None)
            raise UnavailableError("the connection closed")
        return frame

    async def close(self) -> None:
        if self._is_alive():
            self._loop.call_later(self._access.rtt_s / 2, self._reset)

    def _is_alive(self) -> bool:
        return self._access.outage_count == self._outage_count

    def _reset(self) -> None:
        self._outage_count = -1
        self._access.reset_callbacks.discard(self._reset)
        self._inbox.put_nowait(None)
        self._reader.cancel()

    def _deliver_outbound(self) -> None:
        frame, link_delay_s = self._outbound.popleft()
        if self._is_alive():
            self._log.record_sent(frame, link_delay_s)
            self._connection.send(frame)

    def _deliver_inbound(self) -> None:
        frame = self._inbound.popleft()
        if self._is_alive():
            self._inbox.put_nowait(frame)

    def _delay_inbound(self, frame: bytes | None) -> None:
        transfer_s = self._access.downlink.reserve_message(len(frame or b"")) - time.monotonic()
        self._inbound.append(frame)
        self._loop.call_later(transfer_s + self._access.rtt_s / 2, self._deliver_inbound)

    async def _read_frames(self) -> None:
        try:
            with contextlib.suppress(UnavailableError):
                while True:
                    frame = await self._connection.receive()
                    if self._is_alive():
                        self._log.record_received(frame)
                        self._delay_inbound(frame)
            self._delay_inbound(None)
        finally:
            self._log.close()
            await self._connection.close()
