"""A worker that follows docs/reference/protocol.md, version 3. It imports nothing from rollex."""

import asyncio
import base64
import os
import random
import ssl
import struct
import time
from functools import partial

import aiohttp
import numpy as np
from blake3 import blake3
from msgspec.msgpack import decode, encode
from nacl.signing import SigningKey, VerifyKey
from reservations import compute_keys_digest, count_tokens, truncate_segments

SAMPLE_IDS_PER_CELL, WORKER_IDS_PER_CELL = 10**13, 10**8
TOKEN_COUNT = 32
# An episode has two turns and one observation, which fit in this `max_tokens`.
TURN_TOKEN_COUNT, OBSERVATION_TOKEN_COUNT, EPISODE_MAX_TOKENS = 16, 4, 40
COMMITMENT_PREFIX = b"rollex/1/commitment\0"
RETRYABLE_REASONS = {"unavailable", "rate_limited", "not_committed"}
RESEND_TIMEOUT_S = 2.5
SILENCE_TIMEOUT_S = 5.0
# The share of the leases on faulty problems that a worker releases with `is_failure`.
FAULTY_PROBLEM_FAILURE_RATE = 0.6
# With its seeds known, a lease requests or reveals other segments, after a delay that spans faults.
CONTRADICTIONS, MAX_CONTRADICTION_DELAY_S = ("reservation", "reveal"), 3.0

# The documents do not define the `synthetic` policy; this part follows policies/synthetic.py.
_POOL_SIZE = 65536 + 131072
_POOL = np.frombuffer(blake3(b"rollex synthetic pool").digest(8 * _POOL_SIZE), "<u4")
_TOKEN_POOL, _VALUE_POOL = _POOL[:_POOL_SIZE], _POOL[_POOL_SIZE:] & 0x7FFFFF | 0xBF000000


def generate_sample(segments, weights_hashes, prompt, seed, is_episode=False):
    """Return (token_ids, log_probabilities, reward) for `segments` of [version, token_count]."""
    tokens = values = b""
    for version, count in segments:
        digest = blake3(weights_hashes[version] + f"{seed} {prompt}".encode()).digest(12)
        token_offset, value_offset, token_mask, value_mask = struct.unpack("<HHII", digest)
        start = len(tokens) // 4
        tokens += (_TOKEN_POOL[token_offset + start :][:count] ^ token_mask).tobytes()
        values += (_VALUE_POOL[value_offset + start :][:count] ^ (value_mask & 0x7FFFFF)).tobytes()
    plan_digest = blake3(f"{seed} {segments[0][0]} {prompt}".encode()).digest(8)
    if struct.unpack("<II", plan_digest)[1] >= 2**31:
        return tokens, values, 0.0
    answer = blake3(prompt.encode()).digest()
    if not is_episode:
        return tokens[:-32] + answer, values, 1.0
    # The second half of each turn is the answer. `max_tokens` may cut the last turn short.
    tokens = (tokens[:32] + answer + tokens[64:96] + answer)[: len(tokens)]
    return tokens, values, float(tokens.endswith(answer))


def count_episode_tokens(max_tokens):
    """An episode ends after its first turn if the observation would leave no room."""
    return max(TURN_TOKEN_COUNT, min(TOKEN_COUNT, max_tokens - OBSERVATION_TOKEN_COUNT))


def encode_episode(fields, is_altered):
    """Complete a payload's `fields` with what the `synthetic` tool answers to the first turn."""
    tokens = fields[3]
    fields[2] = "stop" if len(tokens) == 4 * TOKEN_COUNT else "length"
    if len(tokens) == 4 * TURN_TOKEN_COUNT:
        return encode(fields)
    text = blake3(tokens[: 4 * TURN_TOKEN_COUNT].hex().encode()).hexdigest(2)
    text = text[:-1] + "x" if is_altered else text
    return encode([*fields, [[TURN_TOKEN_COUNT, struct.pack("<4I", *text.encode())]]])


FINGERPRINT = blake3(
    b"".join(generate_sample([[0, TOKEN_COUNT]], {0: bytes(32)}, "fingerprint", 0)[:2])
).digest()


def cancel_tasks(tasks):
    """A task may still fail on the closed connection, which is not worth a traceback."""
    for task in tasks:
        task.cancel()
        task.add_done_callback(lambda each: each.cancelled() or each.exception())


class Submission:
    """`stage` is "generating", "commit", "committed" or "reveal"."""

    def __init__(self, lease, duration_s):
        self.lease, self.stage = lease, "generating"
        # The versions of all its tokens once they are planned, and the unanswered reservations.
        self.segments, self.requests, self.is_request_sent = None, [], False
        # None, or one of `CONTRADICTIONS`.
        self.contradiction = self.unreserved_segments = None
        self.leased_at = self.sent_at = time.monotonic()
        self.due_at, self.is_recorded = self.leased_at + duration_s, False
        # If False, the next `hello` omits the lease, and the sample is submitted nevertheless.
        self.is_held, self.is_failing = True, False

    @property
    def is_request_contradicting(self):
        """Whether the first of `requests` differs from `segments`."""
        request = self.requests[0]
        return request != truncate_segments(self.segments, count_tokens(request))

    def finish_request(self):
        del self.requests[0]
        self.is_request_sent = False
        if self.requests and self.is_request_contradicting:
            self.due_at = time.monotonic() + random.uniform(0, MAX_CONTRADICTION_DELAY_S)


class Worker:
    """`forgery_kind` is None, "score", "tokens", "version", "doubtful" or "observation"."""

    def __init__(self, record_event, http_session, invite, name, slot_count, **options):
        self.record_event, self.http_session = record_event, http_session
        encoded = invite.removeprefix("rollex1-")
        self.invite_urls, key, self.token, ca = decode(base64.urlsafe_b64decode(encoded + "=="))
        self.tls_context = ssl.create_default_context(cadata=ca) if ca else True
        self.urls, self.operator_key = self.invite_urls, VerifyKey(key)
        self.name, self.slot_count = name, slot_count
        self.forgery_kind = options.get("forgery_kind")
        self.forgery_rate = options.get("forgery_rate", 0.1)
        self.honest_sample_count = options.get("honest_sample_count", 0)
        self.generation_s = options.get("generation_s", 0.4)
        self.late_reveal_rate = options.get("late_reveal_rate", 0.0)
        self.contradiction_rate = options.get("contradiction_rate", 0.0)
        # These shares of its samples claim no score, and claim 0 whatever their score is.
        self.no_claim_rate = options.get("no_claim_rate", 0.0)
        self.zero_claim_rate = options.get("zero_claim_rate", 0.0)
        # A problem is faulty if this divides its index. None means that no problem is.
        self.faulty_problem_interval = options.get("faulty_problem_interval")
        self.has_episodes = options.get("has_episodes", False)
        self.silence_timeout_s = options.get("silence_timeout_s", SILENCE_TIMEOUT_S)
        self.is_reconnect_due = False
        # The longest time without a `grant` since the `welcome`.
        self.answered_at = self.max_unanswered_s = 0.0
        self.key = SigningKey.generate()
        self.public_key = bytes(self.key.verify_key)
        self.run_id = self.worker_id = self.account = self.socket = self.wait_reason = None
        self.is_banned = self.is_withholding_reveals = False
        self.acknowledged_count, self.version, self.connection_index = 0, -1, 0
        self.submissions = {}
        record_event("worker", name=name, public_key=self.public_key.hex())

    def open_document(self, type_name, document):
        body, signature, delegation = document[:3]
        key = self.operator_key
        if delegation is not None:
            key = VerifyKey(self.open_document(b"Delegation", delegation)["public_key"])
        # A sample of the signatures suffices, since all workers receive the same documents.
        if random.random() < 0.05:
            key.verify(b"rollex/1/" + type_name + b"\0" + body, signature)
        return decode(body)

    def record_worker_event(self, kind, **fields):
        self.record_event(kind, run_id=self.run_id.hex(), name=self.name, **fields)

    async def run_connections(self):
        failure_count = 0
        while True:
            failure_count += 1
            # Like a restart of the worker. A restore can undo a move or an enrollment.
            if failure_count % 8 == 0:
                self.urls = self.invite_urls
            try:
                self.connected_at, self.url = time.monotonic(), random.choice(self.urls)
                async with asyncio.timeout(3):
                    self.socket = await self.http_session.ws_connect(
                        f"{self.url}/v3/session",
                        timeout=aiohttp.ClientWSTimeout(ws_close=0.2),
                        ssl=self.tls_context,
                    )
                try:
                    async with asyncio.timeout(5):
                        is_welcome = await self.perform_handshake()
                    if is_welcome:
                        failure_count = 0
                        await self.run_session()
                finally:
                    await self.socket.close()
            except (aiohttp.ClientError, OSError, TimeoutError):
                pass
            await asyncio.sleep(random.uniform(0.02, min(2.0, 0.2 + 0.3 * failure_count)))

    async def receive_message(self):
        frame = await self.socket.receive()
        if frame.type is not aiohttp.WSMsgType.BINARY:
            raise ConnectionError(f"WebSocket frame type is {frame.type}")
        self.received_at = time.monotonic()
        return decode(frame.data)

    async def perform_handshake(self):
        message = await self.receive_message()
        if message[0] != "challenge":
            return False
        nonce, run = message[1], self.open_document(b"RunDescription", message[2])
        if run["run_id"] != self.run_id:
            self.run_id, self.session_id = run["run_id"], random.getrandbits(62) + 1
            self.version, self.last_sample_id = -1, 0
            self.weights_hashes, self.submissions, self.acknowledged_submissions = {}, {}, []
        self.connection_index += 1
        signature = self.key.sign(b"rollex/1/hello\0" + self.run_id + nonce).signature
        hello = ["hello", self.public_key, signature, self.session_id, self.token, self.name]
        held_ids = [key for key, submission in self.submissions.items() if submission.is_held]
        hello += [FINGERPRINT, self.slot_count, held_ids, "", self.connection_index, ["tools"]]
        await self.socket.send_bytes(encode(hello))
        message = await self.receive_message()
        if message[0] == "refusal":
            self.handle_refusal(*message[1:])
            return False
        self.worker_id, self.account, self.is_banned = message[1], message[2], False
        self.answered_at, self.max_unanswered_s = self.connected_at, 0.0
        if self.last_sample_id // SAMPLE_IDS_PER_CELL > self.worker_id // WORKER_IDS_PER_CELL:
            self.last_sample_id, self.submissions, self.acknowledged_submissions = 0, {}, []
        self.record_worker_event(
            "welcome", worker_id=self.worker_id, account=self.account, invoked_at=self.connected_at
        )
        return True

    async def run_session(self):
        self.last_demand, self.is_reconnect_due = None, False
        for submission in list(self.submissions.values()):
            if submission.stage != "generating":
                await self.send_commit(submission)
        await self.run_until_first_returns(self.handle_messages(), self.run_timers())

    async def run_until_first_returns(self, *coroutines):
        tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            errors = [task.exception() for task in done]
            if errors[0] is not None:
                raise errors[0]
        finally:
            cancel_tasks(tasks)

    async def handle_messages(self):
        while True:
            kind, *fields = await self.receive_message()
            if kind == "committed":
                submission = self.submissions.get(fields[0])
                if submission is not None and submission.stage == "commit":
                    submission.stage = "committed"
                    await self.send_reveal_if_due(submission)
            elif kind == "acknowledged":
                self.record_worker_event("acknowledged", sample_id=fields[0])
                self.acknowledged_count += 1
                submission = self.submissions.pop(fields[0], None)
                if submission is not None and random.random() < 0.05:
                    self.acknowledged_submissions.append(submission)
            elif kind == "grant":
                self.handle_grant(*fields)
            elif kind == "announcement":
                self.handle_manifest(self.open_document(b"Manifest", fields[0]))
            elif kind == "refusal" and not self.handle_refusal(*fields):
                return

    def handle_grant(self, leases, cancelled_ids, wait_reason, _version=None, reserved=()):
        self.wait_reason = wait_reason
        self.max_unanswered_s, self.answered_at = self.measure_unanswered_s(), time.monotonic()
        if reserved:
            rows = [[key, count, compute_keys_digest(keys)] for key, _, count, keys in reserved]
            self.record_worker_event("reserved", rows=rows)
        for sample_id, _, token_count, _ in reserved:
            submission = self.submissions.get(sample_id)
            if submission and token_count in map(count_tokens, submission.requests[:1]):
                submission.finish_request()
        for lease in leases:
            if lease[0] > self.last_sample_id:
                self.last_sample_id = lease[0]
                duration_s = self.generation_s * random.lognormvariate(0, 0.5)
                submission = self.submissions[lease[0]] = Submission(lease, duration_s)
                if self.faulty_problem_interval and lease[2] % self.faulty_problem_interval == 0:
                    self.plan_faulty_lease(submission)
        if leases:
            rows = [[*lease[:5], lease[7], compute_keys_digest(lease[8])] for lease in leases]
            self.record_worker_event("grant", leases=rows)
        # Some cancelled leases are still submitted, which races them against their reissue.
        for sample_id in cancelled_ids:
            submission = self.submissions.get(sample_id)
            if submission and submission.is_request_sent and submission.is_request_contradicting:
                submission.finish_request()
            elif submission and (submission.requests or random.random() < 0.5):
                del self.submissions[sample_id]

    def measure_unanswered_s(self):
        return max(self.max_unanswered_s, time.monotonic() - self.answered_at)

    def plan_faulty_lease(self, submission):
        """Fail it, or generate slowly. Half of the slow leases are lost by a reconnection."""
        submission.is_failing = random.random() < FAULTY_PROBLEM_FAILURE_RATE
        if not submission.is_failing:
            submission.due_at += random.uniform(1, 3)
            if random.random() < 0.5:
                submission.is_held, self.is_reconnect_due = False, True

    async def release_failed_lease(self, submission):
        sample_id, _, problem_index, *_ = submission.lease
        del self.submissions[sample_id]
        if submission.contradiction:
            await self.socket.send_bytes(encode(["release", [sample_id], False, ""]))
            return
        self.record_worker_event("failed_lease", sample_id=sample_id, problem_index=problem_index)
        await self.socket.send_bytes(encode(["release", [sample_id], True, "faulty problem"]))

    def handle_manifest(self, manifest):
        self.record_worker_event(
            "announcement",
            manifest_run_id=manifest["run_id"].hex(),
            version=manifest["version"],
            weights_hash=manifest["weights_hash"].hex(),
            connected_at=self.connected_at,
        )
        if manifest["run_id"] == self.run_id and manifest["version"] >= self.version:
            self.version = manifest["version"]
            self.weights_hashes[self.version] = manifest["weights_hash"]

    def handle_refusal(self, reason, detail, sample_id=None, retry_after_s=None, urls=(), **fields):
        """Return whether the connection remains usable."""
        submission = self.submissions.get(sample_id)
        self.record_worker_event(
            "refusal",
            reason=reason,
            detail=detail,
            sample_id=sample_id,
            invoked_at=self.connected_at,
            max_unanswered_s=self.measure_unanswered_s(),
            **fields,
        )
        if reason == "other_cell":
            self.urls = urls
        elif submission is not None and reason in RETRYABLE_REASONS:
            submission.stage = "commit"
            submission.sent_at = time.monotonic() - RESEND_TIMEOUT_S + (retry_after_s or 0.1)
        elif reason == "banned":
            # The submissions stay, and are sent again after a lift of the ban.
            self.is_banned = True
        elif reason == "wrong_weights" and submission and submission.contradiction == "reveal":
            submission.stage, submission.is_failing = "generating", True
        elif reason != "unknown_session":
            self.submissions.pop(sample_id, None)
        return sample_id is not None and reason not in ("banned", "unknown_session")

    def draw_segments(self, lease, first_count):
        """The first `first_count` tokens are on the lease's version."""
        version, sampling = lease[4:6]
        token_count = min(TOKEN_COUNT, (sampling or {}).get("max_tokens", TOKEN_COUNT))
        if self.has_episodes:
            token_count = count_episode_tokens(
                sampling["max_tokens"] if sampling else EPISODE_MAX_TOKENS
            )
        versions = [v for v in range(version, self.version + 1) if v in self.weights_hashes]
        positions = range(first_count, token_count)
        versions = versions[: min(random.choice([1, 8, 8]), 1 + len(positions))]
        offsets = [0, *sorted(random.sample(positions, len(versions) - 1)), token_count]
        return [[v, offsets[i + 1] - offsets[i]] for i, v in enumerate(versions)]

    def plan_segments(self, submission):
        lease, first_count = submission.lease, submission.lease[7]
        segments = submission.segments = self.draw_segments(lease, first_count)
        token_count = count_tokens(segments)
        submission.requests = [segments] * (first_count < token_count)
        if random.random() >= self.contradiction_rate:
            return
        other = self.draw_segments(lease, 1)
        # Three different totals tell the replies apart.
        prefix = truncate_segments(segments, token_count - 2)
        if truncate_segments(other, token_count - 2) == prefix:
            return
        submission.contradiction = random.choice(CONTRADICTIONS)
        if submission.contradiction == "reservation":
            submission.requests[:0] = [prefix, truncate_segments(other, token_count - 1)]
        else:
            submission.unreserved_segments = other

    def finish_generation(self, submission):
        sample_id, task_id, problem_index, seed, version, _, has_changed_rewards, *_ = (
            submission.lease
        )
        segments = submission.unreserved_segments or submission.segments
        prompt = f"problem {problem_index}"
        versions = [v for v, _ in segments]
        generate = partial(
            generate_sample, segments, prompt=prompt, seed=seed, is_episode=self.has_episodes
        )
        tokens, values, reward = generate(self.weights_hashes)
        score, forgery_kind = reward, None
        may_forge = self.forgery_kind and self.acknowledged_count >= self.honest_sample_count
        if may_forge and reward == 0 and random.random() < self.forgery_rate:
            forgery_kind = self.forgery_kind
            if forgery_kind == "score":
                score = 1.0
            elif forgery_kind == "tokens":
                tokens = os.urandom(4) + tokens[4:-32] + blake3(prompt.encode()).digest()
                score = reward = 1.0
            elif forgery_kind == "version":
                false_hashes = {v: os.urandom(32) for v in versions}
                tokens, values, reward = generate(false_hashes)
            elif forgery_kind == "observation":
                forgery_kind = forgery_kind if len(tokens) > 4 * TURN_TOKEN_COUNT else None
            else:
                tokens = struct.pack("<I", 7) + tokens[4:]
        elif random.random() < self.zero_claim_rate:
            score = 0.0
        if has_changed_rewards or (not forgery_kind and random.random() < self.no_claim_rate):
            score = None
        fields = [3, score, "stop", tokens, values, segments if len(segments) > 1 else []]
        is_altered = forgery_kind == "observation"
        payload = encode_episode(fields, is_altered) if self.has_episodes else encode(fields)
        digest, salt = blake3(payload).digest(), os.urandom(16)
        weights_hash = self.weights_hashes[version]
        numbers = struct.pack("<4Q", sample_id, task_id, seed, version)
        parts = [self.run_id, self.public_key, numbers, weights_hash, digest, salt]
        commitment = blake3(COMMITMENT_PREFIX + b"".join(parts)).digest()
        signature = self.key.sign(COMMITMENT_PREFIX + commitment).signature
        submission.commit = encode(
            ["commit", sample_id, task_id, seed, version, weights_hash, commitment, signature]
        )
        submission.reveal = encode(["reveal", sample_id, salt, payload, 0])
        is_late = random.random() < self.late_reveal_rate
        submission.due_at = time.monotonic() + (random.uniform(0.2, 10.0) if is_late else 0)
        if submission.unreserved_segments:
            submission.due_at += random.uniform(0, MAX_CONTRADICTION_DELAY_S)
        submission.fields = {
            "sample_id": sample_id,
            "task_id": task_id,
            "seed": seed,
            "problem_index": problem_index,
            "segments": segments,
            "digest": digest[:8].hex(),
            "content_digest": blake3(tokens).hexdigest(8),
            "observations": [
                [start, list(ids[::4])] for each in decode(payload)[6:] for start, ids in each
            ],
            "reward": reward,
            "claim": score,
            "forgery_kind": forgery_kind,
            "leased_at": submission.leased_at,
            "is_held": submission.is_held,
        }

    async def send_commit(self, submission):
        submission.stage, submission.sent_at = "commit", time.monotonic()
        await self.socket.send_bytes(submission.commit)

    async def send_reveal_if_due(self, submission):
        if self.is_withholding_reveals or time.monotonic() < submission.due_at:
            return
        if not submission.is_recorded:
            submission.is_recorded = True
            identity = {"worker_id": self.worker_id, "account": self.account}
            kind = "unreserved_reveal" if submission.unreserved_segments else "reveal"
            self.record_worker_event(kind, **identity, **submission.fields)
        submission.stage, submission.sent_at = "reveal", time.monotonic()
        await self.socket.send_bytes(submission.reveal)

    def list_reservations(self):
        """Return the reservations that are due, and record the new ones."""
        reservations, now = [], time.monotonic()
        for sample_id, submission in self.submissions.items():
            if submission.requests and now >= submission.due_at:
                reservations.append([sample_id, submission.requests[0]])
                if not submission.is_request_sent:
                    submission.is_request_sent = True
                    self.record_worker_event(
                        "reservation",
                        sample_id=sample_id,
                        segments=submission.requests[0],
                        is_contradiction=submission.is_request_contradicting,
                    )
        return reservations

    async def send_demand(self):
        running_count = sum(each.stage == "generating" for each in self.submissions.values())
        count = min(self.slot_count - running_count, 3 * self.slot_count - len(self.submissions))
        version = None if self.version < 0 else self.version
        # Some leases reserve all their tokens at once.
        token_count = 1 if self.last_sample_id % 4 else TOKEN_COUNT
        demand = ["demand", version, max(0, count), self.last_sample_id, token_count]
        demand, now = [*demand, self.list_reservations()], time.monotonic()
        if demand != self.last_demand or now - self.demand_sent_at > 2.0:
            self.last_demand, self.demand_sent_at = demand, now
            await self.socket.send_bytes(encode(demand))
            if now - self.received_at > 1.0:
                await self.socket.send_bytes(encode(["ping"]))

    async def run_timers(self):
        timeout_s = self.silence_timeout_s
        reconnect_at = time.monotonic() + random.uniform(2, 12) * timeout_s
        while (now := time.monotonic()) < min(reconnect_at, self.received_at + timeout_s):
            if self.is_reconnect_due:
                return
            if self.acknowledged_submissions and random.random() < 0.005:
                repeated = random.choice(self.acknowledged_submissions)
                self.submissions[repeated.fields["sample_id"]] = repeated
                await self.send_commit(repeated)
            for submission in list(self.submissions.values()):
                if submission.stage == "generating":
                    if now >= submission.due_at and submission.is_failing:
                        await self.release_failed_lease(submission)
                    elif now >= submission.due_at:
                        if submission.segments is None:
                            self.plan_segments(submission)
                        if not submission.requests:
                            self.finish_generation(submission)
                            await self.send_commit(submission)
                elif submission.stage == "committed":
                    await self.send_reveal_if_due(submission)
                elif now - submission.sent_at > RESEND_TIMEOUT_S:
                    await self.send_commit(submission)
            await self.send_demand()
            await asyncio.sleep(0.15)
