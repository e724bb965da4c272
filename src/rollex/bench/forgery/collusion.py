"""How often a forged sample gets a trusted check when volunteer checkers collude.

It compares the production design, in which a checker can only accuse, with an alternative that
exists only here: a committee of volunteers that may clear a drawn sample. Every trusted check is
reported as a pass, so that no ban cuts the count short. Payloads are labels, because only their
equality matters.
"""

from enum import StrEnum
from random import Random

from msgspec import Struct

from rollex.bench.forgery.ledger import InProcessLedger
from rollex.protocol.batches import SampleRecord
from rollex.protocol.commands import Outcome, Verdict
from rollex.protocol.samples import Lease, Sample
from rollex.protocol.settings import RunSettings, VerificationSettings

FLOOR_RATE = 0.05
COMMITTEE_SIZE = 3

_WORKER_COUNT = 100
_SLOT_COUNT = 2
_ROUND_MS = 1000
# The fleet offers 400 samples per step, and the learner takes 256.
_ROUNDS_PER_STEP = 2
_TOKEN_COUNT = 23
_FORGED_SUFFIX = b" forged"


class CheckerDesign(StrEnum):
    # These two spend the same volunteer work.
    ACCUSE = "accuse"
    COMMITTEE = "committee"
    ACCUSE_WHEN_IDLE = "accuse_when_idle"


class CollusionResult(Struct):
    colluding_share: float
    design: CheckerDesign
    forged_count: int
    # Shares of the forged and of the honest samples that a trusted verifier re-executed.
    forged_checked_share: float
    honest_checked_share: float
    # Forged samples that were drawn for a check and passed on the word of volunteers.
    cleared_forged_count: int
    volunteer_checks_per_sample: float


def measure_collusion(
    colluding_share: float, design: CheckerDesign, step_count: int, seed: int
) -> CollusionResult:
    """Colluders forge every task that they lease first, and repeat each other's forgeries."""
    return _CollusionRun(colluding_share, design, seed).run(step_count)


class _CollusionRun:
    def __init__(self, colluding_share: float, design: CheckerDesign, seed: int) -> None:
        verification = VerificationSettings(
            FLOOR_RATE,
            FLOOR_RATE,
            checker_rate=FLOOR_RATE * COMMITTEE_SIZE if design is CheckerDesign.ACCUSE else 0,
            check_with_idle_slots=design is CheckerDesign.ACCUSE_WHEN_IDLE,
        )
        self._settings = RunSettings(verification=verification)
        self._ledger = InProcessLedger(self._settings, 1000, seed)
        self._random = Random(seed)
        self._colluding_share = colluding_share
        self._design = design
        self._worker_ids = [self._ledger.enroll_worker(_SLOT_COUNT) for _ in range(_WORKER_COUNT)]
        self._colluder_ids = set(self._worker_ids[: round(colluding_share * _WORKER_COUNT)])
        # By task ID: whether its first lease went to a colluder.
        self._is_task_forged: dict[int, bool] = {}
        self._checked_ids: set[int] = set()
        self._cleared_ids: set[int] = set()
        self._committee_check_count = 0

    def run(self, step_count: int) -> CollusionResult:
        ledger, trained = self._ledger, []
        while ledger.version < step_count:
            for _ in range(_ROUNDS_PER_STEP):
                self._run_round()
            count = self._settings.min_batch_samples
            claimed = ledger.claim_samples(count, allow_partial=True)
            if claimed:
                sealed_ids = set(ledger.seal_batch(claimed, allow_partial=True).sample_ids)
                trained += [record for record in claimed if record.sample_id in sealed_ids]
                ledger.publish_version()
        forged_ids = {sample.sample_id for sample in trained if self._is_forged(sample)}
        honest_ids = {sample.sample_id for sample in trained} - forged_ids
        check_count = self._committee_check_count + ledger.get_status().sample_counts["duplicate"]
        return CollusionResult(
            self._colluding_share,
            self._design,
            len(forged_ids),
            len(forged_ids & self._checked_ids) / len(forged_ids),
            len(honest_ids & self._checked_ids) / len(honest_ids),
            len(forged_ids & self._cleared_ids),
            check_count / len(trained),
        )

    def _run_round(self) -> None:
        ledger = self._ledger
        ledger.advance_time(_ROUND_MS)
        self._random.shuffle(self._worker_ids)
        for worker_id in self._worker_ids:
            for lease in ledger.request_leases(worker_id, _SLOT_COUNT) or ():
                payload = self._write_payload(worker_id, lease)
                ledger.submit_sample(worker_id, lease, payload, _TOKEN_COUNT)
            self._run_checks()

    def _write_payload(self, worker_id: int, lease: Lease) -> bytes:
        is_colluder = worker_id in self._colluder_ids
        is_forged = self._is_task_forged.setdefault(lease.task_id, is_colluder) and is_colluder
        return b"%d %d%b" % (lease.task_id, lease.version, _FORGED_SUFFIX if is_forged else b"")

    def _run_checks(self) -> None:
        # Equal rewards hide forgeries from the risk ranking, which is the worst case.
        verdicts = [Verdict(s.sample_id, False, Outcome.PASS) for s in self._ledger.take_rescores()]
        has_committee = self._design is CheckerDesign.COMMITTEE
        for sample in self._ledger.take_audits():
            is_cleared = has_committee and self._is_committee_unanimous(sample)
            (self._cleared_ids if is_cleared else self._checked_ids).add(sample.sample_id)
            verdicts.append(Verdict(sample.sample_id, True, Outcome.PASS))
        self._ledger.report_verdicts(verdicts)

    def _is_committee_unanimous(self, sample: Sample) -> bool:
        self._committee_check_count += COMMITTEE_SIZE
        others = [worker_id for worker_id in self._worker_ids if worker_id != sample.worker_id]
        lease = Lease(sample.sample_id, sample.task_id, 0, sample.seed, sample.version)
        reported = self._ledger.payloads[sample.payload_digest]
        return all(
            self._write_payload(member_id, lease) == reported
            for member_id in self._random.sample(others, COMMITTEE_SIZE)
        )

    def _is_forged(self, sample: Sample | SampleRecord) -> bool:
        return self._ledger.payloads[sample.payload_digest].endswith(_FORGED_SUFFIX)
