"""Registers a fleet's accounts as an operator would, and splits its machines among processes."""

import math
from collections import Counter
from collections.abc import Sequence

from rollex.admin.accounts import AccountRow, import_accounts
from rollex.bench.faults.system import BenchSystem
from rollex.bench.fleet.context import Shard
from rollex.bench.workload.machines import Machine
from rollex.bench.workload.schema import Workload
from rollex.cluster.invites import create_invite

# Established machines start with the reputation of this many honest samples.
PRIOR_REPUTATION = 1000
# All machines fetch a new version at once, and that burst sets a process's scheduling delay.
MACHINES_PER_PROCESS = 200
SAMPLES_PER_S_PER_PROCESS = 200
# Off loopback, machines serve weights on consecutive ports from here, for a firewall to allow.
FIRST_PEER_PORT = 8000


def choose_process_count(workload: Workload, machines: Sequence[Machine]) -> int:
    """Return the number of fleet processes for the busiest moment of the run."""
    mean_token_count = workload.samples.tokens.median * math.exp(
        workload.samples.tokens.sigma**2 / 2
    )
    loads = []
    for time_s in {0.0, *(event.end_s for event in workload.events)}:
        online = [machine.hardware for machine in machines if machine.is_online(time_s)]
        tokens_per_s = sum(hardware.slot_count * hardware.slot_tokens_per_s for hardware in online)
        loads.append(len(online) / MACHINES_PER_PROCESS)
        loads.append(tokens_per_s / mean_token_count / SAMPLES_PER_S_PER_PROCESS)
    return math.ceil(max(loads))


def list_account_rows(machines: Sequence[Machine]) -> list[AccountRow]:
    """A new account with one machine is left out: that machine opens it with the open invite."""
    originals = [machine for machine in machines if machine.original_index is None]
    sizes = Counter((machine.account, machine.is_new_account) for machine in originals)
    return [
        AccountRow(account, size, 0 if is_new else PRIOR_REPUTATION)
        for (account, is_new), size in sizes.items()
        if size > 1 or not is_new
    ]


async def build_shards(
    system: BenchSystem, machines: Sequence[Machine], host_count: int, processes_per_host: int
) -> list[list[Shard]]:
    """Return the shards of each host. A clone is in the shard of its original."""
    invites = await import_accounts(system.config, system.ledger, list_account_rows(machines))
    open_invite = await create_invite(system.config, system.ledger, "newcomers", None, None)
    shard_count = host_count * processes_per_host
    shards = [
        Shard(system.workload, [], {}, open_invite, 1 / host_count) for _ in range(shard_count)
    ]
    next_ports = [FIRST_PEER_PORT] * host_count
    for machine in machines:
        shard_index = machine.identity_index % shard_count
        shard, host_index = shards[shard_index], shard_index % host_count
        shard.machines.append(machine)
        if machine.account in invites:
            shard.invites[machine.account] = invites[machine.account]
        if machine.hardware.is_reachable and system.local_host is None:
            shard.peer_ports[machine.index] = next_ports[host_index]
            next_ports[host_index] += 1
    return [shards[host_index::host_count] for host_index in range(host_count)]
