"""Commands on all machines of an account."""

from importlib import metadata

from rollex.protocol.commands import CreateInvite, Intake
from rollex.protocol.errors import Reason
from rollex.protocol.operations import AttachSession
from tests.support.cluster import (
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
    wait_for_status,
)


async def test_an_account_is_listed_by_release_banned_and_readmitted(cluster):
    flags = ["--config", cluster.directory]

    async def enroll_machine(number):
        key = bytes([number]) * 32
        operation = AttachSession(key, number, bytes(32), "desktop", 1, [], release="other 1.0")
        return (await cluster.ledger.submit(Intake([operation])))[0]

    async def list_ban_flags(*arguments):
        return [
            w["is_banned"] for w in await run_rollex_json("account", "machines", *arguments, *flags)
        ]

    await train_steps(cluster.config_path, 0)
    await cluster.ledger.submit(CreateInvite(bytes(32), "label", "lab"))
    for number in (1, 2):
        await enroll_machine(number)
    await start_worker(cluster, "laptop", "ana")
    await wait_for_status(cluster, lambda status: status.enrolled_worker_count == 3)
    rows = await run_rollex_json("account", "machines", "--by-release", *flags)
    counts = {row["release"]: row["machine_count"] for row in rows}
    assert counts == {"other 1.0": 2, metadata.version("rollex"): 1}

    await run_rollex("ban", "add", 0, "--reason=forgery", *flags)
    await run_rollex("ban", "add", "--account=lab", "--reason=abuse", *flags)
    assert await list_ban_flags() == [True, True, False]
    assert (await enroll_machine(3)).reason is Reason.BANNED

    await run_rollex("ban", "remove", "--account=lab", *flags)
    assert (await enroll_machine(3)).account == "lab"
    assert await list_ban_flags("--release=other 1.0") == [True, False, False]
    await run_rollex("ban", "add", "--account=nobody", "--reason=abuse", *flags, exit_code=1)
    await run_rollex("ban", "add", 0, "--account=lab", "--reason=abuse", *flags, exit_code=2)


async def test_commands_normalize_an_account_name_unless_it_exists(cluster):
    flags, text, name = ["--config", cluster.directory], "Jose\u0301  Luis", "Jos\xe9 Luis"

    async def enroll_machine(number, account):
        key = bytes([number]) * 32
        await cluster.ledger.submit(CreateInvite(key, "label", account))
        await cluster.ledger.submit(Intake([AttachSession(key, number, key, "desktop", 1, [])]))

    await train_steps(cluster.config_path, 0)
    for number, account in enumerate((name, text), start=1):
        await enroll_machine(number, account)
        for arguments in (
            ("account", "machines", text),
            ("ban", "add", "--account", text, "--reason=abuse"),
            ("ban", "remove", "--account", text),
        ):
            rows = await run_rollex_json(*arguments, *flags)
            assert [row["account"] for row in rows] == [account]
