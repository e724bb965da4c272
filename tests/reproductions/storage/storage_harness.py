"""Runs an unmodified rollex cluster as separate processes on loopback.

Replicas, stores, the gateway and the verifier are `rollex` commands. The trainer is `trainer.py`,
which uses the documented `LearnerClient`. Workers speak docs/reference/protocol.md to the gateway.
"""

import asyncio
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import aiohttp
from blake3 import blake3
from msgspec.msgpack import decode, encode
from nacl.signing import SigningKey

from rollex.cluster.clients import create_clients
from rollex.cluster.config.schema import load_config
from rollex.policies.interface import GenerationRequest
from rollex.policies.synthetic import SyntheticPolicy, build_generation
from rollex.protocol import messages, signing
from rollex.protocol.invites import decode_invite
from rollex.protocol.payloads import Payload, encode_payload
from rollex.protocol.run import SamplingParameters

HOST = "127.0.0.1"
ROLLEX_PATH = Path(sys.executable).with_name("rollex")
REPLICAS = [f"replica-{index}" for index in range(3)]
STORES = [f"store-{index}" for index in range(3)]
SERVERS = REPLICAS + STORES
SOURCES = [*SERVERS, "gateway", "verifier", "trainer", "operator"]
IS_CONTROL = "--control" in sys.argv


class HarnessError(Exception):
    """A precondition of the scenario did not hold."""


def log_message(text):
    print(f"[{time.strftime('%H:%M:%S')}] {text}", flush=True)


async def wait_until(condition, description, timeout_s=90.0, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while True:
        result = condition()
        if asyncio.iscoroutine(result):
            result = await result
        if result:
            return result
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout of {timeout_s} s while waiting for {description}")
        await asyncio.sleep(interval_s)


def enter_namespace(flag):
    """Run this script again under `unshare flag`, once. Exit with 2 on failure."""
    if not os.environ.get("HAS_PRIVATE_NAMESPACE"):
        command = ["unshare", flag, *(["--map-root-user"] if os.geteuid() else [])]
        if not shutil.which("unshare") or subprocess.run([*command, "true"]).returncode:
            sys.exit(2)
        environment = os.environ | {"HAS_PRIVATE_NAMESPACE": "1"}
        os.execvpe("unshare", [*command, sys.executable, *sys.argv], environment)


def format_toml_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{k} = {format_toml_value(v)}" for k, v in value.items()) + "}"
    return json.dumps(value)


class Cluster:
    """Uses 17 ports from $PORT_BASE."""

    def __init__(self, directory):
        self.directory = directory
        self.processes, self.worker_tasks, self.workers = {}, [], []
        # By sample ID: (time of the acknowledgement, payload digest).
        self.acknowledgements = {}
        self.clients = self.http_session = None

    async def start_cluster(self, run_settings=None, token_count=32):
        self.token_count = token_count
        self.run_settings = {
            "policy": {"name": "synthetic", "options": {"median_tokens": token_count}},
            "environment": {"name": "synthetic", "options": {"problem_count": 64}},
            "sampling": {"max_tokens": token_count},
            "group_size": 4,
            "min_batch_samples": 64,
            "max_batch_samples": 64,
            "verification.probation_count": 3,
            "verification.max_audit_rate": 0.1,
            "verification.audit_hold_s": 0.05,
        } | (run_settings or {})
        ports = iter(range(int(os.environ["PORT_BASE"]), 65536))
        self.ports = {name: next(ports) for name in [*SERVERS, "gateway"]}
        self.admin_ports = {name: next(ports) for name in SOURCES}
        await self.run_command("init", self.directory / "init", source=None)
        for source in SOURCES:
            self.write_config(source)
        self.start_roles(*SERVERS, "gateway", "verifier")
        self.clients = create_clients(load_config(self.get_config_path("operator")))
        self.http_session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        await self.wait_for_healthy_nodes()
        self.invite = (await self.run_command("invite", "create")).stdout.strip()

    def get_config_path(self, source):
        return self.directory / f"{source}.toml"

    def get_node_directory(self, node_index):
        return self.directory / "data" / f"ledger-{node_index}"

    def write_config(self, source):
        def list_addresses(targets):
            return [f"{HOST}:{self.ports[target]}" for target in targets]

        values = {
            "data_directory": "data",
            "credentials_directory": "init/credentials",
            "ledger.replica_addresses": list_addresses(REPLICAS),
            "ledger.store_addresses": list_addresses(STORES),
            "ledger.marker_directory": f"markers-{source[-1]}",
            "gateway.urls": [f"http://{HOST}:{self.ports['gateway']}"],
            "gateway.port": self.ports["gateway"],
            "verifier.process_count": 1,
            "log.format": "text",
        }
        for role in ("replica", "store", "verifier", "learner", "gateway"):
            values[f"admin.{role}_port"] = self.admin_ports[source]
        values |= {f"run.{key}": value for key, value in self.run_settings.items()}
        lines = [f"{key} = {format_toml_value(value)}\n" for key, value in values.items()]
        self.get_config_path(source).write_text("".join(lines))

    def spawn_process(self, name, command):
        with (self.directory / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [str(part) for part in command],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                cwd=self.directory,
                start_new_session=True,
            )

    def start_roles(self, *names):
        for name in names:
            role, _, index = name.partition("-")
            arguments = ["ledger", role, "--index", index] if name in SERVERS else [role]
            config_path = self.get_config_path(name)
            self.spawn_process(name, [ROLLEX_PATH, *arguments, "--config", config_path])

    def start_trainer(self, **options):
        script_path = Path(__file__).resolve().with_name("trainer.py")
        config_path = self.get_config_path("trainer")
        command = [sys.executable, script_path, config_path, json.dumps(options)]
        self.spawn_process("trainer", command)

    def read_trainer_events(self, kind):
        path = self.directory / "trainer.jsonl"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [json.loads(line) for line in lines if line.startswith(f'{{"kind": "{kind}"')]

    def get_published_version(self):
        return max((e["version"] for e in self.read_trainer_events("published")), default=0)

    def start_workers(self, worker_count, slot_count, **options):
        for _ in range(worker_count):
            self.workers.append(worker := Worker(self, slot_count, **options))
            self.worker_tasks.append(asyncio.create_task(worker.run_connections()))

    def restart_workers(self, worker_count, slot_count, **options):
        """Start the first workers again with their keys, which need no enrollment."""
        for previous in self.workers[:worker_count]:
            worker = Worker(self, slot_count, **options)
            worker.key = previous.key
            self.worker_tasks.append(asyncio.create_task(worker.run_connections()))

    async def stop_workers(self):
        tasks, self.worker_tasks = self.worker_tasks, []
        while pending := [task for task in tasks if task.cancel()]:
            await asyncio.wait(pending, timeout=0.5)

    def signal_processes(self, signal_number, *names):
        """Signal the process groups that `spawn_process` created, by their IDs."""
        for name in names:
            if (process := self.processes.get(name)) and process.returncode is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal_number)

    async def kill_processes(self, *names):
        self.signal_processes(signal.SIGKILL, *names)
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        await wait_until(lambda: all(p.poll() is not None for p in processes), f"exit of {names}")

    async def get_node_statuses(self):
        return await self.clients.ledger.get_node_statuses()

    async def describe_nodes(self):
        return [
            status and (status.role, status.term, status.commit_index, status.waiting_reason)
            for status in await self.get_node_statuses()
        ]

    async def wait_for_healthy_nodes(self, node_indexes=range(3), timeout_s=90.0):
        async def check_nodes():
            statuses = await self.get_node_statuses()
            return all(statuses[i] and not statuses[i].waiting_reason for i in node_indexes)

        await wait_until(check_nodes, f"healthy nodes {list(node_indexes)}", timeout_s)

    async def wait_for_acknowledgements(self, count, timeout_s=90.0):
        target = len(self.acknowledgements) + count
        await wait_until(
            lambda: len(self.acknowledgements) >= target, f"{count} acknowledgements", timeout_s
        )

    async def run_command(self, *arguments, source="operator", is_checked=True, timeout_s=180):
        config_arguments = [] if source is None else ["--config", self.get_config_path(source)]
        command = [str(part) for part in (ROLLEX_PATH, *arguments, *config_arguments)]
        result = await asyncio.to_thread(
            subprocess.run, command, capture_output=True, text=True, cwd=self.directory,
            timeout=timeout_s,
        )  # fmt: skip
        if is_checked and result.returncode:
            raise HarnessError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    async def close_cluster(self):
        await self.kill_processes(*self.processes)
        await self.stop_workers()
        if self.clients is not None:
            await self.clients.close()
            await self.http_session.close()


class Worker:
    """An honest worker of the `synthetic` policy. A sample takes `generation_s`."""

    def __init__(self, cluster, slot_count, generation_s=0.0):
        self.cluster, self.slot_count, self.generation_s = cluster, slot_count, generation_s
        self.policy = SyntheticPolicy(**cluster.run_settings["policy"]["options"])
        self.key = SigningKey.generate()
        self.run_id = self.wait_reason = None
        self.connection_index = 0

    async def run_connections(self):
        url = f"http://{HOST}:{self.cluster.ports['gateway']}{messages.SESSION_PATH}"
        timeout = aiohttp.ClientWSTimeout(ws_close=0.2)
        while True:
            with contextlib.suppress(aiohttp.ClientError, OSError, TimeoutError):
                async with self.cluster.http_session.ws_connect(url, timeout=timeout) as socket:
                    self.socket = socket
                    await self.run_session()
            await asyncio.sleep(0.5)

    async def send_message(self, message):
        await self.socket.send_bytes(encode(message))

    async def receive_message(self):
        frame = await self.socket.receive(timeout=10)
        if frame.type is not aiohttp.WSMsgType.BINARY:
            raise ConnectionError(f"WebSocket frame type is {frame.type}")
        message = messages.decode_gateway_message(frame.data)
        if isinstance(message, messages.Refusal) and message.sample_id is None:
            raise ConnectionError(message.detail)
        return message

    async def run_session(self):
        challenge = await self.receive_message()
        if (run_id := decode(challenge.run.body)["run_id"]) != self.run_id:
            self.run_id, self.session_id = run_id, random.getrandbits(62) + 1
            self.version, self.last_sample_id = None, 0
            self.weights_hashes, self.submissions, self.send_times = {}, {}, {}
        self.connection_index += 1
        hello = messages.Hello(
            bytes(self.key.verify_key), signing.sign_challenge(self.key, run_id, challenge.nonce),
            self.session_id, decode_invite(self.cluster.invite).token, "worker",
            self.policy.compute_fingerprint(), self.slot_count, list(self.submissions), "",
            self.connection_index,
        )  # fmt: skip
        await self.send_message(hello)
        self.download_token = (await self.receive_message()).download_token
        timer_task = asyncio.create_task(self.run_timers())
        try:
            while True:
                await self.handle_message(await self.receive_message())
        finally:
            timer_task.cancel()

    async def handle_message(self, message):
        if isinstance(message, messages.Announcement):
            manifest = decode(message.manifest.body)
            self.version = max(self.version or 0, manifest["version"])
            self.weights_hashes[manifest["version"]] = manifest["weights_hash"]
        elif isinstance(message, messages.Grant):
            self.wait_reason = message.wait_reason
            for lease in message.leases:
                if lease.sample_id > self.last_sample_id:
                    self.last_sample_id = lease.sample_id
                    self.submissions[lease.sample_id] = self.build_submission(lease)
                    self.send_times[lease.sample_id] = time.monotonic() + self.generation_s
        elif isinstance(message, messages.Committed) and message.sample_id in self.submissions:
            await self.send_message(self.submissions[message.sample_id][1])
        elif isinstance(message, messages.Acknowledged) and message.sample_id in self.submissions:
            digest = self.submissions.pop(message.sample_id)[2]
            self.cluster.acknowledgements[message.sample_id] = (time.monotonic(), digest)
        elif isinstance(message, messages.Refusal):
            if message.reason.value == "unknown_session":
                raise ConnectionError(message.detail)
            if message.reason.value not in ("unavailable", "rate_limited", "not_committed"):
                self.submissions.pop(message.sample_id, None)

    def build_submission(self, lease):
        sampling = SamplingParameters(self.cluster.run_settings["sampling"]["max_tokens"])
        request = GenerationRequest(f"problem {lease.problem_index}", lease.seed, sampling)
        plan = self.policy.plan_sample(request, lease.version)
        weights_hash, salt = self.weights_hashes[lease.version], os.urandom(16)
        score = float(plan.is_correct)
        payload = encode_payload(Payload(build_generation(weights_hash, request, plan), score))
        digest = blake3(payload).digest()
        commitment = signing.compute_commitment(
            self.run_id, bytes(self.key.verify_key), lease, weights_hash, digest, salt
        )
        commit = messages.Commit(
            lease.sample_id, lease.task_id, lease.seed, lease.version, weights_hash, commitment,
            signing.sign_commitment(self.key, commitment),
        )  # fmt: skip
        return commit, messages.Reveal(lease.sample_id, salt, payload), digest

    async def run_timers(self):
        last_demand, demand_sent_at = None, 0.0
        with contextlib.suppress(aiohttp.ClientError, OSError):
            while True:
                now = time.monotonic()
                count = max(0, self.slot_count - len(self.submissions))
                demand = messages.Demand(self.version, count, self.last_sample_id)
                if demand != last_demand or now - demand_sent_at > 2:
                    last_demand, demand_sent_at = demand, now
                    await self.send_message(demand)
                for sample_id, submission in list(self.submissions.items()):
                    if now >= self.send_times[sample_id]:
                        self.send_times[sample_id] = now + 3
                        await self.send_message(submission[0])
                await asyncio.sleep(0.03)


def run_scenario(scenario):
    """Run `scenario(cluster)`. Exit with 1 if it returns True, 0 if False, and 2 if it raises."""

    async def run_in_directory(directory):
        task = asyncio.current_task()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        cluster = Cluster(directory)
        cluster.exit_stack = contextlib.ExitStack()
        try:
            return await scenario(cluster)
        finally:
            await cluster.close_cluster()
            cluster.exit_stack.close()

    directory = Path(tempfile.mkdtemp(prefix="rollex-storage-"))
    try:
        exit_code = int(bool(asyncio.run(run_in_directory(directory))))
        print("BUG SHOWN" if exit_code else "bug not shown")
    except BaseException:
        traceback.print_exc()
        exit_code = 2
    finally:
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            Path(log_directory).mkdir(parents=True, exist_ok=True)
            for path in directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(directory, ignore_errors=True)
    sys.exit(exit_code)
