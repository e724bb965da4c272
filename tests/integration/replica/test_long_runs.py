"""The memory, disk and read costs of a run's history, on the real state machine."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from rollex.admin.bans import trace_worker
from rollex.admin.history import find_pages, read_page
from rollex.admin.samples import SampleReporter
from rollex.cluster.clients import Clients
from rollex.exchange.blobs import BlobState
from rollex.exchange.cell.bans import ban_worker
from rollex.exchange.cell.retention import volumes
from rollex.exchange.machine import Exchange
from rollex.ledger.client.samples import fetch_page, read_retained_payloads, read_samples
from rollex.ledger.replica import archiver
from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import AddBan
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.pages import reduce_record
from rollex.protocol.queries import GetCompaction, GetRun, GetStatus
from rollex.protocol.records import BanCause
from rollex.protocol.settings import RetentionSettings
from tests.support.exchange import Harness, create_bundle
from tests.support.volunteers import MemoryLedger, MemoryStores, cancel_task
from tests.support.waiting import wait_until

STEP_SAMPLE_COUNT = SAMPLES_PER_ARCHIVE_PAGE // 2


class Run:
    def __init__(self, retention, max_context_lag):
        self.harness = Harness(
            max_batch_samples=10**6,
            min_batch_samples=4096,
            retention=retention,
            max_context_lag=max_context_lag,
        )
        self.clients = Clients(MemoryLedger(), MemoryStores())
        self.clients.ledger.exchange = self.harness.exchange
        self.volunteer = self.harness.add_volunteer(slot_count=1024)
        self.payloads = {}

    async def train_step(self, volunteer=None):
        harness, stores = self.harness, self.clients.blobs
        volunteer = volunteer or self.volunteer
        for _ in range(STEP_SAMPLE_COUNT):
            lease = volunteer.take_lease()
            # Some samples of every page have the same payload.
            sample_id = lease.sample_id
            data = b"shared" if sample_id % 100 == 0 else b"payload %d" % sample_id
            self.payloads[sample_id] = stores.blobs[compute_digest(data)] = data
            fields = {"payload_digest": compute_digest(data), "payload_size": len(data)}
            volunteer.reveal(lease, token_count=1, **fields)
        harness.verify_all()
        assert len(harness.consume()) == STEP_SAMPLE_COUNT
        await self.finish_step()

    def reveal_bundle(self, leases):
        reveals, payloads = [], [self.payloads[lease.sample_id] for lease in leases]
        for lease, data in zip(leases, payloads, strict=True):
            fields = {"payload_digest": compute_digest(data), "payload_size": len(data)}
            worker_id = self.harness.state.samples[lease.sample_id].worker_id
            reveals.append(
                self.volunteer.create_reveal(lease, "", 1, worker_id=worker_id, **fields)
            )
        self.clients.blobs.blobs[create_bundle(reveals).bundle_digest] = b"".join(payloads)
        assert not self.harness.reveal_bundle(reveals)

    async def finish_step(self):
        harness, stores = self.harness, self.clients.blobs
        harness.publish()
        for _ in range(2):
            harness.advance_time()
            await wait_until(self._is_archiver_idle)
        get_state = harness.state.blobs.get_state
        stores.blobs = {k: v for k, v in stores.blobs.items() if get_state(k) != BlobState.DELETED}

    def _is_archiver_idle(self):
        exchange = self.harness.exchange
        return not exchange.state.cell.retention.finished_page_indexes and not exchange.query(
            GetCompaction()
        )

    async def read_records(self):
        return await read_samples(self.clients.ledger, self.clients.blobs, list(self.payloads))

    async def read_payloads(self):
        records = await self.read_records()
        return await read_retained_payloads(self.clients.ledger, self.clients.blobs, records)


@contextlib.asynccontextmanager
async def open_run(max_context_lag=None, **retention):
    run = Run(RetentionSettings(**retention), max_context_lag)
    task = asyncio.create_task(archiver.run_archiver(run.clients.ledger, run.clients.blobs))
    yield run
    await cancel_task(task)


async def test_retention_settings_alone_decide_which_payloads_can_be_exported():
    async with open_run(max_unbundled_payloads=1000, payload_age_hours=1) as run:
        for _ in range(12):
            await run.train_step()
        blobs = run.harness.state.blobs
        assert blobs.retained_count <= SAMPLES_PER_ARCHIVE_PAGE
        assert await run.read_payloads() == list(run.payloads.values())
        assert Exchange.decode_snapshot(run.harness.exchange.encode_snapshot()).blobs == blobs

        run.harness.advance_time(3601)
        await run.train_step(run.harness.add_volunteer(slot_count=1024))
        old_payloads = (await run.read_payloads())[:-STEP_SAMPLE_COUNT]
        assert set(old_payloads) == {None, b"shared"}
        assert not blobs.bundles


async def test_merged_payloads_that_are_evicted_lose_their_receipts():
    async with open_run(max_unbundled_payloads=1, payload_age_hours=0.01) as run:
        for _ in range(3):
            await run.train_step()
        blobs = run.harness.state.blobs
        assert (digests := {*blobs.bundles})
        run.harness.advance_time(40)
        assert digests <= blobs.revocation_times_ms.keys()


async def test_payloads_stay_exportable_if_their_bundles_span_pages(monkeypatch):
    monkeypatch.setattr(volumes, "MAX_VOLUME_PAGES", 2)
    async with open_run() as run:
        harness, leases = run.harness, []
        for _ in range(2 * SAMPLES_PER_ARCHIVE_PAGE // 64):
            leases += harness.add_volunteer(slot_count=64).request_grant(64).leases
        assert len(leases) == 2 * SAMPLES_PER_ARCHIVE_PAGE
        run.payloads = {lease.sample_id: b"payload %d" % lease.sample_id for lease in leases}
        for index in range(64):
            run.reveal_bundle(leases[index::64])
        harness.verify_all()
        sample_ids = sorted(harness.claim_samples()[0] + harness.claim_samples()[0])
        # The second page's release retains every bundle again, after the first page is archived.
        for start in (0, SAMPLES_PER_ARCHIVE_PAGE):
            harness.seal_samples(sample_ids[start : start + SAMPLES_PER_ARCHIVE_PAGE])
            await run.finish_step()
        retention = replace(harness.state.settings.retention, max_unbundled_payloads=1)
        harness.exchange.state.root.settings = replace(harness.state.settings, retention=retention)
        for _ in range(4):
            await run.train_step()
        assert harness.state.retention.volumes
        assert await run.read_payloads() == list(run.payloads.values())


async def test_evidence_that_was_consumed_is_shown_after_its_page_is_merged(monkeypatch):
    monkeypatch.setattr(volumes, "MAX_VOLUME_PAGES", 1)
    async with open_run(payload_limit_mb=0) as run:
        harness, forger = run.harness, run.harness.add_volunteer()
        leases = [forger.take_lease(), forger.take_lease()]
        run.payloads = {lease.sample_id: b"payload %d" % lease.sample_id for lease in leases}
        run.reveal_bundle(leases)
        harness.verify_all()
        _, sample = harness.consume()
        worker = harness.state.workers[forger.worker_id]
        ban_worker(harness.state, worker, BanCause.OVERCLAIMED_SCORE, "", replace(sample), None)
        for _ in range(4):
            await run.train_step()
        assert harness.state.retention.volumes

        async def read_payloads(_reporter, cell, samples, _workers):
            return await read_retained_payloads(cell.ledger, cell.blobs, samples)

        monkeypatch.setattr(SampleReporter, "report_samples", read_payloads)
        reporter = SampleReporter(run.clients, harness.exchange.query(GetRun()), mock.Mock(), None)
        assert await reporter.report_sample(sample.sample_id) == run.payloads[sample.sample_id]


@pytest.mark.parametrize("payload_limit_mb", [0, 2000])
async def test_records_that_would_exceed_the_disk_limit_are_reduced(payload_limit_mb):
    step_count, disk_limit_mb = 30, 1.0
    async with open_run(disk_limit_mb=disk_limit_mb, payload_limit_mb=payload_limit_mb) as run:
        for _ in range(step_count):
            await run.train_step()
        assert 32 * len(run.payloads) > 0.8 * disk_limit_mb * 1e6, "the digests alone do not fit"
        status = run.harness.exchange.query(GetStatus())
        assert status.retained_bytes < status.free_bytes
        # A record keeps its digest for as long as its payload can be exported.
        assert (
            status.retained_bytes
            if payload_limit_mb
            else 0 < status.permanent_bytes < status.free_bytes
        )
        assert [(s.step, s.worker_id, s.reward) for s in await run.read_records()] == [
            (step, 0, 1.0) for step in range(step_count) for _ in range(STEP_SAMPLE_COUNT)
        ]


@pytest.mark.parametrize("disk_limit_mb", [None, 1.0])
async def test_old_pages_are_merged_and_their_records_stay_readable(disk_limit_mb, monkeypatch):
    monkeypatch.setattr(volumes, "MAX_VOLUME_PAGES", 3)
    monkeypatch.setattr(volumes, "MAX_VOLUME_SHARE_OF_BLOBS", 1)
    async with open_run(payload_limit_mb=0) as run:
        for _ in range(15):
            await run.train_step()
        state = run.harness.state
        assert [volume.page_count for volume in state.retention.volumes] == [3, 3]
        assert len(state.blobs.permanent) == len(run.clients.blobs.blobs) == 3
        records, old_address = await run.read_records(), volumes.find_page_address(state, 1)
        assert [s.payload_digest for s in records] == [*map(compute_digest, run.payloads.values())]

        retention = replace(state.settings.retention, disk_limit_mb=disk_limit_mb)
        run.harness.exchange.state.root.settings = replace(state.settings, retention=retention)
        await run.train_step()
        ledger, blobs = run.clients.ledger, run.clients.blobs
        expected = records[SAMPLES_PER_ARCHIVE_PAGE : 2 * SAMPLES_PER_ARCHIVE_PAGE]
        if disk_limit_mb:
            expected = list(map(reduce_record, expected))
        assert await fetch_page(ledger, blobs, 1, old_address) == expected
        assert state.blobs.permanent_bytes == sum(map(len, blobs.blobs.values()))
        assert Exchange.decode_snapshot(run.harness.exchange.encode_snapshot()).state.cell == state


async def test_the_records_of_a_step_or_a_worker_are_found_without_reading_all_pages():
    async with open_run() as run:
        cheat = run.harness.add_volunteer(slot_count=1024)
        for step in range(48):
            await run.train_step(cheat if step in (20, 23) else None)
            if step == 23:
                ban = run.harness.apply(AddBan(cheat.worker_id, "detail"))
        for step in (0, 17, 18, 47):
            pages = await find_pages(run.clients, range(step, step + 1))
            steps = [s.step for index in pages for s in await read_page(run.clients, index)]
            assert len(pages) <= 3
            assert steps.count(step) == STEP_SAMPLE_COUNT

        stores = run.clients.blobs
        with mock.patch.object(stores, "get_blobs", wraps=stores.get_blobs) as get_blobs:
            impact = await trace_worker(run.clients, [ban], step_count=1000)
        assert len({call.args[0][0] for call in get_blobs.call_args_list}) <= 12
        assert impact.consumed_counts == {21: STEP_SAMPLE_COUNT, 24: STEP_SAMPLE_COUNT}
        assert impact.earlier_consumed_count == 0

        impact = await trace_worker(run.clients, [ban], step_count=2)
        assert impact.consumed_counts == {24: STEP_SAMPLE_COUNT}
        assert impact.earlier_consumed_count == STEP_SAMPLE_COUNT


async def test_every_record_of_a_step_is_found_although_a_lease_is_older_than_its_lag():
    async with open_run(max_context_lag=16) as run:
        harness, slow = run.harness, run.harness.add_volunteer()
        lease = slow.take_lease(token_count=1)
        for _ in range(10):
            await run.train_step()
        slow.submit_segments(lease, {0: 1, 10: 1})
        harness.verify_all()
        harness.consume()
        for step, expected_count in enumerate([STEP_SAMPLE_COUNT] * 10 + [1]):
            pages = await find_pages(run.clients, range(step, step + 1))
            steps = [s.step for index in pages for s in await read_page(run.clients, index)]
            assert steps.count(step) == expected_count
