"""The admin port of a process: /health and /metrics, for holders of the admin token."""

import contextlib
import hmac
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from functools import partial

from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from rollex.cluster.config.credentials import (
    Credential,
    derive_monitoring_token,
    load_secret,
    load_server_context,
)
from rollex.cluster.config.reloading import Reloader
from rollex.cluster.config.schema import Config
from rollex.cluster.expiry import check_certificate_expiry
from rollex.cluster.files import has_entry
from rollex.protocol.errors import RollexError
from rollex.transport.http import serve_http

HEALTH_TIMEOUT_S = 2.0

HealthCheck = Callable[[], Awaitable[object]]
"""Raises a RollexError that says why the process cannot do its job."""


def load_admin_token(config: Config) -> str:
    return load_secret(config, Credential.ADMIN_TOKEN).hex()


def load_monitoring_token(config: Config) -> str:
    """Return the token to send to an admin port, whose host must not learn the dashboard's."""
    names = (Credential.CLUSTER_SECRET, Credential.DASHBOARD_SECRET)
    has_full_token = any(has_entry(config.credentials_directory / name) for name in names)
    return _derive_token(load_admin_token(config)) if has_full_token else load_admin_token(config)


def create_token_loader(config: Config) -> Callable[[], str]:
    path = config.credentials_directory / Credential.ADMIN_TOKEN
    return Reloader(partial(load_admin_token, config), path).get_value


def is_authorized(request: web.Request, token: str) -> bool:
    header = request.headers.get("Authorization", "").encode(errors="replace")
    # A client sends the file's hexadecimal digits in the case in which they were written.
    return hmac.compare_digest(header.lower(), f"bearer {token}".encode())


def is_monitoring_authorized(request: web.Request, token: str) -> bool:
    """Accept the admin token and the one derived from it, whichever of them `token` is."""
    with contextlib.suppress(ValueError):
        scheme, presented = request.headers.get("Authorization", "").split()
        if scheme.lower() == "bearer" and hmac.compare_digest(_derive_token(presented), token):
            return True
    return is_authorized(request, token) or is_authorized(request, _derive_token(token))


def _derive_token(token: str) -> str:
    return derive_monitoring_token(bytes.fromhex(token)).hex()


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


def serve_admin_port(
    config: Config, port: int, check_health: HealthCheck
) -> AbstractAsyncContextManager[int]:
    load_token = create_token_loader(config)

    @web.middleware
    async def require_token(request: web.Request, handler: Handler) -> web.StreamResponse:
        if not is_monitoring_authorized(request, load_token()):
            raise build_unauthorized_error()
        return await handler(request)

    async def check_process() -> None:
        await check_health()
        check_certificate_expiry(config)

    app = create_admin_app(check_process)
    app.middlewares.append(require_token)
    return serve_http(app, config.listen_host, port, load_server_context(config))
