"""A replica without its I/O: the Raft node, the `Exchange` and the requests of clients.

After each batch of inputs the host calls `advance_time`, sends `node.take_messages()`, starts
`take_write()` and calls `apply_entries`, in that order, so that replication and the fsync overlap
with applying.
"""

from random import Random
from typing import Any, cast

import msgspec

from rollex.consensus.config import Config
from rollex.consensus.durability import DurableState, Write
from rollex.consensus.log import Entry, Snapshot
from rollex.consensus.node import Node
from rollex.exchange.machine import Exchange
from rollex.ledger.blob_feed import BlobFeed, FeedRequest, FeedUpdate
from rollex.ledger.replica_protocol import DONE, NOT_LEADER
from rollex.ledger.replica_requests import Call, LeaderRequests
from rollex.protocol.commands import Command, Tick, decode_command
from rollex.protocol.errors import RefusedError

# A backlog is applied in slices of this size, with heartbeats and replies in between.
# Small slices keep replication going while the leader applies (journal/intake-throughput.md).
APPLY_BYTES = 16 * 2**10
# Reads wait for the whole backlog, so they get larger slices.
MAX_APPLY_BYTES = 128 * 2**10
# While it writes, a follower lets its state lag this far, so that its reply is not delayed.
MAX_APPLY_LAG_MS = 50
# A new snapshot restarts a transfer of the previous one, so it waits until the log is this many
# times its usual limit.
MAX_SNAPSHOT_DEFERRAL = 4
# Most of a replica's CPU time at moderate load is per batch, not per command. So after a burst,
# batches begin at most this often (journal/replica-cpu.md).
BATCH_INTERVAL_MS = 5
BATCH_BURST_MS = 100
# A running store polls the feed 20 times a second.
STORE_SILENCE_TIMEOUT_MS = 3000

_TICK = msgspec.msgpack.encode(Tick())


class ReplicaCore:
    def __init__(
        self,
        config: Config,
        durable: DurableState,
        snapshot_chunks: list[bytes],
        random: Random,
        now_ms: int,
    ) -> None:
        self.node = Node(config, durable, random, now_ms)
        self.exchange = Exchange()
        self.applied_index = 0
        if snapshot_chunks:
            self._restore_snapshot(durable.snapshot, snapshot_chunks)
        self._feed = BlobFeed(config.node_index, random.getrandbits(62))
        self._is_repair_check_started = False
        self._store_polled_at_ms = 0
        self._requests: LeaderRequests | None = None
        self._next_tick_at_ms = 0
        self._next_batch_at_ms = 0

    @property
    def batch_delay_ms(self) -> int:
        """If positive, commands are waiting, and `advance_time` is due after this long."""
        if self._requests is None or not self._requests.has_queued_commands:
            return 0
        return self._next_batch_at_ms - self.node.state.now_ms

    @property
    def is_store_current(self) -> bool:
        """Whether the node's store has verified every pinned blob since either process started."""
        return self._is_repair_check_started and self._feed.is_repaired

    @property
    def unrepaired_blob_count(self) -> int:
        """The live blobs, pinned or not, that the node's store has yet to verify or fetch."""
        return self._feed.unrepaired_count

    @property
    def is_store_silent(self) -> bool:
        return self.node.state.now_ms - self._store_polled_at_ms > STORE_SILENCE_TIMEOUT_MS

    def handle_call(self, call: Call) -> None:
        self._follow_leadership()
        if self._requests is None:
            call.responder.reply(NOT_LEADER)
        else:
            self._requests.add_call(call, self.exchange)

    def create_feed_update(self, request: FeedRequest) -> FeedUpdate:
        self._store_polled_at_ms = self.node.state.now_ms
        if request.position is None:
            # The store has just started, so its disk is suspect again.
            self._is_repair_check_started = False
        return self._feed.create_update(request, self.exchange.blobs, self.exchange.time_ms)

    def run_timers(self) -> None:
        """End long polls and follow the store's repair. Call it several times per heartbeat."""
        if self._requests is not None:
            self._requests.release_held_calls(self.exchange)
        recovery = self.node.recovery
        if recovery is not None:
            recovery.is_store_current = self.is_store_current
            if recovery.target is None or self.applied_index < recovery.target.log_index:
                return
        if not self._is_repair_check_started:
            self._feed.start_repair_check()
            self._is_repair_check_started = True

    def advance_time(self, now_ms: int) -> None:
        """Run the node's timers, and propose the commands that are waiting."""
        state = self.node.state
        self.node.advance_time(now_ms)
        self._follow_leadership()
        requests = self._requests
        # A commit needs this node's fsync, so commands lose nothing by waiting for the next one.
        if requests is None or state.is_writing:
            return
        if requests.has_queued_commands and state.now_ms >= self._next_batch_at_ms:
            earliest_ms = max(self._next_batch_at_ms, state.now_ms - BATCH_BURST_MS)
            self._next_batch_at_ms = earliest_ms + BATCH_INTERVAL_MS
            requests.propose_commands()
        if state.now_ms >= self._next_tick_at_ms and requests.leader.can_propose:
            self._next_tick_at_ms = state.now_ms + state.config.heartbeat_interval_ms
            requests.leader.propose(_TICK)

    def take_write(self) -> Write | None:
        state = self.node.state
        # A follower that applies too slowly withholds its fsyncs, so the leader stops sending.
        if self.applied_index >= state.log.base_index:
            backlog_bytes = state.log.count_bytes(self.applied_index, state.commit_index)
            if backlog_bytes > state.config.max_unapplied_bytes:
                return None
        write = self.node.take_write()
        if write is not None and write.snapshot_chunks is not None:
            self._restore_snapshot(write.record.snapshot, write.snapshot_chunks)
        return write

    def apply_entries(self) -> bool:
        """Apply one slice and answer clients. Return whether there is more to do at once.

        Any exception but a refusal propagates, since the state may then differ from the others'.
        """
        self._follow_leadership()
        state, requests = self.node.state, self._requests
        has_more_work = False
        # The state is below `base_index` from the arrival of a snapshot until `take_write`.
        if state.log.base_index <= self.applied_index < state.commit_index:
            lag_ms = state.log.get_entry(state.commit_index).time_ms - self.exchange.time_ms
            if requests is None and state.is_writing and lag_ms < MAX_APPLY_LAG_MS:
                return False
            max_bytes = MAX_APPLY_BYTES if requests and requests.has_reads else APPLY_BYTES
            entries = state.log.get_entries(self.applied_index + 1, max_bytes)
            for entry in entries[: state.commit_index - self.applied_index]:
                self.applied_index += 1
                if entry.command:
                    call = requests.take_proposed_call(self.applied_index) if requests else None
                    self._apply_entry(entry, call)
            has_more_work = self.applied_index < state.commit_index
            if requests is not None:
                has_more_work |= requests.release_held_calls(self.exchange)
        if requests is not None and self.applied_index == state.commit_index:
            requests.answer_reads(self.exchange)
        return has_more_work

    def is_snapshot_due(self, max_log_bytes: int) -> bool:
        log, leader = self.node.state.log, self.node.leader
        if self.applied_index <= log.snapshot.index:
            return False
        if leader is not None and leader.is_sending_snapshot:
            max_log_bytes *= MAX_SNAPSHOT_DEFERRAL
        return log.count_bytes(log.snapshot.index, self.applied_index) >= max_log_bytes

    def describe_snapshot(self) -> Snapshot:
        """Describe the applied state, apart from its chunk count. Requires `is_snapshot_due`."""
        entry = self.node.state.log.get_entry(self.applied_index)
        return Snapshot(self.applied_index, entry.term, entry.time_ms)

    def _apply_entry(self, entry: Entry, call: Call | None) -> None:
        command = cast(Command[Any], call.message) if call else decode_command(entry.command)
        try:
            result = self.exchange.apply(command, entry.time_ms)
        except RefusedError as error:
            if call is not None:
                call.responder.refuse(error)
        else:
            if call is not None:
                call.responder.reply(DONE, msgspec.msgpack.encode(result))

    def _restore_snapshot(self, snapshot: Snapshot, chunks: list[bytes]) -> None:
        self.exchange = Exchange.decode_snapshot(b"".join(chunks))
        self.applied_index = snapshot.index

    def _follow_leadership(self) -> None:
        leader = self.node.leader
        if self._requests is not None and self._requests.leader is not leader:
            self._requests.redirect_calls()
            self._requests = None
        if self._requests is None and leader is not None:
            self._requests = LeaderRequests(leader, self.node.state)
