"""Measures what a deferred checkpoint that really writes costs a trainer's step rate.

The trainer's compute is sleeps of 2 ms, which need the GIL but no core, as with a GPU. A step is
timed from one optimizer update to the next, so it includes one whole checkpoint. Modes alternate:

    none   no checkpoint
    clone  the function writes new copies of the tensors
    reuse  it writes copies in buffers that the trainer keeps
    live   it writes the tensors themselves, and the next update waits for it

    python -m benchmarks.deferred_checkpoints DIRECTORY
"""

import argparse
import asyncio
import statistics
import tempfile
import time
from functools import partial
from pathlib import Path

import safetensors.torch
import torch
from msgspec.structs import replace

import rollex
from tests.support.cluster import build_trainer_state, open_cluster, start_worker

MODES = "none", "clone", "reuse", "live"
SLEEP_S = 0.002
TENSOR_COUNT = 300


def save_checkpoint(tensors, directory, duration_s):
    """Save, sync and hash repeatedly, which stands for a state that takes `duration_s` to write."""
    deadline = time.monotonic() + duration_s
    while True:
        with rollex.create_checkpoint_path(directory) as path:
            safetensors.torch.save_file(tensors, path)
            checkpoint = rollex.finish_checkpoint(path)
        if time.monotonic() > deadline:
            return checkpoint
        rollex.delete_checkpoints([checkpoint.uri])


def read_run_queue_seconds():
    """Return how long this thread has waited for a core, which other programs can cause too."""
    return int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9


def measure_steps(config_path, directory, arguments):
    size = int(arguments.state_mb * 1e6 / 4 / TENSOR_COUNT)
    tensors = {str(index): torch.randn(size) for index in range(TENSOR_COUNT)}
    buffers = {name: tensor.clone() for name, tensor in tensors.items()}
    select_tensors = {
        "clone": lambda: {name: tensor.clone() for name, tensor in tensors.items()},
        "reuse": lambda: {name: buffers[name].copy_(tensor) for name, tensor in tensors.items()},
        "live": lambda: tensors,
    }
    save = partial(save_checkpoint, directory=directory, duration_s=arguments.checkpoint_s)
    durations = {mode: [] for mode in arguments.modes}
    with rollex.connect_learner_sync(config_path) as client:
        client.open_session(lambda: build_trainer_state(0))
        list(client.stream_batches())
        for mode in arguments.modes * arguments.repeat_count:
            started_at, earlier_queue_s = time.perf_counter(), read_run_queue_seconds()
            checkpoint = None if mode == "none" else partial(save, select_tensors[mode]())
            copy_s = time.perf_counter() - started_at
            state = build_trainer_state(client.step + 1)
            client.publish_version(replace(state, checkpoint=checkpoint))
            del checkpoint
            rollex.delete_checkpoints(client.list_released_checkpoints())
            list(client.stream_batches())
            for _ in range(int(arguments.step_s / SLEEP_S)):
                time.sleep(SLEEP_S)
            client.wait_for_checkpoint()
            durations[mode].append(time.perf_counter() - started_at)
            queue_s = read_run_queue_seconds() - earlier_queue_s
            parts = f"copying {copy_s:.2f} s, waiting for a core {queue_s:.2f} s"
            print(f"{mode}: {durations[mode][-1]:.2f} s, {parts}", flush=True)
    return {mode: statistics.mean(values) for mode, values in durations.items()}


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="on the file system of the checkpoints")
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES))
    parser.add_argument("--state-mb", type=float, default=900)
    parser.add_argument("--step-s", type=float, default=28.5, help="sleeps overrun by about 5%%")
    parser.add_argument("--checkpoint-s", type=float, default=20)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as cluster_directory,
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
    ):
        async with open_cluster(Path(cluster_directory)) as cluster:
            await start_worker(cluster, "worker", "volunteer")
            means = await asyncio.to_thread(
                measure_steps, cluster.config_path, directory, arguments
            )
    for mode, mean_s in means.items():
        print(f"{mode}: step rate {means[arguments.modes[0]] / mean_s:.3f}")


if __name__ == "__main__":
    asyncio.run(main())
