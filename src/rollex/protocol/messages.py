"""Messages between a worker and a gateway: one MessagePack array per binary WebSocket frame."""

from enum import StrEnum
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import (
    MAX_LEASES_PER_SESSION,
    MAX_RELEASE_DETAIL_LENGTH,
    MAX_SEGMENTS_PER_DEMAND,
    Digest,
    DownloadToken,
    Name,
    Natural,
    PublicKey,
    Salt,
    Signature,
)
from rollex.protocol.samples import Lease
from rollex.protocol.seeds import ALL_POSITIONS, disclose_keys
from rollex.protocol.segments import Segments, count_tokens, is_ascending
from rollex.protocol.signing import SignedDocument
from rollex.protocol.swarm import SwarmNotice, SwarmRequest

PROTOCOL_VERSION = 3
# The first release that speaks it.
MIN_WORKER_RELEASE = "0.7.0"
SESSION_PATH = f"/v{PROTOCOL_VERSION}/session"
MAX_LISTED_GATEWAYS = 1024
# In `Hello.capabilities`: the worker can run every tool of the run.
TOOLS_CAPABILITY = "tools"
HELD_OUT_CAPABILITY = "held_out"

SampleIds = Annotated[list[Natural], Meta(max_length=MAX_LEASES_PER_SESSION)]
GatewayUrls = Annotated[list[str], Meta(max_length=MAX_LISTED_GATEWAYS)]


class Message(Struct, tag=str.lower, array_like=True, gc=False):
    """The first element of the array is the class name in lower case.

    Unknown elements at the end are ignored, so that a release can append optional fields.
    """


# Worker to gateway.


class Hello(Message):
    """The answer to `Challenge`.

    `session_id` is random and lasts for one worker process. `held_sample_ids` lists the leases
    that it has not finished submitting; the session's other leases are reopened.
    `connection_index` increases with each `Hello` of the session, so that a delayed one is refused.
    With an empty `fingerprint`, the worker gets only `Welcome`, whose token lets it download the
    policy's file.
    """

    public_key: PublicKey
    signature: Signature
    session_id: Annotated[int, Meta(ge=1, le=2**63 - 1)]
    invite_token: Annotated[bytes, Meta(max_length=64)]
    name: Name
    fingerprint: Annotated[bytes, Meta(max_length=64)]
    slot_count: Annotated[int, Meta(ge=1, le=MAX_LEASES_PER_SESSION)]
    held_sample_ids: SampleIds
    # The worker program and its version, for the operator's lists only.
    release: Name = ""
    connection_index: Natural = 0
    # Unknown names are ignored.
    capabilities: Annotated[list[Name], Meta(max_length=16)] = []


class Reservation(Struct, frozen=True, array_like=True, gc=False):
    """Binds a lease's first tokens to versions. `segments` start with those reserved before."""

    sample_id: Natural
    segments: Segments

    def __post_init__(self) -> None:
        if not (0 < count_tokens(self.segments) <= ALL_POSITIONS and is_ascending(self.segments)):
            raise ValueError(
                "expected segments with ascending versions and positive token counts that sum to "
                f"at most {ALL_POSITIONS}"
            )


class Demand(Message):
    """The heartbeat, and a standing request for `count` leases after `last_sample_id`.

    It replaces the previous demand. `version` is the newest that the worker holds, if any.
    Leases above `last_sample_id` that were granted before count toward `count` and are sent
    again, so a lost `Grant` loses nothing. Each new lease reserves `token_count` tokens on
    `version`. `reservations` are all those that no `Grant` has confirmed yet. `slot_count`, unless
    it is 0, replaces that of `Hello`.
    """

    version: Natural | None
    count: Annotated[int, Meta(ge=0, le=MAX_LEASES_PER_SESSION)]
    last_sample_id: Natural
    token_count: Annotated[int, Meta(ge=1, le=ALL_POSITIONS)] = ALL_POSITIONS
    reservations: Annotated[list[Reservation], Meta(max_length=MAX_LEASES_PER_SESSION)] = []
    slot_count: Annotated[int, Meta(ge=0, le=MAX_LEASES_PER_SESSION)] = 0

    def __post_init__(self) -> None:
        if self.reservations and (count := self.count_segments()) > MAX_SEGMENTS_PER_DEMAND:
            raise ValueError(f"reservations have {count} segments; limit {MAX_SEGMENTS_PER_DEMAND}")

    def count_segments(self) -> int:
        return sum([len(reservation.segments) for reservation in self.reservations])


class Commit(Message):
    """A signed commitment. It must precede `Reveal` on the same connection."""

    sample_id: Natural
    task_id: Natural
    seed: Natural
    version: Natural
    weights_hash: Digest
    commitment: Digest
    signature: Signature


class Reveal(Message):
    """`generation_ms` is the time for which the sample held a slot, or 0 if that is unknown."""

    sample_id: Natural
    salt: Salt
    payload: bytes
    generation_ms: Natural = 0


class Release(Message):
    """Returns leases. It has no reply.

    `is_failure` counts an attempt against each task, and `detail` tells the operator the error.
    With `exceeds_memory`, the failure is this machine's, and counts for less.
    """

    sample_ids: SampleIds
    is_failure: bool
    detail: Annotated[str, Meta(max_length=MAX_RELEASE_DETAIL_LENGTH)] = ""
    exceeds_memory: bool = False


class Goodbye(Message):
    """Ends the session and returns its leases. The gateway then closes the connection."""


class Ping(Message):
    """Answered by the gateway alone, which tells a dead gateway from a ledger outage."""


# Gateway to worker.


class Challenge(Message):
    """The first message. `run` holds a `RunDescription`."""

    nonce: bytes
    run: SignedDocument


class Welcome(Message):
    """`lost_sample_ids` are held leases that are no longer worth generating."""

    worker_id: int
    account: str
    probation_remaining: int
    lost_sample_ids: list[int]
    # Set by the gateway. Every gateway of the cell accepts it, until the worker is banned.
    download_token: DownloadToken = ""


class Announcement(Message):
    """Sent after `Welcome` and on each change. `manifest` holds a `Manifest`."""

    manifest: SignedDocument


class GatewayList(Message):
    """The gateways of the worker's cell, which may be more than it knows."""

    urls: GatewayUrls


class Credit(Message):
    """The account's trained work. `rank` is None outside about the first 4,096 accounts.

    `session_count` above 1 means that the identity is cloned. An invite is ignored if it is for
    another account than the one in which the identity enrolled.
    """

    sample_count: int
    token_count: int
    rank: int | None
    session_count: int
    is_invite_ignored: bool


class WaitReason(StrEnum):
    """Why a demand was not met in full."""

    LEARNER_BUSY = "learner_busy"
    STANDBY = "standby"
    VERIFIERS_BUSY = "verifiers_busy"
    PROBATION_QUEUE = "probation_queue"
    AUDIT_QUEUE = "audit_queue"
    DISK_FULL = "disk_full"
    OLD_VERSION = "old_version"
    THROTTLED = "throttled"
    NEEDS_TOOLS = "needs_tools"
    SERVERS_BUSY = "servers_busy"
    # Never sent. A worker reads a reason of a later release as this one.
    OTHER = "other"


class ReservedTokens(Struct, frozen=True, array_like=True, gc=False):
    """The lease's first `token_count` tokens are reserved. The fields form `PositionSeeds`."""

    sample_id: int
    seed: int
    token_count: int
    keys: bytes


class Grant(Message):
    """The reply to every `Demand`, and sent again when more of the demand can be met.

    `cancelled_sample_ids` are leases whose task another worker has finished, or whose reservation
    is refused. `version` is that of the demand that it answers.
    """

    leases: list[Lease]
    cancelled_sample_ids: list[int]
    wait_reason: WaitReason | None
    version: int | None = None
    reserved: list[ReservedTokens] = []


class Committed(Message):
    sample_id: int


class Acknowledged(Message):
    """The sample is durable on two of three ledger nodes."""

    sample_id: int


class Refusal(Message):
    """Refuses a commit or reveal or, with no `sample_id`, the connection, which then closes."""

    reason: Reason
    detail: str
    sample_id: int | None = None
    retry_after_s: float | None = None
    # With the reason OTHER_CELL: the gateways that replace all others, including the invite's.
    gateway_urls: GatewayUrls = []


class Pong(Message):
    """`is_ledger_reachable` is false while the gateway's ledger calls go unanswered."""

    is_ledger_reachable: bool


WorkerMessage = Hello | Demand | Commit | Reveal | Release | Goodbye | Ping | SwarmRequest
GatewayMessage = (
    (Challenge | Welcome | Announcement | GatewayList | Credit)
    | (Grant | Committed | Acknowledged | Refusal | Pong)
    | SwarmNotice
)

_any_decoder = msgspec.msgpack.Decoder()
_worker_decoder: "msgspec.msgpack.Decoder[WorkerMessage]" = msgspec.msgpack.Decoder(WorkerMessage)
_gateway_decoder: "msgspec.msgpack.Decoder[GatewayMessage]" = msgspec.msgpack.Decoder(
    GatewayMessage
)


def restrict_lease(lease: Lease) -> Lease:
    """Replace the noise key in the ledger's `lease` by the keys that its worker may know."""
    return replace(lease, keys=disclose_keys(lease.seed, lease.keys, lease.token_count))


def decode_worker_message(data: bytes) -> WorkerMessage:
    return decode_message(_worker_decoder, data)


def decode_gateway_message(data: bytes) -> GatewayMessage:
    try:
        return decode_message(_gateway_decoder, data)
    except RefusedError:
        if (fields := _replace_unknown_reason(decode_message(_any_decoder, data))) is None:
            raise
    return decode_message(_gateway_decoder, msgspec.msgpack.encode(fields))


def _replace_unknown_reason(fields: object) -> list[object] | None:
    """A refusal is then temporary if it has `retry_after_s` or no `sample_id`, and else final."""
    match fields:
        case ["grant", leases, cancelled_ids, str(reason), *rest] if reason not in [*WaitReason]:
            return ["grant", leases, cancelled_ids, WaitReason.OTHER, *rest]
        case ["refusal", str(reason), str(detail), *rest] if reason not in [*Reason]:
            sample_id, retry_after_s, *_ = (*rest, None, None)
            is_final = sample_id is not None and retry_after_s is None
            known_reason = Reason.FORBIDDEN if is_final else Reason.UNAVAILABLE
            return ["refusal", known_reason, f"{reason}: {detail}", *rest]
    return None
