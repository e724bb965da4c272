"""Measures three store processes and their clients alone: `python -m benchmarks.blob_store -h`.

Writer processes put bundles as gateways do. The main process stands in for the ledger, the
verifier and the learner: it reads each payload at once and again when its group is complete,
unpins it at the next checkpoint, and retains it by the ledger's rule. Delta readers fetch
a delta's pieces at the start of each step, as gateway processes do.
"""

import argparse
import asyncio
import dataclasses
import heapq
import itertools
import json
import multiprocessing
import os
import random
import shutil
import socket
import ssl
import statistics
import sys
import tempfile
import time
from functools import partial
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from pathlib import Path
from unittest import mock

import msgspec
import psutil
import uvloop
from prometheus_client import REGISTRY

from rollex.bench.faults.disk import FaultyFileSystem
from rollex.bench.roles.conditions import NodeConditions
from rollex.cluster.config.credentials import Credential, load_certificate
from rollex.cluster.garbage_collection import GarbageCollector, reduce_garbage_collection
from rollex.cluster.provisioning.certificates import generate_authority, issue_certificate
from rollex.exchange.blobs import add_payloads
from rollex.ledger.blob_feed import FeedRequest
from rollex.ledger.blobstore.server import StoreOptions, run_store
from rollex.ledger.client.blobs import BlobClient
from rollex.protocol.blobs import Upload, compute_digest
from rollex.protocol.samples import Sample
from rollex.protocol.swarm import Priority
from rollex.transport.batcher import Batcher
from rollex.transport.security import Security
from rollex.transport.server import Request
from rollex.weights.cache.sources import BlobSource
from rollex.weights.format.index import (
    DELTA_PIECE_COUNT,
    INDEX_FORMAT,
    SMALL_CHUNK_BYTES,
    FileIndex,
)
from tests.support.stores import NODE_INDEXES, SECURITY, StoreCluster

REGISTRY_STEP_S = 30
PAYLOADS_PER_BUNDLE = 32
SAMPLES_PER_CLAIM = 8192
CLAIMS_PER_STEP = 16
RETAINED_SHARE_OF_DISK = 0.4
DEFAULT_RETAINED_BYTES = 2 * 10**9
# A delta of 21 MB.
DELTA_CHUNK_COUNT = 320
DELTA_READERS_PER_PROCESS = 6


def load_security(arguments: argparse.Namespace) -> Security:
    if not arguments.tls:
        return SECURITY
    path = arguments.directory
    return dataclasses.replace(
        SECURITY,
        server_context=load_certificate(path / Credential.CERTIFICATE, path / Credential.KEY),
        client_context=ssl.create_default_context(cafile=path / Credential.CA_CERTIFICATE),
    )


def serve_store(options: StoreOptions, arguments: argparse.Namespace, pipe: Connection) -> None:
    async def serve() -> None:
        capacity_bytes = arguments.disk_mb and round(arguments.disk_mb * 1e6)
        file_system = FaultyFileSystem(
            options.directory, NodeConditions(), arguments.fsync_ms, capacity_bytes
        )
        asyncio.get_running_loop().add_reader(pipe, send_metrics)
        GarbageCollector().start_timer()
        with file_system.intercept_disk_calls():
            await run_store(dataclasses.replace(options, security=load_security(arguments)))

    def send_metrics() -> None:
        pipe.recv()
        names = ("compacted_bytes_total", "disk_bytes", "read_bytes_total", "current")
        pipe.send([REGISTRY.get_sample_value(f"rollex_store_{name}") or 0 for name in names])

    reduce_garbage_collection()
    uvloop.run(serve())


async def write_payloads(
    addresses: list[str], arguments: argparse.Namespace, pin_socket: socket.socket
) -> None:
    """Send a line of (latency, upload, [(digest, size)]) to `pin_socket` for each put."""
    security = load_security(arguments)
    clients = [BlobClient(addresses, security) for _ in range(arguments.clients_per_writer)]
    _, pin_writer = await asyncio.open_connection(sock=pin_socket)
    content = os.urandom(2**17)

    async def put_payloads(sizes: list[int]) -> None:
        payloads = [os.urandom(16) + content[:size] for size in sizes]
        ranges = [(compute_digest(payload), len(payload)) for payload in payloads]
        started_at = time.monotonic()
        upload = await random.choice(clients).put_blobs([b"".join(payloads)])
        line = msgspec.json.encode((time.monotonic() - started_at, upload, ranges))
        pin_writer.write(line + b"\n")

    batcher = Batcher(put_payloads, PAYLOADS_PER_BUNDLE, arguments.write_interval_ms / 1000)
    async with asyncio.TaskGroup() as tasks:
        for _ in range(arguments.concurrent_writes):
            tasks.create_task(batcher.run())
        arrives_at = time.monotonic()
        while True:
            await asyncio.sleep(max(0.001, arrives_at - time.monotonic()))
            while arrives_at <= time.monotonic():
                arrives_at += random.expovariate(arguments.rate / arguments.writer_count)
                if len(batcher) < 1024:
                    batcher.add_item(int(12_400 * random.lognormvariate(0, 0.7)))


def run_writer(
    addresses: list[str], arguments: argparse.Namespace, pin_socket: socket.socket
) -> None:
    reduce_garbage_collection()
    uvloop.run(write_payloads(addresses, arguments, pin_socket))


async def read_deltas(
    addresses: list[str], arguments: argparse.Namespace, index: FileIndex, pipe: Connection
) -> None:
    """Send `pipe` the seconds until the process's last reader has the delta, in each step."""
    security = load_security(arguments)
    clients = [BlobClient(addresses, security) for _ in range(DELTA_READERS_PER_PROCESS)]
    sources = [BlobSource(partial(c.get_blobs, is_bulk=True, public_only=True)) for c in clients]
    pieces = [index.get_piece(number, DELTA_PIECE_COUNT) for number in range(DELTA_PIECE_COUNT)]

    async def read_piece(source: BlobSource, chunks: range) -> None:
        runs = [run async for run in source.stream_chunks(b"", index, chunks, Priority.NEWEST)]
        assert sum(map(len, runs)) == index.count_bytes(chunks)

    for started_at in itertools.count(arguments.first_delta_at, arguments.step_s):
        await asyncio.sleep(started_at - time.monotonic())
        await asyncio.gather(*[read_piece(source, piece) for piece in pieces for source in sources])
        pipe.send(time.monotonic() - started_at)


def run_delta_readers(
    addresses: list[str], arguments: argparse.Namespace, index: FileIndex, pipe: Connection
) -> None:
    uvloop.run(read_deltas(addresses, arguments, index, pipe))


class Ledger(StoreCluster):
    """Its time runs faster than real time by REGISTRY_STEP_S / `step_s`."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__(arguments.directory, load_security(arguments))
        self.latencies_s: list[float] = []
        self.payload_bytes = self.put_count = 0
        self._arguments = arguments
        self._unverified: list[Sample] = []
        # (Time at which the group is complete, sample)
        self._unconsumed: list[tuple[float, Sample]] = []
        self._consumed: list[Sample] = []

    async def add_resident_blobs(self, count: int) -> None:
        for _ in range(count // 1000):
            await self._add_permanent_blobs(1000, 16)

    async def start_delta_readers(self, pipe: Connection) -> list[BaseProcess]:
        count = DELTA_CHUNK_COUNT
        digests = await self._add_permanent_blobs(count, SMALL_CHUNK_BYTES, is_chunk=True)
        index = FileIndex(INDEX_FORMAT, count * SMALL_CHUNK_BYTES, SMALL_CHUNK_BYTES, digests)
        self._arguments.first_delta_at = time.monotonic() + self._arguments.warmup_s + 2
        readers = [
            multiprocessing.get_context("spawn").Process(
                target=run_delta_readers,
                args=(self.addresses, self._arguments, index, pipe),
                daemon=True,
            )
            for _ in range(self._arguments.delta_reader_count // DELTA_READERS_PER_PROCESS)
        ]
        for reader in readers:
            reader.start()
        return readers

    async def _add_permanent_blobs(self, count: int, size: int, *, is_chunk: bool = False) -> bytes:
        blobs = [os.urandom(size) for _ in range(count)]
        upload = await self.client.put_blobs(blobs, is_bulk=is_chunk, is_public=is_chunk)
        for table in self.tables:
            for digest, _ in upload.blobs:
                table.keep_forever(digest, size)
        return b"".join(digest for digest, _ in upload.blobs)

    async def pin_payloads(self, pin_socket: socket.socket) -> None:
        reader, _writer = await asyncio.open_connection(sock=pin_socket)
        decoder = msgspec.json.Decoder(tuple[float, Upload, list[tuple[bytes, int]]])
        async for line in reader:
            latency_s, upload, ranges = decoder.decode(line)
            self.latencies_s += [latency_s] * len(ranges)
            self.put_count += 1
            # A ledger refuses an expired receipt, since the stores may have deleted its blobs.
            if any(receipt.expires_at_ms < self.time_ms for receipt in upload.receipts):
                continue
            [(bundle_digest, bundle_size)], offset = upload.blobs, 0
            self.payload_bytes += bundle_size
            for table in self.tables:
                table.pin_payloads(bundle_digest, bundle_size, len(ranges), bundle_size)
            for digest, size in ranges:
                sample = Sample(0, 0, 0, 0, 0, 0, 0, 0, payload_digest=digest, payload_size=size)
                sample.bundle_digest, sample.payload_offset = bundle_digest, offset
                self._unverified.append(sample)
                offset += size

    async def verify_payloads(self) -> None:
        while True:
            samples, self._unverified = self._unverified, []
            await asyncio.gather(self._read_payloads(samples), asyncio.sleep(0.02))
            for sample in samples:
                delay_s = self._arguments.step_s * random.expovariate(2)
                heapq.heappush(self._unconsumed, (time.monotonic() + delay_s, sample))

    async def consume_payloads(self) -> None:
        while True:
            await asyncio.sleep(self._arguments.step_s / CLAIMS_PER_STEP)
            samples = []
            while self._unconsumed and self._unconsumed[0][0] < time.monotonic():
                samples.append(heapq.heappop(self._unconsumed)[1])
            for offset in range(0, len(samples), SAMPLES_PER_CLAIM):
                claim = samples[offset : offset + SAMPLES_PER_CLAIM]
                await asyncio.gather(*[self._read_payloads(claim[i::4]) for i in range(4)])
            self._consumed += samples

    async def release_payloads(self) -> None:
        covered: list[Sample] = []
        checkpoint_at = time.monotonic()
        while True:
            await asyncio.sleep(0.02)
            if time.monotonic() > checkpoint_at:
                checkpoint_at += self._arguments.step_s
                covered, self._consumed = covered + self._consumed, []
            samples, covered = covered[:4096], covered[4096:]
            for table in self.tables:
                table.unpin_payloads(add_payloads({}, samples), self.time_ms, retain=True)
                max_bytes = DEFAULT_RETAINED_BYTES
                if disk_mb := self._arguments.disk_mb:
                    max_bytes = int(disk_mb * 1e6 * RETAINED_SHARE_OF_DISK) - table.pinned_bytes
                table.enforce_retention(
                    self.time_ms, min(max_bytes, DEFAULT_RETAINED_BYTES), 2**62, 4096
                )

    async def _read_payloads(self, samples: list[Sample]) -> None:
        assert None not in await self.client.get_payloads(samples)

    def _serve_feed(self, node_index: int, request: Request) -> None:
        self.time_ms = int(time.monotonic() * 1000 * REGISTRY_STEP_S / self._arguments.step_s)
        feed_request = msgspec.msgpack.decode(request.body, type=FeedRequest)
        update = self.feeds[node_index].create_update(
            feed_request, self.tables[node_index], self.time_ms, self._arguments.disk_mb
        )
        request.reply(msgspec.msgpack.encode(update))


def count_cpu_s(pids: list[int | None]) -> float:
    return sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)


def count_main_thread_cpu_s(pid: int | None) -> float:
    return sum(t.user_time + t.system_time for t in psutil.Process(pid).threads() if t.id == pid)


async def measure_stores(arguments: argparse.Namespace) -> dict[str, float]:
    context = multiprocessing.get_context("spawn")
    ledger = Ledger(arguments)
    replica_addresses = [await replica.listen("127.0.0.1:0") for replica in ledger.replicas]
    pipes: dict[int, Connection] = {}

    def start_store(index: int) -> BaseProcess:
        path, address = ledger.directories[index], ledger.addresses[index]
        options = StoreOptions(index, path, address, ledger.addresses, replica_addresses, SECURITY)
        pipes[index], pipe = context.Pipe()
        store = context.Process(target=serve_store, args=(options, arguments, pipe), daemon=True)
        # A spawned process inherits `sys.path`.
        sources = arguments.store_sources[index : index + 1] if arguments.store_sources else []
        with mock.patch.object(sys, "path", [*sources, *sys.path]):
            store.start()
        return store

    stores = [start_store(index) for index in NODE_INDEXES]
    writers = []
    await ledger.add_resident_blobs(arguments.resident_count)
    delta_results, delta_pipe = context.Pipe()
    readers = await ledger.start_delta_readers(delta_pipe)
    jobs = [ledger.verify_payloads(), ledger.consume_payloads(), ledger.release_payloads()]
    for _ in range(arguments.writer_count):
        pin_socket, writer_socket = socket.socketpair()
        writer_arguments = (ledger.addresses, arguments, writer_socket)
        writers.append(context.Process(target=run_writer, args=writer_arguments, daemon=True))
        writers[-1].start()
        jobs.append(ledger.pin_payloads(pin_socket))
    tasks = [asyncio.create_task(job) for job in jobs]

    def read_store_metrics(index: int = 0) -> list[float]:
        pipes[index].send(None)
        return list(pipes[index].recv())

    def read_counters() -> dict[str, float]:
        return {
            "store_cores": count_cpu_s([store.pid for store in stores]) / len(stores),
            **{f"store_{i}_cores": count_cpu_s([store.pid]) for i, store in enumerate(stores)},
            "store_loop_cores": count_main_thread_cpu_s(stores[0].pid),
            "writer_cores": count_cpu_s([writer.pid for writer in writers]),
            "reader_cores": count_cpu_s([None]),
            "payload_mb_s": ledger.payload_bytes / 1e6,
            "compacted_mb_s": read_store_metrics()[0] / 1e6,
            "read_mb_s": read_store_metrics()[2] / 1e6,
            "puts_per_s": ledger.put_count,
            "samples_per_s": len(ledger.latencies_s),
        }

    await asyncio.sleep(arguments.warmup_s)
    if arguments.rebuild:
        stores[-1].kill()
        stores[-1].join()
        await asyncio.to_thread(shutil.rmtree, ledger.directories[-1])
        stores[-1] = start_store(NODE_INDEXES[-1])
    ledger.latencies_s.clear()
    before = read_counters()
    peak_bytes = 0.0
    repair_s = 0
    for _ in range(arguments.duration_s):
        await asyncio.sleep(1)
        repair_s += not (await asyncio.to_thread(read_store_metrics, NODE_INDEXES[-1]))[3]
        peak_bytes = max(peak_bytes, (await asyncio.to_thread(read_store_metrics))[1])
    result = {k: (v - before[k]) / arguments.duration_s for k, v in read_counters().items()}
    for task in tasks:
        if not task.cancel():
            task.result()
    for process in (*writers, *readers, *stores):
        process.kill()
        process.join()
    quantiles = statistics.quantiles([1000 * s for s in ledger.latencies_s], n=1000)
    result.update(p50_ms=quantiles[499], p99_ms=quantiles[989], p999_ms=quantiles[998])
    result.update(p90_ms=quantiles[899], repair_s=repair_s)
    result["delta_count"] = result["delta_max_s"] = 0
    while delta_results.poll():
        result["delta_count"] += DELTA_READERS_PER_PROCESS
        result["delta_max_s"] = max(result["delta_max_s"], delta_results.recv())
    return {name: round(value, 3) for name, value in result.items()} | {
        "peak_disk_mb": peak_bytes // 1e6
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=4650, help="offered samples per second")
    parser.add_argument("--writer-count", type=int, default=2)
    parser.add_argument("--write-interval-ms", type=float, default=6, help="of each writer")
    parser.add_argument("--concurrent-writes", type=int, default=2, help="of each writer")
    parser.add_argument("--clients-per-writer", type=int, default=1, help="as gateway processes")
    parser.add_argument("--store-sources", nargs=3, help="a `src` directory for each store")
    parser.add_argument("--delta-reader-count", type=int, default=0, help="a multiple of 6")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--resident-count", type=int, default=0, help="small permanent blobs")
    parser.add_argument("--step-s", type=float, default=REGISTRY_STEP_S)
    parser.add_argument("--disk-mb", type=float, help="each node's capacity and disk_limit_mb")
    parser.add_argument("--fsync-ms", type=float, default=0, help="the least time per fsync")
    parser.add_argument("--rebuild", action="store_true", help="empty a store after the warm-up")
    parser.add_argument("--warmup-s", type=float, default=5)
    parser.add_argument("--duration-s", type=int, default=30)
    parser.add_argument("--directory", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        arguments.directory = Path(directory)
        generate_authority(arguments.directory)
        issue_certificate(arguments.directory, arguments.directory, ["127.0.0.1"])
        print(json.dumps(uvloop.run(measure_stores(arguments))))


if __name__ == "__main__":
    main()
