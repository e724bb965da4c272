"""One training run: a fleet, a verifier and the built-in learner around one `Exchange`."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import nullcontext
from dataclasses import dataclass
from random import Random

from msgspec import structs
from threadpoolctl import threadpool_limits

from rollex.bench.forgery.fleet import STEP_MS, Fleet
from rollex.bench.forgery.forgers import ForgerKind
from rollex.bench.forgery.ledger import InProcessLedger
from rollex.environments.arithmetic import ArithmeticEnvironment
from rollex.execution.inline import InlineRunner
from rollex.learner.batches import TrainingSample, create_batch
from rollex.learner.builtin.checkpoints import decode_checkpoint
from rollex.learner.builtin.evaluation import Evaluator
from rollex.learner.builtin.options import LearnerOptions
from rollex.learner.builtin.trainer import Trainer
from rollex.learner.group_comparison import GroupComparison
from rollex.learner.screen import SeededScreen
from rollex.policies.transformer import TransformerPolicy
from rollex.protocol.batches import SampleRecord
from rollex.protocol.commands import Verdict
from rollex.protocol.errors import RollexError
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import decode_payload
from rollex.protocol.samples import Sample
from rollex.protocol.settings import RunSettings, VerificationSettings
from rollex.verifier.verdicts import reexecute_samples, rescore_samples

DEFAULT_SETTINGS = RunSettings()
# A re-execution takes one round.
_ROUND_MS = STEP_MS // 4
_MAX_STALL_MS = 100 * STEP_MS


@dataclass(frozen=True)
class Defense:
    """With `has_hard_cap`, the verifier itself never exceeds `max_audit_rate`."""

    min_audit_rate: float
    max_audit_rate: float
    has_screen: bool = False
    has_group_comparison: bool = False
    has_hard_cap: bool = False
    probation_count: int = 0


@dataclass(frozen=True)
class Scenario:
    """`arrivals` lists (step, kind) for each trusted forger. `checkpoint` is the warm start."""

    seed: int
    checkpoint: bytes
    step_count: int
    defense: Defense
    honest_count: int
    arrivals: Sequence[tuple[int, ForgerKind]]
    # Whether a banned forger returns at once under a new identity.
    has_sybils: bool = False
    # Its `verification` is replaced by that of `defense`.
    settings: RunSettings = DEFAULT_SETTINGS


@dataclass(frozen=True)
class Outcome:
    # For each forger, in order of arrival, how many of its forged samples were trained on.
    forged_counts: dict[ForgerKind, list[int]]
    ban_counts: dict[ForgerKind, int]
    honest_ban_count: int
    trained_count: int
    # Of acknowledged samples.
    reexecuted_share: float
    honest_flagged_share: float
    expired_share: float
    mean_lag: float
    # Held-out accuracy by version.
    accuracies: dict[int, float]
    # Of the samples that were trained on, by their worker's kind; None is honest.
    rewards: dict[ForgerKind | None, list[float]]


def run_scenario(scenario: Scenario) -> Outcome:
    with threadpool_limits(1):
        return asyncio.run(_Simulation(scenario).run())


class _Simulation:
    def __init__(self, scenario: Scenario) -> None:
        defense, environment = scenario.defense, ArithmeticEnvironment()
        verification = VerificationSettings(
            defense.min_audit_rate,
            defense.max_audit_rate,
            audit_hold_s=_ROUND_MS / 1000,
            probation_count=defense.probation_count,
        )
        self._scenario = scenario
        self._settings = structs.replace(scenario.settings, verification=verification)
        self._options = LearnerOptions()
        sampling = self._settings.sampling
        self._problems = environment.load_problems()
        self._ledger = InProcessLedger(self._settings, len(self._problems), scenario.seed)
        optimizer = decode_checkpoint(scenario.checkpoint)
        self._trainer = Trainer(optimizer, self._options.learning_rate)
        self._screen = SeededScreen(self._trainer.measure_deviations, self._options.screen_rate)
        self._comparison = GroupComparison()
        self._evaluator = Evaluator(environment, environment.load_held_out_problems(), sampling)
        self._versions = [self._trainer.weights]
        self._fleet = Fleet(
            self._ledger, environment, self._problems, self._versions, Random(scenario.seed)
        )
        self._runner = InlineRunner(TransformerPolicy(), environment, sampling)
        self._pending_verdicts: list[Verdict] = []
        self._rescore_count = 0
        self._audit_count = 0
        self._flagged_ids: set[int] = set()
        self._lag_sum = 0
        self._trained: list[SampleRecord] = []

    async def run(self) -> Outcome:
        scenario = self._scenario
        for _ in range(scenario.honest_count):
            self._fleet.add_worker(None)
        accuracies = {0: self._evaluator.measure_accuracy(self._trainer.weights)}
        for step in range(scenario.step_count):
            for arrival_step, kind in scenario.arrivals:
                if arrival_step == step:
                    self._fleet.add_worker(kind)
            samples = await self._collect_samples()
            self._trainer.train_step(samples)
            self._trained += [sample.record for sample in samples]
            self._lag_sum += sum(step - sample.record.version for sample in samples)
            # The fleet works on the base version while the learner trains.
            for _ in range(STEP_MS // _ROUND_MS):
                await self._run_round()
            self._versions.append(self._trainer.weights)
            self._ledger.publish_version()
            version = step + 1
            if version % self._options.evaluate_every_steps == 0 or version == scenario.step_count:
                accuracies[version] = self._evaluator.measure_accuracy(self._trainer.weights)
        return self._summarize_run(accuracies)

    async def _collect_samples(self) -> list[TrainingSample]:
        """Claim, screen and seal until the batch is full, as `stream_batches` does."""
        ledger, settings = self._ledger, self._settings
        samples: list[TrainingSample] = []
        deadline_ms = ledger.time_ms + _MAX_STALL_MS
        while missing_count := settings.min_batch_samples - len(samples):
            records = ledger.claim_samples(missing_count)
            if not records:
                if ledger.time_ms > deadline_ms:
                    raise RollexError(f"step {ledger.version} got no batch: {ledger.get_status()}")
                await self._run_round()
                continue
            claimed = {record.sample_id: self._read_sample(record) for record in records}
            suspect_ids = []
            if self._scenario.defense.has_screen:
                suspect_ids = self._screen.select_suspects([*claimed.values()], ledger.version)
            if self._scenario.defense.has_group_comparison:
                suspect_ids += self._comparison.select_suspects([*claimed.values()])
            self._flagged_ids.update(suspect_ids)
            contents = ledger.seal_batch(records, suspect_ids)
            sealed = [claimed[sample_id] for sample_id in contents.sample_ids]
            batch = create_batch(ledger.version, 0, sealed, contents.statistics, contents.baselines)
            samples += batch.samples
        return samples

    def _read_sample(self, record: SampleRecord) -> TrainingSample:
        payload = self._ledger.payloads[record.payload_digest]
        problem = self._problems[record.problem_index]
        return TrainingSample(record, problem, decode_payload(payload).generation, payload)

    async def _run_round(self) -> None:
        ledger = self._ledger
        ledger.advance_time(_ROUND_MS)
        ledger.report_verdicts(self._pending_verdicts)
        for kind in self._fleet.run_round():
            if self._scenario.has_sybils:
                self._fleet.add_worker(kind, reputation=0)
        rescores = ledger.take_rescores()
        self._rescore_count += len(rescores)
        payloads = self._get_payloads(rescores)
        ledger.report_verdicts(
            await rescore_samples(self._runner, self._problems, rescores, payloads)
        )
        self._pending_verdicts = await self._run_audits(is_stalled=not rescores)

    async def _run_audits(self, *, is_stalled: bool) -> list[Verdict]:
        defense, capacity = self._scenario.defense, MAX_SAMPLES_PER_COMMAND
        if defense.has_hard_cap:
            budget = int(defense.max_audit_rate * self._rescore_count) - self._audit_count
            # Samples that wait for audits can stop admission, and with it the budget's growth.
            capacity = max(budget, int(is_stalled))
        by_version = defaultdict(list)
        for sample in self._ledger.take_audits(capacity):
            by_version[sample.version].append(sample)
            self._audit_count += 1
        verdicts = []
        for samples in by_version.values():
            payloads = self._get_payloads(samples)
            verdicts += await reexecute_samples(
                self._runner, self._use_version, self._problems, samples, payloads
            )
        return verdicts

    def _use_version(self, version: int) -> nullcontext[Weights]:
        return nullcontext(self._versions[version])

    def _get_payloads(self, samples: list[Sample]) -> list[bytes]:
        return [self._ledger.payloads[sample.payload_digest] for sample in samples]

    def _summarize_run(self, accuracies: dict[int, float]) -> Outcome:
        kinds, forged_ids = self._fleet.kinds, self._fleet.forged_sample_ids
        by_worker = Counter(s.worker_id for s in self._trained if s.sample_id in forged_ids)
        forged_counts = defaultdict(list)
        for worker_id, kind in kinds.items():
            if kind is not None:
                forged_counts[kind].append(by_worker[worker_id])
        ban_counts = Counter(kinds[ban.worker_id] for ban in self._ledger.list_bans())
        rewards = defaultdict(list)
        for sample in self._trained:
            rewards[kinds[sample.worker_id]].append(sample.reward or 0.0)
        return Outcome(
            dict(forged_counts),
            {kind: ban_counts[kind] for kind in forged_counts},
            ban_counts[None],
            len(self._trained),
            self._audit_count / self._rescore_count,
            len(self._flagged_ids - forged_ids) / self._rescore_count,
            self._ledger.get_status().sample_counts["expired"] / self._rescore_count,
            self._lag_sum / len(self._trained),
            accuracies,
            dict(rewards),
        )
