"""After a restore, no command can use the kept checkpoints that the backup contains.

With --control, the backup is taken but not restored.
"""

from history_harness import run_reproduction, wait_until

KEPT_VERSION = 10


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({"lab": 1000, "poisoner": 1000})
    scenario.start_trainer()
    scenario.start_worker(16, invites["lab"], generation_s=0.2)
    await scenario.wait_for_versions(KEPT_VERSION + 1)
    poisoner = scenario.start_worker(16, invites["poisoner"], generation_s=0.05)
    await scenario.wait_for_versions(12)
    await scenario.add_ban(poisoner)
    report = await cluster.read_json("ban", "report", poisoner.worker_id)
    assert report["last_clean_checkpoint"] == KEPT_VERSION, report
    scenario.restarts_trainer = False
    (scenario.directory / "stop-trainer").touch()
    await wait_until(lambda: not scenario.list_trainers(), "the trainer's exit")
    await scenario.create_backup()
    if not is_control:
        await scenario.restore_backup(scenario.backups[0])
        scenario.restarts_trainer = False

    report = await cluster.read_json("ban", "report", poisoner.worker_id)
    commands = {
        "weights_export": ["weights", "export", "a.safetensors", "--version", KEPT_VERSION],
        "from_version": ["run", "new", "--yes", "--from-version", KEPT_VERSION],
    }
    codes = {
        f"{name}_exit_code": (await scenario.run_operator_command(name, *arguments))["code"]
        for name, arguments in commands.items()
    }
    expected = {"last_clean_checkpoint": KEPT_VERSION, **dict.fromkeys(codes, 0)}
    return expected, {"last_clean_checkpoint": report["last_clean_checkpoint"], **codes}


RUN_SETTINGS = {
    "min_batch_samples": 16,
    "max_batch_samples": 64,
    "retention.keep_checkpoint_every_versions": KEPT_VERSION,
    "retention.kept_checkpoint_count": 10,
}
run_reproduction(check_scenario, run_settings=RUN_SETTINGS, trainer_options={"min_step_s": 0.3})
