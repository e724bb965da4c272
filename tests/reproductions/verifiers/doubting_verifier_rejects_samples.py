"""A verifier that doubts every audit goes on, and rejects honest samples once its peer is paused.

With --control, the verifier has no fault.
"""

import asyncio
import signal

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    workers, _ = await start_fleet(scenario)
    with cluster.inject_verifier_fault("verifier-0-1", false_doubt_rate=int(not is_control)):
        await asyncio.sleep(5)
        cluster.signal_processes(signal.SIGSTOP, "verifier-0-0")
        await asyncio.sleep(45)
        cluster.signal_processes(signal.SIGCONT, "verifier-0-0")
        await scenario.wait_for_versions(3)
    status = await scenario.read_status()
    got = {
        "rejected_count": status.sample_counts["rejected"],
        "ban_count": sum(worker.is_banned for worker in workers),
    }
    return dict.fromkeys(got, 0), got


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
