"""`rollex run change`."""

from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from rollex.cli.options import ConfigOption, call_cluster, load_command_config
from rollex.cli.output import print_fields

if TYPE_CHECKING:
    from rollex.cluster.clients import Clients
    from rollex.protocol.queries import Status


def change_task(
    assignments: Annotated[
        list[str], typer.Argument(metavar="KEY=VALUE...", help="As in temperature=0.8.")
    ],
    from_version: Annotated[
        int | None, typer.Option(min=0, help="Default: the latest version.")
    ] = None,
    idempotency_key: Annotated[
        str | None, typer.Option(help="A name under which the change takes effect only once.")
    ] = None,
    config_path: ConfigOption = None,
) -> None:
    """Change sampling, rewards or the mix of problem sets for the groups that open from now on.

    Keys: max_tokens, temperature, top_p, stop, group_size, environment_options, set_weights,
    set_options.
    """
    from rollex.admin.listing import get_run_view
    from rollex.admin.samples import fetch_problems
    from rollex.cluster.clients import ADMIN_TIMEOUT_S
    from rollex.cluster.config.schema import apply_overrides, parse_assignments
    from rollex.learner.task_changes import build_task_change, create_named_key
    from rollex.protocol.commands import ChangeTask
    from rollex.protocol.queries import GetStatus
    from rollex.protocol.task_changes import compute_change_digests

    async def submit_change(clients: "Clients") -> "Status":
        view = await get_run_view(clients.ledger)
        version = view.manifest.version if from_version is None else from_version
        values = {"from_version": version}
        apply_overrides(values, parse_assignments(assignments))
        change = await build_task_change(values, view, await fetch_problems(clients, view))
        digest, _ = compute_change_digests(change, has_version=from_version is not None)
        key = None if idempotency_key is None else create_named_key(idempotency_key, digest)
        command = ChangeTask(change, key=key)
        result = await clients.ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)
        if result.is_repeat:
            print_fields({"unchanged": f"that key took effect from version {result.version}"})
        return await clients.ledger.query(GetStatus(), timeout_s=ADMIN_TIMEOUT_S)

    config = load_command_config(config_path)
    print_fields(describe_task(call_cluster(config, submit_change)))


def add_problem_set(
    name: Annotated[str, typer.Argument(help="A new name for the set.")],
    environment: Annotated[str, typer.Argument(help="Its environment, such as math.")],
    assignments: Annotated[
        list[str] | None,
        typer.Argument(metavar="[OPTION=VALUE]...", help="As in path=problems.jsonl."),
    ] = None,
    weight: Annotated[float, typer.Option(help="Relative to the other sets' weights.")] = 1.0,
    is_held_out: Annotated[
        bool, typer.Option("--held-out", help="Evaluate on it, and never train on it.")
    ] = False,
    config_path: ConfigOption = None,
) -> None:
    """Add a problem set to the run. No other machine needs its files."""
    from rollex.admin.listing import get_run_view
    from rollex.admin.samples import fetch_problems
    from rollex.cluster.clients import ADMIN_TIMEOUT_S
    from rollex.cluster.config.schema import apply_overrides, parse_assignments
    from rollex.learner.task_changes import submit_problem_set
    from rollex.protocol.queries import GetStatus

    options: dict[str, Any] = {}
    apply_overrides(options, parse_assignments(assignments or []))
    values = {"name": environment, "options": options, "weight": weight, "is_held_out": is_held_out}

    async def submit_set(clients: "Clients") -> "Status":
        view = await get_run_view(clients.ledger)
        stored = await fetch_problems(clients, view)
        await submit_problem_set(clients, stored, view, name, values)
        return await clients.ledger.query(GetStatus(), timeout_s=ADMIN_TIMEOUT_S)

    print_fields(describe_task(call_cluster(load_command_config(config_path), submit_set)))


def describe_task(status: "Status") -> dict[str, object]:
    if (task := status.task) is None:
        return {}
    sampling = msgspec.structs.asdict(task.sampling) | {"group_size": task.group_size}
    pending_changes = (
        f"from version {change.from_version}: {_format_values(change.get_values())}"
        for change in status.pending_changes
    )
    return {
        "sampling": _format_values(sampling),
        "environment": f"{task.environment.name} {_format_values(task.environment.options)}",
        "set weights": _format_values(task.set_weights) or None,
        "set options": _format_values(task.set_options) or None,
        "pending changes": "; ".join(pending_changes) or None,
    }


def _format_values(values: dict[str, Any]) -> str:
    return " ".join(f"{key}={msgspec.json.encode(value).decode()}" for key, value in values.items())
