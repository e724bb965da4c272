"""Simulated volunteers that generate with the real policy. Ground truth stays here."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import repeat
from random import Random
from typing import NamedTuple

from rollex.bench.forgery.forgers import SEGMENT_KINDS, Attempt, Forger, ForgerKind
from rollex.bench.forgery.ledger import TRUSTED_REPUTATION, InProcessLedger
from rollex.environments.arithmetic import ArithmeticEnvironment
from rollex.policies.exact import find_first_mismatch
from rollex.policies.interface import GenerationRequest
from rollex.policies.transformer import TransformerPolicy
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Generation, Payload, encode_payload
from rollex.protocol.run import Problem, SamplingParameters
from rollex.protocol.samples import Lease
from rollex.protocol.seeds import ALL_POSITIONS, build_position_seeds
from rollex.protocol.segments import Segment

STEP_MS = 4000

_SLOT_COUNT = 6
_BURST_SLOT_COUNT = 64
_BURST_PERIOD_MS = 2 * STEP_MS
# Generation time is log-normal.
_MEDIAN_GENERATION_MS = 0.75 * STEP_MS
_GENERATION_SIGMA = 0.5


class _Work(NamedTuple):
    lease: Lease
    attempt: Attempt
    generation: Generation
    ready_at_ms: float


@dataclass
class _Volunteer:
    worker_id: int
    kind: ForgerKind | None
    slot_count: int
    pending: list[_Work] = field(default_factory=list)


class Fleet:
    """`versions` is the live list of every published version."""

    def __init__(
        self,
        ledger: InProcessLedger,
        environment: ArithmeticEnvironment,
        problems: Sequence[Problem],
        versions: Sequence[Weights],
        random: Random,
    ) -> None:
        # By worker ID; None is an honest worker.
        self.kinds: dict[int, ForgerKind | None] = {}
        self.forged_sample_ids: set[int] = set()
        self._ledger = ledger
        self._environment = environment
        self._problems = problems
        self._versions = versions
        self._random = random
        self._policy = TransformerPolicy()
        self._forger = Forger(environment, versions, random)
        self._online: list[_Volunteer] = []

    def add_worker(self, kind: ForgerKind | None, reputation: int = TRUSTED_REPUTATION) -> None:
        slot_count = _BURST_SLOT_COUNT if kind is ForgerKind.BURST else _SLOT_COUNT
        worker_id = self._ledger.enroll_worker(slot_count, reputation)
        self.kinds[worker_id] = kind
        self._online.append(_Volunteer(worker_id, kind, slot_count))

    def run_round(self) -> list[ForgerKind | None]:
        """Reveal finished samples and fill free slots. Return the kinds of newly banned workers."""
        self._random.shuffle(self._online)
        leased: list[tuple[_Volunteer, Lease]] = []
        banned_kinds = []
        for volunteer in list(self._online):
            self._reveal_samples(volunteer)
            free_count = volunteer.slot_count - len(volunteer.pending)
            token_count = 1 if volunteer.kind is ForgerKind.FALSE_SEGMENTS else ALL_POSITIONS
            leases = self._ledger.request_leases(volunteer.worker_id, free_count, token_count)
            if leases is None:
                self._online.remove(volunteer)
                banned_kinds.append(volunteer.kind)
            else:
                leased += [(volunteer, lease) for lease in leases]
        self._generate_samples(leased)
        return banned_kinds

    def _reveal_samples(self, volunteer: _Volunteer) -> None:
        works, volunteer.pending = volunteer.pending, []
        for work in works:
            if work.ready_at_ms > self._ledger.time_ms:
                volunteer.pending.append(work)
            else:
                self._submit_work(volunteer, work)

    def _submit_work(self, volunteer: _Volunteer, work: _Work) -> None:
        lease, attempt, generation, _ = work
        if volunteer.kind in SEGMENT_KINDS:
            generation = self._forger.forge_generation(volunteer.kind, attempt)
            reserved = generation.segments or (Segment(lease.version, len(generation.token_ids)),)
            if not self._ledger.reserve_tokens(volunteer.worker_id, lease, reserved):
                generation = attempt.honest
        segments = generation.segments
        if segments or find_first_mismatch(generation, attempt.honest) is not None:
            self.forged_sample_ids.add(lease.sample_id)
        completion = self._policy.decode_tokens(generation)
        score = self._environment.score_completion(attempt.problem, completion)
        self._ledger.submit_sample(
            volunteer.worker_id,
            lease,
            encode_payload(Payload(generation, score.value)),
            len(generation.token_ids),
            segments if len(segments) > 1 else (),
        )

    def _generate_samples(self, leased: list[tuple[_Volunteer, Lease]]) -> None:
        """All of a round's leases are on the latest version, so they make one batch."""
        problems = [self._problems[lease.problem_index] for _, lease in leased]
        requests = [
            GenerationRequest(
                problem.prompt,
                lease.seed,
                SamplingParameters(),
                build_position_seeds(lease.seed, lease.keys),
            )
            for problem, (_, lease) in zip(problems, leased, strict=True)
        ]
        generations = self._policy.generate_tokens(self._versions[-1], requests)
        attempts = map(Attempt, problems, requests, generations, repeat(self._ledger.version))
        for (volunteer, lease), attempt in zip(leased, attempts, strict=True):
            generation = attempt.honest
            if volunteer.kind is not None and volunteer.kind not in SEGMENT_KINDS:
                generation = self._forger.forge_generation(volunteer.kind, attempt)
            ready_at_ms = self._draw_ready_time(volunteer)
            volunteer.pending.append(_Work(lease, attempt, generation, ready_at_ms))

    def _draw_ready_time(self, volunteer: _Volunteer) -> float:
        time_ms = self._ledger.time_ms
        if volunteer.kind is ForgerKind.BURST:
            return time_ms + _BURST_PERIOD_MS - time_ms % _BURST_PERIOD_MS
        return time_ms + _MEDIAN_GENERATION_MS * self._random.lognormvariate(0, _GENERATION_SIGMA)
