from random import Random
from unittest.mock import Mock

import msgspec

from rollex.consensus.config import Config
from rollex.consensus.durability import DurableState
from rollex.consensus.follower import Follower
from rollex.consensus.log import Entry
from rollex.ledger.blob_feed import BlobFeed, FeedRequest, FeedUpdate
from rollex.ledger.client.replica_protocol import STORE_BEHIND_REASON
from rollex.ledger.replica.applier import Applier
from rollex.ledger.replica.core import ReplicaCore
from rollex.ledger.replica.jobs import FOLLOWER_JOB_INTERVAL_MS
from rollex.ledger.replica.status import describe_waiting_reason


def test_node_is_not_reported_as_repaired_while_its_store_lacks_kept_blobs() -> None:
    core = ReplicaCore(Config(0), DurableState(is_current=True), [], Random(0), now_ms=0)
    core.node.follower = Follower(core.node.state, leader_index=1)
    applier = Applier(BlobFeed(0, 0), read_clock=lambda: 0.0)

    def poll_feed(request):
        responder = Mock()
        core.handle_feed_request(request, responder)
        core.node.state.now_ms += FOLLOWER_JOB_INTERVAL_MS
        for job in core.take_jobs():
            core.handle_report(applier.run_job(job))
        return msgspec.msgpack.decode(responder.reply.call_args.args[0], type=FeedUpdate)

    update = poll_feed(FeedRequest(0, None, 0))

    poll_feed(FeedRequest(update.position, update.check_id, unrepaired_count=7))
    assert core.is_store_current
    reason = describe_waiting_reason(core, None)
    assert "archive pages" in (reason or "")

    poll_feed(FeedRequest(update.position, update.check_id, unrepaired_count=6))
    assert describe_waiting_reason(core, None) == reason

    poll_feed(FeedRequest(update.position, update.check_id, unrepaired_count=0))
    assert describe_waiting_reason(core, None) is None

    poll_feed(FeedRequest(update.position, update.check_id, 0, overdue_count=5))
    assert describe_waiting_reason(core, None) == STORE_BEHIND_REASON


def test_feed_has_the_time_of_committed_entries_that_are_not_applied() -> None:
    core = ReplicaCore(Config(0), DurableState(is_current=True), [], Random(0), now_ms=0)
    state, responder = core.node.state, Mock()
    state.log.append_entries([Entry(1, 7000, b""), Entry(1, 9000, b"")])
    state.commit_index = 1

    core.handle_feed_request(FeedRequest(0, None, 0), responder)
    state.now_ms += FOLLOWER_JOB_INTERVAL_MS
    [job] = core.take_jobs()
    job.entries = []
    report = Applier(BlobFeed(0, 0), read_clock=lambda: 0.0).run_job(job)

    update = msgspec.msgpack.decode(report.feed_update, type=FeedUpdate)
    assert (update.time_ms, update.commit_time_ms) == (0, 7000)
