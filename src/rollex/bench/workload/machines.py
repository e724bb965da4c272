"""One drawn fleet: every machine, and everything that happens to it during the run.

All times are seconds from the start of the run.
"""

import math
from enum import StrEnum
from typing import NamedTuple

from msgspec import Struct, field

from rollex.bench.workload.adversaries import Adversary, AdversaryKind
from rollex.bench.workload.values import REFERENCE_TOKEN_COUNT

_HOSTILE_PEER_KINDS = (AdversaryKind.CORRUPT_WEIGHTS, AdversaryKind.STALL_WEIGHTS)


class Interval(NamedTuple):
    start_s: float
    end_s: float

    def compute_overlap(self, start_s: float, end_s: float) -> float:
        return max(0.0, min(self.end_s, end_s) - max(self.start_s, start_s))

    def contains_time(self, time_s: float) -> bool:
        return self.start_s <= time_s < self.end_s


def merge_intervals(intervals: list[Interval]) -> list[Interval]:
    """Return the union of `intervals` as disjoint intervals in order of time."""
    merged: list[Interval] = []
    for interval in sorted(intervals):
        if merged and interval.start_s <= merged[-1].end_s:
            merged[-1] = Interval(merged[-1].start_s, max(merged[-1].end_s, interval.end_s))
        else:
            merged.append(interval)
    return merged


class Router(StrEnum):
    """What a machine's router does with inbound connections. The worker is never told."""

    REACHABLE = "reachable"
    PUNCHABLE = "punchable"
    OUTBOUND_ONLY = "outbound_only"


class Hardware(Struct, frozen=True):
    class_name: str
    seconds_per_sample: float
    slot_count: int
    download_mbit_s: float
    upload_mbit_s: float
    rtt_s: float
    router: Router
    # The share of the uplink that the owner allows for weights; 0 without consent.
    upload_cap_share: float
    has_shared_address: bool
    clock_skew_s: float

    @property
    def is_reachable(self) -> bool:
        return self.router is Router.REACHABLE

    @property
    def slot_tokens_per_s(self) -> float:
        return REFERENCE_TOKEN_COUNT / self.seconds_per_sample


class Machine(Struct):
    """`sleeps` is disjoint and in order of time. `slowdowns` pairs an interval with its factor."""

    index: int
    hardware: Hardware
    account: str
    is_new_account: bool
    has_weights: bool = True
    arrives_at_s: float = 0.0
    departs_at_s: float = math.inf
    says_goodbye: bool = False
    adversary: Adversary | None = None
    # For a clone, the index of the machine whose identity and disk it copies.
    original_index: int | None = None
    sleeps: list[Interval] = field(default_factory=list)
    disconnections: list[Interval] = field(default_factory=list)
    slowdowns: list[tuple[Interval, float]] = field(default_factory=list)
    # The versions by which its weights are older than those of time 0.
    missed_version_count: int = 0
    is_protocol_only: bool = False

    @property
    def is_honest(self) -> bool:
        return self.adversary is None or self.adversary.kind.has_honest_samples

    @property
    def weight_upload_share(self) -> float:
        """The share of the uplink that weights may use. A hostile peer always serves."""
        is_hostile = self.adversary is not None and self.adversary.kind in _HOSTILE_PEER_KINDS
        return 1.0 if is_hostile else self.hardware.upload_cap_share

    @property
    def identity_index(self) -> int:
        return self.index if self.original_index is None else self.original_index

    def is_online(self, time_s: float) -> bool:
        return self.arrives_at_s <= time_s < self.departs_at_s

    def list_outages(self) -> list[Interval]:
        """Return the intervals in which the machine has no network, asleep or awake."""
        return merge_intervals(self.sleeps + self.disconnections)

    def compute_awake_s(self, start_s: float, end_s: float) -> float:
        """Return how long the machine is online and awake between `start_s` and `end_s`."""
        start_s, end_s = max(start_s, self.arrives_at_s), min(end_s, self.departs_at_s)
        if end_s <= start_s:
            return 0.0
        return end_s - start_s - sum(sleep.compute_overlap(start_s, end_s) for sleep in self.sleeps)

    def compute_end_time(self, start_s: float, work_s: float) -> float:
        """Return when work that starts at `start_s` has had `work_s` seconds of awake time."""
        end_s = start_s + work_s
        for sleep in self.sleeps:
            if sleep.start_s < end_s:
                end_s += sleep.compute_overlap(start_s, math.inf)
        return end_s


class Fleet(Struct):
    """`machines[i].index` is `i`. `skipped_entries` names the entries that selected no machine."""

    machines: list[Machine]
    skipped_entries: list[str]
