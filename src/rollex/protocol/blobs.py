"""References to content-addressed blobs and the receipts that prove them durable."""

from typing import Protocol

from blake3 import blake3
from msgspec import Struct

from rollex.protocol.limits import Digest

DIGEST_BYTES = 32
REQUIRED_COPY_COUNT = 2
# How long, in ledger time, a store keeps an uploaded blob that nothing pins.
SAMPLE_RECEIPT_LIFETIME_MS = 10_000
BULK_RECEIPT_LIFETIME_MS = 300_000


class Receipt(Struct, frozen=True, array_like=True, gc=False):
    """A store's statement that it has fsynced some blobs and keeps them until `expires_at_ms`.

    The ledger refuses a receipt after that ledger time, or once the store has restarted.
    """

    node_index: int
    incarnation: int
    expires_at_ms: int


class Upload(Struct, frozen=True, array_like=True):
    """Blobs as (digest, size) pairs, and receipts that each cover all of them."""

    blobs: list[tuple[Digest, int]]
    receipts: list[Receipt]


class StoredPayload(Protocol):
    """A sample's payload is a range of a *bundle*: a blob of concatenated payloads."""

    @property
    def blob_digest(self) -> bytes: ...
    @property
    def bundle_digest(self) -> bytes: ...
    @property
    def payload_offset(self) -> int: ...
    @property
    def payload_size(self) -> int: ...
    @property
    def payload_digest(self) -> bytes: ...


def get_receipt_lifetime_ms(*, is_bulk: bool) -> int:
    return BULK_RECEIPT_LIFETIME_MS if is_bulk else SAMPLE_RECEIPT_LIFETIME_MS


def compute_digest(data: bytes | bytearray | memoryview) -> bytes:
    return blake3(data).digest()
