"""A worker that uses one session through two gateways at once. It imports nothing from rollex.

For each lease, the gateways get different reservations and then different commitments.
"""

import asyncio
import random
import time

import aiohttp
from msgspec.msgpack import decode, encode
from reservations import count_tokens, truncate_segments
from worker import Submission, Worker, cancel_tasks

REPLY_TIMEOUT_S, POLL_INTERVAL_S, MAX_VERSION_WAIT_S = 45.0, 0.05, 2.0


async def gather_or_cancel(*coroutines):
    """After an error, no other coroutine may record a reveal under the next connection's run."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        return await asyncio.gather(*tasks)
    finally:
        cancel_tasks(tasks)


class Connection:
    def __init__(self, socket, connected_at):
        self.socket, self.connected_at = socket, connected_at
        # By sample ID: the future of the next reply, and the variant that was committed last.
        self.replies, self.variants = {}, {}

    async def send_request(self, frame, sample_ids):
        """Return the reply for each of `sample_ids`: a message's name, or a refusal's reason."""
        loop = asyncio.get_running_loop()
        futures = {sample_id: loop.create_future() for sample_id in sample_ids}
        self.replies |= futures
        await self.socket.send_bytes(frame)
        async with asyncio.timeout(REPLY_TIMEOUT_S):
            return {sample_id: await future for sample_id, future in futures.items()}

    def resolve_reply(self, sample_id, reply):
        if (future := self.replies.pop(sample_id, None)) and not future.done():
            future.set_result(reply)


class RacingWorker(Worker):
    async def run_session(self):
        first, run_id = Connection(self.socket, self.connected_at), self.run_id
        url = random.choice([each for each in self.urls if each != self.url])
        self.connected_at = time.monotonic()
        timeout = aiohttp.ClientWSTimeout(ws_close=0.2)
        try:
            async with asyncio.timeout(5):
                self.socket = await self.http_session.ws_connect(
                    f"{url}/v3/session", timeout=timeout, ssl=self.tls_context
                )
                if not await self.perform_handshake() or self.run_id != run_id:
                    return
            connections = [first, Connection(self.socket, self.connected_at)]
            await self.run_until_first_returns(
                self.run_races(connections), *map(self.read_messages, connections)
            )
        finally:
            self.submissions.clear()
            await first.socket.close()

    async def read_messages(self, connection):
        while (frame := await connection.socket.receive()).type is aiohttp.WSMsgType.BINARY:
            kind, *fields = decode(frame.data)
            self.connected_at = connection.connected_at
            if kind == "announcement":
                self.handle_manifest(self.open_document(b"Manifest", fields[0]))
            elif kind == "grant":
                self.handle_grant(fields[0], [], *fields[2:])
                for sample_id, *_ in fields[4]:
                    connection.resolve_reply(sample_id, "reserved")
                for sample_id in fields[1] if connection.variants is None else ():
                    connection.resolve_reply(sample_id, "cancelled")
            elif kind == "committed":
                connection.resolve_reply(fields[0], kind)
            elif kind == "acknowledged":
                variant = connection.variants[fields[0]]
                self.record_worker_event(kind, sample_id=fields[0], variant=variant)
                connection.resolve_reply(fields[0], kind)
            elif kind == "refusal":
                variant = (connection.variants or {}).get(fields[2])
                if not self.handle_refusal(*fields, variant=variant):
                    return
                connection.resolve_reply(fields[2], fields[0])

    def encode_demand(self, count=0, reservations=()):
        version = None if self.version < 0 else self.version
        return encode(["demand", version, count, self.last_sample_id, 1, [*reservations]])

    async def wait_with_heartbeats(self, connections, counts, condition, timeout_s):
        for connection, count in zip(connections, counts, strict=True):
            await connection.socket.send_bytes(self.encode_demand(count))
        deadline = time.monotonic() + timeout_s
        while not condition() and time.monotonic() < deadline:
            await asyncio.sleep(POLL_INTERVAL_S)

    async def run_races(self, connections):
        while True:
            random.shuffle(connections)
            counts = self.slot_count, 0
            await self.wait_with_heartbeats(connections, counts, lambda: self.submissions, 2)
            if leases := {key: each.lease for key, each in self.submissions.items()}:
                await self.race_leases(connections, leases)

    async def race_leases(self, connections, leases):
        version = min(lease[4] for lease in leases.values())
        await self.wait_with_heartbeats(
            connections, (0, 0), lambda: self.version > version, MAX_VERSION_WAIT_S
        )
        # Only now does a cancellation answer a request.
        for connection in connections:
            connection.variants = None
        plans = await self.race_reservations(connections, leases)
        for connection in connections:
            connection.variants = {}
        await gather_or_cancel(
            *(self.race_commitments(connections, leases[key], plan) for key, plan in plans.items())
        )
        for sample_id in leases:
            self.submissions.pop(sample_id, None)
        await connections[0].socket.send_bytes(encode(["release", [*leases], False, ""]))

    async def reserve_tokens(self, connection, requests):
        """Return the sample IDs whose segments in `requests` were reserved."""
        for sample_id, segments in requests.items():
            fields = {"segments": segments, "is_contradiction": False}
            self.record_worker_event("reservation", sample_id=sample_id, **fields)
        frame = self.encode_demand(reservations=requests.items())
        replies = await connection.send_request(frame, requests)
        return {sample_id for sample_id, reply in replies.items() if reply == "reserved"}

    async def race_reservations(self, connections, leases):
        """Return the segments that won, by sample ID. Different totals tell the replies apart."""
        plans = {key: [self.draw_segments(x, 1) for _ in connections] for key, x in leases.items()}
        totals = {}
        for sample_id, (plan, _) in plans.items():
            count = count_tokens(plan)
            # The first step repeats the lease, so that both gateways know it.
            totals[sample_id] = (
                [1, 1],
                random.sample(range(2, count - 2), 2),
                [count - 2, count - 1],
            )

        def build_requests(step, side):
            return {
                key: truncate_segments(plan[side], totals[key][step][side])
                for key, plan in plans.items()
            }

        for step in range(3):
            reserved_ids = await gather_or_cancel(
                *(
                    self.reserve_tokens(connection, build_requests(step, side))
                    for side, connection in enumerate(connections)
                )
            )
        winners = {key: plans[key][side] for side in (0, 1) for key in reserved_ids[side]}
        self.record_worker_event("reservation_race", count=len(reserved_ids[0] ^ reserved_ids[1]))
        final_ids = await self.reserve_tokens(random.choice(connections), winners)
        return {sample_id: winners[sample_id] for sample_id in final_ids}

    async def race_commitments(self, connections, lease, segments):
        """Both payloads are honest: the second claims no score."""
        variants = [Submission(lease, 0), Submission(lease, 0)]
        for index, submission in enumerate(variants):
            submission.segments, self.no_claim_rate = segments, index
            self.finish_generation(submission)

        async def submit_variant(connection, index):
            sample_id, submission = lease[0], variants[index]
            connection.variants[sample_id] = index
            replies = await connection.send_request(submission.commit, [sample_id])
            await asyncio.sleep(random.choice([0, 0, 0, 0.02, 0.5]))
            while self.is_withholding_reveals:
                await asyncio.sleep(POLL_INTERVAL_S)
            if replies[sample_id] == "committed":
                if not submission.is_recorded:
                    submission.is_recorded = True
                    identity = {"worker_id": self.worker_id, "account": self.account}
                    fields = {"variant": index, **identity, **submission.fields}
                    self.record_worker_event("racing_reveal", **fields)
                await connection.send_request(submission.reveal, [sample_id])

        await gather_or_cancel(*map(submit_variant, connections, (0, 1)))
        if random.random() < 0.3:
            await gather_or_cancel(*map(submit_variant, connections, (1, 0)))
