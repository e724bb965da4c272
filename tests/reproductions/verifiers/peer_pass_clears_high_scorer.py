"""A healthy verifier's pass erases the record that the other one's scores were too high.

The healthy one is killed during the faulty one's restart. With --control, it is killed before the
fault. TRIGGER=run or TRIGGER=restore adds `run new` or a restore after the exit.
"""

import asyncio
import os

from verifiers_harness import NO_SCREEN, list_events, run_reproduction, start_fleet, wait_until

RESTART_DELAY_S = 20
SETTINGS = {"min_batch_samples": 1, "group_size": 1, "retention.payload_limit_mb": 0}


async def check_scenario(scenario, is_control):
    cluster, trigger = scenario.cluster, os.environ.get("TRIGGER")
    if is_control:
        await cluster.kill_processes("verifier-0-1")
    await start_fleet(scenario)
    with cluster.inject_verifier_fault("verifier-0-0", full_score_rate=1):
        await wait_until(lambda: list_events(scenario, "exit"), "the faulty verifier's exit")
        await cluster.kill_processes("verifier-0-0")
        await asyncio.sleep(1)
        await cluster.kill_processes("verifier-0-1")
        await asyncio.sleep(RESTART_DELAY_S)
        cluster.roles.remove("verifier-0-1")
        if trigger == "run":
            await scenario.run_operator_command("new_run", "run", "new", "--yes", timeout_s=200)
        elif trigger == "restore":
            await scenario.create_backup()
            await scenario.restore_backup(scenario.backups[-1])
        cluster.start_roles("verifier-0-0")
        await asyncio.sleep(30)
        batches = list_events(scenario, "batch")
    rewards = {event["digest"]: event["reward"] for event in list_events(scenario, "reveal")}
    samples = [sample for event in batches for sample in event["samples"]]
    print([event["log"][-110:] for event in list_events(scenario, "exit")])
    print(f"{len(samples)} samples were trained on")
    log_bytes = (scenario.directory / "verifier-0-0.log").stat().st_size
    print(f"{log_bytes} bytes of verifier log")
    print((await cluster.run_command("status", is_checked=False))[1])
    got = {"wrong_reward_count": sum(s["reward"] != rewards[s["digest"]] for s in samples)}
    return dict.fromkeys(got, 0), got


run_reproduction(check_scenario, 1, SETTINGS, NO_SCREEN)
