"""The worker protocol against a real gateway, with a client that follows protocol.md."""

import asyncio
import base64
import contextlib
import os
import struct
import time

import aiohttp
import msgspec
import numpy as np
import pytest
import safetensors.numpy
from blake3 import blake3
from nacl.signing import SigningKey

from rollex.cluster.local.processes import LocalCluster
from rollex.gateway import budgets
from rollex.learner.batches import TrainerState
from rollex.learner.client import LearnerClient
from rollex.protocol.limits import MAX_BYTES_BEFORE_WELCOME, MAX_LEASES_PER_SESSION
from rollex.protocol.queries import ReadSamples
from rollex.protocol.run import PluginSpec
from rollex.protocol.settings import RunSettings, VerificationSettings

SETTINGS = RunSettings(
    policy=PluginSpec("synthetic"),
    environment=PluginSpec("synthetic"),
    group_size=1,
    max_lag=1,
    min_batch_samples=4096,
    max_batch_samples=4096,
    verification=VerificationSettings(probation_count=0),
)
STATE = TrainerState(safetensors.numpy.save({"weight": np.zeros(8, np.int8)}), b"checkpoint")
PAYLOAD = msgspec.msgpack.encode([3, 0.0, "stop", bytes(8), bytes(8), []])


class PlainWorker:
    """Uses no rollex code: arrays in, arrays out."""

    def __init__(self, http, invite):
        code = base64.urlsafe_b64decode(invite.removeprefix("rollex1-") + "==")
        [self.url], _, self.token, _ = msgspec.msgpack.decode(code)
        self.http = http
        self.key = SigningKey.generate()
        self.public_key = bytes(self.key.verify_key)
        self.last_sample_id = 0

    async def join(self, fingerprint=None, held_sample_ids=()):
        """Return the reply to hello."""
        while True:
            # The ledger can have a quorum before the gateway listens.
            with contextlib.suppress(aiohttp.ClientConnectorError):
                self.socket = await self.http.ws_connect(f"{self.url}/v3/session")
                message = await self.receive("challenge", "refusal")
                if message[0] == "challenge":
                    break
            await asyncio.sleep(0.1)
        _, nonce, (body, *_) = message
        self.run = msgspec.msgpack.decode(body)
        signature = self.key.sign(b"rollex/1/hello\0" + self.run["run_id"] + nonce).signature
        fingerprint = fingerprint or self.run["fingerprint"]
        await self.send(
            "hello",
            self.public_key,
            signature,
            1 + int.from_bytes(self.public_key[:7]),
            self.token,
            "plain",
            fingerprint,
            1024,
            held_sample_ids,
        )
        reply = await self.receive("welcome", "refusal")
        if reply[0] == "welcome":
            _, (body, *_) = await self.receive("announcement")
            self.manifest = msgspec.msgpack.decode(body)
        return reply

    async def send(self, *message):
        await self.socket.send_bytes(msgspec.msgpack.encode(message))

    async def receive(self, *names):
        while (message := msgspec.msgpack.decode(await self.socket.receive_bytes()))[
            0
        ] not in names:
            pass
        return message

    async def take_leases(self, count):
        await self.send("demand", self.manifest["version"], count, self.last_sample_id)
        _, leases, *_ = await self.receive("grant")
        self.last_sample_id = leases[-1][0]
        return leases

    async def submit(self, lease, weights_hash=None, payload=PAYLOAD, salt=bytes(16)):
        """Return the last reply: an acknowledgement or a refusal."""
        sample_id, task_id, _, seed, version, *_ = lease
        weights_hash = weights_hash or self.manifest["weights_hash"]
        prefix = b"rollex/1/commitment\0"
        numbers = struct.pack("<4Q", sample_id, task_id, seed, version)
        hashes = weights_hash + blake3(payload).digest()
        preimage = prefix + self.run["run_id"] + self.public_key + numbers + hashes + salt
        commitment = blake3(preimage).digest()
        signature = self.key.sign(prefix + commitment).signature
        await self.send(
            "commit", sample_id, task_id, seed, version, weights_hash, commitment, signature
        )
        reply = await self.receive("committed", "refusal")
        if reply[0] == "refusal":
            return reply
        await self.send("reveal", sample_id, salt, payload)
        return await self.receive("acknowledged", "refusal")


class Run:
    def __init__(self, cluster, learner, http, invite):
        self.cluster, self.learner, self.http, self.invite = cluster, learner, http, invite

    async def join_worker(self):
        worker = PlainWorker(self.http, self.invite)
        assert (await worker.join())[0] == "welcome"
        return worker


@pytest.fixture
async def run(tmp_path):
    async with (
        LocalCluster(tmp_path, verifier_count=0) as cluster,
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http,
    ):
        learner = LearnerClient(SETTINGS, cluster.ledger, cluster.blobs)
        await learner.open_session(lambda: STATE)
        yield Run(cluster, learner, http, await cluster.create_invite())


async def test_retry_of_an_archived_sample_keeps_its_outcome(run):
    worker = await run.join_worker()
    acknowledged, unfinished = await worker.take_leases(2)
    assert await worker.submit(acknowledged) == ["acknowledged", acknowledged[0]]
    for _ in range(32):
        await (await run.join_worker()).take_leases(64)
    for _ in range(2):
        await run.learner.publish_version(STATE)

    while not isinstance((await run.cluster.ledger.query(ReadSamples([1])))[0], bytes):
        await asyncio.sleep(0.05)
    assert await worker.submit(acknowledged) == ["acknowledged", acknowledged[0]]
    assert (await worker.submit(unfinished))[:2] == ["refusal", "stale"]
    other_payload = msgspec.msgpack.encode([1, 1.0, "stop", bytes(8), bytes(8)])
    reply = await worker.submit(acknowledged, payload=other_payload)
    assert reply[:2] == ["refusal", "commitment_mismatch"]
    reply = await worker.submit(acknowledged, salt=b"1" * 16)
    assert reply[:2] == ["refusal", "commitment_mismatch"]


async def test_flood_and_slow_uploads_cost_only_their_sender(run):
    flooder, honest = await run.join_worker(), await run.join_worker()
    uploaders = [await run.join_worker() for _ in range(20)]
    for uploader in uploaders:
        # The header of a masked binary frame of 60,000 bytes, and ten of them.
        uploader.socket._writer.transport.write(b"\x82\xfe\xea\x60" + os.urandom(14))
    started_at = time.monotonic()
    for _ in range(5000):
        await flooder.send("ping")

    for lease in await honest.take_leases(10):
        assert (await honest.submit(lease))[0] == "acknowledged"

    # A slow machine only makes this take longer.
    for _ in range(round(budgets._MAX_IDLE_UNITS + 3 * budgets._UNITS_PER_SECOND)):
        await flooder.receive("pong")
    assert time.monotonic() - started_at > 2.5


async def test_large_frame_closes_a_connection_only_before_welcome(run):
    worker = PlainWorker(run.http, run.invite)
    largest_ids = [2**63 - 1 - index for index in range(MAX_LEASES_PER_SESSION)]
    assert (await worker.join(held_sample_ids=largest_ids))[0] == "welcome"
    await worker.send("reveal", 1, bytes(16), bytes(2 * MAX_BYTES_BEFORE_WELCOME))
    assert (await worker.receive("refusal"))[1] == "not_committed"

    async with run.http.ws_connect(f"{worker.url}/v3/session") as socket:
        assert msgspec.msgpack.decode(await socket.receive_bytes())[0] == "challenge"
        # The header and the start of a masked binary frame of 1,000,000 bytes.
        header = struct.pack("!BBQI", 0x82, 0xFF, 1_000_000, 0)
        socket._writer.transport.write(header + bytes(MAX_BYTES_BEFORE_WELCOME))
        # Shorter than the gateway's idle timeout.
        async with asyncio.timeout(30):
            assert [message async for message in socket if message.type.name != "ERROR"] == []


async def test_faulty_machine_is_told_why_and_can_join_once_repaired(run):
    worker = PlainWorker(run.http, run.invite)
    _, reason, detail, *_ = await worker.join(fingerprint=b"wrong")
    assert reason == "self_test_failed"
    assert "not banned" in detail
    assert (await worker.join())[0] == "welcome"


async def test_worker_of_an_earlier_protocol_is_told_what_to_install(run):
    worker = PlainWorker(run.http, run.invite)
    async with run.http.ws_connect(f"{worker.url}/v2/session") as socket:
        kind, reason, detail, *_ = msgspec.msgpack.decode(await socket.receive_bytes())
    assert (kind, reason) == ("refusal", "unsupported_format")
    assert "Install rollex 0.7.0" in detail
    async with run.http.get(f"{worker.url}/v4/session") as response:
        assert (response.status, (await response.json())["reason"]) == (426, "unsupported_format")
