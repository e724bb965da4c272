"""Converts the shipped worker's frames to the events of worker.py. No rollex import.

The state outlives the worker's processes, since a restarted one sends its outbox again.
"""

from collections import defaultdict
from types import SimpleNamespace

from blake3 import blake3
from msgspec.msgpack import decode
from reservations import compute_keys_digest

FRAME_FILE_NAME = "worker-frames.log"


class FrameConverter:
    def __init__(self, directory, name, record_event):
        self.name, self.record_event = name, record_event
        self.path, self.offset = directory / FRAME_FILE_NAME, 0
        self.path.touch()
        self.connections = defaultdict(SimpleNamespace)
        # By (run_id, sample_id): the lease and its time, and the commit.
        self.leases, self.commits = {}, {}
        # The reservations and reveals, whose repeats are no events.
        self.recorded_keys = set()

    def convert_new_frames(self):
        with self.path.open("rb") as frame_file:
            frame_file.seek(self.offset)
            lines = frame_file.read().split(b"\n")[:-1]
        for line in lines:
            self.offset += len(line) + 1
            at_time, connection_id, frame = line.decode().split(" ")
            self.time, self.connection = float(at_time), self.connections[connection_id]
            kind, *fields = decode(bytes.fromhex(frame))
            if convert := getattr(self, f"convert_{kind}", None):
                convert(*fields)

    def record_worker_event(self, kind, **fields):
        run_id = self.connection.run_id
        self.record_event(kind, run_id=run_id, name=self.name, time=self.time, **fields)

    def is_new(self, *parts):
        key = repr([self.connection.run_id, *parts])
        is_new = key not in self.recorded_keys
        self.recorded_keys.add(key)
        return is_new

    def measure_unanswered_s(self):
        return max(self.connection.max_unanswered_s, self.time - self.connection.answered_at)

    def convert_challenge(self, _nonce, document, *_):
        connection = self.connection
        connection.run_id = decode(document[0])["run_id"].hex()
        connection.connected_at = connection.answered_at = self.time
        connection.max_unanswered_s = 0.0

    def convert_hello(self, public_key, *_):
        self.record_event("worker", name=self.name, public_key=public_key.hex())

    def convert_welcome(self, worker_id, account, *_):
        identity = self.connection.identity = {"worker_id": worker_id, "account": account}
        self.record_worker_event("welcome", invoked_at=self.connection.connected_at, **identity)

    def convert_announcement(self, document, *_):
        manifest = decode(document[0])
        self.record_worker_event(
            "announcement",
            manifest_run_id=manifest["run_id"].hex(),
            version=manifest["version"],
            weights_hash=manifest["weights_hash"].hex(),
            connected_at=self.connection.connected_at,
        )

    def convert_demand(self, _version, _count, _last_id, _token_count=0, reservations=(), *_):
        for sample_id, segments in reservations:
            if self.is_new("reservation", sample_id, segments):
                fields = {"sample_id": sample_id, "segments": segments, "is_contradiction": False}
                self.record_worker_event("reservation", **fields)

    def convert_grant(self, leases, _cancelled_ids, _wait_reason, _version=None, reserved=(), *_):
        connection = self.connection
        connection.max_unanswered_s, connection.answered_at = self.measure_unanswered_s(), self.time
        if reserved:
            rows = [[key, count, compute_keys_digest(keys)] for key, _, count, keys in reserved]
            self.record_worker_event("reserved", rows=rows)
        for lease in leases:
            self.leases.setdefault((connection.run_id, lease[0]), (lease, self.time))
        if leases:
            rows = [[*lease[:5], lease[7], compute_keys_digest(lease[8])] for lease in leases]
            self.record_worker_event("grant", leases=rows)

    def convert_commit(self, sample_id, task_id, seed, version, *_):
        self.commits[self.connection.run_id, sample_id] = task_id, seed, version

    def convert_reveal(self, sample_id, _salt, payload, *_):
        digest, key = blake3(payload).hexdigest(8), (self.connection.run_id, sample_id)
        if not self.is_new("reveal", sample_id, digest):
            return
        (lease, leased_at), (task_id, seed, version) = self.leases[key], self.commits[key]
        _, claim, _, tokens, _, segments, *observations = decode(payload)
        answer = blake3(f"problem {lease[2]}".encode()).digest()
        self.record_worker_event(
            "reveal",
            **self.connection.identity,
            sample_id=sample_id,
            task_id=task_id,
            seed=seed,
            problem_index=lease[2],
            segments=segments or [[version, len(tokens) // 4]],
            digest=digest,
            content_digest=blake3(tokens).hexdigest(8),
            observations=[[start, list(ids[::4])] for each in observations for start, ids in each],
            reward=float(tokens.endswith(answer)),
            claim=claim,
            forgery_kind=None,
            leased_at=leased_at,
            is_held=True,
            is_shipped=True,
        )

    def convert_acknowledged(self, sample_id, *_):
        """The event has the current time, since only from now on do the reads include it."""
        run_id = self.connection.run_id
        self.record_event("acknowledged", run_id=run_id, name=self.name, sample_id=sample_id)

    def convert_refusal(self, reason, detail, sample_id=None, *_):
        if hasattr(self.connection, "run_id"):
            self.record_worker_event(
                "refusal",
                reason=reason,
                detail=detail,
                sample_id=sample_id,
                invoked_at=self.connection.connected_at,
                max_unanswered_s=self.measure_unanswered_s(),
            )
