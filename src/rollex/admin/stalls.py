"""Says in words why training has stopped."""

from rollex.admin.voters import describe_blocked_checks, describe_missing_pool, describe_short_pools
from rollex.protocol.messages import WaitReason
from rollex.protocol.queries import Status
from rollex.protocol.records import WorkerError

# A step is overdue after this many times its usual duration.
_OVERDUE_FACTOR = 3
_MIN_OVERDUE_MS = 10_000
_LISTED_ERROR_COUNT = 3


def explain_stall(status: Status) -> str | None:
    """Return why the open step is overdue, or None if it is not. It may quote untrusted text."""
    error = status.learner_error
    has_failed = error is not None and error.version == (
        -1 if status.version is None else status.version
    )
    # The dashboard can be public, so the error's text is left to the commands.
    failure = "; the learner has failed, and `rollex status` shows its error" if has_failed else ""
    if status.version is None:
        return f"no learner has created the run{failure}"
    step = status.step
    if step.elapsed_ms < max(_OVERDUE_FACTOR * step.usual_duration_ms, _MIN_OVERDUE_MS):
        return None
    text = f"no new version for {step.elapsed_ms // 1000} s: {_find_cause(status)}{failure}"
    if errors := format_worker_errors(status.worker_errors):
        text += f"; workers report {errors}"
    return text


def format_learner_error(status: Status) -> str | None:
    if (error := status.learner_error) is None:
        return None
    step = "before version 0" if error.version < 0 else f"at version {error.version}"
    age_s = (status.time_ms - error.time_ms) // 1000
    return f"{error.detail!r} on rank {error.rank} {step}, {age_s:,} s ago"


def format_worker_errors(errors: list[WorkerError]) -> str:
    return ", ".join(f"{error.count} x {error.detail!r}" for error in errors[:_LISTED_ERROR_COUNT])


def _find_cause(status: Status) -> str:
    """Follow the samples' path backward from the learner, to the first stage that lacks nothing."""
    step, counts = status.step, status.sample_counts
    lease_count = counts["leased"]
    is_backlogged = step.available_count + counts["acknowledged"] >= step.needed_count
    missing_pool, short_pools = describe_missing_pool(status), describe_short_pools(status)
    causes = [
        (
            step.available_count >= step.needed_count,
            f"the learner has {step.available_count} verified samples, including any that it has "
            "trained on in this step, and does not publish; it is down or busy",
        ),
        (
            step.admission_block is WaitReason.DISK_FULL,
            "the ledger has reached run.retention.disk_limit_mb",
        ),
        (missing_pool is not None, missing_pool or ""),
        (status.blocked_check_count > 0, describe_blocked_checks(status)),
        (
            is_backlogged or step.admission_block is WaitReason.VERIFIERS_BUSY,
            f"the verifiers are behind, with {counts['acknowledged']} samples to check"
            + (f"; {short_pools}" if short_pools else ""),
        ),
        (status.is_draining, "`rollex run new` has paused the acknowledgement of samples"),
        (status.online_worker_count == 0, "no worker is online; check the gateways and invites"),
        (step.ready_session_count == 0, "no online worker has recent weights"),
    ]
    return next(
        (cause for applies, cause in causes if applies),
        f"the {status.online_worker_count} online workers have delivered {step.available_count} "
        f"of the {step.needed_count} samples that a step needs, with {lease_count} leases open",
    )
