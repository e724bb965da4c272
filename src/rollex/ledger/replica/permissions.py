"""An operator's permission to recover, which applies only while the command that sent it runs."""

import msgspec

from rollex.ledger.client.replica_protocol import NodeStatus, RecoveryPermission
from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import Reason, RefusedError
from rollex.transport.server import Request

_decoder = msgspec.msgpack.Decoder(RecoveryPermission)


def decode_permission(request: Request, status: NodeStatus) -> list[int]:
    """Return the nodes that the command has reached. `status` is this node's current one."""
    permission = decode_message(_decoder, request.body)
    if status.process_id != permission.process_id or status.uptime_s > permission.max_uptime_s:
        raise RefusedError(Reason.UNAVAILABLE, "the command that sent this request has timed out")
    return permission.node_indexes
