"""Snapshots of 0.7.0 and 0.7.1 are decoded with no migration, so records may only grow."""

import itertools
import json
import pkgutil
from pathlib import Path

import msgspec
import pytest

from rollex.exchange.machine import Exchange
from tests.random_commands.history import History
from tests.random_commands.replicas import ReplicaPair
from tests.support.exchange import check_invariants
from tests.unit.exchange.test_migration import load_fixture, split_snapshot

# From create_layout.py and create_snapshots.py in tests/upgrade_check.
LAYOUT = json.loads((Path(__file__).parent / "data" / "layout-format-6.json").read_text())
CLUSTERS = load_fixture("states-format-6.msgpack.xz")
each_cluster = pytest.mark.parametrize("snapshots", CLUSTERS, ids=range(len(CLUSTERS)))


@pytest.mark.parametrize("type_name", LAYOUT)
def test_record_keeps_its_fields_and_new_ones_have_defaults(type_name):
    record_type, old_names = pkgutil.resolve_name(type_name), LAYOUT[type_name].split()
    fields = msgspec.structs.fields(record_type)
    names = [field.encode_name for field in fields]
    if record_type.__struct_config__.array_like:
        assert names[: len(old_names)] == old_names
    assert set(old_names) <= set(names)
    assert not [field for field in fields if field.required and field.encode_name not in old_names]


@each_cluster
def test_barrier_of_0_7_1_does_not_stop_this_release(snapshots):
    for snapshot in snapshots:
        format_version, body = split_snapshot(snapshot)
        assert format_version == 6
        exchange = Exchange.decode_snapshot(msgspec.msgpack.encode((-format_version, body)))
        assert not exchange.is_at_barrier
        check_invariants(exchange.state.cell)


@each_cluster
def test_random_commands_continue_from_the_state(snapshots):
    history = History(seed=len(snapshots[0]), action_count=600)
    history.logs = [ReplicaPair(snapshot) for snapshot in snapshots]
    history.time_ms = max(log.cell.time_ms for log in history.logs)
    history.identifiers = itertools.count(10**6)
    history.max_cell_count = len(snapshots)
    history.run_actions()
