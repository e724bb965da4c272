"""A test of the harness: a ban between the final reads of `finish_run` gave a false O13.

A worker with unconsumed samples is caught once the sample records have been read.
With --control, it is caught before that read.
"""

import asyncio

from cells_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet, wait_until
from checker import check_history, load_history


async def check_scenario(scenario, is_control):
    await start_fleet(scenario)
    forger = scenario.workers[0]
    stop_workers, read_all_records = scenario.stop_workers, scenario.read_all_records

    async def stop_honest_workers(*workers):
        await stop_workers(*(worker for worker in workers if worker is not forger))

    async def wait_for_ban():
        forger.forgery_kind, forger.forgery_rate = "score", 1.0
        await wait_until(lambda: forger.is_banned, "the forger's ban", 120)

    async def read_records_around_ban():
        if is_control:
            await wait_for_ban()
        await read_all_records()
        await wait_for_ban()

    scenario.stop_workers, scenario.read_all_records = stop_honest_workers, read_records_around_ban
    await scenario.finish_run()
    scenario.event_file.flush()
    violations, _ = await asyncio.to_thread(check_history, load_history(scenario.directory))
    return [], sorted(violations)


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
