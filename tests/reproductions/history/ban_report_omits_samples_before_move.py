"""`ban report` of a moved machine names a `last_clean_checkpoint` that was trained on its samples.

With --control, the account is not moved.
"""

import json

from history_harness import WORKER_IDS_PER_CELL, run_reproduction, wait_until


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({"first": 1000, "second": 1000, "poisoner": 1000})
    scenario.start_trainer()

    async def start_machine(account):
        machine = scenario.start_worker(16, invites[account])
        await wait_until(lambda: machine.acknowledged_count, f"a sample of {account}")
        return machine

    await start_machine("first")
    await scenario.wait_for_versions(2)
    await start_machine("second")
    await scenario.wait_for_versions(4)
    poisoner = await start_machine("poisoner")
    assert poisoner.worker_id < WORKER_IDS_PER_CELL, "the account was not placed in cell 0"
    await scenario.wait_for_versions(8)
    if not is_control:
        await cluster.run_command("account", "move", "--to", 1, "poisoner")
        await wait_until(lambda: poisoner.worker_id >= WORKER_IDS_PER_CELL, "the new worker ID")
    await scenario.wait_for_versions(3)
    poisoner.forgery_kind, poisoner.forgery_rate = "tokens", 1.0
    await wait_until(lambda: poisoner.is_banned, "the ban", timeout_s=180)

    report = await cluster.read_json("ban", "report", poisoner.worker_id)
    await cluster.run_command("export", "export.jsonl")
    rows = map(json.loads, (scenario.directory / "export.jsonl").read_text().splitlines())
    rows = [row for row in rows if row["public_key"] == poisoner.public_key.hex()]
    clean_version = report["last_clean_checkpoint"]
    print(
        f"last_clean_checkpoint is {clean_version}; consumed_counts is {report['consumed_counts']}"
    )
    print(f"the machine's first sample went into version {min(row['step'] for row in rows) + 1}")
    got = {
        "samples_in_last_clean_checkpoint": sum(row["step"] < clean_version for row in rows),
        "trained_samples_not_in_report": len(rows) - sum(report["consumed_counts"].values()),
        "exported_rows_not_marked_banned": sum(not row["is_worker_banned"] for row in rows),
    }
    return dict.fromkeys(got, 0), got


RUN_SETTINGS = {
    "min_batch_samples": 16,
    "max_batch_samples": 400,
    "retention.keep_checkpoint_every_versions": 2,
    "retention.kept_checkpoint_count": 50,
}
run_reproduction(check_scenario, cell_count=2, run_settings=RUN_SETTINGS)
