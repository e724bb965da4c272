"""Recovery of a node whose disk may be older than what the node has confirmed to others.

Every vote that the node gave is in a term that some peer has reached, and every entry that it
helped to commit is in the newest log among its peers and itself. So it may vote again once it has
heard from all peers, has adopted their highest term as already voted in, and has a log at least as
new as any of theirs was. It takes that log from a leader if there is one, or else fetches it.

That holds only if at most one disk has lost data. So it waits while fewer than two of those nodes
have a disk without a known loss, unless the newest log is a restored one. Three empty logs are a
new cluster, unless a marker or a witness shows an earlier log. Each node records that before any
votes, so that a slow one never counts as lost.

A rebooted node's old disk has no known loss. So unless both peers are voters, the log must also
reach what the witnesses have seen committed, and the node waits for one if it has ever had one.

It then waits for its blob store, unless a peer reports that nothing commits without it. Its own
commit index is no evidence of that: it also stops while this node is slow or cut off.
"""

from collections.abc import Collection

from rollex.consensus.log import GENERATION_SIZE, Position
from rollex.consensus.messages import Append, Fetch, FetchReply, Probe, ProbeReply
from rollex.consensus.state import State
from rollex.consensus.witnesses import WitnessReport, WitnessReports

# The time, in election timeouts, that a quorum of peers gets to elect a leader on its own.
ELECTION_WAIT_TIMEOUTS = 3
# A peer is unreachable after this many election timeouts without a message.
UNREACHABLE_PEER_TIMEOUTS = 3
# An operator's permission that has not applied within this time is withdrawn.
PERMISSION_TIMEOUT_MS = 10_000


def answer_probe(state: State, probe: Probe, commit_age_ms: int) -> None:
    state.send(probe.sender, _build_probe_reply(state, probe.incarnation, commit_age_ms))


def _build_probe_reply(state: State, incarnation: int, commit_age_ms: int) -> ProbeReply:
    return ProbeReply(
        state.node_index,
        state.term,
        incarnation,
        state.log.last_position,
        state.is_voter,
        commit_age_ms,
        state.log.list_term_gaps(),
        not state.is_disk_intact,
        state.log.ledger_id,
        state.known_commit_index > 0,
        state.has_witness,
        state.has_run_before,
        state.has_independent_witness,
        state.witnessed_time_ms,
    )


def answer_fetch(state: State, fetch: Fetch) -> None:
    # A log below the target may lack committed entries, and must not overwrite the requester's.
    if state.log.last_position < fetch.target:
        return
    index = state.log.find_possible_match(fetch.hint)
    part = (
        state.build_append(index, state.config.max_append_bytes)
        if index >= state.log.base_index
        else state.build_chunk(fetch.snapshot_index, fetch.chunk_count)
    )
    state.send(fetch.sender, FetchReply(state.node_index, state.term, fetch.incarnation, part))


class Recovery:
    def __init__(self, state: State) -> None:
        # The position that the log must reach. It is None until the peers have answered.
        self.target: Position | None = None
        # Set by the host when the node's blob store holds what the committed log refers to.
        self.is_store_current = False
        # Set while the nodes that have answered may all lack a committed entry.
        self.lacks_intact_quorum = False
        # Set while a witness has seen an entry that all of those nodes lack.
        self.is_rolled_back = False
        # Set while their logs are all empty, although the cluster has had a log.
        self.are_all_logs_lost = False
        # Set while they have committed entries of two ledgers.
        self.has_two_ledgers = False
        self._state = state
        self._has_lost_data = {state.node_index: state.has_lost_log_or_blobs}
        self._peer_positions: dict[int, Position] = {}
        self._peer_replies: dict[int, ProbeReply] = {}
        self._heard_at_ms: dict[int, int] = {}
        self._witnesses = WitnessReports(state)
        self._is_witness_optional = False
        self._may_start_empty_until_ms = self._may_trust_until_ms = -1
        # Set once the permission of `trust_disk` has given a target.
        self._is_disk_trusted = False
        self._required_peer_indexes: set[int] = set()
        # The peers that have sent nothing since the last call of `trust_disk`.
        self._optional_peer_indexes: set[int] = set()
        self._next_probe_at_ms = 0
        self._last_fetch: Fetch | None = None
        self._voter_indexes: set[int] = set()
        # Until then, the other nodes may still be electing a leader without this one.
        self._election_deadline_ms = 0
        self._is_vote_needed = False

    @property
    def silent_peer_indexes(self) -> list[int]:
        return [i for i in self._state.config.peer_indexes if i not in self._peer_positions]

    @property
    def lost_node_indexes(self) -> list[int]:
        return sorted(index for index, is_lost in self._has_lost_data.items() if is_lost)

    @property
    def is_log_current(self) -> bool:
        log = self._state.log
        if self.target is None or log.last_position < self.target:
            return False
        return not self._is_behind_witness(log.ledger_id, log.last_position)

    @property
    def is_awaiting_witness(self) -> bool:
        """Whether the log is current by the peers' replies, and no witness has confirmed that."""
        return self.is_log_current and self._needs_witness_report()

    @property
    def may_be_rolled_back(self) -> bool:
        """Whether the witnesses have yet to confirm the logs of the nodes that have answered."""
        return not self._peer_positions or self.is_rolled_back or self._needs_witness_report()

    def _needs_witness_report(self) -> bool:
        state, position = self._state, self._state.log.last_position
        if self._has_voting_quorum:
            return False
        if state.now_ms < state.config.witness_wait_ms:
            return True
        nodes: list[State | ProbeReply] = [state, *self._peer_replies.values()]
        has_witness = any(node.has_witness for node in nodes)
        has_entries = position.log_index > 0 and not position.is_restored_snapshot
        is_required = has_witness and has_entries and not self._is_witness_optional
        needs_independent = any(node.has_independent_witness for node in nodes)
        replies = (r for r in self._peer_replies.values() if r.ledger_id == state.log.ledger_id)
        witnessed_time_ms = max([state.witnessed_time_ms, *(r.witnessed_time_ms for r in replies)])
        return is_required and not self._witnesses.are_sufficient(
            state.log, witnessed_time_ms, needs_independent=needs_independent
        )

    @property
    def _has_voting_quorum(self) -> bool:
        return len(self._voter_indexes) >= self._state.config.quorum_size

    @property
    def is_complete(self) -> bool:
        """The store delays completion only while the other nodes commit without this one."""
        if not self.is_log_current or self.is_awaiting_witness:
            return False
        return self.is_store_current or self._is_disk_trusted or self._is_vote_needed

    def trust_disk(self, node_indexes: Collection[int] = ()) -> None:
        """Settle for the replies of a quorum that includes `node_indexes`.

        That is safe unless one of its disks is old. A node that waits only for a witness goes on.
        """
        state, peer_indexes = self._state, set(self._state.config.peer_indexes)
        self._is_witness_optional |= self.is_awaiting_witness
        self._may_trust_until_ms = state.now_ms + PERMISSION_TIMEOUT_MS
        self._is_disk_trusted = self.target is not None
        self._required_peer_indexes = peer_indexes.intersection(node_indexes)
        self._optional_peer_indexes = peer_indexes - self._required_peer_indexes
        self._update_target()

    def start_empty(self) -> None:
        """Let three empty logs be a new cluster, although there has been an earlier log."""
        self._may_start_empty_until_ms = self._state.now_ms + PERMISSION_TIMEOUT_MS
        self._update_target()

    def handle_witness_report(self, report: WitnessReport) -> None:
        self._witnesses.add_report(report)
        self._state.has_run_before |= bool(report.points)

    def observe_peer(self, peer_index: int) -> None:
        self._heard_at_ms[peer_index] = self._state.now_ms
        self._optional_peer_indexes.discard(peer_index)

    def observe_leader(self, leader_index: int) -> None:
        """Call after each message from a leader."""
        self.observe_peer(leader_index)
        timeout_at_ms = self._state.now_ms + self._state.config.election_timeout_ms
        self._election_deadline_ms = min(self._election_deadline_ms, timeout_at_ms)
        if not self.is_log_current:
            self._next_probe_at_ms = timeout_at_ms

    def send_probes(self) -> None:
        """Probe periodically, except while a leader or a fetch brings the log to the target."""
        state = self._state
        if state.now_ms >= self._next_probe_at_ms:
            self._next_probe_at_ms = state.now_ms + state.config.retry_interval_ms
            self._last_fetch = None
            probe = Probe(state.node_index, state.term, state.incarnation, self.lacks_intact_quorum)
            for peer_index in state.config.peer_indexes:
                state.send(peer_index, probe)

    def handle_probe_reply(self, reply: ProbeReply, *, may_fetch: bool) -> None:
        state = self._state
        if reply.is_voter and reply.sender not in self._voter_indexes:
            self._voter_indexes.add(reply.sender)
            if self._has_voting_quorum:
                wait_ms = ELECTION_WAIT_TIMEOUTS * state.config.election_timeout_ms
                self._election_deadline_ms = state.now_ms + wait_ms
        if may_fetch and not self.is_log_current:
            self._record_position(reply)
            self._update_target()
            self._send_fetch(state.log.last_position)
        is_stalled = (
            reply.commit_age_ms >= state.config.election_timeout_ms
            and state.now_ms >= self._election_deadline_ms
        )
        if self.is_log_current and (is_stalled or not reply.is_voter):
            self._is_vote_needed = True

    def handle_fetch_reply(self, reply: FetchReply) -> None:
        state, part = self._state, reply.part
        if self.is_log_current:
            return
        if not isinstance(part, Append):
            state.accept_chunk(part)
        elif state.find_contradicted_index(part) is not None:
            # The source's log may predate entries that this node has since had from a leader.
            return
        elif (match_index := state.accept_append(part)) is None:
            self._send_fetch(state.find_conflict_hint(part.previous))
            return
        else:
            state.commit_index = max(state.commit_index, min(part.commit_index, match_index))
        self._send_fetch(state.log.last_position)

    def _record_position(self, reply: ProbeReply) -> None:
        state, position = self._state, reply.last_position
        if state.has_other_committed_gap(reply.term_gaps):
            position = min(position, state.log.last_position)
        self._peer_positions[reply.sender] = position
        self._peer_replies[reply.sender] = reply
        self._has_lost_data[reply.sender] = reply.has_lost_data
        source_index = self._select_source()
        is_optional = self._may_trust_disk() and source_index in self._optional_peer_indexes
        if is_optional and not self._is_reachable(source_index):
            del self._peer_positions[source_index], self._has_lost_data[source_index]
            del self._peer_replies[source_index]

    def _may_trust_disk(self) -> bool:
        return self._is_disk_trusted or self._state.now_ms <= self._may_trust_until_ms

    def _is_behind_witness(self, ledger_id: int, position: Position) -> bool:
        return not self._has_voting_quorum and self._witnesses.has_point_after(ledger_id, position)

    def _select_source(self) -> int:
        """Return the peer with the newest log, and of two equal ones a reachable one."""
        positions = self._peer_positions
        return max(positions, key=lambda index: (positions[index], self._is_reachable(index)))

    def _is_reachable(self, peer_index: int) -> bool:
        timeout_ms = UNREACHABLE_PEER_TIMEOUTS * self._state.config.election_timeout_ms
        return self._state.now_ms - self._heard_at_ms[peer_index] < timeout_ms

    def _send_fetch(self, hint: Position) -> None:
        state = self._state
        if self.target is None or self.is_log_current:
            return
        progress = state.get_snapshot_progress()
        fetch = Fetch(state.node_index, state.term, state.incarnation, self.target, hint, *progress)
        # Without this check, each duplicate reply would start another chain of fetches.
        if fetch != self._last_fetch:
            self._last_fetch = fetch
            self._next_probe_at_ms = state.now_ms + state.config.retry_interval_ms
            state.send(self._select_source(), fetch)

    def _update_target(self) -> None:
        state, positions = self._state, self._peer_positions
        if self.is_log_current or not positions:
            return
        source_index = max(positions, key=positions.__getitem__)
        newest, ledger_id = state.log.last_position, state.log.ledger_id
        if positions[source_index] > newest:
            newest, ledger_id = positions[source_index], self._peer_replies[source_index].ledger_id
        self.is_rolled_back = self._is_behind_witness(ledger_id, newest)
        self.lacks_intact_quorum = self.are_all_logs_lost = self.has_two_ledgers = False
        self.target = None
        has_trusted_quorum = (
            self._may_trust_disk()
            and len(positions) + 1 >= state.config.quorum_size
            and self._required_peer_indexes <= positions.keys()
        )
        if self.silent_peer_indexes and not has_trusted_quorum:
            return
        intact_count = len(positions) + 1 - len(self.lost_node_indexes)
        # Three damaged disks are no new cluster, and usually still have their terms.
        is_unused = state.term == 0 or intact_count > 0 or self._may_start_empty()
        if newest.log_index == 0 and is_unused:
            is_ready = self._join_new_cluster(intact_count)
        else:
            self.lacks_intact_quorum = self.is_rolled_back or not (
                intact_count >= state.config.quorum_size or newest.is_restored_snapshot
            )
            self.has_two_ledgers = self._has_conflicting_ledger(newest)
            is_ready = not (self.lacks_intact_quorum or self.has_two_ledgers)
        self._is_disk_trusted = has_trusted_quorum and is_ready
        if is_ready:
            self.target = max(positions.values())
        else:
            # It must not apply to a disk that the operator puts in afterwards.
            self._may_trust_until_ms = -1

    def _may_start_empty(self) -> bool:
        return self._state.now_ms <= self._may_start_empty_until_ms

    def _join_new_cluster(self, intact_count: int) -> bool:
        """Join if that is safe, and return whether every node has."""
        state = self._state
        if self.silent_peer_indexes or state.now_ms < state.config.witness_wait_ms:
            return False
        replies = self._peer_replies.values()
        has_run_before = state.has_run_before or any(reply.has_run_before for reply in replies)
        # A marker may be from before the first entry, which an intact empty log then shows.
        has_had_log = self._witnesses.has_commit_points or (has_run_before and not intact_count)
        if has_had_log and not self._may_start_empty():
            self.are_all_logs_lost = True
            return False
        state.join_new_cluster()
        self._has_lost_data[state.node_index] = False
        return not self.lost_node_indexes

    def _has_conflicting_ledger(self, newest: Position) -> bool:
        state = self._state
        own = _build_probe_reply(state, state.incarnation, 0)
        logs = [reply for reply in (own, *self._peer_replies.values()) if reply.has_commits]
        if len({log.ledger_id for log in logs}) < 2 or newest.is_restored_snapshot:
            return False
        if all(log.last_position.term < GENERATION_SIZE for log in logs):
            # Raft would take their equal positions for equal entries.
            return True
        # A restored log replaces one without a term gap, whose disk holds none of its entries.
        replaced_indexes = {
            log.sender
            for log in logs
            if not log.term_gaps and log.last_position.term < GENERATION_SIZE <= newest.term
        }
        lost_indexes = replaced_indexes.union(self.lost_node_indexes)
        return len(self._has_lost_data) - len(lost_indexes) < state.config.quorum_size
