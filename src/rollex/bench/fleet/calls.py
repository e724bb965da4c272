"""Writes the history and the ground truth from the frames that cross one machine's sockets.

Frames are recorded at the gateway's end of the modelled link, so latencies exclude the link.
"""

import time
from dataclasses import dataclass

from rollex.bench.fleet.context import FleetContext
from rollex.bench.history import records
from rollex.bench.history.records import Result
from rollex.bench.metrics.truth import MachineTruth, SampleTruth
from rollex.bench.workload.machines import Machine
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import (
    Acknowledged,
    Commit,
    Committed,
    GatewayMessage,
    Grant,
    Refusal,
    Reveal,
    Welcome,
    decode_gateway_message,
    decode_worker_message,
)
from rollex.protocol.payloads import decode_accepted_payload
from rollex.protocol.samples import Lease
from rollex.worker.submission import Submission


@dataclass(frozen=True, slots=True)
class Provenance:
    """The truth about one payload. `reward` is what a verifier scores it."""

    is_forged: bool
    reward: float
    true_version: int


class MachineLog:
    """The state that the connections of one machine share."""

    def __init__(self, context: FleetContext, machine: Machine) -> None:
        self.context = context
        self.truth = MachineTruth(machine.index)
        context.truth.machines.append(self.truth)
        adversaries = context.workload.adversaries
        self.adversary_index = adversaries.index(machine.adversary) if machine.adversary else -1
        # The submissions in progress, each under its commitment and under its salt.
        self.submissions: dict[bytes, tuple[Submission, Provenance]] = {}

    def add_submission(self, submission: Submission, provenance: Provenance) -> None:
        entry = (submission, provenance)
        self.submissions[submission.commit.commitment] = self.submissions[submission.salt] = entry

    def remove_submission(self, submission: Submission) -> None:
        self.submissions.pop(submission.commit.commitment, None)
        self.submissions.pop(submission.salt, None)

    def record_lease(self, worker_id: int, lease: Lease, now: float) -> None:
        context = self.context
        # A repeated ID is recorded too, for the checker to compare its terms.
        context.recorder.append(
            records.Lease(
                now, now, worker_id, lease.sample_id, lease.task_id, lease.seed, lease.version
            )
        )
        if lease.sample_id in context.samples:
            return
        time_s = now - context.clock.started_at
        prompt = context.problems[lease.problem_index].prompt
        plan = context.model.plan_sample(prompt, lease.seed, lease.version, time_s)
        context.samples[lease.sample_id] = SampleTruth(
            self.truth.machine_index,
            lease.sample_id,
            lease.task_id,
            lease.version,
            time_s,
            plan.token_count,
            float(plan.is_correct),
        )
        context.tasks.record_lease(lease.task_id, time_s)


class ConnectionLog:
    """Pairs one connection's requests with its replies. A call with no reply is a timeout."""

    def __init__(self, machine_log: MachineLog) -> None:
        self._log = machine_log
        self._context = machine_log.context
        self._worker_id: int | None = None
        self._commits: dict[int, records.Commit] = {}
        self._reveals: dict[int, records.Reveal] = {}

    def record_sent(self, frame: bytes, link_delay_s: float) -> None:
        """`link_delay_s` is the time that the frame and a reply to it spend on the link."""
        try:
            message = decode_worker_message(frame)
        except RefusedError:
            return
        if isinstance(message, Commit | Reveal):
            self.record_request(message, link_delay_s)

    def record_request(self, message: Commit | Reveal, link_delay_s: float) -> None:
        if self._worker_id is None:
            return
        key = message.commitment if isinstance(message, Commit) else message.salt
        if key not in self._log.submissions:
            # The sample was answered while this repeat of its request was on the link.
            return
        submission, provenance = self._log.submissions[key]
        sample = self._context.samples[message.sample_id]
        if sample.revealed_at_s is None:
            sample.link_delay_s += link_delay_s
        if isinstance(message, Commit):
            self._begin_commit(self._worker_id, submission)
        else:
            self._begin_reveal(self._worker_id, submission, provenance, sample)

    def record_received(self, frame: bytes) -> None:
        self.record_reply(decode_gateway_message(frame))

    def record_reply(self, message: GatewayMessage) -> None:
        match message:
            case Grant(leases=leases) if self._worker_id is not None:
                for lease in leases:
                    self._log.record_lease(self._worker_id, lease, time.monotonic())
            case Committed(sample_id=sample_id):
                self._end_call(self._commits.pop(sample_id, None), Result.OK)
            case Acknowledged(sample_id=sample_id):
                self._end_call(self._reveals.pop(sample_id, None), Result.OK)
                self._record_acknowledgement(self._context.samples[sample_id])
            case Welcome(worker_id=worker_id):
                self._worker_id = worker_id
                if worker_id not in self._log.truth.worker_ids:
                    self._log.truth.worker_ids.append(worker_id)
            case Refusal() as refusal:
                self._record_refusal(refusal)

    def close(self) -> None:
        for calls in (self._commits, self._reveals):
            for call in calls.values():
                self._end_call(call, Result.TIMEOUT)
            calls.clear()

    def _begin_commit(self, worker_id: int, submission: Submission) -> None:
        sample_id, now = submission.sample_id, time.monotonic()
        self._end_call(self._commits.get(sample_id), Result.TIMEOUT)
        self._commits[sample_id] = records.Commit(
            now, now, worker_id, sample_id, submission.payload_digest, Result.TIMEOUT
        )

    def _begin_reveal(
        self, worker_id: int, submission: Submission, provenance: Provenance, sample: SampleTruth
    ) -> None:
        sample_id, now = submission.sample_id, time.monotonic()
        self._end_call(self._reveals.get(sample_id), Result.TIMEOUT)
        self._reveals[sample_id] = records.Reveal(
            now,
            now,
            worker_id,
            sample_id,
            submission.commit.version,
            submission.payload_digest,
            provenance.is_forged,
            Result.TIMEOUT,
            segments=decode_accepted_payload(submission.payload).generation.segments,
        )
        if sample.revealed_at_s is None:
            sample.revealed_at_s = now - self._context.clock.started_at
            sample.is_forged = provenance.is_forged
            sample.submitted_reward = provenance.reward
            sample.true_version = provenance.true_version

    def _record_acknowledgement(self, sample: SampleTruth) -> None:
        if sample.acknowledged_at_s is None:
            sample.acknowledged_at_s = self._context.clock.get_time_s()
            self._context.tasks.record_sample(sample, self._log.adversary_index)
            self._context.status.acknowledged_count += 1

    def _record_refusal(self, refusal: Refusal) -> None:
        if refusal.reason is Reason.BANNED and self._worker_id is not None:
            now = time.monotonic()
            self._context.recorder.append(records.Ban(now, now, self._worker_id))
        if refusal.sample_id is None:
            return
        commit = self._commits.pop(refusal.sample_id, None)
        if commit is not None and refusal.sample_id in self._reveals:
            # A refusal does not say which of the two it answers, so both stay indeterminate.
            self._end_call(commit, Result.TIMEOUT)
        else:
            call = commit or self._reveals.pop(refusal.sample_id, None)
            self._end_call(call, Result.REFUSED, refusal.reason)

    def _end_call(
        self, call: records.Commit | records.Reveal | None, result: Result, reason: str = ""
    ) -> None:
        if call is not None:
            call.returned_at, call.result, call.reason = time.monotonic(), result, reason
            self._context.recorder.append(call)
