"""Finds sample records by filters. It reads the ledger's pages, newest first, and no payload."""

import heapq
from dataclasses import dataclass
from itertools import islice

from msgspec import Struct

from rollex.admin.cells import call_cells
from rollex.admin.history import find_version_pages, read_page
from rollex.admin.listing import find_set_range, get_run_view, list_machine_records, resolve_worker
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.run_watcher import check_run_id
from rollex.protocol.queries import RunView
from rollex.protocol.records import find_set_name
from rollex.protocol.samples import Sample, SampleState
from rollex.protocol.scores import SCORE_STATUSES, decode_components


@dataclass(frozen=True)
class SampleFilter:
    """None matches every sample. A bound on the reward matches no sample without a reward."""

    # That of the first token.
    version: int | None = None
    set_name: str | None = None
    # An ID or the start of a public key. It matches each ID that the machine has had.
    worker: int | bytes | None = None
    state: SampleState | None = None
    min_reward: float | None = None
    max_reward: float | None = None


class SampleSummary(Struct):
    sample_id: int
    state: str
    set_name: str
    problem_index: int
    group_id: int
    version: int
    step: int | None
    worker_id: int
    token_count: int
    reward: float | None
    score_status: str | None
    reward_components: dict[str, float]


async def search_samples(
    clients: Clients, filters: SampleFilter, limit: int
) -> list[SampleSummary]:
    view = await get_run_view(clients.ledger)
    problem_indexes = (
        None if filters.set_name is None else find_set_range(view.run, filters.set_name)
    )
    worker_ids = None
    if filters.worker is not None:
        worker_id = await resolve_worker(clients, filters.worker, is_ban_changed=False)
        worker_ids = {each.worker_id for each in await list_machine_records(clients, worker_id)}
    version, low, high = filters.version, filters.min_reward, filters.max_reward

    def is_match(sample: Sample) -> bool:
        return (
            version in (None, sample.version)
            and filters.state in (None, sample.state)
            and (problem_indexes is None or sample.problem_index in problem_indexes)
            and (worker_ids is None or sample.worker_id in worker_ids)
            and (low is None or (sample.reward is not None and sample.reward >= low))
            and (high is None or (sample.reward is not None and sample.reward <= high))
        )

    async def search_cell(cell: CellClients) -> list[Sample]:
        versions = None if version is None else range(version, version + 1)
        found: list[Sample] = []
        for page_index in reversed(await find_version_pages(cell, versions)):
            found += filter(is_match, reversed(await read_page(cell, page_index)))
            if len(found) >= limit:
                break
        return found

    samples_by_cell = await call_cells(clients, search_cell)
    merged = heapq.merge(*samples_by_cell, key=lambda sample: sample.version, reverse=True)
    # A set may have been added during the search.
    last_view = await get_run_view(clients.ledger)
    await check_run_id(clients.ledger, view.manifest.run_id, ADMIN_TIMEOUT_S)
    set_ranges = last_view.run.map_set_ranges()
    return [_summarize_sample(view, set_ranges, sample) for sample in islice(merged, limit)]


def _summarize_sample(view: RunView, set_ranges: dict[str, range], sample: Sample) -> SampleSummary:
    return SampleSummary(
        sample_id=sample.sample_id,
        state=sample.state.name.lower(),
        set_name=find_set_name(set_ranges, sample.problem_index),
        problem_index=sample.problem_index,
        group_id=sample.task_id // view.settings.group_size,
        version=sample.version,
        step=sample.step,
        worker_id=sample.worker_id,
        token_count=sample.token_count,
        reward=sample.reward,
        score_status=SCORE_STATUSES[sample.score_status_code],
        reward_components=decode_components(sample.encoded_components),
    )
