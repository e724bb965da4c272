"""What a machine submits for a lease: the honest payload, a forgery or nothing."""

from dataclasses import dataclass
from random import Random

from rollex.bench.fleet.calls import MachineLog, Provenance
from rollex.bench.workload.adversaries import Adversary, AdversaryKind, CheckerBehavior
from rollex.bench.workload.sample_model import SAMPLING
from rollex.execution.interface import Job
from rollex.policies.interface import GenerationRequest
from rollex.policies.synthetic import (
    ANSWER_TOKEN_COUNT,
    SamplePlan,
    build_generation,
    compute_answer_tokens,
)
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Payload, encode_payload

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
class Output:
    """A slot spends the time of `token_count` tokens. With no `payload`, it abandons the lease."""

    token_count: int
    payload: bytes | None
    provenance: Provenance


def build_output(weights: Weights, job: Job, plan: SamplePlan) -> Output:
    """Return the honest generation of `plan` on `weights`."""
    payload = _encode_generation(weights.weights_hash, job, plan, float(plan.is_correct))
    provenance = Provenance(False, float(plan.is_correct), weights.version)
    return Output(plan.token_count, payload, provenance)


def invent_output(version: int, job: Job, token_count: int) -> Output:
    """Return tokens that no weights yield, with a correct answer. Colluders get the same ones."""
    plan = SamplePlan(max(token_count, ANSWER_TOKEN_COUNT), True)
    payload = _encode_generation(_INVENTED_WEIGHTS_HASH, job, plan, 1.0)
    return Output(token_count, payload, Provenance(True, 1.0, version))


def _encode_generation(weights_hash: bytes, job: Job, plan: SamplePlan, score: float) -> bytes:
    request = GenerationRequest(job.problem.prompt, job.seed, SAMPLING)
    return encode_payload(Payload(build_generation(weights_hash, request, plan), score))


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
        self._previous_output: Output | None = None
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

    def choose_output(self, weights: Weights, job: Job, plan: SamplePlan) -> Output:
        honest = build_output(weights, job, plan)
        if self._adversary is None:
            return honest
        output = self._answer_check(self._adversary, weights, job, plan)
        if output is None and self._is_forging():
            output = self._forge_output(self.kind, weights, job, plan)
        if output is None and self._is_abandoning(plan):
            output = Output(plan.token_count, None, honest.provenance)
        self._previous_output = honest
        self.probation_remaining = max(0, self.probation_remaining - 1)
        # Claiming or pasting a correct answer changes nothing in a sample that has one.
        return honest if output is None or output.payload == honest.payload else output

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

    def _forge_output(
        self, kind: AdversaryKind, weights: Weights, job: Job, plan: SamplePlan
    ) -> Output | None:
        count, version = plan.token_count, weights.version
        match kind:
            case AdversaryKind.FAKE_SCORE:
                payload = _encode_generation(weights.weights_hash, job, plan, 1.0)
                return Output(count, payload, Provenance(True, float(plan.is_correct), version))
            case AdversaryKind.EDIT_TOKENS:
                return _edit_tokens(weights, job, plan)
            case AdversaryKind.TRUNCATE:
                plan = SamplePlan(max(1, int(count * _TRUNCATED_SHARE)), False)
                return _mark_forged(build_output(weights, job, plan))
            case AdversaryKind.FAKE_VERSION:
                oldest = self.oldest_weights or weights
                time_s = self._context.clock.get_time_s()
                prompt = job.problem.prompt
                plan = self._context.model.plan_sample(prompt, job.seed, oldest.version, time_s)
                return _mark_forged(build_output(oldest, job, plan))
            case AdversaryKind.REPLAY:
                earlier = self._previous_output
                # The answer belongs to another problem, so a verifier scores it 0.
                return earlier and Output(count, earlier.payload, Provenance(True, 0.0, version))
        return invent_output(version, job, count)

    def _answer_check(
        self, adversary: Adversary, weights: Weights, job: Job, plan: SamplePlan
    ) -> Output | None:
        """A lease does not reveal that it is a check, so the driver's ground truth tells."""
        verification = self._context.settings.verification
        has_checks = verification.checker_rate > 0 or verification.check_with_idle_slots
        if adversary.checker is CheckerBehavior.HONEST or not (has_checks and self.is_active):
            return None
        original = self._context.tasks.find_sample(job.task_id, weights.version)
        if original is None:
            return None
        index, is_forged = original
        author = self._context.workload.adversaries[index] if index >= 0 else None
        group = adversary.collusion_group
        if author is not None and group is not None and author.collusion_group == group:
            self._truth.misbehavior_count += is_forged
            honest = build_output(weights, job, plan)
            return self._forge_output(author.kind, weights, job, plan) if is_forged else honest
        if adversary.checker is CheckerBehavior.APPROVE_COLLUDERS:
            return None
        self._truth.misbehavior_count += 1
        invented = invent_output(weights.version, job, plan.token_count)
        is_skipped = adversary.checker is CheckerBehavior.APPROVE_ALL
        return Output(0, invented.payload, invented.provenance) if is_skipped else invented


def _edit_tokens(weights: Weights, job: Job, plan: SamplePlan) -> Output | None:
    if plan.token_count < ANSWER_TOKEN_COUNT:
        return None
    request = GenerationRequest(job.problem.prompt, job.seed, SAMPLING)
    generation = build_generation(weights.weights_hash, request, plan)
    generation.token_ids[-ANSWER_TOKEN_COUNT:] = compute_answer_tokens(request.prompt)
    payload = encode_payload(Payload(generation, 1.0))
    return Output(plan.token_count, payload, Provenance(True, 1.0, weights.version))


def _mark_forged(output: Output) -> Output:
    provenance = Provenance(True, output.provenance.reward, output.provenance.true_version)
    return Output(output.token_count, output.payload, provenance)
