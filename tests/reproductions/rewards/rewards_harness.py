"""Shared by the scripts in this directory: a cluster whose policy returns scripted completions."""

import asyncio
import json
import os
import sys
from pathlib import Path

import numpy as np
import safetensors.numpy

from rollex import FinishReason, Generation, TrainerState, connect_learner
from rollex.policies.exact import compare_exactly

sys.path.insert(0, str(Path(__file__).absolute().parents[1] / "worker"))
import worker_harness
from worker_harness import IS_CONTROL, HarnessError, run_scenario

__all__ = ["IS_CONTROL", "HarnessError", "run_scenario", "worker_harness"]

TIMEOUT_S = 180


class PromptedPolicy:
    """Its completion is the hexadecimal text at the start of the prompt."""

    batch_size = 8

    def generate_tokens(self, weights, requests):
        texts = [bytes.fromhex(request.prompt.lstrip("#").split()[0]) for request in requests]
        rows = [np.array(list(text), np.uint32) for text in texts]
        return [Generation(row, -row.astype(np.float32) / 7, FinishReason.STOP) for row in rows]

    def verify_tokens(self, weights, requests, generations):
        return list(map(compare_exactly, generations, self.generate_tokens(weights, requests)))

    def decode_tokens(self, generation):
        return generation.token_ids.astype(np.uint8).tobytes().decode(errors="replace")

    def compute_fingerprint(self):
        return bytes(32)


def build_math_row(reference, completion):
    return {"question": completion.encode().hex(), "answer": reference}


def build_state(version):
    return TrainerState(safetensors.numpy.save({"weight": np.full(4, version, np.float32)}), b"x")


def start_servers(cluster, environment_name, rows):
    metadata_directory = cluster.directory / "plugins" / "prompted-1.dist-info"
    metadata_directory.mkdir(parents=True)
    (metadata_directory / "METADATA").write_text("Name: prompted\nVersion: 1\n")
    (metadata_directory / "entry_points.txt").write_text(
        "[rollex.policies]\nprompted = rewards_harness:PromptedPolicy\n"
    )
    import_paths = [str(metadata_directory.parent), str(Path(__file__).absolute().parent)]
    os.environ["PYTHONPATH"] = os.pathsep.join(import_paths)
    sys.path.extend(import_paths)
    problem_path = cluster.directory / "problems.jsonl"
    problem_path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    cluster.start_servers(
        {
            "run.policy": {"name": "prompted"},
            "run.environment": {"name": environment_name, "options": {"path": str(problem_path)}},
            "run.sampling": {"max_tokens": 1024},
            "run.group_size": 2,
            "run.min_batch_samples": 8,
            "run.max_batch_samples": 16,
        }
    )


async def read_rewards(cluster):
    """Return the reward that the trainer receives for each problem, by problem index."""
    rewards = {}
    async with connect_learner(cluster.directory / "operator.toml") as client:
        await client.open_session(lambda: build_state(0))
        while len(rewards) < len(client.problems):
            await client.set_problem_weights(dict.fromkeys(rewards, 0))
            async for batch in client.stream_batches():
                rewards |= {each.record.problem_index: each.record.reward for each in batch.samples}
            await client.publish_version(build_state(client.step + 1))
    return rewards


def has_wrong_rewards(cluster, environment_name, cases, build_row):
    """Each of `cases` has the arguments of `build_row`, and then the expected reward."""
    start_servers(cluster, environment_name, [build_row(*case[:-1]) for case in cases])
    cluster.start_worker("worker", "--invite", cluster.create_invite())
    rewards = asyncio.run(asyncio.wait_for(read_rewards(cluster), TIMEOUT_S))
    if len(rewards) != len(cases):
        raise HarnessError(f"the run has {len(rewards)} problems; expected {len(cases)}")
    wrong_indexes = [index for index, case in enumerate(cases) if rewards[index] != case[-1]]
    for index in wrong_indexes:
        print(f"{cases[index][:-1]}: the reward is {rewards[index]}; expected {cases[index][-1]}")
    print(f"{len(wrong_indexes)} of {len(cases)} rewards are wrong")
    return bool(wrong_indexes)
