"""A dict keyed by digests that never pauses for long."""

import itertools
from collections.abc import Iterator
from typing import Generic, TypeVar

V = TypeVar("V")
D = TypeVar("D")


class DigestMap(Generic[V]):
    """One dict for each value of a digest's last byte. Iteration is not in insertion order.

    A single dict copies all its entries when it resizes, which under steady insertion and removal
    recurs for ever. All stores hold the same blobs, so they would all pause at the same moment.
    """

    __slots__ = ("_shards",)

    def __init__(self) -> None:
        self._shards: list[dict[bytes, V]] = [{} for _ in range(256)]

    def __len__(self) -> int:
        return sum(map(len, self._shards))

    def __iter__(self) -> Iterator[bytes]:
        return itertools.chain.from_iterable(self._shards)

    def __contains__(self, digest: bytes) -> bool:
        return digest in self._shards[digest[-1]]

    def __getitem__(self, digest: bytes) -> V:
        return self._shards[digest[-1]][digest]

    def __setitem__(self, digest: bytes, value: V) -> None:
        self._shards[digest[-1]][digest] = value

    def get(self, digest: bytes, default: D) -> V | D:
        return self._shards[digest[-1]].get(digest, default)

    def pop(self, digest: bytes, default: D) -> V | D:
        return self._shards[digest[-1]].pop(digest, default)

    def iterate_shards(self) -> Iterator[list[bytes]]:
        """Yield the digests in parts. The map may change between two parts."""
        return (list(shard) for shard in self._shards if shard)
