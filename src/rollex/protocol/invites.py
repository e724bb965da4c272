"""Invite codes: all that a volunteer needs to find, trust and join a cluster."""

import base64
from typing import Annotated

import msgspec
from msgspec import Meta

from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import PublicKey

_PREFIX = "rollex1-"


class InviteCode(msgspec.Struct, frozen=True, array_like=True):
    """`ca_certificate` is the gateways' CA, unless it is a public one: concatenated DER."""

    gateway_urls: Annotated[list[str], Meta(min_length=1)]
    operator_key: PublicKey
    token: Annotated[bytes, Meta(max_length=64)]
    ca_certificate: bytes | None = None


def encode_invite(invite: InviteCode) -> str:
    return _PREFIX + base64.urlsafe_b64encode(msgspec.msgpack.encode(invite)).decode().rstrip("=")


def decode_invite(text: str) -> InviteCode:
    """Parse a code, ignoring the white space that mail and chat programs insert."""
    code = "".join(text.split())
    if not code.startswith(_PREFIX):
        raise RefusedError(Reason.INVALID_INVITE, f"the invite does not start with {_PREFIX!r}")
    try:
        data = base64.urlsafe_b64decode(code.removeprefix(_PREFIX) + "==")
        return decode_message(msgspec.msgpack.Decoder(InviteCode), data)
    except (ValueError, RefusedError) as error:
        raise RefusedError(
            Reason.INVALID_INVITE, "the invite is truncated or altered; copy it again in full"
        ) from error
