"""`rollex run new` deletes the run's last checkpoint if two weight snapshots have followed it.

The trainer writes a checkpoint every 50 versions, and stops at version 85 or soon after. With
--control, it stops at version 55 or soon after. With --after-earlier-run, another run precedes that
one: version 50 then silently means the earlier run's checkpoint.
"""

import sys

from history_harness import encode_weights, load_history, run_reproduction, wait_until

CHECKPOINT_VERSION = 50
# The defaults of rollex. Those of the harness would keep that checkpoint, and so hide the bug.
RETENTION = {"retention.keep_checkpoint_every_versions": 500, "retention.kept_checkpoint_count": 2}


async def train_until(scenario, version):
    stop_path = scenario.directory / "stop-trainer"
    stop_path.unlink(missing_ok=True)
    scenario.start_trainer()
    scenario.restarts_trainer = False
    await scenario.wait_for_versions(version, timeout_s=400)
    stop_path.touch()
    await wait_until(lambda: not scenario.list_trainers(), "the trainer's exit")
    status = await scenario.read_status()
    print(f"version is {status.version}; checkpoint_version is {status.checkpoint_version}")


async def check_scenario(scenario, is_control):
    cluster, has_earlier_run = scenario.cluster, "--after-earlier-run" in sys.argv
    invite = (await scenario.import_accounts({"lab": 1000}))["lab"]
    for _ in range(4):
        scenario.start_worker(16, invite, generation_s=0.01)
    if has_earlier_run:
        await train_until(scenario, 52)
        await cluster.run_command("run", "new", "--yes")
    await train_until(scenario, 55 if is_control else 85)
    arguments = "run", "new", "--yes", "--from-version", CHECKPOINT_VERSION
    if not has_earlier_run:
        print((await cluster.run_command("run", "new", "--yes"))[1], end="")
        event = await scenario.run_operator_command("new_run", *arguments)
        return {"from_version_exit_code": 0}, {"from_version_exit_code": event["code"]}

    await cluster.run_command("weights", "export", "a.safetensors", "--version", CHECKPOINT_VERSION)
    print((await cluster.run_command(*arguments))[1], end="")
    await train_until(scenario, 1)
    events = sorted(load_history(scenario.directory), key=lambda event: event["time"])
    published = [event for event in events if event["kind"] == "publish_returned"]
    chains = [event["chain"] for event in published if event["version"] == CHECKPOINT_VERSION]
    names = ["the earlier run", "the current run"]
    run_names = dict(zip(map(encode_weights, chains), names, strict=False))
    last_session = [event for event in events if event["kind"] == "session"][-1]
    got = {
        "exported_weights": run_names[(scenario.directory / "a.safetensors").read_bytes()],
        "start_of_next_run": run_names[encode_weights(last_session["chain"])],
    }
    return dict.fromkeys(got, "the current run"), got


run_reproduction(
    check_scenario,
    run_settings={"min_batch_samples": 8, "max_batch_samples": 16} | RETENTION,
    trainer_options={"checkpoint_interval": CHECKPOINT_VERSION, "min_step_s": 0.1},
)
