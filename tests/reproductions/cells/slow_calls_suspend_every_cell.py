"""If every cell's claims take over 2 s, the learner suspends each in turn and never trains.

The learner's own link is slow, and carries a step in about 10 s. With --control, there is one cell.
"""

import asyncio
import sys
from collections import Counter

from cells_harness import CLIENT_SOURCES, NO_SCREEN, Shaper, run_reproduction, start_fleet

SETTINGS = {"min_batch_samples": 200, "max_batch_samples": 800}
BYTES_PER_S, DURATION_S, MIN_STEP_COUNT = 40_000, 150, 3


class CountingShaper(Shaper):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.byte_counts = Counter()

    def queue_chunk(self, endpoint, data):
        self.byte_counts[endpoint.link.target_port] += len(data)
        super().queue_chunk(endpoint, data)


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    await start_fleet(scenario)
    shaper = CountingShaper(cluster.list_links(CLIENT_SOURCES[:2], cluster.servers), 0, BYTES_PER_S)
    with shaper:
        await asyncio.sleep(10)
        first = await scenario.read_status()
        shaper.byte_counts.clear()
        await asyncio.sleep(DURATION_S)
        step_count = (await scenario.read_status()).version - first.version
        output = (await cluster.run_command("status"))[1]
    print(*(line for line in output.splitlines() if line.startswith(("Cell", "train"))), sep="\n")
    for role in ("replica", "store"):
        byte_count = sum(shaper.byte_counts[cluster.ports[n]] for n in cluster.list_names(role))
        print(f"{byte_count} bytes between the learner and the {role}s")
    suspension_count = (scenario.directory / "trainer-0-1.log").read_text().count("is unavailable")
    print(f"{step_count} steps in {DURATION_S} s; {suspension_count} suspensions of a cell")
    return {"has_progress": True}, {"has_progress": step_count >= MIN_STEP_COUNT}


run_reproduction(check_scenario, 1 if "--control" in sys.argv else 2, SETTINGS, NO_SCREEN)
