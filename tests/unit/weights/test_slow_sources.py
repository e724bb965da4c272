"""A relay or an upstream that is slow, but reports no error, is replaced."""

import asyncio
from contextlib import closing
from unittest.mock import AsyncMock, Mock

import pytest

from rollex.weights.swarm import grant_download, relay, relay_speed
from tests.simulation.world import World
from tests.support.virtual_time import VirtualLoop

PIECE_BYTES = 1000


@pytest.mark.parametrize("is_link_slow", [False, True])
def test_slow_relay_fails_only_if_the_gateway_is_faster(monkeypatch, is_link_slow):
    monkeypatch.setattr(relay_speed, "MAX_LAG_S", 0.5)
    monkeypatch.setattr(relay_speed, "PROBE_DURATION_S", 0.1)
    transfer = Mock(open_mask=2**32 - 1, file=Mock(piece_bytes=PIECE_BYTES))
    grant = Mock(byte_count=32 * PIECE_BYTES, offset=0, relay_url="http://127.0.0.1")
    relay_source, gateway_source, used_sources = Mock(), Mock(), []

    async def fetch_pieces(_pieces, source):
        used_sources.append(source)
        if source is relay_source or is_link_slow:
            await asyncio.sleep(0.05)

    download = grant_download.GrantDownload(
        grant, transfer, relay_source, gateway_source, relay_speed.RelaySpeed()
    )
    monkeypatch.setattr(download, "_fetch_pieces", fetch_pieces)
    world = World(seed=0)
    world.ms_per_tick = 1
    with closing(VirtualLoop(world)) as loop:
        monkeypatch.setattr(grant_download, "time", Mock(monotonic=loop.time))
        task = loop.create_task(download.run())
        world.run_for(60_000)
        task.result()
    assert gateway_source in used_sources
    assert download.get_report().has_relay_failed is not is_link_slow


def test_gateway_is_probed_only_for_a_slow_relay_and_once_per_interval():
    speed = relay_speed.RelaySpeed()

    def start_probe_after_pieces(now, bytes_per_s, open_bytes=10**7):
        for _ in range(10):
            speed.record_piece(bytes_per_s, 1.0)
        return speed.start_probe(now, open_bytes)

    assert start_probe_after_pieces(0, 10**6) is None
    assert start_probe_after_pieces(0, 30_000, open_bytes=PIECE_BYTES) is None
    assert start_probe_after_pieces(0, 30_000) == 120_000
    assert start_probe_after_pieces(relay_speed.PROBE_INTERVAL_S - 1, 30_000) is None
    assert start_probe_after_pieces(relay_speed.PROBE_INTERVAL_S, 30_000) == 120_000


async def test_upstream_is_demoted_when_the_caller_times_out(monkeypatch):
    monkeypatch.setattr(relay, "SLOW_UPSTREAM_DURATION_S", 0.0, raising=False)
    hung, healthy = Mock(fetch_index=lambda digest: asyncio.Event().wait()), AsyncMock()
    source = relay.FailoverSource([hung, healthy])
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(source.fetch_index(b""), 0.05)
    index = await asyncio.wait_for(source.fetch_index(b""), 10)
    assert index is healthy.fetch_index.return_value
