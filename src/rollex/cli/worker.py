"""The volunteer's commands: run a worker, control a running one, and start it at login."""

import inspect
from pathlib import Path
from typing import Annotated, Any

import typer
from platformdirs import user_data_path

from rollex.cli.options import JsonOption, limit_text
from rollex.cli.output import print_fields, print_json, print_table
from rollex.protocol.devices import DeviceKind
from rollex.protocol.limits import MAX_NAME_LENGTH

DEFAULT_WORKER_DIRECTORY = user_data_path("rollex", appauthor=False) / "worker"

InviteOption = Annotated[
    str | None,
    typer.Option(
        "--invite", envvar="ROLLEX_INVITE", help="The operator's code. Default: the last one used."
    ),
]
WorkerDirectoryOption = Annotated[
    Path,
    typer.Option(
        "--data-dir", envvar="ROLLEX_WORKER_DIR", help="Holds the identity, weights and outbox."
    ),
]
# `run_worker` reads ROLLEX_WORKER_DIR, which would here override an option before the subcommand.
_SubcommandDirectoryOption = Annotated[
    Path, typer.Option("--data-dir", help="The worker's directory. Overrides ROLLEX_WORKER_DIR.")
]


def run_worker(
    context: typer.Context,
    invite: InviteOption = None,
    data_directory: WorkerDirectoryOption = DEFAULT_WORKER_DIRECTORY,
    name: Annotated[
        str | None,
        typer.Option(
            callback=limit_text(MAX_NAME_LENGTH),
            help="A name that the operator and the public leaderboard see. Default: volunteer.",
        ),
    ] = None,
    cores: Annotated[
        int | None, typer.Option(min=1, max=1024, help="Cores to use. Default: half.")
    ] = None,
    threads_per_slot: Annotated[
        int | None,
        typer.Option(min=1, help="Cores of each process. Default: all for int8 models, else 1."),
    ] = None,
    batch_size: Annotated[
        int | None, typer.Option(min=1, help="Samples per process at once. Default: the policy's.")
    ] = None,
    device: Annotated[
        DeviceKind | None,
        typer.Option(help="Where int8 models run. Default: auto, a GPU if one is usable."),
    ] = None,
    max_gpu_memory_mb: Annotated[
        int | None, typer.Option(min=1, help="Cap on GPU memory. Default: what is free.")
    ] = None,
    max_disk_mb: Annotated[
        int | None, typer.Option(min=1, help="Cap on weights and unsent samples. Default: 20000.")
    ] = None,
    max_memory_mb: Annotated[
        int | None, typer.Option(min=1, help="Cap on the memory of all processes. Default: none.")
    ] = None,
    max_upload_mbit_s: Annotated[
        float | None, typer.Option(min=0.01, help="Cap on all uploads. Default: none.")
    ] = None,
    max_download_mbit_s: Annotated[
        float | None, typer.Option(min=0.01, max=10**9, help="Cap on all downloads. Default: none.")
    ] = None,
    max_download_gb_per_month: Annotated[
        float | None,
        typer.Option(
            min=0.001, max=10**9, help="Pause for the rest of a month above this. Default: none."
        ),
    ] = None,
    max_owner_load: Annotated[
        int | None,
        typer.Option(min=1, max=100, help="Pause while other programs use more CPU, in percent."),
    ] = None,
    hours: Annotated[
        str | None, typer.Option(help="Work only at these local times, such as 22:00-07:00.")
    ] = None,
    dedicated: Annotated[
        bool | None,
        typer.Option(envvar="ROLLEX_DEDICATED", help="Run at normal priority, and on battery."),
    ] = None,
    serve_weights: Annotated[
        bool | None, typer.Option(help="Share weights with other volunteers. Default: ask, or no.")
    ] = None,
    max_shared_gb_per_month: Annotated[
        int | None,
        typer.Option(min=1, max=10**9, help="Cap on uploads to other volunteers. Default: none."),
    ] = None,
    serve_port: Annotated[
        int | None,
        typer.Option(min=1024, max=65535, help="A port that your router forwards. Optional."),
    ] = None,
    peers: Annotated[
        bool | None, typer.Option(help="Download weights from other volunteers. Default: yes.")
    ] = None,
    run_code: Annotated[
        bool | None, typer.Option(help="Run generated code here, in a sandbox. Default: yes.")
    ] = None,
    reset_settings: Annotated[
        bool, typer.Option("--reset-settings", help="Discard the flags of earlier starts.")
    ] = False,
) -> None:
    """Volunteer this machine. Ctrl-C finishes the current samples; a second one exits at once.

    Flags are remembered, so later starts need only `rollex worker`.
    """
    if context.invoked_subcommand is not None:
        _refuse_ignored_flags(context)
        # `--data-dir` means the same before and after the subcommand.
        context.default_map = {context.invoked_subcommand: {"data_directory": data_directory}}
        return
    from rollex.worker.volunteer import run_volunteer

    run_volunteer(
        data_directory, invite, _collect_flags(context.params), resets_settings=reset_settings
    )


def _refuse_ignored_flags(context: typer.Context) -> None:
    """Of the subcommands, only `set` reads a setting that precedes it."""
    from rollex.worker.settings import Settings

    used_names = {"data_directory"}
    if context.invoked_subcommand == "set":
        used_names.update(Settings.__struct_fields__)
    for parameter in context.command.params:
        source = context.get_parameter_source(parameter.name or "")
        if source and source.name == "COMMANDLINE" and parameter.name not in used_names:
            raise typer.BadParameter(
                f"`worker {context.invoked_subcommand}` does not take {parameter.opts[0]}; "
                "pass it to `rollex worker` alone, or store a limit with `rollex worker set`"
            )


def _collect_flags(parameters: dict[str, Any]) -> dict[str, object]:
    from rollex.worker.settings import Settings

    values = {key: parameters[key] for key in Settings.__struct_fields__}
    return {key: value for key, value in values.items() if value is not None}


def change_worker_settings(
    context: typer.Context,
    data_directory: _SubcommandDirectoryOption = DEFAULT_WORKER_DIRECTORY,
    unset: Annotated[
        list[str] | None,
        typer.Option(metavar="FLAG", help="Restore a default, as in --unset hours. Repeatable."),
    ] = None,
    **_flags: Any,
) -> None:
    """Change limits, also while the worker runs. Without flags, show them."""
    from rollex.worker.settings import change_settings, format_flags

    # A flag means the same before and after the subcommand.
    flags = _collect_flags((context.parent or context).params) | _collect_flags(context.params)
    print(format_flags(change_settings(data_directory, flags, unset or [])) or "the defaults")


def _add_setting_options(command: Any) -> None:
    """Replace the `**` parameter of `command` by the options of `run_worker` that are settings."""
    *parameters, _ = inspect.signature(command).parameters.values()
    for name, parameter in inspect.signature(run_worker).parameters.items():
        if name not in ("context", "invite", "data_directory", "reset_settings"):
            parameters.append(parameter)
            command.__annotations__[name] = parameter.annotation
    command.__signature__ = inspect.Signature(parameters)


_add_setting_options(change_worker_settings)


def stop_worker(data_directory: _SubcommandDirectoryOption = DEFAULT_WORKER_DIRECTORY) -> None:
    """Return the current leases and exit. With autostart, the worker is back at the next login."""
    from rollex.worker import control

    was_running = control.stop_worker(data_directory)
    print(f"{'stopped the worker' if was_running else 'no worker is running'} in {data_directory}")


def set_autostart(
    data_directory: _SubcommandDirectoryOption = DEFAULT_WORKER_DIRECTORY,
    is_off: Annotated[bool, typer.Option("--off", help="Undo it, and stop the worker.")] = False,
) -> None:
    """Run the worker in the background, now and after each login. Join with an invite first."""
    from rollex.worker import autostart, supervisor

    is_default = data_directory.resolve() == DEFAULT_WORKER_DIRECTORY.resolve()
    if is_off:
        was_on = autostart.disable_autostart(data_directory, is_default_directory=is_default)
        print(f"autostart {'is now' if was_on else 'was already'} off for {data_directory}")
        return
    location = autostart.enable_autostart(data_directory, is_default_directory=is_default)
    print("The worker runs in the background, now and after each login. --off undoes this.")
    proxy_names = autostart.list_proxy_names(autostart.read_variables(data_directory))
    print_fields(
        {
            "service": location,
            "log": data_directory / supervisor.LOG_FILE_NAME,
            "proxy variables": ", ".join(proxy_names) or "none",
        }
    )


def pause_worker(data_directory: _SubcommandDirectoryOption = DEFAULT_WORKER_DIRECTORY) -> None:
    """Free the CPU now and return the current leases, until `rollex worker resume`."""
    from rollex.worker.control import request_pause

    request_pause(data_directory, is_paused=True)
    print(f"paused the worker in {data_directory}")


def resume_worker(data_directory: _SubcommandDirectoryOption = DEFAULT_WORKER_DIRECTORY) -> None:
    """Continue after `rollex worker pause`."""
    from rollex.worker.control import request_pause

    request_pause(data_directory, is_paused=False)
    print(f"resumed the worker in {data_directory}")


def show_worker_status(
    data_directory: _SubcommandDirectoryOption = DEFAULT_WORKER_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Show what the running worker does, what was accepted, and why anything was refused."""
    from rollex.worker.control import read_status
    from rollex.worker.display import list_status_fields

    status = read_status(data_directory)
    if as_json:
        print_json(status)
    else:
        print_table([], list_status_fields(status))
