"""Random faults, operator commands and churn. All stay within guarantees.md's assumptions."""

import asyncio
import contextlib
import random
import shutil
import signal
import subprocess
import time

from cluster import CLIENT_SOURCES, ScenarioTimeoutError, parse_name, wait_until
from host_faults import WORKER_DISK_SIZE, resize_disk, set_clock_offset
from proxy import DelayRule, Shaper
from racing_worker import RacingWorker
from scenario import OPERATOR, SHIPPED_WORKER, WORKER_DIRECTORY, WORKER_IDS_PER_CELL
from worker import SILENCE_TIMEOUT_S, Worker

from rollex import RollexError
from rollex.bench.faults.power_loss import drop_unsynced_changes
from rollex.bench.roles.conditions import NodeConditions

FAULT_WEIGHTS = {
    "kill_node": 3,
    "pause_process": 3,
    "damage_disk": 3,
    "replace_machine": 2,
    "isolate_node": 2,
    "block_random_links": 2,
    "remove_quorum": 2,
    "isolate_cell": 3,
    "stop_cell": 1,
    "slow_down_links": 2,
    "kill_stateless_role": 2,
    "kill_gateway_after_commits": 2,
    "pause_gateway": 2,
    "interrupt_trainer": 4,
    "delay_command": 5,
    "delay_failed_verdict": 2,
    "recover_with_trusted_disks": 2,
    "lose_power": 2,
    "isolate_verifier_from_stores": 1,
    "isolate_leader_from_root": 1,
    "corrupt_verifier": 5,
    "bias_verifier": 3,
    "restart_verifier_repeatedly": 1,
    "fill_node_disks": 2,
    "fill_worker_disk": 2,
    "jump_clock": 2,
}
# These need the servers of journaled_server.py.
INTERCEPTED_DISK_FAULTS = "recover_with_trusted_disks", "lose_power", "fill_node_disks"
CLOCK_OFFSETS_S = [5, 3600, 86_400, 300 * 86_400]
# Syncs take this long just before a power loss, so that some writes are always unsynced.
SLOW_SYNC_MS = 100
# After a power loss, this many samples that were acknowledged before it are read, and all since.
RECENT_SAMPLE_COUNT = 10_000
# Versions must advance during these faults, so no other fault overlaps with them.
EXCLUSIVE_FAULTS = {"isolate_verifier_from_stores", "isolate_leader_from_root"}
RUN_CHANGE_FAULTS = {"kill_node", "isolate_node", "pause_process", "slow_down_links"}
RUN_CHANGE_FAULTS |= {"isolate_cell", "delay_command"}
TWO_LOST_DISKS_DURATION_S = ABANDONED_CELL_LIFETIME_S = 15
FAILOVER_TIMEOUT_S, PROGRESS_TIMEOUT_S = 10, 20
# Each is (one-way latency in seconds, bytes per second).
SLOW_LINKS = [(0.05, 10**9), (0.2, 10**9), (0.5, 10**9), (0.02, 30_000), (0.02, 200_000)]
DELAYED_COMMANDS = {
    "learner": "Claim Seal PrepareBatch CommitBatch ReleaseSamples PublishVersion FinishStep",
    "verifier": "TakeChecks ReportVerdicts fail",
    "gateway": "Intake",
    "replica": "ReportCell FollowRoot ArchivePage GetCellUpdate",
}
TRAINER_PHASES = ["after_claim", "during_seal", "after_seal", "during_publish", "after_publish"]
OPERATOR_ACTIONS = (
    "ban,ban_and_lift,lift,lift,account,ban_during_account_ban,delay_lift,change,backup,"
    "move,move,ban_old_id,ban_new_id,ban_during_commit,export_weights,ban_and_report"
)
VERIFIER_FAULTS = {
    "false_mismatch_rate": [0.05, 1],
    "false_doubt_rate": [0.05, 1],
    "zero_score_rate": [0.1, 1],
    "audit_error_rate": [0.3, 1],
    "score_error_rate": [0.3, 1],
    "audit_delay_s": [0.5, 8],
    "score_delay_s": [0.05, 1],
}
# Wrong results that the self-test cannot show: none of its problems has an odd index.
VERIFIER_BIASES = {
    "full_score_prompt_suffixes": ["13579"],
    "zero_score_prompt_suffixes": ["13579"],
    "false_match_rate": [1],
}
RACING_WORKER_SHARE = 0.1
FORGERY_KINDS = ["score", "tokens", "tokens", "version", "doubtful"]


async def sleep_randomly(min_s, max_s):
    await asyncio.sleep(random.uniform(min_s, max_s))


def list_node_processes(cell_index, *node_indexes):
    return [f"{role}-{cell_index}-{i}" for i in node_indexes for role in ("replica", "store")]


def reconnects_often(worker):
    """Whether `worker` reconnects every 10 to 60 s."""
    return not isinstance(worker, RacingWorker) and worker.silence_timeout_s == SILENCE_TIMEOUT_S


class FaultInjector:
    def __init__(self, scenario, fault_names):
        self.scenario, self.cluster, self.fault_names = scenario, scenario.cluster, fault_names
        # Processes that a fault in progress has killed or paused, and cells with a damaged disk.
        self.reserved_names = set()
        # Each of these begins one of the next episodes.
        self.required_fault_names = []
        # By (run_id, cell_index), the number of acknowledgements before the last power loss.
        self.acknowledged_counts = {}

    @contextlib.contextmanager
    def record_fault(self, description, names=()):
        self.scenario.print_progress(f"fault: {description} {' '.join(names)}")
        started_at = time.monotonic()
        self.reserved_names.update(names)
        try:
            yield
        finally:
            self.reserved_names.difference_update(names)
            fields = {"description": description, "names": names, "started_at": started_at}
            self.scenario.record_event("fault", **fields)

    def are_available(self, names):
        return self.reserved_names.isdisjoint(names)

    async def choose_node(self):
        cell_index = random.randrange(self.cluster.cell_count)
        leader_index = await self.scenario.find_leader_index(cell_index)
        return cell_index, random.choice([leader_index, random.randrange(3)])

    @contextlib.asynccontextmanager
    async def disable_processes(self, mode, names):
        if mode == "kill":
            await self.cluster.kill_processes(*names)
            yield
            self.cluster.start_roles(*names)
        elif mode == "pause":
            self.cluster.signal_processes(signal.SIGSTOP, *names)
            yield
            self.cluster.signal_processes(signal.SIGCONT, *names)
        else:
            links = [link for name in names for link in self.cluster.list_boundary_links([name])]
            with self.cluster.block_links(links):
                yield

    async def disable_temporarily(self, mode, names, max_s):
        if self.are_available(names):
            with self.record_fault(mode, names):
                async with self.disable_processes(mode, names):
                    await sleep_randomly(0.2, max_s)

    async def kill_node(self):
        names = list_node_processes(*await self.choose_node())
        await self.disable_temporarily("kill", random.choice([names, names[:1], names[1:]]), 6)

    async def pause_process(self):
        names = list_node_processes(*await self.choose_node())
        cell_index = random.randrange(self.cluster.cell_count)
        verifiers = self.cluster.list_names("verifier", cell_index)
        gateway = random.choice(self.cluster.list_names("gateway"))
        choices = [names, names[:1], names[1:], verifiers, verifiers[:1], [gateway]]
        await self.disable_temporarily("pause", random.choice(choices), 12)

    async def kill_stateless_role(self):
        names = self.cluster.list_names(random.choice(["gateway", "verifier"]))
        mode = random.choice(["kill", "isolate"])
        await self.disable_temporarily(mode, random.sample(names, random.randint(1, 2)), 8)

    async def kill_gateway_after_commits(self):
        """The gateway dies with commits whose reveals are not sent yet, or are in progress."""
        workers, names = self.scenario.workers, [random.choice(self.cluster.list_names("gateway"))]
        for worker in workers:
            worker.is_withholding_reveals = True
        await sleep_randomly(0.5, 1.5)
        for worker in workers:
            worker.is_withholding_reveals = False
        await asyncio.sleep(random.choice([0, 0.05, 0.15]))
        await self.disable_temporarily("kill", names, 8)

    async def pause_gateway(self):
        """The pause exceeds a missed heartbeat, and may exceed the session timeout."""
        names = [random.choice(self.cluster.list_names("gateway"))]
        if self.are_available(names):
            mode = random.choice(["pause", "pause", "isolate"])
            with self.record_fault(f"long_{mode}", names):
                async with self.disable_processes(mode, names):
                    await sleep_randomly(12, 35)

    async def corrupt_verifier(self, faults=VERIFIER_FAULTS):
        """One verifier is wrong, failing or slow. No other fault kills or pauses its peers."""
        names = self.cluster.list_names("verifier", random.randrange(self.cluster.cell_count))
        if not self.are_available(names):
            return
        name, (key, values) = random.choice(names), random.choice(list(faults.items()))
        value = random.choice(values)
        with (
            self.record_fault(f"verifier_fault {name} {key}={value}", names),
            self.cluster.inject_verifier_fault(name, **{key: value}),
        ):
            await sleep_randomly(4, 15)
        if random.random() < 0.7:
            arguments = "verifier", "clear", name, "--cell", parse_name(name)[1]
            await self.scenario.run_operator_command("clear", *arguments, timeout_s=10)

    async def bias_verifier(self):
        await self.corrupt_verifier(VERIFIER_BIASES)

    async def restart_verifier_repeatedly(self):
        names = [random.choice(self.cluster.list_names("verifier"))]
        if self.are_available(names):
            with self.record_fault("restart_loop", names):
                for _ in range(random.randint(2, 6)):
                    await self.cluster.kill_processes(*names)
                    self.cluster.start_roles(*names)
                    await sleep_randomly(1, 3)

    async def copy_disks(self):
        for cell_index in range(self.cluster.cell_count):
            for node_index in range(3):
                path = self.cluster.get_node_directory(cell_index, node_index)
                shutil.rmtree(f"{path}.old", ignore_errors=True)
                command = ["cp", "-a", "--sparse=always", path, f"{path}.old"]
                await asyncio.to_thread(subprocess.run, command, capture_output=True)

    async def damage_disk(self):
        cell_index, node_index = await self.choose_node()
        names = list_node_processes(cell_index, node_index)
        reserved_names = [*names, f"disk-{cell_index}"]
        if not self.are_available(reserved_names):
            return
        mode = random.choice(["empty", "old", "old", "old_store", "empty_store", "corrupt"])
        path = self.cluster.get_node_directory(cell_index, node_index)
        with self.record_fault(f"disk_{mode}", reserved_names):
            async with self.disable_processes("kill", names):
                await sleep_randomly(0.3, 3)
                self.cluster.delete_journal(cell_index, node_index)
                part = "store" if mode.endswith("store") else ""
                if not part:
                    marker_directory = self.cluster.get_marker_directory(cell_index, node_index)
                    shutil.rmtree(marker_directory, ignore_errors=True)
                if mode == "corrupt":
                    paths = [p for p in path.rglob("*") if p.is_file() and p.stat().st_size]
                    for file_path in random.sample(paths, min(3, len(paths))):
                        with file_path.open("r+b") as file:
                            file.seek(random.randrange(min(file_path.stat().st_size, 2**21)))
                            file.write(random.randbytes(1))
                else:
                    await asyncio.to_thread(shutil.rmtree, path / part)
                if mode.startswith("old"):
                    command = ["cp", "-a", "--sparse=always", f"{path}.old/{part}", path / part]
                    await asyncio.to_thread(subprocess.run, command, check=True)
            await asyncio.sleep(3)
            await self.scenario.wait_for_repair([cell_index])

    async def replace_machine(self):
        """A node returns with an empty disk at another address. No other process restarts."""
        cluster, (cell_index, node_index) = self.cluster, await self.choose_node()
        names = list_node_processes(cell_index, node_index)
        reserved_names = [*names, f"disk-{cell_index}", "addresses"]
        if not self.are_available(reserved_names):
            return
        is_silent = random.random() < 0.5
        with self.record_fault(f"replace_machine is_silent={is_silent}", reserved_names):
            async with cluster.replace_addresses(names, is_silent):
                await cluster.kill_processes(*names)
                await sleep_randomly(0.3, 3)
                cluster.delete_journal(cell_index, node_index)
                shutil.rmtree(cluster.get_node_directory(cell_index, node_index))
                marker_directory = cluster.get_marker_directory(cell_index, node_index)
                shutil.rmtree(marker_directory, ignore_errors=True)
                cluster.start_roles(*names)
                for source in random.sample(cluster.sources, len(cluster.sources)):
                    await sleep_randomly(0, 8 / len(cluster.sources))
                    cluster.write_config(source)
                await self.scenario.wait_for_repair([cell_index])
                await self.scenario.wait_for_versions(1)

    async def abandon_last_cell(self):
        """The cell is cut off and abandoned while its workers go on, and is then reconnected."""
        scenario, cluster = self.scenario, self.cluster
        cell_index, run_id = cluster.cell_count - 1, await scenario.read_run_id()
        names, is_killed = cluster.list_cell_roles(cell_index), random.random() < 0.5

        async def try_abandonment():
            arguments = "cell", "abandon", cell_index, "--yes"
            return not (await scenario.run_operator_command("abandon", *arguments))["code"]

        with cluster.block_links(cluster.list_boundary_links(names)):
            started_at = time.monotonic()
            await cluster.kill_processes(*names if is_killed else ())
            await wait_until(try_abandonment, "`cell abandon` to succeed", 90, 0.5)
            fields = {"run_id": run_id, "cell": cell_index, "started_at": started_at}
            scenario.record_event("abandonment", **fields)
        cluster.start_roles(*names)
        await asyncio.sleep(ABANDONED_CELL_LIFETIME_S)
        scenario.remove_last_cell()
        await cluster.kill_processes(*names)
        scenario.record_event("outage", cell=cell_index, started_at=started_at)

    async def lose_two_disks(self):
        """The cell must wait instead of going on from the third disk. Only a restore may follow."""
        cluster, cell_index = self.cluster, random.randrange(self.cluster.cell_count)
        node_indexes = random.sample(range(3), 3)
        names = list_node_processes(cell_index, *node_indexes[: random.choice([2, 3])])
        with self.record_fault("two_empty_disks", names):
            for worker in self.scenario.workers:
                worker.is_withholding_reveals = True
            async with self.disable_processes("kill", names):
                started_at = time.monotonic()
                for index in node_indexes[:2]:
                    cluster.delete_journal(cell_index, index)
                    shutil.rmtree(cluster.get_node_directory(cell_index, index))
                    shutil.rmtree(cluster.get_marker_directory(cell_index, index))
            for worker in self.scenario.workers:
                worker.is_withholding_reveals = False
            await asyncio.sleep(TWO_LOST_DISKS_DURATION_S)
            self.scenario.record_event("outage", cell=cell_index, started_at=started_at)

    async def block_temporarily(self, description, links, max_s):
        with self.record_fault(description), self.cluster.block_links(links):
            await sleep_randomly(1, max_s)

    async def isolate_node(self):
        names = list_node_processes(*await self.choose_node())
        links = self.cluster.list_boundary_links(names)
        if random.random() < 0.5:
            servers = self.cluster.servers
            links = [link for link in self.cluster.list_links(servers, servers) if link in links]
        await self.block_temporarily(f"partition {names[0]}", links, 8)

    async def block_random_links(self):
        links = [link for link in self.cluster.links.values() if random.random() < 0.2]
        await self.block_temporarily("partition random", links, 8)

    async def isolate_cell(self):
        cluster = self.cluster
        cell_index = random.randrange(cluster.cell_count)
        names = [name for name in cluster.roles if parse_name(name)[1] == cell_index]
        others = [name for name in cluster.roles if name not in names]
        mode = random.choice(["all", "cells", "learner"])
        links = [] if mode == "cells" else cluster.list_links(CLIENT_SOURCES[:2], names)
        if mode != "learner":
            links += cluster.list_links(names, others) + cluster.list_links(others, names)
        await self.block_temporarily(f"partition cell {cell_index} from {mode}", links, 14)

    async def stop_cell(self):
        """A cell other than 0 misses more versions than an audit's grace period."""
        if self.cluster.cell_count == 1:
            return
        names = self.cluster.list_cell_roles(random.randrange(1, self.cluster.cell_count))
        names = random.choice([names, [name for name in names if name in self.cluster.servers]])
        if self.are_available(names):
            mode = random.choice(["kill", "pause"])
            with self.record_fault(f"cell_{mode}", names):
                async with self.disable_processes(mode, names):
                    await sleep_randomly(15, 30)

    async def slow_down_links(self):
        """Add latency or limit bandwidth around a node, a cell or the learner."""
        cluster, (cell_index, node_index) = self.cluster, await self.choose_node()
        cell_names = [name for name in cluster.roles if parse_name(name)[1] == cell_index]
        node_names = list_node_processes(cell_index, node_index)
        names = random.choice([cell_names, cell_names, node_names, CLIENT_SOURCES[:2]])
        latency_s, bytes_per_s = random.choice(SLOW_LINKS)
        description = f"slow_links {names[0]} of {len(names)}: {latency_s} s, {bytes_per_s} B/s"
        with (
            self.record_fault(description),
            Shaper(cluster.list_boundary_links(names), latency_s, bytes_per_s),
        ):
            await sleep_randomly(5, 20)

    async def remove_quorum(self):
        cell_index = random.randrange(self.cluster.cell_count)
        node_indexes = random.sample(range(3), random.choice([2, 2, 3]))
        names = list_node_processes(cell_index, *node_indexes)
        names = random.choice([names, names, names[::2], names[1::2]])
        if not self.are_available(names):
            return
        mode = random.choice(["kill", "pause", "isolate"])
        with self.record_fault(f"quorum_{mode}", names):
            workers = self.scenario.workers
            for worker in workers:
                worker.is_withholding_reveals = random.random() < 0.5
            await asyncio.sleep(0.3)
            async with self.disable_processes(mode, names):
                await asyncio.sleep(0.1)
                started_at = time.monotonic()
                for worker in workers:
                    worker.is_withholding_reveals = False
                await sleep_randomly(2, 7)
                self.scenario.record_event("outage", cell=cell_index, started_at=started_at)

    def open_conditions(self, cell_index, node_indexes):
        names = [self.cluster.get_node_directory(cell_index, index).name for index in node_indexes]
        return [NodeConditions.open_file(self.cluster.directory / f"{n}.conditions") for n in names]

    async def fill_node_disks(self):
        """Every write of one, two or all nodes fails with ENOSPC. Other faults may restart them."""
        cell_index = random.randrange(self.cluster.cell_count)
        reserved_names = [f"full-disk-{cell_index}"]
        if not self.are_available(reserved_names):
            return
        node_indexes = random.sample(range(3), random.choice([1, 1, 2, 3]))
        conditions = self.open_conditions(cell_index, node_indexes)
        with self.record_fault(f"disk_full {node_indexes}", reserved_names):
            for each in conditions:
                each.is_disk_full = 1
            started_at = time.monotonic()
            await sleep_randomly(2, 15)
            if len(node_indexes) > 1:
                self.scenario.record_event("outage", cell=cell_index, started_at=started_at)
            for each in conditions:
                each.is_disk_full = 0

    async def fill_worker_disk(self):
        """The shipped worker's file system has no free block. The worker may be killed on it."""
        path = self.scenario.directory / WORKER_DIRECTORY
        if not self.are_available([SHIPPED_WORKER]):
            return
        with self.record_fault("worker_disk_full", [SHIPPED_WORKER]):
            await wait_until(
                lambda: resize_disk(path, max(1, shutil.disk_usage(path).used)), "a full disk"
            )
            await sleep_randomly(3, 12)
            if random.random() < 0.5:
                await self.cluster.kill_processes(SHIPPED_WORKER)
                await sleep_randomly(0, 6)
            await wait_until(lambda: resize_disk(path, WORKER_DISK_SIZE), "a disk with space")

    async def jump_clock(self):
        """Move the wall clocks of a third of the processes. They stay until their next jump."""
        names = [name for name in self.cluster.processes if random.random() < 1 / 3]
        with self.record_fault(f"clock_jump of {len(names)} processes"):
            for name in names:
                offset_s = random.choice(CLOCK_OFFSETS_S) * random.choice([-1, 1])
                set_clock_offset(self.cluster.get_clock_path(name), offset_s)
            await sleep_randomly(2, 4)

    async def drop_unsynced_writes(self, cell_index, node_indexes):
        """Kill the nodes, undo their unsynced writes and delete their markers. Return the time."""
        cluster = self.cluster
        conditions = self.open_conditions(cell_index, node_indexes)
        for each in conditions:
            each.fsync_ms = random.choice([0, SLOW_SYNC_MS, SLOW_SYNC_MS])
        await sleep_randomly(0.5, 1.5)
        await cluster.kill_processes(*list_node_processes(cell_index, *node_indexes))
        # The servers' children may exit after them.
        await asyncio.sleep(0.3)
        killed_at = time.monotonic()
        for key, sample_ids in self.scenario.acknowledged_ids.items():
            if key[1] == cell_index:
                self.acknowledged_counts[key] = len(sample_ids)
        for node_index, each in zip(node_indexes, conditions, strict=True):
            each.fsync_ms = 0
            journal_directory = cluster.get_journal_directory(cell_index, node_index)
            await asyncio.to_thread(drop_unsynced_changes, journal_directory)
            shutil.rmtree(cluster.get_marker_directory(cell_index, node_index), ignore_errors=True)
        return killed_at

    async def read_after_power_loss(self, cell_index, killed_at):
        scenario = self.scenario
        run_id = await scenario.read_run_id(cell_index, timeout_s=120)
        # Acknowledgements go on if only one node has lost power.
        start = max(0, self.acknowledged_counts.get((run_id, cell_index), 0) - RECENT_SAMPLE_COUNT)
        sample_ids = scenario.acknowledged_ids[run_id, cell_index][start:]
        try:
            await scenario.read_many_records(cell_index, run_id, sorted(set(sample_ids)))
        except ScenarioTimeoutError as error:
            scenario.record_event("violation", predicate="P1c", detail=str(error))
            raise
        scenario.record_event("power_loss", run_id=run_id, cell=cell_index, started_at=killed_at)

    async def lose_power(self):
        """One, two or all nodes of a cell lose their unsynced writes, and all return."""
        cell_index = random.randrange(self.cluster.cell_count)
        reserved_names = [*list_node_processes(cell_index, 0, 1, 2), f"disk-{cell_index}"]
        if not self.are_available(reserved_names):
            return
        node_indexes = random.sample(range(3), random.choice([1, 2, 3, 3]))
        with self.record_fault(f"power_loss {node_indexes}", reserved_names):
            killed_at = await self.drop_unsynced_writes(cell_index, node_indexes)
            await sleep_randomly(0, 3)
            if len(node_indexes) > 1:
                self.scenario.record_event("outage", cell=cell_index, started_at=killed_at)
            self.cluster.start_roles(*list_node_processes(cell_index, *node_indexes))
            await self.scenario.wait_for_repair([cell_index])
            await self.read_after_power_loss(cell_index, killed_at)

    async def recover_with_trusted_disks(self):
        """P1c: all nodes lose power, and two resume with `--trust-disk` and answer reads alone."""
        cluster, cell_index = self.cluster, random.randrange(self.cluster.cell_count)
        names = list_node_processes(cell_index, 0, 1, 2)
        reserved_names = [*names, f"disk-{cell_index}"]
        if not self.are_available(reserved_names):
            return
        node_indexes = random.sample(range(3), 2)

        async def has_leader():
            arguments = "ledger", "recover", "--trust-disk", "--cell", cell_index
            await cluster.run_command(*arguments, is_checked=False)
            nodes = await self.scenario.cells[cell_index].ledger.get_node_statuses()
            return any(node and node.role == "leader" for node in nodes)

        with self.record_fault("trust_disk", reserved_names):
            killed_at = await self.drop_unsynced_writes(cell_index, range(3))
            self.scenario.record_event("outage", cell=cell_index, started_at=killed_at)
            cluster.start_roles(*list_node_processes(cell_index, *node_indexes))
            await wait_until(has_leader, "a leader after --trust-disk", interval_s=0.5)
            await self.read_after_power_loss(cell_index, killed_at)
            await sleep_randomly(1, 5)
            cluster.start_roles(*names)
            await self.scenario.wait_for_repair([cell_index])

    async def measure_progress(self, description, links, cell_index):
        """Block `links`, and record whether the cell gets a new version after a failover."""
        has_progress = True
        with self.record_fault(description), self.cluster.block_links(links):
            await asyncio.sleep(FAILOVER_TIMEOUT_S)
            try:
                await self.scenario.wait_for_versions(1, PROGRESS_TIMEOUT_S, cell_index)
            except ScenarioTimeoutError:
                has_progress = False
        self.scenario.record_event("progress", description=description, has_progress=has_progress)

    async def isolate_verifier_from_stores(self):
        """The verifier still takes checks from the replicas, and can read no payload."""
        name = random.choice(self.cluster.list_names("verifier"))
        links = self.cluster.list_links([name], self.cluster.list_names("store"))
        await self.measure_progress(f"partition {name} from stores", links, parse_name(name)[1])

    async def isolate_leader_from_root(self):
        """The leader of a cell other than 0 still reaches its followers, which reach cell 0."""
        if self.cluster.cell_count > 1:
            cell_index = random.randrange(1, self.cluster.cell_count)
            name = f"replica-{cell_index}-{await self.scenario.find_leader_index(cell_index)}"
            links = self.cluster.list_links([name], self.cluster.list_names("replica", 0))
            await self.measure_progress(f"partition {name} from cell 0", links, cell_index)

    async def interrupt_trainer(self):
        scenario, names = self.scenario, self.scenario.list_trainers()
        if not names or not self.are_available(["trainer"]):
            return
        is_deferred = bool(scenario.trainer_options["max_checkpoint_duration_s"])
        phases = TRAINER_PHASES + ["during_checkpoint"] * 2 * is_deferred
        phase, signal_name = random.choice(phases), random.choice(["SIGKILL", "SIGSTOP"])
        fault_path = scenario.directory / f"{names[-1]}.fault"
        with self.record_fault(f"trainer_{signal_name} {phase}", ["trainer"]):
            fault_path.write_text(f"{phase} {signal_name}")
            await asyncio.sleep(3)
            fault_path.unlink(missing_ok=True)
            if signal_name == "SIGSTOP" and random.random() < 0.7:
                scenario.start_trainer()
            await sleep_randomly(2, 7)
            self.cluster.signal_processes(signal.SIGCONT, names[-1])

    async def delay_command(self):
        role = random.choice(["learner", *DELAYED_COMMANDS])
        sources = [name for name in self.cluster.sources if name.startswith(role)]
        links = self.cluster.list_links(sources, self.cluster.list_names("replica"))
        command, delays_reply = random.choice(DELAYED_COMMANDS[role].split()), random.random() < 0.3
        rule = DelayRule(links, command, delays_reply, random.randint(1, 3))
        with self.record_fault(f"delay_{'reply' if delays_reply else 'request'} {command}"):
            await sleep_randomly(1, 3)
            if role == "learner" and rule.endpoints and random.random() < 0.4:
                await self.cluster.kill_processes(*self.scenario.list_trainers())
            await sleep_randomly(0, 10)
            rule.release_traffic()
            self.scenario.record_event("delayed_connections", count=len(rule.endpoints))

    async def delay_failed_verdict(self):
        cluster = self.cluster
        links = cluster.list_links(cluster.list_names("verifier"), cluster.list_names("replica"))
        rule = DelayRule(links, "fail", count=1000)
        with self.record_fault("delay_request fail"):
            await sleep_randomly(4, 10)
            rule.release_traffic()
            self.scenario.record_event("delayed_connections", count=len(rule.endpoints))

    async def run_during_faults(self, coroutine):
        """Inject one fault at a time until `coroutine` has returned."""
        names = [name for name in self.fault_names if name in RUN_CHANGE_FAULTS]
        task = asyncio.create_task(coroutine)
        try:
            while names and not task.done():
                await getattr(self, random.choice(names))()
                await asyncio.wait([task], timeout=1.5)
            await task
        finally:
            task.cancel()

    async def run_episode(self):
        """Inject up to three overlapping faults, and return when all have healed."""

        async def inject_fault(name, delay_s):
            await asyncio.sleep(delay_s)
            await getattr(self, name)()

        weights = [FAULT_WEIGHTS[name] for name in self.fault_names]
        names = weights and random.choices(self.fault_names, weights, k=random.randint(1, 3))
        if self.required_fault_names:
            others = [name for name in names[1:] if name not in EXCLUSIVE_FAULTS]
            names = [self.required_fault_names.pop(), *others]
        names = [name for name in names if name in EXCLUSIVE_FAULTS][:1] or names
        delays_s = [0, random.uniform(0.2, 3), random.uniform(0.2, 3)]
        await sleep_randomly(0, 1.5 if names else 0)
        await asyncio.gather(*map(inject_fault, names, delays_s))


class Fleet:
    """Keeps the number of workers constant under churn and bans, and sends operator commands.

    `worker_count` counts those that reconnect often. Workers with long connections are additional.
    """

    def __init__(self, scenario, worker_count, invites, generation_s, actions, worker_options=()):
        self.scenario, self.worker_count, self.invites = scenario, worker_count, invites
        self.generation_s, self.actions = generation_s, actions
        self.worker_options = dict(worker_options)
        # Held during a restore, which gives worker IDs out again.
        self.operator_lock = asyncio.Lock()

    def start_worker(self, is_forger):
        names = [name for name in self.invites if name.startswith("mixed") or not is_forger]
        forgery_kinds = FORGERY_KINDS + ["observation"] * 2 * (
            "has_episodes" in self.worker_options
        )
        is_racing = not is_forger and random.random() < RACING_WORKER_SHARE
        self.scenario.start_worker(
            random.choice([4, 8, 8, 16]),
            self.invites[random.choice(names)] if random.random() < 0.75 else None,
            RacingWorker if is_racing else Worker,
            # With the longer one, it stays on a paused gateway.
            silence_timeout_s=random.choice([SILENCE_TIMEOUT_S] * 4 + [45]),
            forgery_kind=random.choice(forgery_kinds) if is_forger else None,
            forgery_rate=random.choice([0.05, 0.3, 1.0]),
            honest_sample_count=random.choice([0, 30, 100]),
            generation_s=self.generation_s * random.choice([0.5, 1, 1, 2]),
            late_reveal_rate=random.choice([0, 0, 0.02]),
            contradiction_rate=random.choice([0, 0, 0.1]),
            no_claim_rate=random.choice([0, 0, 0.2]),
            zero_claim_rate=random.choice([0, 0, 0.05]),
            **self.worker_options,
        )

    async def maintain_workers(self):
        scenario = self.scenario
        while True:
            active = [worker for worker in scenario.workers if not worker.is_banned]
            excess_count = sum(map(reconnects_often, active)) - self.worker_count
            banned = [worker for worker in scenario.workers if worker.is_banned]
            forger_count = sum(
                w.forgery_kind not in (None, "doubtful", "observation") for w in active
            )
            for index in range(-excess_count):
                self.start_worker(is_forger=forger_count + index < 4)
            await asyncio.sleep(1)
            await scenario.stop_workers(*random.sample(banned, max(0, len(banned) - 12)))
            if active and (excess_count > 0 or random.random() < 0.15):
                await scenario.stop_workers(random.choice(active))

    async def delay_lift(self, worker):
        """Deliver a `ban remove` after its process was killed and a later `ban add` returned."""
        cluster = self.scenario.cluster
        rule = DelayRule(cluster.list_links([OPERATOR], cluster.servers), "RemoveBan", count=99)
        try:
            await self.scenario.remove_ban(worker, timeout_s=4)
            await self.scenario.add_ban(worker)
        finally:
            rule.release_traffic()
        self.scenario.record_event("delayed_connections", count=len(rule.endpoints))

    async def ban_during_commit(self, worker, run_id):
        """Ban `worker` and read its cell's recent samples while the learner's commit is delayed."""
        scenario, cluster = self.scenario, self.scenario.cluster
        links = cluster.list_links(CLIENT_SOURCES[:2], cluster.list_names("replica", 0))
        rule, started_at = DelayRule(links, "CommitBatch", count=99), time.monotonic()
        try:
            await asyncio.sleep(4)
            await scenario.add_ban(worker)
            cell_index = worker.worker_id // WORKER_IDS_PER_CELL
            sample_ids = sorted(set(scenario.acknowledged_ids[run_id, cell_index][-2000:]))
            async with asyncio.timeout(5):
                await scenario.read_records(cell_index, run_id, sample_ids)
        except TimeoutError:
            pass
        finally:
            rule.release_traffic()
            fields = {"description": "delay_request CommitBatch", "started_at": started_at}
            scenario.record_event("fault", names=(), **fields)

    async def run_operator_command(self):
        scenario, cell_count = self.scenario, self.scenario.cluster.cell_count
        run_id = await scenario.read_run_id()
        known_ids = {w: list(scenario.worker_ids[run_id, w.name]) for w in scenario.workers}
        workers = [worker for worker, ids in known_ids.items() if worker.worker_id in ids]
        banned = [worker for worker in workers if worker.is_banned]
        moved = [worker for worker in workers if len(known_ids[worker]) > 1]
        local = [w for w in workers if w.worker_id < WORKER_IDS_PER_CELL and not w.is_banned]
        action = random.choice(self.actions)
        if action in ("ban", "ban_and_lift") and workers:
            await scenario.add_ban(worker := random.choice(workers))
            if action == "ban_and_lift":
                await scenario.remove_ban(worker)
        elif action == "ban_and_report" and workers:
            if (await scenario.add_ban(worker := random.choice(workers)))["code"] == 0:
                await scenario.report_ban(worker.worker_id)
        elif action == "lift" and banned:
            await scenario.remove_ban(random.choice(banned))
        elif action == "delay_lift" and banned:
            await self.delay_lift(random.choice(banned))
        elif action in ("account", "ban_during_account_ban") and workers:
            await scenario.add_account_ban((worker := random.choice(workers)).account)
            if action == "ban_during_account_ban":
                await scenario.add_ban(worker)
            await scenario.remove_account_ban(worker.account)
        elif action == "move" and local and cell_count > 1:
            bans = await scenario.cluster.read_json("ban", "list")
            accounts = sorted({w.account for w in local} - {ban["account"] for ban in bans})
            if accounts := random.sample(accounts, min(2, len(accounts))):
                arguments = "account", "move", "--to", random.randrange(1, cell_count), *accounts
                await scenario.run_operator_command("move", *arguments, timeout_s=5)
        elif action == "ban_old_id" and moved:
            await scenario.add_ban(worker := random.choice(moved), known_ids[worker][0])
        elif action == "ban_new_id" and moved:
            if (await scenario.add_ban(worker := random.choice(moved)))["code"] == 0:
                await scenario.report_ban(worker.worker_id)
        elif action == "ban_during_commit" and workers and cell_count > 1:
            await self.ban_during_commit(random.choice(workers), run_id)
        elif action == "export_weights":
            await scenario.export_kept_checkpoints()
        elif action == "change":
            max_size = scenario.run_settings["group_size"]
            values = [f"group_size={random.randint(1, max_size)}"]
            values.append(f"max_tokens={random.choice([20, 32, 40])}")
            await scenario.run_operator_command("change", "run", "change", *values)
        elif action == "backup":
            await scenario.create_backup()

    async def run_operator(self):
        while True:
            await sleep_randomly(0.1, 1.5)
            async with self.operator_lock:
                with contextlib.suppress(RollexError, RuntimeError):
                    await self.run_operator_command()
