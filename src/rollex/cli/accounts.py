"""The commands for accounts, their machines and their invites."""

from collections import Counter
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.options import (
    ConfigOption,
    JsonOption,
    call_cluster,
    limit_text,
    load_command_config,
)
from rollex.cli.output import print_json, print_table
from rollex.protocol.limits import DEFAULT_MAX_INVITE_USES, MAX_NAME_LENGTH

if TYPE_CHECKING:
    from rollex.cluster.clients import Clients
    from rollex.protocol.queries import WorkerSummary
    from rollex.protocol.records import Invite

# Hexadecimal digits of an invite's ID that lists show and that `invite revoke` accepts.
INVITE_ID_LENGTH = 16


def import_account_file(
    file: Annotated[Path, typer.Argument(help="CSV or JSONL: account, machines, reputation.")],
    encoding: Annotated[str, typer.Option(help="The file's text encoding.")] = "utf-8-sig",
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Print the parsed rows and import nothing.")
    ] = False,
    config_path: ConfigOption = None,
) -> None:
    """Create or update accounts, and print each one's invite code as CSV. Safe to repeat."""
    import csv
    import sys

    from rollex.admin.account_files import read_account_rows
    from rollex.admin.accounts import import_accounts

    rows = read_account_rows(file, encoding)
    codes: dict[str, str] = {}
    if not dry_run:
        config = load_command_config(config_path)
        codes = call_cluster(config, lambda clients: import_accounts(config, clients.ledger, rows))
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["account", "machines", "reputation", "invite"])
    writer.writerows((r.name, r.machine_count, r.reputation, codes.get(r.name, "")) for r in rows)
    machine_count = sum(row.machine_count for row in rows)
    verb = "Read" if dry_run else "Imported"
    print(f"{verb} {len(rows)} accounts with {machine_count} machines.", file=sys.stderr)


def list_accounts(config_path: ConfigOption = None, is_json: JsonOption = False) -> None:
    """List accounts with their credit: the verified samples and tokens that were trained on."""
    from rollex.admin import listing

    config = load_command_config(config_path)
    accounts = call_cluster(config, listing.list_accounts)
    if is_json:
        print_json(accounts)
        return
    print_table(
        ["ACCOUNT", "MACHINES", "BANS", "SAMPLES", "TOKENS"],
        (
            (a.name, len(a.worker_ids), a.ban_count, a.consumed_count, a.consumed_token_count)
            for a in accounts
        ),
    )


def list_machines(
    account: Annotated[str | None, typer.Argument(help="Default: every account.")] = None,
    release: Annotated[
        str | None, typer.Option(help="Only machines that last ran this release.")
    ] = None,
    by_release: Annotated[
        bool, typer.Option("--by-release", help="Count the machines of each release.")
    ] = False,
    config_path: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """List enrolled machines with their worker IDs and fingerprints."""
    from msgspec.structs import asdict

    from rollex.admin.listing import list_workers
    from rollex.protocol.records import format_fingerprint

    config = load_command_config(config_path)
    workers = call_cluster(config, lambda clients: list_workers(clients, account))
    workers = [worker for worker in workers if release in (None, worker.release)]
    if by_release:
        _print_releases([worker for worker in workers if worker.moved_to_cell is None], is_json)
        return
    if is_json:
        print_json([asdict(w) | {"public_key": w.public_key.hex()} for w in workers])
        return
    print_table(
        [
            "WORKER",
            "FINGERPRINT",
            "NAME",
            "ACCOUNT",
            "ONLINE",
            "BANNED",
            "PROBATION",
            "SAMPLES",
            "RELEASE",
        ],
        (
            (
                w.worker_id,
                format_fingerprint(w.public_key),
                w.name,
                w.account,
                w.is_online,
                w.is_banned,
                w.probation_remaining,
                w.consumed_count,
                w.release or None,
            )
            for w in workers
        ),
    )


def create_invite(
    account: Annotated[
        str | None, typer.Option(help="Credit this account. Default: a new one per machine.")
    ] = None,
    max_uses: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=10**9,
            help=f"Machines that may enroll. Default: {DEFAULT_MAX_INVITE_USES:,}.",
        ),
    ] = None,
    label: Annotated[
        str,
        typer.Option(callback=limit_text(MAX_NAME_LENGTH), help="A note for `rollex invite list`."),
    ] = "",
    config_path: ConfigOption = None,
) -> None:
    """Print a new invite code for `rollex worker --invite`."""
    from rollex.admin.account_files import parse_account_name
    from rollex.cluster import invites

    try:
        name = None if account is None else parse_account_name(account)
    except ValueError as error:
        raise typer.BadParameter(str(error), param_hint="--account") from error
    config = load_command_config(config_path)
    print(
        call_cluster(
            config, lambda c: invites.create_invite(config, c.ledger, label, name, max_uses)
        )
    )


def list_invites(config_path: ConfigOption = None, is_json: JsonOption = False) -> None:
    """List invites. Their codes are not stored, so they cannot be shown again."""
    from msgspec.structs import asdict

    from rollex.admin.listing import list_all
    from rollex.protocol.queries import ListInvites

    config = load_command_config(config_path)
    invites = call_cluster(config, lambda clients: list_all(clients.ledger, ListInvites))
    if is_json:
        print_json([asdict(invite) | {"invite_id": invite.invite_id.hex()} for invite in invites])
    else:
        _print_invites(invites)


def revoke_invite(
    invite: Annotated[str, typer.Argument(help="The code, or the ID from `rollex invite list`.")],
    config_path: ConfigOption = None,
) -> None:
    """Stop an invite from enrolling more machines. Those that have enrolled keep working."""
    from rollex.admin.invites import find_invite_id
    from rollex.cluster.clients import ADMIN_TIMEOUT_S
    from rollex.protocol.commands import RevokeInvite

    async def submit_revocation(clients: "Clients") -> "Invite":
        command = RevokeInvite(await find_invite_id(clients.ledger, invite))
        return await clients.ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)

    _print_invites([call_cluster(load_command_config(config_path), submit_revocation)])


def resume_invites(
    invite: Annotated[
        str | None, typer.Argument(help="The code, or the ID from `rollex invite list`.")
    ] = None,
    is_all: Annotated[bool, typer.Option("--all", help="Every suspended invite.")] = False,
    config_path: ConfigOption = None,
) -> None:
    """Let invites that a restore has suspended enroll machines again. Revoked ones stay revoked."""
    from rollex.admin import invites

    if is_all == (invite is not None):
        raise typer.BadParameter("pass either an invite or --all")
    config = load_command_config(config_path)
    count = call_cluster(config, lambda clients: invites.resume_invites(clients.ledger, invite))
    print(f"Resumed {count} invites.")


def _print_releases(workers: "list[WorkerSummary]", is_json: bool) -> None:
    counts = Counter(worker.release for worker in workers)
    online_counts = Counter(worker.release for worker in workers if worker.is_online)
    rows = [(name or None, count, online_counts[name]) for name, count in counts.most_common()]
    if is_json:
        keys = ("release", "machine_count", "online_count")
        print_json([dict(zip(keys, row, strict=True)) for row in rows])
    else:
        print_table(["RELEASE", "MACHINES", "ONLINE"], rows)


def _print_invites(invites: "list[Invite]") -> None:
    print_table(
        ["ID", "LABEL", "ACCOUNT", "USES", "MAX USES", "REVOKED", "SUSPENDED"],
        (
            (
                i.invite_id.hex()[:INVITE_ID_LENGTH],
                i.label,
                i.account,
                i.use_count,
                i.max_uses,
                i.is_revoked,
                i.is_suspended,
            )
            for i in invites
        ),
    )
