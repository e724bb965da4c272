"""A simulated engine process: the shipped batch on a decoder whose steps are spans of time."""

import asyncio
import contextlib
import math
from collections.abc import Iterator
from dataclasses import dataclass

from rollex.bench.fleet.calls import MachineLog, Provenance
from rollex.bench.fleet.misbehavior import Misbehavior, PlannedOutput
from rollex.bench.fleet.slots import SlotMeter
from rollex.bench.metrics.truth import SampleTruth, SlotUse
from rollex.bench.workload.machines import Machine
from rollex.bench.workload.sample_model import SAMPLING
from rollex.execution.batch import ContinuousBatch
from rollex.execution.decode_loop import DECODE_CALL_S
from rollex.execution.interface import DecodedSteps, Failure, Job, Output, TokenLimit
from rollex.policies.interface import GenerationRequest
from rollex.policies.synthetic import SyntheticSequence
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Generation, Payload, decode_accepted_payload, encode_payload
from rollex.protocol.seeds import PositionSeeds

PROCESS_RESTART_S = 5.0

# What one slot does, in order: each use with its awake seconds.
_Phases = list[tuple[SlotUse, float]]


@dataclass(slots=True)
class _Sequence:
    truth: SampleTruth
    output: PlannedOutput
    tokens: SyntheticSequence
    # In tokens; negative while the prompt is being processed.
    position: float

    @property
    def stop_position(self) -> int:
        """That at which it ends or is suspended."""
        limit = self.tokens.token_limit
        return (
            self.output.token_count
            if limit >= self.tokens.plan.token_count
            else min(limit, self.output.token_count)
        )


class _SimulatedDecoder:
    """A `Decoder` whose next step generates `step_token_count` tokens of each sequence."""

    def __init__(self, log: MachineLog, misbehavior: Misbehavior) -> None:
        self.step_token_count = 0.0
        # All by sample ID. Jobs and outputs stay until they are scored.
        self.jobs: dict[int, Job] = {}
        self.outputs: dict[int, PlannedOutput] = {}
        self.sequences: dict[int, _Sequence] = {}
        self._context = log.context
        self._misbehavior = misbehavior

    def load_weights(self, weights: Weights) -> None:
        self.weights = weights

    def add_sequence(self, sequence_id: int, request: GenerationRequest) -> None:
        context, truth = self._context, self._context.samples[sequence_id]
        plan = context.model.plan_sample(
            request.prompt, request.seed, self.weights.version, truth.started_at_s or 0.0
        )
        truth.token_count, truth.reward = plan.token_count, float(plan.is_correct)
        output = self._misbehavior.choose_output(self.weights, self.jobs[sequence_id], plan)
        tokens = SyntheticSequence(output.request, output.plan)
        # The step that processes the prompt yields the first token.
        tokens.append_tokens(output.weights_hash or self.weights.weights_hash, 1)
        table = context.workload.samples
        position = -table.prompt_tokens * table.prefill_cost_share
        self.outputs[sequence_id] = output
        self.sequences[sequence_id] = _Sequence(truth, output, tokens, position)

    def limit_sequence(
        self, sequence_id: int, token_count: int, position_seeds: PositionSeeds | None
    ) -> None:
        self.sequences[sequence_id].tokens.token_limit = token_count

    def remove_sequence(self, sequence_id: int) -> None:
        del self.sequences[sequence_id]

    def count_tokens(self, sequence_id: int) -> int:
        return self.sequences[sequence_id].tokens.token_count

    def decode_step(self) -> dict[int, Generation]:
        generations = {}
        for sequence_id, sequence in list(self.sequences.items()):
            output, tokens = sequence.output, sequence.tokens
            sequence.position = min(
                sequence.position + self.step_token_count, sequence.stop_position
            )
            sequence.truth.generated_token_count = max(0.0, sequence.position)
            is_finished = sequence.position == output.token_count
            total = tokens.plan.token_count if is_finished else max(1, int(sequence.position))
            weights_hash = output.weights_hash or self.weights.weights_hash
            tokens.append_tokens(weights_hash, total - tokens.token_count)
            if is_finished and tokens.is_finished:
                generations[sequence_id] = self.sequences.pop(sequence_id).tokens.build_generation()
        return generations


def _plan_phases(sequence: _Sequence, switch_s: float, token_s: float) -> _Phases:
    remaining_count = sequence.stop_position - max(0.0, sequence.position)
    return [
        (SlotUse.SWITCHING_VERSION, switch_s),
        (SlotUse.PREFILL, max(0.0, -sequence.position) * token_s),
        (SlotUse.GENERATING, remaining_count * token_s),
    ]


class SimulatedEngine:
    """An `EngineHandle` that merges the consecutive calls in which nothing changes into one."""

    def __init__(
        self, machine: Machine, log: MachineLog, meter: SlotMeter, misbehavior: Misbehavior
    ) -> None:
        # Of the payloads that the worker has not yet turned into submissions, by sample ID.
        self.provenances: dict[int, Provenance] = {}
        self._machine = machine
        self._context = log.context
        self._meter = meter
        self._first_uses = log.truth.first_uses
        self._decoder = _SimulatedDecoder(log, misbehavior)
        self._batch: ContinuousBatch | None = None
        self._has_change = asyncio.Event()
        self._scorers = asyncio.Semaphore(machine.hardware.slot_count)

    def end_call(self) -> None:
        """Make the current call return when a real one next would."""
        self._has_change.set()

    def forget_job(self, job: Job) -> None:
        self._decoder.jobs.pop(job.sample_id, None)
        self._decoder.outputs.pop(job.sample_id, None)
        if job.sample_id in self._decoder.sequences:
            self.end_call()

    def is_poisoned(self, job: Job) -> bool:
        issued_at_s = self._context.tasks.get_first_lease_time_s(job.task_id)
        return self._machine.is_honest and self._context.model.is_poisoned(job.task_id, issued_at_s)

    async def decode_steps(
        self, weights: Weights, kept_ids: list[int], added: list[Job], limits: dict[int, TokenLimit]
    ) -> DecodedSteps | Failure:
        decoder, switch_s = self._decoder, 0.0
        if any(map(self.is_poisoned, added)):
            self._batch = None
            decoder.sequences.clear()
            await self._hold_slots(len(kept_ids) + len(added), SlotUse.POISONED, PROCESS_RESTART_S)
            return Failure("a task crashed the process")
        if self._batch is None:
            self._batch = ContinuousBatch(decoder, weights)
        elif decoder.weights.version != weights.version:
            switch_s = self._context.workload.model.switch_s
        if not self._first_uses or weights.version > self._first_uses[-1][1]:
            self._first_uses.append((self._context.clock.get_time_s() + switch_s, weights.version))
        decoder.jobs |= {job.sample_id: job for job in added}
        requests = {
            job.sample_id: GenerationRequest(job.problem.prompt, job.seed, SAMPLING)
            for job in added
        }
        failures = self._batch.update_sequences(weights, kept_ids, requests)
        self._batch.limit_sequences(limits)
        # After a call that adds jobs, the loop may have more to add.
        if added:
            self._has_change.set()
        else:
            self._has_change.clear()
        batch = self._batch
        return DecodedSteps(failures | await self._run_steps(batch, switch_s), batch.count_tokens())

    async def run_tool(self, job: Job, payload: bytes) -> Failure:
        return Failure("a simulated machine runs no tools")

    async def report_scores(
        self, jobs: list[Job], payloads: list[bytes], *, is_idle: bool
    ) -> list[bytes | Failure]:
        self._meter.change_scoring_count(len(jobs))
        try:
            async with self._scorers:
                context, clock = self._context, self._context.clock
                score_s = sum(
                    context.model.draw_score_seconds(
                        job.task_id, context.samples[job.sample_id].leased_at_s
                    )
                    for job in jobs
                )
                await clock.sleep_until(self._machine.compute_end_time(clock.get_time_s(), score_s))
        finally:
            self._meter.change_scoring_count(-len(jobs))
        return list(map(self._report_score, jobs, payloads))

    def _report_score(self, job: Job, payload: bytes) -> bytes | Failure:
        output = self._decoder.outputs.get(job.sample_id)
        if output is None or output.is_withheld:
            return Failure("the sample is withheld")
        self.provenances[job.sample_id] = output.provenance
        generation = decode_accepted_payload(payload).generation
        if output.weights_hash is None:
            self._context.samples[job.sample_id].segments = generation.segments
        return encode_payload(Payload(generation, output.score))

    async def _run_steps(self, batch: ContinuousBatch, switch_s: float) -> dict[int, Output]:
        """Advance the sequences by the time that passes, also if the call is cancelled."""
        clock, machine = self._context.clock, self._machine
        active = [s for s in self._decoder.sequences.values() if s.position < s.stop_position]
        # Sequences in excess of the slots share their time.
        hardware, start_s = machine.hardware, clock.get_time_s()
        tokens_per_s = hardware.slot_tokens_per_s * min(
            1, hardware.slot_count / max(1, len(active))
        )
        slots = [_plan_phases(sequence, switch_s, 1 / tokens_per_s) for sequence in active] or [[]]
        ends_s = [sum(seconds for _, seconds in phases) for phases in slots]
        min_work_s = 0.0
        try:
            with self._occupy_slots(start_s, slots):
                await self._wait_for_change(machine.compute_end_time(start_s, min(ends_s)))
                work_s = min(ends_s)
                if self._has_change.is_set():
                    work_s = min(work_s, machine.compute_awake_s(start_s, clock.get_time_s()))
                call_count = 1 + max(work_s, switch_s) // DECODE_CALL_S
                work_s = min(call_count * DECODE_CALL_S, max(ends_s))
                for phases, end_s in zip(slots, ends_s, strict=True):
                    phases.append((SlotUse.BATCH_TAIL, max(0.0, work_s - end_s)))
                await clock.sleep_until(machine.compute_end_time(start_s, work_s))
                # A timer can fire early, and rounding must not leave part of a token.
                min_work_s = work_s + 1e-9
        finally:
            awake_s = max(min_work_s, machine.compute_awake_s(start_s, clock.get_time_s()))
            self._decoder.step_token_count = max(0.0, awake_s - switch_s) * tokens_per_s
            outputs = batch.decode_step()
        return outputs

    async def _wait_for_change(self, deadline_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(deadline_s - self._context.clock.get_time_s()):
                await self._has_change.wait()

    async def _hold_slots(self, slot_count: int, use: SlotUse, duration_s: float) -> None:
        start_s = self._context.clock.get_time_s()
        with self._occupy_slots(start_s, [[(use, duration_s)]] * slot_count):
            await self._context.clock.sleep_until(
                self._machine.compute_end_time(start_s, duration_s)
            )

    @contextlib.contextmanager
    def _occupy_slots(self, start_s: float, slots: list[_Phases]) -> Iterator[None]:
        """Attribute the time of the block to the phases of `slots`."""
        slot_count = min(len(slots), self._machine.hardware.slot_count)
        self._meter.change_idle_count(-slot_count, start_s)
        try:
            yield
        finally:
            now_s = self._context.clock.get_time_s()
            self._meter.change_idle_count(slot_count, now_s)
            for phases in slots:
                self._record_phases(phases, start_s, now_s, slot_count / len(slots))

    def _record_phases(self, phases: _Phases, start_s: float, now_s: float, share: float) -> None:
        for use, seconds in [*phases, (SlotUse.DRIVER_DELAY, math.inf)]:
            if seconds:
                end_s = min(self._machine.compute_end_time(start_s, seconds), now_s)
                self._meter.add_interval(use, start_s, end_s, share)
                start_s = end_s
