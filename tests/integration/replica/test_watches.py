"""Long polls with equal messages, which the applier tests together."""

import time

import msgspec

from rollex.ledger.blob_feed import BlobFeed
from rollex.ledger.replica.applier import Applier, Job, Watch
from rollex.protocol.queries import GetRun, ListBanChanges
from tests.support.exchange import Harness


def test_equal_watches_end_separately_and_are_reported_once():
    applier = Applier(BlobFeed(0, 0), time.monotonic)
    queries = [GetRun(), ListBanChanges(), GetRun(), GetRun()]
    watches = [Watch(key, True, msgspec.msgpack.encode(query)) for key, query in enumerate(queries)]
    assert applier.run_job(Job(new_watches=watches, ended_watch_ids=[0])).ready_watch_ids == []
    applier.exchange = Harness().exchange
    assert applier.run_job(Job()).ready_watch_ids == [2, 3]
    assert applier.run_job(Job(ended_watch_ids=[1, 2])).ready_watch_ids == []
