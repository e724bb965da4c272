"""Starts a history on release 0.5.0, and upgrades it during a fault, with samples in flight."""

import asyncio
import contextlib
import random
import signal
import sys
from pathlib import Path

from cluster import CLIENT_SOURCES
from faults import list_node_processes
from proxy import DelayRule

from rollex.transport import connection, frames

RELEASED_WIRE_VERSION = 4
# The other actions show bugs of 0.5.0.
RELEASED_ACTIONS = {"ban", "ban_and_lift", "change", "backup", "move"}
UPGRADE_FAULTS = "leader", "verifiers", "cell", "commit_request", "commit_reply", "publish_reply"


def select_release(cluster, rollex_path):
    """The observer's clients are this checkout's, and their queries exist in both releases."""
    cluster.python_path = rollex_path.absolute().with_name("python")
    connection.WIRE_VERSION = RELEASED_WIRE_VERSION


async def kill_cluster_during_fault(scenario, fault_name):
    cluster = scenario.cluster
    with contextlib.ExitStack() as stack:
        if fault_name == "cell":
            names = cluster.list_cell_roles(cluster.cell_count - 1)
            stack.enter_context(cluster.block_links(cluster.list_boundary_links(names)))
        elif fault_name == "leader":
            for cell_index in range(cluster.cell_count):
                node_index = await scenario.find_leader_index(cell_index)
                await cluster.kill_processes(*list_node_processes(cell_index, node_index))
        elif fault_name == "verifiers":
            cluster.signal_processes(signal.SIGSTOP, *cluster.list_names("verifier"))
        else:
            links = cluster.list_links(CLIENT_SOURCES[:2], cluster.list_names("replica", 0))
            command = "CommitBatch" if cluster.cell_count > 1 else "Seal"
            command = command if fault_name.startswith("commit") else "PublishVersion"
            rule = DelayRule(links, command, fault_name.endswith("reply"), count=99)
            stack.callback(rule.release_traffic)
        await asyncio.sleep({"leader": 12, "cell": 3}.get(fault_name, 1.8))
        scenario.restarts_trainer = False
        await cluster.kill_processes(*cluster.processes)


async def upgrade_cluster(scenario, fault_name):
    """One node of each cell starts only after the others have published five versions."""
    cluster = scenario.cluster
    await kill_cluster_during_fault(scenario, fault_name)
    cluster.python_path, connection.WIRE_VERSION = Path(sys.executable), frames.WIRE_VERSION
    late_names = [
        name
        for cell_index in range(cluster.cell_count)
        for name in list_node_processes(cell_index, random.randrange(3))
    ]
    cluster.start_roles(*(name for name in cluster.roles if name not in late_names))
    scenario.start_trainer()
    await scenario.wait_for_versions(5)
    cluster.start_roles(*late_names)
    await scenario.wait_for_repair()
