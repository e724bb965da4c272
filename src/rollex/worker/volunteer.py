"""`rollex worker`: the worker loop with real processes, network and disk, signals and a display."""

import asyncio
import contextlib
import gc
import logging
import math
import time
from collections.abc import Awaitable, Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from msgspec.structs import asdict, replace
from nacl.signing import SigningKey
from rich.console import Console

from rollex.execution.generation import EngineFaultError, ProcessGenerationRunner
from rollex.execution.interface import Failure, GenerationRunner
from rollex.plugins import PluginError, PolicyUnavailableError
from rollex.protocol.errors import ConfigError, UnavailableError
from rollex.protocol.invites import InviteCode
from rollex.protocol.manifests import Weights
from rollex.protocol.records import RunDescription
from rollex.runtime import run_event_loop, run_with_restarts
from rollex.transport.backoff import Backoff
from rollex.transport.proxies import describe_route, has_proxy
from rollex.weights.cache.storage import DiskStorage
from rollex.weights.swarm.download_meter import DownloadMeter
from rollex.weights.swarm.network import PeerNetwork
from rollex.weights.swarm.transport import HttpTransport
from rollex.worker.consent import ask_for_consent, is_interactive
from rollex.worker.control import publish_status, record_exit_error
from rollex.worker.core import RunChangedError, Worker
from rollex.worker.directory import DirectoryDisk
from rollex.worker.display import configure_logging, show_status
from rollex.worker.files import lock_data_directory
from rollex.worker.host import (
    MEASUREMENT_INTERVAL_S,
    PausePolicy,
    lower_priority,
    measure_memory_bytes,
)
from rollex.worker.identity import IDENTITY_FILE_NAME, open_identity, resolve_invite
from rollex.worker.link import WebSocketLink
from rollex.worker.options import WorkerOptions
from rollex.worker.quota import MAX_UNSAVED_BYTES, MonthlyQuota
from rollex.worker.settings import (
    IN_PLACE_SETTINGS,
    Settings,
    format_flags,
    read_stored_settings,
    resolve_settings,
    save_flags,
)
from rollex.worker.signals import handle_signals
from rollex.worker.slots import count_slots
from rollex.worker.status import StatusTracker, describe_engine
from rollex.worker.supervisor import SETTINGS_FILE_NAME, STOP_FILE_NAME
from rollex.worker.trust import OperatorTrust
from rollex.worker.weights import FollowerOptions, WeightFollower

# The outbox gets this share of the disk cap, up to its default size.
OUTBOX_DISK_SHARE = 0.05
# Leases reserve space in the outbox, so a machine with many slots needs more than the default size.
MIN_OUTBOX_DISK_SHARE = 0.02
PAUSE_POLL_INTERVAL_S = 0.5
# Gateways that disagree on the run cause one restart after another, and each loads the policy.
MIN_RESTART_DELAY_S = 1.0
MAX_RESTART_DELAY_S = 60.0
# A `Worker` that ran for this long resets the restart delay.
STABLE_RUN_DURATION_S = 300.0
# Returned leases count toward throttling, so running samples get this long before new settings.
SETTINGS_DRAIN_TIMEOUT_S = 60.0
_CONSENT_SETTINGS = frozenset({"run_code", "peers", "serve_weights"})
CODE_NOTICE = (
    "this run scores samples by running model-generated code on this machine, in a sandbox "
    "without network or file access; pass --no-run-code to leave scoring to the operator"
)
TOOL_NOTICE = (
    "this run's tools run model-generated code on this machine; pass --no-run-code to get only "
    "problems without tools"
)

logger = logging.getLogger(__name__)


RunnerStarter = Callable[[Settings, RunDescription], Awaitable[GenerationRunner]]


async def start_runner(settings: Settings, description: RunDescription) -> ProcessGenerationRunner:
    """Start the run's plug-ins. Without usable tools, the worker gets no lease that needs them."""
    runner = await _start_engines(settings, description)
    if not description.tools:
        return runner
    try:
        result = await runner.enable_tools(description.tools, may_run_code=settings.run_code)
    except BaseException:
        await runner.close()
        raise
    if isinstance(result, Failure):
        logger.warning("this machine gets no problem that needs a tool, because %s", result.detail)
    elif result:
        logger.warning(TOOL_NOTICE)
    return runner


async def _start_engines(
    settings: Settings, description: RunDescription
) -> ProcessGenerationRunner:
    """Without a usable environment, samples go out unscored."""
    start = partial(
        ProcessGenerationRunner.start,
        description.policy,
        sampling=description.sampling,
        options=settings.build_pool_options(is_threaded=description.is_threaded),
        run_fingerprint=description.fingerprint,
    )
    try:
        runner = await start(description.environment)
    except PolicyUnavailableError:
        # `Session` retries with backoff, and with the run description that is current by then.
        raise
    except PluginError as error:
        # If the policy is at fault, this raises again.
        runner = await start(None)
        logger.warning("the operator will score this machine's samples, because %s", error)
        return runner
    if runner.runs_code and not settings.run_code:
        await runner.close()
        logger.info("no generated code will run here; the operator will score the samples")
        return await start(None)
    if runner.runs_code:
        logger.warning(CODE_NOTICE)
    return runner


class _MemoryLimitError(Exception):
    """The worker's processes together exceed `max_memory_mb`."""


class _SandboxMemoryError(_MemoryLimitError):
    """They would not exceed it without the generated programs that are running."""


def run_volunteer(
    directory: Path,
    invite_text: str | None,
    flags: Mapping[str, object],
    start_runner: RunnerStarter = start_runner,
    *,
    resets_settings: bool = False,
) -> None:
    """Work until a signal. The first SIGINT drains; any other signal stops at once.

    `flags` are fields of `Settings`. With no `invite_text`, that of the last start is used.
    """
    console = Console(stderr=True)
    configure_logging(console)
    settings, all_flags = resolve_settings(directory, flags, is_reset=resets_settings)
    invite = resolve_invite(directory, invite_text)
    with lock_data_directory(directory), record_exit_error(directory):
        is_first_join = resets_settings or not (directory / SETTINGS_FILE_NAME).exists()
        is_undecided = settings.peers and "serve_weights" not in all_flags
        if is_first_join and is_undecided and is_interactive():
            flags = {**flags, **ask_for_consent()}
            settings, all_flags = resolve_settings(directory, flags, is_reset=True)
        save_flags(directory, all_flags)
        if flags_text := format_flags(settings):
            logger.info("settings, which later starts keep: %s", flags_text)
        _log_proxy_use(invite, settings)
        if not settings.dedicated:
            lower_priority()
        identity, is_new = open_identity(directory, invite)
        if is_new:
            logger.info(
                "created this machine's identity in %s; back it up with `rollex identity export`",
                directory / IDENTITY_FILE_NAME,
            )
        key = identity.signing_key
        volunteer = _Volunteer(directory, settings, invite, key, start_runner, console)
        run_event_loop(volunteer.run())


def _log_proxy_use(invite: InviteCode, settings: Settings) -> None:
    if not has_proxy():
        return
    for url in invite.gateway_urls:
        # Each attempt to connect reports an unusable proxy.
        with contextlib.suppress(UnavailableError):
            logger.info("connecting to %s", describe_route(url))
    if settings.peers:
        logger.info("a proxy is configured, so no weights are exchanged with other volunteers")


def _stop_worker_after_failure(worker: Worker, task: asyncio.Task[None]) -> None:
    if not task.cancelled() and task.exception() is not None:
        worker.stop()


class _Volunteer:
    def __init__(
        self,
        directory: Path,
        settings: Settings,
        invite: InviteCode,
        key: SigningKey,
        start_runner: RunnerStarter,
        console: Console,
    ) -> None:
        self._directory = directory
        # The current `Worker` has `_settings`, which `_reduce_memory` may have lowered.
        self._settings = self._stored_settings = settings
        self._settings_error = ""
        self._restart_timer: asyncio.TimerHandle | None = None
        self._runner: GenerationRunner | None = None
        self._is_threaded = False
        self._worker: Worker | None = None
        self._exit_requested = asyncio.Event()
        self._download_meter = DownloadMeter(settings.max_download_bytes_per_s)
        self._pause_policy = PausePolicy(directory, settings, self._download_meter)
        self._invite = invite
        self._key = key
        self._start_runner = start_runner
        self._console = console
        # It outlives each `Worker`, since it holds what could not be written yet.
        self._disk = DirectoryDisk(directory)
        self._trust = OperatorTrust(invite, self._disk)
        self._ssl_context = self._trust.create_ssl_context()

    @property
    def _outbox_bytes(self) -> int:
        max_disk_bytes = self._settings.max_disk_mb * 10**6
        return max(
            min(WorkerOptions().max_outbox_bytes, int(OUTBOX_DISK_SHARE * max_disk_bytes)),
            int(MIN_OUTBOX_DISK_SHARE * max_disk_bytes),
        )

    async def run(self) -> None:
        # psutil measures CPU use since the previous call of the same thread.
        with (
            handle_signals(self._request_exit) as discard_closed_outputs,
            ThreadPoolExecutor(1) as pause_executor,
        ):
            stop_task = asyncio.create_task(self._watch_stop_file(discard_closed_outputs))
            save_task = asyncio.create_task(self._save_download_count())
            try:
                await self._run_workers(pause_executor)
            finally:
                stop_task.cancel()
                save_task.cancel()
                pause_executor.shutdown()
                self._pause_policy.downloads.update_count()
                self._pause_policy.downloads.save_count()

    async def _save_download_count(self) -> None:
        """In a task of its own, so that a slow disk delays no limit."""
        while True:
            await asyncio.sleep(PAUSE_POLL_INTERVAL_S)
            await asyncio.to_thread(self._pause_policy.downloads.save_count, MAX_UNSAVED_BYTES)

    async def _watch_stop_file(self, discard_closed_outputs: Callable[[], None]) -> None:
        while not (self._directory / STOP_FILE_NAME).exists():
            await asyncio.sleep(PAUSE_POLL_INTERVAL_S)
            discard_closed_outputs()
        self._request_exit(should_drain=False)

    def _request_exit(self, should_drain: bool) -> None:
        self._exit_requested.set()
        if self._worker is not None:
            (self._worker.drain if should_drain else self._worker.stop)()

    async def _run_workers(self, pause_executor: ThreadPoolExecutor) -> None:
        """Replace the `Worker` after a change of run or settings, a fault or a memory overrun."""
        backoff = Backoff(MIN_RESTART_DELAY_S, MAX_RESTART_DELAY_S)
        while not self._exit_requested.is_set():
            started_at, delay_s = time.monotonic(), 0.0
            link = WebSocketLink(self._ssl_context, self._settings.max_upload_bytes_per_s)
            try:
                await self._run_worker(link, pause_executor)
                if self._restart_timer is None:
                    return
            except (RunChangedError, EngineFaultError) as error:
                logger.info("restarting: %s", error)
                if time.monotonic() - started_at >= STABLE_RUN_DURATION_S:
                    backoff.reset()
                delay_s = backoff.draw_delay()
            except _MemoryLimitError as error:
                self._reduce_memory(error)
            finally:
                await link.close()
            if self._restart_timer is not None:
                self._restart_timer.cancel()
                self._restart_timer, self._settings = None, self._stored_settings
            self._worker = self._runner = None
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay_s):
                    await self._exit_requested.wait()
            # The previous `Worker` is in reference cycles, which hold its copy of the weights.
            gc.collect()

    async def _run_worker(self, link: WebSocketLink, pause_executor: ThreadPoolExecutor) -> None:
        tracker = StatusTracker()
        self._worker = worker = Worker(
            self._invite,
            self._key,
            self._build_worker_options(),
            link=link,
            disk=self._disk,
            create_runner=partial(self._create_runner, tracker),
            create_follower=partial(self._create_follower, tracker),
            observer=tracker,
            trust=self._trust,
            upload_pacer=link.upload_pacer,
        )
        coroutines = (
            self._apply_pauses(worker, tracker, pause_executor),
            run_with_restarts(
                partial(publish_status, self._directory, tracker.get_status), "the status file"
            ),
            run_with_restarts(
                partial(show_status, self._console, tracker.get_status), "the status display"
            ),
        )
        memory_task = asyncio.create_task(self._enforce_memory_limit(worker))
        memory_task.add_done_callback(partial(_stop_worker_after_failure, worker))
        tasks = [memory_task, *map(asyncio.create_task, coroutines)]
        try:
            await worker.run()
            if memory_task.done() and not self._exit_requested.is_set():
                memory_task.result()
        finally:
            self._disk.flush_outbox()
            tracker.mark_stopped()
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    async def _create_runner(
        self, tracker: StatusTracker, description: RunDescription
    ) -> GenerationRunner:
        self._is_threaded = description.is_threaded
        self._runner = await self._start_runner(self._settings, description)
        options = self._settings.build_pool_options(is_threaded=self._is_threaded)
        device_name = getattr(self._runner, "device_name", "")
        tracker.set_engine(describe_engine(device_name, options, count_slots(self._runner)))
        return self._runner

    async def _apply_pauses(
        self, worker: Worker, tracker: StatusTracker, executor: ThreadPoolExecutor
    ) -> None:
        loop = asyncio.get_running_loop()
        while True:
            try:
                self._follow_settings(worker, tracker)
                reason = await loop.run_in_executor(executor, self._pause_policy.find_pause_reason)
            except Exception as error:
                reason = f"the check of the owner's limits failed: {error!r}"
            tracker.set_downloads(self._pause_policy.downloads.byte_count, self._stored_settings)
            worker.set_paused(reason is not None)
            self._download_meter.set_paused(reason is not None)
            if reason is not None:
                # A crash must not lose the count that a pause was reported for.
                await asyncio.to_thread(self._pause_policy.downloads.save_count)
            tracker.set_pause_reason(reason)
            await asyncio.sleep(PAUSE_POLL_INTERVAL_S)

    def _follow_settings(self, worker: Worker, tracker: StatusTracker) -> None:
        """Apply a change of the settings file. While it is unusable, the current settings stay."""
        try:
            settings, self._settings_error = read_stored_settings(self._directory), ""
        except ConfigError as error:
            if str(error) != self._settings_error:
                logger.warning("keeping the current settings: %s", error)
            self._settings_error = str(error)
            return
        if settings is None or settings == self._stored_settings:
            return
        previous, self._stored_settings = asdict(self._stored_settings), settings
        changed_names = {key for key, value in asdict(settings).items() if value != previous[key]}
        logger.info("new settings: %s", format_flags(settings) or "the defaults")
        self._pause_policy.set_settings(settings)
        self._download_meter.max_bytes_per_s = settings.max_download_bytes_per_s or math.inf
        if "dedicated" in changed_names and not settings.dedicated:
            lower_priority()
        if changed_names - IN_PLACE_SETTINGS and self._restart_timer is None:
            loop = asyncio.get_running_loop()
            self._restart_timer = loop.call_later(SETTINGS_DRAIN_TIMEOUT_S, worker.stop)
            tracker.mark_restarting()
            worker.drain()
        # A withdrawn consent does not wait for the running samples.
        if any(not getattr(settings, name) for name in changed_names & _CONSENT_SETTINGS):
            worker.stop()

    async def _enforce_memory_limit(self, worker: Worker) -> None:
        while limit_mb := self._settings.max_memory_mb:
            await asyncio.sleep(MEASUREMENT_INTERVAL_S)
            used_mb = await asyncio.to_thread(measure_memory_bytes) // 10**6
            if used_mb > limit_mb:
                # A pending timer can keep a previous `Worker` alive beyond the restart.
                gc.collect()
                used_mb = await asyncio.to_thread(measure_memory_bytes) // 10**6
            if used_mb > limit_mb:
                own_bytes = await asyncio.to_thread(measure_memory_bytes, counts_sandbox=False)
                is_sandbox_excess = self._settings.run_code and own_bytes // 10**6 <= limit_mb
                error_type = _SandboxMemoryError if is_sandbox_excess else _MemoryLimitError
                raise error_type(f"{used_mb} MB in use exceed --max-memory-mb {limit_mb}")

    def _reduce_memory(self, error: _MemoryLimitError) -> None:
        """Give up generated code, or halve the processes or the batch, until the next start."""
        settings, runner = self._settings, self._runner
        thread_count = settings.build_pool_options(is_threaded=self._is_threaded).thread_count
        if isinstance(error, _SandboxMemoryError):
            self._settings = replace(settings, run_code=False)
        elif settings.cores >= 2 * thread_count:
            self._settings = replace(settings, threads_per_slot=2 * thread_count)
        elif runner is not None and (batch_size := runner.slot_count * runner.batch_size) > 1:
            self._settings = replace(settings, batch_size=batch_size // 2)
        else:
            raise ConfigError(f"{error}, with one process and one sample at a time") from error
        self._runner = None
        logger.warning("%s; continuing with %s", error, format_flags(self._settings))

    def _build_worker_options(self) -> WorkerOptions:
        default_rate = WorkerOptions().min_upload_bytes_per_s
        cap = self._settings.max_upload_bytes_per_s
        return WorkerOptions(
            name=self._settings.name,
            max_outbox_bytes=self._outbox_bytes,
            min_upload_bytes_per_s=min(default_rate, cap or default_rate),
        )

    def _create_follower(
        self, tracker: StatusTracker, on_weights: Callable[[Weights], None]
    ) -> WeightFollower:
        settings = self._settings
        follower = WeightFollower(
            DiskStorage(self._directory / "weights"),
            HttpTransport(ssl=self._ssl_context, meter=self._download_meter),
            FollowerOptions(max_cache_bytes=settings.max_disk_mb * 10**6 - self._outbox_bytes),
            on_weights,
            self._create_peer_network() if settings.peers else None,
        )
        tracker.get_download_progress = follower.get_progress
        tracker.get_storage_error = lambda: follower.storage_error
        return follower

    def _create_peer_network(self) -> PeerNetwork:
        settings = self._settings
        if not settings.serve_weights:
            return PeerNetwork(ssl=self._ssl_context)
        max_gb = settings.max_shared_gb_per_month
        return PeerNetwork(
            settings.max_upload_bytes_per_s or math.inf,
            settings.serve_port or 0,
            ssl=self._ssl_context,
            quota=MonthlyQuota(self._directory, max_gb * 10**9) if max_gb else None,
        )
