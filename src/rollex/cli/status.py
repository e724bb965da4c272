"""The commands that report on a running cluster."""

from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.options import (
    ConfigOption,
    JsonOption,
    OwnCellOption,
    call_cluster,
    choose_cell,
    load_cell_configs,
    load_command_config,
    locate_config,
)
from rollex.cli.output import print_fields, print_json, print_table
from rollex.cli.task_changes import describe_task
from rollex.protocol.roles import Role

if TYPE_CHECKING:
    from rollex.admin.status import CellStatus, ClusterStatus
    from rollex.cluster.config.schema import Config
    from rollex.protocol.queries import Status
    from rollex.protocol.records import Totals

_LISTED_TASK_COUNT = 10


class CheckedRole(StrEnum):
    LEDGER = "ledger"
    GATEWAY = "gateway"
    VERIFIER = "verifier"
    LEARNER = "learner"
    DASHBOARD = "dashboard"


def show_status(config_path: ConfigOption = None, is_json: JsonOption = False) -> None:
    """Show quorum, version, workers and sample counts. Exits with 1 if a cell has no quorum."""
    from rollex.admin.status import get_cluster_status

    config = load_command_config(config_path)
    status = call_cluster(config, get_cluster_status)
    if is_json:
        print_json(status.to_fields())
    else:
        problems = status.find_cell_problems()
        for index, cell in enumerate(status.cells):
            if len(status.cells) > 1:
                state = "abandoned" if cell.is_abandoned else problems.get(index, "ok")
                print(f"Cell {index}: {state}{_summarize_cell(cell.run)}")
            if cell.nodes:
                print_nodes(config.select_cell(index), cell)
            print()
        print_fields(
            {
                "quorum": status.has_quorum,
                **({"load": status.overload_problem} if status.overload_problem else {}),
                "training": _describe_training(status),
                "learner error": _describe_learner_error(status),
                "weight shortfall": f"{status.weight_shortfall_mbit_s:,.0f} Mbit/s",
                **_describe_voting(status),
                **_describe_run(status.run),
                "on disk": _describe_disk_use(config, status),
            }
        )
    if not status.has_quorum:
        raise typer.Exit(1)


def check_health(
    role: Annotated[CheckedRole | None, typer.Argument()] = None,
    host: Annotated[
        str | None, typer.Option(help="The machine that runs the role. Default: this one.")
    ] = None,
    cell_index: OwnCellOption = None,
    config_path: ConfigOption = None,
) -> None:
    """Ask each process of a role whether it can do its job, and say why training has stopped.

    Exits with 1 if a process is unhealthy or, for the learner or no role, if training has stopped.
    With no role, it also exits with 1 if a ledger node is down or lacks blobs, if the ledger is
    overloaded, if the rewards carry no signal, if one of several cells supplies no samples, if no
    verifier runs rescores or audits, or if verifier hosts disagree or checks wait for one that is
    offline.
    """
    from rollex.admin.health import find_health_problem, list_admin_ports
    from rollex.admin.status import get_cluster_status
    from rollex.admin.voters import describe_short_pools
    from rollex.cluster.provisioning.directories import list_host_directories
    from rollex.cluster.provisioning.voters import describe_uncounted_standbys
    from rollex.runtime import run_event_loop

    config = load_command_config(config_path)
    ports = {}
    if role is not None:
        cell_indexes = _list_checked_cells(config_path, Role(role), host, cell_index)
        ports = list_admin_ports(locate_config(config_path), role, cell_indexes)
    elif cell_index is not None:
        raise typer.BadParameter("it needs a role", param_hint="--cell")
    problems = {
        name: run_event_loop(find_health_problem(config, host, port))
        for name, port in ports.items()
    }
    fields = {name: problem or "ok" for name, problem in problems.items()}
    if role in (None, CheckedRole.LEARNER):
        status = call_cluster(config, get_cluster_status)
        fields["training"], problems["training"] = _describe_training(status), status.stall_cause
        if status.stall_cause and (error := _describe_learner_error(status)):
            fields["learner error"] = error
        if role is None:
            problems["signal"] = status.no_signal_cause
            if problem := status.overload_problem:
                fields["load"] = problems["load"] = problem
            if problem := status.redundancy_problem:
                fields["redundancy"] = problems["redundancy"] = problem
            for index, problem in status.find_cell_problems().items():
                fields[f"cell {index}"] = problems[f"cell {index}"] = problem
            if status.run and (short_pools := describe_short_pools(status.run)):
                fields["verifier pools"] = short_pools
            voting = _describe_voting(status)
            fields |= {name: text for name, text in voting.items() if text}
            problems["voters"] = voting["voter problems"]
            hosts = {voter.host for cell in status.cells if cell.run for voter in cell.run.voters}
            directories = list_host_directories(locate_config(config_path))
            if hosts and (problem := describe_uncounted_standbys(directories, hosts)):
                fields["standbys"] = problems["standbys"] = problem
    print_fields(fields)
    if any(problems.values()):
        raise typer.Exit(1)


def print_nodes(config: "Config", cell: "CellStatus") -> None:
    rows: list[tuple[object, ...]] = []
    addresses, refusals = config.get_own_cell().replica_addresses, cell.refusals
    for index, (address, node) in enumerate(zip(addresses, cell.nodes, strict=True)):
        if index in refusals:
            rows.append((index, address, "incompatible", None, None, refusals[index]))
        elif node is None:
            rows.append((index, address, "unreachable", None, None, ""))
        else:
            reason = node.describe_waiting_reason() or ("cell 0" if node.is_root_silent else "")
            rows.append((index, address, node.role, node.term, node.applied_index, reason))
    print_table(["NODE", "ADDRESS", "ROLE", "TERM", "APPLIED", "WAITING FOR"], rows)


def _list_checked_cells(
    config_path: Path | None, role: Role, host: str | None, cell_index: int | None
) -> list[int]:
    """Another machine's cells come from its directory in the operator's, or from the addresses."""
    from rollex.cluster.config.schema import CELL_ROLES
    from rollex.cluster.provisioning.directories import list_host_directories
    from rollex.cluster.provisioning.host_cells import list_addressed_cells

    config = load_command_config(config_path)
    if role not in CELL_ROLES:
        return [0]
    if host is not None:
        if cell_index is not None:
            return [choose_cell(config, cell_index)]
        directories = list_host_directories(locate_config(config_path))
        if directory := next((each for each in directories if each.name == host), None):
            return load_command_config(directory).list_cell_indexes(role) or [0]
        return list_addressed_cells(config, role, host) or config.list_cell_indexes(role) or [0]
    return [each.cell_index for each in load_cell_configs(role, cell_index, config_path)]


def _summarize_cell(status: "Status | None") -> str:
    if status is None or status.version is None:
        return ""
    return (
        f"\nversion {status.version}; {status.online_worker_count} of "
        f"{status.enrolled_worker_count} workers and {status.verifier_count} verifiers online; "
        f"{status.sample_counts['consumed']} samples consumed"
    )


def _describe_training(status: "ClusterStatus") -> str:
    if cause := status.stall_cause:
        return f"stopped: {cause}"
    if cause := status.no_signal_cause:
        return f"degraded: {cause}"
    return "ok"


def _describe_learner_error(status: "ClusterStatus") -> str | None:
    from rollex.admin.stalls import format_learner_error

    root = status.cells[0].run
    return format_learner_error(root) if root else None


def _describe_voting(status: "ClusterStatus") -> dict[str, str | None]:
    return {
        "fault tolerance": status.fault_tolerance,
        "voter problems": "; ".join(status.list_voter_problems()) or None,
    }


def _describe_run(status: "Status | None") -> dict[str, object]:
    from rollex.admin.stalls import format_worker_errors
    from rollex.admin.voters import describe_short_pools, describe_voters

    if status is None:
        return {}
    metrics = ", ".join(f"{name} {value:.4g}" for name, value in status.latest_metrics.items())
    totals = status.totals
    problem_indexes = sorted({index for _, index in status.closed_tasks[-_LISTED_TASK_COUNT:]})
    return {
        "version": "none published yet" if status.version is None else status.version,
        "checkpoint": status.checkpoint_version,
        "metrics": metrics or None,
        **describe_task(status),
        "workers": f"{status.online_worker_count} online, {status.enrolled_worker_count} "
        f"enrolled, {status.banned_worker_count} banned",
        "verifiers": f"{status.verifier_count} online; backlog of {status.rescore_backlog} "
        f"rescores and {status.audit_backlog} re-executions",
        "verifier pools": f"{status.rescore_pool.verifier_count} for rescores, "
        f"{status.audit_pool.verifier_count} for audits"
        + (f"; {short_pools}" if (short_pools := describe_short_pools(status)) else ""),
        "voters": describe_voters(status),
        "undecided checks": _format_counts(
            {
                "re-executions": totals.undecided_audit_count,
                "rescores": totals.undecided_rescore_count,
            }
        ),
        "samples": _format_counts(status.sample_counts),
        "rejected for a lost payload": status.lost_payload_count or None,
        "trained by length": _format_length_yields(totals),
        "scores": _format_counts(totals.score_status_counts),
        "lost leases": _format_counts(totals.lost_lease_counts),
        "worker errors": format_worker_errors(status.worker_errors) or None,
        "closed tasks": f"{totals.closed_task_count}, most recently of problems {problem_indexes}"
        if problem_indexes
        else None,
        "groups": _describe_groups(status),
        "max lag": f"{status.max_lag} from step {status.max_lag_start_step}",
        "max observed lag": totals.max_observed_lag,
        "storage": _describe_storage(status),
    }


def _describe_groups(status: "Status") -> str | None:
    if status.group_size == 1 and status.zero_signal_share in (None, 1):
        return "run.group_size is 1, so every advantage is 0 and gives no gradient"
    if status.split_share is None:
        return None
    return (
        f"of recent samples, {status.split_share:.1%} were in split groups and "
        f"{status.zero_signal_share:.1%} had zero signal"
    )


def _describe_disk_use(config: "Config", status: "ClusterStatus") -> str | None:
    from rollex.cluster.provisioning.host_cells import list_ledger_hosts

    sizes_by_host: dict[str, list[int]] = {}
    for cell_config, cell in zip(config.list_cells(), status.cells, strict=False):
        for host, node in zip(list_ledger_hosts(cell_config), cell.nodes, strict=False):
            if node is not None:
                size = node.store_bytes + node.log_bytes + node.snapshot_bytes
                sizes_by_host.setdefault(host, []).append(size)
    if not sizes_by_host:
        return None
    text = f"{max(map(max, sizes_by_host.values())) / 1e6:.1f} MB on the fullest ledger node"
    if any(cell.port_offset for cell in config.cells):
        text += f", {max(map(sum, sizes_by_host.values())) / 1e6:.1f} MB on the fullest machine"
    return text


def _describe_storage(status: "Status") -> str:
    text = (
        f"{status.pinned_bytes / 1e6:.1f} MB in use, "
        f"{status.permanent_bytes / 1e6:.1f} MB of sample records and evidence, "
        f"{status.retained_bytes / 1e6:.1f} MB retained for export"
    )
    if status.free_bytes is None:
        return text
    if status.free_bytes:
        return f"{text}; {status.free_bytes / 1e6:.1f} MB free for new leases"
    return f"{text}; run.retention.disk_limit_mb stops new leases"


def _format_length_yields(totals: "Totals") -> str | None:
    parts = []
    for limit in sorted({*totals.trained_lengths, *totals.lost_lengths}):
        trained_count = totals.trained_lengths.get(limit, 0)
        count = trained_count + totals.lost_lengths.get(limit, 0)
        parts.append(f"{limit // 2}-{limit - 1} tokens {trained_count / count:.0%} of {count}")
    return ", ".join(parts) or None


def _format_counts(counts: dict[str, int]) -> str | None:
    return ", ".join(f"{count} {name}" for name, count in counts.items() if count) or None
