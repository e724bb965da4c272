"""Checkpoints that finish after their version, inexact replay, and the learner's last error."""

import asyncio
import threading

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from rollex import (
    ConfigError,
    ExternalCheckpoint,
    Reason,
    RefusedError,
    TrainerState,
    connect_learner_sync,
)
from rollex.admin.stalls import explain_stall
from rollex.protocol.queries import GetRun, GetStatus
from rollex.protocol.settings import RetentionSettings
from rollex.weights.files import fetch_weights
from tests.support.cluster import build_trainer_state, open_cluster, run_rollex, train_steps
from tests.support.learners import create_learner_harness

BATCH_SIZE = 8


class BlockedCheckpoint:
    def __init__(self, content):
        self.content, self.may_finish = content, threading.Event()

    def __call__(self):
        assert self.may_finish.wait(60)
        return self.content


async def create_harness(**settings):
    sizes = {"group_size": 4, "min_batch_samples": BATCH_SIZE, "max_batch_samples": BATCH_SIZE}
    return await create_learner_harness(**sizes | settings)


def build_inexact_weights(version):
    """One of the 64 elements differs from `build_trainer_state`'s, by one step."""
    values = np.full(64, version, np.uint16)
    values[0] += 1
    return safetensors.numpy.save({"weights": values})


async def take_step(harness, checkpoint=None, *, is_inexact=False, ranks=None):
    """Return the IDs of the step's samples."""

    async def collect_ids(rank):
        return [s.record.sample_id async for batch in rank.stream_batches() for s in batch.samples]

    first, *others = ranks = ranks or [harness.learner]
    if not first.is_replaying:
        harness.deliver_samples(harness.lease_tasks(BATCH_SIZE))
    shares = await asyncio.gather(*map(collect_ids, ranks))
    version = first.step + 1
    weights = build_inexact_weights(version) if is_inexact else build_trainer_state(version).weights
    state = TrainerState(weights, checkpoint)
    await asyncio.gather(first.publish_version(state), *(r.publish_version(None) for r in others))
    return sorted(sample_id for share in shares for sample_id in share)


async def get_versions(harness):
    status = await harness.ledger.query(GetStatus())
    return status.checkpoint_version, status.version


async def test_training_goes_on_while_a_checkpoint_is_written():
    harness = await create_harness()
    await take_step(harness, checkpoint := BlockedCheckpoint(b"first"))
    second_ids = await take_step(harness)
    assert harness.learner.is_checkpoint_pending and await get_versions(harness) == (0, 2)

    checkpoint.may_finish.set()
    await harness.learner.wait_for_checkpoint()
    assert not harness.learner.is_checkpoint_pending
    resume = await harness.restart_learner()
    assert (resume.version, resume.checkpoint) == (1, b"first")
    assert await take_step(harness) == second_ids


@pytest.mark.parametrize("is_deferred", [False, True])
async def test_next_checkpoint_waits_for_the_pending_one_which_is_then_released(is_deferred):
    harness = await create_harness()
    first, second = (ExternalCheckpoint(uri, bytes(32)) for uri in ("first", "second"))
    await take_step(harness, checkpoint := BlockedCheckpoint(first))
    step = asyncio.create_task(take_step(harness, (lambda: second) if is_deferred else second))
    await asyncio.wait([step], timeout=0.2)
    assert await get_versions(harness) == (0, 1)
    checkpoint.may_finish.set()
    await step
    await harness.learner.wait_for_checkpoint()
    assert await get_versions(harness) == (2, 2)
    assert await harness.learner.list_released_checkpoints() == {"first"}


async def test_checkpoint_of_a_fenced_learner_is_not_committed():
    harness = await create_harness()
    first_ids = await take_step(harness, checkpoint := BlockedCheckpoint(b"first"))
    fenced = harness.learner
    assert (await harness.restart_learner()).version == 0
    checkpoint.may_finish.set()
    with pytest.raises(RefusedError) as error:
        await fenced.wait_for_checkpoint()
    assert error.value.reason is Reason.FENCED
    assert await take_step(harness) == first_ids


@pytest.mark.parametrize("is_deferred", [False, True])
async def test_successor_gets_the_uncommitted_file_of_a_fenced_learner_as_released(is_deferred):
    harness, content = await create_harness(), ExternalCheckpoint("fenced", bytes(32))
    checkpoint, fenced = BlockedCheckpoint(content), harness.learner
    await take_step(harness, checkpoint if is_deferred else None)
    await harness.restart_learner()
    checkpoint.may_finish.set()
    with pytest.raises(RefusedError):
        await fenced.wait_for_checkpoint()
        await fenced.publish_version(replace(build_trainer_state(2), checkpoint=content))
    assert await harness.learner.list_released_checkpoints() == {"fenced"}


async def test_closing_client_commits_its_pending_checkpoint():
    harness = await create_harness()
    await take_step(harness, checkpoint := BlockedCheckpoint(b"first"))
    closing = asyncio.create_task(harness.learner.close())
    await asyncio.wait([closing], timeout=0.2)
    checkpoint.may_finish.set()
    await closing
    assert await get_versions(harness) == (1, 1)


async def test_reused_uri_that_is_released_during_its_write_is_not_committed():
    harness = await create_harness()
    first, second = (ExternalCheckpoint(uri, bytes(32)) for uri in ("first", "second"))
    for checkpoint in (first, second, blocked := BlockedCheckpoint(first)):
        await take_step(harness, checkpoint)
    assert await harness.learner.list_released_checkpoints() == {"first"}
    blocked.may_finish.set()
    with pytest.raises(ConfigError, match="use a new URI"):
        await harness.learner.wait_for_checkpoint()
    assert await harness.learner.list_needed_checkpoints() == {"second"}


@pytest.mark.parametrize(
    ("function", "error_type"), [(lambda: 1 / 0, ZeroDivisionError), (lambda: None, TypeError)]
)
async def test_failed_checkpoint_stops_the_next_publication(function, error_type):
    harness = await create_harness()
    await take_step(harness, function)
    while harness.learner.is_checkpoint_pending:
        await asyncio.sleep(0.01)
    with pytest.raises(error_type):
        await take_step(harness)
    assert await get_versions(harness) == (0, 1)


async def test_checkpoint_that_the_disk_limit_needs_commits_with_its_version(monkeypatch):
    harness = await create_harness(retention=RetentionSettings(disk_limit_mb=1000))
    monkeypatch.setattr("rollex.exchange.disk_limit.disk_space.is_checkpoint_due", lambda *_: True)
    await take_step(harness, lambda: b"first")
    assert not harness.learner.is_checkpoint_pending and await get_versions(harness) == (1, 1)


async def test_disk_limit_does_not_write_the_checkpoint_of_a_dropped_version(monkeypatch):
    retention = RetentionSettings(disk_limit_mb=1000)
    harness, calls = await create_harness(retention=retention, allow_inexact_replay=True), []
    await take_step(harness)
    await harness.restart_learner()
    monkeypatch.setattr("rollex.exchange.disk_limit.disk_space.is_checkpoint_due", lambda *_: True)
    await take_step(harness, lambda: calls.append(1) or b"dropped", is_inexact=True)
    assert not calls


@pytest.mark.parametrize("rank_counts", [(1, 1), (2, 3), (3, 1)])
async def test_inexact_replay_trains_on_the_same_samples_and_publishes_only_new_versions(
    rank_counts,
):
    harness = await create_harness()
    ranks = await harness.start_ranks(rank_counts[0])
    expected_ids = [await take_step(harness, ranks=ranks) for _ in range(2)]
    published_hashes = dict(harness.state.weights_hashes)
    with pytest.raises(RefusedError, match="allow_inexact_replay"):
        ranks = await harness.start_ranks(rank_counts[1])
        await take_step(harness, is_inexact=True, ranks=ranks)

    harness.settings = replace(harness.settings, allow_inexact_replay=True)
    ranks = await harness.start_ranks(rank_counts[1])
    dropped = ExternalCheckpoint("dropped", bytes(32))
    assert expected_ids == [
        await take_step(harness, dropped, is_inexact=True, ranks=ranks),
        await take_step(harness, pytest.fail, is_inexact=True, ranks=ranks),
    ]
    assert await get_versions(harness) == (0, 2)
    assert harness.state.weights_hashes == published_hashes
    assert await ranks[0].list_released_checkpoints() == {"dropped"}

    new_ids = await take_step(harness, b"third", is_inexact=True, ranks=ranks)
    assert min(new_ids) > max(expected_ids[1]) and await get_versions(harness) == (3, 3)
    manifest = (await harness.ledger.query(GetRun())).manifest
    weights = await fetch_weights(ranks[0]._source, manifest, 3)
    assert bytes(weights.buffer) == build_inexact_weights(3)


async def test_status_keeps_the_first_error_of_the_current_learner():
    harness = await create_harness()
    fenced, ranks = harness.learner, await harness.start_ranks(2)
    await ranks[1].report_error(MemoryError("no\n\udc80 memory" + "!" * 1000))
    await ranks[0].report_error(ConnectionError("rank 1 is gone"))
    await fenced.report_error(OSError("of a fenced learner"))
    await harness.ledger.advance_time(1000)
    status = await harness.ledger.query(GetStatus())
    assert status.learner_error.detail.startswith("MemoryError: no \\udc80 memory!")
    assert status.learner_error.rank == 1
    assert "the learner has failed" in explain_stall(status)
    assert "memory" not in explain_stall(status)


async def test_block_commits_its_last_checkpoint_and_reports_its_exception(tmp_path):
    def train_and_fail():
        with connect_learner_sync(cluster.config_path) as client:
            client.open_session(None)
            state = build_trainer_state(1)
            client.publish_version(replace(state, checkpoint=lambda: state.checkpoint))
        with connect_learner_sync(cluster.config_path) as client:
            assert client.open_session(None).version == 1
            raise MemoryError("CUDA is out of memory")

    async with open_cluster(tmp_path) as cluster:
        await train_steps(cluster.config_path, 0)
        with pytest.raises(MemoryError):
            await asyncio.to_thread(train_and_fail)
        output = await run_rollex("status", "--config", cluster.config_path)
    assert "'MemoryError: CUDA is out of memory' on rank 0 at version 1" in str(output)
