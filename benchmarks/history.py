"""Measures the history of a 30-day run: 864 million samples in steps of 10,000, from 3,000 workers.

    python -m benchmarks.history

The records are synthetic, and a page is generated when it is read. That time is left out, and so
is the network.
"""

import asyncio
import hashlib
import random
import time
from collections.abc import Awaitable
from typing import Any, cast

import msgspec

from rollex.admin.bans import trace_worker
from rollex.admin.history import find_pages, read_page
from rollex.cluster.clients import Clients
from rollex.exchange.cell.state import Worker
from rollex.exchange.machine import Exchange
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.pages import COMMITMENT_PREFIX_BYTES, encode_page, reduce_record
from rollex.protocol.queries import Query
from rollex.protocol.records import Ban, BanCause
from rollex.protocol.samples import Sample, SampleState

SAMPLE_COUNT = 864_000_000
STEP_SAMPLE_COUNT = 10_000
PAGE_COUNT = SAMPLE_COUNT // SAMPLES_PER_ARCHIVE_PAGE
WORKER_COUNT = 3000
MAX_LAG = 4


def generate_page(page_index: int) -> list[Sample]:
    draw, samples = random.Random(page_index), []
    for index in range(
        page_index * SAMPLES_PER_ARCHIVE_PAGE, (page_index + 1) * SAMPLES_PER_ARCHIVE_PAGE
    ):
        if index % 8 == 0:
            problem_index, step = (
                draw.randrange(10**6),
                index // STEP_SAMPLE_COUNT + draw.randrange(1, MAX_LAG),
            )
        token_count = int(draw.lognormvariate(7.3, 0.8))
        sample = Sample(
            sample_id=index + 1,
            task_id=index - (draw.random() < 0.05) * draw.randrange(STEP_SAMPLE_COUNT),
            problem_index=problem_index,
            seed=draw.getrandbits(63),
            version=index // STEP_SAMPLE_COUNT - draw.randrange(2),
            worker_id=13 * draw.randrange(WORKER_COUNT),
            leased_at_ms=3 * index + draw.randrange(3),
            session_id=0,
            state=SampleState.CONSUMED,
            payload_digest=draw.randbytes(32),
            commitment=draw.randbytes(COMMITMENT_PREFIX_BYTES),
            payload_size=8 * token_count + 40,
            token_count=token_count,
            reward=float(draw.randrange(2)),
            is_reexecuted=draw.random() < 0.05,
            step=step,
        )
        samples.append(sample)
    return samples


class SyntheticRun:
    """Stands in for both the ledger's client and the stores' client."""

    def __init__(self) -> None:
        self.exchange = Exchange()
        self.read_count = 0
        self.generation_s = 0.0
        state = self.exchange.state.cell
        state.last_sample_id, state.totals.max_observed_lag = SAMPLE_COUNT, MAX_LAG
        state.workers[0] = Worker(0, b"", "", "", 0, 0, consumed_count=SAMPLE_COUNT // WORKER_COUNT)
        self._page_indexes = {hashlib.sha256(b"%d" % n).digest(): n for n in range(PAGE_COUNT)}
        for digest, page_index in self._page_indexes.items():
            state.retention.archived_pages[page_index] = digest
            state.blobs.keep_forever(digest, 100_000)

    async def query(self, query: Query[Any], **_options: object) -> Any:
        return self.exchange.query(query)

    async def get_blobs(self, digests: list[bytes], **_options: object) -> list[bytes]:
        started_at = time.perf_counter()
        pages = [encode_page(generate_page(self._page_indexes[digest])) for digest in digests]
        self.read_count += len(pages)
        self.generation_s += time.perf_counter() - started_at
        return pages

    async def print_cost(self, label: str, work: Awaitable[object]) -> None:
        self.read_count, self.generation_s, started_at = 0, 0.0, time.perf_counter()
        await work
        duration_s = time.perf_counter() - started_at - self.generation_s
        print(f"{label}: {self.read_count} of {PAGE_COUNT} pages, {duration_s:.2f} s")


def print_record_sizes() -> None:
    page = generate_page(PAGE_COUNT // 2)
    for label, data in {
        "format 1": msgspec.msgpack.encode(page),
        "whole": encode_page(page),
        "reduced": encode_page(list(map(reduce_record, page))),
    }.items():
        print(f"{label}: {len(data) / len(page):.1f} B each, {len(data) * PAGE_COUNT / 1e9:.1f} GB")


async def measure_history() -> None:
    run = SyntheticRun()
    clients = Clients(cast(Any, run), cast(Any, run))

    async def read_step(step: int) -> None:
        for page_index in await find_pages(clients, range(step, step + 1)):
            await read_page(clients, page_index)

    await run.print_cost("records of one step", read_step(50_000))
    ban = Ban(0, b"", "", BanCause.OPERATOR, "", None, 0, 80_000, 0, 0)
    await run.print_cost("ban report", trace_worker(clients, [ban], step_count=1000))


if __name__ == "__main__":
    print_record_sizes()
    asyncio.run(measure_history())
