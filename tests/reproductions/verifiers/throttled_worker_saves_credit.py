"""A worker that was throttled once saves credit without a bound, and then drops every lease.

It releases one lease in seven until it has delivered DELIVERY_COUNT samples, and then all of them.
With --control, it was never throttled before.
"""

import asyncio
import itertools
import time

from msgspec.msgpack import encode
from verifiers_harness import NO_SCREEN, run_reproduction, start_fleet, wait_until

from rollex.protocol.queries import ListWorkers

DELIVERY_COUNT = 1500


async def check_scenario(scenario, is_control):
    workers, worker = await start_fleet(scenario)
    await scenario.stop_workers(*workers[2:])
    worker.slot_count, worker.generation_s = 8, 0.05
    handle_grant, release_times = worker.handle_grant, []
    decisions = itertools.repeat(False)

    def release_leases(leases, *fields):
        handle_grant(leases, *fields)
        sample_ids = [each[0] for each in leases if each[0] in worker.submissions]
        if sample_ids := [key for key in sample_ids if next(decisions)]:
            for sample_id in sample_ids:
                del worker.submissions[sample_id]
                release_times.append(time.monotonic())
            message = encode(["release", sample_ids, False, ""])
            scenario.start_task(worker.socket.send_bytes(message))

    async def is_throttled():
        [row] = await scenario.cells[0].ledger.query(ListWorkers(worker.worker_id, 1))
        return row.is_throttled

    worker.handle_grant = release_leases
    if not is_control:
        decisions = itertools.repeat(True)
        await wait_until(is_throttled, "the first throttle", interval_s=0.02)
    decisions = itertools.cycle([False] * 6 + [True])
    end_count = worker.acknowledged_count + DELIVERY_COUNT
    await wait_until(lambda: worker.acknowledged_count > end_count, "the deliveries", 240)
    print(f"is_throttled: {await is_throttled()}")
    release_times.clear()
    decisions = itertools.repeat(True)
    await asyncio.sleep(20)
    print(f"{len(release_times)} leases in a row were released in 20 s")
    return {"has_over_100_releases": False}, {"has_over_100_releases": len(release_times) > 100}


run_reproduction(check_scenario, 1, {"min_batch_samples": 32}, NO_SCREEN)
