"""What the simulated roles use to reach the replicas and the stores."""

import contextlib
import functools
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import msgspec

from rollex.ledger.client.origins import CallSequencer
from rollex.ledger.client.replica_protocol import DONE, NOT_READY
from rollex.ledger.replica.calls import Call, count_reveals
from rollex.protocol.blobs import REQUIRED_COPY_COUNT, Receipt, Upload
from rollex.protocol.commands import Command, Intake, TakeChecks
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import GetPosition, LedgerPosition, Query
from tests.simulation.world import CLIENT, NODE_INDEXES, Mailbox, Process

if TYPE_CHECKING:
    from tests.simulation.cluster import Cluster
    from tests.simulation.replica import SimulatedReplica

_REPLY_TIMEOUT = 200
_BLOB_BYTES = 1000
_MAX_COPY_DELAY = 6000


@functools.cache
def _get_decoder(result_type: Any) -> msgspec.msgpack.Decoder:
    return msgspec.msgpack.Decoder(result_type)


class _Responder:
    """Shows each answer to the oracle before the network can lose it."""

    def __init__(
        self, cluster: "Cluster", replica: "SimulatedReplica", body: bytes | None, mailbox: Mailbox
    ) -> None:
        self._cluster = cluster
        self._replica = replica
        self._command_body = body
        self._mailbox = mailbox
        self._commit_index_at_arrival = len(cluster.oracle.committed_entries)

    def reply(self, *parts: bytes) -> None:
        if parts[0] == DONE:
            self._check_result(parts[1])
        self._cluster.world.send(self._replica.node_index, CLIENT, self._mailbox.post, parts)

    def refuse(self, error: RefusedError) -> None:
        self._check_result(error.reason)
        self._cluster.world.send(self._replica.node_index, CLIENT, self._mailbox.post, error)

    def _check_result(self, result: bytes | str) -> None:
        oracle = self._cluster.oracle
        if self._command_body is None:
            oracle.check_read(self._replica, self._commit_index_at_arrival)
        else:
            oracle.check_result(self._replica, self._command_body, result)


class LedgerClient:
    def __init__(self, cluster: "Cluster") -> None:
        self._cluster = cluster
        self._world = cluster.world
        self._node_index = self._world.random.choice(NODE_INDEXES)
        self._sequencer = self._create_sequencer()

    def call(
        self, message: Command[Any] | Query[Any], *, wait: int = 0, max_attempt_count: int = 10**9
    ) -> Process:
        """Return the result, or the `RefusedError`, or None once the attempts are used up."""
        if isinstance(message, Query):
            body = msgspec.msgpack.encode(message)
            result = yield from self._send_until_reply(message, body, wait, max_attempt_count)
            self._sequencer.observe_query_result(result)
            return result
        # A rare command would otherwise get this fault in hardly any seed.
        is_first = not self._world.counters[f"another run's {type(message).__name__}"]
        if self._draw_late_fault(message, 4 if is_first else 0.5):
            self._send_from_another_run(message)
        while True:
            sequencer = self._sequencer
            if sequencer.needs_position(message) and not (
                yield from self.call(GetPosition(), max_attempt_count=max_attempt_count)
            ):
                return None
            with self._open_call(sequencer, message) as body:
                if self._draw_late_fault(message, 1):
                    self._send_late_copy(message, body)
                result = yield from self._send_until_reply(message, body, wait, max_attempt_count)
            if not (
                isinstance(result, RefusedError) and sequencer.prepare_new_call(message, result)
            ):
                return result

    def abandon_call(self, command: Command[Any]) -> Process:
        """Sometimes begin a call that stalls, and then time out or restart as a new process."""
        if not self._draw_late_fault(command, 1):
            return
        if self._sequencer.needs_position(command):
            yield from self.call(GetPosition())
        with self._open_call(self._sequencer, command) as body:
            self._send_late_copy(command, body)
        if self._world.draw_chance(0.5):
            self._sequencer = self._create_sequencer()

    def put_blobs(self, digests: list[bytes], *, is_bulk: bool = False) -> Process:
        receipts: dict[int, Receipt] = {}
        while len(receipts) < REQUIRED_COPY_COUNT:
            receipts.clear()
            mailbox = Mailbox(_REPLY_TIMEOUT)
            for node_index in NODE_INDEXES:
                arguments = (digests, is_bulk, mailbox)
                self._cluster.send_to_store(CLIENT, node_index, "handle_put", *arguments)
            while len(receipts) < REQUIRED_COPY_COUNT and (receipt := (yield mailbox)) is not None:
                receipts[receipt.node_index] = receipt
            # Like a gateway with a bug: the ledger has to refuse this.
            if receipts and not self._world.is_healed and self._world.draw_chance(0.03):
                receipts = dict(list(receipts.items())[:1])
                break
        return Upload([(digest, _BLOB_BYTES) for digest in digests], list(receipts.values()))

    def _create_sequencer(self) -> CallSequencer:
        return CallSequencer(self._world.random.getrandbits(62))

    def _draw_late_fault(self, command: Command[Any], factor: float) -> bool:
        world = self._world
        if not isinstance(command, Intake | TakeChecks):
            factor *= 4
        return not world.is_healed and world.draw_chance(factor * world.late_copy_rate)

    @contextlib.contextmanager
    def _open_call(
        self, sequencer: CallSequencer, command: Command[Any], *, is_of_another_run: bool = False
    ) -> Iterator[bytes]:
        calls = self._cluster.oracle.calls
        with sequencer.open_call(command) as envelope:
            calls.begin_call(envelope.origin, is_of_another_run=is_of_another_run)
            yield msgspec.msgpack.encode(envelope)
            calls.end_call(envelope.origin)

    def _send_from_another_run(self, command: Command[Any]) -> None:
        """Act as a process that has outlived a restore, and has since read the new position."""
        sequencer = self._create_sequencer()
        sequencer.observe_query_result(LedgerPosition(b"lost run", 0))
        sequencer.observe_query_result(self._cluster.oracle.reference.query(GetPosition()))
        with self._open_call(sequencer, command, is_of_another_run=True) as body:
            self._send_late_copy(command, body)

    def _send_late_copy(self, command: Command[Any], body: bytes) -> None:
        """Deliver `body` to whichever node leads by then. Nobody waits for the reply."""
        delay = int(self._world.random.random() ** 2 * _MAX_COPY_DELAY)
        self._world.schedule(
            delay, lambda: self._deliver_call(self._guess_leader(), command, body, 0, Mailbox(0))
        )

    def _send_until_reply(
        self, message: Command[Any] | Query[Any], body: bytes, wait: int, max_attempt_count: int
    ) -> Process:
        world = self._world
        for _ in range(max_attempt_count):
            mailbox = Mailbox(_REPLY_TIMEOUT + wait)
            arguments = (self._node_index, message, body, wait, mailbox)
            world.send(CLIENT, self._node_index, self._deliver_call, *arguments)
            reply = yield mailbox
            if isinstance(reply, RefusedError):
                return reply
            if reply is not None and reply[0] == DONE:
                return _get_decoder(message.result_type).decode(reply[1])
            if reply is None or reply[0] != NOT_READY:
                self._node_index = self._guess_leader()
                yield world.draw_duration(_REPLY_TIMEOUT)
        return None

    def _guess_leader(self) -> int:
        """Return a node that regards itself as the leader, as `LedgerClient`'s search does."""
        indexes = [r.node_index for r in self._cluster.replicas if r.is_alive and r.node.leader]
        return self._world.random.choice(indexes or NODE_INDEXES)

    def _deliver_call(
        self, node_index: int, message: Any, body: bytes, wait: int, mailbox: Mailbox
    ) -> None:
        replica = self._cluster.replicas[node_index]
        is_command = isinstance(message, Command)
        responder = _Responder(self._cluster, replica, body if is_command else None, mailbox)
        wait_ms = wait * self._world.ms_per_tick
        call = Call(responder, not is_command, body, wait_ms, True, count_reveals(message))
        replica.run_event(replica.core.handle_call, call)
