"""The commands that run one of the operator's roles in the foreground."""

from pathlib import Path
from typing import Annotated

import typer

from rollex.cli.options import (
    ConfigOption,
    IndexOption,
    SetOption,
    load_command_config,
    locate_config,
)


def run_ledger(
    context: typer.Context,
    config_path: ConfigOption = None,
    index: IndexOption = None,
    assignments: SetOption = None,
) -> None:
    """Run a ledger node: a replica and its blob store, as two supervised processes."""
    if _has_subcommand(context):
        return
    config = load_command_config(config_path, assignments, {"ledger.node_index": index})
    index_flag = f"--index={config.get_node_index()}"
    arguments = {part: ["ledger", part, index_flag] for part in ("replica", "store")}
    _supervise_role("ledger", arguments, config_path, assignments)


def run_replica(
    config_path: ConfigOption = None, index: IndexOption = None, assignments: SetOption = None
) -> None:
    """Run only the node's Raft replica."""
    from rollex.cluster.roles import run_replica_process

    run_replica_process(load_command_config(config_path, assignments, {"ledger.node_index": index}))


def run_store(
    config_path: ConfigOption = None, index: IndexOption = None, assignments: SetOption = None
) -> None:
    """Run only the node's blob store."""
    from rollex.cluster.roles import run_store_process

    run_store_process(load_command_config(config_path, assignments, {"ledger.node_index": index}))


def run_gateway(
    config_path: ConfigOption = None,
    processes: Annotated[
        int | None, typer.Option(help="Processes on the one port. Default: gateway.process_count.")
    ] = None,
    process_index: Annotated[
        int | None, typer.Option(min=0, help="Run only this one of the processes.")
    ] = None,
    assignments: SetOption = None,
) -> None:
    """Run a gateway, which serves volunteers."""
    from rollex.cluster.roles import run_gateway_process

    config = load_command_config(config_path, assignments, {"gateway.process_count": processes})
    process_count = config.gateway.process_count
    if process_index is not None or process_count == 1:
        run_gateway_process(config, process_index or 0)
        return
    arguments = {
        f"gateway process {index}": [
            "gateway",
            f"--processes={process_count}",
            f"--process-index={index}",
        ]
        for index in range(process_count)
    }
    _supervise_role("gateway", arguments, config_path, assignments)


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
    run_verifier_process(load_command_config(config_path, assignments, flags))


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


def _supervise_role(
    role: str,
    arguments_by_name: dict[str, list[str]],
    config_path: Path | None,
    assignments: list[str] | None,
) -> None:
    from rollex.cluster.local.supervisor import ROLLEX_COMMAND, supervise_commands
    from rollex.cluster.logs import configure_logging
    from rollex.runtime import run_event_loop, run_until_signal

    configure_logging(load_command_config(config_path, assignments).log, role)
    flags = [f"--config={locate_config(config_path)}", *(f"--set={a}" for a in assignments or [])]
    commands = {
        name: [*ROLLEX_COMMAND, *arguments, *flags] for name, arguments in arguments_by_name.items()
    }
    raise typer.Exit(run_event_loop(run_until_signal(supervise_commands(commands))) or 0)
