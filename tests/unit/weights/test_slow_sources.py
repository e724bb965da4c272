"""A relay or an upstream that is slow, but reports no error, is replaced."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from rollex.weights.swarm import grant_download, relay
from tests.support.known_issues import mark_known_issue


@mark_known_issue("each piece has its own timeout", is_deterministic=False)
async def test_relay_below_the_minimum_rate_fails_although_each_piece_is_in_time(monkeypatch):
    monkeypatch.setattr(grant_download, "RELAY_TIMEOUT_S", 0.5)
    transfer = Mock(open_mask=2**32 - 1, file=Mock(piece_bytes=1000))
    grant = Mock(byte_count=32_000, offset=0, relay_url="http://127.0.0.1")
    download = grant_download.GrantDownload(grant, transfer, Mock())
    monkeypatch.setattr(download, "_fetch_pieces", lambda pieces: asyncio.sleep(0.05))
    await download.run()
    assert download.get_report().has_relay_failed


async def test_upstream_is_demoted_when_the_caller_times_out(monkeypatch):
    monkeypatch.setattr(relay, "SLOW_UPSTREAM_DURATION_S", 0.0, raising=False)
    hung, healthy = Mock(fetch_index=lambda digest: asyncio.Event().wait()), AsyncMock()
    source = relay.FailoverSource([hung, healthy])
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(source.fetch_index(b""), 0.05)
    index = await asyncio.wait_for(source.fetch_index(b""), 10)
    assert index is healthy.fetch_index.return_value
