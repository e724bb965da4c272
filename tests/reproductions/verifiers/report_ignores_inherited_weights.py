"""After `run new --from-version`, `ban report` calls a checkpoint clean with a worker's samples.

The worker contributes to the first run, and returns late in the second, which continues the first
one's weights. With --control, the second run starts from new weights.
"""

from verifiers_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet, wait_until


async def check_scenario(scenario, is_control):
    _, forger = await start_fleet(scenario)
    await scenario.wait_for_versions(4)
    await scenario.stop_workers(forger)
    await scenario.start_new_run(*([] if is_control else ["--from-version", 10]))
    await scenario.wait_for_versions(11)
    forger.forgery_kind = "tokens"
    scenario.start_task(forger.run_connections())
    await wait_until(lambda: forger.is_banned, "the ban", 60)
    report = await scenario.cluster.read_json("ban", "report", forger.worker_id)
    print(report)
    is_wrong = not is_control and report["last_clean_checkpoint"] is not None
    return {"is_wrongly_clean": False}, {"is_wrongly_clean": is_wrong}


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
