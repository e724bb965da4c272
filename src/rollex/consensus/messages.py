"""Messages between Raft nodes. Any of them may be lost, duplicated, delayed or reordered.

An `incarnation` is a random number that names one run of a node's process. A reply that echoes it
cannot be mistaken for the reply to a request from an earlier run, whose disk may be gone.
"""

from msgspec import Struct

from rollex.consensus.log import Entry, Position, Snapshot, TermGap


class _Message(Struct, frozen=True, tag=True, array_like=True):
    sender: int
    term: int


class VoteRequest(_Message, frozen=True):
    """A pre-vote asks whether the receiver would vote in `term + 1`, and changes no state."""

    incarnation: int
    last_position: Position
    is_pre_vote: bool
    # The leader asked for this election, so a voter need not wait for it to fall silent.
    is_transfer: bool
    term_gaps: tuple[TermGap, ...] = ()


class VoteReply(_Message, frozen=True):
    incarnation: int
    request_term: int
    is_pre_vote: bool
    is_granted: bool
    # The sender's `State.write_latency_ms`, by which a vote that follows this pre-vote is delayed.
    write_latency_ms: int = 0


class Append(_Message, frozen=True):
    """Entries that follow `previous`. Without entries it is a heartbeat."""

    previous: Position
    entries: list[Entry]
    commit_index: int
    read_round: int


class SnapshotChunk(_Message, frozen=True):
    """The core leaves `data` empty, and its host reads it from the snapshot file."""

    snapshot: Snapshot
    chunk_index: int
    data: bytes = b""


class AppendReply(_Message, frozen=True):
    """A follower's state. It answers every `Append` and `SnapshotChunk` since the previous one."""

    incarnation: int
    # False while the sender recovers: nothing in the reply then counts toward a quorum.
    is_voter: bool
    read_round: int
    # The sender's log equals the leader's up to `match_index`, and is fsynced to `durable_index`.
    match_index: int
    durable_index: int
    # Set if the latest `Append` did not fit: the sender's last entry that can match the leader's.
    conflict_hint: Position | None
    # How much the sender has of a snapshot that it is receiving.
    snapshot_index: int
    chunk_count: int
    # The sender's `State.applied_time_ms`.
    applied_time_ms: int | None = None


class TransferLeadership(_Message, frozen=True):
    """Tells a follower that has the leader's whole log to campaign at once."""


class Probe(_Message, frozen=True):
    """Asks for a peer's term and last position. Recovering nodes answer it too."""

    incarnation: int
    # The sender's `Recovery.lacks_intact_quorum`, which the receiver reports to the operator.
    lacks_intact_quorum: bool = False


class ProbeReply(_Message, frozen=True):
    incarnation: int
    last_position: Position
    is_voter: bool
    # The time since the sender's commit index last advanced, or since its start.
    commit_age_ms: int
    term_gaps: tuple[TermGap, ...] = ()
    has_lost_data: bool = False
    ledger_id: int = 0
    # False while a leader may still replace the first entry, and with it `ledger_id`.
    has_commits: bool = False
    has_witness: bool = False
    # Whether the sender's marker or a witness shows that the cluster has had a log.
    has_run_before: bool = False
    has_independent_witness: bool = False
    witnessed_time_ms: int = 0


class Fetch(_Message, frozen=True):
    """Asks for the log after `hint`, provided that it reaches `target`. It needs no leader."""

    incarnation: int
    target: Position
    hint: Position
    snapshot_index: int
    chunk_count: int


class FetchReply(_Message, frozen=True):
    incarnation: int
    part: Append | SnapshotChunk


Message = (
    VoteRequest
    | VoteReply
    | Append
    | SnapshotChunk
    | AppendReply
    | TransferLeadership
    | Probe
    | ProbeReply
    | Fetch
    | FetchReply
)
