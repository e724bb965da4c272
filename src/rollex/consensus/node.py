"""A Raft node: roles and elections, and the interface to the host that performs its I/O.

The host reports time, messages and completed writes. After each batch of those it sends
`take_messages()`, starts `take_write()` and applies the log up to `state.commit_index`.
"""

from dataclasses import dataclass, field
from random import Random

from rollex.consensus.config import Config
from rollex.consensus.durability import DurableState, Write
from rollex.consensus.follower import Follower
from rollex.consensus.leader import Leader
from rollex.consensus.log import MIN_SKIPPED_TERMS
from rollex.consensus.messages import (
    Append,
    AppendReply,
    Fetch,
    FetchReply,
    Message,
    Probe,
    ProbeReply,
    SnapshotChunk,
    TransferLeadership,
    VoteReply,
    VoteRequest,
)
from rollex.consensus.recovery import Recovery, answer_fetch, answer_probe
from rollex.consensus.state import State
from rollex.consensus.witnesses import WitnessReport


@dataclass
class Campaign:
    is_pre_vote: bool
    voter_indexes: set[int] = field(default_factory=set)


class Node:
    """At most one of `leader`, `follower` and `campaign` is set.

    While `recovery` is set, the node may follow a leader but neither votes nor campaigns.
    """

    def __init__(self, config: Config, durable: DurableState, random: Random, now_ms: int) -> None:
        self.state = State(config, durable, incarnation=random.getrandbits(63))
        self.recovery = None if durable.is_current else Recovery(self.state)
        self.leader: Leader | None = None
        self.follower: Follower | None = None
        self.campaign: Campaign | None = None
        # Set by the host while its state machine is far behind the log, so that it would be slow
        # to answer as a leader.
        self.is_behind = False
        self._random = random
        self._host_time_ms = now_ms
        self._observed_commit_index = self.state.commit_index
        self._committed_at_ms = 0
        self._campaign_at_ms = 0
        self._peer_lacks_quorum_until_ms = 0
        self._schedule_early_campaign()

    @property
    def leader_index(self) -> int | None:
        if self.leader is not None:
            return self.state.node_index
        return None if self.follower is None else self.follower.leader_index

    @property
    def lacks_intact_quorum(self) -> bool:
        """Whether this node or a peer cannot recover, because two disks have lost data."""
        if self.recovery is not None and self.recovery.lacks_intact_quorum:
            return True
        return self.leader_index is None and self.state.now_ms < self._peer_lacks_quorum_until_ms

    def advance_time(self, now_ms: int) -> None:
        """Run the timers. `now_ms` is monotonic, with any origin."""
        state = self.state
        state.now_ms += max(0, min(now_ms - self._host_time_ms, state.config.max_tick_ms))
        self._host_time_ms = now_ms
        if state.commit_index > self._observed_commit_index:
            self._observed_commit_index, self._committed_at_ms = state.commit_index, state.now_ms
        if self.leader is not None:
            self.leader.expire_transfer()
            if not self.leader.has_quorum:
                self._clear_role()
        elif self.recovery is not None:
            if not self._has_live_leader():
                self.follower = None
            self.recovery.send_probes()
            self._finish_recovery(self.recovery)
        elif state.now_ms >= self._campaign_at_ms and state.durable_term == state.term:
            self._start_campaign(is_pre_vote=True)

    def report_disconnect(self, peer_index: int) -> None:
        """Hint that a peer may have crashed. If it has not, the pre-vote fails and is harmless."""
        if self.follower is not None and self.follower.leader_index == peer_index:
            self.follower = None
            self._schedule_early_campaign()

    def report_partial_message(self, peer_index: int) -> None:
        """Hint that a large message is arriving from a peer, whose heartbeats wait behind it.

        A voter heeds it only during a snapshot, and so still replaces a leader with a slow link.
        """
        follower, recovery = self.follower, self.recovery
        if recovery is not None:
            recovery.observe_peer(peer_index)
        elif self.state.get_snapshot_progress() == (0, 0):
            return
        if follower is not None and follower.leader_index == peer_index:
            follower.observe_leader()
            self._schedule_campaign()
            if recovery is not None:
                recovery.observe_leader(peer_index)

    def record_replacement_counts(self, counts: tuple[int, ...]) -> None:
        """A change restarts a recovery, since a replaced peer's replies no longer count."""
        if counts != self.state.replacement_counts:
            self.state.set_replacement_counts(counts)
            if self.recovery is not None:
                self.recovery, self.follower = Recovery(self.state), None

    def receive_witness_report(self, report: WitnessReport) -> None:
        state, point = self.state, report.saved_point
        state.record_witness(is_independent=report.is_independent)
        if point and point.ledger_id == state.log.ledger_id and report.is_independent:
            # The next write records it.
            state.witnessed_time_ms = max(state.witnessed_time_ms, point.time_ms)
        if self.recovery is not None:
            self.recovery.handle_witness_report(report)

    def receive(self, message: Message) -> None:
        state = self.state
        if isinstance(message, Probe):
            if message.lacks_intact_quorum:
                self._peer_lacks_quorum_until_ms = state.now_ms + state.config.election_timeout_ms
            # The reply may let a new node vote, after which the one that it replaces must not.
            if state.durable_replacement_counts == state.replacement_counts:
                answer_probe(state, message, commit_age_ms=state.now_ms - self._committed_at_ms)
        elif isinstance(message, Fetch):
            answer_fetch(state, message)
        elif isinstance(message, ProbeReply | FetchReply):
            self._handle_recovery_reply(message)
        elif isinstance(message, Append | SnapshotChunk):
            self._handle_replication(message)
        elif self.recovery is not None:
            return
        elif isinstance(message, VoteRequest):
            self._handle_vote_request(message)
        elif message.term > state.term:
            self._enter_term(message.term)
        elif isinstance(message, VoteReply):
            self._handle_vote_reply(message)
        elif message.term < state.term:
            return
        elif isinstance(message, AppendReply) and self.leader is not None:
            self.leader.handle_reply(message)
        elif isinstance(message, TransferLeadership):
            self._start_campaign(is_pre_vote=False, is_transfer=True)

    def take_messages(self) -> list[tuple[int, Message]]:
        """Return (peer index, message) pairs. They may be sent before the next write is done."""
        if self.leader is not None:
            self.leader.send_messages()
        elif self.follower is not None:
            self.follower.send_reply()
        messages, self.state.outbox = self.state.outbox, []
        return messages

    def take_write(self) -> Write | None:
        """Return all that is unwritten, unless the previous write is still unconfirmed."""
        return self.state.take_write()

    def confirm_write(self) -> None:
        self.state.confirm_write()
        if self.leader is not None:
            self.leader.advance_commit_index()

    def _handle_recovery_reply(self, reply: ProbeReply | FetchReply) -> None:
        state, recovery = self.state, self.recovery
        if recovery is None or reply.incarnation != state.incarnation:
            return
        if reply.term > state.term:
            self._enter_term(reply.term)
        recovery.observe_peer(reply.sender)
        # A fetch would invalidate what `follower` has reported to its leader.
        may_fetch = self.follower is None
        if isinstance(reply, ProbeReply):
            recovery.handle_probe_reply(reply, may_fetch=may_fetch)
        elif may_fetch:
            recovery.handle_fetch_reply(reply)

    def _finish_recovery(self, recovery: Recovery) -> None:
        state = self.state
        if recovery.is_complete:
            if recovery.silent_peer_indexes:
                # The count is random, so that two recoveries from one disk share no term.
                skipped_count = MIN_SKIPPED_TERMS + self._random.randrange(MIN_SKIPPED_TERMS)
                self._enter_term(state.term + skipped_count)
            # The node may have voted in this term. A vote for itself rules out a second one.
            state.set_term(state.term, voted_for=state.node_index)
            state.become_voter()
            self.recovery = None
            if self.follower is None:
                self._schedule_early_campaign()

    def _handle_replication(self, message: Append | SnapshotChunk) -> None:
        state = self.state
        if self.recovery is not None and self.recovery.target is None:
            return
        if message.term < state.term:
            # Deposes the sender, which may have no other way to learn of the term.
            denial = VoteReply(state.node_index, state.term, 0, message.term, False, False)
            state.send(message.sender, denial)
            return
        if message.term > state.term:
            self._enter_term(message.term)
        if self.follower is None:
            self.campaign, self.follower = None, Follower(state, message.sender)
        self._schedule_campaign()
        if isinstance(message, Append):
            self.follower.handle_append(message)
        else:
            self.follower.handle_chunk(message)
        if self.recovery is not None:
            self.recovery.observe_leader(message.sender)

    def _handle_vote_request(self, request: VoteRequest) -> None:
        state = self.state
        if self._has_live_leader() and not request.is_transfer:
            return
        if request.term > state.term:
            self._enter_term(request.term)
        can_vote = state.voted_for in (None, request.sender)
        if request.is_pre_vote:
            # Otherwise, while this node cannot write, each timeout would add a term.
            can_vote = state.durable_term == state.term
        is_granted = (
            request.term == state.term
            and request.last_position >= state.log.last_position
            and not state.has_other_committed_gap(request.term_gaps)
            and can_vote
        )
        reply = VoteReply(
            state.node_index,
            state.term,
            request.incarnation,
            request.term,
            request.is_pre_vote,
            is_granted,
            state.write_latency_ms,
        )
        if is_granted and not request.is_pre_vote:
            state.set_term(state.term, voted_for=request.sender)
            self._clear_role()
            self._extend_election(voter_latency_ms=0)
            state.send_when_durable(request.sender, reply)
            return
        state.send(request.sender, reply)
        if is_granted and self.campaign is None:
            # Gives the requester time to win, instead of splitting the vote.
            delay_ms = 2 * state.config.campaign_delay_ms
            self._campaign_at_ms = max(self._campaign_at_ms, state.now_ms + delay_ms)

    def _handle_vote_reply(self, reply: VoteReply) -> None:
        state, campaign = self.state, self.campaign
        if campaign is None or reply.is_pre_vote != campaign.is_pre_vote:
            return
        if (reply.incarnation, reply.request_term) != (state.incarnation, state.term):
            return
        if not reply.is_granted:
            self._schedule_early_campaign()
            return
        campaign.voter_indexes.add(reply.sender)
        if len(campaign.voter_indexes) + 1 < state.config.quorum_size:
            return
        if campaign.is_pre_vote:
            self._start_campaign(is_pre_vote=False)
            self._extend_election(reply.write_latency_ms)
        else:
            self.campaign, self.leader = None, Leader(state)

    def _start_campaign(self, *, is_pre_vote: bool, is_transfer: bool = False) -> None:
        state = self.state
        self._clear_role()
        self.campaign = Campaign(is_pre_vote)
        if is_pre_vote:
            self._schedule_early_campaign()
        else:
            state.set_term(state.term + 1, voted_for=state.node_index)
        request = VoteRequest(
            state.node_index,
            state.term,
            state.incarnation,
            state.log.last_position,
            is_pre_vote,
            is_transfer,
            state.log.list_term_gaps(),
        )
        send = state.send if is_pre_vote else state.send_when_durable
        for peer_index in state.config.peer_indexes:
            send(peer_index, request)

    def _has_live_leader(self) -> bool:
        if self.follower is None:
            return self.leader is not None
        return self.state.now_ms - self.follower.heard_at_ms < self.state.config.election_timeout_ms

    def _enter_term(self, term: int) -> None:
        self.state.set_term(term, voted_for=None)
        if self.leader is not None:
            self._schedule_campaign()
        self.leader = self.follower = self.campaign = None

    def _clear_role(self) -> None:
        self.leader = self.follower = self.campaign = None
        self._schedule_campaign()

    def _schedule_campaign(self) -> None:
        timeout_ms = self.state.config.election_timeout_ms
        self._campaign_at_ms = self.state.now_ms + int(timeout_ms * (1 + self._random.random() / 2))

    def _extend_election(self, voter_latency_ms: int) -> None:
        """Otherwise, on slow disks, each campaign would begin before the last one's votes."""
        config, latency_ms = self.state.config, max(self.state.write_latency_ms, voter_latency_ms)
        latency_ms = min(latency_ms, config.max_write_latency_ms)
        self._campaign_at_ms += config.election_write_count * latency_ms

    def _schedule_early_campaign(self) -> None:
        delay_ms = self.state.config.campaign_delay_ms
        min_units = 4.0 if self.is_behind else 0.25
        self._campaign_at_ms = self.state.now_ms + int(
            delay_ms * (min_units + 2 * self._random.random())
        )
