"""Follows one shipped worker's events: why its slots idle, and which versions it accepts."""

import asyncio
import time
from collections.abc import Callable

from rollex.bench.fleet.calls import MachineLog
from rollex.bench.fleet.misbehavior import Misbehavior
from rollex.bench.fleet.runner import SleepingRunner
from rollex.bench.fleet.slots import SlotMeter
from rollex.bench.history.records import Observe
from rollex.bench.metrics.truth import Progress, SlotUse
from rollex.protocol.manifests import Manifest, Weights
from rollex.protocol.messages import Refusal, WaitReason, Welcome
from rollex.protocol.samples import Lease
from rollex.worker.events import IdleReason, LeaseEnd, Observer
from rollex.worker.submission import Submission

_IDLE_USES: dict[IdleReason | WaitReason | None, SlotUse] = {
    IdleReason.NO_WEIGHTS: SlotUse.STALE_WEIGHTS,
    IdleReason.OUTBOX_FULL: SlotUse.OUTBOX_FULL,
    IdleReason.FAILING: SlotUse.FAILURE_BACKOFF,
    WaitReason.OLD_VERSION: SlotUse.STALE_WEIGHTS,
    WaitReason.LEARNER_BUSY: SlotUse.LEARNER_BUSY,
    WaitReason.NEEDS_TOOLS: SlotUse.LEARNER_BUSY,
    WaitReason.STANDBY: SlotUse.LEARNER_BUSY,
    WaitReason.VERIFIERS_BUSY: SlotUse.VERIFIERS_BUSY,
    WaitReason.PROBATION_QUEUE: SlotUse.PROBATION_QUEUE,
    WaitReason.AUDIT_QUEUE: SlotUse.PROBATION_QUEUE,
    WaitReason.DISK_FULL: SlotUse.DISK_FULL,
    WaitReason.SERVERS_BUSY: SlotUse.SERVERS_BUSY,
    WaitReason.THROTTLED: SlotUse.THROTTLED,
}


class MachineObserver(Observer):
    """`on_submission` is called with each sample that the worker is about to submit."""

    def __init__(
        self,
        log: MachineLog,
        meter: SlotMeter,
        runner: SleepingRunner,
        misbehavior: Misbehavior,
        on_submission: Callable[[Submission], None],
    ) -> None:
        self.has_connected = asyncio.Event()
        self.newest_weights: Weights | None = None
        self._log = log
        self._context = log.context
        self._meter = meter
        self._runner = runner
        self._misbehavior = misbehavior
        self._on_submission = on_submission
        self._is_connected = False
        self._is_ledger_reachable = True
        self._wait_reason: IdleReason | WaitReason | None = None
        self._update_idle_use()

    def set_connected(self, is_connected: bool) -> None:
        self._context.status.connected_count += is_connected - self._is_connected
        self._is_connected = is_connected
        self._update_idle_use()

    def on_connected(self, gateway_url: str, welcome: Welcome) -> None:
        self._misbehavior.probation_remaining = welcome.probation_remaining
        self.has_connected.set()
        self.set_connected(True)

    def on_disconnected(self, gateway_url: str, detail: str, retry_delay_s: float) -> None:
        self._log.truth.disconnection_count += self._is_connected
        self.set_connected(False)

    def on_ledger_reachability(self, is_reachable: bool) -> None:
        self._is_ledger_reachable = is_reachable
        self._update_idle_use()

    def on_waiting(self, reason: IdleReason | WaitReason | None) -> None:
        if reason is WaitReason.PROBATION_QUEUE:
            self._misbehavior.probation_remaining = max(1, self._misbehavior.probation_remaining)
        self._wait_reason = reason
        self._update_idle_use()

    def on_manifest(self, manifest: Manifest) -> None:
        self._record_version(manifest.version, manifest.weights_hash, is_installed=False)

    def on_weights_installed(self, weights: Weights) -> None:
        self._record_version(weights.version, weights.weights_hash, is_installed=True)
        self._log.truth.installations.append((self._context.clock.get_time_s(), weights.version))
        self.newest_weights = weights
        self._misbehavior.oldest_weights = self._misbehavior.oldest_weights or weights
        self._update_idle_use()

    def on_lease_ended(self, lease: Lease, cause: LeaseEnd, detail: str) -> None:
        sample = self._context.samples[lease.sample_id]
        if sample.progress is Progress.STARTED and cause is not LeaseEnd.RETURNED:
            sample.progress, sample.refusal = Progress.CANCELLED, str(cause)

    def on_sample_finished(self, submission: Submission) -> None:
        self._log.add_submission(submission, self._runner.provenances.pop(submission.sample_id))
        self._on_submission(submission)

    def on_acknowledged(self, submission: Submission) -> None:
        self._log.remove_submission(submission)

    def on_refused(self, submission: Submission, refusal: Refusal, is_final: bool) -> None:
        if is_final:
            self._log.remove_submission(submission)
            self._context.samples[submission.sample_id].refusal = str(refusal.reason)

    def _record_version(self, version: int, weights_hash: bytes, *, is_installed: bool) -> None:
        now, index = time.monotonic(), self._log.truth.machine_index
        self._context.recorder.append(Observe(now, now, index, version, weights_hash, is_installed))

    def _update_idle_use(self) -> None:
        if self.newest_weights is None:
            use = SlotUse.WAITING_FOR_WEIGHTS
        elif not self._is_connected:
            use = SlotUse.DISCONNECTED
        elif not self._is_ledger_reachable:
            use = SlotUse.LEDGER_UNREACHABLE
        else:
            use = _IDLE_USES.get(self._wait_reason, SlotUse.WAITING_FOR_LEASE)
        self._meter.set_idle_use(use)
