"""What the injector asks of the machine that runs a node. Actions can cross a network."""

from typing import Literal, Protocol

from msgspec import Struct

from rollex.bench.workload.faults import Trigger

LEARNER = "learner"
# The role of the learner's nodes other than that of rank 0.
RANKS = "ranks"
VERIFIER = "verifier"
# The source of the links from workers to gateways.
FLEET = "fleet"

NodeConditionName = Literal["fsync_ms", "is_disk_full", "is_fsync_failing", "clock_offset_s"]
LinkConditionName = Literal["request_block_count", "reply_block_count", "reply_drop_probability"]


class NodeAction(Struct, tag=True, frozen=True):
    """`node` is "ledger-N", "gateway-N", "verifier-N" or "learner"."""

    node: str


class StartNode(NodeAction, frozen=True):
    pass


class KillNode(NodeAction, frozen=True):
    pass


class PauseNode(NodeAction, frozen=True):
    pass


class ResumeNode(NodeAction, frozen=True):
    pass


class DropUnsyncedWrites(NodeAction, frozen=True):
    """What a reboot does to a killed node: this also deletes its memory-backed marker."""


class CopyDisk(NodeAction, frozen=True):
    """Copies the node's directory while it runs, as a backup would."""

    copy_name: str


class DeleteCopy(NodeAction, frozen=True):
    copy_name: str


class ReplaceDisk(NodeAction, frozen=True):
    """Gives a killed node an earlier copy of its directory or, with no name, an empty one."""

    copy_name: str | None = None


class SetCondition(NodeAction, frozen=True):
    name: NodeConditionName
    value: float


class ChangeLink(NodeAction, frozen=True):
    """Adds `change` to one of a link's conditions. `node` is the end that has the proxy."""

    source: str
    destination: str
    name: LinkConditionName
    change: float


class BeginRun(NodeAction, frozen=True):
    """`started_at` is time 0 on the monotonic clock of the node's machine."""

    started_at: float


class HoldLearner(NodeAction, frozen=True):
    """Returns when the learner is blocked at `trigger`. With None, it lets the learner go on."""

    trigger: Trigger | None


class ReplaceLearner(NodeAction, frozen=True):
    """Starts a second learner beside the first."""


class FinishLearner(NodeAction, frozen=True):
    """Returns when the learner has published its current step and exited."""


Action = (
    (StartNode | KillNode | PauseNode | ResumeNode)
    | (DropUnsyncedWrites | CopyDisk | DeleteCopy | ReplaceDisk | SetCondition | ChangeLink)
    | (BeginRun | HoldLearner | ReplaceLearner | FinishLearner)
)


class Host(Protocol):
    async def perform_action(self, action: Action) -> None: ...
