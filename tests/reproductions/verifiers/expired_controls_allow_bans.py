"""Cell 1's only verifier restarts with a fault after the weights of all passed audits have expired.

Its gateways are stopped meanwhile, so no pending audit retains them, and cell 0 goes on publishing.
With --control, the gateways stay up.
"""

import asyncio

from verifiers_harness import NO_SCREEN, SMALL_STEPS, list_events, run_reproduction, wait_until


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    gateways = [] if is_control else cluster.list_names("gateway", 1)
    await cluster.kill_processes("verifier-1-1")
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(12)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    workers = [scenario.start_worker(4, invite, generation_s=0.3) for invite in invites.values()]
    await scenario.wait_for_versions(10)
    await cluster.kill_processes(*gateways)
    await asyncio.sleep(3)
    await cluster.kill_processes("verifier-1-0")
    await scenario.wait_for_versions(25)
    with cluster.inject_verifier_fault("verifier-1-0", false_mismatch_rate=1):
        for name in ("verifier-1-0", *gateways):
            cluster.roles.remove(name)
            cluster.start_roles(name)
        await asyncio.sleep(60)
    print([event["log"][-200:] for event in list_events(scenario, "exit")])
    return {"honest_ban_count": 0}, {"honest_ban_count": sum(w.is_banned for w in workers)}


run_reproduction(check_scenario, 2, SMALL_STEPS, NO_SCREEN)
