"""One failed relay or upstream leaves the others in use."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from rollex.protocol import swarm
from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.weights.cache.chunks import ChunkCache
from rollex.weights.swarm.grants import Root
from rollex.weights.swarm.member import Member
from rollex.weights.swarm.prober import Prober
from rollex.weights.swarm.relay import FailoverSource
from rollex.weights.swarm.tracker import Tracker
from tests.support.scenario import WAIT_TIMEOUT_S
from tests.support.weights import VersionChain


@pytest.mark.parametrize("artifact_index", [0, -1])
async def test_worker_gets_another_relay_after_one_has_failed(artifact_index):
    chain, grants = VersionChain(), []
    await chain.publish_versions(3)
    roots = [Root("", 1e6), Root("http://first", 1e9), Root("http://second", 1e9)]
    tracker = Tracker(ChunkCache(chain.source, 10**6), roots, Prober(True))
    await tracker.update_manifest(chain.manifest)
    member = Member(1, None, grants.append, 1)
    tracker.add_worker(member)
    file = chain.artifacts[artifact_index].file
    for has_failed in (True, False, True, False):
        tracker.handle_request(member, swarm.GrantRequest(file.index_digest))
        tracker.handle_request(member, swarm.GrantEnded(file.size, has_failed))
    urls = [each.relay_url for each in grants if isinstance(each, swarm.DownloadGrant)]
    assert urls == ["http://first", "http://second", "http://second", ""]


@pytest.mark.parametrize("order", [1, -1])
async def test_refusal_holds_while_another_upstream_is_down(order):
    errors = [RefusedError(Reason.BANNED, "banned"), UnavailableError("down")][::order]
    source = FailoverSource(Mock(fetch_body=AsyncMock(side_effect=error)) for error in errors)
    for _ in range(2):
        with pytest.raises(RefusedError):
            await source.check_token("token", bytes(32))


@pytest.mark.parametrize("order", [1, -1])
async def test_refusal_does_not_wait_for_an_upstream_that_hangs(monkeypatch, order):
    async def wait_forever(*_arguments):
        await asyncio.Event().wait()

    monkeypatch.setattr("rollex.weights.swarm.relay.SLOW_UPSTREAM_DURATION_S", 0.5)
    calls = [AsyncMock(side_effect=RefusedError(Reason.BANNED, "banned")), wait_forever][::order]
    source = FailoverSource(Mock(fetch_body=call) for call in calls)
    with pytest.raises(RefusedError):
        await asyncio.wait_for(source.check_token("token", bytes(32)), WAIT_TIMEOUT_S)
