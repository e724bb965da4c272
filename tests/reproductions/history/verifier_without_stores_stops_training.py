"""A verifier that reaches the replicas but no blob store stops training beside a healthy verifier.

With --control, the same verifier is cut off from the replicas as well.
"""

import asyncio

from history_harness import run_reproduction

SETTLING_S, OBSERVATION_S = 25, 60


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(20)})
    scenario.start_trainer()
    for invite in invites.values():
        scenario.start_worker(4, invite)
    await scenario.wait_for_versions(5)
    targets = cluster.servers if is_control else cluster.list_names("store")
    with cluster.block_links(cluster.list_links(["verifier-0-0"], targets)):
        await asyncio.sleep(SETTLING_S)
        first_version = (await scenario.read_status()).version
        await asyncio.sleep(OBSERVATION_S)
        version_count = (await scenario.read_status()).version - first_version
        print((await cluster.run_command("status"))[1])
        health = await cluster.run_command(
            "health", "verifier", source="verifier-0-0", is_checked=False
        )
        print(f"{version_count} versions in {OBSERVATION_S} s; `health verifier` gives {health}")
    await scenario.wait_for_versions(2)
    return {"is_training": True}, {"is_training": version_count > 0}


run_reproduction(check_scenario, run_settings={"min_batch_samples": 256, "max_batch_samples": 256})
