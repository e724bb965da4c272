"""Checks one worker's commits and reveals before they cost the ledger anything."""

import asyncio
import time
from collections.abc import Callable
from functools import lru_cache, partial

from nacl.signing import VerifyKey

from rollex.gateway import metrics
from rollex.gateway.channel import Channel
from rollex.gateway.context import GatewayContext, send_refusal
from rollex.gateway.intake import REPEAT, OnResult
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.run_watcher import check_run_id
from rollex.ledger.client.samples import read_samples
from rollex.protocol.blobs import compute_digest
from rollex.protocol.cells import get_sample_cell_index, get_worker_cell_index
from rollex.protocol.errors import Reason, RefusedError, RollexError, UnavailableError
from rollex.protocol.limits import MAX_LEASES_PER_SESSION
from rollex.protocol.messages import Acknowledged, Commit, Committed, Refusal, Reveal
from rollex.protocol.operations import CheckCommit, OperationResult, RevealSample
from rollex.protocol.pages import decode_page
from rollex.protocol.payloads import PAYLOAD_FORMAT, compute_generation_digest, decode_payload
from rollex.protocol.queries import GetPreviousWorkerId
from rollex.protocol.run import check_token_count
from rollex.protocol.samples import Sample, SampleState, get_page_index
from rollex.protocol.signing import compute_commitment, verify_commitment

_MAX_PENDING_REQUESTS = 2 * MAX_LEASES_PER_SESSION
_ARCHIVE_TIMEOUT_S = 10.0
# A small request causes the read of a whole page, so each connection's reads are paced.
_ARCHIVE_READ_INTERVAL_S = 0.1
# Workers that return after an outage retry samples of the same few pages.
_decode_shared_page = lru_cache(maxsize=8)(decode_page)


class SubmissionHandler:
    def __init__(
        self,
        context: GatewayContext,
        channel: Channel,
        worker_id: int,
        key: VerifyKey,
        on_delivery: Callable[[int], None],
    ) -> None:
        self._context = context
        self._channel = channel
        self._worker_id = worker_id
        self._key = key
        self._on_delivery = on_delivery
        # Accepted commits that await their reveal, with which they are logged. Oldest first.
        # The flag is set if it was not the lease's first.
        self._commits: dict[int, tuple[Commit, bool]] = {}
        # (sample ID, is a reveal) of requests in progress. A retry of one shares its reply.
        self._pending: set[tuple[int, bool]] = set()
        self._archive_lock = asyncio.Lock()
        # The sample ID of each request that waits for the archive.
        self._archive_waiters: dict[asyncio.Future[Sample | None], int] = {}

    def handle_request(self, request: Commit | Reveal) -> None:
        key = (request.sample_id, isinstance(request, Reveal))
        # `Committed` would make the worker upload the pending reveal's payload again.
        is_revealing = (request.sample_id, True) in self._pending
        if key in self._pending or (is_revealing and request in self._commits.get(key[0], ())):
            return
        try:
            if len(self._pending) >= _MAX_PENDING_REQUESTS:
                raise RefusedError(
                    Reason.RATE_LIMITED, f"{len(self._pending)} requests are pending"
                )
            self._context.intake.check_capacity()
            if isinstance(request, Reveal):
                self._submit_reveal(request)
            else:
                self._submit_commit(request)
        except RefusedError as error:
            self._refuse(request.sample_id, Refusal(error.reason, error.detail))

    def _submit_commit(self, commit: Commit) -> None:
        """Only a lease's first commit is accepted without the ledger, so retries upload no more."""
        verify_commitment(self._key, commit.commitment, commit.signature)
        accepted, _ = self._commits.get(commit.sample_id, (commit, False))
        if accepted.commitment != commit.commitment:
            raise RefusedError(
                Reason.COMMITMENT_MISMATCH, f"sample {commit.sample_id} has another commitment"
            )
        is_fresh = commit.version in self._context.fresh_versions
        if self._channel.budget.take_first_commit(commit.sample_id) and is_fresh:
            self._accept_commit(commit, is_retry=False)
            return
        self._pending.add((commit.sample_id, False))
        finish = partial(self._finish_commit, commit)
        self._context.intake.submit_operation(
            CheckCommit(self._worker_id, commit),
            partial(self._resolve_result, commit, None, finish),
        )

    def _submit_reveal(self, reveal: Reveal) -> None:
        if reveal.sample_id not in self._commits:
            raise RefusedError(
                Reason.NOT_COMMITTED, "this connection has no accepted commit for it"
            )
        commit, is_retry = self._commits[reveal.sample_id]
        run = self._context.run
        digest = compute_digest(reveal.payload)
        commitment = compute_commitment(
            run.run_id, bytes(self._key), commit, commit.weights_hash, digest, reveal.salt
        )
        if commitment != commit.commitment:
            raise RefusedError(
                Reason.COMMITMENT_MISMATCH, "payload and salt do not open the commit"
            )
        payload = decode_payload(reveal.payload)
        generation = payload.generation
        token_count = len(generation.token_ids)
        max_tokens = max(run.sampling.max_tokens, self._context.largest_max_tokens)
        check_token_count(
            generation.count_all_tokens() if generation.observations else token_count, max_tokens
        )
        operation = RevealSample(
            self._worker_id,
            commit,
            reveal.salt,
            digest,
            len(reveal.payload),
            token_count,
            generation_ms=reveal.generation_ms,
            segments=generation.segments,
            claimed_score=payload.score,
            has_old_format=payload.format != PAYLOAD_FORMAT,
        )
        if self._context.has_volunteer_checks:
            operation.generation_digest = compute_generation_digest(generation)
        self._pending.add((reveal.sample_id, True))
        finish = partial(self._finish_reveal, reveal.sample_id, token_count, time.monotonic())
        self._context.intake.submit_reveal(
            operation,
            reveal.payload,
            partial(self._resolve_result, commit, digest, finish),
            is_retry=is_retry,
        )

    def _resolve_result(
        self,
        commit: Commit,
        digest: bytes | None,
        finish: OnResult,
        result: OperationResult,
    ) -> None:
        """Pass the outcome to `finish`, from the archive if the ledger no longer has the sample."""

        async def finish_from_archive() -> None:
            finish(await self._check_archived_sample(commit, digest) or REPEAT)

        if isinstance(result, Refusal) and result.reason is Reason.ARCHIVED:
            self._context.tasks.create_task(finish_from_archive())
        else:
            finish(result)

    async def _check_archived_sample(self, commit: Commit, digest: bytes | None) -> Refusal | None:
        """Give the retry of an acknowledged sample its original outcome, however late it is."""
        sample_id = commit.sample_id
        try:
            sample = await self._read_archived_sample(sample_id)
        except (TimeoutError, RollexError):
            return Refusal(Reason.UNAVAILABLE, "the archive cannot be read now")
        if sample is None:
            return Refusal(Reason.UNKNOWN_LEASE, f"this worker has no lease {sample_id}")
        if sample.state is SampleState.ABANDONED:
            return Refusal(Reason.STALE, f"the lease of sample {sample_id} has ended")
        # A record that 0.5.0 archived has no commitment, and a reduced record has no digest.
        if not (sample.commitment or sample.payload_digest):
            return Refusal(Reason.STALE, f"the record of sample {sample_id} is too old to compare")
        if not commit.commitment.startswith(sample.commitment):
            return Refusal(Reason.COMMITMENT_MISMATCH, f"sample {sample_id} has another commitment")
        if sample.payload_digest and digest not in (None, sample.payload_digest):
            return Refusal(Reason.COMMITMENT_MISMATCH, f"sample {sample_id} has another payload")
        return None

    async def _read_archived_sample(self, sample_id: int) -> Sample | None:
        """Return the sample if it is this worker's, perhaps from before a move."""
        waiter: asyncio.Future[Sample | None] = asyncio.Future()
        self._archive_waiters[waiter] = sample_id
        try:
            async with asyncio.timeout(_ARCHIVE_TIMEOUT_S), self._archive_lock:
                if not waiter.done():
                    await self._read_archive_page(get_page_index(sample_id))
        finally:
            del self._archive_waiters[waiter]
        return waiter.result()

    async def _read_archive_page(self, page_index: int) -> None:
        """Give each request that now waits for this page its sample."""
        if self._channel.is_closed:
            raise UnavailableError("the connection is closed")
        context, worker_id = self._context, self._worker_id
        cell = CellClients(context.ledger, context.blobs)
        waiters = [
            w for w, key in self._archive_waiters.items() if get_page_index(key) == page_index
        ]
        sample_ids = [self._archive_waiters[waiter] for waiter in waiters]
        await asyncio.sleep(_ARCHIVE_READ_INTERVAL_S)
        if get_sample_cell_index(sample_ids[0]) != get_worker_cell_index(worker_id):
            worker_id = await cell.ledger.query(GetPreviousWorkerId(worker_id))
            cell = context.host_cell
        samples = await read_samples(cell.ledger, cell.blobs, sample_ids, _decode_shared_page)
        await check_run_id(cell.ledger, context.run.run_id)
        for waiter, sample in zip(waiters, samples, strict=True):
            waiter.set_result(sample if sample and sample.worker_id == worker_id else None)

    def _finish_commit(self, commit: Commit, result: OperationResult) -> None:
        self._pending.remove((commit.sample_id, False))
        if isinstance(result, Refusal):
            self._refuse(commit.sample_id, result)
        else:
            self._accept_commit(commit, is_retry=True)

    def _accept_commit(self, commit: Commit, *, is_retry: bool) -> None:
        self._commits[commit.sample_id] = commit, is_retry
        if len(self._commits) > MAX_LEASES_PER_SESSION:
            del self._commits[next(iter(self._commits))]
        self._channel.send_message(Committed(commit.sample_id))

    def _finish_reveal(
        self, sample_id: int, token_count: int, started_at: float, result: OperationResult
    ) -> None:
        self._pending.remove((sample_id, True))
        self._commits.pop(sample_id, None)
        if isinstance(result, Refusal):
            self._refuse(sample_id, result)
            return
        self._channel.send_message(Acknowledged(sample_id))
        metrics.ACKNOWLEDGEMENT_SECONDS.observe(time.monotonic() - started_at)
        if result is not REPEAT:
            self._on_delivery(token_count)

    def _refuse(self, sample_id: int, refusal: Refusal) -> None:
        refusal.sample_id = sample_id
        send_refusal(self._channel, refusal)
