"""A store that never answers one request, but answers the others on the same connection."""

import asyncio
import contextlib

from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.store_connection import StoreMethod
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import Reason, RefusedError
from rollex.storage.blob_batch import COUNT, create_blob, encode_batch
from rollex.transport.server import RpcServer
from tests.support.stores import SECURITY
from tests.support.volunteers import cancel_task

DATA = b"payload"
DIGEST = compute_digest(DATA)


async def test_read_asks_the_other_store_again_while_the_hung_one_is_busy():
    refused_requests = []

    def hang_on_digest(request):
        if DIGEST not in bytes(request.body):
            request.reply(COUNT.pack(1), *encode_batch([]))

    def refuse_digest_once(request):
        if DIGEST not in bytes(request.body):
            request.reply(COUNT.pack(1), *encode_batch([]))
        elif refused_requests:
            request.reply(COUNT.pack(1), *encode_batch([create_blob(DIGEST, 0, DATA)]))
        else:
            refused_requests.append(request)
            raise RefusedError(Reason.UNAVAILABLE, "the store is restarting")

    async def read_absent_blobs(client):
        while True:
            await client.get_blobs([bytes(32)])
            await asyncio.sleep(0.02)

    with contextlib.ExitStack() as stack:
        addresses = []
        for handler in (hang_on_digest, refuse_digest_once):
            server = RpcServer(SECURITY, {StoreMethod.GET: handler})
            addresses.append(
                await stack.enter_context(contextlib.closing(server)).listen("127.0.0.1:0")
            )
        client = stack.enter_context(contextlib.closing(BlobClient(addresses, SECURITY)))
        reader = asyncio.create_task(read_absent_blobs(client))
        try:
            async with asyncio.timeout(30):
                assert await client.get_blobs([DIGEST]) == [DATA]
        finally:
            await cancel_task(reader)
