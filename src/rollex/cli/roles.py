"""The commands that run one of the operator's roles in the foreground."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.options import (
    ConfigOption,
    IndexOption,
    OwnCellOption,
    SetOption,
    load_cell_config,
    load_cell_configs,
    load_command_config,
    locate_config,
)
from rollex.protocol.roles import Role

if TYPE_CHECKING:
    from rollex.cluster.config.schema import Config


def run_ledger(
    context: typer.Context,
    config_path: ConfigOption = None,
    index: IndexOption = None,
    cell_index: OwnCellOption = None,
    assignments: SetOption = None,
) -> None:
    """Run a ledger node of each of this machine's cells: a supervised replica and blob store."""
    if _has_subcommand(context):
        return
    flags = {"ledger.node_index": index}
    configs = load_cell_configs(Role.LEDGER, cell_index, config_path, assignments, flags)
    index_flag = f"--index={configs[0].get_node_index()}"
    arguments = {part: ["ledger", part, index_flag] for part in ("replica", "store")}
    _supervise_role(Role.LEDGER, configs, arguments, config_path, assignments)


def run_replica(
    config_path: ConfigOption = None,
    index: IndexOption = None,
    cell_index: OwnCellOption = None,
    assignments: SetOption = None,
) -> None:
    """Run only the node's Raft replica."""
    from rollex.cluster.roles import run_replica_process

    run_replica_process(_load_node_config(config_path, index, cell_index, assignments))


def run_store(
    config_path: ConfigOption = None,
    index: IndexOption = None,
    cell_index: OwnCellOption = None,
    assignments: SetOption = None,
) -> None:
    """Run only the node's blob store."""
    from rollex.cluster.roles import run_store_process

    run_store_process(_load_node_config(config_path, index, cell_index, assignments))


def run_gateway(
    config_path: ConfigOption = None,
    processes: Annotated[
        int | None,
        typer.Option(help="Processes on each cell's port. Default: gateway.process_count."),
    ] = None,
    process_index: Annotated[
        int | None, typer.Option(min=0, help="Run only this one of a cell's processes.")
    ] = None,
    cell_index: OwnCellOption = None,
    assignments: SetOption = None,
) -> None:
    """Run a gateway, which serves volunteers, for each of this machine's cells."""
    from rollex.cluster.roles import run_gateway_process

    flags = {"gateway.process_count": processes}
    configs = load_cell_configs(Role.GATEWAY, cell_index, config_path, assignments, flags)
    process_count = configs[0].gateway.process_count
    indexes = range(process_count) if process_index is None else [process_index]
    if len(configs) == len(indexes) == 1:
        run_gateway_process(configs[0], indexes[0])
        return
    arguments = {
        f"gateway process {index}": [
            "gateway",
            f"--processes={process_count}",
            f"--process-index={index}",
        ]
        for index in indexes
    }
    _supervise_role(Role.GATEWAY, configs, arguments, config_path, assignments)


def run_verifier(
    context: typer.Context,
    config_path: ConfigOption = None,
    processes: Annotated[
        int | None, typer.Option(help="Checking processes. Default: verifier.process_count.")
    ] = None,
    rescore_processes: Annotated[
        int | None, typer.Option(help="Processes only for rescores; 0 runs none on this host.")
    ] = None,
    audit_processes: Annotated[
        int | None, typer.Option(help="Processes only for audits; 0 runs none on this host.")
    ] = None,
    cell_index: OwnCellOption = None,
    assignments: SetOption = None,
) -> None:
    """Run a verifier, which rescores every sample and re-executes a secret selection."""
    if _has_subcommand(context):
        return
    from rollex.cluster.roles import run_verifier_process

    flags = {
        "verifier.process_count": processes,
        "verifier.rescore_process_count": rescore_processes,
        "verifier.audit_process_count": audit_processes,
    }
    configs = load_cell_configs(Role.VERIFIER, cell_index, config_path, assignments, flags)
    if len(configs) == 1:
        run_verifier_process(configs[0])
        return
    settings = [f"--set={key}={value}" for key, value in flags.items() if value is not None]
    arguments = {"verifier": ["verifier", *settings]}
    _supervise_role(Role.VERIFIER, configs, arguments, config_path, assignments)


def run_learner(
    config_path: ConfigOption = None,
    steps: Annotated[int | None, typer.Option(help="Exit after this many more steps.")] = None,
    assignments: SetOption = None,
) -> None:
    """Run the built-in GRPO learner. It fences any other learner, and exits with 3 if fenced."""
    from rollex.cluster.roles import run_learner_process

    run_learner_process(load_command_config(config_path, assignments, {"learner.steps": steps}))


def run_dashboard(config_path: ConfigOption = None, assignments: SetOption = None) -> None:
    """Serve the live web dashboard."""
    from rollex.dashboard.server import run_dashboard_process

    run_dashboard_process(load_command_config(config_path, assignments))


def _has_subcommand(context: typer.Context) -> bool:
    """Ignoring a `--config` before the subcommand would aim that at another cluster."""
    if context.invoked_subcommand is None:
        return False
    sources = map(context.get_parameter_source, context.params)
    if any(source and source.name == "COMMANDLINE" for source in sources):
        raise typer.BadParameter(
            f"flags must follow `{context.info_name} {context.invoked_subcommand}`"
        )
    return True


def _load_node_config(
    config_path: Path | None,
    index: int | None,
    cell_index: int | None,
    assignments: list[str] | None,
) -> "Config":
    from rollex.cluster.colocation import check_peers_are_remote

    flags = {"ledger.node_index": index}
    config = load_cell_config(Role.LEDGER, cell_index, config_path, assignments, flags)
    check_peers_are_remote(config)
    return config


def _supervise_role(
    role: Role,
    configs: "list[Config]",
    arguments_by_name: dict[str, list[str]],
    config_path: Path | None,
    assignments: list[str] | None,
) -> None:
    """Run the same processes for the cell of each of `configs`."""
    from rollex.cluster.local.supervisor import ROLLEX_COMMAND, supervise_commands
    from rollex.cluster.logs import configure_logging
    from rollex.runtime import run_event_loop, run_until_signal

    configure_logging(configs[0].log, role)
    flags = [f"--config={locate_config(config_path)}", *(f"--set={a}" for a in assignments or [])]
    groups = []
    for config in configs:
        suffix = f" of cell {config.cell_index}" if len(configs) > 1 else ""
        groups.append(
            {
                name + suffix: [*ROLLEX_COMMAND, *arguments, f"--cell={config.cell_index}", *flags]
                for name, arguments in arguments_by_name.items()
            }
        )
    raise typer.Exit(run_event_loop(run_until_signal(supervise_commands(groups))) or 0)
