"""What both ends of a connection share: framing and the handshake.

Each end sends HELLO with its wire version and a nonce. The client then sends a PROOF: its role,
its host, and a hash of both nonces under each of their secrets. The server answers with its own
hash under the newest of those secrets that it accepts.
"""

import asyncio
import hmac
import logging
import secrets
from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import cast

import msgspec

from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.roles import Role
from rollex.transport.frames import (
    MAX_FRAME_BYTES,
    WIRE_VERSION,
    Buffer,
    Frame,
    FrameKind,
    FrameParser,
    decode_refusal,
    encode_frame,
    encode_refusal,
)
from rollex.transport.security import Security, Side

NONCE_BYTES = 16
HANDSHAKE_TIMEOUT_S = 10.0
# Each buffer would start a TLS record, which costs both ends more than a copy of this size does.
MAX_JOINED_BYTES = 64 * 2**10

_proof_decoder = msgspec.msgpack.Decoder(tuple[Role, str, list[bytes]])
_logger = logging.getLogger(__name__)


class Connection(asyncio.BufferedProtocol, ABC):
    """One end of a connection. Subclasses see only frames from an authenticated peer."""

    transport: asyncio.Transport

    def __init__(self, security: Security, side: Side) -> None:
        self.is_authenticated = False
        self.is_closed = False
        self.received_bytes = 0
        # Why the handshake or the framing failed, if it did.
        self.failure: RefusedError | None = None
        # The client's role and host, and the secret that both ends proved, once `is_authenticated`.
        self.role, self.host = security.role, security.host
        self._secret = b""
        self._security = security
        self._side = side
        self._parser = FrameParser()
        self._nonce = secrets.token_bytes(NONCE_BYTES)
        self._nonces: bytes | None = None

    @property
    def has_retired_secret(self) -> bool:
        return self.is_authenticated and self._secret not in self._list_secrets()

    @abstractmethod
    def handle_open(self) -> None:
        """Called once the peer has authenticated."""

    @abstractmethod
    def handle_frame(self, frame: Frame) -> None:
        """Called for each frame after the handshake. A RefusedError closes the connection."""

    @abstractmethod
    def handle_close(self) -> None:
        """Called once when the connection ends, whether or not the handshake completed."""

    @abstractmethod
    def handle_partial_frame(self) -> None:
        """Called after the handshake for each read that ends inside a frame's body."""

    def write_frame(
        self, kind: int, method: int = 0, request_id: int = 0, parts: Sequence[Buffer] = ()
    ) -> None:
        self.write_buffers(encode_frame(kind, method, request_id, parts))

    def write_buffers(self, buffers: list[Buffer]) -> None:
        if self.transport.is_closing():
            return
        if self._uses_tls and sum(map(len, buffers)) <= MAX_JOINED_BYTES:
            self.transport.write(b"".join(buffers))
        else:
            self.transport.writelines(buffers)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._uses_tls = transport.get_extra_info("sslcontext") is not None
        loop = asyncio.get_running_loop()
        self._handshake_timer = loop.call_later(HANDSHAKE_TIMEOUT_S, self.transport.abort)
        self.write_frame(FrameKind.HELLO, WIRE_VERSION, parts=[self._nonce])

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_closed = True
        self._handshake_timer.cancel()
        self.handle_close()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._parser.get_buffer()

    def buffer_updated(self, nbytes: int) -> None:
        self.received_bytes += nbytes
        if self.failure is not None:
            return
        try:
            for frame in self._parser.parse_frames(nbytes):
                if self.is_authenticated:
                    self.handle_frame(frame)
                else:
                    self._continue_handshake(frame)
            if self.is_authenticated and self._parser.has_partial_frame:
                self.handle_partial_frame()
        except RefusedError as error:
            self._fail_connection(error)

    def _proves_newest_secret(self, frame: Frame) -> bool:
        proofs = decode_message(_proof_decoder, frame.body)[2]
        return self._find_secret(proofs, "client", self._nonces or b"") == self._list_secrets()[0]

    def _list_secrets(self) -> Sequence[bytes]:
        return self._security.list_secrets(self.role, self.host)

    def _fail_connection(self, error: RefusedError) -> None:
        _logger.debug("closing %s: %s", self.transport.get_extra_info("peername"), error)
        self.failure = error
        if self._side == "server" and not self.is_authenticated:
            self.write_frame(FrameKind.REFUSAL, parts=[encode_refusal(error)])
            self.transport.close()
        else:
            self.transport.abort()

    def _continue_handshake(self, frame: Frame) -> None:
        if frame.kind == FrameKind.HELLO and self._nonces is None:
            self._handle_hello(frame)
        elif frame.kind == FrameKind.PROOF and self._nonces is not None:
            self._handle_proof(frame, self._nonces)
        elif frame.kind == FrameKind.REFUSAL and self._side == "client":
            refusal = decode_refusal(frame.body)
            raise RefusedError(Reason.UNAUTHENTICATED, f"handshake refused: {refusal.detail}")
        else:
            raise RefusedError(
                Reason.UNAUTHENTICATED, f"frame kind {frame.kind} precedes authentication"
            )

    def _handle_hello(self, frame: Frame) -> None:
        if frame.method != WIRE_VERSION:
            raise RefusedError(
                Reason.UNSUPPORTED_FORMAT,
                f"peer has wire version {frame.method}, not {WIRE_VERSION}: it runs another "
                "release of rollex; upgrade all servers together",
            )
        if len(frame.body) != NONCE_BYTES:
            raise RefusedError(
                Reason.MALFORMED, f"nonce has {len(frame.body)} bytes; expected {NONCE_BYTES}"
            )
        if self._side == "server":
            self._nonces = bytes(frame.body) + self._nonce
        else:
            self._nonces = self._nonce + bytes(frame.body)
            self._send_proof(self._list_secrets(), self._nonces)

    def _handle_proof(self, frame: Frame, nonces: bytes) -> None:
        is_server = self._side == "server"
        role, host, proofs = decode_message(_proof_decoder, frame.body)
        if is_server:
            self.role, self.host = role, host
        self._secret = self._find_secret(proofs, "client" if is_server else "server", nonces)
        if is_server:
            self._send_proof([self._secret], nonces)
        self.is_authenticated = True
        self._parser.max_body_bytes = MAX_FRAME_BYTES
        self._handshake_timer.cancel()
        self.handle_open()

    def _find_secret(self, proofs: list[bytes], side: Side, nonces: bytes) -> bytes:
        for secret in self._list_secrets():
            expected_proof = self._security.compute_proof(secret, side, nonces)
            if any(hmac.compare_digest(proof, expected_proof) for proof in proofs):
                return secret
        raise RefusedError(Reason.UNAUTHENTICATED, "the cluster ID or the secret differs")

    def _send_proof(self, role_secrets: Sequence[bytes], nonces: bytes) -> None:
        proofs = [self._security.compute_proof(key, self._side, nonces) for key in role_secrets]
        body = msgspec.msgpack.encode((self.role, self.host, proofs))
        self.write_frame(FrameKind.PROOF, parts=[body])
