"""An upload may take longer than its receipts last."""

import asyncio
import os
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from safetensors.numpy import save

from rollex.environments.references import SpooledProblems
from rollex.exchange.uploads import check_uploads
from rollex.learner.batches import TrainerState
from rollex.learner.publishing import Publisher, PublisherOptions
from rollex.ledger.client import staging
from rollex.ledger.replica import compactor
from rollex.protocol.blobs import BULK_RECEIPT_LIFETIME_MS, Receipt, Upload
from rollex.protocol.commands import BundlePayloads, OpenSession, RecordBackup, StageUploads
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.run import PluginSpec, Problem
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import RetentionSettings, RunSettings
from tests.support.cluster import build_trainer_state
from tests.support.exchange import Harness, create_upload, hash_text
from tests.support.learners import create_learner_harness
from tests.support.volunteers import MemoryLedger, MemoryStores

LIFETIME_S = BULK_RECEIPT_LIFETIME_MS / 1000


class SlowStores(MemoryStores):
    """Each put takes twice the lifetime of a receipt, in ledger time."""

    def __init__(self, ledger):
        super().__init__()
        self._ledger = ledger

    async def put_blobs(self, blobs, **options):
        if self._ledger.time_ms > 100 * BULK_RECEIPT_LIFETIME_MS:
            pytest.fail("the upload is repeated without end")
        for _ in range(40):
            await self._ledger.advance_time(LIFETIME_S / 20)
            await asyncio.sleep(0)
        expires_at_ms = self._ledger.time_ms + BULK_RECEIPT_LIFETIME_MS
        receipts = [Receipt(node_index, 1, expires_at_ms) for node_index in range(2)]
        return Upload((await super().put_blobs(blobs)).blobs, receipts)


async def test_an_upload_that_outlasts_its_receipts_commits(monkeypatch):
    monkeypatch.setattr(staging, "STAGING_INTERVAL_S", 0)
    ledger = MemoryLedger()
    stores, settings = SlowStores(ledger), RunSettings(policy=PluginSpec("synthetic"))
    await Publisher(ledger, stores, settings.policy, PublisherOptions()).create_run(
        settings, SpooledProblems([Problem("1")]), build_trainer_state(0)
    )
    state = ledger.exchange.state.cell
    assert (state.version, state.stagings, state.blobs.extra_pin_counts) == (0, {}, {})
    assert set(state.blobs.pinned) == set(stores.blobs)


def test_the_staged_blobs_of_a_learner_that_died_are_released():
    harness = Harness()
    harness.apply(StageUploads(1, [create_upload("part")]))
    harness.advance_time(LIFETIME_S - 1)
    assert hash_text("part") in harness.state.blobs.pinned
    harness.advance_time(2)
    assert hash_text("part") not in harness.state.blobs.pinned


@pytest.mark.parametrize("is_weights", [False, True])
@pytest.mark.parametrize("put_index", [0, 1])
async def test_next_session_releases_an_interrupted_upload(monkeypatch, put_index, is_weights):
    harness = await create_learner_harness(retention=RetentionSettings(disk_limit_mb=100))
    put_blobs, uploads, is_interrupted = harness.stores.put_blobs, [], asyncio.Event()
    receipts = [Receipt(node_index, 1, BULK_RECEIPT_LIFETIME_MS) for node_index in range(2)]

    async def put_first_part(blobs, *, is_public, **_options):
        if is_public != is_weights:
            return await put_blobs(blobs)
        uploads.append(Upload((await put_blobs(blobs)).blobs, receipts))
        if len(uploads) > 1:
            is_interrupted.set()
            await asyncio.Future()
        return uploads[0]

    monkeypatch.setattr(harness.stores, "put_blobs", put_first_part)
    data = os.urandom(20 * 10**6)
    state = TrainerState(build_trainer_state(1).weights, data)
    if is_weights:
        state = TrainerState(save({"w": np.frombuffer(data, np.uint8)}))
    task = asyncio.ensure_future(harness.learner.publish_version(state))
    try:
        await is_interrupted.wait()
        await harness.ledger.advance_time(1)
        await harness.ledger.submit(OpenSession(-1, harness.settings))
        # The stores delete a blob whose receipts are revoked.
        assert not harness.state.blobs.list_unrevoked_receipts(uploads[put_index])
        with pytest.raises(RefusedError, match=Reason.INVALID_RECEIPT):
            check_uploads(harness.state, [uploads[put_index]])
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


def test_session_ends_no_staging_of_a_reader_and_none_when_repeated():
    harness = Harness()
    harness.apply(StageUploads(1, [], [harness.root.artifacts[0].artifact]))
    harness.apply(RecordBackup(2, is_complete=False, kept_count=1))
    harness.apply(StageUploads(3, [create_upload("earlier")]))
    harness.apply(OpenSession(-1, harness.settings))
    harness.apply(StageUploads(4, [create_upload("later")]))
    harness.apply(OpenSession(-1, harness.settings))
    assert list(harness.state.stagings) == [1, 2, 4]


async def test_bundles_of_one_page_may_outlast_their_receipts(monkeypatch):
    monkeypatch.setattr(staging, "STAGING_INTERVAL_S", 0)
    samples = [
        Mock(sample_id=index, state=SampleState.CONSUMED, payload_size=compactor.BUNDLE_BYTES)
        for index in (1, 2, 3)
    ]
    read_blobs = AsyncMock(side_effect=lambda _ledger, _blobs, digests: [b"data"] * len(digests))
    monkeypatch.setattr(compactor, "fetch_page", AsyncMock(return_value=samples))
    monkeypatch.setattr(compactor, "read_unmerged_payloads", read_blobs)
    ledger, bundles = MemoryLedger(), []

    async def submit_command(command, **options):
        if isinstance(command, BundlePayloads):
            check_uploads(ledger.exchange.state.cell, command.uploads)
            bundles.extend(command.uploads)
        else:
            await ledger.submit(command, **options)

    compaction = Mock(is_reduction=False, merged_digests=[])
    await compactor.compact_page(Mock(submit=submit_command), SlowStores(ledger), compaction)
    assert len(bundles) == 3
    assert not ledger.exchange.state.cell.stagings


async def test_one_put_may_outlast_the_receipt_of_its_first_blob(monkeypatch):
    monkeypatch.setattr(staging, "STAGING_INTERVAL_S", 0)
    ledger = MemoryLedger()
    stores = SlowStores(ledger)
    monkeypatch.setattr(staging, "time", Mock(monotonic=lambda: ledger.time_ms / 1000), False)

    async def put_serially(blobs, **_options):
        uploads = [await stores.put_blobs([blob]) for blob in blobs]
        return Upload([upload.blobs[0] for upload in uploads], uploads[0].receipts)

    async def build_command(uploader):
        return StageUploads(1, [await uploader.put_private([b"first", b"second"])])

    await staging.submit_with_uploads(ledger, Mock(put_blobs=put_serially), build_command)
    assert set(ledger.exchange.blobs.pinned) == set(stores.blobs)
