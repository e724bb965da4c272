"""`watch_run` on a ledger that has lost its last entries, as `--trust-disk` can cause."""

from types import SimpleNamespace

import pytest

from rollex.exchange.machine import Exchange
from rollex.ledger.client.run_watcher import watch_run
from rollex.protocol.errors import RefusedError
from tests.support.volunteers import open_memory_cluster


@pytest.mark.parametrize("view_count", [1, 5])
async def test_watcher_stops_if_the_ledger_has_lost_a_version(view_count):
    """The ledger first returns one view `view_count` times, and the watcher yields it once."""
    async with open_memory_cluster() as cluster:
        snapshot = cluster.ledger.exchange.encode_snapshot()
        await cluster.publish_versions(3)
        old_exchange = Exchange.decode_snapshot(snapshot)
        exchanges = iter([cluster.ledger.exchange] * view_count + [old_exchange])

    async def run_query(query, **_options):
        return next(exchanges).query(query)

    views = watch_run(SimpleNamespace(query=run_query))
    assert (await anext(views)).manifest.version == 3
    with pytest.raises(RefusedError, match="went back from revision"):
        await anext(views)
