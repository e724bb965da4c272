"""External checkpoints that are complete, but that their trainer never commits."""

import asyncio
import contextlib
import shutil
import subprocess
import sys
import threading
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from rollex import (
    RefusedError,
    TrainerState,
    connect_learner,
    create_checkpoint_path,
    delete_checkpoints,
    finish_checkpoint,
    verify_checkpoint,
)
from rollex.learner.uncommitted import uncommitted_paths
from tests.integration.learner.test_deferred_checkpoints import create_harness
from tests.support.cluster import build_trainer_state, run_rollex, train_steps

KILLED_TRAINER = """
import os, sys, rollex
with rollex.connect_learner_sync(sys.argv[1]) as client:
    client.open_session(None)
    with rollex.create_checkpoint_path(sys.argv[2]) as path:
        path.write_bytes(b"state")
        rollex.finish_checkpoint(path)
    os._exit(0)
"""


KILLED_DEFERRING_TRAINER = """
import os, sys, threading, time, rollex
from tests.integration.learner.test_uncommitted_checkpoints import save_checkpoint
from tests.support.cluster import build_trainer_state
with rollex.connect_learner_sync(sys.argv[1]) as client:
    client.open_session(None)
    has_claim = threading.Event()
    function = lambda: has_claim.wait() and save_checkpoint(sys.argv[2])
    client.publish_version(rollex.TrainerState(build_trainer_state(1).weights, function))
    client.seal_batch(client.claim_samples(1))
    has_claim.set()
    while client.is_checkpoint_pending:
        time.sleep(0.01)
    os._exit(0)
"""


def save_checkpoint(directory):
    with create_checkpoint_path(directory) as path:
        path.write_bytes(b"state")
        return finish_checkpoint(path)


async def run_successor(config_path, directory):
    """Publish two checkpoints, and return the files that are neither needed nor deleted."""
    async with connect_learner(config_path) as client:
        await client.open_session(lambda: build_trainer_state(0))
        for _ in range(2):
            state = build_trainer_state(client.step + 1)
            await client.publish_version(replace(state, checkpoint=save_checkpoint(directory)))
            delete_checkpoints(await client.list_released_checkpoints())
        return set(map(str, directory.iterdir())) - await client.list_needed_checkpoints()


async def test_successor_deletes_the_checkpoint_of_a_killed_trainer(cluster, tmp_path):
    directory = tmp_path.resolve() / "checkpoints"
    await train_steps(cluster.config_path, 0)
    command = [sys.executable, "-c", KILLED_TRAINER, cluster.config_path, directory]
    await asyncio.to_thread(subprocess.run, command, check=True)
    assert not await run_successor(cluster.config_path, directory)


async def test_successor_deletes_a_checkpoint_that_waited_for_the_next_version(cluster, tmp_path):
    directory = tmp_path.resolve() / "checkpoints"
    await train_steps(cluster.config_path, 0)
    command = [sys.executable, "-c", KILLED_DEFERRING_TRAINER, cluster.config_path, directory]
    await asyncio.to_thread(subprocess.run, command, check=True, cwd=Path(__file__).parents[3])
    assert b"state" in [path.read_bytes() for path in directory.iterdir() if path.is_file()]
    assert not await run_successor(cluster.config_path, directory)


async def test_successor_deletes_the_pending_checkpoint_of_an_ended_run(cluster, tmp_path):
    directory, has_run_ended = tmp_path.resolve() / "checkpoints", threading.Event()

    def save_after_run_end():
        has_run_ended.wait()
        return save_checkpoint(directory)

    with contextlib.suppress(RefusedError):
        async with connect_learner(cluster.config_path) as client:
            await client.open_session(lambda: build_trainer_state(0))
            state = replace(build_trainer_state(1), checkpoint=save_after_run_end)
            await client.publish_version(state)
            try:
                await run_rollex("run", "new", "--yes", "--config", cluster.directory)
            finally:
                has_run_ended.set()
    assert not await run_successor(cluster.config_path, directory)


def forget_process_state():
    """As a kill does."""
    uncommitted_paths.sessions.clear()
    uncommitted_paths.unclaimed_uris.clear()


async def publish_checkpoint(harness, checkpoint):
    learner = harness.learner
    state = replace(build_trainer_state(learner.step + 1), checkpoint=checkpoint)
    await learner.publish_version(state)
    await learner.wait_for_checkpoint()
    return await learner.list_released_checkpoints()


@pytest.mark.parametrize("is_deferred", [False, True])
@pytest.mark.parametrize("is_committed", [False, True])
async def test_checkpoint_of_an_interrupted_commit_is_released_once_it_is_not_needed(
    tmp_path, monkeypatch, is_deferred, is_committed
):
    async def submit_and_fail(build_command):
        command_count = len(command_calls)
        command_calls.append(build_command)
        if is_committed or command_count < is_deferred:
            await submit(build_command)
        if command_count == is_deferred:
            raise InterruptedError

    harness, command_calls = await create_harness(), []
    submit = harness.learner._publisher._submit_with_uploads
    monkeypatch.setattr(harness.learner._publisher, "_submit_with_uploads", submit_and_fail)
    function = partial(save_checkpoint, tmp_path)
    with pytest.raises(InterruptedError):
        await publish_checkpoint(harness, function if is_deferred else function())
    forget_process_state()
    [uri] = [str(path) for path in tmp_path.iterdir() if not path.suffix]

    await harness.restart_learner()
    assert not await publish_checkpoint(harness, None)
    released = await publish_checkpoint(harness, checkpoint := function())
    assert released == {uri}
    delete_checkpoints(released)
    assert list(map(str, tmp_path.iterdir())) == [checkpoint.uri]


@pytest.mark.parametrize(
    "case", ["named_by_bytes", "saved_at_exit", "other_run", "copied", "moved", "later_version"]
)
async def test_path_that_may_be_the_only_copy_is_never_released(tmp_path, case):
    harness, directory = await create_harness(), tmp_path / "checkpoints"
    if case == "later_version":
        await publish_checkpoint(harness, None)
    uri = save_checkpoint(directory).uri
    if case == "named_by_bytes":
        await publish_checkpoint(harness, uri.encode())
    elif case == "saved_at_exit":
        await harness.learner.close()
    forget_process_state()
    if case == "other_run":
        harness = await create_harness()
    elif case == "copied":
        shutil.copytree(directory.rename(tmp_path / "original"), directory)
    elif case == "moved":
        directory = directory.rename(tmp_path / "moved")

    await harness.restart_learner()
    assert not await publish_checkpoint(harness, save_checkpoint(directory))


@pytest.mark.parametrize("is_deferred", [False, True])
async def test_checkpoint_directory_with_a_created_path_verifies_after_its_commit(
    tmp_path, is_deferred
):
    def save_directory():
        with create_checkpoint_path(tmp_path) as shard_path:
            shard_path.write_bytes(b"shard")
        assert len(list(tmp_path.iterdir())) == 2
        return finish_checkpoint(tmp_path)

    harness = await create_harness()
    checkpoint = save_directory if is_deferred else save_directory()
    await harness.learner.publish_version(TrainerState(build_trainer_state(1).weights, checkpoint))
    await harness.learner.wait_for_checkpoint()
    assert verify_checkpoint((await harness.restart_learner()).checkpoint) == tmp_path
