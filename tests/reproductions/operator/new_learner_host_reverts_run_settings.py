"""A learner host from `host add` lacks the documented `[run]` edits, and silently undoes them.

--control runs `ledger replace` and `host add` for the existing learner host, which keep the edits.
"""

import tomlkit
from deployment import TRAINER_HOST
from scenario import run_script

NEW_LEARNER_HOST, NEW_LEDGER_HOST = "127.0.0.41", "127.0.0.19"


def describe_run(scenario):
    rows = scenario.export_rows("--until-step=10")
    return scenario.read_json("status")["max_lag"], sum(bool(row["token_ids"]) for row in rows)


def has_bug(scenario, is_control):
    path = scenario.get_host_directory(TRAINER_HOST) / "rollex.toml"
    document = tomlkit.parse(path.read_text())
    document["run"]["max_lag"] = 1
    document["run"]["retention"]["payload_limit_mb"] = 2000
    path.write_text(tomlkit.dumps(document))
    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    scenario.train_until_version(12)
    expected = describe_run(scenario)

    host = TRAINER_HOST if is_control else NEW_LEARNER_HOST
    print(scenario.run_command("host", "add", host, "--learner").stdout)
    if is_control:
        scenario.kill_servers()
        scenario.run_command("ledger", "replace", 2, NEW_LEDGER_HOST)
        scenario.ledger_hosts[2] = NEW_LEDGER_HOST
        scenario.start_servers()
    scenario.train_until_version(16, scenario.get_host_directory(host))
    actual = describe_run(scenario)
    print(f"(max_lag, rows of steps 0 to 9 that have tokens): expected {expected}, got {actual}")
    print(f"the learner's log: {(scenario.directory / 'trainer.log').read_text()!r}")
    return actual != expected


run_script(has_bug, {"run.retention.payload_limit_mb": 0.01})
