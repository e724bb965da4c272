"""What the ledger remembers of a trainer's earlier launches."""

import pytest

from rollex import ExternalCheckpoint, Reason, RefusedError, TrainerState
from rollex.protocol.commands import EndRun
from rollex.protocol.queries import ListReleasedCheckpoints
from tests.support.cluster import build_trainer_state
from tests.support.learners import create_learner_harness


@pytest.mark.parametrize("variable", ["ROLLEX_LAUNCH_ID", "ROLLEX_LAUNCH_FILE"])
@pytest.mark.parametrize("successor_name", ["new", None])
async def test_restart_of_a_replaced_launch_does_not_fence_its_successor(
    tmp_path, monkeypatch, variable, successor_name
):
    async def start_launch(name):
        monkeypatch.setenv(variable, str(tmp_path / name) if name else "")
        await harness.restart_learner()
        return harness.learner

    harness = await create_learner_harness()
    for name in ("old", "old", "old", successor_name, successor_name):
        successor = await start_launch(name)
    with pytest.raises(RefusedError) as error:
        await start_launch("old")
    assert error.value.reason is Reason.FENCED
    assert await successor.publish_version(build_trainer_state(1)) == 1
    await start_launch("third")


async def test_restart_of_an_ended_runs_launch_does_not_fence_the_next_runs(monkeypatch):
    monkeypatch.setenv("ROLLEX_LAUNCH_ID", "old")
    harness = await create_learner_harness()
    await harness.ledger.submit(EndRun(harness.exchange.state.cell.run_id, None))
    monkeypatch.setenv("ROLLEX_LAUNCH_ID", "new")
    await harness.restart_learner()
    successor = harness.learner
    monkeypatch.setenv("ROLLEX_LAUNCH_ID", "old")
    with pytest.raises(RefusedError) as error:
        await harness.restart_learner()
    assert error.value.reason is Reason.FENCED
    assert await successor.publish_version(build_trainer_state(1)) == 1


async def test_every_released_checkpoint_is_listed_before_the_ledger_forgets_it():
    harness, listed = await create_learner_harness(), set()
    for version in range(1, 601):
        checkpoint = ExternalCheckpoint(str(version), bytes(32))
        await harness.learner.publish_version(
            TrainerState(build_trainer_state(version).weights, checkpoint)
        )
        if version == 300:
            await harness.restart_learner()
        if version > 550:
            listed |= await harness.learner.list_released_checkpoints()
    needed = await harness.learner.list_needed_checkpoints()
    assert listed == set(map(str, range(1, 601))) - needed
    assert 256 <= len(await harness.ledger.query(ListReleasedCheckpoints())) < 512
