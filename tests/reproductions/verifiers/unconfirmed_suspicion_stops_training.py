"""At `max_lag = 0`, a forger stops training for as long as its mismatch awaits confirmation.

One verifier has had a single wrong mismatch, which its peer refuted. The peer then stops, and one
of four workers forges. With --control, there was no wrong mismatch.
"""

import asyncio
import os

from verifiers_harness import NO_SCREEN, list_verdicts, run_reproduction, wait_until

DURATION_S = int(os.environ.get("DURATION_S", 60))


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(4)})
    scenario.start_trainer()
    forger, *_ = [scenario.start_worker(16, invite) for invite in invites.values()]
    await scenario.wait_for_versions(4)
    if not is_control:
        with cluster.inject_verifier_fault("verifier-0-0", false_mismatch_rate=0.2):
            await wait_until(
                lambda: any(verdict[2] == "suspected" for verdict in list_verdicts(scenario)),
                "a wrong mismatch",
            )
    await scenario.wait_for_versions(5)
    await cluster.kill_processes("verifier-0-1")
    await scenario.wait_for_versions(4)
    forger.forgery_kind, forger.forgery_rate = "score", 1.0
    versions = []
    for index in range(DURATION_S):
        status = await scenario.read_status()
        versions.append(status.version)
        if index % 10 == 0:
            scenario.print_progress(f"{status.version}: {status.step}, banned: {forger.is_banned}")
        await asyncio.sleep(1)
    print(status.sample_counts)
    longest_step_s = max(map(versions.count, versions))
    print(f"{versions[-1] - versions[0]} steps in {DURATION_S} s; longest {longest_step_s} s")
    return {"has_step_over_20_s": False}, {"has_step_over_20_s": longest_step_s > 20}


settings = {"min_batch_samples": 128, "max_batch_samples": 128, "group_size": 8}
settings["max_lag"] = int(os.environ.get("MAX_LAG", 0))
run_reproduction(check_scenario, 1, settings, NO_SCREEN | {"min_step_s": 3})
