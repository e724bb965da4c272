"""Long-lived bases and merged deltas, from the learner through the ledger to a machine's disk."""

import asyncio
import copy
import threading

import pytest

from rollex.exchange.backups import begin_restored_run, reduce_to_backup
from rollex.learner.batches import TrainerState
from rollex.protocol.commands import AddMergedDelta, AddSnapshot
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.manifests import Weights, estimate_step_delta_bytes, list_snapshots
from rollex.protocol.settings import RetentionSettings
from tests.support.bases import MODEL_BYTES, Machine, SparseRun


@pytest.fixture
async def run():
    return await SparseRun().start_learner()


async def test_cold_join_takes_a_base_one_merged_delta_and_a_few_steps(run, tmp_path):
    await run.publish_versions(35)
    machine = Machine(run, tmp_path)
    assert await machine.catch_up()
    assert machine.downloaded == [(None, 0), (0, 32), (32, 33), (33, 34), (34, 35)]


async def test_cold_joins_finish_on_the_slowest_link_across_restarts(run, tmp_path):
    """Each starts at another phase of a base's life, with 1.1 times the rate of the step deltas."""
    machines, finished = [], set()
    while len(finished) < 6:
        await run.publish_versions(1)
        manifest = run.manifest
        assert manifest.version < 900, [machine.downloaded for machine in machines]
        if manifest.version % 11 == 0 and len(machines) < 6:
            machines.append(Machine(run, tmp_path / str(manifest.version)))
            machines[-1].byte_credit = 0
        if manifest.version % 37 == 0:
            await run.start_learner()
        for machine in set(machines) - finished:
            if manifest.version % 23 == 0:
                machine.restart()
            machine.byte_credit += 1.1 * estimate_step_delta_bytes(manifest.artifacts)
            if await machine.catch_up():
                finished.add(machine)
    for machine in machines:
        assert [base for base, _ in machine.downloaded].count(None) == 1


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_returning_machine_gets_one_file_to_the_newest_base(run, tmp_path, is_restarted):
    machine = Machine(run, tmp_path)
    while len(run.list_bases()) < 2 or run.manifest.version < run.list_bases()[-1] + 5:
        await run.publish_versions(1)
        assert await machine.catch_up()
    saved_base, buffer = run.list_bases()[-1], machine.store.get_newest(10**6).buffer
    while saved_base in run.list_bases():
        await run.publish_versions(1)
    machine.downloaded.clear()
    if is_restarted:
        machine.restart()
    assert await machine.catch_up()
    assert machine.downloaded[0] == (saved_base, run.list_bases()[-1])
    assert machine.storage.log.list_versions()[0].version == run.list_bases()[-1]
    assert is_restarted or machine.store.get_newest(10**6).buffer is buffer


async def test_storage_stays_within_the_stated_bound(run):
    for _ in range(60):
        await run.publish_versions(11)
        artifacts = run.manifest.artifacts
        assert len(run.list_bases()) <= 4
        assert sum(artifact.file.size for artifact in artifacts) < 8 * MODEL_BYTES
    assert run.list_merged_deltas()[0][0] > 0
    assert run.state.cell.stagings == {}


async def test_storage_stays_within_the_bound_if_most_steps_change_nothing(run):
    for _ in range(450):
        await run.publish_versions(2)
        for _ in range(3):
            await run.learner.publish_version(TrainerState(run.history[-1], b"checkpoint"))
        assert sum(artifact.file.size for artifact in run.manifest.artifacts) < 7.2 * MODEL_BYTES


@pytest.mark.parametrize("delayed_type", [AddMergedDelta, AddSnapshot])
async def test_publications_do_not_wait_for_an_upload(run, tmp_path, monkeypatch, delayed_type):
    """The upload outlasts the version window. The machine rebuilds the base from later weights."""
    submit, is_delayed, is_released = run.ledger.submit, asyncio.Event(), asyncio.Event()

    async def submit_late(command, **options):
        if isinstance(command, delayed_type):
            is_delayed.set()
            await is_released.wait()
        return await submit(command, **options)

    monkeypatch.setattr(run.ledger, "submit", submit_late)
    machine, late_count = Machine(run, tmp_path), 0
    while late_count < 20:
        await run.publish_versions(1, waits_for_uploads=False)
        assert await machine.catch_up()
        late_count += is_delayed.is_set()
    is_released.set()
    await run.learner.wait_for_uploads()
    await run.publish_versions(1)
    assert await machine.catch_up()
    assert run.list_merged_deltas()
    assert len(run.list_bases()) == 1 + (delayed_type is AddSnapshot)
    assert machine.storage.log.list_versions()[0].version == run.list_bases()[-1]
    machine.restart()
    machine.byte_credit = 0
    assert await machine.catch_up()


async def test_base_is_replaced_within_a_cap_of_little_more_than_one_copy(run, tmp_path):
    max_bytes = int(1.3 * MODEL_BYTES)
    machine = Machine(run, tmp_path, max_bytes=max_bytes)
    while len(run.list_bases()) < 3:
        await run.publish_versions(1)
        assert await machine.catch_up()
        sizes = {path.stat().st_ino: path.stat().st_size for path in tmp_path.iterdir()}
        assert sum(sizes.values()) <= max_bytes
    assert machine.storage.log.list_versions()[0].version == run.list_bases()[-1]


async def test_deltas_that_change_the_layout_are_merged(run, tmp_path):
    for index in range(17):
        run.metadata = {"note": "x" * 8 * index}
        await run.publish_versions(1)
    machine = Machine(run, tmp_path)
    assert await machine.catch_up()
    assert machine.downloaded == [(None, 0), (0, 16), (16, 17)]


async def test_machine_that_is_ahead_of_a_restored_run_keeps_its_base(run, tmp_path):
    machine = Machine(run, tmp_path)
    await run.publish_versions(20)
    backup, history = copy.deepcopy(run.state), [*run.history]
    for _ in range(10):
        await run.publish_versions(1)
        assert await machine.catch_up()
    reduce_to_backup(backup)
    begin_restored_run(backup, b"restored run id!", 100)
    for node_index in backup.cell.blobs.incarnations:
        backup.cell.blobs.incarnations[node_index] = 1
    run.ledger.exchange.state, run.history = backup, history
    await run.start_learner()
    await run.publish_versions(14)
    machine.restart()
    machine.downloaded.clear()
    assert await machine.catch_up()
    assert (0, 32) in run.list_merged_deltas()
    assert all(base_version is not None for base_version, _ in machine.downloaded)


async def test_new_run_that_starts_from_saved_weights_needs_no_download(run, tmp_path):
    machine = Machine(run, tmp_path)
    await run.publish_versions(20)
    assert await machine.catch_up()
    machine.run = SparseRun()
    machine.run._values = run._values
    await machine.run.start_learner()
    machine.restart()
    machine.byte_credit = 0
    assert await machine.catch_up()
    assert [each.version for each in machine.storage.log.list_versions()] == [0]


async def test_base_of_another_run_with_the_same_number_is_discarded(run, tmp_path):
    machine = Machine(run, tmp_path)
    assert await machine.catch_up()
    machine.run = SparseRun()
    machine.run._values += 1
    await machine.run.start_learner()
    while 0 in machine.run.list_bases():
        await machine.run.publish_versions(1)
    machine.restart()
    with pytest.raises(CorruptDataError, match="hashes to"):
        await machine.catch_up()
    assert await machine.catch_up()


@pytest.mark.parametrize(
    ("snapshot_count", "has_merged_deltas"), [(2.3, False), (2.9, True), (5, True), (40, True)]
)
async def test_files_stay_within_the_disk_limit(tmp_path, snapshot_count, has_merged_deltas):
    limit_bytes = snapshot_count * MODEL_BYTES / 0.8
    retention = RetentionSettings(disk_limit_mb=limit_bytes / 1e6)
    run, merged = await SparseRun(retention=retention).start_learner(), set()
    for _ in range(250):
        await run.publish_versions(1)
        merged.update(run.list_merged_deltas())
        assert run.state.cell.blobs.pinned_bytes <= 0.9 * limit_bytes
    assert bool(merged) == has_merged_deltas
    assert await Machine(run, tmp_path).catch_up()


async def test_damage_in_a_stale_version_is_found_before_any_usable_one(run, tmp_path):
    machine = Machine(run, tmp_path)
    assert await machine.catch_up()
    await run.publish_versions(12)
    machine.store.get_newest(0).buffer[-1] ^= 1
    with pytest.raises(CorruptDataError, match=f"version {run.manifest.min_version} hashes to"):
        await machine.catch_up()
    assert machine.store.get_newest(12) is None
    assert await machine.catch_up()


async def test_restart_abandons_a_replaced_snapshot_that_it_had_hardly_begun(run, tmp_path):
    machine = Machine(run, tmp_path)
    machine.byte_credit = MODEL_BYTES // 30
    assert not await machine.catch_up()
    while len(run.list_bases()) < 2:
        await run.publish_versions(1)
    machine.restart()
    machine.byte_credit = float("inf")
    assert await machine.catch_up()
    assert machine.downloaded == [(None, run.list_bases()[-1])]


@pytest.mark.parametrize("copy_count", [1.02, 2.2])
async def test_download_stays_within_the_cap_while_a_base_is_written(run, tmp_path, copy_count):
    """The writer's thread starts only when the cache waits for it, or after the download."""
    max_bytes, is_released = int(copy_count * MODEL_BYTES), threading.Event()
    machine = Machine(run, tmp_path, max_bytes=max_bytes)
    assert await machine.catch_up()
    while len(run.list_bases()) < 2:
        await run.publish_versions(1)
    log, base = machine.storage.log, list_snapshots(run.manifest.artifacts)[-1]
    wait_for_writes, cache = log.wait_for_writes, machine.store._downloads

    async def release_and_wait():
        is_released.set()
        await wait_for_writes()

    cache.evict_downloads(0, ())
    log._executor.submit(is_released.wait)
    weights = Weights(base.version, base.weights_hash, run.history[base.version])
    log.replace_base(base, weights, [], cache.count_free_bytes())
    log.wait_for_writes = release_and_wait
    await cache.open_download(base.file.index_digest)
    was_awaited = is_released.is_set()
    await release_and_wait()
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) <= max_bytes
    # Otherwise the old base, the new one and the download would have been on the disk together.
    assert was_awaited
