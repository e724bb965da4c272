"""`backup create` fails while the trainer commits checkpoints faster than the backup copies one.

The trainer publishes a 40 MB checkpoint about every 3 s. strace delays each fsync of the backup
command, as a slow backup disk would. --control stops the trainer before the backup.
--no-delay leaves out strace.
"""

import sys
import time

from deployment import wait_until
from scenario import run_script


def has_bug(scenario, is_control):
    host = scenario.ledger_hosts[0]
    (scenario.directory / "backup").mkdir()
    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    scenario.start_trainer(until_version=10**6, step_s=3, checkpoint_mb=CHECKPOINT_MB)
    wait_until(lambda: len(scenario.read_events("trainer", "published")) >= 2, "two versions")
    if is_control:
        scenario.kill_processes("trainer")
    command = [scenario.rollex, "backup", "create", "backup"]
    command += ["--config", scenario.get_host_directory(host)]
    if "--no-delay" not in sys.argv:
        delay = "inject=fsync,fdatasync:delay_enter=10000"
        strace = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
        command = [*strace, "-e", delay, *command]
    started_at, version_count = time.monotonic(), len(scenario.read_events("trainer", "published"))
    result = scenario.run_program(command, is_checked=False)
    version_count = len(scenario.read_events("trainer", "published")) - version_count
    print(f"{version_count} versions in {time.monotonic() - started_at:.0f} s")
    print(f"expected exit code 0; got {result.returncode}: {result.stdout}{result.stderr}")
    if result.returncode and "no store holds blob" not in result.stderr:
        raise RuntimeError("the backup failed for another reason")
    return result.returncode != 0


CHECKPOINT_MB = 40
run_script(has_bug)
