"""`rollex ban`."""

import re
from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.options import (
    ConfigOption,
    JsonOption,
    call_cluster,
    limit_text,
    load_command_config,
)
from rollex.cli.output import format_cell, print_fields, print_json, print_table
from rollex.protocol.limits import MAX_BAN_DETAIL_LENGTH

if TYPE_CHECKING:
    from rollex.cluster.clients import Clients
    from rollex.cluster.config.schema import Config
    from rollex.protocol.records import Ban, UndecidedChecks

_WORKER_ARGUMENT = typer.Argument(
    help="A fingerprint or a worker ID from `rollex account machines`, or a whole public key."
)
WorkerArgument = Annotated[str, _WORKER_ARGUMENT]
OptionalWorkerArgument = Annotated[str | None, _WORKER_ARGUMENT]
AccountOption = Annotated[str | None, typer.Option(help="A whole account, in place of a worker.")]


def list_bans(config_path: ConfigOption = None, is_json: JsonOption = False) -> None:
    """List bans, oldest first, including lifted ones."""
    from rollex.admin import listing

    config = load_command_config(config_path)
    _print_bans(call_cluster(config, listing.list_bans), is_json)


def add_ban(
    reason: Annotated[
        str,
        typer.Option(
            callback=limit_text(MAX_BAN_DETAIL_LENGTH), help="Recorded, and shown to the volunteer."
        ),
    ],
    worker: OptionalWorkerArgument = None,
    account: AccountOption = None,
    config_path: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Ban a worker, exclude its unconsumed samples and put its account on probation.

    With --account, ban all of the account's machines and let it enroll no more.
    """
    from rollex.admin.bans import ban_account, ban_worker
    from rollex.admin.listing import resolve_worker

    target = _choose_target(worker, account)

    async def submit_bans(clients: "Clients") -> "list[Ban]":
        if isinstance(target, str):
            return await ban_account(clients, target, reason)
        worker_id = await resolve_worker(clients, target, is_ban_changed=True)
        return [await ban_worker(clients, worker_id, reason)]

    _print_bans(call_cluster(load_command_config(config_path), submit_bans), is_json)


def remove_ban(
    worker: OptionalWorkerArgument = None,
    account: AccountOption = None,
    config_path: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Let a banned worker or account return, on probation. Excluded samples stay excluded."""
    from rollex.admin.bans import lift_account_ban, lift_ban
    from rollex.admin.listing import resolve_worker

    target = _choose_target(worker, account)

    async def lift_bans(clients: "Clients") -> "list[Ban]":
        if isinstance(target, str):
            return await lift_account_ban(clients, target)
        return [await lift_ban(clients, await resolve_worker(clients, target, is_ban_changed=True))]

    _print_bans(call_cluster(load_command_config(config_path), lift_bans), is_json)


def verify_ban(worker: WorkerArgument, config_path: ConfigOption = None) -> None:
    """Reproduce a ban on this machine from its evidence. Exits with 1 if it does not reproduce."""
    from rollex.admin.evidence import reproduce_ban
    from rollex.protocol.commands import Outcome

    config = load_command_config(config_path)
    worker_id = _find_worker_id(config, worker)
    verdict = call_cluster(config, lambda clients: reproduce_ban(clients, worker_id))
    print(f"Worker {worker_id} signed sample {verdict.sample_id}.")
    if verdict.outcome is not Outcome.FAIL:
        print(f"Not reproduced; the outcome is {verdict.outcome}. {format_cell(verdict.detail)}")
        raise typer.Exit(1)
    print(f"Reproduced: {format_cell(verdict.detail)}")


def report_ban(
    worker: OptionalWorkerArgument = None,
    steps: Annotated[
        int, typer.Option(min=0, max=10**9, help="Steps before the ban to list.")
    ] = 1000,
    config_path: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Show a ban, the samples that it excluded, and the versions that earlier ones went into.

    Without a worker, list those whose checks ended undecided, or whose scores are often false.
    """
    from msgspec.structs import asdict

    from rollex.admin.bans import fetch_ban_report, list_undecided_checks, summarize_ban

    if worker is None:
        records = call_cluster(load_command_config(config_path), list_undecided_checks)
        _print_undecided_checks(records, is_json)
        return
    config = load_command_config(config_path)
    worker_id = _find_worker_id(config, worker)
    ban, impact, kept_versions = call_cluster(
        config,
        lambda clients: fetch_ban_report(clients, worker_id, steps),
    )
    fields = asdict(summarize_ban(ban))
    fields["last_clean_checkpoint"] = impact.find_last_clean_version(kept_versions)
    if is_json or impact.inherited_consumed_count != 0:
        fields["last_checkpoint_clean_in_run"] = impact.find_last_run_clean_version(kept_versions)
    if is_json:
        print_json(fields | asdict(impact))
        return
    is_count_unknown = impact.inherited_consumed_count is None or impact.abandoned_cell_indexes
    if is_count_unknown and fields["last_clean_checkpoint"] is None:
        fields["last_clean_checkpoint"] = "unknown"
    fields["undecided_check_count"] = impact.undecided_check_count
    print_fields(fields | {"excluded_sample_ids": impact.excluded_sample_ids})
    print()
    if impact.abandoned_cell_indexes:
        version = impact.find_last_version_before_counted_samples(kept_versions)
        print(
            "The records of the abandoned cells are lost. If this machine was ever in one of them, "
            "any trained version may include samples that are not counted here. Otherwise the "
            "last checkpoint without its samples of this run is "
            f"{'not kept' if version is None else version}."
        )
    elif impact.inherited_consumed_count is None:
        print(
            "It is unknown whether the checkpoint that this run started from includes the worker's "
            "samples: a run that 0.5.0 ended trained on samples of its account, or a recovery "
            "from a survivor has lost records."
        )
    elif impact.inherited_consumed_count:
        print(
            f"Earlier runs trained on {impact.inherited_consumed_count} of the worker's samples, "
            "which the checkpoint that this run started from may include."
        )
    if impact.earlier_consumed_count:
        print(f"{impact.earlier_consumed_count} earlier samples are not listed; raise --steps.")
    elif not impact.consumed_counts:
        if not impact.abandoned_cell_indexes:
            print("None of the worker's samples were trained on in this run.")
        return
    print_table(
        ["WENT INTO VERSION", "SAMPLES", "NOT RE-EXECUTED"],
        ((v, count, impact.unchecked_counts[v]) for v, count in impact.consumed_counts.items()),
    )


def _print_undecided_checks(records: "list[UndecidedChecks]", is_json: bool) -> None:
    from msgspec.structs import asdict

    rows = [asdict(each) | {"last_run_id": each.last_run_id.hex()} for each in records]
    if is_json:
        print_json(rows)
    elif not rows:
        print("No audit has ended undecided.")
    else:
        headers = ["WORKER", "UNDECIDED", "WITH A VOTE TO BAN", "LAST SAMPLE", "CAUSE", "RUN"]
        print_table(headers, ([*row.values()] for row in rows))


def parse_worker(text: str) -> int | bytes:
    """Return a worker ID, or the start of a public key."""
    if re.fullmatch("[0-9]{1,18}", text):
        return int(text)
    if re.fullmatch("key:[0-9a-f]{16}|(key:)?[0-9a-f]{64}", text.lower()):
        return bytes.fromhex(text.rpartition(":")[2])
    raise typer.BadParameter(f"{text!r} is no worker ID, and no fingerprint such as key:{'0' * 16}")


def _find_worker_id(config: "Config", text: str) -> int:
    from rollex.admin.listing import resolve_worker

    worker = parse_worker(text)
    return call_cluster(config, lambda each: resolve_worker(each, worker, is_ban_changed=False))


def _choose_target(worker: str | None, account: str | None) -> int | bytes | str:
    if worker is not None and account is None:
        return parse_worker(worker)
    if worker is None and account is not None:
        return account
    raise typer.BadParameter("pass either a worker ID, a fingerprint or --account")


def _print_bans(bans: "list[Ban]", is_json: bool) -> None:
    from rollex.admin.bans import summarize_ban
    from rollex.protocol.records import format_fingerprint

    summaries = [summarize_ban(ban) for ban in bans]
    if is_json:
        print_json(summaries)
        return
    print_table(
        [
            "WORKER",
            "FINGERPRINT",
            "ACCOUNT",
            "VERSION",
            "CAUSE",
            "EVIDENCE",
            "EXCLUDED",
            "LIFTED",
            "DETAIL",
        ],
        (
            (
                s.worker_id,
                format_fingerprint(bytes.fromhex(s.public_key)),
                s.account,
                f"{s.version} (earlier run)" if s.is_from_earlier_run else s.version,
                s.cause,
                s.evidence_sample_id,
                s.excluded_count,
                s.is_lifted,
                s.detail,
            )
            for s in summaries
        ),
    )
