"""The HTTP client with which workers and relays download weights from the operator."""

from collections.abc import AsyncGenerator, Callable
from http import HTTPStatus
from ssl import SSLContext

import aiohttp
from aiohttp import web

from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.protocol.swarm import Priority
from rollex.transport.http import DOWNLOAD_KEEPALIVE_TIMEOUT_S, describe_connection_error
from rollex.transport.proxies import find_proxy, has_proxy
from rollex.weights.swarm.download_meter import DownloadMeter

CONNECT_TIMEOUT_S = 10.0
READ_TIMEOUT_S = 30.0
_IDLE_CONNECTION_TIMEOUT_S = 0.9 * DOWNLOAD_KEEPALIVE_TIMEOUT_S
_READ_BUFFER_BYTES = 1024 * 1024


class RelayCycleError(UnavailableError):
    """The upstream is itself waiting for this request, so it says nothing about the token."""


class ShareExceededError(UnavailableError):
    """A sound server has refused a relay's request because of the worker whose token it had."""


class HttpTransport:
    """An HTTP client that uses the proxy of `find_proxy`.

    `ssl` authenticates gateways; relays are checked against the system's authorities.
    `local_host` is the address to connect from; by default, any. `get_headers` adds to a request.
    """

    def __init__(
        self,
        *,
        ssl: SSLContext | aiohttp.Fingerprint | bool = True,
        local_host: str | None = None,
        get_headers: Callable[[], dict[str, str]] = dict,
        meter: DownloadMeter | None = None,
    ) -> None:
        self.meter = meter or DownloadMeter()
        self.has_proxy = has_proxy()
        self._ssl = ssl
        self._get_headers = get_headers
        self._local_host = local_host
        self._gateway_prefixes: tuple[str, ...] = ()
        self._session: aiohttp.ClientSession | None = None
        self._is_session_expired = False
        self._open_responses: set[aiohttp.ClientResponse] = set()

    def add_gateway(self, base_url: str) -> None:
        """Authenticate the URLs under `base_url` with `ssl`."""
        self._gateway_prefixes = tuple({*self._gateway_prefixes, f"{base_url}/"})

    def expire_connections(self) -> None:
        """Close all outbound connections at the next request, as after a sleep or an outage."""
        self._is_session_expired = True

    async def stream_body(
        self, url: str, token: str, priority: Priority
    ) -> AsyncGenerator[bytes, None]:
        """Yield the body of a GET as it arrives. Every failure is a `RollexError`."""
        await self.meter.wait_until_resumed()
        headers = {"Priority": f"u={priority.value}", "Accept-Encoding": "identity"}
        headers |= self._get_headers()
        if token:
            headers["Authorization"] = f"Bearer {token}"
        is_gateway = url.startswith(self._gateway_prefixes)
        if self._is_session_expired:
            self._is_session_expired = False
            await self.close()
        session = self._get_session()
        try:
            # Without redirects, no source can direct this machine at a third party.
            async with session.get(
                url,
                headers=headers,
                proxy=find_proxy(url, is_relay=not is_gateway) if self.has_proxy else None,
                ssl=self._ssl if is_gateway else True,
                allow_redirects=False,
            ) as response:
                if response.status == web.HTTPNotFound.status_code:
                    raise RefusedError(Reason.NOT_FOUND, f"GET {url} returned status 404")
                if response.status == web.HTTPForbidden.status_code:
                    raise RefusedError(Reason.UNAUTHENTICATED, f"GET {url} returned status 403")
                if response.status == HTTPStatus.LOOP_DETECTED:
                    raise RelayCycleError(f"GET {url} has passed that relay before")
                if response.status == HTTPStatus.TOO_MANY_REQUESTS:
                    raise ShareExceededError(f"GET {url} exceeds its worker's share")
                if response.status != web.HTTPOk.status_code:
                    raise UnavailableError(f"GET {url} returned status {response.status}")
                self._open_responses.add(response)
                try:
                    if session is not self._session:
                        _fail_body(response)
                    async for data in response.content.iter_any():
                        async for part in self.meter.pace_bytes(data):
                            yield part
                finally:
                    self._open_responses.discard(response)
        except (aiohttp.ClientError, OSError, ValueError) as error:
            raise UnavailableError(f"GET {url}: {describe_connection_error(error)}") from None

    async def close(self) -> None:
        """Close every connection. A `stream_body` in progress raises `UnavailableError`."""
        session, self._session = self._session, None
        for response in self._open_responses:
            _fail_body(response)
        if session is not None:
            await session.close()

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            connector = aiohttp.TCPConnector(
                local_addr=(self._local_host, 0) if self._local_host else None,
                keepalive_timeout=_IDLE_CONNECTION_TIMEOUT_S,
            )
            self._session = aiohttp.ClientSession(
                connector=connector,
                timeout=aiohttp.ClientTimeout(
                    sock_connect=CONNECT_TIMEOUT_S, sock_read=READ_TIMEOUT_S
                ),
                cookie_jar=aiohttp.DummyCookieJar(),
                auto_decompress=False,
                read_bufsize=_READ_BUFFER_BYTES,
            )
        return self._session


def _fail_body(response: aiohttp.ClientResponse) -> None:
    """Closing an aiohttp session cancels its read timeouts without waking the body's reader."""
    if not response.content.is_eof():
        response.content.set_exception(aiohttp.ClientConnectionError("the connection was closed"))
