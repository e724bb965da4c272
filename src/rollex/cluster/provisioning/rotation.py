"""Replace a running cluster's secrets, manifest key and certificates, in two steps.

After either step the hosts may get their directories in any order, because a host from before the
step and one from after it always have a secret in common. A new CA needs a step before those,
because a host serves only one certificate, which every other host must already trust.
"""

from pathlib import Path

from rollex.cluster.config.credentials import (
    Credential,
    read_credential,
    read_secrets,
    write_secrets,
)
from rollex.cluster.config.schema import Config, load_config
from rollex.cluster.files import has_entry
from rollex.cluster.provisioning import roots
from rollex.cluster.provisioning.certificates import check_certificate, issue_certificate
from rollex.cluster.provisioning.changes import FleetChange
from rollex.cluster.provisioning.directories import (
    check_host_roles,
    find_host_roles,
    list_host_directories,
)
from rollex.cluster.provisioning.host_certificates import (
    check_gateway_certificate,
    check_supplied_certificates,
    install_certificate,
)
from rollex.cluster.provisioning.keys import (
    PREPARED_DIRECTORY_NAME,
    add_cluster_secret,
    has_prepared_root,
    replace_manifest_key,
    retire_manifest_keys,
    write_host_keys,
)
from rollex.cluster.provisioning.voters import update_voters
from rollex.protocol.errors import ConfigError
from rollex.protocol.roles import Role


def prepare_root(
    config_path: Path, certificate_directory: Path | None, change: FleetChange | None = None
) -> dict[Path, list[Role]]:
    """Create the trust root of the next rotation. Return the roles by credentials directory."""
    check_host_roles(config_path)
    if certificate_directory is not None:
        if not list_host_directories(config_path):
            raise ConfigError(f"--certificates needs named hosts, and {config_path} has none")
        _check_new_certificates(config_path, certificate_directory, certificate_directory)
    config, name = load_config(config_path), f"{PREPARED_DIRECTORY_NAME}/{Credential.SIGNING_KEY}"
    if change and change.is_resumed:
        roots.finish_preparation(config.credentials_directory)
    if not (change and change.has_replaced_credential(name)):
        roots.prepare_root(config, certificate_directory)
    return _update_hosts(config_path)


def has_new_authority(config_path: Path) -> bool:
    """Return whether the next retirement removes a CA."""
    directory = load_config(config_path).credentials_directory
    newest = read_credential(roots.find_newest_root(directory), Credential.CA_CERTIFICATE)
    return newest != read_credential(directory, Credential.CA_CERTIFICATE)


def rotate_credentials(
    config_path: Path, certificate_directory: Path | None, change: FleetChange | None = None
) -> dict[Path, list[Role]]:
    """Add new credentials beside the old ones. Return the roles by credentials directory."""
    check_host_roles(config_path)
    config = load_config(config_path)
    directory = config.credentials_directory
    host_directories = list_host_directories(config_path)
    ca_directory = roots.find_newest_root(directory)
    has_authority = has_entry(ca_directory / Credential.CA_KEY)
    if certificate_directory is not None:
        _check_new_certificates(config_path, ca_directory, certificate_directory)
    elif not has_authority:
        _check_installed_certificates(config_path)
    if not (change and change.has_replaced_credential(Credential.CLUSTER_SECRET)):
        add_cluster_secret(directory)
    roots.activate_root(directory)
    replace_manifest_key(directory)
    if has_authority and has_entry(directory / Credential.CERTIFICATE):
        issue_certificate(directory, directory, [])
    if has_authority or certificate_directory is not None:
        for path in host_directories:
            cell_config = _select_gateway_cells(config_path, path)
            roles = find_host_roles(config, path)
            install_certificate(cell_config, path, roles, certificate_directory)
    return _update_hosts(config_path)


def retire_credentials(config_path: Path) -> dict[Path, list[Role]]:
    """Keep only the newest credentials. Return the roles by credentials directory."""
    check_host_roles(config_path)
    directory = load_config(config_path).credentials_directory
    if has_prepared_root(directory):
        raise ConfigError("the prepared root is not in use; run `rollex credentials rotate` first")
    _check_installed_certificates(config_path)
    retire_manifest_keys(directory)
    roots.retire_earlier_authorities(directory)
    newest_secret = read_secrets(directory, Credential.CLUSTER_SECRET)[0]
    write_secrets(directory, Credential.CLUSTER_SECRET, [newest_secret])
    return _update_hosts(config_path)


def _select_gateway_cells(config_path: Path, host_directory: Path) -> Config:
    indexes = load_config(host_directory).list_cell_indexes(Role.GATEWAY)
    return load_config(config_path, {"gateway.cell_indexes": indexes})


def _check_new_certificates(
    config_path: Path, ca_directory: Path, certificate_directory: Path
) -> None:
    config = load_config(config_path)
    for path in list_host_directories(config_path):
        check_supplied_certificates(ca_directory, certificate_directory, [path.name])
        if Role.GATEWAY in find_host_roles(config, path):
            cell_config = _select_gateway_cells(config_path, path)
            check_gateway_certificate(cell_config, ca_directory, certificate_directory, path)


def _check_installed_certificates(config_path: Path) -> None:
    """While the CA is being replaced, refuse a host's certificate from the earlier one."""
    directory = load_config(config_path).credentials_directory
    if (ca_directory := roots.find_newest_root(directory)) == directory:
        return
    for path in list_host_directories(config_path):
        own = path / "credentials"
        check_certificate(
            ca_directory, own / Credential.CERTIFICATE, own / Credential.KEY, path.name
        )


def _update_hosts(config_path: Path) -> dict[Path, list[Role]]:
    config = load_config(config_path)
    roles_by_directory = {
        path / "credentials": find_host_roles(config, path)
        for path in list_host_directories(config_path)
    }
    for path, roles in roles_by_directory.items():
        write_host_keys(config.credentials_directory, path, roles)
    update_voters(list_host_directories(config_path))
    return roles_by_directory
