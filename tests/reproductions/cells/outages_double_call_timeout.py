"""Each outage of cell 1 doubles the learner's timeout for it, although cell 0 supplies samples.

No step ends until that timeout has passed. With --control, there is only one outage.
"""

import signal
import time

from cells_harness import NO_SCREEN, run_reproduction, wait_until

OUTAGE_COUNT = 4
# The timeout of 2 s, two steps of 1 s, and a margin.
MAX_DURATION_S = 8


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(12)})
    scenario.start_trainer()
    await wait_until(lambda: scenario.read_run_id(1), "the run in cell 1")
    for invite in invites.values():
        scenario.start_worker(4, invite, generation_s=0.4)
    replicas, durations_s = cluster.list_names("replica", 1), []
    for _ in range(1 if is_control else OUTAGE_COUNT):
        await scenario.wait_for_versions(8)
        cluster.signal_processes(signal.SIGSTOP, *replicas)
        started_at = time.monotonic()
        await scenario.wait_for_versions(1)
        durations_s.append(round(time.monotonic() - started_at, 1))
        await scenario.wait_for_versions(2)
        cluster.signal_processes(signal.SIGCONT, *replicas)
    print(f"seconds from each outage to the next version: {durations_s}")
    return {"has_long_step": False}, {"has_long_step": max(durations_s) > MAX_DURATION_S}


run_reproduction(check_scenario, 2, {"min_batch_samples": 100}, NO_SCREEN)
