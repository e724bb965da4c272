"""A sole verifier fails its controls once and is repaired, but then exits at every start.

One worker claims 2 for correct answers, and no control can have a reward above their score of 1.
With --control, that worker is honest.
"""

import asyncio
import signal
import sys

from verifiers_harness import (
    NO_SCREEN,
    SMALL_STEPS,
    list_events,
    run_reproduction,
    start_fleet,
    wait_until,
)

VERIFIER = "verifier-0-0"
# Above the ledger's verifier timeout, so that the new process has no predecessor.
START_DELAY_S = 6


def double_claims(worker):
    module, finish_generation = sys.modules["worker"], worker.finish_generation
    generate_sample = module.generate_sample

    def generate_overclaimed_sample(*arguments):
        tokens, values, reward = generate_sample(*arguments)
        return tokens, values, 2 * reward

    def finish_with_overclaim(submission):
        module.generate_sample = generate_overclaimed_sample
        try:
            return finish_generation(submission)
        finally:
            module.generate_sample = generate_sample

    worker.finish_generation = finish_with_overclaim


async def delay_verifier_starts(cluster):
    """Pause each new verifier process, as if it loaded a large model."""
    known_ids = {process.pid for process in cluster.processes.values()}
    while True:
        for name in cluster.list_names("verifier"):
            if (process := cluster.processes.get(name)) and process.pid not in known_ids:
                known_ids.add(process.pid)
                cluster.signal_processes(signal.SIGSTOP, name)
                asyncio.get_running_loop().call_later(
                    START_DELAY_S, cluster.signal_processes, signal.SIGCONT, name
                )
        await asyncio.sleep(0.1)


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    await cluster.kill_processes("verifier-0-1")
    _, forger = await start_fleet(scenario)
    await cluster.kill_processes(VERIFIER)
    if not is_control:
        double_claims(forger)
    await asyncio.sleep(START_DELAY_S)
    with cluster.inject_verifier_fault(VERIFIER, zero_score_rate=1):
        cluster.start_roles(VERIFIER)
        process = cluster.processes[VERIFIER]
        scenario.start_task(delay_verifier_starts(cluster))
        await wait_until(lambda: process.poll() is not None, "the faulty verifier's exit")
    version = (await scenario.read_status()).version
    await asyncio.sleep(70)
    status = await scenario.read_status()
    exit_count = len(list_events(scenario, "exit")) - 1
    print(f"{status.version - version} steps in 70 s")
    got = {"healthy_exit_count": exit_count, "ban_count": status.ban_count}
    return {"healthy_exit_count": 0, "ban_count": int(not is_control)}, got


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
