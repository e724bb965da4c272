"""Turn tokens into invite codes, and register them with the ledger."""

import secrets

import msgspec

from rollex.cluster.clients import ADMIN_TIMEOUT_S
from rollex.cluster.config.schema import Config
from rollex.cluster.provisioning.roots import read_trust_root
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import CreateInvite
from rollex.protocol.invites import InviteCode, encode_invite

TOKEN_BYTES = 16


class InviteEncoder:
    """Holds the part that all of a cluster's invite codes have in common."""

    def __init__(self, config: Config) -> None:
        root = read_trust_root(config, config.credentials_directory)
        self._template = InviteCode(
            config.gateway.urls, root.operator_key, b"", root.ca_certificate
        )

    def encode_token(self, token: bytes) -> str:
        return encode_invite(msgspec.structs.replace(self._template, token=token))


async def create_invite(
    config: Config, ledger: LedgerClient, label: str, account: str | None, max_uses: int | None
) -> str:
    """Return the code of a new invite. The ledger stores only the digest of its token."""
    token = secrets.token_bytes(TOKEN_BYTES)
    code = InviteEncoder(config).encode_token(token)
    command = CreateInvite(compute_digest(token), label, account, max_uses)
    await ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)
    return code
