"""The files of a credentials directory. Running processes follow those that a rotation changes."""

import hmac
import ssl
from codecs import BOM_UTF8
from collections.abc import Callable
from enum import StrEnum
from functools import partial
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from nacl.signing import SigningKey

from rollex.cluster.config.addresses import create_address_resolver
from rollex.cluster.config.reloading import Reloader
from rollex.cluster.config.schema import Config, Voter
from rollex.cluster.files import has_entry
from rollex.protocol.errors import ConfigError
from rollex.protocol.roles import LIMITED_ROLES, Role
from rollex.protocol.signing import SignedDocument, Signer
from rollex.storage.atomic_files import write_atomically
from rollex.transport.security import DelegatingContext, Security

KEY_BYTES = 32
CLUSTER_ID_BYTES = 16


class Credential(StrEnum):
    """Each value is a file name. A secret is a line of hexadecimal."""

    CLUSTER_ID = "cluster-id"
    # Allows every call, and derives the secrets of the limited roles.
    CLUSTER_SECRET = "cluster-secret"
    GATEWAY_SECRET = "gateway-secret"
    VERIFIER_SECRET = "verifier-secret"
    # The `Voter` for whose host `VERIFIER_SECRET` was derived.
    VOTER = "voter.json"
    LEARNER_SECRET = "learner-secret"
    DASHBOARD_SECRET = "dashboard-secret"
    # Admits Prometheus and the operator's browser, and gives no access to the ledger. A host that
    # may not read the dashboard has the result of `derive_monitoring_token` in this file.
    ADMIN_TOKEN = "admin-token"
    # Signs run descriptions and manifests.
    MANIFEST_KEY = "manifest-key.json"
    # The operator's key, which delegates to the manifest key. Invites carry its public half.
    SIGNING_KEY = "signing-key"
    # Derives the invites of imported accounts.
    INVITE_KEY = "invite-key"
    CA_CERTIFICATE = "ca-certificate.pem"
    CA_KEY = "ca-key.pem"
    CERTIFICATE = "certificate.pem"
    KEY = "key.pem"


ROLE_SECRETS = {role: Credential(f"{role}-secret") for role in LIMITED_ROLES}


class ManifestKey(msgspec.Struct, frozen=True):
    format: Literal[1]
    private_key: Annotated[bytes, msgspec.Meta(min_length=KEY_BYTES, max_length=KEY_BYTES)]
    delegation: SignedDocument


def write_credential(directory: Path, credential: Credential, content: bytes) -> None:
    """Atomically and durably write a file that only its owner can read."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with write_atomically(directory / credential, 0o600) as partial_path:
        partial_path.write_bytes(content)


def write_secrets(directory: Path, credential: Credential, secrets: list[bytes]) -> None:
    lines = "".join(f"{secret.hex()}\n" for secret in secrets)
    write_credential(directory, credential, lines.encode())


def read_credential(directory: Path, credential: Credential) -> bytes:
    try:
        return (directory / credential).read_bytes()
    except OSError as error:
        raise ConfigError(
            f"cannot read credential {directory / credential}: {error.strerror}; "
            "docs/reference/operations.md lists which machines hold it"
        ) from error


def read_secrets(directory: Path, credential: Credential) -> list[bytes]:
    """Return the one or more secrets of a file, newest first."""
    content = read_credential(directory, credential)
    size = CLUSTER_ID_BYTES if credential is Credential.CLUSTER_ID else KEY_BYTES
    try:
        secrets = [bytes.fromhex(line) for line in content.decode("utf-8-sig").split()]
    except ValueError:
        secrets = []
    if {len(secret) for secret in secrets} != {size}:
        raise ConfigError(
            f"credential {directory / credential} is not {2 * size} hexadecimal digits"
        )
    return secrets


def derive_role_secrets(cluster_secrets: list[bytes], role: Role, host: str = "") -> list[bytes]:
    """A verifier's secrets are valid only with its `host`, so it cannot vote as another."""
    name = f"role/{role}/{host}" if role is Role.VERIFIER else f"role/{role}"
    return [hmac.digest(secret, name.encode(), "sha256") for secret in cluster_secrets]


def derive_monitoring_token(admin_token: bytes) -> bytes:
    """The result opens admin ports, but not the dashboard."""
    return hmac.digest(admin_token, b"monitoring", "sha256")


def read_voter(directory: Path) -> Voter | None:
    if not has_entry(directory / Credential.VOTER):
        return None
    content = read_credential(directory, Credential.VOTER).removeprefix(BOM_UTF8)
    try:
        return msgspec.json.decode(content, type=Voter)
    except msgspec.DecodeError as error:
        path = directory / Credential.VOTER
        raise ConfigError(f"credential {path} does not parse: {error}") from error


def load_voter(config: Config) -> Voter:
    directory = config.credentials_directory
    if voter := read_voter(directory):
        hosts = (voter.required_hosts_by_cell or {}).get(config.cell_index, voter.required_hosts)
        return Voter(voter.host, voter.is_standby, hosts)
    if has_entry(directory / Credential.VERIFIER_SECRET):
        raise ConfigError(
            f"{directory / Credential.VOTER} is missing; credentials from before 0.7.0 need "
            "`rollex credentials rotate`, and then a new copy on this host"
        )
    # Only the operator's directory has the key. Any other with the secret is a ledger host's.
    if config.verifier.voter == Voter() and not has_entry(directory / Credential.SIGNING_KEY):
        raise ConfigError(
            f"{directory} has no {Credential.VERIFIER_SECRET}, so this host is no verifier or was "
            "retired; `rollex host add HOST --verifier` writes it"
        )
    return config.verifier.voter


def list_limited_roles(directory: Path) -> list[Role]:
    return [role for role, name in ROLE_SECRETS.items() if has_entry(directory / name)]


def read_manifest_key(directory: Path) -> ManifestKey:
    path = directory / Credential.MANIFEST_KEY
    if not has_entry(path):
        raise ConfigError(
            f"{path} is missing; credentials from before 0.5.0 need `rollex credentials rotate`"
        )
    try:
        return msgspec.json.decode(
            read_credential(directory, Credential.MANIFEST_KEY), type=ManifestKey
        )
    except msgspec.DecodeError as error:
        raise ConfigError(f"credential {path} does not parse: {error}") from error


def load_secret(config: Config, credential: Credential) -> bytes:
    return read_secrets(config.credentials_directory, credential)[0]


def load_cell_id(config: Config) -> bytes:
    """Each cell has its own ID, so that none accepts another's connections or disks."""
    cluster_id = load_secret(config, Credential.CLUSTER_ID)
    if config.cell_index == 0:
        return cluster_id
    return hmac.digest(cluster_id, b"cell/%d" % config.cell_index, "sha256")[:CLUSTER_ID_BYTES]


def load_security(config: Config, role: Role | None = None, *, is_server: bool = False) -> Security:
    """Return the credentials for internal connections. Only servers need a certificate.

    `role` defaults to the operator or, on a host without the cluster's secret, to one of its roles.
    """
    directory = config.credentials_directory
    role = role or _find_default_role(directory)
    host = load_voter(config).host if role is Role.VERIFIER else ""

    def read_secret_function() -> Callable[[Role, str], list[bytes]]:
        if is_server:
            return partial(derive_role_secrets, read_secrets(directory, Credential.CLUSTER_SECRET))
        own_secrets = _read_role_secrets(directory, role, host)
        return lambda _role, _host: own_secrets

    paths = [directory / name for name in (Credential.CLUSTER_SECRET, *ROLE_SECRETS.values())]
    secret_function = Reloader(read_secret_function, *paths)
    return Security(
        load_cell_id(config),
        lambda client_role, client_host: secret_function.get_value()(client_role, client_host),
        load_server_context(config) if is_server else None,
        load_client_context(config),
        role,
        host,
        create_address_resolver(config),
    )


def create_signer_loader(config: Config) -> Callable[[], Signer]:
    def read_signer() -> Signer:
        key = read_manifest_key(config.credentials_directory)
        return Signer(SigningKey(key.private_key), key.delegation)

    return Reloader(read_signer, config.credentials_directory / Credential.MANIFEST_KEY).get_value


def load_client_context(config: Config) -> ssl.SSLContext | None:
    """Return a context that trusts only the cluster's CA, or None without TLS."""
    if not config.tls:
        return None
    return load_authority(config.credentials_directory / Credential.CA_CERTIFICATE)


def load_authority(ca_file: Path) -> ssl.SSLContext:
    def load_context() -> ssl.SSLContext:
        try:
            return ssl.create_default_context(cafile=ca_file)
        except OSError as error:
            raise ConfigError(f"cannot load the PEM CA certificate {ca_file}: {error}") from error

    return DelegatingContext(Reloader(load_context, ca_file).get_value)


def load_server_context(config: Config) -> ssl.SSLContext | None:
    if not config.tls:
        return None
    paths = _get_certificate_paths(config)
    return _create_reloading_context(partial(load_certificate, *paths), paths)


def load_public_context(config: Config) -> ssl.SSLContext | None:
    """Return the context that a gateway presents to volunteers."""
    gateway = config.gateway
    if gateway.certificate_file is not None and gateway.key_file is not None:
        paths = gateway.certificate_file, gateway.key_file
    elif config.tls:
        paths = _get_certificate_paths(config)
    else:
        return None

    def load_context() -> ssl.SSLContext:
        context = load_certificate(*paths)
        if group := gateway.key_exchange_group:
            try:
                context.set_ecdh_curve(group)
            except (ValueError, ssl.SSLError) as error:
                raise ConfigError(
                    f"gateway.key_exchange_group = {group!r}: "
                    f"{ssl.OPENSSL_VERSION} cannot select it"
                ) from error
        return context

    return _create_reloading_context(load_context, paths)


def load_certificate(certificate_file: Path, key_file: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    try:
        # The empty password turns an encrypted key into an error instead of a prompt.
        context.load_cert_chain(certificate_file, key_file, password="")
    except OSError as error:
        raise ConfigError(
            f"cannot load certificate {certificate_file} with key {key_file}: {error}"
        ) from error
    return context


def _find_default_role(directory: Path) -> Role:
    roles = (
        [] if has_entry(directory / Credential.CLUSTER_SECRET) else list_limited_roles(directory)
    )
    # A standby verifier does not change what its host's commands may do.
    return min(roles, key=lambda role: role is Role.VERIFIER, default=Role.OPERATOR)


def _read_role_secrets(directory: Path, role: Role, host: str) -> list[bytes]:
    if role in ROLE_SECRETS and has_entry(directory / ROLE_SECRETS[role]):
        return read_secrets(directory, ROLE_SECRETS[role])
    if role in ROLE_SECRETS and not has_entry(directory / Credential.CLUSTER_SECRET):
        raise ConfigError(
            f"{directory} has no {ROLE_SECRETS[role]}; `rollex host add HOST --{role}` writes it"
        )
    return derive_role_secrets(read_secrets(directory, Credential.CLUSTER_SECRET), role, host)


def _get_certificate_paths(config: Config) -> tuple[Path, Path]:
    directory = config.credentials_directory
    return directory / Credential.CERTIFICATE, directory / Credential.KEY


def _create_reloading_context(
    load_context: Callable[[], ssl.SSLContext], paths: tuple[Path, Path]
) -> ssl.SSLContext:
    contexts = Reloader(load_context, *paths)

    def select_context(connection: ssl.SSLObject, _name: str, _context: ssl.SSLContext) -> None:
        connection.context = contexts.get_value()

    # OpenSSL calls it in every handshake, whether or not the client sends a server name.
    first_context = contexts.get_value()
    first_context.sni_callback = select_context
    return first_context
