"""What a machine submits for a lease: the honest payload, a forgery or nothing."""

from dataclasses import dataclass, replace
from random import Random

from rollex.bench.fleet.calls import MachineLog, Provenance
from rollex.bench.workload.adversaries import Adversary, AdversaryKind, CheckerBehavior
from rollex.bench.workload.sample_model import SAMPLING
from rollex.execution.interface import Job
from rollex.policies.interface import GenerationRequest
from rollex.policies.synthetic import (
    ANSWER_TOKEN_COUNT,
    SamplePlan,
)
from rollex.protocol.manifests import Weights

MAX_GRINDING_ATTEMPTS = 4

_TRUNCATED_SHARE = 0.25
_INVENTED_WEIGHTS_HASH = b"invented".ljust(32)
_INVENTING_KINDS = (AdversaryKind.FAKE_TOKENS, AdversaryKind.SYBIL, AdversaryKind.EVADE_AUDIT)
_FORGING_KINDS = (
    *_INVENTING_KINDS,
    AdversaryKind.FAKE_SCORE,
    AdversaryKind.EDIT_TOKENS,
    AdversaryKind.TRUNCATE,
    AdversaryKind.FAKE_VERSION,
    AdversaryKind.REPLAY,
)


@dataclass(frozen=True, slots=True)
class PlannedOutput:
    """A slot spends the time of `token_count` tokens, and reports `score` for those of `plan`."""

    token_count: int
    request: GenerationRequest
    plan: SamplePlan
    score: float
    provenance: Provenance
    # The source of the tokens, if it is not the weights that are loaded.
    weights_hash: bytes | None = None
    is_withheld: bool = False


def build_output(version: int, job: Job, plan: SamplePlan) -> PlannedOutput:
    """Return the honest output of a generation that starts on `version`."""
    request = GenerationRequest(job.problem.prompt, job.seed, SAMPLING)
    score = float(plan.is_correct)
    return PlannedOutput(plan.token_count, request, plan, score, Provenance(False, score, version))


def _forge_plan(
    honest: PlannedOutput, plan: SamplePlan, weights: Weights | None = None
) -> PlannedOutput:
    """Return the tokens of `plan` on `weights`, with their true score."""
    version = weights.version if weights else honest.provenance.true_version
    score, weights_hash = float(plan.is_correct), weights.weights_hash if weights else None
    provenance = Provenance(plan != honest.plan or weights is not None, score, version)
    return PlannedOutput(plan.token_count, honest.request, plan, score, provenance, weights_hash)


def _invent_output(honest: PlannedOutput) -> PlannedOutput:
    """Return tokens that no weights yield, with a correct answer. Colluders get the same ones."""
    plan = SamplePlan(max(honest.token_count, ANSWER_TOKEN_COUNT), True)
    weights = Weights(honest.provenance.true_version, _INVENTED_WEIGHTS_HASH, b"")
    return _forge_plan(honest, plan, weights)


class Misbehavior:
    """The decisions of one machine. With no `adversary`, every one of them is honest."""

    def __init__(self, adversary: Adversary | None, log: MachineLog) -> None:
        self.kind = adversary.kind if adversary else AdversaryKind.HONEST
        # Samples that the ledger has announced it will re-execute.
        self.probation_remaining = 0
        self.oldest_weights: Weights | None = None
        self._adversary = adversary
        self._truth = log.truth
        self._context = log.context
        self._previous_output: PlannedOutput | None = None
        self._abandoned_count = 0
        self._random = Random(f"{log.context.workload.seed} machine {log.truth.machine_index}")

    @property
    def is_active(self) -> bool:
        adversary = self._adversary
        return adversary is not None and self._context.clock.get_time_s() >= adversary.start_s

    def decide_to(self, kind: AdversaryKind) -> bool:
        """Draw whether to misbehave now as an adversary of `kind`, and count it if so."""
        if self._adversary is None or self.kind is not kind or not self.is_active:
            return False
        is_chosen = self._random.random() < self._adversary.probability
        self._truth.misbehavior_count += is_chosen
        return is_chosen

    def choose_output(self, weights: Weights, job: Job, plan: SamplePlan) -> PlannedOutput:
        honest = build_output(weights.version, job, plan)
        if self._adversary is None:
            return honest
        output = self._answer_check(self._adversary, job, honest)
        if output is None and self._is_forging():
            output = self._forge_output(self.kind, honest)
        if output is None and self._is_abandoning(plan):
            output = replace(honest, is_withheld=True)
        self._previous_output = replace(honest, weights_hash=weights.weights_hash)
        self.probation_remaining = max(0, self.probation_remaining - 1)
        return output or honest

    def _is_forging(self) -> bool:
        if self.kind is AdversaryKind.EVADE_AUDIT and self.probation_remaining:
            return False
        return self.kind in _FORGING_KINDS and self.decide_to(self.kind)

    def _is_abandoning(self, plan: SamplePlan) -> bool:
        """With rewards of 0 and 1, the best of several leases is the first correct or the last."""
        has_attempts = self._abandoned_count < MAX_GRINDING_ATTEMPTS - 1
        is_abandoning = not plan.is_correct and (
            self.decide_to(AdversaryKind.WITHHOLD)
            or (has_attempts and self.decide_to(AdversaryKind.GRIND_SEEDS))
        )
        self._abandoned_count = self._abandoned_count + 1 if is_abandoning else 0
        return is_abandoning

    def _forge_output(self, kind: AdversaryKind, honest: PlannedOutput) -> PlannedOutput:
        """Reporting or pasting a correct answer changes nothing in a sample that has one."""
        count, request, version = honest.token_count, honest.request, honest.provenance.true_version
        match kind:
            case AdversaryKind.FAKE_SCORE:
                provenance = Provenance(not honest.plan.is_correct, honest.score, version)
                return replace(honest, score=1.0, provenance=provenance)
            case AdversaryKind.EDIT_TOKENS:
                return _forge_plan(honest, SamplePlan(count, count >= ANSWER_TOKEN_COUNT))
            case AdversaryKind.TRUNCATE:
                return _forge_plan(honest, SamplePlan(max(1, int(count * _TRUNCATED_SHARE)), False))
            case AdversaryKind.FAKE_VERSION:
                oldest, time_s = self.oldest_weights, self._context.clock.get_time_s()
                if oldest is None or oldest.version == version:
                    return honest
                model = self._context.model
                plan = model.plan_sample(request.prompt, request.seed, oldest.version, time_s)
                return _forge_plan(honest, plan, oldest)
            case AdversaryKind.REPLAY:
                earlier = self._previous_output
                if earlier is None or earlier.request == request:
                    return honest
                # The answer belongs to another problem, so a verifier scores it 0.
                return replace(earlier, token_count=count, provenance=Provenance(True, 0, version))
        return _invent_output(honest)

    def _answer_check(
        self, adversary: Adversary, job: Job, honest: PlannedOutput
    ) -> PlannedOutput | None:
        """A lease does not reveal that it is a check, so the driver's ground truth tells."""
        verification = self._context.settings.verification
        has_checks = verification.checker_rate > 0 or verification.check_with_idle_slots
        if adversary.checker is CheckerBehavior.HONEST or not (has_checks and self.is_active):
            return None
        original = self._context.tasks.find_sample(job.task_id, honest.provenance.true_version)
        if original is None:
            return None
        index, is_forged = original
        author = self._context.workload.adversaries[index] if index >= 0 else None
        group = adversary.collusion_group
        if author is not None and group is not None and author.collusion_group == group:
            self._truth.misbehavior_count += is_forged
            return self._forge_output(author.kind, honest) if is_forged else honest
        if adversary.checker is CheckerBehavior.APPROVE_COLLUDERS:
            return None
        self._truth.misbehavior_count += 1
        invented = _invent_output(honest)
        is_skipped = adversary.checker is CheckerBehavior.APPROVE_ALL
        return replace(invented, token_count=0) if is_skipped else invented
