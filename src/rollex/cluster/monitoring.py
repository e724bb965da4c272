"""The admin port of a process: /health and /metrics, for holders of the admin token."""

import hmac
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from functools import partial

from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from rollex.cluster.config.credentials import Credential, load_secret, load_server_context
from rollex.cluster.config.reloading import Reloader
from rollex.cluster.config.schema import Config
from rollex.cluster.expiry import check_certificate_expiry
from rollex.protocol.errors import RollexError
from rollex.transport.http import serve_http

HEALTH_TIMEOUT_S = 2.0

HealthCheck = Callable[[], Awaitable[object]]
"""Raises a RollexError that says why the process cannot do its job."""


def load_admin_token(config: Config) -> str:
    return load_secret(config, Credential.ADMIN_TOKEN).hex()


def create_token_loader(config: Config) -> Callable[[], str]:
    path = config.credentials_directory / Credential.ADMIN_TOKEN
    return Reloader(partial(load_admin_token, config), path).get_value


def is_authorized(request: web.Request, token: str) -> bool:
    header = request.headers.get("Authorization", "").encode(errors="replace")
    # A client sends the file's hexadecimal digits in the case in which they were written.
    return hmac.compare_digest(header.lower(), f"bearer {token}".encode())


def build_unauthorized_error() -> web.HTTPException:
    return web.HTTPUnauthorized(
        text="the Authorization header must be 'Bearer' and the admin token\n",
        headers={"WWW-Authenticate": "Bearer"},
    )


def create_admin_app(check_health: HealthCheck) -> web.Application:
    async def get_health(_request: web.Request) -> web.Response:
        try:
            await check_health()
        except RollexError as error:
            return web.json_response({"is_healthy": False, "detail": str(error)}, status=503)
        return web.json_response({"is_healthy": True, "detail": "ok"})

    async def get_metrics(_request: web.Request) -> web.Response:
        return web.Response(body=generate_latest(), headers={"Content-Type": CONTENT_TYPE_LATEST})

    app = web.Application()
    app.add_routes([web.get("/health", get_health), web.get("/metrics", get_metrics)])
    return app


def serve_app(config: Config, app: web.Application, port: int) -> AbstractAsyncContextManager[int]:
    """Serve `app` on `config.listen_host`, with the machine's certificate if TLS is on."""
    return serve_http(app, config.listen_host, port, load_server_context(config))


def serve_admin_port(
    config: Config, port: int, check_health: HealthCheck
) -> AbstractAsyncContextManager[int]:
    load_token = create_token_loader(config)

    @web.middleware
    async def require_token(request: web.Request, handler: Handler) -> web.StreamResponse:
        if not is_authorized(request, load_token()):
            raise build_unauthorized_error()
        return await handler(request)

    async def check_process() -> None:
        await check_health()
        check_certificate_expiry(config)

    app = create_admin_app(check_process)
    app.middlewares.append(require_token)
    return serve_app(config, app, port)
