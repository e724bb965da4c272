"""Checks the consensus and storage invariants after every step of every node.

It keeps the one true committed log and applies it to a reference `Exchange` that never restarts.
"""

from collections.abc import Iterable
from typing import Any

from rollex.consensus.durability import Write
from rollex.consensus.log import Entry, Position
from rollex.consensus.messages import (
    AppendReply,
    FetchReply,
    Message,
    SnapshotChunk,
    TransferLeadership,
    VoteReply,
    VoteRequest,
)
from rollex.consensus.recovery import Recovery
from rollex.exchange.machine import Exchange
from rollex.ledger.replica.applier import Job
from rollex.protocol.commands import Command, ReportVerdicts
from rollex.protocol.envelopes import decode_log_command
from rollex.protocol.queries import GetStatus, ListBans
from tests.simulation.calls import CallChecker
from tests.simulation.disk import SimulatedDisk
from tests.simulation.promises import PromiseChecker
from tests.simulation.replica import SimulatedReplica
from tests.simulation.revocations import RevocationChecker
from tests.simulation.world import NODE_INDEXES, World, require


class _ObservedExchange(Exchange):
    """Shows the promise checker the commands that reach their handlers."""

    def __init__(self, promises: PromiseChecker) -> None:
        super().__init__()
        self.run_count = 0
        self._promises = promises

    def apply(self, command: Command[Any], *arguments: int) -> Any:
        self.run_count += 1
        result = super().apply(command, *arguments)
        self._promises.check_command(command, result)
        if isinstance(command, ReportVerdicts):
            self._promises.check_decisions(self.query(ListBans()), self.query(GetStatus()).voters)
        self._promises.check_bans(self.state.cell.bans)
        return result


class Oracle:
    def __init__(
        self, world: World, disks: list[SimulatedDisk], replicas: list[SimulatedReplica]
    ) -> None:
        self.committed_entries: list[Entry] = []
        self.calls = CallChecker(world)
        self.promises = PromiseChecker(world, self._count_copies)
        self.reference = _ObservedExchange(self.promises)
        self.revocations = RevocationChecker(self.reference)
        # The nodes whose log, and whose blobs, are not yet restored after losing durable data.
        self.node_with_lost_log: int | None = None
        self.node_with_lost_blobs: int | None = None
        # The two nodes that run without their logs, until the operator puts those back.
        self.nodes_with_removed_logs: set[int] = set()
        self._counters = world.counters
        self._disks = disks
        self._replicas = replicas
        self._results: list[bytes | str] = []
        self._commit_term = 0
        self._leaders: dict[int, int] = {}
        self._votes: dict[tuple[int, int], int] = {}
        self._checked_indexes = [0 for _ in NODE_INDEXES]
        self._recoveries: list[Recovery | None] = [None for _ in NODE_INDEXES]
        # When each node's commit index last advanced, on that node's clock.
        self._committed_at_ms = [0 for _ in NODE_INDEXES]
        # The nodes that, since their start, were trusted or had a peer that could not commit.
        self.nodes_exempt_from_repair: set[int] = set()

    def observe_start(self, replica: SimulatedReplica) -> None:
        recovery = self._recoveries[replica.node_index] = replica.node.recovery
        self._checked_indexes[replica.node_index] = replica.node.state.commit_index
        self._committed_at_ms[replica.node_index] = 0
        self.nodes_exempt_from_repair.discard(replica.node_index)
        for peer in self._replicas:
            if peer.is_alive:
                self._record_commit_stall(peer)
        self._counters["start with a current disk" if recovery is None else "recovery begun"] += 1
        if replica.core.jobs.sent_index:
            self._counters["start from a snapshot"] += 1

    def observe_write(self, replica: SimulatedReplica, write: Write) -> None:
        if write.snapshot_chunks is not None:
            self._counters["snapshot installed"] += 1
        if write.is_disk_current and self.node_with_lost_log == replica.node_index:
            self.node_with_lost_log = None

    def observe_message(self, replica: SimulatedReplica, message: Message, peer_index: int) -> None:
        if isinstance(message, AppendReply):
            self._counters["log conflict"] += message.conflict_hint is not None
        elif isinstance(message, VoteReply) and message.is_granted and not message.is_pre_vote:
            candidate = self._votes.setdefault((message.sender, message.term), peer_index)
            require(candidate == peer_index, f"node {message.sender} voted twice in one term")
        elif isinstance(message, VoteRequest) and message.is_transfer:
            self._counters["election by transfer"] += 1
        elif isinstance(message, TransferLeadership):
            cause = "a stalled applier" if "applier" in replica.transfer_reason else "a slow disk"
            self._counters[f"transfer from {cause}"] += 1
        elif isinstance(message, FetchReply):
            is_chunk = isinstance(message.part, SnapshotChunk)
            self._counters["snapshot chunk fetched" if is_chunk else "entries fetched"] += 1

    def observe_node(self, replica: SimulatedReplica) -> None:
        node, state = replica.node, replica.node.state
        if state.commit_index != self._checked_indexes[replica.node_index]:
            self._check_commits(replica)
            self._committed_at_ms[replica.node_index] = state.now_ms
        self._record_commit_stall(replica)
        if node.lacks_intact_quorum and self.nodes_with_removed_logs:
            self._counters["wait after two lost logs"] += 1
        if node.leader is not None and self._leaders.get(state.term) != state.incarnation:
            require(state.term not in self._leaders, f"term {state.term} has two leaders")
            self._leaders[state.term] = state.incarnation
            self._counters["leader elected"] += 1
            require(
                state.term < self._commit_term or self._has_committed_log(replica),
                f"the leader of term {state.term} lacks a committed entry",
            )
        recovery = self._recoveries[replica.node_index]
        if recovery is not None and node.recovery is None:
            self._recoveries[replica.node_index] = None
            self._check_recovery(replica, recovery)

    def observe_state(self, node_index: int, applied_index: int, encoded_state: bytes) -> None:
        # Before the run exists, default settings may encode a float as an equal integer.
        if applied_index == len(self.committed_entries) and self.promises.version >= 0:
            self._counters["state compared"] += 1
            require(
                encoded_state == self.reference.encode_snapshot(),
                f"the state of node {node_index} differs from the reference",
            )

    def compare_final_state(self, replica: SimulatedReplica) -> None:
        """Apply what the replica has not yet heard of to its state, which ends the run."""
        replica.applier.run_job(
            Job(entries=self.committed_entries[replica.applier.applied_index :])
        )
        encoded_state = replica.applier.exchange.encode_snapshot()
        self.observe_state(replica.node_index, len(self.committed_entries), encoded_state)

    def check_result(self, replica: SimulatedReplica, body: bytes, result: bytes | str) -> None:
        index = replica.core.jobs.applied_index
        require(self.committed_entries[index - 1].command == body, "answered for another entry")
        require(self._results[index - 1] == result, f"entry {index} has two different results")

    def check_read(self, replica: SimulatedReplica, required_index: int) -> None:
        read_index = replica.applier.read_indexes.popleft()
        require(read_index >= required_index, "a query read a stale state")

    def check_copies(self, digests: Iterable[bytes]) -> None:
        """A pinned blob has two copies, one of which may be on a disk that was just lost."""
        for digest in digests:
            if digest in self.reference.blobs.pinned:
                require(self._count_copies(digest) >= 2, "a pinned blob has fewer than two copies")

    def _count_copies(self, digest: bytes) -> int:
        return sum(
            digest in disk.image.blobs or node_index == self.node_with_lost_blobs
            for node_index, disk in enumerate(self._disks)
        )

    def _has_committed_log(self, replica: SimulatedReplica) -> bool:
        log, index = replica.node.state.log, len(self.committed_entries)
        return index <= log.base_index or log.has_position(
            Position(self.committed_entries[-1].term, index)
        )

    def _check_electability(self) -> None:
        voters = [r for r in self._replicas if r.is_alive and r.node.recovery is None]
        for candidate in voters:
            if not self._has_committed_log(candidate):
                position = candidate.node.state.log.last_position
                require(
                    sum(position >= voter.node.state.log.last_position for voter in voters) < 2,
                    "a node that lacks a committed entry could win an election",
                )

    def _record_commit_stall(self, replica: SimulatedReplica) -> None:
        state = replica.node.state
        stall_ms = state.now_ms - self._committed_at_ms[replica.node_index]
        if not state.is_voter or stall_ms >= state.config.election_timeout_ms:
            self.nodes_exempt_from_repair.update(state.config.peer_indexes)

    def _check_recovery(self, replica: SimulatedReplica, recovery: Recovery) -> None:
        self._check_electability()
        require(
            replica.node_index not in self.nodes_with_removed_logs,
            f"node {replica.node_index} votes although two nodes have lost their logs",
        )
        if not recovery.is_store_current:
            self._counters["recovery ended without the store"] += 1
            require(
                replica.node_index in self.nodes_exempt_from_repair,
                f"node {replica.node_index} votes before its blob repair although its peers commit",
            )
            return
        self._counters["recovery ended after blob repair"] += 1
        if self.node_with_lost_blobs == replica.node_index:
            self.node_with_lost_blobs = None
            self.check_copies(self.reference.blobs.pinned)

    def _check_commits(self, replica: SimulatedReplica) -> None:
        state, entries = replica.node.state, self.committed_entries
        checked_index = self._checked_indexes[replica.node_index]
        require(state.commit_index > checked_index, "commit_index decreased")
        self._checked_indexes[replica.node_index] = state.commit_index
        if state.commit_index > len(entries):
            position = state.log.get_position(state.commit_index)
            copy_count = sum(position in disk.synced_positions for disk in self._disks)
            require(copy_count >= 2, f"{position} is committed with {copy_count} fsynced copies")
            self._commit_term = max(self._commit_term, state.term)
        for index in range(max(checked_index, state.log.base_index) + 1, state.commit_index + 1):
            entry = state.log.get_entry(index)
            if index <= len(entries):
                require(entries[index - 1] == entry, f"two different entries commit at {index}")
            else:
                self._append_committed_entry(entry)
        if replica.node.leader is not None:
            self._check_electability()

    def _append_committed_entry(self, entry: Entry) -> None:
        require(entry.time_ms >= self.reference.time_ms, "ledger time decreased")
        self.committed_entries.append(entry)
        if not entry.command:
            self._results.append(b"")
            return
        envelope, run_count = decode_log_command(entry.command), self.reference.run_count
        result = self.reference.apply_entry(envelope, entry.time_ms)
        self.revocations.observe_entry()
        if envelope.origin is not None:
            has_run = self.reference.run_count > run_count
            self.calls.check_entry(envelope.command, envelope.origin, result, has_run=has_run)
        if isinstance(result, tuple):
            self._counters[f"refused: {result[0]}"] += 1
        self._results.append(result[0] if isinstance(result, tuple) else result)
