"""Describes a replica's condition to the operator."""

from collections.abc import Collection

from rollex.consensus.node import Node
from rollex.consensus.recovery import Recovery
from rollex.ledger.client.replica_protocol import (
    BARRIER_REASON,
    KEPT_BLOBS_REASON,
    LOST_DISKS_REASON,
    NO_LOG_REASON,
    RESUMED_ROLLBACK_REASON,
    STORE_BEHIND_REASON,
    STORE_FULL_REASON,
    TWO_LEDGERS_REASON,
    WITNESS_REASON,
)
from rollex.ledger.replica.core import ReplicaCore
from rollex.protocol.errors import RefusedError

_STORE_REASON = "its blob store is verifying and fetching the payloads that may still be trained on"


def describe_role(node: Node) -> str:
    if node.recovery is not None:
        return "recovering"
    if node.leader is not None:
        return "leader"
    return "follower" if node.campaign is None else "candidate"


def describe_waiting_reason(
    core: ReplicaCore,
    write_error: OSError | None,
    peer_refusal: RefusedError | None = None,
    connected_peer_indexes: Collection[int] = (),
    *,
    is_repair_recorded: bool = True,
) -> str | None:
    """Return why the node is not fully in service, or None if it is."""
    node = core.node
    if write_error is not None:
        return f"cannot write to its disk ({write_error}); it rejoins once that works"
    if core.is_state_disputed:
        return (
            f"its state differs from another node's at log index {core.comparison.disputed_index}, "
            "and no node confirms it; start the third node, or restore a backup if all differ"
        )
    if peer_refusal is not None and node.leader_index is None:
        return f"cannot join a peer ({peer_refusal.detail})"
    if node.lacks_intact_quorum:
        return LOST_DISKS_REASON
    if node.recovery is not None:
        return _describe_recovery(node.recovery, connected_peer_indexes)
    if core.is_rollback_reported:
        return RESUMED_ROLLBACK_REASON
    if core.is_applier_stalled:
        return "its state machine does not answer; it may be loading a snapshot"
    if core.is_applier_behind:
        return "its state machine is over 10 s behind its log; if that lasts, check its CPU"
    if node.leader_index is None:
        return "no leader; an election needs one more node that has recovered"
    if core.is_at_barrier:
        return BARRIER_REASON
    return _describe_store(core, is_repair_recorded and node.state.is_disk_intact)


def _describe_store(core: ReplicaCore, is_repair_recorded: bool) -> str | None:
    if core.is_store_silent:
        return "its blob store does not answer; start it, or read its log"
    if core.store_disk_fault is not None:
        return f"its blob store's disk fails or hangs ({core.store_disk_fault})"
    if not core.is_store_current:
        return _STORE_REASON
    if core.unrepaired_blob_count:
        return KEPT_BLOBS_REASON
    if core.is_store_full:
        return STORE_FULL_REASON
    if not is_repair_recorded:
        return _STORE_REASON
    return STORE_BEHIND_REASON if core.overdue_blob_count else None


def _describe_recovery(recovery: Recovery, connected_peer_indexes: Collection[int]) -> str:
    if recovery.are_all_logs_lost:
        return NO_LOG_REASON
    if recovery.has_two_ledgers:
        return TWO_LEDGERS_REASON
    if recovery.target is None and not recovery.silent_peer_indexes:
        names = _join_indexes(recovery.lost_node_indexes)
        return f"a new cluster needs a first write to the disk of node {names}"
    if recovery.target is None:
        indexes = recovery.silent_peer_indexes
        return (
            f"its disk may be old, so it needs a reply from node {_join_indexes(indexes)}; "
            + _describe_remedy(recovery, connected_peer_indexes)
        )
    if not recovery.is_log_current:
        return f"copying the log from its peers, up to index {recovery.target.log_index}"
    return WITNESS_REASON if recovery.is_awaiting_witness else _STORE_REASON


def _describe_remedy(recovery: Recovery, connected_indexes: Collection[int]) -> str:
    silent_indexes, lost_count = recovery.silent_peer_indexes, len(recovery.lost_node_indexes)
    # A peer replies over a connection of its own, to the address that it read at its start.
    if running_indexes := [index for index in silent_indexes if index in connected_indexes]:
        return (
            f"node {_join_indexes(running_indexes)} can be reached, so if this lasts, check this "
            "node's address in the configuration there and restart the ledger there"
        )
    remedy = "start or restart the ledger there"
    # Each of the three nodes is silent or has no data.
    if lost_count + len(silent_indexes) > 2 and not recovery.is_rolled_back:
        remedy += ", which is all that a new cell needs"
    if len(silent_indexes) > 1:
        has_log = not (lost_count or recovery.is_rolled_back)
        last_resort = (
            "run `rollex ledger recover --from-survivor`" if has_log else "restore a backup"
        )
        return f"{remedy}; only if both machines are lost permanently, {last_resort}"
    # By the count of the two answering nodes that have lost data.
    last_resort = (
        "start a replacement or run `rollex ledger recover --trust-disk`",
        "run `rollex ledger recover --from-survivor`",
        "restore a backup",
    )[max(lost_count, recovery.is_rolled_back)]
    return f"{remedy}; only if that machine is lost permanently, {last_resort}"


def _join_indexes(indexes: list[int]) -> str:
    return " and ".join(map(str, indexes))
