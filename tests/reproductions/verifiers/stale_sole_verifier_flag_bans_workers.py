"""A verifier bans honest workers alone, seconds after its healthy peer has returned.

It is slow, and takes a backlog of rescores while the peer is paused. Its scorer becomes wrong for a
tenth of the problems only after the peer is online again. With --control, the peer is not paused.
"""

import asyncio
import signal

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet, wait_until

FAULTY_NAME, HEALTHY_NAME = "verifier-0-0", "verifier-0-1"
PAUSE_S = 8


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster

    async def has_both_verifiers():
        return (await scenario.read_status()).verifier_count == 2

    await start_fleet(scenario)
    cluster.signal_processes(signal.SIGSTOP, *([] if is_control else [HEALTHY_NAME]))
    await asyncio.sleep(PAUSE_S)
    with cluster.inject_verifier_fault(FAULTY_NAME, score_delay_s=1):
        await asyncio.sleep(2)
        # The verifier skips samples that have been consumed, so the trainer waits in a long step.
        cluster.signal_processes(signal.SIGSTOP, *scenario.list_trainers())
        cluster.signal_processes(signal.SIGCONT, HEALTHY_NAME)
        await wait_until(has_both_verifiers, "two verifiers")
        await asyncio.sleep(3)
    with cluster.inject_verifier_fault(FAULTY_NAME, zero_score_prompt_suffix="7"):
        await asyncio.sleep(6)
    bans = await cluster.read_json("ban", "list")
    return {"honest_ban_count": 0}, {"honest_ban_count": len(bans)}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
