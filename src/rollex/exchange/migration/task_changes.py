"""Format 5 recorded a trainer's recent calls instead of idempotency keys."""

import msgspec

from rollex.exchange.migration.records import Record
from rollex.exchange.root.state import KeyRecord
from rollex.exchange.state import State
from rollex.exchange.task_changes import store_problem_weights
from rollex.protocol.task_changes import (
    UNIT_WEIGHT,
    TaskChange,
    WeightUpdates,
    compute_change_digests,
)

# Format 5 did not count equal calls, so any number of them are repeats.
_CALL_COUNT = 2**31


def convert_calls_to_keys(state: Record) -> None:
    root = state.root
    startup_keys = {
        digest: KeyRecord(_CALL_COUNT, 0, b"", call.last_epoch)
        for digest, call in root.startup_weight_calls.items()
    }
    root.open_step_keys = {
        call.digest: KeyRecord(_CALL_COUNT, call.step, b"", call.last_epoch)
        for call in root.open_step_weight_calls
        if call.step == root.version
    }
    for call in root.step_changes:
        change = msgspec.convert(call.change, TaskChange, from_attributes=True)
        for has_version in (True, False) if call.is_immediate else (True,):
            digest, scope = compute_change_digests(change, has_version=has_version)
            epoch = call.startup_epoch or call.epoch
            record = KeyRecord(_CALL_COUNT, change.from_version, scope, epoch)
            if call.startup_epoch:
                startup_keys = {
                    key: each
                    for key, each in startup_keys.items()
                    if each.scope != scope or each.epoch >= call.epoch
                } | {digest: record}
            if has_version and call.step == root.version and call.epoch is not None:
                root.open_step_keys[digest] = record
    root.startup_keys = startup_keys
    del root.step_changes, root.startup_weight_calls, root.startup_weight_epochs
    del root.open_step_task_calls, root.open_step_weight_calls


def reset_held_out_weights(state: State) -> None:
    """A trainer could set them. The other cells get the reset as they get any weight."""
    root = state.root
    if root.run is None:
        return
    base_sequence, ranges = root.weight_sequence, root.run.list_held_out_ranges().values()
    weights = {
        index: UNIT_WEIGHT
        for index, (_, weight) in root.problem_weights.items()
        if weight != UNIT_WEIGHT and any(index in indexes for indexes in ranges)
    }
    store_problem_weights(root, weights)
    updates = WeightUpdates(base_sequence, root.weight_sequence, tuple(weights.items()))
    state.cell.problem_weights.apply_updates(updates)
