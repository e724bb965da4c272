"""What a receiver does with a source that withdraws the pieces that it has offered."""

import pytest

from rollex.protocol.swarm import PieceChosen, PieceData, PiecesMissing, PiecesOffered
from rollex.weights.cache.download import Download
from rollex.weights.swarm.downloader import Downloader
from rollex.weights.swarm.pieces import PieceFile, decode_mask, encode_mask
from rollex.weights.swarm.transfer import Transfer
from tests.support.weights import VersionChain
from tests.unit.weights.test_uploader import RecordingLink


@pytest.mark.parametrize("is_forwarded", [False, True])
@pytest.mark.parametrize("sent_data", [[], [b"x"]])
async def test_source_that_withdraws_twice_gets_no_other_of_that_transfer(is_forwarded, sent_data):
    chain, downloader = VersionChain(), Downloader(lambda _: None)
    await chain.publish_versions()
    digest = chain.artifacts[0].file.index_digest
    file = PieceFile(chain.artifacts[0], Download(digest, await chain.source.fetch_index(digest)))
    offer = PiecesOffered(digest, encode_mask(file.full_mask))
    hostile, honest = RecordingLink(), RecordingLink()
    for link in (hostile, honest):
        downloader.handle_open(link)

    def start_transfer():
        transfer = Transfer(file, lambda: None, downloader.announce_open_pieces)
        (downloader.request_forwarded if is_forwarded else downloader.set_transfer)(transfer)
        return transfer

    def is_offer_accepted(link):
        link.messages.clear()
        downloader.handle_message(link, offer)
        return any(isinstance(message, PieceChosen) for message in link.messages)

    transfer = start_transfer()
    for _ in range(2):
        assert is_offer_accepted(hostile)
        for data in (*sent_data, b""):
            downloader.handle_message(hostile, PieceData(data))

    assert not is_offer_accepted(hostile)
    # A request would make an honest source repeat its offer without end.
    assert not any(decode_mask(m.mask) for m in hostile.messages if isinstance(m, PiecesMissing))
    assert transfer.open_mask == file.full_mask
    assert is_offer_accepted(honest)
    start_transfer()
    assert is_offer_accepted(hostile)
