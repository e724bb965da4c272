"""The `[[faults]]` entries of a workload."""

from enum import StrEnum
from typing import Annotated

from msgspec import Meta

from rollex.bench.workload.values import PositiveQuantity, Quantity, Share, Table

_NODES = r"learner|verifier:all|cell:\d+|gateway:(\d+|all)|ledger:(\d+|all|leader|follower|oldest)"
_LEDGER_PREFIXES = ("ledger:", "cell:")


class FaultKind(StrEnum):
    KILL = "kill"
    PAUSE = "pause"
    PARTITION = "partition"
    POWER_LOSS = "power_loss"
    SLOW_DISK = "slow_disk"
    DISK_FULL = "disk_full"
    DROP_RESPONSES = "drop_responses"
    CLOCK_JUMP = "clock_jump"


class DiskState(StrEnum):
    INTACT = "intact"
    EMPTY = "empty"
    OLD = "old"


class Trigger(StrEnum):
    AFTER_BATCH_READ = "after_batch_read"
    AFTER_PUBLISH_BEFORE_CHECKPOINT = "after_publish_before_checkpoint"
    DURING_CHECKPOINT = "during_checkpoint"
    AFTER_CHECKPOINT = "after_checkpoint"


class Fault(Table, frozen=True, kw_only=True):
    at_s: Quantity
    kind: FaultKind
    target: Annotated[str, Meta(pattern=f"^({_NODES})$")]
    duration_s: Quantity = 0.0
    peers: Annotated[str, Meta(pattern=f"^({_NODES}|ledger:others)$")] = "ledger:others"
    one_way: bool = False
    disk: DiskState = DiskState.INTACT
    disk_age_s: Quantity | None = None
    trigger: Trigger | None = None
    replace_after_s: Quantity | None = None
    offset_s: Annotated[float, Meta(ge=-1e12, le=1e12)] | None = None
    fsync_ms: PositiveQuantity | None = None
    probability: Share = 1.0
    safety_only: bool = False

    def __post_init__(self) -> None:
        is_restart = self.kind in (FaultKind.KILL, FaultKind.POWER_LOSS)
        if self.disk is not DiskState.INTACT and not is_restart:
            raise ValueError(f"disk is {self.disk}, but a {self.kind} fault restarts nothing")
        self._require_key("disk_age_s", self.disk is DiskState.OLD, 'disk = "old"')
        self._require_key("offset_s", self.kind is FaultKind.CLOCK_JUMP, 'kind = "clock_jump"')
        self._require_key("fsync_ms", self.kind is FaultKind.SLOW_DISK, 'kind = "slow_disk"')
        is_learner_pause = self.kind is FaultKind.PAUSE and self.target == "learner"
        if self.replace_after_s is not None and not is_learner_pause:
            raise ValueError("replace_after_s applies only to a pause of the learner")
        if self.replace_after_s is not None and self.replace_after_s > self.duration_s:
            raise ValueError(
                f"replace_after_s {self.replace_after_s:g} is above duration_s {self.duration_s:g}"
            )
        self._check_ledger_node()

    def _check_ledger_node(self) -> None:
        """Refuse a fault with no effect: only ledger nodes have a disk and accept other nodes."""
        if self.target.startswith(_LEDGER_PREFIXES):
            return
        is_disk_fault = self.kind in (FaultKind.SLOW_DISK, FaultKind.DISK_FULL)
        if is_disk_fault or self.disk is not DiskState.INTACT:
            raise ValueError(f"target is {self.target!r}, but a disk fault needs a ledger node")
        if self.kind is FaultKind.PARTITION and not self.peers.startswith(_LEDGER_PREFIXES):
            raise ValueError(
                f"target is {self.target!r} and peers is {self.peers!r}, "
                "but a partition needs a ledger node on one side"
            )

    def _require_key(self, key: str, is_required: bool, condition: str) -> None:
        if is_required and getattr(self, key) is None:
            raise ValueError(f"{key} is required with {condition}")
        if not is_required and getattr(self, key) is not None:
            raise ValueError(f"{key} applies only with {condition}")
