"""The cluster's own certificate authority."""

import contextlib
import ipaddress
import ssl
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from rollex.cluster.config.credentials import (
    Credential,
    load_certificate,
    read_credential,
    write_credential,
)
from rollex.cluster.config.schema import LOOPBACK_HOST
from rollex.protocol.errors import ConfigError

_LIFETIME = timedelta(days=3650)
# A volunteer whose clock is months behind must still be able to connect.
_BACKDATING = timedelta(days=366)
_CA_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "rollex CA")])
_MACHINE_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "rollex")])


def generate_authority(directory: Path) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    certificate = (
        _start_certificate(_CA_NAME, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
    )
    _write_pair(directory, Credential.CA_CERTIFICATE, certificate, Credential.CA_KEY, key)


def issue_certificate(ca_directory: Path, output_directory: Path, hosts: Sequence[str]) -> None:
    """Write a key and a certificate that is valid for `hosts` and for loopback."""
    ca_key = serialization.load_pem_private_key(
        read_credential(ca_directory, Credential.CA_KEY), password=None
    )
    if not isinstance(ca_key, ec.EllipticCurvePrivateKey):
        raise ConfigError(f"{ca_directory / Credential.CA_KEY} is not a key from `rollex init`")
    key = ec.generate_private_key(ec.SECP256R1())
    names = [_build_name(host) for host in dict.fromkeys([*hosts, "localhost", LOOPBACK_HOST])]
    authority = x509.AuthorityKeyIdentifier.from_issuer_public_key(ca_key.public_key())
    certificate = (
        _start_certificate(_MACHINE_NAME, key)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
        .add_extension(authority, critical=False)
        .sign(ca_key, hashes.SHA256())
    )
    _write_pair(output_directory, Credential.CERTIFICATE, certificate, Credential.KEY, key)


def write_authorities(output_directory: Path, *source_directories: Path) -> None:
    """Copy only the certificates, since a supplied file may also have the private key."""
    blocks = dict.fromkeys(
        certificate.public_bytes(serialization.Encoding.PEM)
        for source in source_directories
        for certificate in x509.load_pem_x509_certificates(
            read_credential(source, Credential.CA_CERTIFICATE)
        )
    )
    write_credential(output_directory, Credential.CA_CERTIFICATE, b"".join(blocks))


def check_certificate(
    ca_directory: Path, certificate_file: Path, key_file: Path, host: str
) -> None:
    """Run a handshake in memory, with the checks that Python 3.13 and later apply by default."""
    authority = read_credential(ca_directory, Credential.CA_CERTIFICATE)
    server_context = load_certificate(certificate_file, key_file)
    try:
        client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        client_context.load_verify_locations(cadata=authority.decode())
        client_context.verify_flags |= ssl.VERIFY_X509_STRICT
        to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
        server = server_context.wrap_bio(to_server, to_client, server_side=True)
        for endpoint in (client, server, client, server):
            with contextlib.suppress(ssl.SSLWantReadError):
                endpoint.do_handshake()
        client.do_handshake()
    except (ssl.SSLError, ValueError, TypeError) as error:
        raise ConfigError(
            f"a client that trusts {ca_directory / Credential.CA_CERTIFICATE} would reject "
            f"{certificate_file} for {host}, at the latest from Python 3.13 on: {error}"
        ) from error


def _start_certificate(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return x509.CertificateBuilder(
        issuer_name=_CA_NAME,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=now - _BACKDATING,
        not_valid_after=now + _LIFETIME,
    )


def _build_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _write_pair(
    directory: Path,
    certificate_name: Credential,
    certificate: x509.Certificate,
    key_name: Credential,
    key: ec.EllipticCurvePrivateKey,
) -> None:
    pem = serialization.Encoding.PEM
    key_bytes = key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    write_credential(directory, key_name, key_bytes)
    write_credential(directory, certificate_name, certificate.public_bytes(pem))
