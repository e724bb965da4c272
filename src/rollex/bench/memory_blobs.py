"""A stand-in for the ledger's blob stores, for measurements that leave the ledger out."""

from collections.abc import Sequence

from rollex.protocol.blobs import Upload, compute_digest


class MemoryBlobs:
    def __init__(self) -> None:
        self.blobs: dict[bytes, bytes] = {}

    async def put_blobs(self, blobs: Sequence[bytes]) -> Upload:
        by_digest = {compute_digest(blob): blob for blob in blobs}
        self.blobs |= by_digest
        return Upload([(digest, len(blob)) for digest, blob in by_digest.items()], [])

    async def get_blobs(self, digests: Sequence[bytes], **_options: object) -> list[bytes | None]:
        return [self.blobs.get(digest) for digest in digests]
