"""What a worker that shares weights does with receivers that wait, or that misbehave."""

import asyncio
import gc
import weakref
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from rollex.protocol.errors import CorruptDataError, RefusedError
from rollex.protocol.swarm import (
    MAX_PEER_DATA_BYTES,
    PeerMessage,
    PieceChosen,
    PieceData,
    PiecesMissing,
)
from rollex.weights.cache.download import Download
from rollex.weights.swarm import uploader
from rollex.weights.swarm.downloader import Downloader
from rollex.weights.swarm.network import PeerNetwork
from rollex.weights.swarm.pieces import PieceFile, decode_mask, encode_mask
from rollex.weights.swarm.source import SwarmSource
from rollex.weights.swarm.transfer import Transfer
from rollex.weights.swarm.transport import HttpTransport
from tests.support.weights import VersionChain


class RecordingLink:
    link_id = 1
    receiver_value = 1.0
    unsent_bytes = 0
    is_closed = is_standby = False

    def __init__(self):
        self.messages = []
        self.send_message = self.messages.append


class Sharer:
    """Has the first half of a snapshot."""

    async def start(self):
        self.chain = VersionChain()
        await self.chain.publish_versions()
        self.digest = self.chain.artifacts[0].file.index_digest
        index = await self.chain.source.fetch_index(self.digest)
        self.downloads = {self.digest: Download(self.digest, index)}
        data = self.chain.versions[0].buffer[: index.get_offset(index.chunk_count // 2)]
        await self.downloads[self.digest].write_chunks(0, data)
        self.transport = HttpTransport()
        self.source = SwarmSource(self.transport, PeerNetwork(10**6), self.downloads.get)
        self.source.set_manifest(self.chain.manifest)
        self.uploader = self.source._uploader

    def request_first_piece(self):
        self.uploader.handle_open(link := RecordingLink())
        self.uploader.handle_message(link, PiecesMissing(self.digest, b"\x01"))
        return link


@pytest.fixture
async def sharer():
    await (sharer := Sharer()).start()
    yield sharer
    await sharer.transport.close()


async def test_manifest_may_drop_a_file_for_which_a_receiver_waits(sharer):
    source, controller = sharer.source, sharer.source.network.uplink.controller
    downloading = asyncio.create_task(source.complete_download(sharer.downloads[sharer.digest]))
    await asyncio.sleep(0)
    rate, controller.spare_bytes_per_s = controller.spare_bytes_per_s, 0
    link = sharer.request_first_piece()
    controller.spare_bytes_per_s = rate
    source.set_manifest(replace(sharer.chain.manifest, version=1, artifacts=[]))
    assert not link.messages
    with pytest.raises(RefusedError, match="no longer lists"):
        await downloading


async def test_unanswered_offer_does_not_keep_a_deleted_file_in_memory(sharer):
    link = sharer.request_first_piece()
    assert len(link.messages) == 1
    download = weakref.ref(sharer.downloads.pop(sharer.digest))
    gc.collect()
    assert download() is None
    sharer.uploader.handle_message(link, PieceChosen(0, b""))
    assert link.messages[1:] == [PieceData(b"")]


async def test_choice_of_a_piece_that_was_not_offered_is_refused(sharer):
    link = sharer.request_first_piece()
    piece_index = decode_mask(link.messages[0].mask).bit_length()
    with pytest.raises(CorruptDataError, match="was not offered"):
        sharer.uploader.handle_message(link, PieceChosen(piece_index, b""))


async def test_link_outlasts_a_file_that_is_dropped_during_an_offer(sharer):
    download = sharer.downloads[sharer.digest]
    file = PieceFile(sharer.chain.artifacts[0], Download(sharer.digest, download.index))
    downloader = Downloader(lambda _: None)
    to_source, to_receiver = RecordingLink(), RecordingLink()
    transfer = Transfer(file, lambda: None, downloader.announce_open_pieces)

    def deliver_messages(link, handler, handler_link):
        while link.messages:
            message = link.messages.pop(0)
            handler.handle_message(
                handler_link, msgpack.decode(msgpack.encode(message), type=PeerMessage)
            )

    downloader.set_transfer(transfer)
    downloader.handle_open(to_source)
    sharer.uploader.handle_open(to_receiver)
    deliver_messages(to_source, sharer.uploader, to_receiver)
    deliver_messages(to_receiver, downloader, to_source)
    assert transfer.open_mask != file.full_mask
    del sharer.downloads[sharer.digest]
    deliver_messages(to_source, sharer.uploader, to_receiver)
    deliver_messages(to_receiver, downloader, to_source)
    assert transfer.open_mask == file.full_mask
    sharer.downloads[sharer.digest] = download
    deliver_messages(to_source, sharer.uploader, to_receiver)
    deliver_messages(to_receiver, downloader, to_source)
    assert [type(message) for message in to_source.messages] == [PieceChosen]


async def test_receiver_that_accepts_an_offer_without_reading_is_refused(sharer):
    link = sharer.request_first_piece()
    link.unsent_bytes = 2 * MAX_PEER_DATA_BYTES
    with pytest.raises(CorruptDataError):
        sharer.uploader.handle_message(link, PieceChosen(0, b"\x01"))


async def test_paused_worker_makes_no_offer_until_it_resumes(sharer):
    sharer.source.network.is_paused = True
    link = sharer.request_first_piece()
    assert not link.messages
    sharer.source.network.is_paused = False
    sharer.source.set_manifest(sharer.chain.manifest)
    assert len(link.messages) == 1


@pytest.mark.parametrize(("declined_count", "expected_count"), [(0, 1), (20, 5)])
async def test_offers_overlap_when_most_are_declined(
    sharer, monkeypatch, declined_count, expected_count
):
    monkeypatch.setattr(uploader, "time", SimpleNamespace(monotonic=lambda: 1000.0))
    monkeypatch.setattr(uploader, "_LOOKAHEAD_ROUND_TRIPS", 0)
    file = PieceFile(sharer.chain.artifacts[0], sharer.downloads[sharer.digest])
    # A piece takes 0.11 s, which is just over five times the minimum lookahead.
    sharer.source.network.uplink.controller.spare_bytes_per_s = file.piece_bytes / 0.11
    for _ in range(declined_count):
        reply = PiecesMissing(sharer.digest, b"", is_reply=True)
        sharer.uploader.handle_message(sharer.request_first_piece(), reply)
    links = [sharer.request_first_piece() for _ in range(10)]
    assert sum(len(link.messages) for link in links) == expected_count


async def test_standby_receiver_gets_an_offer_only_from_an_idle_uplink(sharer, monkeypatch):
    monkeypatch.setattr(uploader, "time", SimpleNamespace(monotonic=lambda: 1000.0))
    first, second = sharer.request_first_piece(), sharer.request_first_piece()
    sharer.uploader.handle_open(standby := RecordingLink())
    standby.is_standby = True
    sharer.uploader.handle_message(standby, PiecesMissing(sharer.digest, b"\x01"))
    assert len(sharer.uploader.list_requests()) == 2
    for link in first, second:
        assert (len(link.messages), standby.messages) == (1, [])
        sharer.uploader.handle_message(link, PiecesMissing(sharer.digest, b"", is_reply=True))
    assert len(standby.messages) == 1


async def test_waiting_receiver_gets_an_offer_when_its_piece_arrives(sharer):
    download = sharer.downloads[sharer.digest]
    last_mask = (PieceFile(sharer.chain.artifacts[0], download).full_mask + 1) >> 1
    sharer.uploader.handle_open(link := RecordingLink())
    sharer.uploader.handle_message(link, PiecesMissing(sharer.digest, encode_mask(last_mask)))
    assert link.messages == []
    await download.write_chunks(0, sharer.chain.versions[0].buffer)
    sharer.source.make_offers()
    assert len(link.messages) == 1
