import csv
import json

from rollex.protocol.queries import ListWorkers
from tests.support.cluster import (
    BATCH_SAMPLE_COUNT,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
    wait_for_status,
)
from tests.support.exports import read_parquet_export
from tests.support.scenario import WAIT_TIMEOUT_S
from tests.support.waiting import wait_until


async def run_refused_worker(cluster, name, invite):
    process = cluster.add_worker(name, invite, ["--cores=1"])
    cluster.start_process(name)
    await wait_until(lambda: process.is_finished, WAIT_TIMEOUT_S)
    return cluster.read_log(name)


async def test_an_import_is_repeatable_and_its_invites_carry_the_history(cluster, tmp_path):
    flags = ["--config", cluster.directory]
    path = tmp_path / "accounts.csv"
    rows = "".join(f"account {index},1,1000\n" for index in range(5000))
    path.write_text(f"account,machines,reputation\n{rows}")
    output = (await run_rollex("account", "import", path, *flags)).stdout
    assert (await run_rollex("account", "import", path, *flags)).stdout == output
    assert len(await run_rollex_json("account", "list", *flags)) == 5000
    invites = {row["account"]: row["invite"] for row in csv.DictReader(output.splitlines())}
    assert len(set(invites.values())) == 5000
    assert await run_rollex_json("account", "machines", "account 7", *flags) == []
    result = await run_rollex("account", "machines", "acount 7", *flags, exit_code=1)
    assert "there is no account 'acount 7'" in result.stderr

    await train_steps(cluster.config_path, 0)
    cluster.add_worker("first", invites["account 4999"], ["--cores=1"])
    cluster.start_process("first")
    await wait_for_status(cluster, lambda status: status.enrolled_worker_count)
    [worker] = await cluster.ledger.query(ListWorkers())
    assert (worker.account, worker.probation_remaining) == ("account 4999", 0)
    assert worker.passed_audit_count >= 1000
    assert "its 1 machines" in await run_refused_worker(cluster, "second", invites["account 4999"])


async def test_invites_are_revoked_by_code_or_by_id(cluster):
    flags = ["--config", cluster.directory]
    await train_steps(cluster.config_path, 0)
    code = (await run_rollex("invite", "create", "--account=ana", "--max-uses=2", *flags)).stdout
    await run_rollex("invite", "create", "--label=forum", *flags)
    await run_rollex("invite", "revoke", code, *flags)
    first, second = await run_rollex_json("invite", "list", *flags)
    assert (first["account"], first["max_uses"], first["is_revoked"]) == ("ana", 2, True)
    assert (second["label"], second["is_revoked"]) == ("forum", False)
    assert "yes" in (await run_rollex("invite", "revoke", second["invite_id"][:16], *flags)).stdout
    assert (
        "0 invites" in (await run_rollex("invite", "revoke", "0" * 20, *flags, exit_code=1)).stderr
    )
    assert "revoked" in await run_refused_worker(cluster, "worker", code.strip())


async def test_an_export_is_exactly_what_was_trained_on(cluster, tmp_path):
    flags = ["--config", cluster.directory]
    assert "no run yet" in (await run_rollex("sample", "show", 1, *flags, exit_code=1)).stderr
    await start_worker(cluster, "laptop", "ana")
    trained = {s.record.sample_id: s for s in await train_steps(cluster.config_path, 3)}

    for name in ("all.jsonl", "all.parquet"):
        await run_rollex("export", tmp_path / name, *flags)
    rows = [json.loads(line) for line in (tmp_path / "all.jsonl").read_text().splitlines()]
    assert read_parquet_export(tmp_path / "all.parquet") == rows
    assert [row["sample_id"] for row in rows] == sorted(trained)
    for row in rows:
        sample = trained[row["sample_id"]]
        assert row["token_ids"] == sample.generation.token_ids.tolist()
        step = list(trained).index(row["sample_id"]) // (len(trained) // 3)
        assert (row["reward"], row["step"]) == (sample.record.reward, step)
        assert (row["completion"] == sample.problem.reference) == (row["reward"] == 1)
        assert (row["account"], row["worker_name"]) == ("ana", "laptop")

    shown = await run_rollex_json("sample", "show", rows[0]["sample_id"], *flags)
    assert shown | {"format": 1} == rows[0]
    await run_rollex("export", tmp_path / "one.jsonl", "--from-step=1", "--until-step=2", *flags)
    assert len((tmp_path / "one.jsonl").read_text().splitlines()) == BATCH_SAMPLE_COUNT
    result = await run_rollex("export", tmp_path / "all.csv", *flags, exit_code=1)
    assert ".jsonl or .parquet" in result.stderr
    result = await run_rollex("backup", "create", ".", "--index=0", *flags, exit_code=1)
    assert "it is a directory" in result.stderr
