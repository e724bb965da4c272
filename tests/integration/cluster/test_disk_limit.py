"""A trainer with large checkpoints stays within `disk_limit_mb`, or is told the size it needs."""

import asyncio
import contextlib
import os

import pytest

from rollex import RefusedError, TrainerState, connect_learner
from rollex.cluster.local.processes import LocalCluster
from rollex.ledger.client.blobs import BlobClient
from tests.support.cluster import (
    SYNTHETIC_RUN,
    build_trainer_state,
    find_worker_id,
    run_rollex,
    start_worker,
    wait_for_status,
)
from tests.support.waiting import wait_until

LIMIT_MB, CHECKPOINT_MB = 100, 30


def build_large_state(version, checkpoint_mb=CHECKPOINT_MB):
    return TrainerState(build_trainer_state(version).weights, os.urandom(checkpoint_mb * 10**6))


def measure_store_mb(cluster):
    size = 0
    for path in (cluster.get_data_directory("ledger-0") / "store").iterdir():
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size
    return size / 1e6


async def train_step(client, checkpoint_mb=CHECKPOINT_MB):
    async for _ in client.stream_batches():
        pass
    await client.publish_version(build_large_state(client.step + 1, checkpoint_mb))


async def interrupt_publication(client, monkeypatch):
    """Stop as a killed trainer does: its puts have arrived, and it does not end its staging."""
    put_blobs, is_stored = BlobClient.put_blobs, asyncio.Event()

    async def put_and_hang(self, blobs, **options):
        upload = await put_blobs(self, blobs, **options)
        if not options["is_public"]:
            is_stored.set()
            await asyncio.Future()
        return upload

    with monkeypatch.context() as patch:
        patch.setattr(BlobClient, "put_blobs", put_and_hang)
        patch.setattr("rollex.ledger.client.staging._end_staging", lambda *_: asyncio.sleep(0))
        task = asyncio.ensure_future(train_step(client))
        await wait_until(is_stored.is_set)
        task.cancel()
        await asyncio.wait([task])


@pytest.mark.parametrize("cell_count", [1, 2])
async def test_training_fits_through_interruptions_a_ban_and_a_backup(
    tmp_path, monkeypatch, cell_count
):
    overrides = SYNTHETIC_RUN | {"run.retention.disk_limit_mb": LIMIT_MB}
    cluster = LocalCluster(tmp_path / "run", cell_count=cell_count, overrides=overrides)
    async with cluster, connect_learner(cluster.config_path) as client:
        flags = ["--config", cluster.directory]
        with pytest.raises(
            RefusedError, match="disk_limit_mb is 100, but cell 0 needs at least 151"
        ):
            await client.open_session(lambda: build_trainer_state(0), max_checkpoint_mb=60)
        assert (await wait_for_status(cluster, bool)).version is None
        await client.open_session(lambda: build_large_state(0, 10))
        await start_worker(cluster, "forger", "mallory", cheat="forge-tokens")
        await wait_for_status(cluster, lambda status: status.ban_count)
        await start_worker(cluster, "laptop", "ana")
        await train_step(client)

        # Together, these uploads would exceed the limit until their receipts expire.
        for _ in range(5):
            await interrupt_publication(client, monkeypatch)
            await client.open_session(None)
        await wait_until(lambda: measure_store_mb(cluster) <= 0.8 * LIMIT_MB)

        await train_step(client)
        await run_rollex("backup", "create", tmp_path / "backup.tar", "--index=0", *flags)
        with pytest.raises(RefusedError, match=r"needs at least 15\d MB"):
            await train_step(client, 60)
        await client.open_session(None, max_checkpoint_mb=CHECKPOINT_MB)
        for _ in range(3):
            await train_step(client)
        await wait_until(lambda: measure_store_mb(cluster) <= 0.8 * LIMIT_MB)
        await run_rollex("ban", "verify", await find_worker_id(cluster, "mallory"), *flags)
