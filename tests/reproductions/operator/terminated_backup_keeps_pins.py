"""A backup that gets SIGTERM leaves its pins for 300 s, and its partial file.

--control sends SIGINT.
"""

import signal

from deployment import wait_until
from scenario import run_script

CHECKPOINT_MB = 100


def has_bug(scenario, is_control):
    def publish_checkpoint(version):
        scenario.start_trainer(until_version=version, checkpoint_mb=CHECKPOINT_MB)
        scenario.wait_for_trainer()

    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    publish_checkpoint(1)
    flags = ["--config", scenario.get_host_directory(scenario.ledger_hosts[0])]
    scenario.spawn_process("backup", [scenario.rollex, "backup", "create", "backup.tar", *flags])
    wait_until((scenario.directory / "backup.tar.partial").exists, "the copy", 120, 0.001)
    scenario.signal_processes(["backup"], signal.SIGINT if is_control else signal.SIGTERM)
    exit_code = scenario.processes["backup"].wait(60)
    publish_checkpoint(2)
    pinned_mb = scenario.read_json("status")["pinned_bytes"] / 1e6
    names = [path.name for path in scenario.directory.glob("backup.tar*")]
    print(f"exit code {exit_code}; {pinned_mb:.0f} MB are pinned; remaining files: {names}")
    return exit_code == 0 or pinned_mb > 1.5 * CHECKPOINT_MB or names


run_script(has_bug)
