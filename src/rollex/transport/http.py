"""What every HTTP server and client shares."""

import contextlib
from collections.abc import AsyncIterator
from ssl import SSLContext
from urllib.request import getproxies, proxy_bypass

from aiohttp import web
from yarl import URL

from rollex.protocol.errors import RollexError, UnavailableError

LISTEN_BACKLOG = 4096
KEEPALIVE_TIMEOUT_S = 60.0
_SHUTDOWN_TIMEOUT_S = 0.1


@contextlib.asynccontextmanager
async def open_app_runner(app: web.Application) -> AsyncIterator[web.AppRunner]:
    """Yield a runner with no listener. A handler is cancelled if its client disconnects."""
    runner = web.AppRunner(
        app,
        access_log=None,
        handler_cancellation=True,
        keepalive_timeout=KEEPALIVE_TIMEOUT_S,
        shutdown_timeout=_SHUTDOWN_TIMEOUT_S,
    )
    await runner.setup()
    try:
        yield runner
    finally:
        await runner.cleanup()


@contextlib.asynccontextmanager
async def serve_http(
    app: web.Application, host: str | None, port: int, ssl_context: SSLContext | None = None
) -> AsyncIterator[int]:
    """Serve `app` and yield its port."""
    async with open_app_runner(app) as runner:
        site = web.TCPSite(runner, host, port, ssl_context=ssl_context, backlog=LISTEN_BACKLOG)
        try:
            await site.start()
        except OSError as error:
            raise RollexError(f"cannot listen on {host or '*'}:{port}: {error}") from error
        yield int(runner.addresses[0][1])


def find_proxy(url: str) -> URL | None:
    """Return the proxy that the environment names for `url`, if any."""
    try:
        parsed = URL(url)
        proxy = getproxies().get(parsed.scheme)
        if not proxy or proxy_bypass(parsed.host_port_subcomponent or ""):
            return None
        return URL(proxy if "://" in proxy else f"http://{proxy}")
    except ValueError as error:
        raise UnavailableError(f"the gateway or proxy URL is invalid: {error}") from error
