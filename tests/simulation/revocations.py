"""Judges a deletion under an unexpired receipt, without the ledger's own revocation table."""

from rollex.exchange.machine import Exchange
from rollex.protocol.blobs import BULK_RECEIPT_LIFETIME_MS, Receipt, Upload
from rollex.protocol.commands import StageUploads
from rollex.protocol.errors import Reason, RefusedError
from tests.simulation.world import require


class RevocationChecker:
    def __init__(self, reference: Exchange) -> None:
        self._reference = reference
        self._bulk_digests: set[bytes] = set()
        self._held_digests: set[bytes] = set()
        self._announcements: set[tuple[int, bytes]] = set()
        self._release_times_ms: dict[bytes, int] = {}

    def observe_bulk_put(self, digests: list[bytes]) -> None:
        self._bulk_digests.update(digests)

    def observe_entry(self) -> None:
        blobs = self._reference.blobs
        # Merged payloads and pages have no pin. They are held until their eviction or replacement.
        live_digests = [*blobs.pinned, *blobs.bundles, *blobs.permanent]
        held_digests = self._bulk_digests.intersection(live_digests)
        stagings = self._reference.state.cell.stagings.items()
        announcements = {
            (key, each) for key, staging in stagings for each in staging.announced_digests
        }
        abandoned_digests = {digest for _, digest in self._announcements - announcements}
        for digest in (self._held_digests | abandoned_digests) - held_digests:
            self._release_times_ms[digest] = self._reference.time_ms
        self._held_digests, self._announcements = held_digests, announcements

    def check_deletion(self, digest: bytes, receipt: Receipt) -> None:
        """The ledger must have released the blob after `receipt` was issued, and must refuse it."""
        issued_at_ms = receipt.expires_at_ms - BULK_RECEIPT_LIFETIME_MS
        require(
            issued_at_ms < self._release_times_ms.get(digest, 0),
            "a store deleted a blob that was not released after its unexpired receipt",
        )
        require(
            not self._accepts_receipt(digest, receipt),
            "a store deleted a blob whose receipt the ledger still accepts",
        )

    def _accepts_receipt(self, digest: bytes, receipt: Receipt) -> bool:
        """Submit it, with a new receipt of another store, to a copy of the ledger."""
        ledger = Exchange.decode_snapshot(self._reference.encode_snapshot())
        peer_index = (receipt.node_index + 1) % 3
        incarnation = ledger.blobs.incarnations.setdefault(peer_index, 1)
        peer_receipt = Receipt(peer_index, incarnation, ledger.time_ms + BULK_RECEIPT_LIFETIME_MS)
        # An upload of staged blobs alone needs no receipt.
        upload = Upload([(digest, 1), (bytes(32), 1)], [receipt, peer_receipt])
        try:
            ledger.apply(StageUploads(0, [upload]), ledger.time_ms)
        except RefusedError as error:
            return error.reason is not Reason.INVALID_RECEIPT
        return True
