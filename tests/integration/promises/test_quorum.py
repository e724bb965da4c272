"""Promise 5: with no quorum, a submission is refused or delayed, never acknowledged."""

import contextlib
from pathlib import Path

from rollex.protocol.errors import RefusedError
from tests.support.raw_worker import REPLY_TIMEOUT_S
from tests.support.scenario import build_fault, open_loaded_scenario

# How long a ledger that must not acknowledge is given to do so.
SILENCE_S = 1.5
OUTAGES = [
    # The leader is left alone.
    [build_fault("kill", "ledger:follower"), build_fault("pause", "ledger:follower")],
    [build_fault("pause", "ledger:all")],
    [build_fault("partition", "ledger:all", peers="ledger:all")],
    [build_fault("partition", "gateway:all", peers="ledger:all")],
]


async def test_no_acknowledgement_without_quorum(tmp_path: Path) -> None:
    faults = [fault for outage in OUTAGES for fault in outage]
    async with open_loaded_scenario(tmp_path, faults, **{"learner.max_lag": 32}) as scenario:
        for outage in OUTAGES:
            await scenario.wait_for_recovery()
            worker = await scenario.connect_worker()
            submission = worker.prepare_submission((await worker.take_leases())[0])
            await worker.commit_sample(submission)
            [leader] = await scenario.system.injector.find_nodes("ledger:leader")
            followers = [index for index in range(3) if f"ledger-{index}" != leader]
            async with contextlib.AsyncExitStack() as stack:
                for fault, index in zip(outage, followers, strict=False):
                    if fault.target == "ledger:follower":
                        fault = build_fault(fault.kind, f"ledger:{index}")
                    await stack.enter_async_context(scenario.apply_fault(fault))
                worker.reply_timeout_s = SILENCE_S
                with contextlib.suppress(TimeoutError, RefusedError):
                    await worker.reveal_sample(submission)
                assert worker.acknowledged_count == 0
            worker.reply_timeout_s = REPLY_TIMEOUT_S
            await worker.connect()
            await worker.submit_sample(submission)
            await scenario.wait_for_acknowledgements()
        assert (await scenario.check_promises()).quorum_outage_count == 3


async def test_isolated_or_paused_leader_is_replaced(tmp_path: Path) -> None:
    faults = [
        build_fault("partition", "ledger:leader"),
        build_fault("partition", "ledger:leader", one_way=True),
        build_fault("pause", "ledger:leader"),
        build_fault("slow_disk", "ledger:leader", fsync_ms=2000),
    ]
    async with open_loaded_scenario(tmp_path, faults) as scenario:
        for fault in faults:
            await scenario.wait_for_recovery()
            async with scenario.apply_fault(fault) as [leader]:
                await scenario.wait_for_acknowledgements()
                assert await scenario.system.injector.find_nodes("ledger:leader") != [leader]
            await scenario.wait_for_versions()
        await scenario.check_promises()


async def test_wall_clock_jumps_expire_nothing(tmp_path: Path) -> None:
    faults = [
        build_fault("clock_jump", target, offset_s=offset_s)
        for target, offset_s in [("ledger:leader", 1e7), ("ledger:all", -1e7), ("gateway:0", 1e7)]
    ]
    async with open_loaded_scenario(tmp_path, faults) as scenario:
        for fault in faults:
            async with scenario.apply_fault(fault):
                await scenario.wait_for_versions(2)
        status = await scenario.get_status()
        assert status.time_ms < 1e9
        assert status.totals.lost_lease_counts == {}
        await scenario.check_promises()
