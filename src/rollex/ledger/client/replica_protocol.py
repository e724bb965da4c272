"""The RPC methods on a replica's port. The transport's handshake carries the wire version."""

import struct
from enum import IntEnum, StrEnum

from msgspec import Struct

from rollex.consensus.witnesses import CommitPoint
from rollex.protocol.limits import Natural
from rollex.protocol.roles import Role

MAX_REQUEST_BYTES = 16 * 2**20
# A long poll is a series of requests that each wait at most this long. That bounds the delay after
# a lost reply, and the time for which the leader keeps the request of a client that is gone.
MAX_WAIT_MS = 500
FILE_CHUNK_BYTES = 2**20

# Precedes the command or query: the time to wait in ms, and flags.
REQUEST_HEADER = struct.Struct("<HB")
# Run it after the time to wait even if it is not ready.
FINAL_FLAG = 1
# The header is followed by a term, and by the `uptime_s` of that term's leader at which the client
# times out. A request that arrives in another term, or later, gets NOT_LEADER and has no effect.
DEADLINE_FLAG = 2
REQUEST_DEADLINE = struct.Struct("<Qd")
# Asks for DONE_AT_POINT in place of DONE.
COMMIT_POINT_FLAG = 4


class Method(IntEnum):
    SUBMIT = 1
    QUERY = 2
    GET_NODE_STATUS = 3
    # Like START_EMPTY, it takes a `RecoveryPermission` and gives the node's status.
    TRUST_DISK = 4
    PEER_MESSAGE = 5
    # The node's index, and the recent checksums of its state by log index.
    GET_CHECKSUMS = 8
    LIST_FILES = 9
    READ_FILE = 10
    # The body replaces the node's file of the checkpoints that backups need.
    WRITE_CHECKPOINT_RECORD = 11
    # Takes a chunk index, and whether a snapshot that no peer has confirmed will do. Gives the
    # description of the node's current snapshot, and that chunk.
    READ_SNAPSHOT_CHUNK = 12
    # A leader proposes the entry. Every node replies with its status.
    SET_BARRIER = 13
    CLEAR_BARRIER = 14
    START_EMPTY = 15
    # Takes a `WitnessReport`, and gives a `WitnessReply`.
    REPORT_COMMIT_POINTS = 16
    # A follower takes its own snapshot at the given log index, and gives its chunks' digests.
    TAKE_SNAPSHOT = 17
    # Gives the role and address of each connected client that lacks the node's newest secret.
    LIST_OUTDATED_CLIENTS = 18


# The first byte of the reply to SUBMIT or QUERY. Only the DONE ones are followed by a result.
DONE = b"\0"
NOT_READY = b"\1"
# The node is not, or no longer, able to lead. A command may still take effect.
NOT_LEADER = b"\2"
OVERLOADED = b"\3"
# The cell cannot answer until it has heard from the root. A command may have taken effect.
NEEDS_ROOT = b"\4"
# The result follows a commit point that covers it: its ledger ID, term, log index and time.
DONE_AT_POINT = b"\5"
REPLY_COMMIT_POINT = struct.Struct("<4Q")

# Each is a `waiting_reason` that is given only if no other applies.
# None has a count of blobs, because the replica logs every change of its reason.
KEPT_BLOBS_REASON = (
    "its blob store is verifying and fetching archive pages, ban evidence and the payloads that "
    "are kept for export"
)
STORE_BEHIND_REASON = "its blob store lacks blobs that another store has; check its link and disk"
STORE_FULL_REASON = "its blob store's disk is full; free space, or lower what the run retains"
# Each is a `waiting_reason` that needs the operator.
LOST_DISKS_REASON = (
    "fewer than two ledger nodes have intact data, so continuing could roll the run back; put the "
    "lost disks back, or run `rollex ledger recover --from-survivor`"
)
NO_LOG_REASON = (
    "fewer than two ledger nodes have intact data: all three logs are empty, although this cell "
    "has had one; put the lost disks back, restore a backup, or run `rollex ledger recover "
    "--start-empty`"
)
TWO_LEDGERS_REASON = (
    "the nodes have the logs of two ledgers, as after a start on unmounted volumes; put back the "
    "disks of the one to keep, and move the other's directories away"
)
WITNESS_REASON = (
    "after a reboot, the ledger waits for a gateway or verifier to report how far the run has "
    "come; start them or, only if none is left with its data directory outside the ledger's "
    "machines, run `rollex ledger recover --trust-disk`"
)
RESUMED_ROLLBACK_REASON = (
    "a server has seen entries that the ledger lacks, so it has resumed from old disks; put the "
    "newer disks back, or give the run a new ID by restoring a new backup"
)
BARRIER_REASON = (
    "the ledger has stopped at the upgrade barrier; start it with the next release, or run "
    "`rollex ledger prepare-upgrade --cancel`"
)
# Those of them that stop the whole cell.
RECOVERY_REASONS = (LOST_DISKS_REASON, NO_LOG_REASON, TWO_LEDGERS_REASON, WITNESS_REASON)


class BarrierState(StrEnum):
    CLEAR = "clear"
    APPLIED = "applied"
    # The node's directory is one that the next release opens.
    PREPARED = "prepared"


WITNESS_ROLES = (Role.GATEWAY, Role.VERIFIER)


class WitnessReply(Struct, array_like=True):
    commit_point: CommitPoint | None
    # Whether the ledger has resumed without one of the reported points.
    is_rolled_back: bool


class RecoveryPermission(Struct, array_like=True):
    """It has no effect on another process than `process_id`, or after that `uptime_s`."""

    # The nodes that have answered the operator's command.
    node_indexes: list[int]
    process_id: int
    max_uptime_s: float


class FileRead(Struct, array_like=True):
    """Asks for up to `FILE_CHUNK_BYTES` of a file that LIST_FILES names."""

    name: str
    offset: Natural


class NodeStatus(Struct, frozen=True):
    """One replica's own view, which needs no quorum.

    `role` is "leader", "follower", "candidate", "recovering" or "diverged". `waiting_reason` says
    why the node is not fully in service, and is None if it is.
    """

    node_index: int
    role: str
    term: int = 0
    leader_index: int | None = None
    waiting_reason: str | None = None
    last_index: int = 0
    durable_index: int = 0
    commit_index: int = 0
    applied_index: int = 0
    snapshot_index: int = 0
    log_bytes: int = 0
    snapshot_bytes: int = 0
    process_id: int = 0
    uptime_s: float = 0.0
    is_store_silent: bool = True
    # A store accepts no blob until the ledger has its incarnation on record.
    is_store_registered: bool = False
    # The applier's total time in entries since the process started.
    apply_time_s: float = 0.0
    # The size of the blob store's files, with garbage and spare packs.
    store_bytes: int = 0
    # Outside cell 0: whether this node gets no answer from cell 0.
    is_root_silent: bool = False
    # False while writes fail or hang, also for lack of space.
    is_log_writable: bool = True
    is_store_writable: bool = True
    # The latest round trip to the nearest peer. None if neither has answered in time.
    peer_round_trip_s: float | None = None
    # It changes with each restore and each `--trust-disk`, after which data may be missing.
    recovery_epoch: int = 0
    # The live blobs of which its store has had no verified copy for several seconds.
    overdue_blob_count: int = 0
    # None for a node of 0.7.0, and for one that answers only status requests.
    barrier_state: BarrierState | None = None
    # The live blobs that all three stores lack. A follower that lags also counts deleted ones.
    lost_blob_count: int = 0
    # Whether it runs on a disk without a known loss, which after a reboot witnesses must confirm.
    is_disk_intact: bool = False
    # False while it answers only status requests, because a read has failed at its start.
    is_log_readable: bool = True
    # The roles of the servers whose requests have reached this node in the last few seconds.
    client_roles: list[Role] = []
    # The age of the oldest committed entry that is not applied.
    apply_delay_ms: int = 0
    # The ledger time of the last committed entry.
    commit_time_ms: int = 0
    # The log or snapshot file that it could not reread, and why. It serves from memory meanwhile.
    file_damage: str | None = None

    def describe_waiting_reason(self) -> str | None:
        """Return `waiting_reason` with the figures that change too often to be logged."""
        if self.waiting_reason is None or self.is_store_silent or not self.overdue_blob_count:
            return self.waiting_reason
        return f"{self.waiting_reason} ({self.overdue_blob_count} blobs without a verified copy)"

    @property
    def can_serve_log(self) -> bool:
        """Whether a recovery can use this node's log, now or once its restore is complete."""
        return self.is_log_readable and self.role != "diverged"

    @property
    def has_current_data(self) -> bool:
        """Whether the node is in service, or its store only failed to take further blobs."""
        return self.waiting_reason in (None, STORE_FULL_REASON, STORE_BEHIND_REASON)

    @property
    def has_current_log(self) -> bool:
        """Like `has_current_data`, but its store may still be reading an old run's archive back."""
        return self.has_current_data or self.waiting_reason == KEPT_BLOBS_REASON
