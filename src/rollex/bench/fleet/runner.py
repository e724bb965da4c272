"""The runner of a simulated machine: the shipped decode loop on a simulated engine."""

from collections.abc import Sequence

from rollex.bench.fleet.calls import MachineLog
from rollex.bench.fleet.engine import SimulatedEngine
from rollex.bench.fleet.misbehavior import Misbehavior
from rollex.bench.fleet.slots import SlotMeter
from rollex.bench.metrics.truth import Progress
from rollex.bench.workload.machines import Machine
from rollex.execution.decode_loop import DecodeLoop
from rollex.execution.interface import Failure, Job, Output
from rollex.execution.progress import DecodeProgress
from rollex.protocol.manifests import Weights


class SleepingRunner:
    """Behaves as a `ProcessGenerationRunner` with one engine, which batches `concurrency` jobs."""

    batch_size = 1
    is_stepwise = True
    can_run_tools = False

    def __init__(
        self, machine: Machine, log: MachineLog, meter: SlotMeter, misbehavior: Misbehavior
    ) -> None:
        self.slot_count = machine.hardware.slot_count
        self._context = log.context
        self._meter = meter
        self._engine = SimulatedEngine(machine, log, meter, misbehavior)
        self.progress = DecodeProgress()
        self._loop = DecodeLoop(self._engine, self.progress)
        self.provenances = self._engine.provenances

    async def compute_fingerprint(self) -> bytes:
        return self._context.model.policy.compute_fingerprint()

    def load_weights(self, weights: Weights) -> None:
        self._engine.end_call()
        self._loop.load_weights(weights)

    async def unload_weights(self, min_version: int) -> None:
        self._engine.end_call()
        await self._loop.unload_weights(min_version)

    def update_job(self, job: Job) -> None:
        sequence, seeds = self.progress.sequences.get(job.sample_id), job.position_seeds
        # A new reservation changes nothing in the engine until its seeds arrive.
        if sequence and seeds and seeds.token_count > sequence.token_limit:
            self._engine.end_call()
        self._loop.update_job(job)

    async def generate_payloads(self, jobs: Sequence[Job]) -> Sequence[Output | Failure]:
        [job] = jobs
        sample = self._context.samples[job.sample_id]
        sample.started_at_s, sample.progress = self._context.clock.get_time_s(), Progress.STARTED
        self._engine.end_call()
        self._meter.change_job_count(1)
        try:
            [result] = await self._loop.generate_payloads(jobs)
        finally:
            self._meter.change_job_count(-1)
            sample.ended_at_s = self._context.clock.get_time_s()
            self._engine.forget_job(job)
        if sample.progress is Progress.STARTED and not (
            isinstance(result, Failure) and result.lacks_weights
        ):
            has_crashed = isinstance(result, Failure) and self._engine.is_poisoned(job)
            sample.progress = Progress.CRASHED if has_crashed else Progress.FINISHED
        return [result]

    async def close(self) -> None:
        """The machine's next worker uses the runner again."""
        await self._loop.close()
