from random import Random

from rollex.consensus.config import Config
from rollex.consensus.durability import DurableState
from rollex.consensus.follower import Follower
from rollex.ledger.blob_feed import FeedRequest
from rollex.ledger.replica_core import ReplicaCore
from rollex.ledger.replica_status import describe_waiting_reason


def test_node_is_not_reported_as_repaired_while_its_store_lacks_kept_blobs() -> None:
    core = ReplicaCore(Config(0), DurableState(is_current=True), [], Random(0), now_ms=0)
    core.node.follower = Follower(core.node.state, leader_index=1)
    core.run_timers()
    update = core.create_feed_update(FeedRequest(0, None, 0))

    core.create_feed_update(FeedRequest(update.position, update.check_id, unrepaired_count=7))
    assert core.is_store_current
    reason = describe_waiting_reason(core, None)
    assert "archive pages" in (reason or "")

    core.create_feed_update(FeedRequest(update.position, update.check_id, unrepaired_count=6))
    assert describe_waiting_reason(core, None) == reason

    core.create_feed_update(FeedRequest(update.position, update.check_id, unrepaired_count=0))
    assert describe_waiting_reason(core, None) is None
