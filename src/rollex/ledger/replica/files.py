"""Serves the replica's own files, from which a backup rebuilds its state, and stores its record."""

import asyncio
import os
from pathlib import Path

import msgspec

from rollex.ledger.client.replica_protocol import FILE_CHUNK_BYTES, FileRead
from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.storage.atomic_files import write_atomically
from rollex.transport.server import Request

_decoder = msgspec.msgpack.Decoder(FileRead)


async def handle_list_files(directory: Path, request: Request) -> None:
    request.reply(msgspec.msgpack.encode(await asyncio.to_thread(_list_files, directory)))


async def handle_read_file(directory: Path, request: Request) -> None:
    read = decode_message(_decoder, request.body)
    request.reply(await asyncio.to_thread(_read_chunk, directory, read))


async def handle_write_file(path: Path, request: Request) -> None:
    await asyncio.to_thread(_write_file, path, bytes(request.body))
    request.reply()


def _write_file(path: Path, data: bytes) -> None:
    try:
        with write_atomically(path) as partial_path:
            partial_path.write_bytes(data)
    except RollexError as error:
        raise RefusedError(Reason.UNAVAILABLE, str(error)) from error


def _list_files(directory: Path) -> list[str]:
    """A listing that omitted a file would pass for an older log."""
    try:
        with os.scandir(directory) as entries:
            return [entry.name for entry in entries if entry.is_file()]
    except OSError as error:
        raise RefusedError(Reason.UNAVAILABLE, f"cannot list {directory}: {error}") from error


def _read_chunk(directory: Path, read: FileRead) -> bytes:
    if read.name not in _list_files(directory):
        raise RefusedError(Reason.NOT_FOUND, f"the replica has no file {read.name!r}")
    try:
        with (directory / read.name).open("rb") as file:
            file.seek(read.offset)
            return file.read(FILE_CHUNK_BYTES)
    except OSError as error:
        raise RefusedError(Reason.NOT_FOUND, f"cannot read {read.name!r}: {error}") from error
