"""An honest machine that makes a shipped worker's requests, at its pace, without running one."""

import asyncio
import math
import random
import time
from dataclasses import dataclass

from msgspec.structs import replace

from rollex.bench.fleet.calls import ConnectionLog, MachineLog, Provenance
from rollex.bench.fleet.context import FleetContext
from rollex.bench.fleet.machine import choose_local_host
from rollex.bench.history.records import Observe
from rollex.bench.metrics.truth import Progress, SampleTruth, SlotUse
from rollex.bench.protocol_only.session import ProtocolSession, SessionGroup
from rollex.bench.protocol_only.swarm import SwarmClient
from rollex.bench.workload.machines import Interval, Machine
from rollex.bench.workload.sample_model import SAMPLING
from rollex.policies.interface import GenerationRequest
from rollex.policies.synthetic import SamplePlan, SyntheticSequence
from rollex.protocol import messages
from rollex.protocol.invites import decode_invite
from rollex.protocol.limits import HEARTBEAT_INTERVAL_S
from rollex.protocol.manifests import Manifest
from rollex.protocol.payloads import Payload, encode_payload
from rollex.protocol.samples import Lease
from rollex.protocol.segments import Segment, Segments, extend_segments, truncate_segments
from rollex.protocol.swarm import SwarmNotice
from rollex.weights.swarm.pacing import BYTES_PER_MBIT
from rollex.worker.reservations import SwitchForecast
from rollex.worker.submission import Submission, build_submission

# The time from an announcement until the machine uses that version, in step intervals.
DELIVERY_SHARE_RANGE = 0.03, 0.13
# The machines of time 0 start evenly within this time.
START_SPREAD_S = 2.0
# Timers fire on multiples of this, so that many machines share one wake-up of the process.
_TICK_S = 0.025
# Differs between processes, whose samples would otherwise arrive together.
_TICK_OFFSET_S = random.uniform(0, _TICK_S)


@dataclass(slots=True)
class _Sequence:
    lease: Lease
    truth: SampleTruth
    segments: Segments
    # The tokens that `segments` cover, and those of them that the ledger has confirmed.
    reserved_count: int
    confirmed_count: int


class ProtocolMachine(ProtocolSession):
    """It has no modelled link, holds every version at once, and prefetches no leases."""

    def __init__(self, context: FleetContext, group: SessionGroup, machine: Machine) -> None:
        code = context.shard.invites.get(machine.account)
        invite = decode_invite(code) if code else context.open_invite
        hardware = machine.hardware
        super().__init__(group, invite, hardware.slot_count, choose_local_host(invite, machine))
        self.has_connected = asyncio.Event()
        self._context, self._machine = context, machine
        self._log = MachineLog(context, machine)
        self._calls = ConnectionLog(self._log)
        workload = context.workload
        upload_mbit_s = hardware.upload_mbit_s * hardware.upload_cap_share
        byte_scale = workload.model.weight_byte_scale
        self._swarm = SwarmClient(self, upload_mbit_s * BYTES_PER_MBIT * byte_scale)
        self._window = Interval(workload.measure_from_s, workload.measure_until_s)
        self._tokens_per_s = hardware.slot_tokens_per_s
        self._forecast = SwitchForecast()
        self._announced_version = -1
        # None until the machine starts to generate.
        self._version: int | None = None
        self._weights_hashes: dict[int, bytes] = {}
        # By sample ID.
        self._sequences: dict[int, _Sequence] = {}
        self._is_started = False
        self._standing_count = 0
        self._generated_count = 0.0
        self._advanced_at = self._heartbeat_at = time.monotonic()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_due_at = math.inf

    async def run(self) -> None:
        machine, clock = self._machine, self._context.clock
        if machine.arrives_at_s > 0:
            await clock.sleep_until(machine.arrives_at_s)
        self.connect()
        try:
            await clock.sleep_until(random.uniform(0, START_SPREAD_S))
            self._is_started = True
            self._update_slots()
            await clock.sleep_until(
                min(machine.departs_at_s, 2 * self._context.workload.duration_s)
            )
            if machine.says_goodbye and self.is_attached:
                self.send_message(messages.Goodbye())
        finally:
            self._stop()

    def list_lease_ids(self) -> list[int]:
        return list(self._sequences)

    def send_message(self, message: messages.WorkerMessage) -> None:
        if isinstance(message, messages.Commit | messages.Reveal) and not self.is_stopped:
            self._calls.record_request(message, 0.0)
        super().send_message(message)

    def send_demand(self) -> None:
        now = time.monotonic()
        self._heartbeat_at = now + HEARTBEAT_INTERVAL_S
        self._set_timer(self._heartbeat_at, now)
        reservations = [
            messages.Reservation(sample_id, each.segments)
            for sample_id, each in self._sequences.items()
            if each.confirmed_count < each.reserved_count
        ]
        count = self._standing_count = self._count_free_slots()
        token_count = 1 + int(self._forecast.compute_horizon(0, now).target_s * self._tokens_per_s)
        self.send_awaited_message(
            messages.Demand(self._version, count, self.last_sample_id, token_count, reservations)
        )

    def handle_message(self, message: messages.GatewayMessage) -> None:
        self._calls.record_reply(message)
        if isinstance(message, messages.Grant):
            self._handle_grant(message)
        elif isinstance(message, messages.Announcement):
            self._handle_manifest(self.group.open_manifest(message.manifest))
        elif isinstance(message, messages.Welcome):
            self._context.status.connected_count += 1
            self.has_connected.set()
            self._cancel_leases(message.lost_sample_ids, "lost")
            self._swarm.join_mesh(message.download_token)
        elif isinstance(message, SwarmNotice):
            self._swarm.handle_notice(message)

    def handle_result(self, submission: Submission, refusal: messages.Refusal | None) -> None:
        self._log.remove_submission(submission)
        if refusal is not None:
            self._context.samples[submission.sample_id].refusal = str(refusal.reason)

    def handle_disconnect(self) -> None:
        self._calls.close()
        self._swarm.leave_mesh()
        self._context.status.connected_count -= self.is_attached
        self._log.truth.disconnection_count += self.is_attached and not self.is_stopped

    def estimate_offline_s(self) -> float:
        self._advance_sequences(time.monotonic())
        if self._count_free_slots() or not self._sequences:
            return 0.0
        token_count = min(
            min(each.confirmed_count, each.truth.token_count) - each.truth.generated_token_count
            for each in self._sequences.values()
        )
        return min(
            token_count / self._tokens_per_s, random.uniform(0.5, 1.5) * HEARTBEAT_INTERVAL_S
        )

    def _stop(self) -> None:
        """The session's socket stays open and silent, as after the loss of a network."""
        self._advance_sequences(time.monotonic())
        self.is_stopped = True
        self.handle_disconnect()
        self.is_attached = False
        generating_s = self._generated_count / self._tokens_per_s
        idle_s = self.slot_count * self._machine.compute_awake_s(*self._window) - generating_s
        slot_seconds = {SlotUse.GENERATING: generating_s, SlotUse.WAITING_FOR_LEASE: idle_s}
        self._log.truth.slot_seconds.update(slot_seconds)

    def _count_free_slots(self) -> int:
        is_ready = self._is_started and self._version is not None
        return max(0, self.slot_count - len(self._sequences)) * is_ready

    def _handle_manifest(self, manifest: Manifest) -> None:
        if manifest.version <= self._announced_version:
            return
        now, self._announced_version = time.monotonic(), manifest.version
        self._context.recorder.append(
            Observe(now, now, self._machine.index, manifest.version, manifest.weights_hash)
        )
        self._forecast.record_manifest(manifest, now)
        stale_ids = [
            sample_id
            for sample_id, each in self._sequences.items()
            if each.lease.version < manifest.min_context_version
        ]
        if stale_ids:
            self._cancel_leases(stale_ids, "stale")
            self.send_message(messages.Release(stale_ids, is_failure=False))
        if self._version is None:
            self._install_version(manifest)
        else:
            self._swarm.start_download(manifest)
            step_s = self._context.workload.learner.step_interval_s
            delay_s = step_s * random.uniform(*DELIVERY_SHARE_RANGE)
            asyncio.get_running_loop().call_later(delay_s, self._install_version, manifest)

    def _install_version(self, manifest: Manifest) -> None:
        if manifest.version == self._announced_version and not self.is_stopped:
            self._swarm.finish_download()
            self._forecast.record_download(manifest.version, time.monotonic())
            self._version = manifest.version
            self._weights_hashes[manifest.version] = manifest.weights_hash
            self._update_slots(is_version_new=True)

    def _handle_grant(self, grant: messages.Grant) -> None:
        if not (grant.leases or grant.reserved or grant.cancelled_sample_ids):
            return
        self._advance_sequences(time.monotonic())
        self._cancel_leases(grant.cancelled_sample_ids, "cancelled")
        for reserved in grant.reserved:
            if sequence := self._sequences.get(reserved.sample_id):
                sequence.confirmed_count = max(sequence.confirmed_count, reserved.token_count)
        self._standing_count -= len(grant.leases)
        for lease in grant.leases:
            truth, count = self._context.samples[lease.sample_id], lease.token_count
            truth.started_at_s, truth.progress = truth.leased_at_s, Progress.STARTED
            segments = (Segment(lease.version, count),)
            self._sequences[lease.sample_id] = _Sequence(lease, truth, segments, count, count)
        self._update_slots()

    def _cancel_leases(self, sample_ids: list[int], cause: str) -> None:
        for sample_id in sample_ids:
            if sequence := self._sequences.pop(sample_id, None):
                sequence.truth.progress, sequence.truth.refusal = Progress.CANCELLED, cause
                sequence.truth.ended_at_s = self._context.clock.get_time_s()

    def _advance_sequences(self, now: float) -> None:
        elapsed_s, self._advanced_at = now - self._advanced_at, now
        if not (self._sequences and elapsed_s > 0) or self.is_stopped:
            return
        time_s = now - self._context.clock.started_at
        window_share = self._window.compute_overlap(time_s - elapsed_s, time_s) / elapsed_s
        step_count = elapsed_s * self._tokens_per_s * min(1, self.slot_count / len(self._sequences))
        for each in self._sequences.values():
            previous_count = each.truth.generated_token_count
            count = min(previous_count + step_count, each.confirmed_count, each.truth.token_count)
            each.truth.generated_token_count = count
            self._generated_count += (count - previous_count) * window_share

    def _update_slots(self, *, is_version_new: bool = False) -> None:
        """Submit the finished samples, reserve tokens, and send a demand if one is due."""
        if self.is_stopped:
            return
        now = time.monotonic()
        self._advance_sequences(now)
        for sequence in list(self._sequences.values()):
            if sequence.truth.generated_token_count >= sequence.truth.token_count:
                self._finish_sequence(sequence)
        has_reservations, delay_s = self._reserve_tokens(now, is_version_new)
        self._set_timer(now + delay_s, now)
        if not self.is_attached:
            return
        is_outdated = is_version_new or self._count_free_slots() > self._standing_count
        if has_reservations or is_outdated or now >= self._heartbeat_at:
            self.send_demand()
        self._set_timer(self._heartbeat_at, now)

    def _reserve_tokens(self, now: float, is_version_new: bool) -> tuple[bool, float]:
        """Return whether any were reserved, and the time until a sequence next needs attention."""
        if self._version is None or not self._sequences:
            return False, math.inf
        margin_s, target_s = self._forecast.compute_horizon(0, now)
        margin_count, sequences = margin_s * self._tokens_per_s, self._sequences.values()
        is_due = is_version_new or any(
            each.reserved_count - each.truth.generated_token_count <= margin_count
            for each in sequences
        )
        min_count = math.inf
        for each in sequences:
            count = each.truth.generated_token_count
            if is_due:
                total = max(int(count + target_s * self._tokens_per_s), each.reserved_count) + 1
                each.segments = extend_segments(each.segments, self._version, total)
                each.reserved_count = total
            min_count = min(min_count, each.reserved_count - margin_count - count)
            if each.confirmed_count >= each.truth.token_count:
                min_count = min(min_count, each.truth.token_count - count)
        return is_due, min_count / self._tokens_per_s

    def _set_timer(self, due_at: float, now: float) -> None:
        if due_at < self._timer_due_at:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_due_at = due_at
            delay_s = (max(due_at, now) // _TICK_S + 1.1) * _TICK_S + _TICK_OFFSET_S - now
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer, self._timer_due_at = None, math.inf
        self._update_slots()

    def _finish_sequence(self, sequence: _Sequence) -> None:
        lease, truth = sequence.lease, sequence.truth
        del self._sequences[lease.sample_id]
        prompt = self._context.problems[lease.problem_index].prompt
        tokens = SyntheticSequence(
            GenerationRequest(prompt, lease.seed, SAMPLING),
            SamplePlan(truth.token_count, bool(truth.reward)),
        )
        segments = truncate_segments(sequence.segments, truth.token_count) or ()
        for segment in segments:
            tokens.append_tokens(self._weights_hashes[segment.version], segment.token_count)
        truth.segments = segments if len(segments) > 1 else ()
        generation = replace(tokens.build_generation(), segments=truth.segments)
        truth.ended_at_s, truth.progress = self._context.clock.get_time_s(), Progress.FINISHED
        submission = build_submission(
            self.key,
            self.run_id,
            lease,
            self._weights_hashes[lease.version],
            encode_payload(Payload(generation, truth.reward)),
            truth.ended_at_s - truth.leased_at_s,
        )
        self._log.add_submission(submission, Provenance(False, truth.reward, lease.version))
        self.submit_sample(submission)
