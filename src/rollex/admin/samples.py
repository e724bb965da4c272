"""Samples with their provenance and content, as reports and exports show them."""

import asyncio
import logging
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Self

from msgspec import Struct
from msgspec.structs import asdict, replace

from rollex.admin.cells import check_cell_run, find_cell
from rollex.admin.listing import get_run_view, list_all, list_machine_records
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.environments.stored import StoredProblems
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.run_watcher import check_run_id
from rollex.ledger.client.samples import read_deletable_blobs, read_retained_payloads, read_samples
from rollex.plugins import PluginError
from rollex.policies import load_policy
from rollex.policies.interface import Policy
from rollex.protocol.cells import get_sample_cell_index
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.pages import REDUCED_SEED
from rollex.protocol.payloads import Generation, decode_payload
from rollex.protocol.queries import ListBans, ReadSamples, RunView, WorkerSummary
from rollex.protocol.run import INITIAL_SET_NAME
from rollex.protocol.samples import Sample
from rollex.protocol.scores import SCORE_STATUSES, decode_components
from rollex.protocol.segments import Segment
from rollex.weights.cache.sources import BlobSource
from rollex.weights.files import attach_policy_file

# Files can be gigabytes, but are read a few chunks at a time.
_CHUNK_TIMEOUT_S = 60.0

_logger = logging.getLogger(__name__)


class SampleReport(Struct):
    """`claimed_score` and the `SampleContent` are None if the payload is no longer retained."""

    run_id: str
    sample_id: int
    state: str
    task_id: int
    group_id: int
    problem_index: int
    # None, and `payload_digest` is empty, if the disk limit has reduced the record.
    seed: int | None
    version: int
    # The base version of the step that trained on the sample; that step published `step` + 1.
    step: int | None
    lag: int | None
    worker_id: int
    worker_name: str
    account: str
    public_key: str
    is_worker_banned: bool
    reward: float | None
    is_reexecuted: bool
    payload_digest: str
    token_count: int
    segment_versions: list[int]
    segment_token_counts: list[int]
    context_token_count: int
    max_tokens: int
    temperature: float
    top_p: float
    prompt: str
    claimed_score: float | None = None
    finish_reason: str | None = None
    completion: str | None = None
    token_ids: list[int] | None = None
    log_probabilities: list[float] | None = None
    # The spans of `token_ids` that are a tool's output. Their log-probabilities are given as 0.
    observation_starts: list[int] | None = None
    observation_token_counts: list[int] | None = None
    # None if 0.6.0 or earlier has scored the sample, or nobody has.
    score_status: str | None = None
    reward_components: dict[str, float] = {}
    set_name: str = INITIAL_SET_NAME


class SampleContent(Struct, kw_only=True):
    """The fields of a `SampleReport` that come from its `Generation`."""

    finish_reason: str | None = None
    completion: str | None = None
    token_ids: list[int] | None = None
    log_probabilities: list[float] | None = None
    # The spans of `token_ids` that are a tool's output. Their log-probabilities are given as 0.
    observation_starts: list[int] | None = None
    observation_token_counts: list[int] | None = None


def describe_generation(generation: Generation, policy: Policy | None) -> SampleContent:
    token_ids, log_probabilities, _ = generation.build_transcript()
    _, sampled_indexes = generation.merge_observations()
    observations, transcript = generation.observations, replace(generation, token_ids=token_ids)
    return SampleContent(
        finish_reason=generation.finish_reason.value,
        completion=None if policy is None else policy.decode_tokens(transcript),
        token_ids=token_ids.tolist(),
        log_probabilities=log_probabilities.tolist(),
        observation_starts=[sampled_indexes.item(position - 1) + 1 for position, _ in observations],
        observation_token_counts=[len(each.token_ids) for each in observations],
    )


def create_file_source(clients: Clients) -> BlobSource:
    return BlobSource(
        partial(read_deletable_blobs, clients.ledger, clients.blobs, timeout_s=_CHUNK_TIMEOUT_S)
    )


async def fetch_problems(clients: Clients, view: RunView) -> StoredProblems:
    return await StoredProblems.fetch_all(clients.ledger, create_file_source(clients), view.run)


async def _locate_evidence(cell: CellClients, sample: Sample) -> Sample:
    """A record in a volume has lost its payload's location, which a ban for it still has."""
    if sample.bundle_digest or not sample.payload_digest or not sample.state.is_terminal:
        return sample
    for ban in await list_all(cell.ledger, ListBans):
        if ban.evidence and (found := ban.evidence.sample).payload_digest == sample.payload_digest:
            return replace(
                sample, bundle_digest=found.bundle_digest, payload_offset=found.payload_offset
            )
    return sample


class SampleReporter:
    """Holds a run's problems and tokenizer. Construct it with `open`."""

    def __init__(
        self, clients: Clients, view: RunView, stored: StoredProblems, policy: Policy | None
    ) -> None:
        self._clients = clients
        self._view = view
        self._stored = stored
        self._policy = policy

    @classmethod
    async def open(cls, clients: Clients) -> Self:
        view = await get_run_view(clients.ledger)
        run = await attach_policy_file(create_file_source(clients), view.run.description)
        try:
            policy = await asyncio.to_thread(load_policy, run.policy)
        except PluginError as error:
            _logger.warning("completions are shown as token IDs only: %s", error)
            policy = None
        return cls(clients, view, await fetch_problems(clients, view), policy)

    async def check_run(self) -> None:
        """Raise if the run has ended since `open`. Cell 0 ends it before any other cell does."""
        await check_run_id(self._clients.ledger, self._view.manifest.run_id, ADMIN_TIMEOUT_S)

    async def report_sample(self, sample_id: int) -> SampleReport:
        cell = await find_cell(self._clients, get_sample_cell_index(sample_id))
        await check_cell_run(cell, get_sample_cell_index(sample_id), self._view.manifest.run_id)
        # A cell that cannot reach cell 0 answers no read, and `read_samples` has no timeout.
        [entry] = await cell.ledger.query(ReadSamples([sample_id]), timeout_s=ADMIN_TIMEOUT_S)
        [sample] = await read_samples(cell.ledger, cell.blobs, [sample_id])
        await self.check_run()
        if sample is None and entry is not None:
            raise RollexError(f"the record of sample {sample_id} was lost before a restore")
        if sample is None:
            raise RefusedError(Reason.NOT_FOUND, f"there is no sample {sample_id}")
        [report] = await self.report_samples(cell, [await _locate_evidence(cell, sample)], {})
        return report

    async def report_samples(
        self, cell: CellClients, samples: Sequence[Sample], workers: Mapping[int, WorkerSummary]
    ) -> list[SampleReport]:
        """`workers`, by ID, saves a query for each worker that it has."""
        payloads = await read_retained_payloads(cell.ledger, cell.blobs, samples)
        await self._stored.fetch_missing(sample.problem_index for sample in samples)
        own_workers = {
            worker_id: workers.get(worker_id) or await self._fetch_worker(worker_id)
            for worker_id in {sample.worker_id for sample in samples}
        }
        reports = []
        for sample, payload in zip(samples, payloads, strict=True):
            report = self._build_report(sample, own_workers[sample.worker_id])
            if payload is not None:
                decoded = decode_payload(payload)
                content = asdict(describe_generation(decoded.generation, self._policy))
                report = replace(report, claimed_score=decoded.score, **content)
            reports.append(report)
        return reports

    async def _fetch_worker(self, worker_id: int) -> WorkerSummary:
        records = await list_machine_records(self._clients, worker_id)
        return next(record for record in records if record.worker_id == worker_id)

    def _build_report(self, sample: Sample, worker: WorkerSummary) -> SampleReport:
        segments = sample.segments or [Segment(sample.version, sample.token_count)]
        sampling = sample.sampling or self._view.settings.sampling
        return SampleReport(
            run_id=self._view.run.description.run_id.hex(),
            sample_id=sample.sample_id,
            state=sample.state.name.lower(),
            task_id=sample.task_id,
            group_id=sample.task_id // self._view.settings.group_size,
            problem_index=sample.problem_index,
            seed=None if sample.seed == REDUCED_SEED else sample.seed,
            version=sample.version,
            step=sample.step,
            lag=None if sample.step is None else sample.step - sample.version,
            worker_id=worker.worker_id,
            worker_name=worker.name,
            account=worker.account,
            public_key=worker.public_key.hex(),
            is_worker_banned=worker.is_banned,
            reward=sample.reward,
            is_reexecuted=sample.is_reexecuted,
            payload_digest=sample.payload_digest.hex(),
            token_count=sample.token_count,
            segment_versions=[segment.version for segment in segments],
            segment_token_counts=[segment.token_count for segment in segments],
            context_token_count=sample.context_token_count,
            max_tokens=sampling.max_tokens,
            temperature=sampling.temperature,
            top_p=sampling.top_p,
            prompt=self._stored.problems[sample.problem_index].prompt,
            score_status=SCORE_STATUSES[sample.score_status_code],
            reward_components=decode_components(sample.encoded_components),
            set_name=self._stored.get_set_name(sample.problem_index),
        )
