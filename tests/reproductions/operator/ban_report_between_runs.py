"""Between two runs, `ban report` names a checkpoint with the worker's samples as clean.

The worker is banned after `run new`. --control bans it, and gets the report, before `run new`.
"""

import json

from scenario import run_script


def has_bug(scenario, is_control):
    scenario.start_servers()
    scenario.start_worker("honest", scenario.create_invite("--account=honest"))
    scenario.train_until_version(4)
    scenario.kill_processes("honest")
    scenario.start_worker("mallory", scenario.create_invite("--account=mallory"))
    scenario.train_until_version(12)
    [machine] = scenario.read_json("account", "machines", "mallory")
    worker_id = machine["worker_id"]
    first_version = min(
        event["version"]
        for event in scenario.read_events("trainer", "published")
        if any(sample[1] == worker_id for sample in event["samples"])
    )
    if not is_control:
        scenario.run_command("run", "new", "--yes")
    scenario.run_command("ban", "add", worker_id, "--reason=poisoning")
    result = scenario.run_command("ban", "report", worker_id, "--json", is_checked=False)
    print(f"exit code {result.returncode}: {result.stdout}{result.stderr}")
    if result.returncode:
        return False
    version = json.loads(result.stdout)["last_clean_checkpoint"]
    print(f"expected a refusal or a checkpoint below {first_version}; got {version}")
    if version is None or version < first_version:
        return False
    print(scenario.run_command("run", "new", "--yes", f"--from-version={version}").stdout)
    return True


run_script(
    has_bug,
    {"run.retention.keep_checkpoint_every_versions": 2, "run.retention.kept_checkpoint_count": 10},
)
