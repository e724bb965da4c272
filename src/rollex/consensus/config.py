"""The membership, timeouts and limits of one Raft node."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Config:
    node_index: int
    node_count: int = 3

    heartbeat_interval_ms: int = 100
    # A follower campaigns after 1 to 1.5 times this much silence from the leader. It can be long,
    # because a leader's crash is normally noticed at once, from its closed connection.
    election_timeout_ms: int = 1000
    # The unit of the random delay before a campaign when it is known that there is no leader.
    campaign_delay_ms: int = 40
    # A vote and its request may each wait for two writes. An election gets their time too.
    election_write_count: int = 4
    max_write_latency_ms: int = 5000
    # A leader steps down when it has not heard from a quorum for this long.
    quorum_timeout_ms: int = 1500
    # A snapshot chunk, recovery probe or fetch is sent again after this long.
    retry_interval_ms: int = 200
    # A node that resumes or founds a ledger first gives running witnesses this long to report.
    witness_wait_ms: int = 0

    # A leader whose fsyncs trail a follower's by more than `slow_disk_lag_ms`, without a break for
    # `slow_disk_timeout_ms`, transfers leadership to that follower.
    slow_disk_lag_ms: int = 50
    slow_disk_timeout_ms: int = 1500
    # So does a leader whose state machine makes no progress for this long.
    max_apply_stall_ms: int = 2000

    # A longer gap between two ticks is a pause of this process, and counts only this much.
    max_tick_ms: int = 250
    # Ledger time stops while it is this far ahead of the last committed entry.
    max_uncommitted_ms: int = 1000
    # And while it is this far ahead of the last applied one, since clients then get no answer.
    max_unapplied_ms: int = 5000

    max_append_bytes: int = 256 * 2**10
    # Sent to one follower and not yet fsynced there. A leader sends this much without a pause to
    # a follower that catches up, and commits nothing meanwhile.
    max_inflight_bytes: int = 2 * 2**20
    max_uncommitted_bytes: int = 64 * 2**20
    # A node that lags normally copies a snapshot long before this. The limit grows in proportion to
    # a snapshot of over `small_snapshot_chunk_count` chunks, as the log between two snapshots does.
    max_unapplied_bytes: int = 192 * 2**20
    small_snapshot_chunk_count: int = 32
    # No result leaves the state machine before its job is complete, so jobs are small.
    job_bytes: int = 32 * 2**10
    # Enough jobs to keep it busy. Long polls and the store's feed wait behind at most this much.
    max_unreported_bytes: int = 256 * 2**10
    # Kept in memory behind a snapshot, so that a follower that lags slightly needs no snapshot.
    trailing_log_bytes: int = 16 * 2**20

    @property
    def quorum_size(self) -> int:
        return self.node_count // 2 + 1

    @property
    def peer_indexes(self) -> list[int]:
        return [index for index in range(self.node_count) if index != self.node_index]
