"""The previous snapshot stays under `disk_limit_mb`, so each step gets only its minimum of samples.

Weights have 30 MB, and the limit is 100 MB. From version 26, no kept version needs the first
snapshot. With --control, weights have 10 MB.
"""

import json

from storage_harness import IS_CONTROL, run_scenario, wait_until

LIMIT_MB, WEIGHTS_MB, FILE_SHARE = 100, 10 if IS_CONTROL else 30, 0.4


async def run_test(cluster):
    await cluster.start_cluster({"retention.disk_limit_mb": LIMIT_MB, "max_batch_samples": 256})
    cluster.start_trainer(weights_bytes=WEIGHTS_MB * 10**6, checkpoint_interval=5, step_s=0.7)
    cluster.start_workers(2, 32)
    await wait_until(lambda: cluster.get_published_version() >= 30, "version 30", 180)
    await cluster.kill_processes("trainer")
    status = json.loads((await cluster.run_command("status", "--json")).stdout)
    sample_counts = [0] * 30
    for event in cluster.read_trainer_events("batch"):
        if event["step"] < len(sample_counts):
            sample_counts[event["step"]] += len(event["samples"])
    events = cluster.read_trainer_events("published")
    print(f"samples by step: {sample_counts}")
    print(f"checkpoints: {[event['version'] for event in events if event['has_checkpoint']]}")
    print(f"{status['pinned_bytes']} bytes are pinned, and {status['free_bytes']} are free")
    return status["pinned_bytes"] > FILE_SHARE * LIMIT_MB * 1e6


run_scenario(run_test)
