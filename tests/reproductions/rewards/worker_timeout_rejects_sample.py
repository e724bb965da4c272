"""A correct answer is rejected because its scorer reported a timeout on the worker.

The environment is deterministic and has a time limit. SIGSTOP and SIGCONT slow the worker down,
except with --control.
"""

import asyncio
import json
import signal
import threading
import time

import psutil
from rewards_harness import IS_CONTROL, build_state, run_scenario, start_servers

from rollex import Problem, Score, ScoreStatus, connect_learner

TIME_LIMIT_S = 0.3


class TimedEnvironment:
    is_deterministic = True
    runs_code = False

    def __init__(self, path):
        pass

    def load_problems(self):
        """The scripted answer is correct for the even indexes."""
        return [Problem(f"{b'7'.hex()} {index}", str(7 + index % 2)) for index in range(64)]

    def score_completion(self, problem, completion):
        started_at = time.monotonic()
        time.sleep(0.03)
        if time.monotonic() - started_at > TIME_LIMIT_S:
            return Score(0.0, ScoreStatus.TIMEOUT)
        return Score(float(completion == problem.reference))


def slow_down_worker(cluster, is_finished):
    worker = psutil.Process(cluster.processes["worker"].pid)
    while not is_finished.is_set():
        children = worker.children(recursive=True)
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for child in children:
                child.send_signal(signal_number)
            time.sleep(0.4 if signal_number == signal.SIGSTOP else 0.1)


async def train_steps(cluster, step_count):
    async with connect_learner(cluster.directory / "operator.toml") as client:
        await client.open_session(lambda: build_state(0))
        for _ in range(step_count):
            async for _ in client.stream_batches():
                pass
            await client.publish_version(build_state(client.step + 1))


def check_scenario(cluster):
    metadata_directory = cluster.directory / "plugins" / "timed-1.dist-info"
    metadata_directory.mkdir(parents=True)
    (metadata_directory / "METADATA").write_text("Name: timed\nVersion: 1\n")
    (metadata_directory / "entry_points.txt").write_text(
        "[rollex.environments]\ntimed = worker_timeout_rejects_sample:TimedEnvironment\n"
    )
    start_servers(cluster, "timed", [])
    cluster.start_worker("worker", "--invite", cluster.create_invite())
    asyncio.run(asyncio.wait_for(train_steps(cluster, 2), 120))
    is_finished = threading.Event()
    if not IS_CONTROL:
        threading.Thread(target=slow_down_worker, args=(cluster, is_finished)).start()
    try:
        asyncio.run(asyncio.wait_for(train_steps(cluster, 12), 120))
    finally:
        is_finished.set()
    status = json.loads(cluster.run_command("status", "--json").stdout)
    print(cluster.read_log("verifier-0")[-300:], status.get("sample_counts", status))
    return status["sample_counts"]["rejected"] > 0


if __name__ == "__main__":
    run_scenario(check_scenario)
