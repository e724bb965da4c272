"""The command tree, and the one place where errors become messages and exit codes."""

import sys
from collections.abc import Callable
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
    bench_publish,
    bench_run,
    bench_saturate,
    cells,
    doctor,
    evaluation,
    identity,
    moves,
    problems,
    provisioning,
    recovery,
    relay,
    releases,
    roles,
    runs,
    samples,
    status,
    task_changes,
    up,
    upgrade,
    voters,
    worker,
)
from rollex.cli.output import configure_stdout
from rollex.protocol.errors import RollexError

# By help panel. A name with a space is a subcommand.
_COMMANDS: dict[str, dict[str, Callable[..., None]]] = {
    "Get started": {
        "up": up.run_local_cluster,
        "init": provisioning.init_cluster,
        "problems check": problems.check_problem_file,
    },
    "Volunteer": {
        "worker": worker.run_worker,
        "worker status": worker.show_worker_status,
        "worker pause": worker.pause_worker,
        "worker resume": worker.resume_worker,
        "worker set": worker.change_worker_settings,
        "worker stop": worker.stop_worker,
        "worker autostart": worker.set_autostart,
        "doctor": doctor.run_doctor,
        "identity show": identity.show_identity,
        "identity export": identity.export_identity,
        "identity import": identity.import_identity,
    },
    "Run one role": {
        "ledger": roles.run_ledger,
        "ledger replica": roles.run_replica,
        "ledger store": roles.run_store,
        "ledger recover": recovery.recover_ledger,
        "ledger prepare-upgrade": upgrade.prepare_ledger_upgrade,
        "ledger replace": provisioning.replace_ledger_node,
        "gateway": roles.run_gateway,
        "relay": relay.run_relay,
        "verifier": roles.run_verifier,
        "verifier clear": voters.clear_voter,
        "verifier retire": voters.retire_voter,
        "learner": roles.run_learner,
        "dashboard": roles.run_dashboard,
    },
    "Administer a cluster": {
        "status": status.show_status,
        "health": status.check_health,
        "cell add": provisioning.add_cell,
        "cell abandon": cells.abandon_cells,
        "host add": provisioning.add_host,
        "credentials prepare-root": provisioning.prepare_root,
        "credentials rotate": provisioning.rotate_credentials,
        "credentials retire": provisioning.retire_credentials,
        "account import": accounts.import_account_file,
        "account list": accounts.list_accounts,
        "account machines": accounts.list_machines,
        "account move": moves.move_accounts,
        "invite create": accounts.create_invite,
        "invite list": accounts.list_invites,
        "invite revoke": accounts.revoke_invite,
        "invite resume": accounts.resume_invites,
        "ban list": bans.list_bans,
        "ban add": bans.add_ban,
        "ban remove": bans.remove_ban,
        "ban verify": bans.verify_ban,
        "ban report": bans.report_ban,
        "backup create": backups.create_backup,
        "backup restore": backups.restore_backup,
        "run change": task_changes.change_task,
        "run add-set": task_changes.add_problem_set,
        "run new": runs.start_new_run,
        "run release": releases.set_worker_releases,
        "weights export": runs.export_weights,
        "eval run": evaluation.run_evaluation,
        "eval show": evaluation.show_evaluation,
        "eval export": evaluation.export_evaluation,
        "sample list": samples.list_samples,
        "sample show": samples.show_sample,
        "export": samples.export_consumed_samples,
    },
    "Measure": {
        "bench run": bench_run.run_workload_file,
        "bench part": bench_run.run_part,
        "bench check": bench_check.run_check,
        "bench delta": bench_delta.run_delta,
        "bench fanout": bench_fanout.run_fanout,
        "bench fanout-origin": bench_fanout.run_fanout_origin,
        "bench fanout-receiver": bench_fanout.run_fanout_receiver,
        "bench forgery": bench_forgery.run_forgery,
        "bench publish": bench_publish.run_publish,
        "bench saturate": bench_saturate.run_saturate,
    },
}
_GROUP_DESCRIPTIONS = {
    "worker": "Volunteer this machine: rollex worker --invite CODE.",
    "identity": "Back up and restore this machine's key.",
    "ledger": "Run a ledger node, or repair one.",
    "verifier": "Run a verifier, which rescores every sample and re-executes a secret selection.",
    "cell": "Add or abandon a cell: three ledger nodes with their own gateways and verifiers.",
    "host": "Provision machines.",
    "credentials": "Replace secrets, keys and certificates while the cluster runs.",
    "account": "Import and list accounts.",
    "invite": "Create, list, revoke and resume invites.",
    "ban": "List, add, lift and explain bans.",
    "backup": "Back up and restore the ledger.",
    "run": "Change the task of a run or its worker releases, or start another run.",
    "weights": "Export the trained model.",
    "eval": "Measure avg@k and pass@k of one version.",
    "sample": "List and trace samples.",
    "problems": "Check problem files.",
    "bench": "Benchmarks and the history checker.",
}


def create_app() -> typer.Typer:
    app = typer.Typer(
        callback=_handle_global_options,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode="markdown",
    )
    groups: dict[str, typer.Typer] = {}
    for panel, commands in _COMMANDS.items():
        for full_name, function in commands.items():
            name, _, subcommand = full_name.partition(" ")
            if name not in _GROUP_DESCRIPTIONS:
                app.command(name, rich_help_panel=panel)(function)
                continue
            if name not in groups:
                groups[name] = typer.Typer(
                    help=_GROUP_DESCRIPTIONS[name], no_args_is_help=name not in commands
                )
                app.add_typer(groups[name], name=name, rich_help_panel=panel)
            if subcommand:
                groups[name].command(subcommand)(function)
            else:
                groups[name].callback(invoke_without_command=True)(function)
    return app


def main() -> None:
    configure_stdout()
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
    except OSError as error:
        # Without a path, the message would not say what failed; the traceback does.
        if error.filename is None:
            raise
        sys.exit(f"error: {error.filename}: {error.strerror}")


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
