"""Containers for hundreds of thousands of records, made of parts that are resized one at a time.

One dict of that size is rebuilt again and again as entries come and go, and each rebuild stops the
state machine for tens to hundreds of milliseconds (journal/state-machine-cost.md).
"""

from collections.abc import Collection, Iterator
from itertools import chain
from typing import Generic, TypeVar

from msgspec import Struct, field

from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.samples import Sample

# A set whose order is defined.
IdSet = dict[int, None]

_Value = TypeVar("_Value")


class SampleTable(Struct, array_like=True):
    """Samples by ID, in one list per archive page."""

    pages: dict[int, list[Sample]] = {}

    def __getitem__(self, sample_id: int) -> Sample:
        index = sample_id - 1
        return self.pages[index // SAMPLES_PER_ARCHIVE_PAGE][index % SAMPLES_PER_ARCHIVE_PAGE]

    def __iter__(self) -> Iterator[Sample]:
        return chain.from_iterable(self.pages.values())

    def __len__(self) -> int:
        return sum(map(len, self.pages.values()))

    def get(self, sample_id: int) -> Sample | None:
        """Return None if the sample is archived or was never issued."""
        index = sample_id - 1
        try:
            return self.pages[index // SAMPLES_PER_ARCHIVE_PAGE][index % SAMPLES_PER_ARCHIVE_PAGE]
        except LookupError:
            return None

    def find_all(self, sample_ids: Collection[int]) -> list[Sample]:
        """Return the samples of `sample_ids` that are in the table."""
        pages, size = self.pages, SAMPLES_PER_ARCHIVE_PAGE
        try:
            return [pages[(key - 1) // size][(key - 1) % size] for key in sample_ids]
        except LookupError:
            return [sample for key in sample_ids if (sample := self.get(key)) is not None]


class DigestMap(Struct, Generic[_Value], array_like=True):
    """Values by digest, in one dict per first byte. Callers read and write a digest's shard."""

    shards: list[dict[bytes, _Value]] = field(default_factory=lambda: [{} for _ in range(256)])

    def __contains__(self, digest: bytes) -> bool:
        return digest in self.get_shard(digest)

    def __iter__(self) -> Iterator[bytes]:
        return chain.from_iterable(self.shards)

    def __len__(self) -> int:
        return sum(map(len, self.shards))

    def items(self) -> Iterator[tuple[bytes, _Value]]:
        return chain.from_iterable(shard.items() for shard in self.shards)

    def get_shard(self, digest: bytes) -> dict[bytes, _Value]:
        return self.shards[digest[0] if digest else 0]

    def pair_with_shards(self, digests: list[bytes]) -> Iterator[tuple[bytes, dict[bytes, _Value]]]:
        """Like `get_shard` for each digest, without the calls."""
        shards = self.shards
        return zip(digests, [shards[key[0] if key else 0] for key in digests], strict=True)
