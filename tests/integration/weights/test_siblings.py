"""The processes of one gateway share their reads of step deltas."""

import asyncio
import secrets
import socket

import pytest

from rollex.gateway import siblings
from rollex.gateway.siblings import SiblingSource
from rollex.weights.cache.chunks import ChunkCache
from rollex.weights.files import fetch_file
from tests.support.weights import VersionChain


class Processes:
    def __init__(self, chain):
        self.chain, self.name = chain, f"rollex-test-{secrets.token_hex(8)}"
        self.sources = [SiblingSource(chain.source, self.name) for _ in range(4)]
        for source in self.sources:
            source.cache = ChunkCache(source, 10**6)

    async def read_next_delta(self):
        """Return how often its chunks were read from the ledger."""
        await self.chain.publish_versions()
        file = self.chain.artifacts[-1].file
        expected = await fetch_file(self.chain.source, file)
        self.chain.read_counts.clear()
        for source in self.sources:
            source.shared_digests = {file.index_digest}
        for data in await asyncio.gather(*(fetch_file(each.cache, file) for each in self.sources)):
            assert data == expected
        del self.chain.read_counts[file.index_digest]
        return set(self.chain.read_counts.values())


@pytest.fixture
async def processes():
    await (chain := VersionChain()).publish_versions()
    yield (processes := Processes(chain))
    for source in processes.sources:
        source.close()


async def test_delta_is_read_once_also_after_the_serving_process_ends(processes, monkeypatch):
    monkeypatch.setattr(siblings, "READ_TIMEOUT_S", 60)
    for _ in range(3):
        assert await processes.read_next_delta() == {1}
        [serving] = [source for source in processes.sources if source._is_serving]
        processes.sources.remove(serving)
        serving.close()
        await asyncio.sleep(0)


async def test_processes_read_from_the_ledger_while_the_serving_one_is_paused(
    processes, monkeypatch
):
    monkeypatch.setattr(siblings, "READ_TIMEOUT_S", 0.05)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("\0" + processes.name)
        listener.listen()
        assert await processes.read_next_delta() == {4}


async def test_wrong_bytes_from_the_socket_are_not_used(processes):
    async def send_zeros(_reader, writer):
        writer.write(bytes(100_000))
        writer.close()

    async with await asyncio.start_unix_server(send_zeros, "\0" + processes.name):
        assert await processes.read_next_delta() == {4}
