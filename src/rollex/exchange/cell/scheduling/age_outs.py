"""An age-out is charged only if its lease had a sample's usual time before the step's last seal.

A worker can shorten that time by leasing on old weights, so any time suffices for such a lease
(journal/bug-449-short-steps-throttle.md).
"""

from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.rejections import is_credible
from rollex.protocol.samples import Sample, SampleState

# In a sample's mean duration, the time from its lease to its rescore.
_RESCORED_SAMPLE_DURATIONS = 1.5


def has_step_ended_early(state: CellState, sample: Sample) -> bool:
    """Call for a lease that has aged out with the previous step. Rejections end the exemption."""
    scheduling = state.scheduling
    if not (scheduling.has_final_seal and is_credible(state, state.workers[sample.worker_id])):
        return False
    available_ms = scheduling.final_seal_at_ms - sample.leased_at_ms
    usual_ms = _estimate_sample_ms(state, sample.worker_id)
    if sample.state >= SampleState.ACKNOWLEDGED:
        usual_ms = _RESCORED_SAMPLE_DURATIONS * usual_ms + state.verification.audit_latency_ms
        usual_ms += state.settings.verification.audit_hold_s * 1000
    return available_ms < usual_ms and _was_version_newest(state, sample)


def _estimate_sample_ms(state: CellState, worker_id: int) -> float:
    """A faster worker gets less time, or it could deliver only its successes within the mean."""
    scheduling, session_ids = state.scheduling, state.workers[worker_id].session_ids
    speed = max((scheduling.sessions[key].tokens_per_ms for key in session_ids), default=0.0)
    if speed <= scheduling.mean_tokens_per_ms:
        return scheduling.mean_sample_ms
    return scheduling.mean_sample_ms * scheduling.mean_tokens_per_ms / speed


def _was_version_newest(state: CellState, sample: Sample) -> bool:
    for summary in reversed(state.batches.step_summaries):
        if summary.version <= sample.version:
            break
        if summary.time_ms < sample.leased_at_ms:
            return False
    return True
