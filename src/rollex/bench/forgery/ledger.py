"""An `Exchange` with the calls that gateways, a verifier and a learner would make on it."""

import itertools
from collections.abc import Sequence
from typing import TypeVar, cast

from rollex.exchange.machine import Exchange
from rollex.protocol import commands
from rollex.protocol.batches import BatchContents, BatchId, SampleRecord
from rollex.protocol.blobs import REQUIRED_COPY_COUNT, Receipt, compute_digest
from rollex.protocol.commands import ClaimScope, Command, SealRequest, Verdict
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.manifests import Artifact, StoredFile
from rollex.protocol.messages import Commit, Grant, Refusal, Welcome
from rollex.protocol.operations import (
    AttachSession,
    BundleResult,
    Extension,
    LeaseRequest,
    Operation,
    OperationResult,
    RevealBundle,
    RevealSample,
    SessionUpdates,
    UpdateSessions,
)
from rollex.protocol.queries import CountReadySamples, GetStatus, ListBans, Status
from rollex.protocol.records import Ban, Checkpoint, Run, RunDescription
from rollex.protocol.samples import Lease, Sample
from rollex.protocol.seeds import ALL_POSITIONS
from rollex.protocol.segments import Segments
from rollex.protocol.settings import RunSettings

R = TypeVar("R")

TRUSTED_REPUTATION = 1000

_RECEIPTS = [Receipt(node_index, 1, 2**62) for node_index in range(REQUIRED_COPY_COUNT)]
_VERIFIER_HOST, _VERIFIER_ID = "verifier", 1
_VERIFIER_CAPACITY = 64
# What a worker meets in normal operation. Any other refusal is a bug in the benchmark.
_EXPECTED_REFUSALS = {Reason.BANNED, Reason.STALE, Reason.DUPLICATE}


class InProcessLedger:
    """A created run with an open learner session. `payloads` stands in for the blob stores."""

    def __init__(self, settings: RunSettings, problem_count: int, seed: int) -> None:
        self.version = 0
        self.time_ms = 0
        self.payloads: dict[bytes, bytes] = {}
        self._exchange = Exchange()
        self._sequence = itertools.count(1)
        self._seal_count = 0
        self._last_sample_ids: list[int] = []
        for receipt in _RECEIPTS:
            self._apply(commands.RegisterStore(receipt.node_index, receipt.incarnation))
        file = StoredFile(_hash_text("problems"), 0)
        description = RunDescription(
            bytes(16), settings.policy, settings.environment, settings.sampling, b"", file
        )
        run = Run(description, file, file.index_digest, problem_count)
        secret = _hash_text(f"secret {seed}")
        self._apply(commands.CreateRun(run, [], settings, secret, _build_publication(0)))
        self._epoch = self._apply(commands.OpenSession(1, settings)).epoch

    def advance_time(self, elapsed_ms: int) -> None:
        self.time_ms += elapsed_ms
        self._apply(commands.Tick())

    def get_status(self) -> Status:
        return self._exchange.query(GetStatus())

    def list_bans(self) -> list[Ban]:
        bans: list[Ban] = []
        while page := self._exchange.query(ListBans(offset=len(bans))):
            bans += page
        return bans

    def enroll_worker(self, slot_count: int, reputation: int = TRUSTED_REPUTATION) -> int:
        """Attach a worker on an account of its own, and return its ID."""
        worker_id = len(self._last_sample_ids)
        name = f"worker {worker_id}"
        key = _hash_text(name)
        self._apply(commands.ImportAccounts([commands.ImportedAccount(name, 1, reputation, key)]))
        welcome = self._apply_operation(
            AttachSession(key, worker_id + 1, key, name, slot_count, [])
        )
        if not isinstance(welcome, Welcome):
            raise TypeError(f"enrolling {name} gave {welcome}")
        self._last_sample_ids.append(0)
        return welcome.worker_id

    def request_leases(
        self, worker_id: int, count: int, token_count: int = ALL_POSITIONS
    ) -> list[Lease] | None:
        """Return None if the worker is banned."""
        counts = count, self._last_sample_ids[worker_id], token_count
        request = LeaseRequest(worker_id, worker_id + 1, self.version, *counts, starts_watch=True)
        [grant] = self._update_sessions([request], []).grants
        if not isinstance(grant, Grant):
            return None
        if grant.leases:
            self._last_sample_ids[worker_id] = max(lease.sample_id for lease in grant.leases)
        return grant.leases

    def reserve_tokens(self, worker_id: int, lease: Lease, segments: Segments) -> bool:
        """Return whether the ledger accepts the reservation."""
        [secret] = self._update_sessions([], [(worker_id, lease.sample_id, segments)]).secrets
        return secret is not None

    def submit_sample(
        self,
        worker_id: int,
        lease: Lease,
        payload: bytes,
        token_count: int,
        segments: Segments = (),
    ) -> None:
        digest = compute_digest(payload)
        self.payloads[digest] = payload
        weights_hash = _hash_weights(lease.version)
        commit = Commit(
            lease.sample_id, lease.task_id, lease.seed, lease.version, weights_hash, digest, b""
        )
        reveal = RevealSample(
            worker_id, commit, b"", digest, len(payload), token_count, 0, segments
        )
        self._apply_operation(RevealBundle(_RECEIPTS, [reveal]))

    def take_rescores(self) -> list[Sample]:
        return self.take_checks(MAX_SAMPLES_PER_COMMAND, 0).rescores

    def take_audits(self, max_count: int = MAX_SAMPLES_PER_COMMAND) -> list[Sample]:
        return self.take_checks(0, max_count).audits

    def report_verdicts(self, verdicts: list[Verdict]) -> None:
        self._apply(commands.ReportVerdicts(_VERIFIER_HOST, _VERIFIER_ID, verdicts))

    def claim_samples(
        self, min_count: int, max_count: int | None = None, *, allow_partial: bool = False
    ) -> list[SampleRecord]:
        """Return no samples unless `min_count` are ready, which is also the default `max_count`."""
        if not self._exchange.is_ready(CountReadySamples(self._epoch, min_count, allow_partial)):
            return []
        scope = ClaimScope.ALL if allow_partial else ClaimScope.EXPIRING_OR_COMPLETE
        index = next(self._sequence)
        return self._apply(
            commands.ClaimSamples(self._epoch, 0, index, min_count, max_count or min_count, scope)
        ).records

    def seal_batch(
        self,
        records: list[SampleRecord],
        withheld_ids: Sequence[int] = (),
        *,
        allow_partial: bool = False,
    ) -> BatchContents:
        batch_id = BatchId(self._epoch, self.version, 0, self._seal_count)
        self._seal_count += 1
        request = SealRequest(
            batch_id, [record.sample_id for record in records], [*withheld_ids], [], allow_partial
        )
        return self._apply(commands.SealBatch(request)).contents

    def publish_version(self) -> None:
        publication = _build_publication(self.version + 1)
        self._apply(commands.PublishVersion(self._epoch, self._seal_count, publication))
        self.version, self._seal_count = publication.version, 0
        # Until a tick expires a stale sample, its group can be claimed but not sealed.
        self.advance_time(0)

    def take_checks(self, rescore_count: int, audit_count: int) -> commands.Checks:
        sequence = next(self._sequence)
        return self._apply(
            commands.TakeChecks(
                _VERIFIER_HOST,
                _VERIFIER_ID,
                sequence,
                _VERIFIER_CAPACITY,
                rescore_count,
                audit_count,
            )
        )

    def _apply(self, command: Command[R]) -> R:
        return self._exchange.apply(command, self.time_ms)

    def _update_sessions(
        self, requests: list[LeaseRequest], extensions: list[Extension]
    ) -> SessionUpdates:
        """The repeated `sequence` ends earlier watches, so each session needs its own requests."""
        return cast(
            SessionUpdates, self._apply_operation(UpdateSessions(0, 0, requests, extensions))
        )

    def _apply_operation(self, operation: Operation) -> OperationResult:
        [result] = self._apply(commands.Intake([operation]))
        refusal = result.refusals.get(0) if isinstance(result, BundleResult) else result
        if isinstance(refusal, Refusal) and refusal.reason not in _EXPECTED_REFUSALS:
            raise RefusedError(refusal.reason, refusal.detail)
        return result


def _hash_text(text: str) -> bytes:
    return compute_digest(text.encode())


def _hash_weights(version: int) -> bytes:
    """The weights stay in the benchmark's memory, so the ledger needs only a name for them."""
    return _hash_text(f"weights {version}")


def _build_publication(version: int) -> commands.Publication:
    digest = _hash_weights(version)
    snapshot = commands.StoredArtifact(Artifact(version, None, digest, StoredFile(digest, 0)), [])
    checkpoint = Checkpoint(version, digest, "memory:")
    return commands.Publication(version, digest, [snapshot], checkpoint, [], {})
