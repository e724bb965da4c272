"""Estimates what each worker contributes while it has fresh weights."""

import statistics
from collections.abc import Collection

from rollex.weights.swarm.member import Member

# Tokens arrive in whole samples, so a step's count is noisy. The first steps get a plain mean.
_MIN_TOKEN_SMOOTHING = 0.1
_UPLOAD_SMOOTHING = 0.25
# A fresh worker without tokens for more steps than this has stopped, and loses its value sooner.
_MAX_IDLE_STEP_COUNT, _IDLE_SMOOTHING = 2, 0.25
# A worker that falsely reports being behind cannot keep its value for long.
_STALE_DECAY = 0.03
# A new uploader starts as an average worker, since it can deliver nothing before it gets a piece.
INITIAL_UPLOAD_VALUE = 1.0
# A new identity costs nothing, so its report makes it an average worker at most.
_MAX_PROBATION_VALUE = 1.0
_MAX_REMEMBERED_COUNT = 100_000


class ValueMeter:
    def __init__(self) -> None:
        # The median worker's, for each slot that it reports.
        self.slot_value = 0.0
        # By worker ID, oldest first, the `token_value` of rated workers that have disconnected.
        self._remembered_values: dict[int, float] = {}

    def end_step(self, members: Collection[Member], min_version: int) -> None:
        """`min_version` is the oldest with which tokens could be generated during the step."""
        mean_token_count = sum(member.token_count for member in members) / max(1, len(members))
        slot_values = []
        for member in members:
            value = member.token_count / (mean_token_count or 1)
            if member.held_version >= min_version:
                if value:
                    slot_values.append(value / max(1, member.reported_slot_count))
                _update_token_value(member, value)
            else:
                member.token_value *= 1 - _STALE_DECAY
                self.rate_reported_capacity(member)
            member.upload_value += _UPLOAD_SMOOTHING * (member.copy_count - member.upload_value)
            member.is_rated |= member.token_count > 0
            member.token_count, member.copy_count = 0, 0.0
        self.slot_value = statistics.median(slot_values or [0.0])

    def rate_reported_capacity(self, member: Member) -> None:
        """A worker without usable weights can prove nothing, so its slots count, once."""
        if not member.is_rated and self.slot_value:
            value = self.slot_value * member.reported_slot_count
            member.token_value = (
                min(value, _MAX_PROBATION_VALUE) if member.is_on_probation else value
            )
            member.is_rated = True

    def restore_value(self, member: Member) -> None:
        if (value := self._remembered_values.get(member.worker_id)) is not None:
            member.token_value, member.is_rated = value, True

    def remember_value(self, member: Member) -> None:
        if member.is_rated:
            self._remembered_values.pop(member.worker_id, None)
            self._remembered_values[member.worker_id] = member.token_value
            if len(self._remembered_values) > _MAX_REMEMBERED_COUNT:
                del self._remembered_values[next(iter(self._remembered_values))]


def _update_token_value(member: Member, step_value: float) -> None:
    member.rated_step_count += 1
    member.idle_step_count = 0 if step_value else member.idle_step_count + 1
    is_idle = member.idle_step_count > _MAX_IDLE_STEP_COUNT
    min_smoothing = _IDLE_SMOOTHING if is_idle else _MIN_TOKEN_SMOOTHING
    smoothing = max(min_smoothing, 1 / (1 + member.rated_step_count))
    member.token_value += smoothing * (step_value - member.token_value)
