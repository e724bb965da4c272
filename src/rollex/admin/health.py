"""Ask a process's admin port whether the process can do its job."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

import aiohttp
from cryptography import x509

from rollex.cluster.config.credentials import Credential, load_client_context
from rollex.cluster.config.schema import LOOPBACK_HOST, Config, load_config
from rollex.cluster.local.processes import PROCESSES_DIRECTORY_NAME
from rollex.cluster.monitoring import HEALTH_TIMEOUT_S, load_monitoring_token
from rollex.protocol.errors import RollexError
from rollex.transport.addresses import format_address
from rollex.transport.listeners import WILDCARD_HOSTS


def list_admin_ports(
    config_path: Path, role: str, cell_indexes: Sequence[int] = (0,)
) -> dict[str, int]:
    """Return the admin port of each process of `role` in those cells, by process name.

    In a directory of `rollex up`, it covers every cell.
    """
    parts = ["replica", "store"] if role == "ledger" else [role]
    processes_directory = config_path.with_name(PROCESSES_DIRECTORY_NAME)
    if processes_directory.is_dir():
        ports = {
            path.stem: getattr(load_config(path).admin, f"{part}_port")
            for part in parts
            for path in sorted(processes_directory.glob(f"{part}*.toml"))
        }
        if not ports:
            raise RollexError(f"`rollex up` started no {role} in {config_path.parent}")
        return ports
    config = load_config(config_path)
    if role == "gateway":
        indexes = range(config.gateway.process_count)
        ports = {f"gateway process {i}": config.get_gateway_admin_port(i) for i in indexes}
    else:
        ports = {part: getattr(config.admin, f"{part}_port") for part in parts}
    return {
        f"{name} of cell {index}" if len(cell_indexes) > 1 else name: config.select_cell(
            index
        ).get_cell_port(port)
        for index in cell_indexes
        for name, port in ports.items()
    }


async def find_health_problem(config: Config, host: str | None, port: int) -> str | None:
    """Return why the process on `host` and `port` is unhealthy, or None if it is healthy.

    Without `host`, ask this machine at the address on which its processes listen.
    """
    certified_name = _find_own_name(config) if host in (None, LOOPBACK_HOST) else None
    if host is None:
        host = LOOPBACK_HOST if config.listen_host in WILDCARD_HOSTS else config.listen_host
    url = f"{'https' if config.tls else 'http'}://{format_address(host, port)}/health"
    headers = {"Authorization": f"Bearer {load_monitoring_token(config)}"}
    timeout = aiohttp.ClientTimeout(total=2 * HEALTH_TIMEOUT_S)
    try:
        async with (
            aiohttp.ClientSession(headers=headers, timeout=timeout) as session,
            session.get(
                url,
                ssl=load_client_context(config) or True,
                server_hostname=certified_name,
            ) as response,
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


def _find_own_name(config: Config) -> str | None:
    """Return a name in this host's certificate. One from the operator's CA may omit loopback."""
    if not config.tls:
        return None
    with contextlib.suppress(OSError, ValueError):
        content = (config.credentials_directory / Credential.CERTIFICATE).read_bytes()
        hosts = _list_certified_hosts(x509.load_pem_x509_certificate(content))
        if hosts:
            return LOOPBACK_HOST if LOOPBACK_HOST in hosts else hosts[0].replace("*", "any")
    return None


def _list_certified_hosts(certificate: x509.Certificate) -> list[str]:
    """Like OpenSSL, use the common name if no subject alternative name is a host."""
    with contextlib.suppress(x509.ExtensionNotFound):
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        addresses = map(str, names.get_values_for_type(x509.IPAddress))
        if hosts := [*addresses, *names.get_values_for_type(x509.DNSName)]:
            return hosts
    attributes = certificate.subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)
    return [str(attribute.value) for attribute in attributes]
