"""Snapshots that earlier releases wrote."""

import lzma
from pathlib import Path

import msgspec
import pytest

from rollex.exchange.machine import SNAPSHOT_FORMAT, Exchange
from rollex.protocol.commands import Tick
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.queries import GetStatus
from tests.support.exchange import Harness, check_invariants

# The release that introduced format 1 encoded this file after the commands of the first test.
FORMAT_1_PATH = Path(__file__).parent / "data" / "snapshot-format-1.msgpack"
# Each release recorded random histories, which begin with a snapshot or None.
HISTORY_PATHS = {n: FORMAT_1_PATH.with_name(f"history-format-{n}.msgpack.xz") for n in (1, 2, 3, 4)}


def test_format_1_gives_the_state_that_its_commands_give():
    harness = Harness(group_size=4, max_lag=1, max_attempts=2, max_batch_samples=4)
    volunteer = harness.add_volunteer("a")
    late, held, failed = volunteer.request_grant(3).leases
    volunteer.release(failed, is_failure=True)
    harness.publish()
    volunteer.submit(late)
    harness.add_volunteer("b")

    migrated = Exchange.decode_snapshot(FORMAT_1_PATH.read_bytes())

    check_invariants(migrated.state.cell)
    assert migrated.query(GetStatus()) == harness.exchange.query(GetStatus())
    assert migrated.state.cell.samples == harness.state.samples
    [group] = migrated.state.cell.groups.values()
    assert group.holder_ids == [0, held.sample_id, 0, 0]
    assert group.failure_counts == {failed.task_id: 1.0}
    assert group.late_winner_ids == (late.sample_id,)


@pytest.mark.parametrize("path", HISTORY_PATHS.values(), ids=lambda path: path.name)
def test_released_snapshot_gives_a_consistent_state(path):
    histories = msgspec.msgpack.decode(lzma.decompress(path.read_bytes()))
    snapshots = [snapshot for snapshot, *_ in histories if snapshot]
    assert snapshots
    for snapshot in snapshots:
        exchange = Exchange.decode_snapshot(snapshot)
        exchange.apply(Tick(), exchange.time_ms)
        check_invariants(exchange.state.cell)


def test_later_format_is_refused():
    with pytest.raises(CorruptDataError, match="snapshot format"):
        Exchange.decode_snapshot(msgspec.msgpack.encode((SNAPSHOT_FORMAT + 1, {})))
