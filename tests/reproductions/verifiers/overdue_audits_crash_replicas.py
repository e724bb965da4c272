"""Both verifiers lose the ledger three times for 3 s, then for 25 s. No replica may exit.

`--control` omits the short partitions.
"""

import asyncio
import time

from verifiers_harness import load_history, run_reproduction

RUN_SETTINGS = {"verification.min_audit_rate": 0.5, "verification.max_audit_rate": 0.5}


def has_overflow(scenario):
    return "OverflowError" in (scenario.directory / "replica-0-0.log").read_text()


async def replace_worker(scenario):
    scenario.extra_workers.append(scenario.start_worker(1, None, generation_s=0.4))
    if len(scenario.extra_workers) > 20:
        await scenario.stop_workers(scenario.extra_workers.pop(0))


async def check_scenario(scenario, is_control):
    cluster, scenario.extra_workers = scenario.cluster, []
    links = cluster.list_links(cluster.list_names("verifier"), cluster.list_names("replica"))
    scenario.start_trainer()
    await asyncio.sleep(4)
    for _ in range(60):
        scenario.start_worker(8, None, generation_s=0.4)
    await scenario.wait_for_versions(2)
    for duration_s in ([25] if is_control else [3, 3, 3, 25]) * 3:
        if has_overflow(scenario):
            break
        with cluster.block_links(links):
            deadline = time.monotonic() + duration_s
            # Connections add log entries. A checksum covers the audits once in 2,048 entries.
            while time.monotonic() < deadline:
                if duration_s > 3:
                    await replace_worker(scenario)
                await asyncio.sleep(0.01)
        await asyncio.sleep(0.25)
    await asyncio.sleep(8)
    logs = [path.read_text() for path in scenario.directory.glob("replica-*.log")]
    lines = {line for log in logs for line in log.splitlines()}
    print(*sorted(line for line in lines if line.startswith(("Overflow", "LARGE"))), sep="\n")
    exits = {e["name"] for e in load_history(scenario.directory) if e["kind"] == "exit"}
    return [], sorted(name for name in exits if name.startswith("replica"))


run_reproduction(check_scenario, run_settings=RUN_SETTINGS, timeout_s=200)
