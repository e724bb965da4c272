"""A lease that ages out is charged only if a lease that was granted no earlier was trained on.

Otherwise its steps ended too soon for every worker. A withholder's own trained samples count, so it
can drop only leases that are later than all of those (journal/bug-449-short-steps-throttle.md).
"""

from rollex.exchange.cell.state import CellState
from rollex.protocol.samples import Sample


def record_trained_leases(state: CellState, samples: list[Sample]) -> None:
    """An audit ends a sample's hold, so it may precede an earlier lease by up to `audit_hold_s`."""
    settings, scheduling = state.settings.verification, state.scheduling
    has_holds = settings.has_volunteer_checks or settings.max_audit_rate > settings.min_audit_rate
    hold_ms = int(settings.audit_hold_s * 1000) if has_holds else 0
    times_ms = [s.leased_at_ms - hold_ms if s.is_reexecuted else s.leased_at_ms for s in samples]
    scheduling.last_trained_lease_ms = max([scheduling.last_trained_lease_ms, *times_ms])


def update_age_out_cutoff(state: CellState) -> None:
    """Call at the end of each step. A cell that supplied no sample may have only withholders."""
    scheduling, has_samples = state.scheduling, any(state.batches.step.lag_counts)
    scheduling.age_out_cutoff_ms = scheduling.last_trained_lease_ms if has_samples else None


def is_after_age_out_cutoff(state: CellState, sample: Sample) -> bool:
    cutoff_ms = state.scheduling.age_out_cutoff_ms
    return cutoff_ms is not None and sample.leased_at_ms > cutoff_ms
