"""Creates a cluster's secrets and keys, and gives a host those of its roles."""

import hmac
import secrets
import time
from collections.abc import Collection
from pathlib import Path

import msgspec
from nacl.signing import SigningKey

from rollex.cluster.config.credentials import (
    CLUSTER_ID_BYTES,
    KEY_BYTES,
    ROLE_SECRETS,
    Credential,
    ManifestKey,
    derive_monitoring_token,
    derive_role_secrets,
    read_credential,
    read_manifest_key,
    read_secrets,
    write_credential,
    write_secrets,
)
from rollex.cluster.files import delete_file, has_entry
from rollex.cluster.provisioning.certificates import write_authorities
from rollex.protocol.errors import ConfigError
from rollex.protocol.roles import Role
from rollex.protocol.signing import (
    MAX_SUCCESSION_COUNT,
    Delegation,
    SignedDocument,
    TrustRoot,
    open_document,
    sign_document,
)
from rollex.transport.security import MAX_SECRET_COUNT

PREPARED_DIRECTORY_NAME = "prepared-root"
ACTIVATED_DIRECTORY_NAME = "activated-root"
FINISH_ADVICE = (
    "copy the current credentials to every host. Only once all have them, run `rollex credentials "
    "retire`, which locks out any host that does not"
)
_COMMON_CREDENTIALS = (Credential.CLUSTER_ID,)
_LEDGER_CREDENTIALS = (Credential.CLUSTER_SECRET, Credential.MANIFEST_KEY)


def generate_keys(directory: Path) -> None:
    """Create those that `directory` lacks, and replace none."""
    for credential, byte_count in (
        (Credential.CLUSTER_ID, CLUSTER_ID_BYTES),
        (Credential.CLUSTER_SECRET, KEY_BYTES),
        (Credential.ADMIN_TOKEN, KEY_BYTES),
        (Credential.SIGNING_KEY, KEY_BYTES),
        (Credential.INVITE_KEY, KEY_BYTES),
    ):
        if not has_entry(directory / credential):
            write_secrets(directory, credential, [secrets.token_bytes(byte_count)])
    if not has_entry(directory / Credential.MANIFEST_KEY):
        replace_manifest_key(directory)


def has_prepared_root(directory: Path) -> bool:
    return has_entry(directory / PREPARED_DIRECTORY_NAME / Credential.MANIFEST_KEY)


def write_host_keys(directory: Path, output_directory: Path, roles: Collection[Role]) -> None:
    """Write what `roles` need, apart from a certificate, and delete what 0.4.0 gave in excess.

    The parent of `output_directory` has the host's name.
    """
    copied = (*_COMMON_CREDENTIALS, *(_LEDGER_CREDENTIALS if Role.LEDGER in roles else ()))
    for credential in copied:
        # Workers learn a prepared root from what its key signs, before its CA is in use.
        is_prepared = credential is Credential.MANIFEST_KEY and has_prepared_root(directory)
        source = directory / PREPARED_DIRECTORY_NAME if is_prepared else directory
        write_credential(output_directory, credential, read_credential(source, credential))
    write_authorities(output_directory, directory)
    token = read_secrets(directory, Credential.ADMIN_TOKEN)[0]
    if {Role.LEDGER, Role.DASHBOARD}.isdisjoint(roles):
        token = derive_monitoring_token(token)
    write_secrets(output_directory, Credential.ADMIN_TOKEN, [token])
    cluster_secrets = read_secrets(directory, Credential.CLUSTER_SECRET)
    for role in ROLE_SECRETS.keys() & roles:
        role_secrets = derive_role_secrets(cluster_secrets, role, output_directory.parent.name)
        if role is Role.VERIFIER:
            role_secrets += _list_shared_verifier_secrets(cluster_secrets, output_directory)
        write_secrets(output_directory, ROLE_SECRETS[role], role_secrets[:MAX_SECRET_COUNT])
    for credential in {Credential.SIGNING_KEY, *_LEDGER_CREDENTIALS}.difference(copied):
        delete_file(output_directory / credential)


def add_cluster_secret(directory: Path) -> None:
    # Only the operator's directory has this file.
    read_credential(directory, Credential.INVITE_KEY)
    current = read_secrets(directory, Credential.CLUSTER_SECRET)
    if has_prepared_root(directory):
        # It prevents a retirement. Hosts must have it by now, and so have the newer secrets too.
        current = current[: MAX_SECRET_COUNT - 1]
    if len(current) >= MAX_SECRET_COUNT:
        raise ConfigError(f"{len(current)} secrets are in use, so {FINISH_ADVICE}")
    write_secrets(directory, Credential.CLUSTER_SECRET, [secrets.token_bytes(KEY_BYTES), *current])


def replace_manifest_key(directory: Path) -> None:
    """Workers accept the earlier keys too, until `retire_manifest_keys`."""
    if not has_entry(directory / Credential.MANIFEST_KEY):
        _write_manifest_key(directory, SigningKey.generate(), 0, 0, ())
        return
    previous, successions = _read_delegation(directory)
    # `directory` may be an old copy, which lacks generations that workers have since retired.
    generation = max(previous.generation + 1, time.time_ns() // 1_000_000)
    min_generation = previous.min_generation
    _write_manifest_key(directory, SigningKey.generate(), generation, min_generation, successions)


def retire_manifest_keys(directory: Path) -> None:
    current, successions = _read_delegation(directory)
    key = SigningKey(read_manifest_key(directory).private_key)
    _write_manifest_key(directory, key, current.generation, current.generation, successions)


def sign_succession(directory: Path, output_directory: Path, root: TrustRoot) -> None:
    """Write a manifest key for `root`, whose signing key is in `output_directory`."""
    _, successions = _read_delegation(directory)
    if len(successions) >= MAX_SUCCESSION_COUNT:
        raise ConfigError(f"the signing key can be replaced at most {MAX_SUCCESSION_COUNT} times")
    successions += (sign_document(read_operator_key(directory), root),)
    # From generation 1 on, a retirement raises `min_generation`, which retires the earlier roots.
    _write_manifest_key(output_directory, SigningKey.generate(), 1, 0, successions)


def read_operator_key(directory: Path) -> SigningKey:
    return SigningKey(read_secrets(directory, Credential.SIGNING_KEY)[0])


def _list_shared_verifier_secrets(cluster_secrets: list[bytes], directory: Path) -> list[bytes]:
    """Return those of 0.6 that the host has and that are not retired, with which it can go back."""
    if not has_entry(directory / Credential.VERIFIER_SECRET):
        return []
    lines = read_credential(directory, Credential.VERIFIER_SECRET).split()
    shared_secrets = (hmac.digest(each, b"role/verifier", "sha256") for each in cluster_secrets)
    return [secret for secret in shared_secrets if secret.hex().encode() in lines]


def _read_delegation(directory: Path) -> tuple[Delegation, tuple[SignedDocument, ...]]:
    signed = read_manifest_key(directory).delegation
    delegation = open_document(read_operator_key(directory).verify_key, signed, Delegation)
    return delegation, signed.successions


def _write_manifest_key(
    directory: Path,
    key: SigningKey,
    generation: int,
    min_generation: int,
    successions: tuple[SignedDocument, ...],
) -> None:
    delegation = Delegation(bytes(key.verify_key), generation, min_generation)
    signed = sign_document(read_operator_key(directory), delegation)
    record = ManifestKey(1, bytes(key), msgspec.structs.replace(signed, successions=successions))
    write_credential(directory, Credential.MANIFEST_KEY, msgspec.json.encode(record) + b"\n")
