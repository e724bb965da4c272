"""Workers, with their gateways' part, and verifiers."""

import asyncio
import itertools
from itertools import chain

import numpy as np

from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import Intake, Outcome, ReportVerdicts, TakeChecks, Verdict
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Commit, Demand, Refusal, Reservation
from rollex.protocol.operations import AttachSession, RevealBundle, RevealSample
from rollex.protocol.payloads import FinishReason, Generation, Payload, encode_payload
from rollex.protocol.queries import GetRun
from rollex.protocol.roles import Role
from rollex.protocol.segments import Segment
from tests.simulation.world import CLIENT, require
from tests.support.demands import create_update, extract_grant
from tests.support.exchange import RECEIPTS

_GENERATION = Generation(np.ones(2, np.uint32), -np.ones(2, np.float32), FinishReason.STOP)


class Worker:
    """A gateway's URL is its cell's index. After a ban, the worker returns with a new key."""

    def __init__(self, system):
        self._system = system
        self._random = system.world.random
        self._create_identity()

    async def run(self):
        while True:
            try:
                await self._run_session()
            except RefusedError as error:
                if error.reason is Reason.BANNED:
                    self._create_identity()
                elif error.reason is Reason.OTHER_CELL:
                    self.cell_index = int(error.gateway_urls[0])

    def _create_identity(self):
        self._key, self.cell_index = self._random.randbytes(32), 0
        self._invite_id = self._random.choice(self._system.invite_ids)
        self._session_id = 1 + self._random.getrandbits(62)

    async def _run_session(self):
        self._cell = self._system.logs[self.cell_index].connect(CLIENT, Role.GATEWAY)
        self._history = await self._system.wait_for_history(self._cell.ledger)
        await asyncio.sleep(self._random.uniform(0, 0.3))
        [welcome] = await self._submit_operations(
            AttachSession(self._key, self._session_id, self._invite_id, "", 2, [])
        )
        self._system.volunteers.check_welcome(self._key, welcome)
        last_sample_id = 0
        while True:
            manifest = await self._fetch_manifest()
            count = 0 if self.cell_index in self._system.idle_cell_indexes else 2
            demand = Demand(manifest.version, count, last_sample_id, token_count=1)
            operation = create_update(welcome.worker_id, self._session_id, demand)
            grant = extract_grant(operation, *await self._submit_operations(operation))
            await asyncio.sleep(self._random.uniform(0.1, 1))
            for lease in grant.leases:
                last_sample_id = lease.sample_id
                await self._submit_sample(welcome.worker_id, lease, manifest.weights_hash)

    async def _submit_sample(self, worker_id, lease, weights_hash):
        payload = encode_payload(Payload(_GENERATION, self._random.random()))
        sample_id, digest = lease.sample_id, compute_digest(payload)
        self._history.payloads[sample_id] = payload
        await self._cell.blobs.put_blobs([payload])
        version = (await self._fetch_manifest()).version
        segments = (Segment(lease.version, 1), Segment(version, 1)) * (version > lease.version)
        reservation = Reservation(sample_id, segments or (Segment(lease.version, 2),))
        demand = Demand(version, 0, 0, reservations=[reservation])
        terms = lease.task_id, lease.seed, lease.version, weights_hash
        commit = Commit(sample_id, *terms, digest, bytes(64))
        reveal = RevealSample(worker_id, commit, bytes(16), digest, len(payload), 2, 0, segments)
        _, result = await self._submit_operations(
            create_update(worker_id, self._session_id, demand), RevealBundle(RECEIPTS, [reveal])
        )
        for refusal in result.refusals.values():
            raise RefusedError(refusal.reason, refusal.detail)

    async def _fetch_manifest(self):
        if (view := await self._cell.ledger.query(GetRun())) is None:
            raise RefusedError(Reason.OTHER_RUN, "the run has ended")
        return view.manifest

    async def _submit_operations(self, *operations):
        results = await self._cell.ledger.submit(Intake([*operations]))
        for result in chain.from_iterable(getattr(each, "grants", [each]) for each in results):
            if isinstance(result, Refusal):
                raise RefusedError(result.reason, result.detail, result.gateway_urls)
        return results


async def run_verifier(system, log):
    while True:
        ledger = log.connect(CLIENT, Role.VERIFIER).ledger
        try:
            await _check_samples(await system.wait_for_history(ledger), ledger)
        except RefusedError as error:
            require(error.reason is Reason.OTHER_RUN, f"a verifier got {error!r}")


async def _check_samples(history, ledger):
    for sequence in itertools.count():
        checks = await ledger.submit(TakeChecks("", 1, sequence, 16, 64, 64), wait_s=2)
        history.passed_ids.update(sample.sample_id for sample in checks.rescores)
        verdicts = [
            Verdict(sample.sample_id, is_audit, Outcome.PASS, sample.sample_id % 2, "scored")
            for is_audit, samples in ((False, checks.rescores), (True, checks.audits))
            for sample in samples
        ]
        await ledger.submit(ReportVerdicts("", 1, verdicts))
        await asyncio.sleep(0.2)
