"""The messages that distribute weights: between a worker and its gateway, and between peers.

A gateway links its workers into a mesh, over which they pull pieces of files from each other, and
grants them turns at the operator's egress. Workers check every chunk, so no source needs trust.
"""

from enum import IntEnum
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from rollex.protocol.limits import Digest, DownloadToken, Natural

# The links from which one worker downloads, and to which it uploads.
MAX_SOURCE_COUNT = 24
MAX_RECEIVER_COUNT = 256
MAX_PIECE_COUNT = 1024
MAX_PEER_DATA_BYTES = 256 * 1024

_Port = Annotated[int, Meta(ge=1024, le=65535)]
_Value = Annotated[float, Meta(ge=0, le=1e12)]
_Seconds = Annotated[float, Meta(ge=-1e9, le=1e9)]
PeerAddress = tuple[Annotated[str, Meta(max_length=45)], _Port]
# Bit i of this little-endian integer stands for piece i.
_PieceMask = Annotated[bytes, Meta(max_length=MAX_PIECE_COUNT // 8)]


class Priority(IntEnum):
    """A sender at its rate limit gives most of the rate to the streams with the lowest value."""

    # The receiver passes these bytes on to others, or they are reserved for its join.
    FORWARDED = 0
    NEWEST = 1
    # An older delta.
    CATCH_UP = 2
    # A snapshot, or more than a worker's share.
    BULK = 3


class _Message(Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    """Extra fields are refused, because padding would evade the limit on small frames."""


# From a worker to its gateway.


class PeerOffer(_Message, frozen=True, tag="peer_offer"):
    """Joins the mesh at `port` of the address from which the worker connected.

    `upload_bytes_per_s` is 0 if the worker only downloads. The gateway tries to open a link with
    `probe_key`, to learn whether the port is open. A later offer changes only the rate.
    """

    port: _Port
    upload_bytes_per_s: _Value
    probe_key: Digest


class LinkChanged(_Message, frozen=True, tag="link_changed"):
    """A link from a source has opened, or else has failed or closed permanently."""

    link_id: Natural
    is_open: bool


class GrantRequest(_Message, frozen=True, tag="grant_request"):
    """Asks for one `DownloadGrant` for a file of the manifest. It replaces an earlier request.

    With `is_forwarded` it replaces none, and offers to pass on a piece of the newest delta.
    """

    index_digest: Digest
    is_forwarded: bool = False


class GrantEnded(_Message, frozen=True, tag="grant_ended"):
    """Answers every `DownloadGrant`. No further one is sent before it."""

    unused_byte_count: Natural
    has_relay_failed: bool = False


class FileReceived(_Message, frozen=True, tag="file_received"):
    """The worker has the whole file, and got pieces of it over these links."""

    index_digest: Digest
    byte_counts: Annotated[dict[Natural, Natural], Meta(max_length=MAX_SOURCE_COUNT)]


# From a gateway to a worker.


class _Notice(Struct, frozen=True, array_like=True, gc=False):
    """Extra fields are ignored, so that a later release can append some."""


class OpenLink(_Notice, frozen=True, tag="open_link"):
    """Both ends of a link get the same secret `key`. With no `address`, the other end dials.

    With `is_punched`, both dial at once. `receiver_value` is None at the end that downloads.
    """

    link_id: Natural
    key: Digest
    address: PeerAddress | None
    is_punched: bool
    receiver_value: _Value | None
    is_standby: bool = False


class CloseLink(_Notice, frozen=True, tag="close_link"):
    link_id: Natural


class ReceiverValues(_Notice, frozen=True, tag="receiver_values"):
    """By link ID: what each receiver contributes to the run, which decides the order of service.

    The receivers of `standby_link_ids` are served only by an idle uplink.
    """

    values: Annotated[dict[Natural, _Value], Meta(max_length=MAX_RECEIVER_COUNT)]
    standby_link_ids: Annotated[tuple[Natural, ...], Meta(max_length=MAX_RECEIVER_COUNT)] = ()


class PushedIndex(_Notice, frozen=True, tag="pushed_index"):
    """The index of the delta that the next announcement lists, which saves a request for it."""

    encoded_index: bytes


class DownloadGrant(_Notice, frozen=True, tag="download_grant"):
    """A turn to fetch about `byte_count` missing bytes, from `offset` on and wrapping around.

    The source is the relay at `relay_url` with `relay_token`, or else the gateway.
    """

    index_digest: Digest
    offset: Natural
    byte_count: Natural
    priority: Priority
    relay_url: Annotated[str, Meta(max_length=500)] = ""
    relay_token: DownloadToken = ""


# Over a link.


class LinkReady(_Message, frozen=True, tag=0):
    """The receiver sends it on every connection of a link, and the source answers on one."""


class PiecesMissing(_Message, frozen=True, tag=1):
    """The pieces that the receiver would accept. With `is_reply`, it declines the last offer.

    A receiver has two requests: for the file that it needs, and for one that it only forwards.
    """

    index_digest: Digest
    mask: _PieceMask
    is_reply: bool = False
    is_forwarded: bool = False


class PiecesOffered(_Message, frozen=True, tag=2):
    """The source is about to have room for one of these pieces."""

    index_digest: Digest
    mask: _PieceMask


class PieceChosen(_Message, frozen=True, tag=3):
    """Accepts the last offer. `mask` has the pieces of that file that it would accept next."""

    piece_index: Annotated[int, Meta(ge=0, lt=MAX_PIECE_COUNT)]
    mask: _PieceMask


class PieceData(_Message, frozen=True, tag=4):
    """The next bytes of the chosen piece. Empty `data` withdraws the piece."""

    data: Annotated[bytes, Meta(max_length=MAX_PEER_DATA_BYTES)]


class DelayProbe(_Message, frozen=True, tag=14):
    """Either end may send it, with the time on any clock of its own."""

    sent_at: _Seconds


class DelayReply(_Message, frozen=True, tag=15):
    """The time at which a probe arrived, on the clock of the end that replies, less `sent_at`."""

    delay_s: _Seconds


SwarmRequest: TypeAlias = PeerOffer | LinkChanged | GrantRequest | GrantEnded | FileReceived
SwarmNotice: TypeAlias = OpenLink | CloseLink | ReceiverValues | PushedIndex | DownloadGrant
PeerMessage: TypeAlias = (
    LinkReady | PiecesMissing | PiecesOffered | PieceChosen | PieceData | DelayProbe | DelayReply
)
