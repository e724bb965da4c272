"""`rollex identity`: show, back up and restore a volunteer machine's key."""

from pathlib import Path
from typing import Annotated

import typer

from rollex.cli.output import print_fields
from rollex.cli.worker import DEFAULT_WORKER_DIRECTORY, WorkerDirectoryOption


def show_identity(data_directory: WorkerDirectoryOption = DEFAULT_WORKER_DIRECTORY) -> None:
    """Show this machine's public key and where its private key is."""
    from rollex.worker.identity import IDENTITY_FILE_NAME, read_identity

    path = data_directory / IDENTITY_FILE_NAME
    print_fields({"public key": read_identity(path).public_key.hex(), "file": path})


def export_identity(
    file: Annotated[Path, typer.Argument(help="The file to create.")],
    data_directory: WorkerDirectoryOption = DEFAULT_WORKER_DIRECTORY,
) -> None:
    """Write the private key and the invite to a file. Keep it secret."""
    from rollex.worker import identity

    exported = identity.export_identity(data_directory, file)
    print(f"exported {exported.public_key.hex()} to {file}; keep this file secret")


def import_identity(
    file: Annotated[Path, typer.Argument(help="A file from `rollex identity export`.")],
    data_directory: WorkerDirectoryOption = DEFAULT_WORKER_DIRECTORY,
    replace: Annotated[
        bool, typer.Option("--replace", help="Set aside the identity that is already here.")
    ] = False,
) -> None:
    """Restore an exported identity, with its account and reputation."""
    from rollex.worker import identity

    imported = identity.import_identity(data_directory, file, replaces_existing=replace)
    print(f"imported {imported.public_key.hex()}; start it with `rollex worker`")
