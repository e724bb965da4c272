"""A store whose replica lags deletes nothing, and must still keep to `disk_limit_mb`."""

import asyncio
import contextlib

from msgspec.structs import replace

from rollex.ledger.blobstore import server
from rollex.ledger.client.store_connection import StoreConnection
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import RollexError
from rollex.storage.blob_batch import create_blob, encode_batch
from tests.support.scenario import poll_until
from tests.support.stores import SECURITY, StoreCluster, create_blobs, store_everywhere


async def test_store_over_the_limit_takes_no_put_until_its_replica_has_caught_up(
    cluster: StoreCluster, monkeypatch
):
    monkeypatch.setattr(server, "MAX_FEED_LAG_S", 0.5, raising=False)
    cluster.disk_limit_mb = 0.1
    await store_everywhere(cluster, create_blobs(40))
    feed = cluster.feeds[2]
    create_update = feed.create_update

    def create_lagging_update(*arguments, **keywords):
        update = create_update(*arguments, **keywords)
        return replace(update, commit_time_ms=update.time_ms + lag_ms)

    async def is_put_taken():
        reply = asyncio.Future()
        blob = create_blob(compute_digest(b"payload"), 0, b"payload")
        store.start_put(encode_batch([blob]), reply.set_result)
        return not isinstance(await reply, RollexError)

    async def is_put_refused():
        return not await is_put_taken()

    with contextlib.closing(StoreConnection(cluster.addresses[2], SECURITY)) as store:
        lag_ms = 60_000
        monkeypatch.setattr(feed, "create_update", create_lagging_update)
        await poll_until(is_put_refused)
        lag_ms = 0
        await poll_until(is_put_taken)
