"""Compare a real worker and verifier with those of release 0.6.0, and with llama.cpp's Q8_0.

The engines take turns on the cores that this process may use. The servers run on `--server-core`.
Generation is timed from the worker's first weights to its last acknowledgement, prompts included.
The verifier then moves from the servers' core to the worker's, and its remaining audits are timed.
llama.cpp computes only the logits of the same rows.
"""

import argparse
import asyncio
import contextlib
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
from int8_cpu import AVX2_VARIABLES, THREAD_COUNT, LlamaRunner, write_models

COMPLETION_LENGTH = 128
POLL_INTERVAL_S = 0.05
# Each engine is timed for tens of seconds, so the faster one generates more batches.
BATCH_COUNTS = {"int8": 3, "huggingface": 1}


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


def move_processes(pid, cores):
    for process in [parent := psutil.Process(pid), *parent.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores)


async def wait_for_status(cluster, condition):
    """Return the time at which `condition` first holds, and the number of audits by then."""
    from rollex.protocol.queries import GetStatus

    while not condition(status := await cluster.ledger.query(GetStatus())):
        cluster.check_processes()
        assert not status.banned_worker_count
        await asyncio.sleep(POLL_INTERVAL_S)
    return time.perf_counter(), status.totals.reexecuted_count


async def measure_roles(cluster, batch_size, sample_count, server_core):
    """Return the seconds that generating and that auditing take per sample."""
    cores = os.sched_getaffinity(0)
    await wait_for_status(cluster, lambda status: status.verifier_count)
    move_processes(os.getpid(), [server_core])
    flags = [f"--{name}={THREAD_COUNT}" for name in ("cores", "threads-per-slot")]
    flags += [f"--batch-size={batch_size}", "--dedicated"]
    worker = cluster.add_worker("worker", await cluster.create_invite(), flags)
    worker.command[:0] = ["taskset", "-c", ",".join(map(str, cores))]
    cluster.start_process("worker")
    started_at, _ = await wait_for_status(cluster, lambda each: each.step.ready_session_count)
    generated_at, first_count = await wait_for_status(
        cluster, lambda status: status.totals.acknowledged_count >= sample_count
    )
    await cluster.stop_process("worker", signal.SIGKILL)
    sample_s = (generated_at - started_at) / sample_count
    if first_count >= sample_count - 1:
        # With small batches the verifier keeps up, and no whole audit is left to time.
        return sample_s, math.nan
    move_processes(cluster.processes["verifier-0"].pid, cores)
    audits_started_at = generated_at
    if first_count:
        # The running audits have had some time already.
        audits_started_at, first_count = await wait_for_status(
            cluster, lambda status: status.totals.reexecuted_count > first_count
        )
    audited_at, last_count = await wait_for_status(
        cluster, lambda status: status.totals.reexecuted_count >= sample_count
    )
    audit_s = (audited_at - audits_started_at) / (last_count - first_count)
    return sample_s, audit_s


async def measure_cluster(engine, directory, batch_size, length, server_core):
    from rollex import TrainerState, connect_learner
    from rollex.cluster.local.processes import LocalCluster

    sample_count = BATCH_COUNTS[engine] * batch_size
    overrides = build_overrides(engine, directory, sample_count, length)
    with tempfile.TemporaryDirectory() as cluster_directory:
        async with (
            LocalCluster(Path(cluster_directory), overrides=overrides) as cluster,
            connect_learner(cluster.config_path) as client,
        ):
            weights = (directory / f"{engine}.bin").read_bytes()
            await client.open_session(lambda: TrainerState(weights, b"none"))
            sample_s, audit_s = await measure_roles(cluster, batch_size, sample_count, server_core)
            samples = [each async for batch in client.stream_batches() for each in batch.samples]
    token_count = sum(len(sample.generation.token_ids) for sample in samples) / len(samples)
    return token_count / sample_s, (length + token_count) / audit_s


def measure_llama(directory, batch_size, length):
    """A prefill is timed once, and decoding at the mean position of a completion."""
    runner = LlamaRunner(directory)
    decode_rate = runner.measure_decode(batch_size, length + COMPLETION_LENGTH // 2)
    duration_s = length / runner.measure_audit(length - 1, 1) + COMPLETION_LENGTH / decode_rate
    return COMPLETION_LENGTH / duration_s, runner.measure_audit(length, COMPLETION_LENGTH)


def run_engine(engine, directory, case, server_core):
    batch_size, length = map(int, case.split(":"))
    if engine == "llama.cpp":
        return measure_llama(Path(directory), batch_size, length)
    return asyncio.run(
        measure_cluster(engine, Path(directory), batch_size, length, int(server_core))
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", type=Path, required=True)
    parser.add_argument("--server-core", required=True)
    parser.add_argument("--avx2", action="store_true", help="needs a llama.cpp built for AVX2")
    parser.add_argument("--huggingface-python", help="an interpreter that has rollex 0.6.0")
    parser.add_argument("--llama-python", help="an interpreter that has llama-cpp-python and gguf")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("cases", nargs="+", help="BATCH_SIZE:PROMPT_LENGTH")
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
                command.append(arguments.server_core)
                result = subprocess.run(command, capture_output=True, env=os.environ | variables)
                if result.returncode:
                    sys.exit(result.stderr.decode()[-3000:])
                print(case, engine, result.stdout.decode().splitlines()[-1], flush=True)


if __name__ == "__main__":
    if sys.argv[1:2] == ["--engine"]:
        print("generates {:.1f} and audits {:.0f} tokens/s".format(*run_engine(*sys.argv[2:])))
    else:
        main()
