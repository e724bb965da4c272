"""`rollex up`: a local cluster with its learner, workers and dashboard, run to a target version."""

import asyncio
import contextlib
import logging
import os
import sys
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from rollex.cluster.clients import ADMIN_TIMEOUT_S
from rollex.cluster.config.schema import CONFIG_FILE_NAME, LOOPBACK_HOST, read_config_text
from rollex.cluster.config.writer import write_config_file
from rollex.cluster.exit_codes import ExitCode
from rollex.cluster.files import has_entry
from rollex.cluster.local.processes import PROCESSES_DIRECTORY_NAME, LocalCluster, is_new_directory
from rollex.cluster.local.progress import ProgressDisplay
from rollex.cluster.monitoring import load_admin_token
from rollex.learner.builtin.options import LearnerOptions
from rollex.protocol.errors import ConfigError, UnavailableError
from rollex.protocol.merging import merge_statuses
from rollex.protocol.queries import ListBans, Status
from rollex.protocol.records import Ban
from rollex.subprocesses import count_usable_cores

POLL_INTERVAL_S = 0.5
_POLL_TIMEOUT_S = 2.0
# Keeps glibc from returning NumPy's temporaries to the kernel, which cost 5 s of the demo's CPU.
_LEARNER_ENVIRONMENT = {"MALLOC_MMAP_THRESHOLD_": str(2**25), "MALLOC_TRIM_THRESHOLD_": str(2**26)}
# The built-in model needs far fewer tokens with these: journal/advantage-baseline.md.
_BUILT_IN_LEARNER_RUN = {"run.group_size": 2, "run.baseline": "problem_set"}
_CHEAT_COMMAND = (sys.executable, "-P", "-m", "rollex.bench.cheats")

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class LocalRunOptions:
    directory: Path
    overrides: Mapping[str, Any]
    # Versions to publish beyond those in the directory. None: until a signal.
    step_count: int | None
    worker_count: int
    cheats: Sequence[str]
    has_learner: bool
    cell_count: int | None = None
    trainer_command: Sequence[str] = ()
    has_mixed_backends: bool = False


class LocalRun:
    """`status` is the last one read, which remains available after a signal cancels `run`."""

    def __init__(self, options: LocalRunOptions, display: ProgressDisplay) -> None:
        self.status: Status | None = None
        self._options = options
        self._display = display
        self._reported_ban_counts: Counter[int] = Counter()

    async def run(self) -> None:
        """Flags that a process refuses are not saved, so they cannot block the next resume."""
        path = self._options.directory / CONFIG_FILE_NAME
        previous_text = read_config_text(path) if has_entry(path) else None
        try:
            await self._run_cluster()
        except ConfigError:
            if previous_text is not None and previous_text != read_config_text(path):
                write_config_file(path, previous_text, {})
            raise

    async def _run_cluster(self) -> None:
        options = self._options
        cluster = LocalCluster(
            options.directory,
            cell_count=options.cell_count,
            overrides=_add_learner_defaults(options),
            is_restarted=True,
        )
        cluster.add_role("dashboard", ["dashboard"])
        async with cluster:
            self.status = await _fetch_status(cluster, ADMIN_TIMEOUT_S)
            # Earlier runs have shown these bans.
            while await self._fetch_new_bans(cluster, ADMIN_TIMEOUT_S):
                pass
            first_version = self.status.version or 0
            learner_options = cluster.config.learner
            if options.step_count is not None:
                learner_options = LearnerOptions(steps=options.step_count)
            last_version = learner_options.compute_last_version(first_version)
            if options.has_learner:
                # An absolute target, so that a restarted learner does not count from the start.
                values = {"learner.steps": None, "learner.until_version": last_version}
                cluster.add_role("learner", ["learner"], values, _LEARNER_ENVIRONMENT)
                cluster.start_process("learner")
            if options.trainer_command:
                _start_trainer(cluster, options.trainer_command)
            invite = await cluster.create_invite()
            self._start_workers(cluster, invite)
            self._display.show_links(cluster.directory, _build_dashboard_url(cluster), invite)
            with self._display.track_steps(first_version, last_version):
                await self._watch_cluster(cluster, last_version)

    def _start_workers(self, cluster: LocalCluster, invite: str) -> None:
        names = [f"worker-{index}" for index in range(self._options.worker_count)]
        for index, name in enumerate(names):
            is_mixed = self._options.has_mixed_backends and index > 0
            flags = [f"--name={name}", "--cores=1", f"--device={'cpu' if is_mixed else 'auto'}"]
            worker = cluster.add_worker(name, invite, flags)
            if is_mixed:
                worker.environment = {**worker.environment, **_select_instruction_set(index)}
        for index, kind in enumerate(self._options.cheats):
            name = f"cheat-{index}-{kind}"
            cluster.add_worker(
                name, invite, [f"--name={name}", "--cores=1"], [*_CHEAT_COMMAND, kind]
            )
            names.append(name)
        for name in names:
            cluster.start_process(name)

    async def _watch_cluster(self, cluster: LocalCluster, last_version: int | None) -> None:
        learner, trainer = map(cluster.processes.get, ("learner", "trainer"))
        while True:
            cluster.check_processes()
            # The supervisor does not restart a process with this code.
            process = learner or trainer
            if process is not None and process.exit_code == ExitCode.REFUSED:
                _logger.warning(
                    "the run has ended or another learner has taken over (see %s); "
                    "this one stays stopped until `rollex up` is restarted",
                    process.log_path,
                )
                learner = trainer = None
            # Read before the poll, so that the final status includes the learner's last version.
            has_learner_finished = any(
                each is not None and each.exit_code == ExitCode.SUCCESS
                for each in (learner, trainer)
            )
            with contextlib.suppress(UnavailableError):
                version = (await self._poll_ledger(cluster)).version
                has_reached_target = (
                    version is not None and last_version is not None and version >= last_version
                )
                if has_learner_finished or (learner is None and has_reached_target):
                    return
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _poll_ledger(self, cluster: LocalCluster) -> Status:
        self.status = await _fetch_status(cluster, _POLL_TIMEOUT_S)
        for ban in await self._fetch_new_bans(cluster, _POLL_TIMEOUT_S):
            self._display.show_ban(ban)
        self._display.show_status(self.status)
        return self.status

    async def _fetch_new_bans(self, cluster: LocalCluster, timeout_s: float) -> list[Ban]:
        counts = self._reported_ban_counts
        pages = {
            index: await cell.ledger.query(ListBans(counts[index]), timeout_s=timeout_s)
            for index, cell in cluster.get_active_cells().items()
        }
        counts.update({index: len(page) for index, page in pages.items()})
        return [ban for page in pages.values() for ban in page]


def _start_trainer(cluster: LocalCluster, command: Sequence[str]) -> None:
    # Workers and verifiers need the other cores.
    thread_count = os.environ.get("OMP_NUM_THREADS", str(max(1, count_usable_cores() * 3 // 4)))
    environment = {"ROLLEX_CONFIG": str(cluster.config_path), "OMP_NUM_THREADS": thread_count}
    # On shared cores, PyTorch's threads would spin at each barrier for one that is not running.
    environment["OMP_WAIT_POLICY"] = os.environ.get("OMP_WAIT_POLICY", "passive")
    trainer = cluster.add_process("trainer", command, _LEARNER_ENVIRONMENT | environment)
    trainer.marker_directory = cluster.directory / PROCESSES_DIRECTORY_NAME
    cluster.start_process("trainer")


def _select_instruction_set(worker_index: int) -> dict[str, str]:
    """Return a worker's environment variables. Later workers get slower instruction sets."""
    from rollex.policies.int8.cpu import list_instruction_sets
    from rollex.policies.int8.cpu.devices import INSTRUCTION_SET_VARIABLE

    names = list_instruction_sets()
    return {INSTRUCTION_SET_VARIABLE: names[worker_index % len(names)]}


def _add_learner_defaults(options: LocalRunOptions) -> Mapping[str, Any]:
    is_new = is_new_directory(options.directory / CONFIG_FILE_NAME)
    is_overridden = not options.overrides.keys().isdisjoint(["run", *_BUILT_IN_LEARNER_RUN])
    if is_new and options.has_learner and not is_overridden:
        return {**_BUILT_IN_LEARNER_RUN, **options.overrides}
    return options.overrides


async def _fetch_status(cluster: LocalCluster, timeout_s: float) -> Status:
    return merge_statuses(await cluster.fetch_cell_statuses(timeout_s))


def summarize_status(status: Status) -> dict[str, object]:
    """Return the result of `rollex up`. Its counts cover the directory's whole history."""
    return {
        "version": status.version,
        "initial_accuracy": status.initial_metrics.get("accuracy"),
        "final_accuracy": status.latest_metrics.get("accuracy"),
        "consumed_count": status.sample_counts["consumed"],
        "max_observed_lag": status.totals.max_observed_lag,
        "banned_worker_count": status.banned_worker_count,
    }


def _build_dashboard_url(cluster: LocalCluster) -> str:
    config = cluster.config
    scheme = "https" if config.tls else "http"
    return f"{scheme}://{LOOPBACK_HOST}:{config.dashboard.port}/#token={load_admin_token(config)}"
