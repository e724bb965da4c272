"""A slow `backup create` replaces a newer backup of the same path with older state.

The first command is paused after it has copied the ledger's state. A ban and a second backup
follow, and then the first continues. --control lets the first command end before the ban.
--tar uses a file.
"""

import signal
import sys
import time

import psutil
from scenario import run_script


def pause_at_connection(process, port):
    """Run `process` in short slices, and leave it stopped once it has connected to `port`."""
    known_count = 0
    while process.status() != psutil.STATUS_ZOMBIE:
        process.suspend()
        if (descriptor_count := process.num_fds()) > 6 and descriptor_count != known_count:
            known_count = descriptor_count
            if any(each.raddr and each.raddr.port == port for each in process.net_connections()):
                return
        process.resume()
        time.sleep(0.001)
    raise RuntimeError(f"the command ended before it was seen connected to port {port}")


def has_bug(scenario, is_control):
    host, path = scenario.ledger_hosts[0], "backup.tar" if "--tar" in sys.argv else "backup"
    (scenario.directory / "backup").mkdir()
    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite("--account=mallory"))
    scenario.train_until_version(1)

    flags = ["--config", scenario.get_host_directory(host)]
    scenario.spawn_process("first", [scenario.rollex, "backup", "create", path, *flags])
    first = scenario.processes["first"]
    # The command's first read from a store follows its copy of the state.
    store_port = int(scenario.environment.get("PORT_BASE", "25000")) + 1
    pause_at_connection(psutil.Process(first.pid), store_port)
    if is_control:
        first.send_signal(signal.SIGCONT)
        first.wait(120)
    scenario.run_command("ban", "add", "--account=mallory", "--reason=forgery")
    second = scenario.run_command("backup", "create", path, host=host, is_checked=False)
    print(f"second: exit code {second.returncode}, {second.stdout}{second.stderr}")
    first.send_signal(signal.SIGCONT)
    print(f"first: exit code {first.wait(120)}, {(scenario.directory / 'first.log').read_text()}")

    scenario.restore_backup(path)
    scenario.start_ledger_nodes()
    bans = scenario.read_json("ban", "list")
    print(f"expected 1 ban after the restore, or a refusal of the second backup; got {len(bans)}")
    return second.returncode == 0 and not bans


run_script(has_bug)
