"""A gateway that is short of CPU time refuses most retries of archived samples as `unavailable`.

A worker holds 200 samples until their records are archived, and then commits them while the gateway
runs for 5% of the time. With --control, it holds 5.
"""

import asyncio
import math
import signal
import time

from storage_harness import IS_CONTROL, HarnessError, run_scenario, wait_until

from rollex.protocol.queries import ReadSamples

HELD_COUNT, TIMEOUT_S = 5 if IS_CONTROL else 200, 60


async def run_test(cluster):
    await cluster.start_cluster({"min_batch_samples": 256, "max_batch_samples": 1024})
    cluster.start_trainer()
    cluster.start_workers(1, HELD_COUNT)
    cluster.start_workers(4, 64)
    await cluster.wait_for_acknowledgements(2500)
    worker = cluster.workers[0]
    worker.generation_s = math.inf
    await asyncio.sleep(15)
    worker.slot_count = 0
    await asyncio.sleep(1)
    if len(sample_ids := sorted(worker.submissions)) < HELD_COUNT:
        raise HarnessError(f"the worker holds only {len(sample_ids)} samples")

    async def are_samples_archived():
        entries = await cluster.clients.ledger.query(ReadSamples(sample_ids))
        return all(isinstance(entry, bytes) for entry in entries)

    await wait_until(are_samples_archived, "the archive")
    worker.send_times = dict.fromkeys(sample_ids, 0)
    started_at = time.monotonic()
    while worker.submissions and time.monotonic() - started_at < TIMEOUT_S:
        cluster.signal_processes(signal.SIGSTOP, "gateway")
        await asyncio.sleep(0.18)
        cluster.signal_processes(signal.SIGCONT, "gateway")
        await asyncio.sleep(0.01)
    print(f"{len(worker.submissions)} samples left after {time.monotonic() - started_at:.0f} s")
    return bool(worker.submissions)


run_scenario(run_test)
