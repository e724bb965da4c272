"""One cluster with its workers, trainer, operator and observer, and the history that they record.

The product's clients serve only for reads: node statuses, bans, and the sample records and payloads
that `rollex sample show` would print one at a time.
"""

import asyncio
import contextlib
import csv
import itertools
import json
import random
import shutil
import struct
import time
from collections import Counter, defaultdict
from functools import partial

import aiohttp
import msgspec
from blake3 import blake3
from checker import MAX_SESSION_LIFETIME_S
from cluster import (
    HARNESS_DIRECTORY,
    OBSERVER,
    Cluster,
    ScenarioTimeoutError,
    parse_name,
    wait_until,
)
from worker import SAMPLE_IDS_PER_CELL, TOKEN_COUNT, WORKER_IDS_PER_CELL, Worker
from worker_frames import FrameConverter

from rollex import RollexError
from rollex.admin.listing import list_all
from rollex.cluster.clients import open_clients
from rollex.cluster.config.schema import load_config
from rollex.ledger.client.samples import read_samples
from rollex.protocol.errors import UnavailableError
from rollex.protocol.queries import (
    GetCellUpdate,
    GetPosition,
    GetRun,
    GetStatus,
    ListBans,
    ListMoves,
    ListRestartPoints,
)

OPERATOR, SHIPPED_WORKER = "operator-0-0", "worker-0-0"
WORKER_DIRECTORY = "data/worker"
READ_SIZE = 2048
DEFAULT_RUN_SETTINGS = {
    "policy": {"name": "recording", "options": {"audit_duration_s": 0.02}},
    "environment": {"name": "faulty", "options": {"problem_count": 256}},
    "sampling": {"max_tokens": TOKEN_COUNT},
    "group_size": 4,
    "max_lag": 4,
    "min_batch_samples": 200,
    "max_batch_samples": 800,
    "verification.probation_count": 12,
    "verification.max_audit_rate": 0.1,
    "verification.audit_hold_s": 0.1,
    "retention.keep_checkpoint_every_versions": 10,
    "retention.kept_checkpoint_count": 2,
}
DEFAULT_TRAINER_OPTIONS = {
    "overrides": {},
    "rank_count": 1,
    # If set, each trainer has a random `rank_count` up to this.
    "max_rank_count": None,
    "checkpoint_interval": 1,
    "checkpoint_bytes": 0,
    "is_checkpoint_external": False,
    # If set, checkpoints are deferred, and each takes up to this long.
    "max_checkpoint_duration_s": None,
    # If True, each step adds a random rounding error, which later steps inherit, and some trainers
    # replay their steps into another model. It needs `allow_inexact_replay`.
    "is_inexact": False,
    "stream_options": {"seal_size": 300},
    "min_step_s": 1.0,
    "screen_duration_s": 0.05,
    "withhold_rate": 0.003,
}


def describe_record(record):
    if record is None:
        return None
    return {
        "state": record.state.name.lower(),
        "digest": record.payload_digest[:8].hex(),
        "worker_id": record.worker_id,
        "step": record.step,
    }


def summarize_export_row(row):
    sampled_ids, observations = row["token_ids"] and list(row["token_ids"]), []
    spans = zip(row["observation_starts"] or (), row["observation_token_counts"] or (), strict=True)
    for start, count in reversed(list(spans)):
        observations.insert(0, [start, sampled_ids[start : start + count]])
        del sampled_ids[start : start + count]
    tokens = sampled_ids and struct.pack(f"<{len(sampled_ids)}I", *sampled_ids)
    keys = ["sample_id", "task_id", "seed", "version", "step", "worker_id", "account", "reward"]
    return {key: row[key] for key in (*keys, "is_reexecuted", "is_worker_banned")} | {
        "digest": row["payload_digest"][:16],
        "target_count": row["token_count"] - row["context_token_count"],
        "content_digest": tokens and blake3(tokens).hexdigest(8),
        "observations": observations,
    }


def name_worker(worker, worker_id):
    """An ID that was given out after a restore bans nobody."""
    worker_id = worker_id or worker.worker_id
    return worker.public_key.hex() if worker_id % 10**8 >= 10**5 else worker_id


class Scenario:
    def __init__(self, directory, base_port, cell_count, run_settings=(), trainer_options=()):
        self.directory, self.started_at = directory, time.monotonic()
        self.event_file = (directory / "harness.jsonl").open("ab")
        self.run_settings = DEFAULT_RUN_SETTINGS | dict(run_settings)
        self.trainer_options = DEFAULT_TRAINER_OPTIONS | dict(trainer_options)
        self.cluster = Cluster(
            directory, base_port, cell_count, self.run_settings, self.record_event
        )
        self.resources = contextlib.AsyncExitStack()
        self.worker_tasks, self.tasks, self.task_errors = {}, set(), []
        self.worker_count = self.trainer_count = 0
        self.restarts_trainer, self.choose_overrides = False, dict
        self.acknowledged_ids, self.worker_ids = defaultdict(list), defaultdict(dict)
        self.backups = []

    def record_event(self, kind, **fields):
        event = {"kind": kind, "time": time.monotonic(), **fields}
        if not self.event_file.closed:
            self.event_file.write(msgspec.json.encode(event) + b"\n")
        if kind == "acknowledged":
            key = event["run_id"], event["sample_id"] // SAMPLE_IDS_PER_CELL
            self.acknowledged_ids[key].append(event["sample_id"])
        elif kind == "welcome":
            self.worker_ids[event["run_id"], event["name"]][event["worker_id"]] = None
        elif kind == "failure_returned":
            self.start_task(self.read_bans(event["worker_id"] // WORKER_IDS_PER_CELL))
        return event

    def print_progress(self, text):
        print(f"{time.monotonic() - self.started_at:7.1f} {text}", flush=True)

    def start_task(self, coroutine):
        def finish_task(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.task_errors.append(task.exception())
                self.print_progress(f"harness error: {task.exception()!r}")

        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(finish_task)
        return task

    async def __aenter__(self):
        try:
            self.record_event("settings", cell_count=self.cluster.cell_count, **self.run_settings)
            await self.cluster.start_cluster()
            config = load_config(self.cluster.get_config_path(OBSERVER))
            self.cells = (await self.resources.enter_async_context(open_clients(config))).cells
            self.http_session = await self.resources.enter_async_context(
                aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
            )
            self.start_task(self.supervise_processes())
            await self.wait_for_repair()
            self.invite = (await self.cluster.run_command("invite", "create"))[1].strip()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_):
        while pending := [task for task in self.tasks if task.cancel()]:
            await asyncio.wait(pending, timeout=0.5)
        await self.cluster.stop_cluster()
        await self.resources.aclose()
        self.event_file.close()
        if self.task_errors:
            raise self.task_errors[0]

    # Workers and trainers.

    @property
    def workers(self):
        return list(self.worker_tasks)

    def start_worker(self, slot_count, invite=None, worker_class=Worker, **options):
        self.worker_count += 1
        name, invite = f"w{self.worker_count}", invite or self.invite
        arguments = self.record_event, self.http_session, invite, name, slot_count
        worker = worker_class(*arguments, **options)
        self.worker_tasks[worker] = self.start_task(worker.run_connections())
        return worker

    async def stop_workers(self, *workers):
        tasks = [self.worker_tasks.pop(worker) for worker in workers]
        while pending := [task for task in tasks if task.cancel()]:
            await asyncio.wait(pending, timeout=0.5)

    async def run_shipped_worker(self):
        """Kill and restart it at random times, with the same data directory."""
        command = [self.cluster.python_path, HARNESS_DIRECTORY / "shipped_worker.py", "worker"]
        command += ["--invite", self.invite, "--data-dir", WORKER_DIRECTORY, "--cores", 1]
        command += ["--dedicated", "--no-peers", "--no-serve-weights"]
        converter = FrameConverter(self.directory, SHIPPED_WORKER, self.record_event)
        while True:
            self.cluster.spawn_process(SHIPPED_WORKER, command)
            kill_at = time.monotonic() + random.uniform(10, 50)
            try:
                while time.monotonic() < kill_at and SHIPPED_WORKER in self.cluster.processes:
                    await asyncio.sleep(0.05)
                    converter.convert_new_frames()
            finally:
                await self.cluster.kill_processes(SHIPPED_WORKER)
                converter.convert_new_frames()

    async def import_accounts(self, reputations):
        """Return the invite code of each account in `reputations`."""
        rows = [f"{name},1000,{reputation}\n" for name, reputation in reputations.items()]
        path = self.directory / "accounts.csv"
        path.write_text("account,machines,reputation\n" + "".join(rows))
        self.record_event("import", reputations=reputations)
        lines = (await self.cluster.run_command("account", "import", path))[1].splitlines()
        return {row[0]: row[-1] for row in csv.reader(lines[1:])}

    def list_trainers(self):
        return [name for name in self.cluster.processes if name.startswith("trainer")]

    def start_trainer(self):
        self.trainer_count += 1
        self.restarts_trainer, name = True, f"trainer-0-{self.trainer_count}"
        config_path = self.cluster.get_config_path(f"learner-0-{self.trainer_count % 2}")
        options = self.trainer_options | {"name": name, "config_path": str(config_path)}
        options["overrides"] = options["overrides"] | self.choose_overrides()
        if options["max_rank_count"]:
            options["rank_count"] = random.randint(1, options["max_rank_count"])
        command = [self.cluster.python_path, HARNESS_DIRECTORY / "trainer.py", json.dumps(options)]
        self.cluster.spawn_process(name, command)
        return name

    async def supervise_processes(self):
        """Restart what exits by itself, as the documented supervisor does."""
        cluster = self.cluster
        while True:
            for name, process in list(cluster.processes.items()):
                if cluster.processes.get(name) is process and process.poll() is not None:
                    await cluster.kill_processes(name)
                    log_tail = (self.directory / f"{name}.log").read_text()[-600:]
                    self.record_event("exit", name=name, code=process.returncode, log=log_tail)
                    self.print_progress(f"{name} exited with {process.returncode}")
                    if "--discard-entries" in log_tail:
                        arguments = "ledger", "recover", "--discard-entries", "--index", name[-1]
                        await cluster.run_command(*arguments, source=name, is_checked=False)
                        cluster.delete_journal(*parse_name(name)[1:])
                    if name in cluster.roles:
                        cluster.start_roles(name)
            if self.restarts_trainer and not self.list_trainers():
                self.start_trainer()
            await asyncio.sleep(0.3)

    # The observer.

    async def read_run_id(self, cell_index=0, timeout_s=30):
        ledger = self.cells[cell_index].ledger
        return (await ledger.query(GetPosition(), timeout_s=timeout_s)).run_id.hex()

    async def read_status(self, cell_index=0, timeout_s=30):
        return await self.cells[cell_index].ledger.query(GetStatus(), timeout_s=timeout_s)

    async def read_kept_versions(self):
        """Return the versions of the kept checkpoints that `rollex run new` has not superseded."""
        points = (await self.cells[0].ledger.query(ListRestartPoints(), timeout_s=30)).points
        self.record_event("checkpoint_read", count=len(points))
        run_id = await self.read_run_id()
        return {p.checkpoint.version for p in points if p.manifest.run_id.hex() == run_id}

    async def read_bans(self, cell_index):
        with contextlib.suppress(RollexError, IndexError):
            invoked_at, run_id = time.monotonic(), await self.read_run_id(cell_index, 5)
            bans = await list_all(self.cells[cell_index].ledger, ListBans)
            if run_id and run_id == await self.read_run_id(cell_index, 5):
                rows = [
                    [ban.public_key.hex(), ban.worker_id, ban.is_lifted, ban.cause.value]
                    for ban in bans
                ]
                self.record_event(
                    "ban_read", run_id=run_id, cell=cell_index, bans=rows, invoked_at=invoked_at
                )

    async def list_records_with_payloads(self, records):
        """Return the live samples, and the consumed ones that no checkpoint includes."""
        records = [record for record in records if record and record.payload_digest]
        consumed = [record for record in records if record.state.name == "CONSUMED"]
        min_step = ((await self.read_status()).checkpoint_version or 0) if consumed else 0
        live = [record for record in records if not record.state.is_terminal]
        return live + [record for record in consumed if record.step >= min_step]

    async def read_records(self, cell_index, run_id, sample_ids):
        """Read records, then the payloads that must exist, then the records again."""
        cell, invoked_at = self.cells[cell_index], time.monotonic()
        records = await read_samples(cell.ledger, cell.blobs, sample_ids)
        needed = await self.list_records_with_payloads(records)
        payloads = await cell.blobs.get_payloads(needed)
        unreadable_ids = [
            record.sample_id
            for record, payload in zip(needed, payloads, strict=True)
            if payload is None or blake3(payload).digest() != record.payload_digest
        ]
        if unreadable_ids:
            records = await read_samples(cell.ledger, cell.blobs, sample_ids)
            needed_ids = {r.sample_id for r in await self.list_records_with_payloads(records)}
            unreadable_ids = sorted(needed_ids.intersection(unreadable_ids))
        if run_id == await self.read_run_id(cell_index):
            self.record_event(
                "sample_read",
                run_id=run_id,
                invoked_at=invoked_at,
                records=list(zip(sample_ids, map(describe_record, records), strict=True)),
                unreadable_ids=unreadable_ids,
                consumed_payload_count=sum(record.state.is_terminal for record in needed),
            )

    async def observe_cell(self, cell_index):
        while cell_index < len(self.cells):
            await asyncio.sleep(1.0)
            # `remove_last_cell` causes the `IndexError`.
            with contextlib.suppress(RollexError, TimeoutError, IndexError):
                async with asyncio.timeout(5):
                    invoked_at, status = time.monotonic(), await self.read_status(cell_index)
                    wait_reasons = Counter(
                        str(worker.wait_reason)
                        for worker in self.workers
                        if (worker.worker_id or 0) // WORKER_IDS_PER_CELL == cell_index
                    )
                    self.record_event(
                        "status",
                        cell=cell_index,
                        invoked_at=invoked_at,
                        time_ms=status.time_ms,
                        version=status.version,
                        counts=status.sample_counts,
                        backlogs=[status.rescore_backlog, status.audit_backlog],
                        wait_reasons=wait_reasons,
                        excluded_hosts=[each.host for each in status.voters if each.is_excluded],
                        moving_accounts=await self.cells[cell_index].ledger.query(ListMoves()),
                    )
                    run_id = await self.read_run_id(cell_index)
                    if known_ids := self.acknowledged_ids[run_id, cell_index]:
                        chosen = random.choices(known_ids[-1500:], k=80) + random.choices(known_ids)
                        await self.read_records(cell_index, run_id, sorted(set(chosen)))
                    await self.read_bans(cell_index)

    async def wait_for_repair(self, cell_indexes=None):
        async def is_repaired():
            indexes = cell_indexes or range(len(self.cells))
            nodes = [n for i in indexes for n in await self.cells[i].ledger.get_node_statuses()]
            self.waiting_reasons = [node.waiting_reason if node else "no reply" for node in nodes]
            return not any(self.waiting_reasons)

        try:
            await wait_until(is_repaired, "node statuses without a waiting_reason", 120, 0.3)
        except Exception:
            self.print_progress(f"waiting_reasons: {self.waiting_reasons}")
            raise

    async def find_leader_index(self, cell_index):
        nodes = await self.cells[cell_index].ledger.get_node_statuses()
        leaders = [node for node in nodes if node and node.role == "leader"]
        return max(leaders, key=lambda n: n.term).node_index if leaders else random.randrange(3)

    async def wait_for_versions(self, count, timeout_s=90, cell_index=0):
        expected_version = ((await self.read_status(cell_index)).version or 0) + count

        async def is_published():
            return ((await self.read_status(cell_index)).version or 0) >= expected_version

        await wait_until(is_published, f"version {expected_version}", timeout_s, 0.3)

    # The operator.

    async def run_operator_command(self, action, *arguments, timeout_s=60, **fields):
        """Record a command. `fields` has the worker `name` or the `account` that it concerns."""
        invoked_at, (code, stdout, stderr) = time.monotonic(), (-9, "", "")
        try:
            code, stdout, stderr = await self.cluster.run_command(
                *arguments, source=OPERATOR, is_checked=False, timeout_s=timeout_s
            )
        finally:
            event = self.record_event(
                "command",
                action=action,
                arguments=[str(argument) for argument in arguments],
                invoked_at=invoked_at,
                code=code,
                output=json.loads(stdout) if code == 0 and "--json" in arguments else stdout,
                error=stderr[-1500:],
                **fields,
            )
        self.print_progress(f"rollex {' '.join(event['arguments'])}: {code} {stderr[-200:]!r}")
        return event

    async def add_ban(self, worker, worker_id=None, **options):
        arguments = "ban", "add", name_worker(worker, worker_id), "--reason", "test", "--json"
        return await self.run_operator_command("ban", *arguments, name=worker.name, **options)

    async def remove_ban(self, worker, worker_id=None, **options):
        arguments = "ban", "remove", name_worker(worker, worker_id), "--json"
        return await self.run_operator_command("lift", *arguments, name=worker.name, **options)

    async def add_account_ban(self, account):
        arguments = "ban", "add", "--account", account, "--reason", "test", "--json"
        return await self.run_operator_command("ban", *arguments, account=account)

    async def remove_account_ban(self, account):
        arguments = "ban", "remove", "--account", account, "--json"
        return await self.run_operator_command("lift", *arguments, account=account)

    async def report_ban(self, worker_id):
        run_id, versions = await self.read_run_id(), await self.read_kept_versions()
        arguments = "ban", "report", worker_id, "--json"
        event = await self.run_operator_command("report", *arguments, run_id=run_id)
        versions = sorted(versions & await self.read_kept_versions())
        self.record_event(
            "kept_versions", run_id=run_id, report_time=event["time"], versions=versions
        )

    async def export_weights(self, version):
        """Return the hash of the exported weights, or None if the command fails."""
        path = self.directory / f"weights-{random.getrandbits(32)}.safetensors"
        arguments = "weights", "export", path, "--version", version
        if (await self.run_operator_command("export_weights", *arguments))["code"]:
            return None
        weights_hash = blake3(path.read_bytes()).hexdigest()
        path.unlink()
        return weights_hash

    async def export_kept_checkpoints(self, required_versions=()):
        """Without `required_versions`, a failure is legal, since the ledger may release one."""
        run_id = await self.read_run_id()
        for version in required_versions or await self.read_kept_versions():
            weights_hash = await self.export_weights(version)
            if (weights_hash or required_versions) and run_id == await self.read_run_id():
                fields = {"version": version, "weights_hash": weights_hash}
                self.record_event("weights_export", run_id=run_id, **fields)

    async def create_backup(self):
        path = f"backup-{random.getrandbits(32)}.tar"
        run_id, kept_versions = await self.read_run_id(), await self.read_kept_versions()
        arguments = "backup", "create", path, "--index", random.randrange(3)
        event = await self.run_operator_command("backup", *arguments)
        if event["code"] == 0 and run_id == await self.read_run_id():
            times = {"invoked_at": event["invoked_at"], "returned_at": event["time"]}
            kept_versions = sorted(kept_versions & await self.read_kept_versions())
            self.backups.append(
                {"path": path, "run_id": run_id, "kept_versions": kept_versions, **times}
            )

    async def restore_backup(self, backup, surviving_names=(), kills_all_gateways=False):
        cluster, self.restarts_trainer = self.cluster, False
        await cluster.kill_processes(*cluster.servers, *self.list_trainers())
        # The documents allow for gateways and verifiers that were not stopped.
        names = [name for name in cluster.roles if name not in surviving_names]
        await cluster.kill_processes(*(name for name in names if random.random() < 0.6))
        if kills_all_gateways:
            await cluster.kill_processes(*cluster.list_names("gateway"))
        live_gateways = [
            name for name in cluster.list_names("gateway") if name in cluster.processes
        ]
        self.print_progress(f"gateways that survive the restore: {live_gateways}")
        invoked_at, run_flags = time.monotonic(), []
        for cell_index in range(cluster.cell_count):
            for node_index in range(3):
                shutil.rmtree(cluster.get_node_directory(cell_index, node_index))
                cluster.delete_journal(cell_index, node_index)
            flags = ["--index", random.randrange(3), "--cell", cell_index, *run_flags]
            stdout = (await cluster.run_command("backup", "restore", backup["path"], *flags))[1]
            run_flags = run_flags or [w for w in stdout.split() if w.startswith("--run-id=")]
        cluster.start_roles(*cluster.roles)
        await self.wait_for_repair()
        run_id = await self.read_run_id()
        fields = {"backup": backup, "invoked_at": invoked_at, "live_gateways": live_gateways}
        self.record_event("restore", run_id=run_id, **fields)
        # The root refuses the index of an abandoned cell, and answers an unused one.
        query = GetCellUpdate(cluster.configured_cell_count)
        view = (await self.cells[0].ledger.query(query, timeout_s=30)).view
        self.record_event("run_secret", run_id=run_id, secret=view.secret.hex())
        await self.export_kept_checkpoints(backup["kept_versions"])
        self.start_trainer()
        await cluster.run_command("invite", "resume", "--all")

    async def add_cell(self):
        """Earlier backups lack the cell, so they are not restored any more."""
        self.cluster.add_cell()
        config = load_config(self.cluster.get_config_path(OBSERVER))
        self.cells = (await self.resources.enter_async_context(open_clients(config))).cells
        self.backups.clear()
        await self.wait_for_repair()
        await asyncio.sleep(random.uniform(0, 5))
        # The supervisor starts one with the new configuration.
        await self.cluster.kill_processes(*self.list_trainers())

    def remove_last_cell(self):
        """The configurations keep an abandoned cell. Earlier backups are not restored any more."""
        self.cluster.set_cell_count(self.cluster.cell_count - 1, abandoned_count=1)
        self.cells = self.cells[:-1]
        self.backups.clear()

    async def create_survivor_backup(self, run_id, replicated_at):
        """Return the backup, or None if the survivor lacks what the run needs to resume."""
        cluster, self.restarts_trainer = self.cluster, False
        names = [name for name in cluster.roles if name not in cluster.servers]
        await cluster.kill_processes(*names, *self.list_trainers())
        path = f"backup-{random.getrandbits(32)}.tar"
        arguments = "ledger", "recover", "--from-survivor", "--output", path
        event = await self.run_operator_command("recover", *arguments)
        if event["code"]:
            raise ScenarioTimeoutError(f"`--from-survivor` exited with {event['code']}: {event}")
        self.print_progress(event["output"])
        if "The run cannot resume" in event["output"]:
            return None
        times = {"invoked_at": replicated_at, "returned_at": event["time"]}
        return {"path": path, "run_id": run_id, "kept_versions": [], **times}

    async def start_new_run(self, *flags, is_ended_first=False):
        """Return whether the run ended. With `is_ended_first`, a plain `run new` comes first."""
        ended_id, invoked_at = await self.read_run_id(), time.monotonic()
        if is_ended_first:
            await self.run_operator_command("new_run", "run", "new", "--yes")
        event = await self.run_operator_command("new_run", "run", "new", "--yes", *flags)
        if event["code"] and ended_id == await self.read_run_id():
            return False
        if not self.list_trainers() and not self.restarts_trainer:
            self.start_trainer()

        async def read_next_run_id():
            run_id = await self.read_run_id()
            return run_id != ended_id and run_id

        run_id = await wait_until(read_next_run_id, "the next run", 90, 0.3)
        times = {"invoked_at": invoked_at, "returned_at": event["time"]}
        flags = () if event["code"] and is_ended_first else flags
        self.record_event("new_run", run_id=run_id, ended_id=ended_id, flags=flags, **times)
        await self.read_kept_versions()
        return True

    # Final reads.

    async def read_many_records(self, cell_index, run_id, sample_ids):
        """Repeat each read until it succeeds, since a fault may be in progress."""

        async def try_read(chunk):
            # The read of a lost payload waits for as long as a store is down.
            with contextlib.suppress(UnavailableError, TimeoutError):
                await asyncio.wait_for(self.read_records(cell_index, run_id, chunk), 60)
                return True
            return False

        for start in range(0, len(sample_ids), READ_SIZE):
            chunk = list(sample_ids[start : start + READ_SIZE])
            await wait_until(partial(try_read, chunk), f"a read from sample {chunk[0]} on", 120)

    async def read_all_records(self):
        run_id = await self.read_run_id()
        for cell_index in range(len(self.cells)):
            last_id = (await self.read_status(cell_index)).last_sample_id
            sample_ids = range(cell_index * SAMPLE_IDS_PER_CELL + 1, last_id + 1)
            await self.read_many_records(cell_index, run_id, sample_ids)

    async def read_acknowledged_records(self):
        """Return at a time at which each acknowledged sample has been read since then.

        Workers withhold their reveals only during the last, short reads.
        """
        run_id = await self.read_run_id()
        id_lists = [self.acknowledged_ids[run_id, index] for index in range(len(self.cells))]
        read_counts = [*map(len, id_lists)]
        await self.read_all_records()
        try:
            for round_index in itertools.count():
                if read_counts == [*map(len, id_lists)]:
                    break
                for worker in self.workers if round_index else ():
                    worker.is_withholding_reveals = True
                for index, sample_ids in enumerate(id_lists):
                    unread_ids, read_counts[index] = (
                        sample_ids[read_counts[index] :],
                        len(sample_ids),
                    )
                    await self.read_many_records(index, run_id, sorted(set(unread_ids)))
        finally:
            for worker in self.workers:
                worker.is_withholding_reveals = False
        self.record_event("full_read", run_id=run_id)

    async def finish_run(self):
        """Let the trainer publish its step, stop the workers, and read the final state."""
        cluster = self.cluster
        await self.wait_for_versions(3)
        self.restarts_trainer = False
        (self.directory / "stop-trainer").touch()
        await wait_until(lambda: not self.list_trainers(), "the trainer's exit")
        await self.stop_workers(*self.workers)
        stopped_at = time.monotonic()
        await asyncio.sleep(2)
        # Verifiers still run. A ban among these reads would make them contradict each other.
        previous_bans, bans = None, await cluster.read_json("ban", "list")
        while bans != previous_bans:
            invoked_at = time.monotonic()
            await self.read_all_records()
            step = random.randrange((await self.read_status()).version)
            accounts, *_ = await asyncio.gather(
                cluster.read_json("account", "list"),
                cluster.run_command("export", "export.jsonl"),
                cluster.run_command("export", "range.jsonl", "--from-step", step),
            )
            with (self.directory / "export.jsonl").open("rb") as export_file:
                rows = [summarize_export_row(msgspec.json.decode(line)) for line in export_file]
            with (self.directory / "range.jsonl").open("rb") as export_file:
                range_ids = [msgspec.json.decode(line)["sample_id"] for line in export_file]
            for file_name in ("export.jsonl", "range.jsonl"):
                (self.directory / file_name).unlink()
            previous_bans, bans = bans, await cluster.read_json("ban", "list")
        await cluster.run_command("weights", "export", "final.safetensors")
        latest_bans = {ban["worker_id"]: ban for ban in bans}
        proven_ids = [key for key, ban in latest_bans.items() if ban["evidence_sample_id"]]
        for worker_id in random.sample(proven_ids, min(3, len(proven_ids))):
            await asyncio.gather(
                self.run_operator_command("verify", "ban", "verify", worker_id),
                self.report_ban(worker_id),
            )
        manifest = (await self.cells[0].ledger.query(GetRun())).manifest
        self.record_event(
            "final_read",
            run_id=manifest.run_id.hex(),
            invoked_at=invoked_at,
            version=manifest.version,
            weights_hash=blake3((self.directory / "final.safetensors").read_bytes()).hexdigest(),
            bans=bans,
            accounts=accounts,
            export=rows,
            range_exports=[[step, range_ids]],
        )
        await self.wait_for_session_timeouts(stopped_at)

    async def wait_for_session_timeouts(self, stopped_at):
        """Record how long a worker is still online after all have stopped without a goodbye."""
        for cell_index in range(len(self.cells)):
            while True:
                elapsed_s = time.monotonic() - stopped_at
                if count := (await self.read_status(cell_index)).online_worker_count:
                    self.record_event("online_after_stop", count=count, elapsed_s=elapsed_s)
                if not count or elapsed_s > MAX_SESSION_LIFETIME_S:
                    break
                await asyncio.sleep(1)
