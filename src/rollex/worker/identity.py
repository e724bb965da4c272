"""A volunteer machine's identity: its private key, and the invite that it last used."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct
from nacl.signing import SigningKey

from rollex.protocol.errors import ConfigError, RollexError
from rollex.protocol.invites import InviteCode, decode_invite, encode_invite
from rollex.worker.files import lock_data_directory, replace_file

IDENTITY_FILE_NAME = "identity.json"


class Identity(Struct, frozen=True):
    format: Literal[1]
    private_key: Annotated[bytes, Meta(min_length=32, max_length=32)]
    invite: str

    @property
    def signing_key(self) -> SigningKey:
        return SigningKey(self.private_key)

    @property
    def public_key(self) -> bytes:
        return bytes(self.signing_key.verify_key)


def read_identity(path: Path) -> Identity:
    try:
        # An editor may have added a byte-order mark to an exported file.
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=Identity)
    except OSError as error:
        raise RollexError(f"cannot read the identity {path}: {error.strerror}") from error
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        remedy = (
            "restore a copy with `rollex identity import --replace`, or delete it to start anew"
            if path.name == IDENTITY_FILE_NAME
            else "expected a file from `rollex identity export`"
        )
        raise RollexError(f"{path} is not a valid identity ({error}); {remedy}") from error


def write_identity(path: Path, identity: Identity) -> None:
    try:
        replace_file(path, msgspec.json.format(msgspec.json.encode(identity)) + b"\n")
    except OSError as error:
        raise RollexError(f"cannot write the identity {path}: {error.strerror}") from error


def resolve_invite(directory: Path, invite_text: str | None) -> InviteCode:
    """Return the given invite or, without one, the invite that was used last."""
    path = directory / IDENTITY_FILE_NAME
    if invite_text is None and not path.exists():
        raise ConfigError("this machine has not joined yet; pass --invite CODE")
    return decode_invite(read_identity(path).invite if invite_text is None else invite_text)


def open_identity(directory: Path, invite: InviteCode) -> tuple[Identity, bool]:
    """Return the identity, with `invite` stored in it, and whether it was created just now."""
    path = directory / IDENTITY_FILE_NAME
    stored = read_identity(path) if path.exists() else None
    private_key = stored.private_key if stored else bytes(SigningKey.generate())
    identity = Identity(1, private_key, encode_invite(invite))
    if identity != stored:
        write_identity(path, identity)
    return identity, stored is None


def export_identity(directory: Path, destination: Path) -> Identity:
    identity = read_identity(directory / IDENTITY_FILE_NAME)
    if destination.exists():
        raise RollexError(f"{destination} already exists; choose another file name")
    write_identity(destination, identity)
    return identity


def import_identity(directory: Path, source: Path, *, replaces_existing: bool) -> Identity:
    """Install the identity in `source`. One that it replaces is kept under another name."""
    identity = read_identity(source)
    path = directory / IDENTITY_FILE_NAME
    with lock_data_directory(directory):
        if path.exists() and path.read_bytes() != source.read_bytes():
            if not replaces_existing:
                raise RollexError(f"{path} holds another identity; pass --replace to set it aside")
            digest = blake3(path.read_bytes()).hexdigest(4)
            path.replace(directory / f"identity-replaced-{digest}.json")
        write_identity(path, identity)
    return identity
