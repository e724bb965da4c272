"""Snapshots and logs that earlier releases wrote."""

import lzma
import zlib
from pathlib import Path

import msgspec
import pytest

from rollex.exchange.machine import SNAPSHOT_FORMAT, Exchange
from rollex.protocol.commands import Tick, decode_command
from rollex.protocol.errors import CorruptDataError, RefusedError
from rollex.protocol.queries import GetStatus
from tests.support.exchange import Harness, check_invariants

# The release that introduced format 1 encoded this file after the commands of the first test.
FORMAT_1_PATH = Path(__file__).parent / "data" / "snapshot-format-1.msgpack"
# The release of each format recorded a snapshot in a random history, and then 800 entries of
# (time_ms, command, CRC-32 of the encoded result or of the refusal's reason).
HISTORY_PATHS = {n: FORMAT_1_PATH.with_name(f"history-format-{n}.msgpack.xz") for n in (1, 2)}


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


@pytest.mark.parametrize("snapshot_format", HISTORY_PATHS)
def test_released_log_gives_the_released_results_after_the_migration(snapshot_format):
    data = lzma.decompress(HISTORY_PATHS[snapshot_format].read_bytes())
    snapshot, entries = msgspec.msgpack.decode(data)
    exchange = Exchange.decode_snapshot(snapshot)
    check_invariants(exchange.state)
    assert len(entries) == 800

    for time_ms, encoded_command, expected_checksum in entries:
        command = decode_command(encoded_command)
        try:
            result = exchange.apply(command, time_ms)
        except RefusedError as error:
            result = error.reason
        # A tick had no result in the first release.
        if snapshot_format > 1 or not isinstance(command, Tick):
            assert zlib.crc32(msgspec.msgpack.encode(result)) == expected_checksum, command
    check_invariants(exchange.state)


def test_later_format_is_refused():
    with pytest.raises(CorruptDataError, match="snapshot format"):
        Exchange.decode_snapshot(msgspec.msgpack.encode((SNAPSHOT_FORMAT + 1, {})))
