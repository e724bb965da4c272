"""The command tree, and the one place where errors become messages and exit codes."""

import io
import sys
from collections.abc import Callable, Mapping
from importlib.metadata import version
from typing import Annotated

import typer

from rollex.cli import (
    accounts,
    backups,
    bans,
    bench_check,
    bench_delta,
    bench_fanout,
    bench_forgery,
    bench_run,
    bench_saturate,
    doctor,
    identity,
    provisioning,
    relay,
    roles,
    samples,
    status,
    up,
    worker,
)
from rollex.protocol.errors import RollexError

_Commands = Mapping[str, Callable[..., None]]

_START = "Get started"
_VOLUNTEER = "Volunteer"
_ROLES = "Run one role"
_ADMINISTRATION = "Administer a cluster"
_MEASUREMENT = "Measure"


def create_app() -> typer.Typer:
    app = typer.Typer(
        callback=_handle_global_options,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode="markdown",
    )

    def add_commands(panel: str, commands: _Commands) -> None:
        for name, function in commands.items():
            app.command(name, rich_help_panel=panel)(function)

    def add_group(panel: str, name: str, help_text: str, commands: _Commands) -> typer.Typer:
        group = typer.Typer(help=help_text)
        for command_name, function in commands.items():
            group.command(command_name)(function)
        app.add_typer(group, name=name, rich_help_panel=panel)
        return group

    add_commands(_START, {"up": up.run_local_cluster, "init": provisioning.init_cluster})
    worker_commands: _Commands = {
        "status": worker.show_worker_status,
        "pause": worker.pause_worker,
        "resume": worker.resume_worker,
    }
    worker_help = "Volunteer this machine: rollex worker --invite CODE."
    worker_group = add_group(_VOLUNTEER, "worker", worker_help, worker_commands)
    worker_group.callback(invoke_without_command=True)(worker.run_worker)
    add_commands(_VOLUNTEER, {"doctor": doctor.run_doctor})
    identity_commands: _Commands = {
        "show": identity.show_identity,
        "export": identity.export_identity,
        "import": identity.import_identity,
    }
    add_group(_VOLUNTEER, "identity", "Back up and restore this machine's key.", identity_commands)
    add_commands(
        _ROLES,
        {
            "gateway": roles.run_gateway,
            "relay": relay.run_relay,
            "verifier": roles.run_verifier,
            "learner": roles.run_learner,
            "dashboard": roles.run_dashboard,
        },
    )
    ledger_commands: _Commands = {
        "replica": roles.run_replica,
        "store": roles.run_store,
        "recover": status.recover_ledger,
        "replace": provisioning.replace_ledger_node,
    }
    ledger = add_group(_ROLES, "ledger", "Run a ledger node, or repair one.", ledger_commands)
    ledger.callback(invoke_without_command=True)(roles.run_ledger)
    add_commands(_ADMINISTRATION, {"status": status.show_status, "health": status.check_health})
    add_group(_ADMINISTRATION, "host", "Provision machines.", {"add": provisioning.add_host})
    add_group(
        _ADMINISTRATION,
        "account",
        "Import and list accounts.",
        {
            "import": accounts.import_account_file,
            "list": accounts.list_accounts,
            "machines": accounts.list_machines,
        },
    )
    add_group(
        _ADMINISTRATION,
        "invite",
        "Create, list and revoke invites.",
        {
            "create": accounts.create_invite,
            "list": accounts.list_invites,
            "revoke": accounts.revoke_invite,
        },
    )
    add_group(
        _ADMINISTRATION,
        "ban",
        "List, add, lift and explain bans.",
        {
            "list": bans.list_bans,
            "add": bans.add_ban,
            "remove": bans.remove_ban,
            "verify": bans.verify_ban,
            "report": bans.report_ban,
        },
    )
    backup_commands: _Commands = {
        "create": backups.create_backup,
        "restore": backups.restore_backup,
    }
    add_group(_ADMINISTRATION, "backup", "Back up and restore the ledger.", backup_commands)
    add_group(_ADMINISTRATION, "sample", "Trace samples.", {"show": samples.show_sample})
    add_commands(_ADMINISTRATION, {"export": samples.export_consumed_samples})
    add_group(
        _MEASUREMENT,
        "bench",
        "Benchmarks and the history checker.",
        {
            "run": bench_run.run_workload_file,
            "part": bench_run.run_part,
            "check": bench_check.run_check,
            "delta": bench_delta.run_delta,
            "fanout": bench_fanout.run_fanout,
            "fanout-origin": bench_fanout.run_fanout_origin,
            "fanout-receiver": bench_fanout.run_fanout_receiver,
            "forgery": bench_forgery.run_forgery,
            "saturate": bench_saturate.run_saturate,
        },
    )
    return app


def main() -> None:
    if isinstance(sys.stdout, io.TextIOWrapper):
        # Names are in any script, and a redirected list must be the same under every locale.
        sys.stdout.reconfigure(encoding="utf-8")
    try:
        create_app()(prog_name="rollex")
    except (RollexError, ExceptionGroup) as raised:
        from rollex.cluster.exit_codes import get_exit_code

        error: Exception = raised
        # A task group wraps the error that ended a role.
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        if not isinstance(error, RollexError):
            raise
        print(f"error: {error}", file=sys.stderr)
        sys.exit(get_exit_code(error))


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"rollex {version('rollex')}")
        raise typer.Exit


def _handle_global_options(
    _version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version.")
    ] = False,
) -> None:
    """A rollout exchange: feeds one RL learner with fresh, verified samples from volunteers."""
