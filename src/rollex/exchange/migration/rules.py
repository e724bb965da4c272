"""Format 5 recorded which release's rules had applied its last log entry."""

from rollex.exchange.migration.records import Record


def remove_rules_versions(state: Record) -> None:
    # The next learner session releases the claims of 0.4.0 as it does any other.
    del state.released_claims, state.cell.has_released_rules, state.cell.rules_version
    del state.cell.check_error_counts, state.cell.step.is_drained
