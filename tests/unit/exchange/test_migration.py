"""Snapshots that earlier releases wrote."""

from pathlib import Path

import msgspec
import pytest

from rollex.exchange.machine import SNAPSHOT_FORMAT, Exchange
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.queries import GetStatus
from tests.support.exchange import Harness, check_invariants

# The release that introduced format 1 encoded this file after the commands of the first test.
FORMAT_1_PATH = Path(__file__).parent / "data" / "snapshot-format-1.msgpack"


def test_format_1_gives_the_state_that_its_commands_give():
    harness = Harness(group_size=4, max_lag=1, max_attempts=2, max_batch_samples=4)
    volunteer = harness.join("a")
    late, held, failed = volunteer.request_grant(3).leases
    volunteer.release(failed, is_failure=True)
    harness.publish()
    volunteer.submit(late)
    harness.join("b")

    migrated = Exchange.decode_snapshot(FORMAT_1_PATH.read_bytes())

    check_invariants(migrated.state)
    assert migrated.query(GetStatus()) == harness.exchange.query(GetStatus())
    assert migrated.state.samples == harness.state.samples
    [group] = migrated.state.groups.values()
    assert group.holder_ids == [0, held.sample_id, 0, 0]
    assert group.failure_counts == {failed.task_id: 1.0}
    assert group.late_winner_ids == (late.sample_id,)


def test_later_format_is_refused():
    with pytest.raises(CorruptDataError, match="snapshot format"):
        Exchange.decode_snapshot(msgspec.msgpack.encode((SNAPSHOT_FORMAT + 1, {})))
