"""Which pieces a worker that has fallen behind fetches for its receivers."""

import pytest
from msgspec.structs import replace

from rollex.weights.format.index import encode_index
from rollex.weights.swarm.forwarder import Forwarder
from rollex.weights.swarm.pieces import Catalog
from tests.support.weights import VersionChain


class StaleSharer:
    async def start(self):
        self.chain, self.catalog = VersionChain(), Catalog()
        await self.chain.publish_versions(9)
        self.digest = self.chain.artifacts[-1].file.index_digest
        self.forwarder = Forwarder(self.catalog, lambda: None, lambda: None)
        self.forwarder.add_index(encode_index(await self.chain.source.fetch_index(self.digest)))
        self.set_manifest(replace(self.chain.manifest, step_duration_s=30))

    def set_manifest(self, manifest):
        self.catalog.set_manifest(manifest)
        self.forwarder.set_manifest(manifest)

    def choose_pieces(self, masks, own_version=1, bytes_per_s=1e6):
        requests = [(self.digest, mask) for mask in masks]
        self.forwarder.choose_pieces(requests, own_version, bytes_per_s)
        return self.forwarder.transfer.open_mask if self.forwarder.transfer else 0


@pytest.fixture
async def sharer():
    await (sharer := StaleSharer()).start()
    return sharer


@pytest.mark.parametrize(
    ("masks", "expected"), [([0b111, 0b111], 0), ([0b011, 0b110, 0b111], 0b010), ([1, 2, 4], 0)]
)
async def test_only_pieces_that_three_receivers_lack_are_fetched(sharer, masks, expected):
    assert sharer.choose_pieces(masks) == expected


async def test_file_that_the_worker_downloads_itself_is_not_forwarded(sharer):
    assert sharer.choose_pieces([1] * 3, own_version=8) == 0


async def test_next_piece_is_fetched_only_if_the_uplink_has_room(sharer):
    sharer.choose_pieces([0b11] * 3)
    sharer.forwarder.transfer.reserve_pieces(0b01).cancel()
    assert sharer.forwarder.transfer.open_mask == 0
    assert sharer.choose_pieces([0b11] * 3, bytes_per_s=10) == 0
    assert sharer.choose_pieces([0b11] * 3) == 0b10


async def test_file_is_dropped_once_its_version_is_stale(sharer):
    sharer.choose_pieces([1] * 3)
    assert sharer.forwarder.get_file(sharer.digest)
    await sharer.chain.publish_versions(5)
    sharer.set_manifest(sharer.chain.manifest)
    assert (sharer.forwarder.get_file(sharer.digest), sharer.choose_pieces([1] * 3)) == (None, 0)
