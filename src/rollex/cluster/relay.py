"""The process of `rollex relay`, which needs no cluster configuration or credentials."""

import asyncio
import logging
import ssl
from contextlib import AsyncExitStack, aclosing
from functools import partial

from aiohttp import web

from rollex.cluster.monitoring import HEALTH_TIMEOUT_S, create_admin_app
from rollex.transport.addresses import parse_address
from rollex.transport.http import serve_http
from rollex.weights.swarm.relay import RelayOptions, RelayService

logger = logging.getLogger(__name__)


async def serve_relay(
    options: RelayOptions,
    listen_address: str,
    admin_address: str | None,
    server_context: ssl.SSLContext | None,
) -> None:
    """Serve until cancelled."""
    relay, app = RelayService(options), web.Application()
    app.add_routes(relay.create_routes())
    apps = [(app, listen_address)]
    if admin_address is not None:
        apps.append(
            (create_admin_app(partial(relay.check_health, HEALTH_TIMEOUT_S)), admin_address)
        )
    async with aclosing(relay), AsyncExitStack() as servers:
        for app, address in apps:
            server = serve_http(app, *parse_address(address), server_context)
            await servers.enter_async_context(server)
        logger.info("relaying %s on %s", ", ".join(options.upstream_urls), listen_address)
        await asyncio.Future()
