"""Carries Raft messages, one way, and calls between replicas: one connection per direction."""

import asyncio
import contextlib
import functools
import time
from collections.abc import Callable, Hashable, Sequence
from typing import TypeVar

import msgspec

from rollex.consensus.config import Config
from rollex.consensus.log import Snapshot
from rollex.consensus.messages import Append, FetchReply, Message, SnapshotChunk
from rollex.ledger.client.replica_protocol import Method, NodeStatus
from rollex.ledger.replica.assignments import Assignments, split_header
from rollex.ledger.replica.divergence import Checksums
from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.transport.client import RpcClient
from rollex.transport.security import Security
from rollex.transport.server import Request, ServerConnection

# A silent connection is replaced, since TCP's own retransmission backs off for minutes.
SILENCE_TIMEOUT_S = 3.0
CALL_TIMEOUT_S = 2.0

T = TypeVar("T")

_decoder: "msgspec.msgpack.Decoder[Message]" = msgspec.msgpack.Decoder(Message)
_checksums_decoder = msgspec.msgpack.Decoder(tuple[int, Checksums])
_chunk_decoder = msgspec.msgpack.Decoder(tuple[Snapshot, bytes])
_digests_decoder = msgspec.msgpack.Decoder(list[bytes])
_status_decoder = msgspec.msgpack.Decoder(NodeStatus)


def decode_peer_message(data: bytes | memoryview) -> Message:
    return decode_message(_decoder, data)


def _identify_transfer(message: Message) -> Hashable | None:
    """Return a key for the content of a large message that the node repeats on a timer."""
    part = message.part if isinstance(message, FetchReply) else message
    if isinstance(part, SnapshotChunk):
        return part.snapshot, part.chunk_index
    return part.previous if isinstance(part, Append) and part is not message else None


class Peers:
    """Calls `on_disconnect` with a peer's index when a connection to or from that peer ends."""

    def __init__(
        self,
        config: Config,
        addresses: Sequence[str],
        security: Security,
        on_disconnect: Callable[[int], None],
        assignments: Assignments | None = None,
    ) -> None:
        self._assignments = assignments
        # The time to the first reply in the latest `fetch_checksums`, if there was one.
        self.round_trip_s: float | None = None
        self._on_disconnect = on_disconnect
        self._clients = {
            index: RpcClient(
                addresses[index],
                security,
                silence_timeout_s=SILENCE_TIMEOUT_S,
                on_disconnect=functools.partial(on_disconnect, index),
            )
            for index in config.peer_indexes
        }
        self._inbound_connections: dict[int, ServerConnection] = {}
        self._queued_transfers: set[tuple[int, Hashable]] = set()

    def find_refusal(self) -> RefusedError | None:
        refusals = (client.refusal for client in self._clients.values())
        return next(filter(None, refusals), None)

    def list_connected_indexes(self) -> list[int]:
        return [index for index, client in self._clients.items() if client.is_connected]

    def send_message(self, peer_index: int, message: Message) -> None:
        """Drop a repeated large message while the peer has yet to confirm the previous copy."""
        client, key = self._clients[peer_index], _identify_transfer(message)
        if key is None:
            client.send_message(Method.PEER_MESSAGE, self._encode_message(message))
        elif (transfer := (peer_index, key)) not in self._queued_transfers:
            self._queued_transfers.add(transfer)
            reply = client.start_call(Method.PEER_MESSAGE, self._encode_message(message))
            reply.add_done_callback(functools.partial(self._finish_transfer, transfer))

    def connect_peers(self) -> None:
        """Open the connections that an election would need, so that it waits for no handshake."""
        for client in self._clients.values():
            if not client.is_connected and not client.backlog_bytes:
                client.send_message(Method.GET_NODE_STATUS)

    async def list_statuses(self, timeout_s: float) -> list[NodeStatus]:
        replies = await self._call_peers(Method.GET_NODE_STATUS, _status_decoder, timeout_s)
        return [status for status, _ in replies]

    async def fetch_checksums(self) -> dict[int, Checksums]:
        replies = await self._call_peers(Method.GET_CHECKSUMS, _checksums_decoder, CALL_TIMEOUT_S)
        self.round_trip_s = min((duration_s for _, duration_s in replies), default=None)
        return dict(reply for reply, _ in replies)

    async def request_snapshots(self, index: int, timeout_s: float) -> list[list[bytes]]:
        """Return the chunk digests of each peer that has taken a snapshot at `index`.

        The requests precede all later Raft messages, so no peer has applied an entry after this
        node's present commit index.
        """
        body, digests = msgspec.msgpack.encode(index), []
        replies = [c.start_call(Method.TAKE_SNAPSHOT, body) for c in self._clients.values()]
        try:
            await asyncio.wait(replies, timeout=timeout_s)
        finally:
            for reply in replies:
                if not reply.cancel() and reply.exception() is None:
                    digests.append(decode_message(_digests_decoder, reply.result()))
        return digests

    async def fetch_snapshot_chunk(
        self, peer_index: int, chunk_index: int, allows_unconfirmed: bool
    ) -> tuple[Snapshot, bytes]:
        client = self._clients[peer_index]
        body = msgspec.msgpack.encode((chunk_index, allows_unconfirmed))
        reply = await client.call(Method.READ_SNAPSHOT_CHUNK, body, timeout_s=CALL_TIMEOUT_S)
        return decode_message(_chunk_decoder, reply)

    def receive_message(self, request: Request) -> Message | None:
        """Return None if the sender or this node has been replaced."""
        counts, body = split_header(request.body)
        message = decode_peer_message(body)
        if message.sender not in self._clients:
            raise RefusedError(Reason.MALFORMED, f"sender {message.sender} is not a peer's index")
        assignments = self._assignments
        if assignments and not assignments.admit_message(message.sender, counts):
            return None
        self._inbound_connections[message.sender] = request.connection
        return message

    def find_sender(self, connection: ServerConnection) -> int | None:
        connections = self._inbound_connections
        return next((index for index in connections if connections[index] is connection), None)

    def handle_disconnect(self, connection: ServerConnection) -> None:
        if (peer_index := self.find_sender(connection)) is not None:
            self._on_disconnect(peer_index)

    def close(self) -> None:
        for client in self._clients.values():
            client.close()

    def _encode_message(self, message: Message) -> bytes:
        header = self._assignments.encode_header() if self._assignments else b""
        return header + msgspec.msgpack.encode(message)

    def _finish_transfer(
        self, transfer: tuple[int, Hashable], reply: asyncio.Future[memoryview]
    ) -> None:
        self._queued_transfers.remove(transfer)
        with contextlib.suppress(RefusedError, UnavailableError):
            reply.result()

    async def _call_peers(
        self, method: Method, decoder: "msgspec.msgpack.Decoder[T]", timeout_s: float
    ) -> list[tuple[T, float]]:
        """Return each reply with its round trip in seconds. Leave out peers that do not answer."""
        replies, started_at = [], time.monotonic()

        async def call_peer(client: RpcClient) -> None:
            with contextlib.suppress(RefusedError, UnavailableError):
                reply = await client.call(method, timeout_s=timeout_s)
                replies.append((decode_message(decoder, reply), time.monotonic() - started_at))

        await asyncio.gather(*map(call_peer, self._clients.values()))
        return replies
