"""The credentials with which two of the operator's processes authenticate each other."""

import hmac
import ssl
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, Self

from rollex.protocol.roles import Role

# A role has several secrets only during a rotation.
MAX_SECRET_COUNT = 4

Side = Literal["client", "server"]


class DelegatingContext(ssl.SSLContext):
    """A client context for an event loop. Each connection uses what `get_context` then returns.

    OpenSSL cannot remove a CA from a context, and connectors keep theirs. This one trusts no CA.
    """

    def __new__(cls, _get_context: Callable[[], ssl.SSLContext]) -> Self:
        return super().__new__(cls, ssl.PROTOCOL_TLS_CLIENT)

    def __init__(self, get_context: Callable[[], ssl.SSLContext]) -> None:
        # An invalid certificate raises here instead of in the first connection.
        get_context()
        self._get_context = get_context

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        return self._get_context().wrap_bio(*arguments, **options)


@dataclass(frozen=True)
class Security:
    """A cluster's ID and secrets, and TLS contexts unless all traffic stays on loopback.

    A secret of the client's role authenticates both ends when a connection opens, and is never
    sent. Only TLS protects the frames that follow.
    """

    cluster_id: bytes
    # One secret for every client, or a function from a role and a host to secrets, newest first.
    secret: bytes | Callable[[Role, str], Sequence[bytes]] = field(repr=False)
    server_context: ssl.SSLContext | None = None
    client_context: ssl.SSLContext | None = None
    # That of this process's clients.
    role: Role = Role.OPERATOR
    # Only a verifier has one. Each verifier host has its own secrets.
    host: str = ""
    # Returns where the node that was configured at an address is now.
    resolve_address: Callable[[str], str] = str

    def list_secrets(self, role: Role, host: str = "") -> Sequence[bytes]:
        return [self.secret] if isinstance(self.secret, bytes) else self.secret(role, host)

    def compute_proof(self, secret: bytes, side: Side, nonces: bytes) -> bytes:
        """Prove possession of `secret`. `side` prevents reflection of a proof to its sender."""
        return hmac.digest(secret, side.encode() + nonces + self.cluster_id, "sha256")
