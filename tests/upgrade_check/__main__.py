"""Upgrades a loaded cluster of an earlier release to this checkout. See README.md."""

import argparse
import asyncio
import re
import shutil
import signal
import sys
import time
import traceback
from collections import Counter
from pathlib import Path

from rollex import compute_digest
from rollex.cluster.clients import open_clients
from rollex.cluster.config.schema import load_config
from rollex.ledger.client.samples import read_retained_payloads, read_samples
from rollex.protocol.cells import get_sample_cell_index, get_worker_cell_index
from tests.upgrade_check.deployment import TRAINER_HOST, Deployment, ScenarioError, wait_until
from tests.upgrade_check.trainer import CHECKPOINT_INTERVAL, build_weights

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
NEW_ROLLEX = Path(sys.executable).with_name("rollex")
SETTINGS = {
    "run.policy": {"name": "synthetic", "options": {"median_tokens": 40}},
    "run.environment": {"name": "synthetic"},
    "run.sampling.max_tokens": 64,
    "run.group_size": 4,
    "run.min_batch_samples": 96,
    "run.max_batch_samples": 96,
    "run.retention.keep_checkpoint_every_versions": CHECKPOINT_INTERVAL,
    "run.retention.kept_checkpoint_count": 100,
}
RECORDING_WORKERS = ("recording-0", "recording-1", "recording-2")
OLD_WORKERS = (*RECORDING_WORKERS, "unmodified")
FORGERS = ("fake-score", "forge-tokens")
SCENARIOS = ("killed", "live", "missing-node")
BACKUP_PATHS = ("backup.tar", "backup-directory")
MACHINE_FIELDS = ("worker_id", "public_key", "name", "account", "is_banned")
PAYLOAD_FIELDS = (
    *("claimed_score", "finish_reason", "completion", "token_ids", "log_probabilities"),
    *("observation_starts", "observation_token_counts"),
)
# Samples of an honest worker reach no other state once they are acknowledged.
LIVE_STATES = ("ACKNOWLEDGED", "VERIFIED", "CLAIMED")
HONEST_STATES = (*LIVE_STATES, "CONSUMED", "EXPIRED")


def log_message(text):
    print(f"[{time.strftime('%H:%M:%S')}] {text}", flush=True)


def omit_fields(rows, names):
    return [{key: value for key, value in row.items() if key not in names} for row in rows]


def find_difference(expected, actual, path="value"):
    """Describe the first difference, or return None. `actual` may have additional dict keys."""
    if isinstance(expected, dict) and isinstance(actual, dict):
        pairs = [(key, value, actual.get(key, "<absent>")) for key, value in expected.items()]
    elif isinstance(expected, list) and isinstance(actual, list):
        if len(expected) != len(actual):
            return f"{path} has {len(actual)} items, not {len(expected)}: {str(actual)[:300]}"
        pairs = zip(range(len(expected)), expected, actual, strict=True)
    else:
        return None if expected == actual else f"{path} is {actual!r}, not {expected!r}"
    differences = (find_difference(left, right, f"{path}[{key!r}]") for key, left, right in pairs)
    return next(filter(None, differences), None)


async def fetch_samples(config_path, sample_ids):
    """Return by ID the state, the recorded digest and the digest of the stored payload."""
    results = {}
    async with open_clients(load_config(config_path)) as clients:
        for index, cell in enumerate(clients.cells):
            own_ids = sorted(i for i in sample_ids if get_sample_cell_index(i) == index)
            samples = list(filter(None, await read_samples(cell.ledger, cell.blobs, own_ids)))
            samples = [sample for sample in samples if sample.payload_digest]
            payloads = await read_retained_payloads(cell.ledger, cell.blobs, samples)
            for sample, payload in zip(samples, payloads, strict=True):
                digests = sample.payload_digest.hex(), payload and compute_digest(payload).hex()
                results[sample.sample_id] = (sample.state.name, *digests)
    return results


class UpgradeCheck:
    def __init__(self, deployment):
        self.deployment = deployment
        output = deployment.run_program([deployment.rollex, "--version"]).stdout
        # Such a release has no credentials for voters, and its workers must be upgraded.
        self.is_before_0_7 = bool(re.search(r"\b0\.[0-6]\.\d", output))
        self.failures = []
        # The trainers whose events make up the current run's history, oldest first.
        self.trainer_names = []
        self.outdated_workers = [*OLD_WORKERS] * self.is_before_0_7
        self.abandoned_ids = set()

    def check_equal(self, description, expected, actual):
        difference = find_difference(expected, actual)
        log_message(f"FAILED {description}: {difference}" if difference else f"ok {description}")
        if difference:
            self.failures.append(description)

    def start_trainer(self, name):
        deployment = self.deployment
        arguments = [deployment.get_host_directory(TRAINER_HOST), f"{name}.jsonl"]
        deployment.spawn_process(
            name, [deployment.python, SCRIPT_DIRECTORY / "trainer.py", *arguments]
        )
        self.trainer_names.append(name)

    def start_worker(self, name, invite):
        deployment = self.deployment
        flags = [f"--invite={invite}", f"--data-dir={name}", f"--name={name}", "--cores=1"]
        if name in RECORDING_WORKERS:
            command = [deployment.python, SCRIPT_DIRECTORY / "recording_worker.py", name, invite]
        elif name in FORGERS:
            command = [deployment.python, "-m", "rollex.bench.cheats", name, *flags]
        else:
            command = [deployment.rollex, "worker", *flags, "--no-peers", "--dedicated"]
            command.append("--batch-size=1")
        deployment.spawn_process(name, command)

    def read_version(self):
        name = self.trainer_names[-1]
        if (exit_code := self.deployment.processes[name].poll()) is not None:
            raise ScenarioError(f"{name} exited with {exit_code}")
        return max(
            (e["version"] for e in self.deployment.read_events(name, "published")), default=0
        )

    def wait_for_version(self, version):
        wait_until(lambda: self.read_version() >= version, f"version {version}")

    def read_batches(self, name):
        batches = self.deployment.read_events(name, "batch")
        return [[batch["step"], batch["samples"]] for batch in batches]

    def read_chains(self):
        events = (self.deployment.read_events(name, "computed") for name in self.trainer_names)
        return {0: "00" * 32} | {e["version"]: e["chain"] for each in events for e in each}

    def read_worker_events(self, kind):
        events = (self.deployment.read_events(name, kind) for name in RECORDING_WORKERS)
        return {event["sample_id"]: event for each in events for event in each}

    def read_worker_ids(self):
        """A moved machine's later ID replaces its earlier one."""
        machines = self.deployment.read_json("account", "machines")
        return {machine["name"]: machine["worker_id"] for machine in machines}

    def read_listings(self):
        read_json = self.deployment.read_json
        status, machines = read_json("status"), read_json("account", "machines")
        credit_fields = ("consumed_count", "consumed_token_count")
        return {
            # The order of bans in different cells depends on each cell's downtime.
            "bans": sorted(read_json("ban", "list"), key=lambda ban: ban["worker_id"]),
            "invites": read_json("invite", "list"),
            "accounts": omit_fields(read_json("account", "list"), credit_fields),
            "machines": [{key: machine[key] for key in MACHINE_FIELDS} for machine in machines],
            "task": [status["task"], status["pending_changes"]],
        }

    def populate_old_release(self):
        deployment = self.deployment
        deployment.initialize_fleet(SETTINGS)
        deployment.start_ledger_nodes()
        deployment.start_gateways_and_verifiers()
        self.start_trainer("trainer-old")
        wait_until(lambda: deployment.read_events("trainer-old", "session"), "version 0")
        accounts_path = deployment.directory / "accounts.csv"
        accounts_path.write_text("account,machines,reputation\nlab,3,300\nunused,2,12\n")
        output = deployment.run_command("account", "import", accounts_path).stdout
        lab_invite = output.splitlines()[1].split(",")[3]
        self.invite = deployment.create_invite("--max-uses=20", "--label=open")
        deployment.run_command("invite", "revoke", deployment.create_invite("--label=revoked"))
        # The first account is placed in cell 0.
        self.start_worker(RECORDING_WORKERS[0], lab_invite)
        wait_until(self.read_worker_ids, "the first enrollment")
        other_names = [*OLD_WORKERS[1:], *FORGERS, "banned"]
        for name in other_names:
            self.start_worker(name, self.invite)
        wait_until(lambda: len(self.read_worker_ids()) > len(other_names), "every enrollment")
        wait_until(lambda: len(deployment.read_json("ban", "list")) == 2, "both forgers' bans")
        banned_id = self.read_worker_ids()["banned"]
        deployment.run_command("ban", "add", banned_id, "--reason=first")
        deployment.run_command("ban", "remove", banned_id)
        deployment.run_command("ban", "add", banned_id, "--reason=second")
        deployment.run_command("ban", "add", "--account=unused", "--reason=third")
        deployment.run_command("run", "change", "temperature=0.9")
        deployment.run_command("run", "change", "max_tokens=48", "--from-version=100000")
        self.backup_versions = {}
        (deployment.directory / BACKUP_PATHS[1]).mkdir()
        self.create_backup(BACKUP_PATHS[1])
        if deployment.cell_count > 1:
            deployment.run_command("account", "move", "--to=1", "lab")
        deployment.run_program(
            [deployment.python, SCRIPT_DIRECTORY / "pad_logs.py", deployment.fleet_directory]
        )
        node_directories = list(
            map(deployment.get_node_directory, range(3 * deployment.cell_count))
        )
        wait_until(
            lambda: all(any(path.glob("replica/**/snapshot*")) for path in node_directories),
            "a snapshot on every node",
        )
        self.wait_for_version(2 * CHECKPOINT_INTERVAL)
        self.listings, self.worker_ids = self.read_listings(), self.read_worker_ids()
        for path in BACKUP_PATHS:
            self.create_backup(path)
        self.exported_step_count = self.read_version()
        self.old_rows = deployment.export_rows(f"--until-step={self.exported_step_count}")
        self.old_run_id = self.old_rows[0]["run_id"]

    def create_backup(self, path):
        minimum_version, host = self.read_version(), self.deployment.ledger_hosts[0]
        output = self.deployment.run_command("backup", "create", path, host=host).stdout
        self.backup_versions[path] = int(re.search(r"version (\d+)", output)[1])
        if self.backup_versions[path] < minimum_version:
            raise ScenarioError(f"{path} lacks version {minimum_version}: {output}")

    def kill_during_step(self):
        """Leave steps to replay, a partly sealed step, unverified samples and open leases."""
        deployment, name = self.deployment, self.trainer_names[-1]
        first_step = self.read_version() + 1
        step = first_step + (2 - first_step) % CHECKPOINT_INTERVAL
        wait_until(lambda: self.read_batches(name)[-1][0] >= step, f"step {step}", interval_s=0.02)
        deployment.signal_processes([name, *deployment.list_process_names("ver")], signal.SIGSTOP)
        count, deadline = len(self.read_worker_events("acknowledged")), time.monotonic() + 2
        while len(self.read_worker_events("acknowledged")) == count and time.monotonic() < deadline:
            time.sleep(0.02)
        self.killed_version = self.read_version()
        deployment.kill_servers()
        time.sleep(2)

    def check_refusal(self, node_index):
        """This checkout must refuse the node, which is stopped, and change none of its files."""
        deployment = self.deployment
        host, digests = deployment.ledger_hosts[node_index], deployment.hash_node_files(node_index)
        flags = ["--config", deployment.get_host_directory(host), f"--set=listen_host={host}"]
        for part in ([], ["replica"], ["store"]):
            result = deployment.run_program([NEW_ROLLEX, "ledger", *part, *flags], is_checked=False)
            outcome = [result.returncode, "rollex ledger prepare-upgrade" in result.stderr]
            self.check_equal(f"refusal by {' '.join(['ledger', *part])}", [2, True], outcome)
        self.check_equal("refused files", digests, deployment.hash_node_files(node_index))

    def prepare_upgrade(self, *flags):
        host = self.deployment.ledger_hosts[0]
        result = self.deployment.run_command("ledger", "prepare-upgrade", *flags, host=host)
        log_message(result.stdout.strip())

    def prepare_killed_cluster(self, barrier_rollex):
        deployment = self.deployment
        self.kill_during_step()
        self.check_refusal(len(deployment.ledger_hosts) - 1)
        deployment.rollex = barrier_rollex
        deployment.start_ledger_nodes()
        self.prepare_upgrade()
        deployment.kill_servers()

    def prepare_live_cluster(self, barrier_rollex, missing_indexes):
        """Only the ledger nodes change their release, one at a time, and training goes on."""
        deployment = self.deployment
        deployment.rollex = barrier_rollex
        for node_index in range(len(deployment.ledger_hosts)):
            deployment.restart_ledger_node(node_index)
        self.prepare_upgrade()
        self.prepare_upgrade("--cancel")
        self.wait_for_version(self.read_version() + 2)
        deployment.kill_processes(*(f"ledger-{index}" for index in missing_indexes))
        self.wait_for_version(self.read_version() + 1)
        self.prepare_upgrade(*["--allow-missing-node"] * bool(missing_indexes))
        deployment.signal_processes(["trainer-old"], signal.SIGSTOP)
        self.killed_version = self.read_version()
        deployment.kill_servers()
        for node_index in missing_indexes:
            self.check_refusal(node_index)
            shutil.rmtree(deployment.get_node_directory(node_index) / "replica")

    def upgrade_workers(self):
        """Each outdated worker must exit and say what to install. It then restarts upgraded."""
        deployment = self.deployment
        while self.outdated_workers:
            name = self.outdated_workers.pop(0)
            process = deployment.processes[name]
            wait_until(lambda process=process: process.poll() is not None, f"the exit of {name}")
            if name not in RECORDING_WORKERS:
                last_line = (deployment.directory / f"{name}.log").read_text().splitlines()[-1]
                log_message(f"{name} exited with {process.returncode}: {last_line}")
                outcome = ["install" in last_line.lower(), "0.7" in last_line]
                self.check_equal("the worker is told what to install", [True, True], outcome)
            self.start_worker(name, self.invite)

    def check_samples(self):
        acknowledgements = self.read_worker_events("acknowledged")
        found = asyncio.run(fetch_samples(self.deployment.fleet_directory, acknowledgements))
        wrong = {}
        for sample_id, event in acknowledgements.items():
            state, digest, payload_digest = found.get(sample_id, (None, None, None))
            has_payload = state == "EXPIRED" or payload_digest == digest
            if state not in HONEST_STATES or digest != event["digest"] or not has_payload:
                wrong[sample_id] = found.get(sample_id)
        counts = dict(Counter(state for state, *_ in found.values()))
        self.check_equal(f"acknowledged samples {counts}", [], list(wrong.items()))
        return {sample_id for sample_id, (state, *_) in found.items() if state in LIVE_STATES}

    def check_weights(self, versions):
        chains, path = self.read_chains(), self.deployment.directory / "weights.safetensors"
        for version in versions:
            path.unlink(missing_ok=True)
            self.deployment.run_command("weights", "export", path, f"--version={version}")
            is_equal = path.read_bytes() == build_weights(bytes.fromhex(chains[version]))
            self.check_equal(f"weights of version {version}", True, is_equal)

    def check_ban_evidence(self):
        for name in FORGERS:
            worker_id = self.worker_ids[name]
            result = self.deployment.run_command("ban", "verify", worker_id, is_checked=False)
            outcome = result.returncode and result.stdout + result.stderr
            self.check_equal(f"ban verify of {name}", 0, outcome)

    def check_credit(self, rows):
        """Requires that no trainer runs. `rows` is a complete export."""
        accounts = self.deployment.read_json("account", "list")
        actual = {a["name"]: [a["consumed_count"], a["consumed_token_count"]] for a in accounts}
        expected = {name: [0, 0] for name in actual}
        for row in rows:
            expected[row["account"]][0] += 1
            expected[row["account"]][1] += row["token_count"]
        self.check_equal("credit", expected, actual)

    def check_consumed_samples(self, rows, batches, version):
        """Compare the exported `rows` of the steps before `version` with the trainer's record."""
        expected = sorted(
            [*s[:4], step] for step, batch in batches if step < version for s in batch
        )
        keys = ("sample_id", "worker_id", "payload_digest", "reward", "step")
        actual = sorted([row[key] for key in keys] for row in rows if row["step"] < version)
        self.check_equal(f"{len(expected)} consumed samples", expected, actual)
        self.check_equal("no sample consumed twice", len(expected), len({s[0] for s in expected}))

    def resume_training(self, name, version, sealed_batches):
        """Train beyond the lag window, and return the batches of the whole run."""
        deployment, chains = self.deployment, self.read_chains()
        checkpoint_version = version - version % CHECKPOINT_INTERVAL
        self.start_trainer(name)
        self.wait_for_version(version + 6)
        session = {"version": checkpoint_version, "chain": chains[checkpoint_version]}
        sessions = deployment.read_events(name, "session")
        self.check_equal("checkpoint", [session | {"is_intact": True}], sessions)
        replayed = [batch for batch in sealed_batches if batch[0] >= checkpoint_version]
        actual = self.read_batches(name)[: len(replayed)]
        self.check_equal(f"{len(replayed)} replayed batches", replayed, actual)

        def has_every_worker():
            self.read_version()
            batches = (batch for step, batch in self.read_batches(name) if step > version + 5)
            trained_ids = {sample[1] for batch in batches for sample in batch}
            return trained_ids >= {self.worker_ids[worker] for worker in OLD_WORKERS}

        wait_until(has_every_worker, "a new trained sample of each earlier worker")
        exit_codes = [deployment.processes[worker].poll() for worker in OLD_WORKERS]
        self.check_equal("earlier workers are trained on", [None] * len(OLD_WORKERS), exit_codes)
        return [batch for batch in sealed_batches if batch[0] < checkpoint_version]

    def check_restart(self, trainer_name, batches):
        """Open the killed servers' directories. `batches` are all that were sealed in them."""
        deployment = self.deployment
        answered_ids = self.read_worker_events("acknowledged") | self.read_worker_events("refused")
        outbox_ids = self.read_worker_events("finished").keys() - answered_ids.keys()
        if self.outdated_workers:
            # The upgrade ends every lease, so these samples are never acknowledged.
            self.abandoned_ids = outbox_ids
        outbox_ids = outbox_ids - self.abandoned_ids
        deployment.start_ledger_nodes()
        status = deployment.read_json("status")
        version = status["version"]
        self.check_equal("run ID", self.old_run_id, status["run_id"])
        # A publication may have committed without a reply.
        self.check_equal(f"version {version}", True, version - self.killed_version in (0, 1))
        live_ids = self.check_samples()
        self.check_equal("listings", self.listings, self.read_listings())
        rows = deployment.export_rows()
        old_rows = [row for row in rows if row["step"] < self.exported_step_count]
        self.check_equal(f"{len(self.old_rows)} rows exported before", self.old_rows, old_rows)
        self.check_consumed_samples(rows, batches, version)
        self.check_credit(rows)
        kept_version = (self.exported_step_count // CHECKPOINT_INTERVAL - 1) * CHECKPOINT_INTERVAL
        self.check_weights([version, kept_version])
        self.check_ban_evidence()

        deployment.start_gateways_and_verifiers()
        self.upgrade_workers()
        earlier_batches = self.resume_training(trainer_name, version, batches)
        batches = earlier_batches + self.read_batches(trainer_name)
        trained_ids = {sample[0] for _, batch in batches for sample in batch}
        counts = len(live_ids & trained_ids), len(live_ids)
        log_message("{} of {} samples that were live at the kill are trained on".format(*counts))
        self.check_equal("live samples are trained on", bool(live_ids), bool(counts[0]))
        refusals = self.read_worker_events("refused")
        answered_ids = self.read_worker_events("acknowledged") | refusals
        unanswered_ids = sorted(outbox_ids - answered_ids.keys())
        self.check_equal(f"{len(outbox_ids)} samples in outboxes", [], unanswered_ids)
        reasons = {event["reason"] for event in refusals.values()}
        self.check_equal("final refusals", set(), reasons - {"stale", "duplicate"})
        self.check_samples()
        self.check_equal("listings after training", self.listings, self.read_listings())
        return earlier_batches

    def check_upgrade(self):
        deployment = self.deployment
        batches = self.check_restart("trainer-upgraded", self.read_batches("trainer-old"))
        self.start_worker("upgraded", self.invite)
        worker_id = wait_until(lambda: self.read_worker_ids().get("upgraded"), "an enrollment")
        wait_until(
            lambda: any(s[1] == worker_id for s in self.read_batches("trainer-upgraded")[-1][1]),
            f"a trained sample of the new worker in cell {get_worker_cell_index(worker_id)}",
        )
        deployment.kill_processes("upgraded")
        backup_listings, self.listings = self.listings, self.read_listings()
        self.check_equal("bans with a new worker", backup_listings["bans"], self.listings["bans"])
        log_message("restarting on the migrated snapshot and the entries after it")
        self.kill_during_step()
        self.check_restart("trainer-restarted", batches + self.read_batches("trainer-upgraded"))
        self.check_nodes()
        self.listings = backup_listings

    def check_nodes(self):
        roles = Counter(
            node and node["role"] for node in self.deployment.read_json("status")["nodes"]
        )
        cell_count = self.deployment.cell_count
        self.check_equal("node roles", {"leader": cell_count, "follower": 2 * cell_count}, roles)

    def check_restore(self, path):
        deployment, version = self.deployment, self.backup_versions[path]
        log_message(f"restoring {path}")
        deployment.restore_backup(path)
        self.trainer_names = ["trainer-old"]
        deployment.start_ledger_nodes()
        self.check_equal(f"version {version}", version, deployment.read_json("status")["version"])
        deployment.run_command("invite", "resume", "--all")
        self.check_equal("listings", self.listings, self.read_listings())
        rows, batches = deployment.export_rows(), self.read_batches("trainer-old")
        step_count = min(version, self.exported_step_count)
        old_rows = [row for row in self.old_rows if row["step"] < step_count]
        self.check_equal(
            f"{len(old_rows)} rows exported before",
            omit_fields(old_rows, ("run_id", *PAYLOAD_FIELDS)),
            [row for row in rows if row["step"] < step_count],
        )
        self.check_consumed_samples(rows, batches, version)
        self.check_credit(rows)
        self.check_weights([version])
        self.check_ban_evidence()
        deployment.start_gateways_and_verifiers()
        consumed_ids = {row["sample_id"] for row in rows}
        sealed_batches = [batch for batch in batches if batch[1][0][0] in consumed_ids]
        self.resume_training(f"trainer-{path}", version, sealed_batches)
        self.check_equal("listings after training", self.listings, self.read_listings())
        self.check_nodes()

    def check_observed_versions(self):
        for name in RECORDING_WORKERS:
            versions_by_run = {}
            for event in self.deployment.read_events(name, "manifest"):
                versions_by_run.setdefault(event["run_id"], []).append(event["version"])
            runs = list(versions_by_run.values())
            self.check_equal(f"versions seen by {name}", list(map(sorted, runs)), runs)


def check_cluster(arguments, cell_count):
    """Return the exit code."""
    error_exit_code, barrier_rollex = 2, arguments.barrier_rollex.absolute()
    try:
        with Deployment(
            arguments.old_rollex.absolute(), cell_count, arguments.keep_directory
        ) as deployment:
            check = UpgradeCheck(deployment)
            log_message(f"running the earlier release with --cells={cell_count}")
            check.populate_old_release()
            error_exit_code = 1
            if arguments.scenario == "killed":
                check.prepare_killed_cluster(barrier_rollex)
            else:
                missing_indexes = range(1, 3 * cell_count, 3)
                has_missing_nodes = arguments.scenario == "missing-node"
                check.prepare_live_cluster(barrier_rollex, [*missing_indexes] * has_missing_nodes)
            log_message(f"upgrading at version {check.killed_version}")
            deployment.rollex = NEW_ROLLEX
            if check.is_before_0_7:
                deployment.run_command("credentials", "rotate")
            check.check_upgrade()
            for path in BACKUP_PATHS if arguments.scenario == "killed" else ():
                check.check_restore(path)
            check.check_observed_versions()
            if check.failures:
                raise ScenarioError(f"failed checks: {check.failures}")
    except Exception:
        traceback.print_exc()
        return error_exit_code
    return 0


def run_checks():
    parser = argparse.ArgumentParser(prog="python -m tests.upgrade_check", description=__doc__)
    parser.add_argument("old_rollex", type=Path, help="the `rollex` program of 0.5.0 to 0.7.0")
    parser.add_argument("barrier_rollex", type=Path, help="that of its barrier release")
    parser.add_argument("--cells", type=int, choices=(1, 2), help="default: 1, and then 2")
    parser.add_argument("--scenario", choices=SCENARIOS, default=SCENARIOS[0])
    parser.add_argument("--keep-directory", action="store_true", help="keep the data and logs")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    for cell_count in [arguments.cells] if arguments.cells else [1, 2]:
        if exit_code := check_cluster(arguments, cell_count):
            print("FAILED" if exit_code == 1 else "SETUP FAILED")
            sys.exit(exit_code)
    print("PASSED")


if __name__ == "__main__":
    run_checks()
