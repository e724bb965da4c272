"""Times the part of a per-step learner's steps that is not training, at full size on one core.

The ranks are `LearnerClient`s, the cells are `Exchange`s with the load of `state_machine`, and the
reconcilers are the replicas' own. They run in turn on a virtual clock, on which each has a core of
its own and is charged its measured CPU time. The network, Raft and the stores are fixed delays.

Run from the repository root:
    python -m benchmarks.step_rate --worker-count 40000 --cell-count 2 --rank-count 4
"""

import argparse
import asyncio
import contextlib
import gc
import heapq
import itertools
import os
import sys
import time
from collections import Counter
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec

from benchmarks.state_machine import HEARTBEAT_MS, LOADS, PAYLOAD_BYTES, ROUND_MS, Recorder
from rollex.exchange.machine import Exchange
from rollex.learner import client as client_module
from rollex.learner.batches import Rank, TrainerState
from rollex.learner.client import LearnerClient
from rollex.ledger.client.cells import CellClients
from rollex.ledger.replica.reconciler import run_reconciler
from rollex.policies.interface import GenerationRequest
from rollex.policies.synthetic import SyntheticPolicy, SyntheticSequence
from rollex.protocol import commands, queries
from rollex.protocol.blobs import Upload, compute_digest
from rollex.protocol.errors import RefusedError
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Payload, encode_payload
from rollex.protocol.rewards import BaselineKind
from rollex.protocol.run import SamplingParameters
from rollex.protocol.samples import SampleState
from tests.support.exchange import HOST, RECEIPTS, create_artifact, hash_text

NETWORK_DELAY_S = 0.001
# From a request's arrival at the leader until its applier has it.
COMMAND_DELAY_S, QUERY_DELAY_S = 0.005, 0.003
PUT_DELAY_S = 0.008
# A rank's CPU time for a call, and for receiving and hashing a payload.
CALL_CPU_S, PAYLOAD_CPU_S = 0.0003, 60e-6
READ_BYTES_PER_S = 150e6
PAYLOADS_PER_REPLY = 256
GATEWAY_URLS = ["https://gateway"]


class Clock:
    def __init__(self):
        self.events, self.order = [], itertools.count()
        self.base_s, self.cpu_started_at = 0.0, None

    def get_time(self):
        is_charged = self.cpu_started_at is not None
        return self.base_s + (time.thread_time() - self.cpu_started_at if is_charged else 0)

    def schedule(self, time_s, function, *arguments):
        heapq.heappush(self.events, (time_s, next(self.order), function, arguments))

    def run_until(self, is_done):
        while not is_done():
            self.base_s, _, function, arguments = heapq.heappop(self.events)
            function(*arguments)


CLOCK = Clock()


class ChargedLoop(asyncio.BaseEventLoop):
    """The event loop of one process. Each callback delays the next by its CPU time."""

    def __init__(self):
        super().__init__()
        self.ready, self.free_at, self.busy_s = [], 0.0, 0.0

    def time(self):
        return CLOCK.get_time()

    def call_soon(self, callback, *arguments, context=None):
        return self.call_at(0, callback, *arguments, context=context)

    def call_at(self, when, callback, *arguments, context=None):
        handle = asyncio.Handle(callback, arguments, self, context)
        CLOCK.schedule(max(when, self.time()), self._run_handle, handle)
        return handle

    def run_in_executor(self, _executor, function, *arguments):
        future = self.create_future()
        future.set_result(function(*arguments))
        return future

    def _run_handle(self, handle):
        if handle.cancelled():
            return
        # Callbacks are queued in order, so one may run ahead of the clock.
        CLOCK.base_s = started_at = max(CLOCK.base_s, self.free_at)
        CLOCK.cpu_started_at = time.thread_time()
        asyncio._set_running_loop(self)
        handle._run()
        asyncio._set_running_loop(None)
        self.free_at, CLOCK.cpu_started_at = CLOCK.get_time(), None
        self.busy_s += self.free_at - started_at


class Cell(Recorder):
    """Its applier serves the modelled load and the clients' requests in order of arrival."""

    def __init__(self, load, options, root):
        self.free_at, self.busy_s, self.long_polls = 0.0, Counter(), []
        super().__init__(load, options, None)
        self.settings = msgspec.structs.replace(
            self.settings,
            max_lag=options.max_lag,
            max_context_lag=None,
            min_batch_samples=load.max_batch_samples // 12,
        )
        if root is not None:
            self.exchange = Exchange()
            for node_index in range(3):
                self.apply(commands.RegisterStore(node_index, 1))

    def apply(self, command, name=None):
        decoded = commands.decode_command(msgspec.msgpack.encode(command))
        return self._serve_request(name or type(command).__name__, decoded)

    def query(self, query):
        return self._serve_request(type(query).__name__, query)

    def _serve_request(self, name, request):
        started_at = time.thread_time()
        try:
            if isinstance(request, commands.Command):
                result = self.exchange.apply(request, self.time_ms)
            else:
                result = self.exchange.query(request)
            encoded = msgspec.msgpack.encode(result)
        finally:
            duration_s = self.options.applier_slowdown * (time.thread_time() - started_at)
            self.free_at = max(self.free_at, CLOCK.base_s) + duration_s
            self.busy_s[name] += duration_s
        is_client = name.startswith("client ")
        return encoded if is_client else msgspec.msgpack.decode(encoded, type=request.result_type)

    def receive_call(self, request, deadline, reply):
        if CLOCK.base_s < deadline and not self.exchange.is_ready(request):
            self.long_polls.append((request, deadline, reply))
            return
        delay_s = COMMAND_DELAY_S if isinstance(request, commands.Command) else QUERY_DELAY_S
        CLOCK.schedule(
            max(CLOCK.base_s, deadline and self.free_at) + delay_s, self._answer, request, reply
        )

    def _answer(self, request, reply):
        try:
            result = self._serve_request(f"client {type(request).__name__}", request)
        except RefusedError as error:
            result = error
        CLOCK.schedule(self.free_at + NETWORK_DELAY_S, reply, result)
        self._test_long_polls()

    def _test_long_polls(self):
        polls, self.long_polls = self.long_polls, []
        for poll in polls:
            self.receive_call(*poll)

    def run_round(self):
        self.time_ms += ROUND_MS
        for function in self.timers.pop(self.time_ms // ROUND_MS, []):
            function()
        self.send_operations()
        if self.time_ms % (3 * ROUND_MS) == 0:
            self.run_verifier(HOST)
        if self.time_ms % (2 * ROUND_MS) == 0:
            self.run_maintenance()
            self.exchange.blobs.take_changes()
        self._test_long_polls()
        CLOCK.schedule((self.time_ms + ROUND_MS) / 1000, self.run_round)


class Connection:
    """Stands in for a `LedgerClient` and a `BlobClient` of one cell."""

    read_progress_count = 0

    def __init__(self, cell, payloads=(), calls=None):
        self.cell, self.payloads, self.calls, self.link_free_at = cell, payloads, calls, 0.0
        self.get_blobs = AsyncMock()

    async def submit(self, request, *, wait_s=0, timeout_s=None):
        loop, started_at = asyncio.get_running_loop(), CLOCK.get_time()
        future, data = loop.create_future(), msgspec.msgpack.encode(request)
        is_command = isinstance(request, commands.Command)
        copy = (commands.decode_command if is_command else queries.decode_query)(data)
        CLOCK.base_s += CALL_CPU_S
        now = CLOCK.get_time()

        def reply(result):
            return future.done() or future.set_result(result)

        deadline = wait_s and now + wait_s
        CLOCK.schedule(now + NETWORK_DELAY_S, self.cell.receive_call, copy, deadline, reply)
        if isinstance(result := await future, RefusedError):
            raise result
        decoded = msgspec.msgpack.decode(result, type=request.result_type)
        if self.calls is not None:
            self.calls.append((started_at, CLOCK.get_time(), self.cell, request, decoded))
        return decoded

    query = submit

    async def get_payloads(self, records):
        for start in range(0, len(records), PAYLOADS_PER_REPLY):
            count = min(PAYLOADS_PER_REPLY, len(records) - start)
            sent_at = max(self.link_free_at, CLOCK.get_time() + 3 * NETWORK_DELAY_S * (not start))
            self.link_free_at = sent_at + count * PAYLOAD_BYTES / READ_BYTES_PER_S
            await asyncio.sleep(
                self.link_free_at - CLOCK.get_time() - bool(start) * count * PAYLOAD_CPU_S
            )
            CLOCK.base_s += count * PAYLOAD_CPU_S
        return [self.payloads[record.task_id % len(self.payloads)] for record in records]

    async def put_blobs(self, blobs, **_options):
        await asyncio.sleep(PUT_DELAY_S)
        return Upload([(compute_digest(blob), len(blob)) for blob in blobs], RECEIPTS)


def create_payloads():
    policy, payloads = SyntheticPolicy(median_tokens=200), []
    for task_id in range(4096):
        request = GenerationRequest(f"problem {task_id // 8}", task_id, SamplingParameters())
        sequence = SyntheticSequence(request, policy.plan_sample(request, 0))
        sequence.append_tokens(hash_text("weights 0"), sequence.plan.token_count)
        payloads.append(encode_payload(Payload(sequence.build_generation(), None)))
    return payloads


def create_cells(options):
    load = replace(LOADS["per-step"], max_batch_samples=10 * options.worker_count)
    load = replace(load, disk_limit_mb=options.worker_count / options.cell_count)
    cells = [root := Cell(load, options, None)]
    cells += (Cell(load, options, root) for _ in range(1, options.cell_count))
    root.apply(commands.OpenSession(100, root.settings, cell_count=options.cell_count))

    def reconcile_cells():
        for index, cell in enumerate(cells[1:], 1):
            update = root.query(queries.GetCellUpdate(index))
            root.apply(commands.ReportCell(cell.apply(commands.FollowRoot(update)), GATEWAY_URLS))

    reconcile_cells()
    slot_counts = [key for key, count in load.worker_counts.items() for _ in range(count)]
    machines = [(f"worker {i}", f"account {i // 2}") for i in range(options.worker_count)]
    for index, (name, account) in enumerate(machines):
        root.import_account(account, 2)
        with contextlib.suppress(RefusedError):
            root.add_volunteer(name, account, 16)
        if index % 1000 == 999 or index == len(machines) - 1:
            reconcile_cells()
    for name, account in machines:
        cell = cells[root.root.cell_indexes_by_account.get(account, 0)]
        worker = cell.add_volunteer(name, account, slot_count := root.rng.choice(slot_counts))
        cell.call_later(cell.rng.random() * HEARTBEAT_MS, cell.send_heartbeat, worker)
        for _ in range(slot_count):
            cell.call_later(cell.rng.random() * load.sample_ms, cell.request_lease, worker)
    for cell in cells:
        cell.free_at = 0.0
    return cells


async def load_weights(version, _source):
    return Weights(version, hash_text(f"weights {version}"), b"")


async def store_delta(uploader, _epoch, base, weights):
    await uploader.put_public([b"delta"])
    return create_artifact(weights.version, base.version)


def create_client(cells, payloads, calls):
    connections = [Connection(cell, payloads, calls) for cell in cells]
    root, *others = (CellClients(connection, connection) for connection in connections)
    client = LearnerClient(cells[0].settings, root.ledger, root.blobs, remote_cells=others)
    view = SimpleNamespace(settings=client.settings, run=cells[0].state.run)
    client._load_run = AsyncMock(return_value=view)
    client._stored = SimpleNamespace(
        fetch_missing=AsyncMock(), problems=[None] * 100_000, get_set_name=lambda _: ""
    )
    client._versions.fetch_checkpoint = AsyncMock()
    client._versions.fetch_base_weights = lambda version: load_weights(version, None)
    publisher = client._publisher
    publisher._policy, publisher._store_delta = None, store_delta
    publisher.bases = AsyncMock(follow_version=Mock())
    return client


class Trainer:
    """The ranks wait for each other after their seals, and then train for `step_s`."""

    def __init__(self, cells, options):
        self.cells, self.options, self.payloads = cells, options, create_payloads()
        self.loops = [ChargedLoop() for _ in range(options.rank_count)]
        self.waiting, self.calls, self.step_count = [], [], 0
        self.counts, self.trained_at, self.published_at = Counter(), 0.0, 0.0
        self.first_busy_s = self._count_busy_seconds()

    async def run_rank(self, index):
        client = create_client(self.cells, self.payloads, None if index else self.calls)
        await client.open_session(None, Rank(index, self.options.rank_count, 101))
        while True:
            batches = [batch async for batch in client.stream_batches()]
            self.counts.update(samples=sum(len(b.samples) for b in batches), batches=len(batches))
            self.waiting.append(future := asyncio.get_running_loop().create_future())
            if len(self.waiting) == self.options.rank_count:
                self._end_seals(client.step)
            await asyncio.sleep(self.options.step_s / 2)
            batches.clear()
            await future
            await client.publish_version(TrainerState(b"", b"checkpoint %d" % client.step))
            self.published_at = CLOCK.get_time()

    def _count_busy_seconds(self):
        seconds = Counter({"rank 0": self.loops[0].busy_s})
        for index, cell in enumerate(self.cells[:2]):
            seconds[f"cell {index}"] = cell.busy_s.total()
            seconds.update({f"{index}:{k[7:]}": v for k, v in cell.busy_s.items() if "client" in k})
        return seconds

    def _end_seals(self, step):
        for name in ("VERIFIED", "EXPIRED"):
            self.counts[name] = sum(
                cell.state.state_counts[SampleState[name]] for cell in self.cells
            )
        now, busy_s = CLOCK.get_time(), self._count_busy_seconds() - self.first_busy_s
        print(
            f"step {step}: {now - self.trained_at:.3f} s, of which the publication "
            f"{self.published_at - self.trained_at:.3f}; {dict(self.counts)}; CPU ms:",
            ", ".join(f"{key} {1000 * value:.0f}" for key, value in busy_s.items() if value > 0.01),
        )
        for start, end, cell, request, result in self.calls if self.options.lists_calls else ():
            if end > self.trained_at and step:
                count = len(getattr(result, "records", getattr(result, "sample_ids", ())))
                print(
                    f"  {1000 * (start - self.trained_at):6.0f} {1000 * (end - start):4.0f} "
                    f"cell {self.cells.index(cell)} {type(request).__name__} {count or ''}",
                    getattr(getattr(request, "scope", None), "name", ""),
                )
        sys.stdout.flush()
        self.step_count += 1
        stall_s = self.options.stall_s if step == 1 else 0
        CLOCK.schedule(now + self.options.step_s + stall_s, self._end_training)

    def _end_training(self):
        self.trained_at, self.first_busy_s = CLOCK.base_s, self._count_busy_seconds()
        self.counts.clear()
        self.calls.clear()
        while self.waiting:
            self.waiting.pop().set_result(None)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worker-count", type=int, default=40_000)
    parser.add_argument("--cell-count", type=int, default=2)
    parser.add_argument("--rank-count", type=int, default=4)
    parser.add_argument("--step-count", type=int, default=5)
    parser.add_argument("--step-s", type=float, default=30)
    parser.add_argument("--stall-s", type=float, default=0, help="added to step 1's training")
    parser.add_argument("--max-lag", type=int, default=3)
    parser.add_argument("--applier-slowdown", type=float, default=1.0)
    parser.add_argument("--lists-calls", action="store_true", help="print those of rank 0")
    parser.set_defaults(group_size=8, baseline=BaselineKind.GROUP, tick_limit=256)
    options = parser.parse_args()
    gc.disable()
    time.monotonic, client_module.load_weights = CLOCK.get_time, load_weights
    cells = create_cells(options)
    trainer, tasks = Trainer(cells, options), []
    for index, cell in enumerate(cells):
        CLOCK.schedule(0, cell.run_round)
        if index:
            reconciler = run_reconciler(Connection(cells[0]), Connection(cell), index, GATEWAY_URLS)
            tasks.append(ChargedLoop().create_task(reconciler))
    tasks += (loop.create_task(trainer.run_rank(i)) for i, loop in enumerate(trainer.loops))
    CLOCK.run_until(lambda: trainer.step_count > options.step_count or any(t.done() for t in tasks))
    for task in tasks:
        if task.done():
            task.result()
    # The tasks are pending, and their loops cannot run during the interpreter's shutdown.
    os._exit(0)


if __name__ == "__main__":
    main()
