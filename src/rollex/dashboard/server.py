"""The dashboard's web server: static files, and JSON documents."""

import asyncio
import re
from collections.abc import Awaitable, Callable
from importlib import resources
from typing import Literal

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import REGISTRY

from rollex.cluster.clients import Clients
from rollex.cluster.config.credentials import load_server_context
from rollex.cluster.config.schema import Config
from rollex.cluster.monitoring import (
    build_unauthorized_error,
    create_token_loader,
    is_authorized,
)
from rollex.cluster.roles import run_role
from rollex.dashboard.metrics import ClusterCollector
from rollex.dashboard.monitor import Monitor
from rollex.gateway.listener import serve_with_accept_queue
from rollex.protocol.roles import Role

_STATIC_FILES = {
    "/": ("index.html", "text/html"),
    "/style.css": ("style.css", "text/css"),
    "/app.js": ("app.js", "text/javascript"),
    "/charts.js": ("charts.js", "text/javascript"),
    "/tables.js": ("tables.js", "text/javascript"),
    "/icon.svg": ("icon.svg", "image/svg+xml"),
}
# The page can load nothing from elsewhere and run no inline script, whatever text it is given.
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; base-uri 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}

_BodyReader = Callable[[web.Request], Awaitable[bytes]]


def run_dashboard_process(config: Config) -> None:
    async def serve(clients: Clients) -> None:
        monitor = Monitor(clients)
        REGISTRY.register(ClusterCollector(lambda: monitor.status))
        app = create_dashboard_app(monitor, create_token_loader(config), config.dashboard.public)
        address = (config.listen_host, config.dashboard.port)
        async with serve_with_accept_queue(app, *address, load_server_context(config)):
            await monitor.run()

    run_role(config, Role.DASHBOARD, config.admin.dashboard_port, serve)


def create_dashboard_app(
    monitor: Monitor,
    load_token: Callable[[], str],
    public: Literal["nothing", "leaderboard", "everything"],
) -> web.Application:
    app = web.Application()
    for path, (file_name, content_type) in _STATIC_FILES.items():
        app.router.add_get(path, _create_file_handler(file_name, content_type))

    async def read_accounts(request: web.Request) -> bytes:
        prefix = request.query.get("prefix", "")
        return msgspec.json.encode(monitor.find_accounts(prefix, _parse_page_index(request)))

    async def read_bans(request: web.Request) -> bytes:
        return await monitor.get_ban_page(_parse_page_index(request)).get_body()

    documents: dict[str, tuple[_BodyReader, bool]] = {
        "/api/leaderboard": (read_accounts, public != "nothing"),
        "/api/overview": (lambda _request: monitor.overview.get_body(), public == "everything"),
        "/api/bans": (read_bans, public == "everything"),
    }
    for path, (read_body, is_public) in documents.items():
        handler = _create_document_handler(read_body, None if is_public else load_token)
        app.router.add_get(path, handler)
    return app


def _parse_page_index(request: web.Request) -> int:
    text = request.query.get("page", "0")
    if not re.fullmatch("[0-9]{1,9}", text):
        raise web.HTTPBadRequest(text="page must be an integer from 0 to 999999999")
    return int(text)


def _create_file_handler(file_name: str, content_type: str) -> Handler:
    body = (resources.files("rollex.dashboard") / "static" / file_name).read_bytes()

    async def get_file(_request: web.Request) -> web.Response:
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=_HEADERS)

    return get_file


def _create_document_handler(
    read_body: _BodyReader, load_token: Callable[[], str] | None
) -> Handler:
    async def get_document(request: web.Request) -> web.Response:
        if load_token is not None and not is_authorized(request, load_token()):
            raise build_unauthorized_error()
        # A visitor who disconnects must not cancel the build, or each request would start one.
        body = await asyncio.shield(read_body(request))
        return web.Response(body=body, content_type="application/json", headers=_HEADERS)

    return get_document
