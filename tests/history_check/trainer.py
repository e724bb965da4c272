"""A deterministic trainer on the public learner API. Its weights are a hash chain of its samples.

The only argument is a JSON object of options; see `Scenario.start_trainer`. Each rank has its own
client, and all ranks share this process.
"""

import asyncio
import contextlib
import json
import os
import random
import secrets
import signal
import sys
import threading
import time
from functools import partial
from pathlib import Path

from blake3 import blake3
from checker import WRONG_MODEL_NOISE, compute_weights_hash, encode_weights, extend_chain
from msgspec.structs import astuple

from rollex import ExternalCheckpoint, Rank, RefusedError, TrainerState, connect_learner

options = json.loads(sys.argv[1])
token = secrets.randbits(63)
event_descriptor = os.open(f"{options['name']}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
# Such a trainer's replay differs by far more than rounding, so the client must stop it.
has_wrong_replay = options["is_inexact"] and random.random() < 0.25
fault_path = Path(f"{options['name']}.fault")


def record_event(kind, **fields):
    event = {"kind": kind, "time": time.monotonic(), "token": token, **fields}
    os.write(event_descriptor, json.dumps(event).encode() + b"\n")


def enter_phase(phase, max_delay_s=0.0):
    """Signal this process if `fault_path` contains "PHASE SIGNAL"."""
    with contextlib.suppress(FileNotFoundError):
        fault_phase, _, signal_name = fault_path.read_text().partition(" ")
        if fault_phase == phase:
            fault_path.unlink()
            arguments = os.getpid(), getattr(signal, signal_name)
            if max_delay_s:
                threading.Timer(random.uniform(0, max_delay_s), os.kill, arguments).start()
            else:
                os.kill(*arguments)


def advance_noise(noise, is_replay):
    """Return the rounding error of the next version, which depends on that of every earlier one."""
    if has_wrong_replay and is_replay:
        return WRONG_MODEL_NOISE
    return noise ^ random.getrandbits(32) if options["is_inexact"] else 0


def write_checkpoint(chain, noise):
    checkpoint = f"{chain}{noise:09x}".encode()
    checkpoint += blake3(checkpoint).digest(options["checkpoint_bytes"])
    if not options["is_checkpoint_external"]:
        return checkpoint
    path = Path(f"checkpoints/{chain}{noise}")
    path.parent.mkdir(exist_ok=True)
    path.with_suffix(f".{token}").write_bytes(checkpoint)
    path.with_suffix(f".{token}").rename(path)
    return ExternalCheckpoint(str(path), blake3(checkpoint).digest())


def write_deferred_checkpoint(chain, noise):
    time.sleep(random.uniform(0, options["max_checkpoint_duration_s"]))
    enter_phase("during_checkpoint", max_delay_s=0.06)
    return write_checkpoint(chain, noise)


def build_state(version, chain, noise, is_checkpoint_due):
    checkpoint = None
    if is_checkpoint_due or version % options["checkpoint_interval"] == 0:
        checkpoint = partial(write_deferred_checkpoint, chain, noise)
        if not options["max_checkpoint_duration_s"]:
            checkpoint = write_checkpoint(chain, noise)
    return TrainerState(encode_weights(chain, noise), checkpoint)


def create_initial_state():
    chain = secrets.token_hex(32)
    record_event("initial_state", chain=chain)
    return TrainerState(encode_weights(chain), write_checkpoint(chain, 0))


def load_checkpoint(checkpoint):
    """Return (chain, noise)."""
    if isinstance(checkpoint, ExternalCheckpoint):
        checkpoint = Path(checkpoint.uri).read_bytes()
    return bytes(checkpoint[:64]).decode(), int(bytes(checkpoint[64:73]), 16)


def describe_sample(sample, statistics):
    record, group = sample.record, statistics[sample.record.group_id]
    return {
        "sample_id": record.sample_id,
        "digest": blake3(sample.payload).hexdigest(8),
        "provenance": [record.task_id, record.seed, record.version, record.worker_id],
        "prompt": sample.problem.prompt,
        "reward": record.reward,
        "advantage": sample.advantage,
        "group": [record.group_id, group.count, group.mean],
        "baseline": astuple(sample.baseline),
        "target_count": int(sample.build_sequence([1], applies_loss_mask=True).loss_mask.sum()),
        "is_reexecuted": record.is_reexecuted,
    }


async def collect_batches(client, rank_index):
    seal_invoked_at, batches = None, []

    def screen_samples(samples):
        nonlocal seal_invoked_at
        time.sleep(options["screen_duration_s"] * random.random())
        enter_phase("after_claim")
        sample_ids = [sample.record.sample_id for sample in samples]
        withheld_ids = [key for key in sample_ids if random.random() < options["withhold_rate"]]
        seal_invoked_at = time.monotonic()
        fields = {"step": client.step, "rank": rank_index, "withheld_ids": withheld_ids}
        record_event("seal_invoked", sample_ids=sample_ids, **fields)
        enter_phase("during_seal", max_delay_s=0.03)
        return withheld_ids

    async for batch in client.stream_batches(screen_samples, **options["stream_options"]):
        samples = [describe_sample(sample, batch.statistics) for sample in batch.samples]
        # `invoked_at` is None for a batch that an earlier learner sealed.
        fields = {"step": batch.step, "index": batch.index, "rank": rank_index}
        record_event("batch", invoked_at=seal_invoked_at, samples=samples, **fields)
        enter_phase("during_replay" if seal_invoked_at is None else "after_seal")
        seal_invoked_at = None
        batches.append((batch.index, rank_index, samples))
    return batches


async def run_training(clients):
    invoked_at, client = time.monotonic(), clients[0]
    ranks = [Rank(index, len(clients), token) for index in range(len(clients))]
    resume, *_ = await asyncio.gather(
        *(clients[index].open_session(create_initial_state, r) for index, r in enumerate(ranks))
    )
    chain, noise = load_checkpoint(resume.checkpoint)
    record_event(
        "session",
        invoked_at=invoked_at,
        epoch=client.epoch,
        version=resume.version,
        latest_version=resume.latest_version,
        max_lag_start_step=resume.max_lag_start_step,
        chain=chain,
        weights_hash=compute_weights_hash(chain, noise),
    )
    deferred_version = 0
    while not Path("stop-trainer").exists() or client.step <= resume.latest_version:
        step_ends_at = time.monotonic() + (0 if client.is_replaying else options["min_step_s"])
        results = await asyncio.gather(*map(collect_batches, clients, range(len(clients))))
        batches = sorted((batch for result in results for batch in result), key=lambda b: b[:2])
        samples = [sample for batch in batches for sample in batch[2]]
        parent_hash = compute_weights_hash(chain, noise)
        parent_chain, chain = chain, extend_chain(chain, samples)
        noise = advance_noise(noise, client.is_replaying)
        await asyncio.sleep(step_ends_at - time.monotonic())
        state = build_state(client.step + 1, chain, noise, await client.is_checkpoint_due())
        fields = {
            "version": client.step + 1,
            "chain": chain,
            "is_replay": client.is_replaying,
            "has_checkpoint": state.checkpoint is not None and not callable(state.checkpoint),
            "invoked_at": time.monotonic(),
        }
        if callable(state.checkpoint) and not client.is_replaying:
            # The call waits for the commit of the previous checkpoint.
            fields["awaited_checkpoint_version"] = deferred_version
            deferred_version = client.step + 1
        hashes = {}
        if options["is_inexact"]:
            hashes["noisy_hash"] = compute_weights_hash(chain, noise)
            hashes["noisy_parent_hash"] = parent_hash
            fields["is_wrong_model"] = noise == WRONG_MODEL_NOISE
            hashes["exact_hash"] = compute_weights_hash(chain)
        record_event("publish_invoked", parent_chain=parent_chain, **fields, **hashes)
        enter_phase("during_publish", max_delay_s=0.06)
        await asyncio.gather(*(each.publish_version(state) for each in clients))
        if hashes and not fields["is_replay"]:
            fields["weights_hash"] = hashes["noisy_hash"]
        record_event("publish_returned", **fields)
        if noise == WRONG_MODEL_NOISE and not client.is_replaying:
            # The checker reports this, and the lineage stays usable for its other predicates.
            return
        enter_phase("after_publish")


async def run_trainer():
    async with contextlib.AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(
                connect_learner(
                    options["config_path"], options["overrides"], snapshot_every_versions=4
                )
            )
            for _ in range(options["rank_count"])
        ]
        settings = clients[0].settings
        record_event(
            "trainer",
            rank_count=len(clients),
            max_lag=settings.max_lag,
            max_context_lag=settings.max_context_lag or settings.max_lag,
            min_batch_samples=settings.min_batch_samples,
            max_batch_samples=settings.max_batch_samples,
        )
        try:
            await run_training(clients)
        except RefusedError as error:
            record_event("trainer_error", reason=error.reason.value, detail=error.detail)
            os._exit(3 if error.reason.value == "fenced" else 1)
        except Exception as error:
            record_event("trainer_error", reason=type(error).__name__, detail=str(error))
            sys.excepthook(*sys.exc_info())
            os._exit(1)


asyncio.run(run_trainer())
