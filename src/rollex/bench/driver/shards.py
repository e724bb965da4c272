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
from rollex.weights.format.index import choose_min_piece_count
from rollex.weights.swarm.pacing import BYTES_PER_MBIT

# Established machines start with the reputation of this many honest samples.
PRIOR_REPUTATION = 1000
# A fleet process's CPU time for one sample, and for one machine to fetch a version or to reconnect.
SAMPLE_CPU_S = 0.003
TRANSFER_CPU_S = 0.015
# And for one piece if bandwidth is scarce, with the declined offers and the forwarding.
SCARCE_PIECE_CPU_S = 0.002
# Above this, a burst's scheduling delay approaches the limit of a valid run.
MAX_CORES_PER_PROCESS = 0.6
# The most, since each has two sockets; and with enough cores, which reconnections need.
PROTOCOL_ONLY_PER_PROCESS = 6000, 2000
# A delta's size over that of its changed weights, and the round trips of its delivery.
_DELTA_SIZE_RATIO = 0.7
_MIN_DELIVERY_S = 0.5
# Off loopback, machines listen for peers on consecutive ports from here, for a firewall to allow.
FIRST_PEER_PORT = 8000


def choose_process_count(workload: Workload, machines: Sequence[Machine]) -> int:
    """Return the number of fleet processes for the busiest moment of the run."""
    machines = [machine for machine in machines if not machine.is_protocol_only]
    times_s = {0.0, *(event.end_s for event in workload.events)}
    steady_cores = max(
        _estimate_cores(workload, [machine for machine in machines if machine.is_online(time_s)])
        for time_s in times_s
    )
    connection_counts = Counter(
        int(o.end_s) for machine in machines for o in machine.list_outages()
    )
    connection_counts.update(
        int(machine.arrives_at_s) for machine in machines if machine.arrives_at_s
    )
    burst_cores = TRANSFER_CPU_S * max(connection_counts.values(), default=0)
    return max(1, math.ceil((steady_cores + burst_cores) / MAX_CORES_PER_PROCESS))


def _estimate_cores(workload: Workload, online: Sequence[Machine]) -> float:
    """Return the cores that `online` needs while it fetches a version as fast as links allow."""
    tokens, model = workload.samples.tokens, workload.model
    tokens_per_s = sum(m.hardware.slot_count * m.hardware.slot_tokens_per_s for m in online)
    samples_per_s = tokens_per_s / (tokens.median * math.exp(tokens.sigma**2 / 2))
    delta_mbit = 8 * model.snapshot_mb * model.changed_share * _DELTA_SIZE_RATIO
    supply_mbit_s = workload.environment.weight_egress_mbit_s + sum(
        machine.hardware.upload_mbit_s * machine.weight_upload_share for machine in online
    )
    delivery_s = max(_MIN_DELIVERY_S, len(online) * delta_mbit / supply_mbit_s)
    transfer_s = TRANSFER_CPU_S
    if delivery_s > workload.learner.step_interval_s:
        piece_count = choose_min_piece_count(int(delta_mbit * BYTES_PER_MBIT))
        transfer_s = max(transfer_s, piece_count * SCARCE_PIECE_CPU_S)
    return samples_per_s * SAMPLE_CPU_S + len(online) * transfer_s / delivery_s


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
    system: BenchSystem,
    machines: Sequence[Machine],
    host_count: int,
    processes_per_host: int,
    core_count: int,
) -> list[list[Shard]]:
    """Return the shards of each host. A clone is in the shard of its original.

    Protocol-only machines have shards of their own, in addition to `processes_per_host`.
    """
    invites = await import_accounts(system.config, system.ledger, list_account_rows(machines))
    open_invite = await create_invite(system.config, system.ledger, "newcomers", None, None)
    shipped_count = host_count * processes_per_host
    protocol_only_count = sum(machine.is_protocol_only for machine in machines)
    low, high = (math.ceil(protocol_only_count / host_count / n) for n in PROTOCOL_ONLY_PER_PROCESS)
    added_count = host_count * max(low, min(high, core_count))
    artifacts = (await system.wait_for_version(system.workload.first_version)).artifacts
    bases = [each.version for each in artifacts if each.base_version is None]
    bases += [each.base_version or 0 for each in artifacts if each.is_merged_delta]
    shards = [
        Shard(system.workload, [], {}, open_invite, 1 / host_count, base_versions=bases)
        for _ in range(shipped_count + added_count)
    ]
    next_ports = [FIRST_PEER_PORT] * host_count
    for machine in machines:
        shard_index = machine.identity_index % shipped_count
        if machine.is_protocol_only:
            shard_index = shipped_count + machine.index % added_count
        shard, host_index = shards[shard_index], shard_index % host_count
        shard.machines.append(machine)
        if machine.account in invites:
            shard.invites[machine.account] = invites[machine.account]
        if system.local_host is None and not machine.is_protocol_only:
            shard.peer_ports[machine.index] = next_ports[host_index]
            next_ports[host_index] += 1
    return [shards[host_index::host_count] for host_index in range(host_count)]
