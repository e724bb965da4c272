"""`export` fails if one blob store stops answering just before a read of deleted payloads.

--control starts the export 10 s after the store has stopped.
"""

import os
import time

import psutil
from scenario import run_script


def find_store_process(scenario, name):
    port = int(os.environ.get("PORT_BASE", "25000")) + 1
    for child in psutil.Process(scenario.processes[name].pid).children():
        if any(c.status == "LISTEN" and c.laddr.port == port for c in child.net_connections()):
            return child
    raise RuntimeError(f"no child of {name} listens on port {port}")


def has_bug(scenario, is_control):
    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    scenario.train_until_version(4)
    # The stores delete a payload once its receipts have expired.
    time.sleep(35)
    find_store_process(scenario, "ledger-2").suspend()
    time.sleep(10 if is_control else 0)
    result = scenario.run_command("export", "export.jsonl", is_checked=False)
    print(f"expected exit code 0; got {result.returncode}: {result.stdout}{result.stderr}")
    return result.returncode != 0


run_script(has_bug, {"run.retention.payload_limit_mb": 0})
