"""A restored cell gets no quorum if a peer's TLS handshake spans the end of the restore.

A proxy delays each handshake from nodes 1 and 2 to the restored node 0 by 1.5 s. With --control it
waits before it connects to node 0, so the same delay precedes the handshake.
"""

import contextlib
import json
import os
import socket
import threading
import time

from deployment import ScenarioError, wait_until
from scenario import run_script

DELAY_S = 1.5


def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(2**16):
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def forward_connection(client, address, is_control):
    time.sleep(DELAY_S if is_control else 0)
    with client, contextlib.suppress(OSError), socket.create_connection(address) as server:
        time.sleep(0 if is_control else DELAY_S)
        threading.Thread(target=copy_bytes, args=(server, client), daemon=True).start()
        copy_bytes(client, server)


def serve_proxy(listener, address, is_control):
    while True:
        arguments = listener.accept()[0], address, is_control
        threading.Thread(target=forward_connection, args=arguments, daemon=True).start()


def has_bug(scenario, is_control):
    def has_quorum():
        return scenario.run_command("status", is_checked=False).returncode == 0

    hosts, port = scenario.ledger_hosts, int(os.environ.get("PORT_BASE", "25000"))
    scenario.start_servers()
    scenario.train_until_version(0)
    scenario.run_command("backup", "create", "backup.tar", host=hosts[0])
    scenario.restore_backup("backup.tar")

    arguments = socket.create_server((hosts[0], port + 11)), (hosts[0], port), is_control
    threading.Thread(target=serve_proxy, args=arguments, daemon=True).start()
    addresses = [f"{hosts[0]}:{port + 11}", *(f"{host}:{port}" for host in hosts[1:])]
    scenario.start_role("ledger-0", "ledger", hosts[0])
    time.sleep(4)
    for index in (1, 2):
        flags = ["--config", scenario.get_host_directory(hosts[index])]
        flags += [f"--set=listen_host={hosts[index]}"]
        flags += [f"--set=ledger.replica_addresses={json.dumps(addresses)}"]
        scenario.spawn_process(f"ledger-{index}", [scenario.rollex, "ledger", *flags])
    try:
        wait_until(has_quorum, "a quorum", 30)
    except ScenarioError:
        print(scenario.run_command("status", is_checked=False).stdout)
        return True
    return False


run_script(has_bug)
