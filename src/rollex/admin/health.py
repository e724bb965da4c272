"""Ask a process's admin port whether the process can do its job."""

import aiohttp

from rollex.cluster.config import Config
from rollex.cluster.credentials import load_client_context
from rollex.cluster.monitoring import HEALTH_TIMEOUT_S, load_admin_token
from rollex.transport.addresses import format_address


async def find_health_problem(config: Config, host: str, port: int) -> str | None:
    """Return why the process on `host` and `port` is unhealthy, or None if it is healthy."""
    url = f"{'https' if config.tls else 'http'}://{format_address(host, port)}/health"
    headers = {"Authorization": f"Bearer {load_admin_token(config)}"}
    timeout = aiohttp.ClientTimeout(total=2 * HEALTH_TIMEOUT_S)
    try:
        async with (
            aiohttp.ClientSession(headers=headers, timeout=timeout) as session,
            session.get(url, ssl=load_client_context(config) or True) as response,
        ):
            if response.ok:
                return None
            if response.status == 503:
                return str((await response.json())["detail"])
            return f"{url} answered {response.status} {response.reason}"
    except TimeoutError:
        return f"{url} did not answer within {timeout.total:g} s"
    except aiohttp.ClientConnectorError as error:
        return f"{url} is unreachable: {error.os_error}"
    except aiohttp.ClientError as error:
        return f"{url} did not answer: {error}"
