"""Flags that several commands share."""

import os
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

if TYPE_CHECKING:
    from rollex.cluster.clients import Clients
    from rollex.cluster.config.schema import Config
    from rollex.protocol.roles import Role

T = TypeVar("T")

DEFAULT_DIRECTORY = Path("rollex-data")
_SEARCH_DIRECTORIES = (Path(), DEFAULT_DIRECTORY, Path("/etc/rollex"))

ConfigOption = Annotated[
    Path | None,
    typer.Option(
        "--config",
        "--data-dir",
        "-c",
        envvar="ROLLEX_CONFIG",
        help="rollex.toml or its directory. Default: the first of ., rollex-data and /etc/rollex.",
    ),
]
SetOption = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="Override a key, as in --set run.max_lag=2."),
]
IndexOption = Annotated[
    int | None, typer.Option("--index", help="This node's index. Default: ledger.node_index.")
]
CellOption = Annotated[
    int | None, typer.Option("--cell", min=0, help="The cell's index, if the cluster has several.")
]
OwnCellOption = Annotated[
    int | None, typer.Option("--cell", min=0, help="Only this one of the machine's cells.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print the result as one line of JSON.")]
ModelOption = Annotated[
    str | None,
    typer.Option(help="A language model's directory or Hub ID, for the int8 policy."),
]


def limit_text(max_length: int) -> Callable[[str | None], str | None]:
    """Return an option callback that refuses text which the ledger cannot store."""

    def check_text(text: str | None) -> str | None:
        try:
            (text or "").encode()
        except UnicodeEncodeError as error:
            raise typer.BadParameter(f"{text!r} is not valid UTF-8") from error
        if text is not None and len(text) > max_length:
            raise typer.BadParameter(f"it has {len(text)} characters; the limit is {max_length}")
        return text

    return check_text


def locate_config(path: Path | None) -> Path:
    from rollex.cluster.config.schema import CONFIG_FILE_NAME, find_config_file

    candidates = [directory / CONFIG_FILE_NAME for directory in _SEARCH_DIRECTORIES]
    # `Path.exists` raises in a directory that cannot be read, such as /root under `runuser`.
    return find_config_file(path or next(filter(os.path.exists, candidates), candidates[0]))


def collect_overrides(assignments: list[str] | None, flags: dict[str, Any]) -> dict[str, Any]:
    """Merge `--set` assignments with the dedicated `flags` that were given, by dotted key."""
    from rollex.cluster.config.schema import parse_assignments

    given_flags = {key: value for key, value in flags.items() if value is not None}
    return given_flags | parse_assignments(assignments or [])


def load_command_config(
    path: Path | None, assignments: list[str] | None = None, flags: dict[str, Any] | None = None
) -> "Config":
    from rollex.cluster.config.schema import load_config

    return load_config(locate_config(path), collect_overrides(assignments, flags or {}))


def choose_cell(config: "Config", cell_index: int | None) -> int:
    """Check `--cell`, which only a cluster of one cell may omit."""
    if cell_index is None and not config.cells:
        return 0
    if cell_index is None or cell_index > len(config.cells):
        raise typer.BadParameter(f"pass a cell from 0 to {len(config.cells)}", param_hint="--cell")
    return cell_index


def load_cell_configs(
    role: "Role",
    cell_index: int | None,
    path: Path | None,
    assignments: list[str] | None = None,
    flags: dict[str, Any] | None = None,
) -> "list[Config]":
    """Return one for each cell in which this machine has `role`, or only for `cell_index`."""
    from rollex.protocol.errors import ConfigError

    flags = {**(flags or {}), "cell_index": cell_index}
    config = load_command_config(path, assignments, flags)
    own_indexes = indexes = config.list_cell_indexes(role)
    if "cell_index" in collect_overrides(assignments, flags):
        indexes = [index for index in own_indexes if index == config.cell_index]
    if not indexes:
        raise ConfigError(
            f"this machine runs no {role} of cell {config.cell_index}: {role}.cell_indexes is "
            f"{own_indexes}"
        )
    return list(map(config.select_cell, indexes))


def load_cell_config(
    role: "Role",
    cell_index: int | None,
    path: Path | None,
    assignments: list[str] | None = None,
    flags: dict[str, Any] | None = None,
) -> "Config":
    """Like `load_cell_configs`, for a command that acts on one cell."""
    configs = load_cell_configs(role, cell_index, path, assignments, flags)
    if len(configs) > 1:
        indexes = [config.cell_index for config in configs]
        raise typer.BadParameter(f"pass one of this machine's cells {indexes}", param_hint="--cell")
    return configs[0]


def call_cluster(config: "Config", call: Callable[["Clients"], Awaitable[T]]) -> T:
    """Connect, await `call` and disconnect."""
    from rollex.admin.fencing import open_operator_clients
    from rollex.runtime import run_event_loop

    async def run_call() -> T:
        async with open_operator_clients(config) as clients:
            return await call(clients)

    return run_event_loop(run_call())


def call_cluster_until_signal(config: "Config", call: Callable[["Clients"], Awaitable[T]]) -> T:
    """For a `call` that holds pins or temporary files: SIGTERM and SIGHUP cancel it like SIGINT."""
    from rollex.runtime import run_until_signal

    async def wrap_result(clients: "Clients") -> tuple[T]:
        return (await call(clients),)

    result = call_cluster(config, lambda clients: run_until_signal(wrap_result(clients)))
    if result is None:
        raise KeyboardInterrupt
    return result[0]
