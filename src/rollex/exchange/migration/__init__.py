"""Turns a snapshot of an earlier release into this release's state, by pure functions.

1. `format_5.toml` names the fields of every stored record, and supplies those that an earlier
   format lacks. `early_formats` does the rest for formats 1 to 4, which only backups have.
2. Each of `_LAYOUT_STEPS` edits that tree of `Record`s in place.
3. The tree becomes a `State`, field by field and by name. A new field gets its default, and the
   order of fields is free. A step must delete each field that `State` no longer has.
4. Each of `_STATE_STEPS` may then use this release's rules, as to end work in flight.

Every replica migrates the same snapshot, so no step may read a clock or iterate over a set.
"""

from collections.abc import Callable

import msgspec

from rollex.exchange.cell.scheduling.tasks import rebuild_offer_times
from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.checks import count_audits_by_version
from rollex.exchange.eviction import update_file_use
from rollex.exchange.migration import (
    cell_packages,
    disk_limit,
    early_formats,
    reservations,
    rules,
    task_changes,
    tokenizers,
    verification,
    watches,
)
from rollex.exchange.migration.records import Record
from rollex.exchange.root.idempotency import infer_step_values
from rollex.exchange.state import State

RELEASED_FORMATS = range(1, 6)

_LAYOUT_STEPS: list[Callable[[Record], None]] = [
    rules.remove_rules_versions,
    tokenizers.keep_plain_tokenizer,
    task_changes.convert_calls_to_keys,
    disk_limit.remove_reserves,
    verification.convert_checks,
    watches.remove_heartbeat_fields,
    # Last, so that the other steps find the fields where format 5 has them.
    cell_packages.split_cell,
]
_STATE_STEPS: list[Callable[[State], None]] = [
    task_changes.reset_held_out_weights,
    update_file_use,
    verification.queue_checks,
    watches.add_deadlines,
    reservations.cancel_leases,
]


def migrate_snapshot(format_version: int, body: msgspec.Raw) -> State:
    state = convert_records(migrate_layout(format_version, body))
    for step in _STATE_STEPS:
        step(state)
    return complete_format_6(state)


def complete_format_6(state: State) -> State:
    """Set the fields that format 6 lacks, where a default is right only for a new run."""
    infer_step_values(state.root)
    cell = state.cell
    state.root.max_lag_start_step = max(_find_max_lag_start_step(cell), cell.raised_lag_start_step)
    rebuild_offer_times(cell)
    cell.verification.audit_counts = count_audits_by_version(cell)
    # They lack `key_prefixes`.
    for group in cell.scheduling.groups.values():
        group.whole_claim = None
    return state


def migrate_layout(format_version: int, body: msgspec.Raw) -> Record:
    try:
        state = early_formats.decode_as_format_5(format_version, body)
        for step in _LAYOUT_STEPS:
            step(state)
    except (LookupError, AttributeError, TypeError) as error:
        raise ValueError(f"it lacks the layout of format {format_version}: {error!r}") from error
    return state


def convert_records(state: Record) -> State:
    return msgspec.convert(state, State, from_attributes=True, builtin_types=(bytes, bytearray))


def _find_max_lag_start_step(state: CellState) -> int:
    """Return the step after the last that has a sample above `max_lag`, since that was lowered."""
    max_lag = state.settings.max_lag
    if state.totals.max_observed_lag <= max_lag:
        return 0
    # By the version that each step produces.
    lag_counts = {summary.version: summary.lag_counts for summary in state.batches.step_summaries}
    lag_counts[state.version + 1] = state.batches.step.lag_counts
    versions = (version for version, counts in lag_counts.items() if len(counts) > max_lag + 1)
    return max(versions, default=min(lag_counts) - 1)
