"""Follows docs/reference/operations.md under load and with TLS, and checks the history by itself.

With a node of cell 0 down: `cell add`, moves, a leader's crash, and `ledger replace`. Then a backup
from before `cell add` is restored. Hosts are loopback addresses. It has shown no bug.
"""

import asyncio
import csv
import json
import os
import re
import shutil
import signal
import ssl
import sys
import tempfile
import time
import traceback
from collections import Counter, defaultdict
from pathlib import Path

import aiohttp
import uvloop
from cells_harness import wait_until
from cluster import HARNESS_DIRECTORY, Cluster
from scenario import DEFAULT_TRAINER_OPTIONS
from worker import Worker

PORT_BASE, MAX_LAG, DISK_LIMIT_MB = int(os.environ.get("PORT_BASE", 10000)), 4, 300
# Each cell has three ledger hosts, and one for its gateway and verifier.
CELL_HOSTS = [[f"127.0.{cell + 1}.{index}" for index in range(1, 5)] for cell in range(2)]
REPLACEMENT_HOST, LEARNER_HOST = "127.0.1.5", CELL_HOSTS[0][3]


class Deployment:
    def __init__(self, directory):
        self.directory, self.events, self.trainer_count = directory, defaultdict(list), 0
        # Only its methods for processes are used.
        self.cluster = Cluster(directory, PORT_BASE, 1, {}, None)
        self.started_at = time.monotonic()

    def record_event(self, kind, **fields):
        self.events[kind].append({"time": time.monotonic(), **fields})

    def list_host_flags(self, host):
        (self.directory / host / "memory").mkdir(parents=True, exist_ok=True)
        return [
            f"--config=fleet/hosts/{host}",
            f"--set=listen_host={host}",
            f"--set=data_directory={self.directory / host}",
            f"--set=ledger.marker_directory={self.directory / host / 'memory'}",
        ]

    def start_hosts(self, *hosts):
        for host in hosts:
            for role in ("gateway", "verifier") if host.endswith(".4") else ("ledger",):
                command = [self.cluster.rollex_path, role, *self.list_host_flags(host)]
                self.cluster.spawn_process(f"{host}-{role}", command)

    async def kill_hosts(self, *hosts):
        names = [name for name in self.cluster.processes if name.split("-")[0] in hosts]
        await self.cluster.kill_processes(*names)
        await asyncio.sleep(0.5)

    async def restart_trainer(self):
        await self.kill_hosts("trainer")
        self.trainer_count += 1
        name = f"trainer-{self.trainer_count}"
        options = DEFAULT_TRAINER_OPTIONS | {"name": name, "rank_count": 2}
        options |= {"config_path": f"fleet/hosts/{LEARNER_HOST}/rollex.toml"}
        options |= {"checkpoint_interval": 4, "checkpoint_bytes": 40_000_000}
        command = [sys.executable, HARNESS_DIRECTORY / "trainer.py", json.dumps(options)]
        self.cluster.spawn_process(name, command)

    async def run_command(self, *arguments, config_path="fleet", is_checked=True):
        code, stdout, _ = await self.cluster.run_command(
            *arguments, f"--config={config_path}", source=None, is_checked=is_checked
        )
        if is_checked:
            print(f"{time.monotonic() - self.started_at:6.1f} rollex", *arguments, flush=True)
        return stdout if is_checked else code

    async def wait_for_health(self, *hosts):
        async def are_healthy():
            calls = (
                self.run_command("health", "ledger", "--host", host, is_checked=False)
                for host in hosts
            )
            return not any(await asyncio.gather(*calls))

        await wait_until(are_healthy, f"the health of {hosts}", 90, 1)

    def read_trainer_events(self, kind):
        prefix = f'{{"kind": "{kind}"'
        texts = (path.read_text() for path in self.directory.glob("trainer-*.jsonl"))
        lines = (line for text in texts for line in text.split("\n")[:-1])
        events = (json.loads(line) for line in lines if line.startswith(prefix))
        return sorted(events, key=lambda event: event["time"])

    async def wait_for_versions(self, count):
        start = len(self.events["announcement"])
        await wait_until(
            lambda: len({e["version"] for e in self.events["announcement"][start:]}) > count,
            f"{count} versions",
            120,
            0.5,
        )

    async def read_credits(self):
        accounts = json.loads(await self.run_command("account", "list", "--json"))
        return {account["name"]: account["consumed_count"] for account in accounts}


def list_violations(deployment, rows, credits):
    events, violations = deployment.events, []
    reveals = {event["sample_id"]: event for event in events["reveal"]}
    catch_times, publish_times, hashes, batches = {}, {}, {}, {}
    for event in events["refusal"]:
        if event["reason"] == "banned":
            catch_times.setdefault(event["name"], event["time"])
    violations += [("P4d", name) for name in catch_times if not name.startswith("forger")]
    for event in events["announcement"]:
        if hashes.setdefault(event["version"], event["weights_hash"]) != event["weights_hash"]:
            violations.append(("P3b", event))
    for event in deployment.read_trainer_events("publish_returned"):
        publish_times.setdefault(event["version"], event["time"])
    for batch in deployment.read_trainer_events("batch"):
        if (
            batches.setdefault((batch["step"], batch["index"]), batch)["samples"]
            != batch["samples"]
        ):
            violations.append(("P3d", batch["step"], batch["index"]))
    steps, key_counts = {}, Counter()
    for batch in batches.values():
        for sample in batch["samples"]:
            steps[sample["sample_id"]] = batch["step"]
            key_counts[tuple(sample["provenance"][:2])] += 1
            if not 0 <= batch["step"] - sample["provenance"][2] <= MAX_LAG:
                violations.append(("P2c", sample))
            # The shipped worker's reveals are not recorded.
            if reveal := reveals.get(sample["sample_id"]):
                if reveal["digest"] != sample["digest"] or reveal["forgery_kind"] == "score":
                    violations.append(("P2a", sample))
                if catch_times.get(reveal["name"], float("inf")) < (batch["invoked_at"] or 0):
                    violations.append(("P4a", sample))
    violations += [("P2b", key) for key, count in key_counts.items() if count > 1]
    for reveal in (reveals[event["sample_id"]] for event in events["acknowledged"]):
        if publish_times.get(reveal["segments"][0][0] + MAX_LAG + 1, float("inf")) < reveal["time"]:
            violations.append(("P2d", reveal))
    if sorted((row["sample_id"], row["step"]) for row in rows) != sorted(steps.items()):
        violations.append(("O36", len(rows), len(steps)))
    if Counter(row["account"] for row in rows) != +Counter(credits):
        violations.append(("W7", credits))
    print(f"{len(events['acknowledged'])} acknowledged, {len(catch_times)} caught")
    print(f"trained by cell: {Counter(sample_id // 10**13 for sample_id in steps)}")
    return violations


async def create_deployment(deployment):
    *ledger_hosts, front_host = CELL_HOSTS[0]
    values = {
        "ledger.replica_addresses": [f"{host}:{PORT_BASE}" for host in ledger_hosts],
        "ledger.store_addresses": [f"{host}:{PORT_BASE + 1}" for host in ledger_hosts],
        "gateway.port": PORT_BASE + 2,
        "gateway.process_count": 1,
        "verifier.process_count": 1,
        "run.policy.name": "synthetic",
        "run.policy.options.median_tokens": 32,
        "run.environment.name": "synthetic",
        "run.sampling.max_tokens": 32,
        "run.group_size": 4,
        "run.max_lag": MAX_LAG,
        "run.min_batch_samples": 100,
        "run.max_batch_samples": 2000,
        "run.verification.max_audit_rate": 0.1,
        "run.retention.disk_limit_mb": DISK_LIMIT_MB,
    }
    for offset, role in enumerate(("replica", "store", "verifier", "learner", "gateway"), 3):
        values[f"admin.{role}_port"] = PORT_BASE + offset
    flags = [f"--ledger={host}" for host in ledger_hosts]
    flags += [f"--{role}={front_host}" for role in ("gateway", "verifier", "learner")]
    flags += [f"--set={key}={json.dumps(value)}" for key, value in values.items()]
    await deployment.cluster.run_command("init", "fleet", *flags, source=None)
    deployment.start_hosts(*CELL_HOSTS[0])
    await deployment.wait_for_health(*ledger_hosts)
    await deployment.restart_trainer()
    names = ["shipped", *(f"lab{i}" for i in range(50)), *(f"forger{i}" for i in range(12))]
    lines = ["account,machines,reputation", *(f"{name},1,1000" for name in names)]
    (deployment.directory / "accounts.csv").write_text("\n".join(lines) + "\n")
    output = await deployment.run_command("account", "import", "accounts.csv")
    return {row[0]: row[-1] for row in csv.reader(output.splitlines()[1:])}


async def run_procedures(deployment):
    (*root_hosts, _), (*new_hosts, new_front) = CELL_HOSTS
    await deployment.wait_for_versions(6)
    await deployment.run_command("backup", "create", "backup.tar")
    await deployment.kill_hosts(root_hosts[2])
    flags = [*(f"--ledger={host}" for host in new_hosts), f"--gateway={new_front}"]
    await deployment.run_command("cell", "add", *flags, f"--verifier={new_front}")
    deployment.start_hosts(*CELL_HOSTS[1])
    await deployment.wait_for_health(*new_hosts)
    await deployment.restart_trainer()
    await deployment.wait_for_versions(2)
    await deployment.run_command("account", "move", "--to=1", "shipped")
    await asyncio.gather(
        deployment.run_command("account", "move", "--to=1", "--machines=30", is_checked=False),
        deployment.kill_hosts(new_hosts[0]),
    )
    await deployment.wait_for_versions(8)
    await deployment.run_command("ledger", "replace", 2, REPLACEMENT_HOST, "--cell=0")
    deployment.start_hosts(REPLACEMENT_HOST, new_hosts[0])
    await deployment.wait_for_health(new_hosts[0])
    for host in (*root_hosts[:2], *new_hosts[1:], LEARNER_HOST, new_front):
        await deployment.kill_hosts(host)
        deployment.start_hosts(host)
        await deployment.wait_for_health(*({host} - {LEARNER_HOST, new_front}))
    await deployment.restart_trainer()
    await deployment.wait_for_health(REPLACEMENT_HOST)
    await deployment.kill_hosts(root_hosts[0], new_hosts[1])
    await deployment.wait_for_versions(8)

    (stop_path := deployment.directory / "stop-trainer").touch()
    trainer = deployment.cluster.processes[f"trainer-{deployment.trainer_count}"]
    await wait_until(lambda: trainer.poll() is not None, "the trainer's exit")
    await deployment.run_command("export", "export.jsonl")
    rows = [*map(json.loads, (deployment.directory / "export.jsonl").read_text().splitlines())]
    violations = list_violations(deployment, rows, await deployment.read_credits())
    stop_path.unlink()

    hosts = [*root_hosts[:2], REPLACEMENT_HOST, LEARNER_HOST, *CELL_HOSTS[1]]
    await deployment.kill_hosts(*hosts)
    for path in deployment.directory.glob("127.*/ledger-*"):
        shutil.rmtree(path)
    # `backup restore` has no --set.
    config_path = deployment.directory / "fleet" / "hosts" / root_hosts[1] / "rollex.toml"
    setting = f'data_directory = "{deployment.directory / root_hosts[1]}"\n'
    config_path.write_text(setting + re.sub("(?m)^data_directory.*", "", config_path.read_text()))
    await deployment.run_command("backup", "restore", "backup.tar", config_path=config_path)
    deployment.start_hosts(*hosts)
    await deployment.wait_for_health(root_hosts[0], *new_hosts)
    credits = await deployment.read_credits()
    await deployment.restart_trainer()
    await deployment.run_command("invite", "resume", "--all")
    for _ in range(8):
        await deployment.wait_for_versions(10)
        later_credits = await deployment.read_credits()
        idle_names = [n for n in credits if later_credits[n] == credits[n] and "forger" not in n]
        if not idle_names:
            break
    return violations + [("idle after the restore", name) for name in idle_names]


async def run_scenario(directory):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    deployment, tasks = Deployment(directory), []
    try:
        invites = await create_deployment(deployment)
        flags = [f"--invite={invites.pop('shipped')}", "--data-dir=worker", "--cores=1"]
        deployment.cluster.spawn_process(
            "worker", [deployment.cluster.rollex_path, "worker", *flags]
        )
        context = ssl.create_default_context(
            cafile=directory / "fleet/credentials/ca-certificate.pem"
        )
        connector = aiohttp.TCPConnector(limit=0, ssl=context)
        async with aiohttp.ClientSession(connector=connector) as session:
            for name, invite in invites.items():
                options = {}
                if (suffix := name.removeprefix("forger")) != name:
                    options["forgery_kind"] = ("score", "tokens")[int(suffix) % 2]
                    options["honest_sample_count"] = 60 * int(suffix)
                worker = Worker(deployment.record_event, session, invite, name, 8, **options)
                tasks.append(asyncio.create_task(worker.run_connections()))
            return await run_procedures(deployment)
    finally:
        for task in tasks:
            task.cancel()
        await deployment.cluster.stop_cluster()
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            for path in directory.glob("*.log"):
                shutil.copy(path, log_directory)


try:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary_directory:
        found_violations = uvloop.run(run_scenario(Path(temporary_directory)))
except (Exception, asyncio.CancelledError):
    traceback.print_exc()
    sys.exit(2)
print(f"expected: no violation\ngot:      {found_violations[:10]}")
sys.exit(bool(found_violations))
