"""The credentials with which two of the operator's processes authenticate each other."""

import hmac
import ssl
from dataclasses import dataclass, field
from typing import Literal


@dataclass(frozen=True)
class Security:
    """A cluster's ID and secret, and TLS contexts unless all traffic stays on loopback.

    The secret authenticates both ends when a connection opens and is never sent. Only TLS
    protects the frames that follow.
    """

    cluster_id: bytes
    secret: bytes = field(repr=False)
    server_context: ssl.SSLContext | None = None
    client_context: ssl.SSLContext | None = None

    def compute_proof(self, role: Literal["client", "server"], nonces: bytes) -> bytes:
        """Prove possession of the secret. `role` prevents reflection of a proof to its sender."""
        return hmac.digest(self.secret, role.encode() + nonces + self.cluster_id, "sha256")
