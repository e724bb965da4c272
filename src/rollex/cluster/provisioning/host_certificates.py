"""Gives a host its certificate: an issued one, or a supplied one that has been checked."""

import logging
from collections.abc import Collection, Iterable
from pathlib import Path
from urllib.parse import urlsplit

from rollex.cluster.config.credentials import Credential, write_credential
from rollex.cluster.config.schema import CONFIG_FILE_NAME, Config, load_config
from rollex.cluster.files import has_entry
from rollex.cluster.provisioning.certificates import check_certificate, issue_certificate
from rollex.protocol.errors import ConfigError
from rollex.protocol.roles import Role

_logger = logging.getLogger(__name__)


def check_supplied_certificates(
    ca_directory: Path, certificate_directory: Path, hosts: Iterable[str]
) -> None:
    for host in hosts:
        check_certificate(ca_directory, *_get_supplied_files(certificate_directory, host), host)


def check_gateway_certificate(
    config: Config, ca_directory: Path, certificate_directory: Path, host_directory: Path
) -> None:
    """Refuse a supplied certificate that no volunteer would accept from that gateway host.

    `config` is the operator's, with the host's cells selected.
    """
    host, configs = host_directory.name, [config]
    if has_entry(host_directory / CONFIG_FILE_NAME):
        configs.append(load_config(host_directory))
    if any(each.gateway.certificate_file for each in configs):
        return
    for index in config.list_cell_indexes(Role.GATEWAY):
        names = set(_list_public_hosts(config, [index]))
        _check_public_names(ca_directory, certificate_directory, host, names)


def _check_public_names(
    ca_directory: Path, certificate_directory: Path, host: str, names: Collection[str]
) -> None:
    missing_names = []
    for name in sorted(names):
        try:
            check_certificate(ca_directory, *_get_supplied_files(certificate_directory, host), name)
        except ConfigError:
            missing_names.append(name)
    message = f"the certificate of gateway {host!r} is not valid for {', '.join(missing_names)}"
    if len(missing_names) == len(names):
        raise ConfigError(f"{message}, under which volunteers reach the gateways of its cell")
    if missing_names and host not in names:
        _logger.warning("%s, so no such name may lead to that host", message)


def install_certificate(
    config: Config,
    host_directory: Path,
    roles: Collection[Role],
    certificate_directory: Path | None,
) -> None:
    """`config` is the operator's, with the host's cells selected."""
    host, output_directory = host_directory.name, host_directory / "credentials"
    if certificate_directory is None:
        indexes = config.list_cell_indexes(Role.GATEWAY) if Role.GATEWAY in roles else []
        names = [host, *_list_public_hosts(config, indexes)]
        issue_certificate(config.credentials_directory, output_directory, names)
        return
    certificate_file, key_file = _get_supplied_files(certificate_directory, host)
    write_credential(output_directory, Credential.CERTIFICATE, certificate_file.read_bytes())
    write_credential(output_directory, Credential.KEY, key_file.read_bytes())


def _list_public_hosts(config: Config, cell_indexes: Iterable[int]) -> list[str]:
    """Volunteers may reach a gateway under any URL of its cell, through DNS or a load balancer."""
    urls = [url for index in cell_indexes for url in config.list_cells()[index].gateway_urls]
    return [host for url in urls if (host := urlsplit(url).hostname)]


def _get_supplied_files(certificate_directory: Path, host: str) -> tuple[Path, Path]:
    return certificate_directory / f"{host}.pem", certificate_directory / f"{host}.key"
