"""Replaces the trust root: the operator's signing key and the CA.

Until the earlier root is retired, the new one has a subdirectory of the operator's credentials,
whose name tells how far the replacement has got.
"""

import secrets
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from rollex.cluster.config.credentials import (
    KEY_BYTES,
    Credential,
    read_credential,
    write_credential,
    write_secrets,
)
from rollex.cluster.config.schema import Config
from rollex.cluster.files import delete_file, delete_tree, has_entry, rename_entry
from rollex.cluster.provisioning.certificates import generate_authority, write_authorities
from rollex.cluster.provisioning.keys import (
    ACTIVATED_DIRECTORY_NAME,
    FINISH_ADVICE,
    PREPARED_DIRECTORY_NAME,
    has_prepared_root,
    read_operator_key,
    sign_succession,
)
from rollex.protocol.errors import ConfigError
from rollex.protocol.signing import TrustRoot
from rollex.storage.disk import Disk

_PARTIAL_DIRECTORY_NAME = f"{PREPARED_DIRECTORY_NAME}.partial"
_DISCARDED_DIRECTORY_NAME = "discarded-root"


def read_trust_root(config: Config, directory: Path) -> TrustRoot:
    operator_key, ca_certificate = read_operator_key(directory).verify_key, None
    if config.tls and config.gateway.certificate_file is None:
        # Until the retirement, `directory` also has the CA of the earlier signing key.
        activated_directory = directory / ACTIVATED_DIRECTORY_NAME
        ca_directory = activated_directory if has_entry(activated_directory) else directory
        chain = x509.load_pem_x509_certificates(
            read_credential(ca_directory, Credential.CA_CERTIFICATE)
        )
        ca_certificate = b"".join(each.public_bytes(Encoding.DER) for each in chain)
    return TrustRoot(bytes(operator_key), ca_certificate)


def find_newest_root(directory: Path) -> Path:
    """Return the directory whose CA remains after the next retirement."""
    if has_prepared_root(directory):
        return directory / PREPARED_DIRECTORY_NAME
    activated_directory = directory / ACTIVATED_DIRECTORY_NAME
    return activated_directory if has_entry(activated_directory) else directory


def prepare_root(config: Config, certificate_directory: Path | None) -> None:
    """Create a root, and trust its CA too. A supplied CA stays unless another is supplied."""
    directory = config.credentials_directory
    # Only the operator's directory has this key.
    read_operator_key(directory)
    if has_entry(directory / ACTIVATED_DIRECTORY_NAME):
        raise ConfigError(f"two trust roots are in use, so {FINISH_ADVICE}")
    finish_preparation(directory)
    prepared_directory = directory / PREPARED_DIRECTORY_NAME
    output_directory = directory / _PARTIAL_DIRECTORY_NAME
    write_secrets(output_directory, Credential.SIGNING_KEY, [secrets.token_bytes(KEY_BYTES)])
    key_paths = (each / Credential.CA_KEY for each in (directory, prepared_directory))
    if certificate_directory is None and any(map(has_entry, key_paths)):
        generate_authority(output_directory)
    else:
        write_authorities(output_directory, certificate_directory or find_newest_root(directory))
    write_authorities(directory, directory, output_directory)
    # Workers may have followed a root that is already prepared, and accept one successor of a key.
    predecessor = prepared_directory if has_prepared_root(directory) else directory
    sign_succession(predecessor, output_directory, read_trust_root(config, output_directory))
    finish_preparation(directory)


def finish_preparation(directory: Path) -> None:
    """Make a root whose last file is written the prepared one, and delete an incomplete one.

    A complete one may hold the only succession from a key that workers have followed.
    """
    partial_directory = directory / _PARTIAL_DIRECTORY_NAME
    if has_entry(partial_directory / Credential.MANIFEST_KEY):
        Disk().sync_directory(partial_directory)
        _delete_root(directory / PREPARED_DIRECTORY_NAME)
        rename_entry(partial_directory, directory / PREPARED_DIRECTORY_NAME)
    delete_tree(partial_directory)


def activate_root(directory: Path) -> None:
    """Sign and issue with the prepared root from now on, if there is one."""
    if not has_prepared_root(directory):
        return
    source_directory = directory / PREPARED_DIRECTORY_NAME
    for credential in (Credential.SIGNING_KEY, Credential.MANIFEST_KEY, Credential.CA_KEY):
        if credential is not Credential.CA_KEY or has_entry(source_directory / credential):
            write_credential(directory, credential, read_credential(source_directory, credential))
        else:
            # The new CA is a supplied one.
            delete_file(directory / credential)
    write_authorities(directory, source_directory, directory)
    rename_entry(source_directory, directory / ACTIVATED_DIRECTORY_NAME)


def retire_earlier_authorities(directory: Path) -> None:
    if has_entry(source_directory := directory / ACTIVATED_DIRECTORY_NAME):
        write_authorities(directory, source_directory)
    _delete_root(source_directory)


def _delete_root(root_directory: Path) -> None:
    """Rename it first, so that an interruption leaves no part of it under its name."""
    discarded_directory = root_directory.with_name(_DISCARDED_DIRECTORY_NAME)
    delete_tree(discarded_directory)
    if has_entry(root_directory):
        rename_entry(root_directory, discarded_directory)
        delete_tree(discarded_directory)
