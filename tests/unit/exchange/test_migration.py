"""Snapshots and logs that earlier releases wrote."""

import lzma
from pathlib import Path

import msgspec
import pytest

from rollex.exchange.cell.state import RELEASED_RULES_VERSION
from rollex.exchange.machine import SNAPSHOT_FORMAT, Exchange
from rollex.protocol.commands import Tick
from rollex.protocol.envelopes import decode_log_command
from rollex.protocol.errors import CorruptDataError, RefusedError
from rollex.protocol.messages import Refusal
from rollex.protocol.queries import GetStatus
from tests.support.exchange import Harness, check_invariants, hash_text

# The release that introduced format 1 encoded this file after the commands of the first test.
FORMAT_1_PATH = Path(__file__).parent / "data" / "snapshot-format-1.msgpack"
# Each release recorded random histories as (snapshot or None, entries, final records). An entry is
# (time_ms, command, result or refusal reason).
HISTORY_PATHS = {n: FORMAT_1_PATH.with_name(f"history-format-{n}.msgpack.xz") for n in (1, 2, 3)}
# 0.5.0 recorded random histories of every command, on one to three cells, as (snapshot or None,
# entries, final snapshot). An entry is (envelope, time_ms, 8 bytes of the hash of `repr(result)`).
FORMAT_4_PATH = FORMAT_1_PATH.with_name("history-format-4.msgpack.xz")


def matches_record(value, recorded):
    """Compare with a decoded record, which lacks the fields that structs have gained since."""
    if isinstance(value, Refusal):
        return value.reason in recorded
    if isinstance(value, msgspec.Struct):
        if isinstance(recorded, list):
            tag_count = value.__struct_config__.tag is not None
            fields = recorded[tag_count:]
            return matches_record(msgspec.structs.astuple(value)[: len(fields)], fields)
        return all(matches_record(getattr(value, name), recorded[name]) for name in recorded)
    if isinstance(value, dict):
        return matches_record([*value.items()], [*recorded.items()])
    if isinstance(value, list | tuple):
        return len(value) == len(recorded) and all(map(matches_record, value, recorded))
    return value == recorded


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


@pytest.mark.parametrize("snapshot_format", HISTORY_PATHS)
def test_released_log_gives_the_released_results_after_the_migration(snapshot_format):
    histories = msgspec.msgpack.decode(lzma.decompress(HISTORY_PATHS[snapshot_format].read_bytes()))
    assert histories
    for snapshot, entries, expected_records in histories:
        exchange = Exchange.decode_snapshot(snapshot) if snapshot else Exchange()
        state = exchange.state.cell
        assert len(entries) >= 800

        for time_ms, encoded_command, expected_result in entries:
            command = decode_log_command(encoded_command)
            try:
                result = exchange.apply(command, time_ms, RELEASED_RULES_VERSION)
            except RefusedError as error:
                result = error.reason
            assert matches_record(result, expected_result), command

        samples = [sample for page in state.samples.pages.values() for sample in page]
        assert matches_record([samples, state.bans, [*state.accounts.values()]], expected_records)
        exchange.apply(Tick(), state.time_ms)
        check_invariants(state)


def test_log_of_rules_version_4_gives_the_released_results_and_state():
    logs = msgspec.msgpack.decode(lzma.decompress(FORMAT_4_PATH.read_bytes()))
    assert logs
    for snapshot, entries, final_snapshot in logs:
        exchange = Exchange.decode_snapshot(snapshot) if snapshot else Exchange()
        for encoded_entry, time_ms, expected_digest in entries:
            entry = decode_log_command(encoded_entry)
            result = exchange.apply_entry(entry, time_ms)
            assert hash_text(repr(result))[:8] == expected_digest, entry
        expected = Exchange.decode_snapshot(final_snapshot)
        assert exchange.encode_snapshot() == expected.encode_snapshot()


def test_later_format_is_refused():
    with pytest.raises(CorruptDataError, match="snapshot format"):
        Exchange.decode_snapshot(msgspec.msgpack.encode((SNAPSHOT_FORMAT + 1, {})))
