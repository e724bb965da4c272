"""Workers leave a gateway only if it is much slower than most, and return later."""

import asyncio
import math
from functools import partial
from types import SimpleNamespace

import aiohttp
import pytest

from rollex.gateway import redirects
from rollex.gateway.latency import MIN_LATENCY_COUNT, LatencyWindow
from rollex.protocol.messages import REDIRECT_PARAMETER, Committed, Redirect
from rollex.worker import handover
from rollex.worker.link import WebSocketLink
from tests.support.exchange import check_invariants
from tests.support.volunteers import open_memory_cluster
from tests.support.waiting import wait_until

CHECK_INTERVAL_S = 0.2
# Longer than a `LatencyWindow`, so most checks see no reveal finish.
SLOW_WRITE_S = 0.7
OBSERVATION_S = 3 * redirects.CONFIRMATION_COUNT * SLOW_WRITE_S


@pytest.fixture
def slow_urls():
    """The gateways whose writes take `SLOW_WRITE_S`."""
    return set()


@pytest.fixture
def stalled_urls():
    """The gateways whose writes do not finish."""
    return set()


@pytest.fixture
async def cluster(monkeypatch, slow_urls, stalled_urls):
    async def put_blobs(url, blobs, **options):
        await wait_until(lambda: url not in stalled_urls)
        await asyncio.sleep(SLOW_WRITE_S if url in slow_urls else 0)
        return await stores.put_blobs(blobs, **options)

    monkeypatch.setattr(redirects, "CHECK_INTERVAL_S", CHECK_INTERVAL_S)
    monkeypatch.setattr(redirects, "MIN_REDIRECT_INTERVAL_S", 1.0)
    async with open_memory_cluster(gateway_count=2) as opened:
        stores = opened.stores
        for url in opened.urls:
            await opened.stop_gateway(url)
            opened.stores = SimpleNamespace(
                get_blobs=stores.get_blobs, put_blobs=partial(put_blobs, url)
            )
            await opened.start_gateway(url, advertised_urls=opened.urls)
        yield opened
        check_invariants(opened.state)


async def add_volunteer_at(
    cluster, url, *, slot_count=MIN_LATENCY_COUNT, create_link=WebSocketLink
):
    """Return a worker whose random ranking begins with `url`."""
    while True:
        volunteer = cluster.add_volunteer(slot_count=slot_count, link=create_link())
        await volunteer.wait_for_running(slot_count)
        if volunteer.gateway_url == url:
            return volunteer
        await volunteer.kill()


async def add_busy_volunteers(cluster, **options):
    volunteers = [await add_volunteer_at(cluster, url, **options) for url in cluster.urls]
    for volunteer in volunteers:
        volunteer.permit_batches(100_000)
    return volunteers


async def test_worker_leaves_a_slow_gateway_and_returns(cluster, slow_urls, monkeypatch):
    monkeypatch.setattr(handover, "MAX_MOVE_DELAY_S", 0.1)
    monkeypatch.setattr(handover, "RETURN_DELAY_RANGE_S", (4.0, 4.0))
    volunteer, _ = await add_busy_volunteers(cluster)
    slow_urls.add(cluster.urls[0])
    await volunteer.wait_until(lambda: volunteer.gateway_url == cluster.urls[1])
    slow_urls.clear()
    await asyncio.sleep(1)
    assert volunteer.link.attempted_urls == cluster.urls
    await volunteer.wait_until(lambda: volunteer.gateway_url == cluster.urls[0])
    assert not volunteer.events["disconnected"]
    assert not cluster.state.totals.lost_lease_counts


async def test_redirects_are_limited_and_begin_with_the_most_slots(cluster, slow_urls, monkeypatch):
    monkeypatch.setattr(redirects, "REDIRECTS_PER_GATEWAY", 1)
    volunteers = [await add_volunteer_at(cluster, cluster.urls[0], slot_count=n) for n in (1, 8)]
    await add_busy_volunteers(cluster)
    slow_urls.add(cluster.urls[0])
    await wait_until(lambda: cluster.urls[1] in volunteers[1].link.attempted_urls)
    assert volunteers[0].link.attempted_urls == cluster.urls[:1]


async def test_new_connection_is_not_redirected(cluster, slow_urls, monkeypatch):
    volunteer, _ = await add_busy_volunteers(cluster)
    monkeypatch.setattr(redirects, "MIN_REDIRECT_INTERVAL_S", 60.0)
    new_volunteer = await add_volunteer_at(cluster, cluster.urls[0])
    slow_urls.add(cluster.urls[0])
    await volunteer.wait_until(lambda: volunteer.gateway_url == cluster.urls[1])
    assert new_volunteer.link.attempted_urls == cluster.urls[:1]


async def test_no_worker_moves_while_all_gateways_are_slow(cluster, slow_urls):
    volunteers = await add_busy_volunteers(cluster)
    slow_urls.update(cluster.urls)
    await asyncio.sleep(OBSERVATION_S)
    assert [len(each.link.attempted_urls) for each in volunteers] == [1, 1]


async def test_gateway_is_isolated_only_if_it_alone_cannot_write(
    cluster, stalled_urls, monkeypatch
):
    monkeypatch.setattr(handover, "MAX_MOVE_DELAY_S", 0.1)
    volunteer, other_volunteer = await add_busy_volunteers(cluster)
    await asyncio.sleep(2 * redirects.CONFIRMATION_COUNT * CHECK_INTERVAL_S)
    stalled_urls.update(cluster.urls)
    await asyncio.sleep(2 * redirects.MAX_LATENCY_AGE_S)
    async with aiohttp.request("GET", cluster.urls[0] + redirects.LATENCY_PATH) as response:
        assert await response.text() == "inf"
    assert not volunteer.events["disconnected"]

    stalled_urls.remove(cluster.urls[1])
    await volunteer.submit_samples()
    assert volunteer.events["disconnected"]

    stalled_urls.clear()
    await volunteer.wait_until(lambda: volunteer.gateway_url == cluster.urls[0])
    assert not other_volunteer.events["disconnected"]


async def test_redirect_is_not_sent_to_a_worker_that_did_not_request_it(cluster, slow_urls):
    def create_released_link():
        link = WebSocketLink()
        del link._query[REDIRECT_PARAMETER]
        return link

    released_volunteer, _ = await add_busy_volunteers(cluster, create_link=create_released_link)
    volunteer = await add_volunteer_at(cluster, cluster.urls[0], slot_count=1)
    slow_urls.add(cluster.urls[0])
    await volunteer.wait_until(lambda: volunteer.gateway_url == cluster.urls[1])
    assert released_volunteer.link.attempted_urls == cluster.urls[:1]


async def test_worker_ignores_a_redirect_to_an_unknown_gateway(cluster):
    volunteer = await add_volunteer_at(cluster, cluster.urls[0])
    messages = [Redirect([cluster.urls[1] + "/unknown"])]
    volunteer.link.filter_received = lambda each: (
        messages.pop() if messages and isinstance(each, Committed) else each
    )
    await volunteer.submit_samples()
    assert volunteer.link.attempted_urls == cluster.urls[:1]


@pytest.mark.parametrize(
    ("latency_s", "other_latencies_s", "expected_urls"),
    [
        (0.2, [0.05, 0.05, 0.2], ["b", "c"]),
        (0.2, [0.05, 0.2, 0.2], []),
        (0.2, [0.05, math.inf, math.nan], []),
        (0.03, [0.01, 0.01, 0.01], []),
        (2.0, [1.6, 1.6, 1.6], []),
    ],
)
def test_half_of_the_gateways_must_be_faster_by_both_margins(
    latency_s, other_latencies_s, expected_urls
):
    latencies_by_url = dict(zip("abcd", [latency_s, *other_latencies_s], strict=True))
    assert redirects.select_faster_urls(latency_s, latencies_by_url) == expected_urls


def test_one_stall_leaves_the_latency_window_before_it_is_confirmed():
    window = LatencyWindow()
    percentiles_s = []
    for latency_s in [1.0] + [0.01] * (redirects.CONFIRMATION_COUNT - 1):
        for _ in range(MIN_LATENCY_COUNT):
            assert window.end_interval() is None
            window.add_latency(latency_s)
        percentiles_s.append(window.end_interval())
    assert (percentiles_s[0], percentiles_s[-1]) == (1.0, 0.01)
