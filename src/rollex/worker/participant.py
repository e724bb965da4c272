"""A worker's part in one run: its versions, problems, leases and submissions."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from nacl.signing import SigningKey

from rollex.execution.interface import GenerationRunner, Output
from rollex.protocol.cells import get_sample_cell_index, get_worker_cell_index
from rollex.protocol.errors import RefusedError, RollexError, UnavailableError
from rollex.protocol.limits import MAX_LAG, MAX_LEASES_PER_SESSION
from rollex.protocol.manifests import Manifest, StoredFile, Weights
from rollex.protocol.messages import (
    Acknowledged,
    Announcement,
    Committed,
    Credit,
    GatewayMessage,
    Grant,
    Refusal,
    Welcome,
)
from rollex.protocol.records import RunDescription
from rollex.protocol.run import Problem
from rollex.protocol.samples import Lease
from rollex.protocol.swarm import SwarmNotice
from rollex.transport.backoff import Backoff
from rollex.worker.channel import Channel
from rollex.worker.disk import WorkerDisk
from rollex.worker.events import Observer
from rollex.worker.options import WorkerOptions
from rollex.worker.scheduler import Constraints, Scheduler
from rollex.worker.slots import count_slots
from rollex.worker.submission import build_submission
from rollex.worker.submitter import Submitter
from rollex.worker.trust import OperatorTrust
from rollex.worker.upgrades import check_release
from rollex.worker.upload_pacer import UploadPacer
from rollex.worker.weights import WeightFollower

# A request is sent again after this long, or after so many lease latencies if that is longer.
MIN_RESEND_TIMEOUT_S = 0.5
RESEND_LATENCY_FACTOR = 6.0
MAX_PROBLEMS_RETRY_DELAY_S = 30.0
CANCEL_REPEAT_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Machine:
    """The parts of a worker that do not depend on the run."""

    key: SigningKey
    trust: OperatorTrust
    options: WorkerOptions
    disk: WorkerDisk
    create_follower: Callable[[Callable[[Weights], None]], WeightFollower]
    observer: Observer
    upload_pacer: UploadPacer = field(default_factory=UploadPacer)


class Participant:
    """Its background tasks run in `task_group` until `close`."""

    def __init__(
        self,
        machine: Machine,
        description: RunDescription,
        runner: GenerationRunner,
        fingerprint: bytes,
        task_group: asyncio.TaskGroup,
    ) -> None:
        self._machine = machine
        self._runner = runner
        self.can_run_tools = runner.can_run_tools
        # Of the versions on which a running sample may have started.
        self._weights_hashes: dict[int, bytes] = {}
        self._observer = observer = machine.observer
        self.description = description
        self.fingerprint = fingerprint
        self._constraints = Constraints(
            machine.disk.load_problems(description.problems),
            default_max_tokens=description.sampling.max_tokens,
        )
        self._follower = follower = machine.create_follower(self._install_weights)
        if runner.is_stepwise:
            follower.store.updates_in_place = True
            follower.store.stop_readers = self._stop_readers
        self._submitter = Submitter(
            machine.disk,
            observer,
            follower.network.reserve_uplink,
            self._handle_completion,
            machine.upload_pacer,
        )
        self._scheduler = Scheduler(
            runner,
            self._submitter,
            self._submit_payload,
            self._constraints,
            machine.options,
            observer,
            task_group,
        )
        self._highest_version, submissions = machine.disk.open_run(description.run_id)
        # The last process may have used any version up to the highest that it saw.
        self._min_installed_version = self._highest_version
        self._manifest: Manifest | None = None
        self._has_new_manifest = asyncio.Event()
        self._problem_files = [description.problems]
        self._has_new_problems = asyncio.Event()
        self._was_attached = asyncio.Event()
        self._has_pause_changed = asyncio.Event()
        self._is_outbox_empty = asyncio.Event()
        self._has_new_weights = asyncio.Event()
        # Overlapping switches would leave the sequences on different versions.
        self._switch_lock = asyncio.Lock()
        self._switched_version = -1
        if submissions:
            observer.on_outbox_restored(submissions)
            self._scheduler.demander.last_sample_id = max(
                submission.sample_id for submission in submissions
            )
        for submission in submissions:
            self._submitter.add_submission(submission)
        coroutines = (
            follower.run(),
            self._apply_manifests(),
            self._download_problems(),
            self._follow_installations(),
        )
        self._tasks = [task_group.create_task(coroutine) for coroutine in coroutines]

    @property
    def slot_count(self) -> int:
        return count_slots(self._runner)

    @property
    def is_downloading(self) -> bool:
        return self._follower.get_progress() is not None

    def list_held_sample_ids(self) -> list[int]:
        held = [*self._scheduler.list_sample_ids(), *self._submitter.entries]
        return held[:MAX_LEASES_PER_SESSION]

    def attach_channel(self, gateway_url: str, channel: Channel, welcome: Welcome) -> None:
        demander, cell_index = self._scheduler.demander, get_worker_cell_index(welcome.worker_id)
        # Sample IDs rise only within a cell.
        if get_sample_cell_index(demander.last_sample_id) != cell_index:
            demander.last_sample_id = 0
        self._submitter.attach_channel(channel)
        self._scheduler.attach_channel(channel, welcome.lost_sample_ids)
        self._follower.connect(gateway_url, welcome.download_token, channel.send)
        self._was_attached.set()

    def detach_channel(self) -> None:
        self._submitter.detach_channel()
        self._scheduler.detach_channel()
        self._follower.disconnect()

    def handle_message(self, message: GatewayMessage) -> None:
        if isinstance(message, Grant):
            self._scheduler.handle_grant(message)
        elif isinstance(message, Committed):
            self._submitter.handle_committed(message.sample_id)
        elif isinstance(message, Acknowledged):
            self._submitter.handle_acknowledged(message.sample_id)
        elif isinstance(message, Refusal) and message.sample_id is not None:
            self._submitter.handle_refusal(message.sample_id, message)
        elif isinstance(message, Credit):
            self._observer.on_credit(message)
        elif isinstance(message, Announcement):
            self._accept_announcement(message)
        elif isinstance(message, SwarmNotice):
            self._follower.handle_notice(message)

    def find_oldest_request_time(self) -> float:
        demanded_at = self._scheduler.demander.unanswered_since
        return min(demanded_at, self._submitter.find_oldest_request_time())

    def get_revealed_bytes(self) -> int:
        """Return the size of the reveals that are sent and unanswered."""
        return self._submitter.revealed_bytes

    def resend_overdue(self, channel: Channel, timeout_factor: float) -> None:
        demander = self._scheduler.demander
        timeout_s = max(
            timeout_factor * MIN_RESEND_TIMEOUT_S, RESEND_LATENCY_FACTOR * demander.latency_s
        )
        demander.resend_overdue(channel, timeout_s)
        self._submitter.resend_overdue(channel, timeout_s)

    def set_paused(self, is_paused: bool) -> None:
        self._constraints.is_paused = is_paused
        self._follower.set_paused(is_paused)
        self._has_pause_changed.set()
        if is_paused:
            self._scheduler.return_leases(includes_running=True)
        elif self._manifest is not None:
            self._has_new_manifest.set()
        self._scheduler.request_update()

    async def drain(self) -> None:
        """Return the queued leases, finish the running ones and wait for the outbox to empty."""
        self._constraints.is_stopping = True
        self._scheduler.return_leases(includes_running=False)
        await self._scheduler.drained.wait()
        if self._submitter.entries:
            self._is_outbox_empty.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._machine.options.drain_timeout_s):
                    await self._is_outbox_empty.wait()

    def stop_leases(self) -> None:
        """Stop every lease and start no more."""
        self._constraints.is_stopping = True
        self._scheduler.close()

    def close(self) -> None:
        self.stop_leases()
        for task in self._tasks:
            _cancel_until_done(task)

    def _submit_payload(self, lease: Lease, output: Output, duration_s: float) -> None:
        submission = build_submission(
            self._machine.key,
            self.description.run_id,
            lease,
            self._weights_hashes[lease.version],
            output.payload,
            duration_s,
        )
        self._machine.disk.save_submission(submission)
        self._observer.on_sample_finished(submission)
        self._submitter.add_submission(submission)

    async def wait_until_gateway_needed(self) -> None:
        await self._scheduler.needs_gateway.wait()

    def _handle_completion(self) -> None:
        self._scheduler.request_update()
        if not self._submitter.entries:
            self._is_outbox_empty.set()

    def _accept_announcement(self, announcement: Announcement) -> None:
        try:
            manifest = self._machine.trust.open_document(announcement.manifest, Manifest)
        except RefusedError as error:
            raise UnavailableError(f"the gateway sent an invalid manifest: {error}") from error
        if manifest.run_id != self.description.run_id:
            raise UnavailableError("the gateway sent the manifest of another run")
        if new_files := manifest.added_problems[len(self._problem_files) - 1 :]:
            self._problem_files += new_files
            self._has_new_problems.set()
        newest_version = self._manifest.version if self._manifest else self._highest_version
        if manifest.version >= newest_version:
            check_release(manifest.releases)
            self._manifest = manifest
            self._has_new_manifest.set()

    async def _apply_manifests(self) -> None:
        """Store each newest version before anything observes it."""
        while await self._has_new_manifest.wait():
            self._has_new_manifest.clear()
            manifest = self._manifest
            assert manifest is not None
            if manifest.version > self._highest_version:
                await self._machine.disk.save_highest_version(manifest.version)
                self._highest_version = manifest.version
            self._observer.on_manifest(manifest)
            self._scheduler.handle_manifest(manifest)
            if not self._constraints.is_paused:
                self._follower.follow_manifest(manifest)

    def _install_weights(self, weights: Weights) -> None:
        if weights.version >= self._min_installed_version:
            self._min_installed_version = self._constraints.loaded_version = weights.version
            self._weights_hashes = {
                version: weights_hash
                for version, weights_hash in self._weights_hashes.items()
                if version >= weights.version - MAX_LAG
            } | {weights.version: weights.weights_hash}
            self._runner.load_weights(weights)
            self._observer.on_weights_installed(weights)
            self._scheduler.record_download(weights.version)
            if not self._runner.is_stepwise:
                self._scheduler.set_version(weights.version)
            self._has_new_weights.set()
            self._scheduler.request_update()

    async def _follow_installations(self) -> None:
        while await self._has_new_weights.wait():
            self._has_new_weights.clear()
            async with self._switch_lock:
                await self._switch_version(self._min_installed_version)

    async def _stop_readers(self, next_version: int | None) -> None:
        """Return once the loaded weights may be overwritten. With None, they are unusable."""
        constraints = self._constraints
        if next_version is not None and next_version >= self._min_installed_version:
            self._scheduler.record_download(next_version)
            async with self._switch_lock:
                loaded_version, min_version = constraints.loaded_version, constraints.min_version
                was_usable = loaded_version is not None and loaded_version >= min_version
                is_idle = not (was_usable or self._scheduler.list_sample_ids())
                if is_idle and next_version >= min_version:
                    # The follower may skip `next_version`, so no lease is demanded before it loads.
                    await self._runner.unload_weights(next_version)
                else:
                    self._follower.awaited_version = next_version
                    await self._switch_version(next_version)
        elif next_version is None and constraints.loaded_version is not None:
            async with self._switch_lock:
                constraints.version = None
                self._scheduler.return_leases(includes_running=True)
                await self._runner.unload_weights(constraints.loaded_version + 1)

    async def _switch_version(self, version: int) -> None:
        """Finish the tokens that are reserved on lower versions, and unload those."""
        if version > self._switched_version:
            self._switched_version = version
            self._scheduler.set_version(version)
            await self._scheduler.wait_for_old_leases(version)
            await self._runner.unload_weights(version)

    async def _download_problems(self) -> None:
        """Load the description's problems, and then each set that a manifest adds."""
        await self._was_attached.wait()
        constraints, files = self._constraints, self._problem_files
        problems = constraints.problems or await self._load_problems(files[0])
        for index in itertools.count(1):
            constraints.problems = problems
            self._scheduler.request_update()
            while index == len(files):
                self._has_new_problems.clear()
                await self._has_new_problems.wait()
            problems = [*problems, *await self._load_problems(files[index])]

    async def _load_problems(self, file: StoredFile) -> Sequence[Problem]:
        disk = self._machine.disk
        backoff = Backoff(0.2, MAX_PROBLEMS_RETRY_DELAY_S)
        while (problems := disk.load_problems(file)) is None:
            while self._constraints.is_paused:
                self._has_pause_changed.clear()
                await self._has_pause_changed.wait()
            try:
                data = await self._follower.fetch_file(file)
            except RollexError as error:
                logger.warning("cannot download the problem set: %s", error)
                await backoff.sleep()
            else:
                disk.delete_other_problems(self._problem_files)
                return disk.save_problems(file, data)
        return problems


def _cancel_until_done(task: asyncio.Task[None]) -> None:
    """Cancel `task`, and again if it goes on.

    A task group whose child fails while it is cancelled raises the child's error instead, so a
    download that loses its gateway at that moment would be retried for ever.
    """
    if task.cancel():
        timer = task.get_loop().call_later(CANCEL_REPEAT_INTERVAL_S, _cancel_until_done, task)
        # The timer would keep the task's frames, and so the weights, in memory.
        task.add_done_callback(lambda _: timer.cancel())
