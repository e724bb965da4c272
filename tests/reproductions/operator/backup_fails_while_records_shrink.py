"""Once `disk_limit_mb` reduces old sample records, a slow backup fails in every attempt.

The run first trains for longer than a bulk receipt lasts, so the script takes about 10 minutes.
strace delays each fsync of the backup command. With --control, the limit is ten times as high.
"""

import time

from deployment import TRAINER_HOST, ScenarioError
from scenario import run_script

from rollex.cluster.config.writer import update_config_file

TRAINING_DURATION_S = 390
RECORD_SHARE_OF_LIMIT = 0.2
SETTINGS = {
    "run.retention.payload_limit_mb": 0,
    "run.min_batch_samples": 128,
    "run.max_batch_samples": 128,
}


def has_bug(scenario, is_control):
    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    scenario.start_trainer(until_version=10**6, step_s=0.3)
    time.sleep(TRAINING_DURATION_S)
    limit_mb = scenario.read_json("status")["permanent_bytes"] / RECORD_SHARE_OF_LIMIT / 1e6
    values = {"run.retention.disk_limit_mb": limit_mb * (10 if is_control else 1)}
    update_config_file(scenario.get_host_directory(TRAINER_HOST) / "rollex.toml", values)
    scenario.kill_processes("trainer")
    scenario.start_trainer(until_version=10**6, step_s=0.3, checkpoint_mb=2)
    time.sleep(10)

    (scenario.directory / "backup").mkdir()
    command = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
    command += ["-e", "inject=fsync,fdatasync:delay_enter=100000"]
    command += [scenario.rollex, "backup", "create", "backup"]
    command += ["--config", scenario.get_host_directory(scenario.ledger_hosts[0])]
    started_at = time.monotonic()
    result = scenario.run_program(command, is_checked=False)
    print(f"{values}: exit code {result.returncode} after {time.monotonic() - started_at:.0f} s")
    print(result.stdout, result.stderr)
    if scenario.processes["trainer"].poll() is not None:
        raise ScenarioError("the trainer has exited")
    if result.returncode and "no store holds blob" not in result.stderr:
        raise ScenarioError("the backup failed for another reason")
    return result.returncode != 0


run_script(has_bug, SETTINGS)
