"""With `payload_limit_mb = 0`, a backup that takes longer than a step fails in every attempt.

The trainer publishes a 40 MB checkpoint about every 3 s. strace delays each fsync of the backup
command, as a slow backup disk would. --control keeps the default `payload_limit_mb`.
"""

import sys
import time

from deployment import ScenarioError, wait_until
from scenario import run_script


def has_bug(scenario, _is_control):
    (scenario.directory / "backup").mkdir()
    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    scenario.start_trainer(until_version=10**6, step_s=3, checkpoint_mb=40)
    wait_until(lambda: len(scenario.read_events("trainer", "published")) >= 6, "six versions")
    command = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
    command += ["-e", "inject=fsync,fdatasync:delay_enter=20000"]
    command += [scenario.rollex, "backup", "create", "backup"]
    command += ["--config", scenario.get_host_directory(scenario.ledger_hosts[0])]
    started_at = time.monotonic()
    result = scenario.run_program(command, is_checked=False)
    print(f"exit code {result.returncode} after {time.monotonic() - started_at:.0f} s")
    print(result.stdout, result.stderr)
    if result.returncode and "no store holds blob" not in result.stderr:
        raise ScenarioError("the backup failed for another reason")
    return result.returncode != 0


run_script(has_bug, {} if "--control" in sys.argv else {"run.retention.payload_limit_mb": 0})
