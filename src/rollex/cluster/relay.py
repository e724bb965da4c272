"""The process of `rollex relay`, which needs no cluster configuration or credentials."""

import asyncio
import logging
import ssl
from contextlib import AsyncExitStack, aclosing
from functools import partial

from aiohttp import web

from rollex.cluster.monitoring import HEALTH_TIMEOUT_S, create_admin_app
from rollex.gateway.download_connections import DownloadConnections
from rollex.gateway.listener import serve_with_accept_queue
from rollex.transport.addresses import parse_address
from rollex.transport.http import serve_http
from rollex.weights.swarm.relay import RelayOptions, RelayService

logger = logging.getLogger(__name__)

_PRUNE_INTERVAL_S = 60.0
# A worker's wait for its connection counts towards its timeout on the relay.
_ACCEPT_BATCH_SIZE = 512


async def serve_relay(
    options: RelayOptions,
    listen_address: str,
    admin_address: str | None,
    server_context: ssl.SSLContext | None,
) -> None:
    """Serve until cancelled."""
    relay, app = RelayService(options), web.Application()
    app.add_routes(relay.create_routes())
    connections = DownloadConnections()
    app.on_response_prepare.append(connections.authenticate_download)
    async with aclosing(relay), AsyncExitStack() as servers:
        server = serve_with_accept_queue(
            app, *parse_address(listen_address), server_context, min_batch_size=_ACCEPT_BATCH_SIZE
        )
        await servers.enter_async_context(server)
        if admin_address is not None:
            admin_app = create_admin_app(partial(relay.check_health, HEALTH_TIMEOUT_S))
            server = serve_http(admin_app, *parse_address(admin_address), server_context)
            await servers.enter_async_context(server)
        logger.info("relaying %s on %s", ", ".join(options.upstream_urls), listen_address)
        while True:
            await asyncio.sleep(_PRUNE_INTERVAL_S)
            connections.prune_connections(banned_worker_ids=())
