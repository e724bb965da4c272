"""Compare a real worker and verifier with those of release 0.6.0, and with llama.cpp's Q8_0.

The engines take turns on the cores that this process may use, which the cluster's servers share.
Generation is timed from the worker's first weights to the last acknowledgement, prompts included, while the
verifier's engines are stopped. Audits are then timed while the worker's are stopped. llama.cpp
computes only the logits of the same rows.
"""

import argparse
import asyncio
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
from int8_cpu import AVX2_VARIABLES, THREAD_COUNT, LlamaRunner, write_models

COMPLETION_LENGTH = 128
POLL_INTERVAL_S = 0.05


def build_overrides(engine, directory, sample_count, length):
    """Each character is a token, and a model continues these counts, so no sample ends early."""
    texts = (" ".join(map(str, range(100 + index, 2000)))[:length] for index in range(256))
    path = directory / "problems.jsonl"
    path.write_text("".join(json.dumps({"question": text, "answer": 1}) + "\n" for text in texts))
    options = {"model": str(directory), "use_chat_template": False}
    return {
        "run.policy": {"name": engine, "options": options},
        "run.environment": {"name": "math", "options": {"path": str(path), "instruction": ""}},
        "run.sampling": {"max_tokens": COMPLETION_LENGTH, "temperature": 0.8},
        "run.group_size": 1,
        "run.min_batch_samples": sample_count,
        "run.max_batch_samples": sample_count,
        "run.verification": {"min_audit_rate": 1.0, "max_audit_rate": 1.0, "probation_count": 0},
        f"verifier.{'core' if engine == 'int8' else 'process'}_count": THREAD_COUNT,
    }


@contextlib.contextmanager
def stop_engines(process):
    children = psutil.Process(process.pid).children(recursive=True)
    for child in children:
        child.suspend()
    try:
        yield
    finally:
        for child in children:
            child.resume()


async def wait_for_status(cluster, condition):
    """Return the time at which `condition` first holds."""
    from rollex.protocol.queries import GetStatus

    while not condition(status := await cluster.ledger.query(GetStatus())):
        cluster.check_processes()
        assert not status.banned_worker_count
        await asyncio.sleep(POLL_INTERVAL_S)
    return time.perf_counter()


async def measure_cluster(engine, directory, batch_size, length, sample_count):
    from rollex import TrainerState, connect_learner
    from rollex.cluster.local.processes import LocalCluster

    overrides = build_overrides(engine, directory, sample_count, length)
    flags = [f"--cores={THREAD_COUNT}", f"--threads-per-slot={THREAD_COUNT}"]
    with tempfile.TemporaryDirectory() as cluster_directory:
        async with (
            LocalCluster(Path(cluster_directory), overrides=overrides) as cluster,
            connect_learner(cluster.config_path) as client,
        ):
            weights = (directory / f"{engine}.bin").read_bytes()
            await client.open_session(lambda: TrainerState(weights, b"none"))
            await wait_for_status(cluster, lambda status: status.verifier_count)
            invite = await cluster.create_invite()
            worker = cluster.add_worker("worker", invite, [*flags, f"--batch-size={batch_size}"])
            cluster.start_process("worker")
            started_at = await wait_for_status(cluster, lambda each: each.step.ready_session_count)
            with stop_engines(cluster.processes["verifier-0"]):
                generated_at = await wait_for_status(
                    cluster, lambda status: status.totals.acknowledged_count >= sample_count
                )
            with stop_engines(worker):
                audited_at = await wait_for_status(
                    cluster, lambda status: status.totals.reexecuted_count >= sample_count
                )
            samples = [each async for batch in client.stream_batches() for each in batch.samples]
    token_count = sum(len(sample.generation.token_ids) for sample in samples)
    audited_count = token_count + sample_count * length
    return token_count / (generated_at - started_at), audited_count / (audited_at - generated_at)


def measure_llama(directory, batch_size, length):
    """A prefill is timed once, and decoding at the mean position of a completion."""
    runner = LlamaRunner(directory)
    decode_rate = runner.measure_decode(batch_size, length + COMPLETION_LENGTH // 2)
    duration_s = length / runner.measure_audit(length - 1, 1) + COMPLETION_LENGTH / decode_rate
    return COMPLETION_LENGTH / duration_s, runner.measure_audit(length, COMPLETION_LENGTH)


def run_engine(engine, directory, case):
    batch_size, length, sample_count = map(int, case.split(":"))
    if engine == "llama.cpp":
        return measure_llama(Path(directory), batch_size, length)
    return asyncio.run(measure_cluster(engine, Path(directory), batch_size, length, sample_count))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", type=Path, required=True)
    parser.add_argument("--avx2", action="store_true", help="needs a llama.cpp built for AVX2")
    parser.add_argument("--huggingface-python", help="an interpreter that has rollex 0.6.0")
    parser.add_argument("--llama-python", help="an interpreter that has llama-cpp-python and gguf")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("cases", nargs="+", help="BATCH_SIZE:PROMPT_LENGTH:SAMPLE_COUNT")
    arguments = parser.parse_args(namespace=argparse.Namespace(shape=None))
    interpreters = {
        "int8": sys.executable,
        "huggingface": arguments.huggingface_python,
        "llama.cpp": arguments.llama_python,
    }
    variables = AVX2_VARIABLES | {"ROLLEX_INSTRUCTION_SET": "avx2"} if arguments.avx2 else {}
    with tempfile.TemporaryDirectory() as directory:
        write_models(arguments, Path(directory))
        for case in arguments.cases * arguments.repeat_count:
            for engine in filter(interpreters.get, interpreters):
                command = [interpreters[engine], __file__, "--engine", engine, directory, case]
                result = subprocess.run(command, capture_output=True, env=os.environ | variables)
                if result.returncode:
                    sys.exit(result.stderr.decode()[-3000:])
                print(case, engine, result.stdout.decode().splitlines()[-1], flush=True)


if __name__ == "__main__":
    if sys.argv[1:2] == ["--engine"]:
        print("generates {:.1f} and audits {:.0f} tokens/s".format(*run_engine(*sys.argv[2:])))
    else:
        main()
