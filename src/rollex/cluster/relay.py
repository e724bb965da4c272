"""The process of `rollex relay`, which needs no cluster configuration or credentials."""

import asyncio
import logging
import ssl
from pathlib import Path

from aiohttp import web

from rollex.protocol.errors import ConfigError
from rollex.transport.addresses import parse_address
from rollex.transport.http import serve_http
from rollex.weights.relay import RelayOptions, open_relay

logger = logging.getLogger(__name__)


def load_authority(ca_file: Path) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise ConfigError(f"cannot load the CA certificate {ca_file}: {error}") from error


async def serve_relay(
    options: RelayOptions, listen_address: str, server_context: ssl.SSLContext | None
) -> None:
    """Serve until cancelled."""
    async with open_relay(options) as routes:
        app = web.Application()
        app.add_routes(routes)
        async with serve_http(app, *parse_address(listen_address), server_context):
            logger.info("relaying %s on %s", ", ".join(options.upstream_urls), listen_address)
            await asyncio.Future()
