"""Commitments and Ed25519 signatures. Each kind of signed bytes has its own prefix."""

import struct
from dataclasses import dataclass
from typing import Annotated, Protocol, TypeVar

import msgspec
from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import Natural, PublicKey, Signature

T = TypeVar("T")

MAX_SUCCESSION_COUNT = 64

_COMMITMENT_PREFIX = b"rollex/1/commitment\0"
_HELLO_PREFIX = b"rollex/1/hello\0"
_LEASE_LAYOUT = struct.Struct("<4Q")


class LeaseFields(Protocol):
    """The fields that a commitment binds, as a `Lease`, `Sample` or `Commit` has them."""

    @property
    def sample_id(self) -> int: ...
    @property
    def task_id(self) -> int: ...
    @property
    def seed(self) -> int: ...
    @property
    def version(self) -> int: ...


class SignedDocument(msgspec.Struct, frozen=True, array_like=True):
    """A MessagePack map, signed with the operator's key or with the key that `delegation` names."""

    body: bytes
    signature: Signature
    delegation: "SignedDocument | None" = None
    # Only on a delegation: each `TrustRoot` after the first, signed with its predecessor's key.
    successions: Annotated[
        "tuple[SignedDocument, ...]", msgspec.Meta(max_length=MAX_SUCCESSION_COUNT)
    ] = ()


class TrustRoot(msgspec.Struct, frozen=True):
    """What an invite tells a worker to trust. The fields are those of `InviteCode`."""

    operator_key: PublicKey
    ca_certificate: bytes | None


class Delegation(msgspec.Struct, frozen=True):
    """Lets `public_key` sign for the operator, and retires the keys below `min_generation`.

    Each operator key has its own generations. A `min_generation` above 0 also retires the earlier
    trust roots.
    """

    public_key: PublicKey
    generation: Natural
    min_generation: Natural


@dataclass(frozen=True)
class Signer:
    """A manifest key with its signed `Delegation`, or the operator's own key."""

    key: SigningKey
    delegation: SignedDocument | None = None

    def sign_document(self, document: msgspec.Struct) -> SignedDocument:
        signed = sign_document(self.key, document)
        return SignedDocument(signed.body, signed.signature, self.delegation)


def compute_commitment(
    run_id: bytes,
    public_key: bytes,
    lease: LeaseFields,
    weights_hash: bytes,
    payload_digest: bytes,
    salt: bytes,
) -> bytes:
    numbers = _LEASE_LAYOUT.pack(lease.sample_id, lease.task_id, lease.seed, lease.version)
    parts = (_COMMITMENT_PREFIX, run_id, public_key, numbers, weights_hash, payload_digest, salt)
    return blake3(b"".join(parts)).digest()


def sign_commitment(key: SigningKey, commitment: bytes) -> bytes:
    return key.sign(_COMMITMENT_PREFIX + commitment).signature


def verify_commitment(key: VerifyKey, commitment: bytes, signature: bytes) -> None:
    _verify_signature(key, _COMMITMENT_PREFIX + commitment, signature, "commitment")


def sign_challenge(key: SigningKey, run_id: bytes, nonce: bytes) -> bytes:
    return key.sign(_HELLO_PREFIX + run_id + nonce).signature


def verify_challenge(key: VerifyKey, run_id: bytes, nonce: bytes, signature: bytes) -> None:
    _verify_signature(key, _HELLO_PREFIX + run_id + nonce, signature, "challenge")


def sign_document(key: SigningKey, document: msgspec.Struct) -> SignedDocument:
    body = msgspec.msgpack.encode(document)
    return SignedDocument(body, key.sign(_get_document_prefix(type(document)) + body).signature)


def open_document(key: VerifyKey, signed: SignedDocument, document_type: type[T]) -> T:
    """Return the document if `key`, or one that it delegated to, signed it as a `document_type`."""
    if delegation := open_delegation(key, signed):
        key = VerifyKey(delegation.public_key)
    return _verify_document(key, signed, document_type)


def open_delegation(key: VerifyKey, signed: SignedDocument) -> Delegation | None:
    if signed.delegation is None:
        return None
    return _verify_document(key, signed.delegation, Delegation)


def open_succession(key: VerifyKey, signed: SignedDocument) -> TrustRoot:
    """Accept no delegation: a manifest key, even a retired one, could otherwise replace `key`."""
    return _verify_document(key, signed, TrustRoot)


def _verify_document(key: VerifyKey, signed: SignedDocument, document_type: type[T]) -> T:
    prefix = _get_document_prefix(document_type)
    _verify_signature(key, prefix + signed.body, signed.signature, document_type.__name__)
    return decode_message(msgspec.msgpack.Decoder(document_type), signed.body)


def _get_document_prefix(document_type: type) -> bytes:
    name = getattr(document_type, "document_name", document_type.__name__)
    return f"rollex/1/{name}\0".encode()


def _verify_signature(key: VerifyKey, data: bytes, signature: bytes, subject: str) -> None:
    try:
        key.verify(data, signature)
    except BadSignatureError as error:
        raise RefusedError(
            Reason.UNAUTHENTICATED, f"the signature of the {subject} is invalid"
        ) from error
