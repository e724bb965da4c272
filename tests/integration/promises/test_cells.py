"""The promises with two cells, when a whole cell, the root or the link between them fails."""

import asyncio
import time

import pytest

from rollex.admin.backup import write_backup
from rollex.bench.history.records import OperatorBan
from rollex.cluster.clients import open_clients
from rollex.protocol import messages
from rollex.protocol.cells import get_worker_cell_index
from rollex.protocol.commands import AddBan, MoveAccounts
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import CountPendingBans, GetStatus, ReadSamples
from tests.integration.promises.cell_races import BAN_KINDS, RESTARTS, TWO_CELLS, Race
from tests.support.scenario import build_fault, open_loaded_scenario, poll_until


async def wait_for_increase(scenario, cell_index, get_count):
    ledger = scenario.system.cells[cell_index].ledger
    first_count = get_count(await ledger.query(GetStatus()))

    async def has_increased():
        return get_count(await ledger.query(GetStatus())) > first_count

    await poll_until(has_increased)


async def wait_for_consumption(scenario, cell_index):
    await wait_for_increase(scenario, cell_index, lambda status: status.sample_counts["consumed"])


async def test_steps_continue_without_a_cell_and_it_rejoins(tmp_path):
    faults = [
        build_fault("power_loss", "cell:1"),
        build_fault("partition", "cell:1", peers="cell:0"),
        build_fault("partition", "learner", peers="cell:1"),
    ]
    overrides = TWO_CELLS | {"learner.rank_count": 2}
    async with open_loaded_scenario(tmp_path, faults, **overrides) as scenario:
        for fault in faults:
            await wait_for_consumption(scenario, 1)
            async with scenario.apply_fault(fault):
                await scenario.wait_for_versions(6)
        await wait_for_consumption(scenario, 1)
        assert (await scenario.check_promises()).quorum_outage_count == 1


async def test_cell_shows_its_ban_once_the_root_returns_and_a_new_learner_replays(tmp_path):
    faults = [
        build_fault("kill", "learner", trigger="after_batch_read"),
        build_fault("power_loss", "cell:0"),
    ]
    overrides = TWO_CELLS | {"learner.checkpoint_every_steps": 1000, "learner.max_lag": 32}
    async with open_loaded_scenario(tmp_path, faults, **overrides) as scenario:
        await wait_for_consumption(scenario, 1)
        worker = next(w for w in scenario.workers if get_worker_cell_index(w.worker_id) == 1)
        async with scenario.apply_fault(faults[0]), scenario.apply_fault(faults[1]):
            invoked_at, ledger = time.monotonic(), scenario.system.cells[1].ledger
            banning = asyncio.create_task(ledger.submit(AddBan(worker.worker_id, "test")))
            await poll_until(lambda: ledger.query(CountPendingBans()))
            assert (await ledger.query(GetStatus())).ban_count == 0
            assert not banning.done()
            ban = OperatorBan(invoked_at, time.monotonic(), worker.worker_id, False)
            scenario.system.recorder.append(ban)
        await banning
        await asyncio.gather(*(wait_for_consumption(scenario, index) for index in range(2)))
        await scenario.wait_for_versions(2)
        coverage = await scenario.check_promises()
        assert (coverage.learner_count, coverage.caught_worker_count) == (2, 1)


async def test_cut_off_cell_delays_a_stale_reveal_and_then_refuses_it(tmp_path):
    fault = build_fault("partition", "cell:1", peers="cell:0")
    async with open_loaded_scenario(tmp_path, [fault], **TWO_CELLS) as scenario:
        while not get_worker_cell_index((worker := await scenario.connect_worker()).worker_id):
            pass
        ledger = scenario.system.cells[1].ledger
        # The load's delayed reveals would use all of the gateway's calls, and so delay the commit.
        await scenario.stop_load()
        submission = worker.prepare_submission((await worker.take_leases())[0])
        await worker.commit_sample(submission)
        async with scenario.apply_fault(fault):
            scenario.start_load()
            await scenario.wait_for_versions(6)
            revealing = asyncio.create_task(worker.reveal_sample(submission))
            reading = asyncio.create_task(ledger.query(ReadSamples([submission.lease.sample_id])))
            assert not (await asyncio.wait([revealing, reading], timeout=1))[0]
        with pytest.raises(RefusedError, match="below min_version"):
            await revealing
        await reading
        await wait_for_consumption(scenario, 1)
        await scenario.check_promises()


async def test_moved_worker_repeats_its_reveal_and_its_ban_stops_no_step_and_is_backed_up(tmp_path):
    fault = build_fault("partition", "cell:1", peers="cell:0")
    async with open_loaded_scenario(tmp_path, [fault], **TWO_CELLS) as scenario:
        root = scenario.system.ledger
        while get_worker_cell_index((worker := await scenario.connect_worker()).worker_id):
            pass
        old_id, submission = (
            worker.worker_id,
            worker.prepare_submission((await worker.take_leases())[0]),
        )
        await worker.submit_sample(submission)
        await root.submit(MoveAccounts([f"raw#{old_id}"], 1))
        await worker.connect()
        await worker.send_message(submission.commit)
        await worker.receive_reply(messages.Committed)
        await worker.send_message(submission.reveal)
        await worker.receive_reply(messages.Acknowledged)
        async with scenario.apply_fault(fault):
            await root.submit(AddBan(old_id, "test"))
            await scenario.wait_for_versions(3)
            async with open_clients(config := scenario.system.config) as clients:
                states = await write_backup(config, clients, tmp_path / "backup.tar", 1)
        assert states[1].cell.workers[worker.worker_id].ban_index is not None


async def test_bans_moves_and_a_learner_restart_race_each_other(tmp_path):
    overrides = TWO_CELLS | {"learner.checkpoint_every_steps": 4}
    async with open_loaded_scenario(tmp_path, RESTARTS, **overrides) as scenario:
        race = Race(scenario, seed=0)
        await race.run_round([*BAN_KINDS, *BAN_KINDS, None])
        coverage = await race.check_promises()
        assert (coverage.learner_count, coverage.caught_worker_count) == (2, 6)
