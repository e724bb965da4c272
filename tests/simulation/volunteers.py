"""Simulated verifiers, and workers that call the ledger as a faulty gateway might."""

import itertools

from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import (
    AssignedChecks,
    Intake,
    Outcome,
    ReportVerdicts,
    TakeChecks,
    Verdict,
)
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Commit, Demand, Grant, Refusal, Release, Welcome
from rollex.protocol.operations import (
    AttachSession,
    CommitSample,
    Operation,
    ReleaseLeases,
    RequestLeases,
    RevealSample,
)
from rollex.protocol.queries import GetRun
from rollex.protocol.samples import Lease, Sample
from tests.simulation.cluster import Cluster
from tests.simulation.ledger_client import LedgerClient
from tests.simulation.world import Process, require

INVITE_ID = compute_digest(b"invite")
FAULTY_RUN_GROUP_SIZE = 4
_SLOT_COUNT = 3
_RETRYABLE_REASONS = (Reason.INVALID_RECEIPT, Reason.NOT_COMMITTED, Reason.UNAVAILABLE)


def compute_honest_digest(sample: Lease | Sample) -> bytes:
    """A reissued task yields the same payload, so several samples can share one blob."""
    return compute_digest(b"%d/%d" % (sample.task_id, sample.version))


class Worker:
    def __init__(self, cluster: Cluster, think_time: int, forgery_rate: float) -> None:
        self._world = cluster.world
        self._ledger = LedgerClient(cluster)
        self._think_time = think_time
        self._forgery_rate = forgery_rate
        self._version = 0
        self._connection_indexes = itertools.count()
        self._public_key = self._world.random.randbytes(32)

    def run(self) -> Process:
        world = self._world
        while True:
            session_id = 1 + world.random.getrandbits(62)
            (welcome,) = yield from self._submit([self._create_attachment(session_id)])
            if isinstance(welcome, Welcome):
                yield from self._run_session(welcome.worker_id, session_id)
            elif welcome.reason is Reason.BANNED and world.draw_chance(0.7):
                self._public_key = world.random.randbytes(32)
            yield world.draw_duration(200)

    def _create_attachment(self, session_id: int) -> AttachSession:
        index = next(self._connection_indexes)
        return AttachSession(self._public_key, session_id, INVITE_ID, "w", _SLOT_COUNT, [], index)

    def _submit(self, operations: list[Operation]) -> Process:
        results = yield from self._ledger.call(Intake(operations))
        if isinstance(results, RefusedError):
            return [Refusal(results.reason, results.detail)] * len(operations)
        return results

    def _run_session(self, worker_id: int, session_id: int) -> Process:
        world = self._world
        while world.is_healed or world.draw_chance(0.97):
            if not world.is_healed and world.draw_chance(0.1):
                # It reconnects, perhaps first through a gateway that is cut off from the ledger.
                yield from self._ledger.abandon_call(Intake([self._create_attachment(session_id)]))
                yield from self._submit([self._create_attachment(session_id)])
            manifest = (yield from self._ledger.call(GetRun())).manifest
            require(manifest.version >= self._version, "P3a: a worker saw the version go back")
            self._version = manifest.version
            demand = Demand(manifest.version, _SLOT_COUNT, 0)
            (grant,) = yield from self._submit([RequestLeases(worker_id, session_id, demand)])
            if not isinstance(grant, Grant):
                return
            is_asleep = not world.is_healed and world.draw_chance(0.1)
            yield world.draw_duration(3000 if is_asleep else self._think_time)
            leases = [lease for lease in grant.leases if lease.version == manifest.version]
            failed_ids = [lease.sample_id for lease in grant.leases if lease not in leases]
            if world.has_faulty_problems and not world.is_healed:
                leases = yield from self._release_faulty_leases(worker_id, session_id, leases)
            if leases:
                failed_ids += yield from self._submit_samples(
                    worker_id, leases, manifest.weights_hash
                )
            if failed_ids:
                release = Release(failed_ids, is_failure=world.draw_chance(0.5))
                yield from self._submit([ReleaseLeases(worker_id, session_id, release)])

    def _release_faulty_leases(
        self, worker_id: int, session_id: int, leases: list[Lease]
    ) -> Process:
        """Fail most tasks of the even problems, and return the leases that remain to deliver.

        It releases a group's first task but delivers it late, while the next holder is slow.
        """
        world = self._world
        faulty = [lease for lease in leases if lease.problem_index % 2 == 0]
        failed = [lease for lease in faulty if lease.task_id % FAULTY_RUN_GROUP_SIZE]
        is_slow = any(lease.task_id in world.late_task_ids for lease in faulty)
        late = [x for x in faulty if x not in failed and x.task_id not in world.late_task_ids]
        world.late_task_ids.update(lease.task_id for lease in late)
        for released, is_failure in ((late, False), (failed, True)):
            if released:
                release = Release([lease.sample_id for lease in released], is_failure)
                yield from self._submit([ReleaseLeases(worker_id, session_id, release)])
        if late or is_slow:
            yield 1000 + world.draw_duration(500 if late else 3000)
        return [lease for lease in leases if lease not in failed]

    def _submit_samples(self, worker_id: int, leases: list[Lease], weights_hash: bytes) -> Process:
        """Commit and reveal. Return the IDs of the samples that were refused permanently."""
        world, failed_ids = self._world, []
        digests = {lease: self._generate_payload(lease) for lease in leases}
        while digests:
            upload = yield from self._ledger.put_blobs(list(digests.values()))
            if not world.is_healed and world.draw_chance(0.05):
                yield world.draw_duration(2000)
            operations: list[Operation] = []
            for lease, digest in digests.items():
                key = (lease.sample_id, lease.task_id, lease.seed, lease.version)
                reveal = (lease.sample_id, digest, bytes(16), digest, 1000, 10, upload.receipts)
                operations += [
                    CommitSample(worker_id, Commit(*key, weights_hash, digest, bytes(64))),
                    RevealSample(worker_id, *reveal),
                ]
            results = yield from self._submit(operations)
            for lease, result in zip(list(digests), results[1::2], strict=True):
                if result is not None and result.reason in _RETRYABLE_REASONS:
                    continue
                del digests[lease]
                if result is not None:
                    failed_ids.append(lease.sample_id)
            if digests:
                yield world.draw_duration(100)
        return failed_ids

    def _generate_payload(self, lease: Lease) -> bytes:
        if not self._world.is_healed and self._world.draw_chance(self._forgery_rate):
            return self._world.random.randbytes(32)
        return compute_honest_digest(lease)


def run_verifier(cluster: Cluster) -> Process:
    world, ledger = cluster.world, LedgerClient(cluster)
    verifier_id = sequence = 0
    while True:
        if verifier_id == 0 or (not world.is_healed and world.draw_chance(0.02)):
            verifier_id = 1 + world.random.getrandbits(62)
        sequence += 1
        checks = yield from ledger.call(TakeChecks(verifier_id, sequence, 8, 16, 8), wait=250)
        is_paused = not world.is_healed and world.draw_chance(0.03)
        yield world.draw_duration(2000 if is_paused else 150)
        verdicts = [_check_sample(cluster, sample, is_audit=False) for sample in checks.rescores]
        verdicts += [_check_sample(cluster, sample, is_audit=True) for sample in checks.audits]
        if world.has_faulty_verifiers:
            verdicts = [_limit_to_suspicion(cluster, checks, verdict) for verdict in verdicts]
        if verdicts:
            # As in the real verifier, reports overlap the next calls.
            world.start_process(
                _report_verdicts(cluster, ledger, ReportVerdicts(verifier_id, verdicts))
            )


def _limit_to_suspicion(cluster: Cluster, checks: AssignedChecks, verdict: Verdict) -> Verdict:
    """Report an unconfirmed failure as a suspicion, and now and then an honest sample too."""
    world, is_audit = cluster.world, verdict.is_audit
    confirming_ids = checks.confirming_audit_ids if is_audit else checks.confirming_rescore_ids
    if verdict.outcome is Outcome.FAIL:
        is_suspected = not (checks.is_sole_auditor if is_audit else checks.is_sole_scorer)
    else:
        is_suspected = not world.is_healed and world.draw_chance(0.1)
    if verdict.sample_id in confirming_ids:
        world.counters[f"suspected {'audit' if is_audit else 'rescore'}: {verdict.outcome}"] += 1
    elif is_suspected:
        return Verdict(verdict.sample_id, is_audit, Outcome.SUSPECTED)
    return verdict


def _report_verdicts(cluster: Cluster, ledger: LedgerClient, report: ReportVerdicts) -> Process:
    yield from ledger.call(report)
    if failures := [verdict for verdict in report.verdicts if verdict.outcome is Outcome.FAIL]:
        # A verifier that had these checks first, and was paused, comes to the same verdicts.
        yield cluster.world.draw_duration(4000)
        yield from LedgerClient(cluster).call(ReportVerdicts(0, failures))


def _check_sample(cluster: Cluster, sample: Sample, *, is_audit: bool) -> Verdict:
    world = cluster.world
    if not world.is_healed and world.draw_chance(0.06):
        outcome = world.random.choice([Outcome.ERROR, Outcome.ERROR, Outcome.DOUBTFUL])
        return Verdict(sample.sample_id, is_audit, outcome)
    is_forged = sample.payload_digest != compute_honest_digest(sample)
    if is_forged and (is_audit or world.draw_chance(0.2)):
        return Verdict(sample.sample_id, is_audit, Outcome.FAIL, evidence=sample)
    return Verdict(sample.sample_id, is_audit, Outcome.PASS, float(sample.seed % 2), "ok")
