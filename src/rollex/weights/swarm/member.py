"""What the tracker knows of one connected worker, and of the links between workers."""

from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum

from rollex.protocol.swarm import SwarmNotice

# Until a worker has delivered anything, its reports order it only among those that have not either.
_VALUE_PER_REPORTED_SLOT = 0.01
_MAX_REPORTED_SLOT_COUNT = 16
_REPORTED_UPLOAD_VALUE = 0.1
# A stale worker uploads too, for a download of about this share. Fresh weights save only that.
_FORWARDING_COST_SHARE = 1 / 3
# Uploads beyond one copy count this much more: with fresh weights, a fast uplink can serve anyone.
_SURPLUS_SHARE = 1.5
# A router is taken to prevent hole punching after this many failures, and more for each success.
_PUNCH_FAILURES_PER_SUCCESS = 3
# An offered rate counts for at most this many times the median one.
MAX_RATE_RATIO = 8.0


class Reach(Enum):
    """With whom a member of the mesh can connect."""

    OPEN_PORT = "open_port"
    # As far as is known.
    PUNCHABLE = "punchable"
    # Only with those that have an open port.
    OUTBOUND_ONLY = "outbound_only"


@dataclass(eq=False, repr=False, slots=True)
class Member:
    """One worker connection. `host` is the address that the gateway observed."""

    worker_id: int
    host: str | None
    send: Callable[[SwarmNotice], None]
    slot_count: int
    # What it has generated and uploaded since the last version: tokens, and copies of a delta.
    token_count: int = 0
    copy_count: float = 0.0
    # Their moving averages, in units of what an average worker generates or downloads in a step.
    # The first changes little while its weights are stale, so it is what fresh ones would yield.
    token_value: float = 0.0
    upload_value: float = 0.0
    is_on_probation: bool = True
    # Whether its slots have been taken at their word, or its tokens been counted.
    is_rated: bool = False
    # The steps that `token_value` has averaged, and how many of the last ones had no tokens.
    rated_step_count: int = 0
    idle_step_count: int = 0
    # The version that its requests imply, and the newest whose delivery it has reported.
    held_version: int = -1
    reported_version: int = -1

    # The mesh. `address` is None unless the member is in it.
    address: tuple[str, int] | None = None
    upload_bytes_per_s: float = 0.0
    has_open_port: bool = False
    punch_success_count: int = 0
    punch_failure_count: int = 0
    # The share of its receivers that have recently got anything from it.
    reliability: float = 1.0
    # Bounds the links that it can have opened, and so the addresses that it learns.
    link_budget: int = 0
    # Whether the supply cannot keep it fresh, so that it gets only what would be idle.
    is_standby: bool = False
    # While its join is expedited, the value that its sources are told; and for how many versions.
    join_value: float = 0.0
    expedited_count: int = 0
    # The last merged delta to whose holders it was linked.
    linked_digest: bytes = b""
    # Both by link ID.
    sources: dict[int, "Edge"] = field(default_factory=dict)
    receivers: dict[int, "Edge"] = field(default_factory=dict)
    # The sources whose links have failed, each with the versions until it may be tried again.
    failed_sources: dict["Member", int] = field(default_factory=dict)

    # The operator's egress: the file that it downloads, since when, and its bytes in this step.
    index_digest: bytes | None = None
    started_at: float = 0.0
    granted_bytes: dict[bytes, int] = field(default_factory=dict)
    # By URL, when it last reported that relay as failed.
    relay_failure_times: dict[str, float] = field(default_factory=dict)

    @property
    def reported_slot_count(self) -> int:
        return min(self.slot_count, _MAX_REPORTED_SLOT_COUNT)

    @property
    def value(self) -> float:
        reported_value = _VALUE_PER_REPORTED_SLOT * self.reported_slot_count
        if self.receivers:
            reported_value += _REPORTED_UPLOAD_VALUE
        upload_value = _FORWARDING_COST_SHARE * self.upload_value
        upload_value += _SURPLUS_SHARE * max(0.0, self.upload_value - 1)
        return max(self.token_value + upload_value, reported_value)

    @property
    def link_value(self) -> float:
        return self.join_value or self.value

    @property
    def reach(self) -> Reach:
        if self.has_open_port:
            return Reach.OPEN_PORT
        can_punch = self.punch_failure_count < self._max_punch_failure_count
        return Reach.PUNCHABLE if can_punch else Reach.OUTBOUND_ONLY

    @property
    def _max_punch_failure_count(self) -> int:
        return _PUNCH_FAILURES_PER_SUCCESS * (1 + self.punch_success_count)

    def forgive_punch_failure(self) -> None:
        """Allow at least one more attempt."""
        self.punch_failure_count = min(self.punch_failure_count, self._max_punch_failure_count - 1)

    @property
    def is_dependent(self) -> bool:
        """Whether only the operator and peers with an open port are known to reach it."""
        return not (self.sources and (self.has_open_port or self.punch_success_count))


@dataclass(eq=False, slots=True)
class Edge:
    link_id: int
    source: Member
    receiver: Member
    is_open: bool = False
    # Consecutive deltas that the receiver has completed with nothing from the source.
    idle_count: int = 0

    @property
    def is_punched(self) -> bool:
        return not (self.source.has_open_port or self.receiver.has_open_port)
