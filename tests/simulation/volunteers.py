"""Simulated workers that call the ledger as a faulty gateway might."""

import itertools

from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import (
    Intake,
)
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Commit, Demand, Grant, Refusal, Release, Welcome
from rollex.protocol.operations import (
    AttachSession,
    BundleResult,
    Operation,
    ReleaseLeases,
    RevealBundle,
    RevealSample,
)
from rollex.protocol.queries import GetRun
from rollex.protocol.samples import Lease
from tests.simulation.cluster import Cluster
from tests.simulation.ground_truth import compute_claim, compute_honest_digest
from tests.simulation.ledger_client import LedgerClient
from tests.simulation.world import Process, require
from tests.support.demands import create_update, extract_grant

INVITE_ID = compute_digest(b"invite")
FAULTY_RUN_GROUP_SIZE = 6
_SLOT_COUNT = 3
_RETRYABLE_REASONS = (Reason.INVALID_RECEIPT, Reason.UNAVAILABLE)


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
            operation = create_update(worker_id, session_id, demand)
            grant = extract_grant(operation, *(yield from self._submit([operation])))
            if not isinstance(grant, Grant):
                return
            is_asleep = not world.is_healed and world.draw_chance(0.1)
            yield world.draw_duration(3000 if is_asleep else self._think_time)
            leases = [lease for lease in grant.leases if lease.version == manifest.version]
            failed_ids = [lease.sample_id for lease in grant.leases if lease not in leases]
            if world.has_faulty_problems:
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

        It releases a group's first task but delivers it late, while the next holder is slow. The
        others fail after that task is reissued, or else it would be closed with them.
        """
        world, size = self._world, FAULTY_RUN_GROUP_SIZE
        faulty = [lease for lease in leases if lease.problem_index % 2 == 0]
        failed = [lease for lease in faulty if lease.task_id % size]
        reissued_ids = world.late_task_ids.intersection(lease.task_id for lease in faulty)
        late = [x for x in faulty if x not in failed and x.task_id not in reissued_ids]
        world.late_task_ids.update(lease.task_id for lease in late)
        world.reissued_task_ids |= reissued_ids
        for released, is_failure in ((late, False), (failed, True)):
            first_ids = {lease.task_id - lease.task_id % size for lease in released}
            for _ in range(10 * is_failure):
                if first_ids and first_ids.isdisjoint(world.reissued_task_ids):
                    yield 100
            if released:
                release = Release([lease.sample_id for lease in released], is_failure)
                yield from self._submit([ReleaseLeases(worker_id, session_id, release)])
        if late or reissued_ids:
            yield (2000 if late else 3000) + world.draw_duration(500 if late else 3000)
        return [lease for lease in leases if lease not in failed]

    def _submit_samples(self, worker_id: int, leases: list[Lease], weights_hash: bytes) -> Process:
        """Commit and reveal. Return the IDs of the samples that were refused permanently."""
        world, failed_ids = self._world, []
        digests = {lease: self._generate_payload(lease) for lease in leases}
        while digests:
            attempts = [*digests.items()]
            if not world.is_healed and world.draw_chance(0.1):
                # It commits to a second payload through another gateway, which accepts that too.
                attempts.append((attempts[0][0], world.random.randbytes(32)))
            upload = yield from self._ledger.put_blobs([digest for _, digest in attempts])
            if not world.is_healed and world.draw_chance(0.05):
                yield world.draw_duration(2000)
            operations: list[Operation] = []
            for lease, digest in attempts:
                key = (lease.sample_id, lease.task_id, lease.seed, lease.version)
                commit = Commit(*key, weights_hash, digest, bytes(64))
                reveal = RevealSample(worker_id, commit, bytes(16), digest, 1000, 10)
                reveal.claimed_score = compute_claim(lease, digest)
                operations.append(RevealBundle(upload.receipts, [reveal]))
            results = yield from self._submit(operations)
            for lease, outcome in zip(list(digests), results, strict=False):
                result = outcome.refusals.get(0) if isinstance(outcome, BundleResult) else outcome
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
