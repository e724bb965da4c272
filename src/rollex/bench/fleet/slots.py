"""A machine's slots: the runner that sleeps instead of generating, and its time accounts."""

import math
from collections.abc import Sequence

from rollex.bench.fleet.calls import MachineLog, Provenance
from rollex.bench.fleet.misbehavior import Misbehavior
from rollex.bench.metrics.truth import Progress, SampleTruth, SlotUse
from rollex.bench.workload.machines import Machine
from rollex.environments.interface import Score
from rollex.execution.interface import Failure, Job
from rollex.policies.interface import Comparison
from rollex.protocol.manifests import Weights

SLOT_RESTART_S = 5.0


class SlotMeter:
    """Attributes all of a machine's awake slot time in the measuring window to one `SlotUse`."""

    def __init__(self, machine: Machine, log: MachineLog) -> None:
        self._machine = machine
        self._clock = log.context.clock
        self._workload = log.context.workload
        self._slot_seconds = log.truth.slot_seconds
        self._idle_count = machine.hardware.slot_count
        self._idle_use = SlotUse.DISCONNECTED
        self._idle_since_s = -math.inf

    def set_idle_use(self, use: SlotUse) -> None:
        if use is not self._idle_use:
            self.flush_idle_time()
            self._idle_use = use

    def flush_idle_time(self) -> None:
        self.change_idle_count(0, self._clock.get_time_s())

    def change_idle_count(self, change: int, now_s: float) -> None:
        self.add_interval(self._idle_use, self._idle_since_s, now_s, self._idle_count)
        self._idle_since_s = now_s
        self._idle_count += change

    def add_interval(self, use: SlotUse, start_s: float, end_s: float, slot_count: int = 1) -> None:
        start_s = max(start_s, self._workload.measure_from_s)
        end_s = min(end_s, self._workload.measure_until_s)
        if slot_count and start_s < end_s:
            seconds = slot_count * self._machine.compute_awake_s(start_s, end_s)
            self._slot_seconds[use] = self._slot_seconds.get(use, 0.0) + seconds


class SleepingRunner:
    """A `Runner` that takes as long as the machine's hardware would, and only generates."""

    batch_size = 1
    is_scoring_deterministic = True

    def __init__(
        self, machine: Machine, log: MachineLog, meter: SlotMeter, misbehavior: Misbehavior
    ) -> None:
        self.slot_count = machine.hardware.slot_count
        # Of the payloads that the worker has not yet turned into submissions, by sample ID.
        self.provenances: dict[int, Provenance] = {}
        self._machine = machine
        self._context = log.context
        self._meter = meter
        self._misbehavior = misbehavior

    async def compute_fingerprint(self) -> bytes:
        return self._context.model.policy.compute_fingerprint()

    async def generate_payloads(
        self, weights: Weights, jobs: Sequence[Job]
    ) -> Sequence[bytes | Failure]:
        (job,) = jobs
        context = self._context
        sample = context.samples[job.sample_id]
        sample.started_at_s = start_s = context.clock.get_time_s()
        sample.progress = Progress.STARTED
        first_lease_time_s = context.tasks.get_first_lease_time_s(job.task_id)
        try:
            if self._machine.is_honest and context.model.is_poisoned(
                job.task_id, first_lease_time_s
            ):
                sample.progress = Progress.CRASHED
                await self._occupy_slot(start_s, [(SlotUse.POISONED, SLOT_RESTART_S)])
                return [Failure(f"task {job.task_id} crashed its slot")]
            return [await self._generate_payload(weights, job, sample, start_s)]
        finally:
            sample.ended_at_s = context.clock.get_time_s()

    async def score_payloads(
        self, jobs: Sequence[Job], payloads: Sequence[bytes]
    ) -> Sequence[Score | Failure]:
        return [Failure("a simulated worker scores only what it generates")] * len(jobs)

    async def verify_payloads(
        self, weights: Weights, jobs: Sequence[Job], payloads: Sequence[bytes]
    ) -> Sequence[Comparison | Failure]:
        return [Failure("a simulated worker verifies nothing")] * len(jobs)

    async def close(self) -> None:
        """The runner holds no resources, and the machine's next worker uses it again."""

    async def _generate_payload(
        self, weights: Weights, job: Job, sample: SampleTruth, start_s: float
    ) -> bytes | Failure:
        model, tokens_per_s = self._context.model, self._machine.hardware.slot_tokens_per_s
        plan = model.plan_sample(job.problem.prompt, job.seed, weights.version, start_s)
        sample.token_count, sample.reward = plan.token_count, float(plan.is_correct)
        output = self._misbehavior.choose_output(weights, job, plan)
        phases = [
            (SlotUse.GENERATING, output.token_count / tokens_per_s),
            (SlotUse.SCORING, model.draw_score_seconds(job.task_id, sample.leased_at_s)),
        ]
        try:
            await self._occupy_slot(start_s, phases)
        finally:
            awake_s = self._machine.compute_awake_s(start_s, self._context.clock.get_time_s())
            sample.generated_token_count = min(output.token_count, awake_s * tokens_per_s)
        sample.progress, sample.generated_token_count = Progress.FINISHED, output.token_count
        if output.payload is None:
            return Failure("the sample is withheld")
        self.provenances[job.sample_id] = output.provenance
        return output.payload

    async def _occupy_slot(self, start_s: float, phases: list[tuple[SlotUse, float]]) -> None:
        """Sleep through `phases`, each a use and its awake seconds, and account for the time."""
        clock, machine = self._context.clock, self._machine
        self._meter.change_idle_count(-1, start_s)
        try:
            work_s = sum(seconds for _, seconds in phases)
            await clock.sleep_until(machine.compute_end_time(start_s, work_s))
        finally:
            now_s = clock.get_time_s()
            self._meter.change_idle_count(1, now_s)
            for use, seconds in [*phases, (SlotUse.DRIVER_DELAY, math.inf)]:
                end_s = min(machine.compute_end_time(start_s, seconds), now_s)
                self._meter.add_interval(use, start_s, end_s)
                start_s = end_s
