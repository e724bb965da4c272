"""After one backup has returned, superseded checkpoints stay on disk beyond `disk_limit_mb`.

The trainer publishes a checkpoint of 20 MB every 2 s. With --control, no backup is taken.
"""

import asyncio
import contextlib

from cells_harness import NO_SCREEN, SMALL_STEPS, run_reproduction, start_fleet

LIMIT_MB, DURATION_S = 300, 70


def measure_size_mb(directory):
    byte_count = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_blocks * 512
    return byte_count // 10**6


async def check_scenario(scenario, is_control):
    cluster, sizes_mb = scenario.cluster, []
    await start_fleet(scenario, 4)
    if not is_control:
        await cluster.run_command("backup", "create", "backup.tar", "--index", 0)
    for _ in range(DURATION_S // 5):
        await asyncio.sleep(5)
        sizes_mb.append(measure_size_mb(cluster.get_node_directory(0, 0)))
    output = (await cluster.run_command("status"))[1]
    print(*(line for line in output.splitlines() if " MB" in line), sep="\n")
    print(f"size of node 0 in MB, every 5 s: {sizes_mb}")
    return {"is_within_limit": True}, {"is_within_limit": max(sizes_mb) <= LIMIT_MB}


settings = SMALL_STEPS | {"retention.disk_limit_mb": LIMIT_MB}
options = NO_SCREEN | {"checkpoint_bytes": 20_000_000, "min_step_s": 2.0}
run_reproduction(check_scenario, 1, settings, options)
