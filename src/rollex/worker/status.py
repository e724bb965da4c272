"""Turns a worker's events into a status for its volunteer, and logs the changes."""

import logging
import math
import time
from collections import deque
from collections.abc import Callable, Sequence

from msgspec import Struct
from rich.filesize import decimal

from rollex.execution.pool import PoolOptions
from rollex.protocol.errors import Reason
from rollex.protocol.manifests import Manifest, Weights
from rollex.protocol.messages import Credit, Refusal, WaitReason, Welcome
from rollex.protocol.records import RunDescription
from rollex.protocol.releases import ReleaseNotice
from rollex.protocol.samples import Lease
from rollex.worker.download_estimate import DownloadEstimate
from rollex.worker.events import IdleReason, LeaseEnd, Observer
from rollex.worker.settings import Settings
from rollex.worker.submission import Submission
from rollex.worker.upgrades import describe_recommendation

RATE_WINDOW_S = 60.0
# One kind of problem is logged at most this often.
REPEAT_LOG_INTERVAL_S = 30.0
MAX_DETAIL_LENGTH = 300

_WAIT_DESCRIPTIONS: dict[IdleReason | WaitReason, str] = {
    IdleReason.STOPPING: "finishing the current samples; press Ctrl-C again to exit now",
    IdleReason.PAUSED: "paused",
    IdleReason.NO_WEIGHTS: "waiting for the weights",
    IdleReason.NO_PROBLEMS: "downloading the problem set",
    IdleReason.OUTBOX_FULL: "waiting for finished samples to be accepted",
    IdleReason.FAILING: "backing off after repeated failures; run `rollex doctor`",
    WaitReason.LEARNER_BUSY: "waiting for the learner, which has enough samples for now",
    WaitReason.STANDBY: "on standby, while other machines supply all that the learner takes",
    WaitReason.NEEDS_TOOLS: "every problem needs a tool that this machine does not run",
    WaitReason.VERIFIERS_BUSY: "waiting for the verifiers to catch up",
    WaitReason.PROBATION_QUEUE: "waiting for the verifiers, which check most work of new machines",
    WaitReason.AUDIT_QUEUE: "waiting for the verifiers, while this machine still earns trust",
    WaitReason.DISK_FULL: "waiting for the operator's servers, which are out of disk space",
    WaitReason.SERVERS_BUSY: "waiting for the operator's servers, which are at their capacity",
    WaitReason.OTHER: "waiting, for a reason that a later release of rollex can show",
    WaitReason.OLD_VERSION: "waiting for newer weights",
    WaitReason.THROTTLED: "waiting: this machine is at its limit of unfinished leases",
}
_LOSS_THROTTLE_DESCRIPTION = (
    "waiting: this machine is throttled for a while, because it returned or lost over a quarter "
    "of its recent leases, as after frequent pauses, or because a check of its samples is disputed"
)
_LOSS_DESCRIPTIONS: dict[str, str] = {
    Reason.STALE: "the model had moved on too far",
    Reason.DUPLICATE: "another machine finished the task first",
    LeaseEnd.CANCELLED: "another machine finished the task first",
    LeaseEnd.LOST: "this machine was offline, so the task went to another",
    LeaseEnd.RETURNED: "handed back unfinished",
}

logger = logging.getLogger(__name__)


class Loss(Struct):
    """Samples or leases that ended for one reason, and the latest explanation."""

    count: int
    detail: str


class Status(Struct):
    activity: str = "connecting"
    # Time since a slot last ran; 0 while one does.
    idle_s: float = 0.0
    gateway_url: str | None = None
    account: str | None = None
    worker_id: int | None = None
    credit: dict[str, int | None] | None = None
    warnings: list[str] = []
    # The release that the operator recommends, and the command that installs it.
    upgrade: str | None = None
    task_name: str | None = None
    engine: str | None = None
    newest_version: int | None = None
    installed_version: int | None = None
    # Of weights and problems, in this calendar month.
    downloaded_bytes: int = 0
    max_download_gb_per_month: float | None = None
    # What following the run takes while the worker is not paused.
    needed_download_bytes_per_s: float | None = None
    max_download_bytes_per_s: float | None = None
    generating_count: int = 0
    unacknowledged_count: int = 0
    accepted_count: int = 0
    accepted_per_minute: float = 0.0
    # By `Reason` and by `LeaseEnd`.
    refused: dict[str, Loss] = {}
    dropped: dict[str, Loss] = {}


def describe_engine(device_name: str, options: PoolOptions, sample_count: int | None) -> str:
    text = f"{device_name or 'cpu'}; processes: {options.slot_count}"
    text += f", threads in each: {options.thread_count}"
    return text + (f", samples at once: {sample_count}" if sample_count else "")


class StatusTracker(Observer):
    def __init__(self) -> None:
        self._status = Status()
        # Returns the version that is being downloaded and the share received.
        self.get_download_progress: Callable[[], tuple[int, float] | None] = lambda: None
        self.get_storage_error: Callable[[], str] = lambda: ""
        self._pause_reason: str | None = None
        # What the worker awaits while it has no session.
        self._offline_activity: str | None = "connecting"
        self._is_ledger_reachable = True
        self._wait_reason: IdleReason | WaitReason | None = None
        self._generating_ids: set[int] = set()
        self._active_at = time.monotonic()
        self._accepted_history = deque([(self._active_at, 0)])
        self._estimate = DownloadEstimate()
        self._releases: ReleaseNotice | None = None
        self._is_restarting = False
        self._logged_at: dict[str, float] = {}

    def get_status(self) -> Status:
        now = time.monotonic()
        status, history = self._status, self._accepted_history
        while len(history) > 1 and now - history[1][0] >= RATE_WINDOW_S:
            history.popleft()
        start_time, start_count = history[0]
        history.append((now, status.accepted_count))
        elapsed_s = max(now - start_time, 1.0)
        status.accepted_per_minute = 60 * (status.accepted_count - start_count) / elapsed_s
        status.generating_count = len(self._generating_ids)
        status.activity = self._describe_activity()
        status.idle_s = 0.0 if self._generating_ids else now - self._active_at
        return status

    def set_pause_reason(self, reason: str | None) -> None:
        if reason != self._pause_reason:
            logger.info("%s", f"paused; {reason}" if reason else "resumed")
        self._pause_reason = reason

    def set_downloads(self, byte_count: int, settings: Settings) -> None:
        self._status.downloaded_bytes = byte_count
        self._status.max_download_gb_per_month = settings.max_download_gb_per_month
        self._status.max_download_bytes_per_s = settings.max_download_bytes_per_s

    def set_engine(self, description: str) -> None:
        self._status.engine = description
        logger.info("engine: %s", description)

    def mark_restarting(self) -> None:
        self._is_restarting = True

    def mark_stopped(self) -> None:
        self._pause_reason, self._is_restarting = None, False
        self._wait_reason, self._offline_activity = None, "stopped"

    def on_run_described(self, description: RunDescription) -> None:
        name = _sanitize(f"{description.policy.name} on {description.environment.name}")
        self._status.task_name = name
        self._offline_activity = "loading the policy and running the self-test"
        logger.info("joining the run %s: %s", description.run_id.hex()[:8], name)

    def on_connected(self, gateway_url: str, welcome: Welcome) -> None:
        status = self._status
        status.gateway_url, status.worker_id = gateway_url, welcome.worker_id
        status.account = _sanitize(welcome.account)
        self._offline_activity = None
        logger.info(
            "connected to %s as worker %d of the account %s",
            *(gateway_url, welcome.worker_id, status.account),
        )

    def on_disconnected(self, gateway_url: str, detail: str, retry_delay_s: float) -> None:
        was_connected = self._status.gateway_url is not None
        self._status.gateway_url = None
        self._offline_activity = f"reconnecting; {gateway_url}: {_sanitize(detail)}"
        self._log_problem(f"{gateway_url} {was_connected}", self._offline_activity)

    def on_ledger_reachability(self, is_reachable: bool) -> None:
        self._is_ledger_reachable = is_reachable
        if is_reachable:
            logger.info("the ledger answers again")
        else:
            logger.warning("the ledger does not answer; finished samples are kept until it does")

    def on_credit(self, credit: Credit) -> None:
        status, warnings = self._status, []
        status.credit = {
            key: getattr(credit, key) for key in ("sample_count", "token_count", "rank")
        }
        if credit.session_count > 1:
            warnings.append(
                f"{credit.session_count} workers run with this identity, and a ban would stop all; "
                "delete identity.json on each copy and join again with an invite"
            )
        if credit.is_invite_ignored:
            warnings.append(
                f"the invite is ignored, since this identity is in the account {status.account}; "
                "to use it, pass another --data-dir"
            )
        for warning in warnings:
            if warning not in status.warnings:
                logger.warning("%s", warning)
        status.warnings = warnings

    def on_manifest(self, manifest: Manifest) -> None:
        self._estimate.record_manifest(manifest)
        if manifest.releases != self._releases:
            self._releases = manifest.releases
            self._status.upgrade = describe_recommendation(manifest.releases)
            if self._status.upgrade is not None:
                logger.warning("%s", self._status.upgrade)
        if self._status.newest_version is None:
            logger.info(
                "the model is a download of %s, and each version adds a delta; "
                "--max-download-gb-per-month and --max-download-mbit-s set caps",
                decimal(self._estimate.snapshot_bytes),
            )
        self._status.newest_version = manifest.version
        self._status.needed_download_bytes_per_s = self._estimate.compute_bytes_per_s()

    def on_weights_installed(self, weights: Weights) -> None:
        self._status.installed_version = weights.version

    def on_waiting(self, reason: IdleReason | WaitReason | None) -> None:
        self._wait_reason = reason
        if reason in (IdleReason.STOPPING, IdleReason.FAILING) and not self._is_restarting:
            logger.info("%s", _WAIT_DESCRIPTIONS[reason])

    def on_generation_started(self, leases: Sequence[Lease]) -> None:
        self._generating_ids.update(lease.sample_id for lease in leases)

    def on_lease_ended(self, lease: Lease, cause: LeaseEnd, detail: str) -> None:
        self._end_generation(lease.sample_id)
        loss = _record_loss(self._status.dropped, cause, detail)
        if cause is LeaseEnd.FAILED:
            self._log_problem(cause, f"sample {lease.sample_id} failed: {loss.detail}")

    def on_sample_finished(self, submission: Submission) -> None:
        self._end_generation(submission.sample_id)
        self._status.unacknowledged_count += 1

    def on_outbox_restored(self, submissions: Sequence[Submission]) -> None:
        self._status.unacknowledged_count += len(submissions)
        logger.info("resending %d samples that were finished before the restart", len(submissions))

    def on_acknowledged(self, submission: Submission) -> None:
        self._status.unacknowledged_count -= 1
        self._status.accepted_count += 1

    def on_refused(self, submission: Submission, refusal: Refusal, is_final: bool) -> None:
        outcome = "will be sent again"
        if is_final:
            outcome = "was refused"
            self._status.unacknowledged_count -= 1
            _record_loss(self._status.refused, refusal.reason, refusal.detail)
        cause = f"{refusal.reason}: {_sanitize(refusal.detail)}"
        self._log_problem(refusal.reason, f"sample {submission.sample_id} {outcome} ({cause})")

    def _end_generation(self, sample_id: int) -> None:
        self._generating_ids.discard(sample_id)
        self._active_at = time.monotonic()

    def _describe_activity(self) -> str:
        reason = self._wait_reason
        if self._is_restarting:
            return "finishing the current samples before the new settings apply"
        if reason is IdleReason.STOPPING:
            return _WAIT_DESCRIPTIONS[reason]
        if self._pause_reason is not None:
            return f"paused; {self._pause_reason}"
        if self._offline_activity is not None:
            return self._offline_activity
        if not self._is_ledger_reachable:
            return "waiting for the ledger, which does not answer"
        if self._generating_ids:
            activity = "generating"
        elif reason is WaitReason.THROTTLED and not self._status.unacknowledged_count:
            activity = _LOSS_THROTTLE_DESCRIPTION
        else:
            activity = _WAIT_DESCRIPTIONS[reason] if reason else "waiting for a lease"
        if storage_error := self.get_storage_error():
            activity += f"; {storage_error}"
        elif progress := self.get_download_progress():
            activity += f"; downloading version {progress[0]} ({progress[1]:.0%})"
        return activity

    def _log_problem(self, kind: str, message: str) -> None:
        now = time.monotonic()
        if now - self._logged_at.get(kind, -math.inf) >= REPEAT_LOG_INTERVAL_S:
            self._logged_at[kind] = now
            logger.warning("%s", message)


def _record_loss(losses: dict[str, Loss], cause: Reason | LeaseEnd, detail: str) -> Loss:
    loss = losses.setdefault(cause.value, Loss(0, ""))
    loss.count += 1
    loss.detail = _LOSS_DESCRIPTIONS.get(cause) or _sanitize(detail)
    return loss


def _sanitize(text: str) -> str:
    """Keep a server's or a plug-in's text from driving the terminal."""
    return "".join(char if char.isprintable() else " " for char in text[:MAX_DETAIL_LENGTH])
