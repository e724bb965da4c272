"""What every HTTP server and client shares."""

import contextlib
import logging
import os
from collections.abc import AsyncIterator
from http import HTTPStatus
from ssl import SSLContext

import aiohttp
from aiohttp import web
from aiohttp.http import HttpProcessingError

from rollex.protocol.messages import PROTOCOL_VERSION
from rollex.transport.listeners import create_listeners
from rollex.transport.proxies import INVALID_URL_DETAIL

LISTEN_BACKLOG = 4096
KEEPALIVE_TIMEOUT_S = 60.0
# Of a connection to a gateway that has shown a download token. A worker gets a grant only for some
# versions, and a TLS handshake costs as much as several samples (journal/gateway-cpu.md).
DOWNLOAD_KEEPALIVE_TIMEOUT_S = 1800.0
_SHUTDOWN_TIMEOUT_S = 0.1


def _is_server_error(record: logging.LogRecord) -> bool:
    """aiohttp logs a traceback for each malformed request, which could fill a disk."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


_server_logger = logging.getLogger(__name__)
_server_logger.addFilter(_is_server_error)


@contextlib.asynccontextmanager
async def open_app_runner(
    app: web.Application, keepalive_timeout_s: float = KEEPALIVE_TIMEOUT_S
) -> AsyncIterator[web.AppRunner]:
    """Yield a runner with no listener. A handler is cancelled if its client disconnects."""
    runner = web.AppRunner(
        app,
        access_log=None,
        # No route takes a compressed body, and inflating one costs a thousand times its size.
        auto_decompress=False,
        handler_cancellation=True,
        keepalive_timeout=keepalive_timeout_s,
        logger=_server_logger,
        shutdown_timeout=_SHUTDOWN_TIMEOUT_S,
    )
    await runner.setup()
    try:
        yield runner
    finally:
        await runner.cleanup()


@contextlib.asynccontextmanager
async def serve_http(
    app: web.Application, host: str, port: int, ssl_context: SSLContext | None = None
) -> AsyncIterator[int]:
    """Serve `app` and yield its port."""
    async with open_app_runner(app) as runner:
        for listener in create_listeners(host, port, LISTEN_BACKLOG):
            site = web.SockSite(runner, listener, ssl_context=ssl_context, backlog=LISTEN_BACKLOG)
            await site.start()
        yield int(runner.addresses[0][1])


def describe_connection_error(error: Exception) -> str:
    """Name the layer that failed: the proxy, DNS, TCP, TLS, HTTP or the protocol version.

    aiohttp's errors can quote the proxy's URL with its password, so raise the result `from None`.
    """
    match error:
        case aiohttp.ClientHttpProxyError():
            return f"proxy: it refused the tunnel with HTTP {error.status}"
        case aiohttp.WSServerHandshakeError(status=HTTPStatus.UPGRADE_REQUIRED):
            return f"version: the gateway refuses protocol {PROTOCOL_VERSION}; upgrade rollex"
        case aiohttp.WSServerHandshakeError():
            return f"HTTP: the server answered {error.status} instead of opening a WebSocket"
        case aiohttp.ClientResponseError():
            return f"HTTP: the server or proxy sent an invalid response (status {error.status})"
        case aiohttp.ClientProxyConnectionError():
            return f"proxy: cannot reach {error.host}:{error.port} ({_describe_os_error(error)})"
        case aiohttp.ClientConnectorDNSError():
            return f"DNS: cannot resolve {error.host}"
        case aiohttp.ClientConnectorCertificateError():
            cause = getattr(error.certificate_error, "verify_message", error.certificate_error)
            return f"TLS: the certificate of {error.host} is not trusted ({cause})"
        case aiohttp.ClientSSLError():
            return f"TLS: the handshake with {error.host} failed ({error.os_error})"
        case aiohttp.ClientConnectorError():
            return f"TCP: cannot reach {error.host}:{error.port} ({_describe_os_error(error)})"
        case aiohttp.NonHttpUrlClientError() | ValueError():
            return INVALID_URL_DETAIL
        case _:
            return f"HTTP: {type(error).__name__}: {' '.join(str(error).split())[:200]}"


def _describe_os_error(error: aiohttp.ClientConnectorError) -> str:
    if winerror := getattr(error.os_error, "winerror", None):
        # Windows maps most socket errors to EINVAL.
        return f"{error.os_error.strerror}, Windows error {winerror}"
    return os.strerror(error.errno) if error.errno else str(error.os_error)
