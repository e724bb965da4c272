"""Decides how many tokens to reserve on which version, and when.

Reserved tokens carry the sequences through an outage of a server, but they also delay the switch to
a new version. So few are reserved around the time at which the next version is expected to become
usable, and many at other times. journal/token-reservations.md compares the choices.
"""

import math
from collections import deque
from collections.abc import Iterable
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from rollex.execution.interface import GenerationRunner
from rollex.execution.progress import DecodeProgress
from rollex.protocol.limits import MAX_SEGMENTS_PER_DEMAND
from rollex.protocol.manifests import Manifest
from rollex.protocol.messages import Reservation, ReservedTokens
from rollex.protocol.seeds import ALL_POSITIONS, PositionSeeds
from rollex.protocol.segments import Segments, count_tokens, extend_segments
from rollex.worker.slots import Assignment

# Longer than an election or a change of gateways takes.
MAX_MARGIN_S = 4.0
# Just below the heartbeat interval, so that a reservation takes the place of a heartbeat.
MAX_INCREMENT_S = 7.5
# The margin at the expected time of a switch, as a share of the time between versions.
MIN_MARGIN_STEP_SHARE = 0.05
MIN_MARGIN_LIMITS_S = 0.25, 1.5
MIN_MARGIN_LATENCY_FACTOR = 3
# Reserved at a time until the speed is measured.
INITIAL_TOKEN_COUNT = 32
_STEP_WINDOW_SIZE = 3
_LATE_DOWNLOAD_STEP_SHARE = 1 / 8
# A timer fires this much later than the margin is first within reach, which saves wake-ups.
_TIMER_SLACK_S = 0.05


class Horizon(NamedTuple):
    """In seconds of decoding: once less than `margin_s` is reserved, reserve up to `target_s`."""

    margin_s: float
    target_s: float


class SwitchForecast:
    """Predicts when the next version becomes usable on this machine.

    A prediction that is too early costs messages, and one that is too late costs version lag.
    """

    def __init__(self) -> None:
        # By version, for those that are not stale.
        self._announcement_times: dict[int, float] = {}
        # The manifest's estimate follows a change too slowly.
        self._step_durations_s: deque[float] = deque(maxlen=_STEP_WINDOW_SIZE)
        self._download_s = 0.0
        self._downloaded_at = -math.inf
        self._version: int | None = None

    def record_manifest(self, manifest: Manifest, now: float) -> None:
        times = self._announcement_times
        if manifest.version in times:
            return
        if times:
            version = max(times)
            self._step_durations_s.append((now - times[version]) / (manifest.version - version))
        fresh_times = {key: time for key, time in times.items() if key >= manifest.min_version}
        self._announcement_times = fresh_times | {manifest.version: now}

    def record_download(self, version: int, now: float) -> None:
        if version == self._version:
            return
        # The first download is a whole model, which says nothing about a delta.
        if self._version is not None and version in self._announcement_times:
            started_at = max(self._announcement_times[version], self._downloaded_at)
            error_s = now - started_at - self._download_s
            self._download_s += error_s / 2 if self._download_s else error_s
        self._version, self._downloaded_at = version, now

    def compute_horizon(self, latency_s: float, now: float | None) -> Horizon:
        """With no `now`, return the shortest horizon, which suits any time."""
        step_s = min(self._step_durations_s, default=0.0)
        low_s, high_s = MIN_MARGIN_LIMITS_S
        min_margin_s = min(max(low_s, MIN_MARGIN_STEP_SHARE * step_s), high_s)
        min_margin_s = max(min_margin_s, MIN_MARGIN_LATENCY_FACTOR * latency_s)
        half_distance_s = 0.0 if now is None else self._estimate_distance_s(step_s, now) / 2
        margin_s = max(min_margin_s, min(half_distance_s, MAX_MARGIN_S))
        increment_s = max(min_margin_s * 2 / 3, min(half_distance_s, MAX_INCREMENT_S))
        return Horizon(margin_s, margin_s + increment_s)

    def _estimate_distance_s(self, step_s: float, now: float) -> float:
        """Return the time until the expected switch, or part of that by which it is late."""
        times, version = self._announcement_times, self._version or 0
        pending_times = [time for key, time in times.items() if key > version]
        announced_at = min(pending_times, default=max(times.values(), default=now) + step_s)
        distance_s = announced_at + self._download_s - now
        # A late learner may have stopped, but a late download can end at any moment.
        limit_s = step_s * _LATE_DOWNLOAD_STEP_SHARE if pending_times else step_s or math.inf
        # A switch delays the next download, so a machine that is behind keeps its switches short.
        if len(pending_times) > 1:
            return limit_s
        return min(distance_s, step_s) if distance_s > 0 else min(-distance_s / 2, limit_s)


class Reserver:
    """A lease's reservations only grow, so requests that are lost or reordered never conflict.

    One copy of the weights serves all sequences, so their tokens on an old version must end at
    about the same time. Until shortly before that, new leases still start on the old version.
    """

    def __init__(self, runner: GenerationRunner) -> None:
        self.forecast = SwitchForecast()
        # That of new leases.
        self.lease_version: int | None = None
        # That of new reservations, and the time at which those of lower versions should end.
        self._version: int | None = None
        self._switch_at = -math.inf
        # The value of `_version` before its last change. No lower version is still loaded.
        self._replaced_version: int | None = None
        # By sample ID: the leases that may need more tokens, and those whose seeds are awaited.
        self._partial: dict[int, Assignment] = {}
        self._unconfirmed: dict[int, Assignment] = {}
        self._runner: GenerationRunner = runner
        self._progress: DecodeProgress = runner.progress

    @property
    def has_partial_leases(self) -> bool:
        return bool(self._partial)

    @property
    def is_out_of_seeds(self) -> bool:
        """Whether a running lease has used all the seeds that it has."""
        return any(
            (seeds := assignment.job.position_seeds) is not None
            and self._progress.estimate_token_count(sample_id) >= seeds.token_count
            for sample_id, assignment in self._unconfirmed.items()
        )

    def count_first_tokens(self, latency_s: float, now: float, *, starts_now: bool) -> int:
        """Return how many tokens a new lease should reserve."""
        if not self._runner.is_stepwise:
            return ALL_POSITIONS
        if self.lease_version != self._version:
            # The margin is for the prompt. `extend_leases` makes up for any shortfall.
            return self._convert_to_tokens(max(0.0, self._switch_at - now - latency_s) / 2)
        horizon = self.forecast.compute_horizon(latency_s, now if starts_now else None)
        return self._convert_to_tokens(horizon.target_s)

    def follow_version(
        self, leases: Iterable[Assignment], version: int | None, latency_s: float, now: float
    ) -> float:
        """Move `lease_version` toward `version`, and return when to call again.

        `leases` are the running and the queued ones.
        """
        if self.lease_version == self._version == version:
            return math.inf
        old_count, tokens_per_s = (
            self._count_old_tokens(leases, version or 0),
            self._progress.tokens_per_s,
        )
        if version != self._version:
            self.lease_version = self._replaced_version = self._version
            self._version = version
            self._switch_at = now + (old_count / tokens_per_s if tokens_per_s else 0)
        # A lease takes one round trip to arrive, and its tokens on the new version another.
        due_at = self._switch_at - 2 * latency_s
        if self._runner.is_stepwise and old_count > 0 and now < due_at:
            return due_at
        self.lease_version = version
        return math.inf

    def compute_start_deadline(self, assignment: Assignment) -> float:
        """Return when a queued lease must start, so that its old tokens end at the switch."""
        if self.lease_version == self._version or not self._progress.tokens_per_s:
            return -math.inf
        token_count = min(assignment.lease.token_count, assignment.max_tokens)
        return self._switch_at - token_count / self._progress.tokens_per_s

    def add_lease(self, assignment: Assignment) -> None:
        if assignment.lease.token_count < ALL_POSITIONS:
            self._partial[assignment.lease.sample_id] = assignment

    def remove_lease(self, sample_id: int) -> None:
        self._partial.pop(sample_id, None)
        self._unconfirmed.pop(sample_id, None)

    def list_requests(self) -> list[Reservation]:
        """Return the reservations that the ledger has not confirmed, as many as fit in a demand."""
        requests, segment_count = [], 0
        for sample_id, assignment in self._unconfirmed.items():
            segment_count += len(assignment.job.reservations)
            if segment_count > MAX_SEGMENTS_PER_DEMAND:
                break
            requests.append(Reservation(sample_id, assignment.job.reservations))
        return requests

    def accept_seeds(self, reserved: ReservedTokens) -> None:
        if (assignment := self._unconfirmed.get(reserved.sample_id)) is None:
            return
        job = assignment.job
        if job.position_seeds is None or job.position_seeds.token_count < reserved.token_count:
            seeds = PositionSeeds(job.seed, reserved.token_count, reserved.keys)
            assignment.job = replace(job, position_seeds=seeds)
            self._runner.update_job(assignment.job)
        if reserved.token_count >= count_tokens(job.reservations):
            del self._unconfirmed[reserved.sample_id]

    def extend_leases(
        self, running: Iterable[Assignment], version: int, latency_s: float, now: float
    ) -> tuple[bool, float]:
        """Reserve on `version` as needed. Return whether that happened, and when to call again."""
        progress, horizon = self._progress, self.forecast.compute_horizon(latency_s, now)
        partial = [
            (each, progress.estimate_token_count(each.lease.sample_id))
            # A lease in excess of the slots only finishes its tokens on the old version.
            for each in islice(running, self._runner.slot_count)
            if each.lease.sample_id in self._partial
        ]
        target_count = self._convert_to_tokens(horizon.target_s)
        margin_count = target_count * horizon.margin_s / horizon.target_s

        def count_tokens_ahead() -> float:
            counts = (count_tokens(each.job.reservations) - count for each, count in partial)
            return min(counts, default=math.inf)

        # Leases that will be due soon share the demand. Extending all would cost n² segments.
        is_due = count_tokens_ahead() <= margin_count
        due_count = (margin_count + target_count) / 2 if is_due else -math.inf
        extended = [
            (each, count)
            for each, count in partial
            if each.job.reservations[-1].version < version
            or count_tokens(each.job.reservations) - count <= due_count
        ]
        old_count = progress.tokens_per_s * max(0.0, self._switch_at - now)
        added_count = max(target_count, old_count + target_count - margin_count)
        for assignment, count in extended:
            self._extend_lease(assignment, version, count + old_count, count + added_count)
        if not progress.tokens_per_s:
            return bool(extended), math.inf
        delay_s = (count_tokens_ahead() - margin_count) / progress.tokens_per_s
        return bool(extended), now + delay_s + _TIMER_SLACK_S

    def _count_old_tokens(self, leases: Iterable[Assignment], version: int) -> float:
        """Return the most tokens that a lease may yet generate on versions below `version`."""
        counts = [0.0]
        for assignment in leases:
            job = assignment.job
            stop = count_tokens(each for each in job.reservations if each.version < version)
            count = self._progress.estimate_token_count(job.sample_id)
            counts.append(min(stop, assignment.max_tokens) - count)
        return max(counts)

    def _extend_lease(
        self, assignment: Assignment, version: int, switch_position: float, token_count: float
    ) -> None:
        def extend(segments: Segments, segment_version: int, total_count: float) -> Segments:
            is_whole = total_count >= assignment.max_tokens
            return extend_segments(
                segments, segment_version, ALL_POSITIONS if is_whole else round(total_count)
            )

        job = assignment.job
        segments = job.reservations
        last_version, old_version = segments[-1].version, self._replaced_version
        # Until the switch only `old_version` is decoded, so a lease that missed it would idle.
        if (
            old_version is not None
            and last_version <= old_version < version
            and old_version in (last_version, self.lease_version)
        ):
            segments = extend(segments, old_version, switch_position)
        segments = extend(segments, version, max(token_count, count_tokens(segments) + 1))
        if segments != job.reservations:
            assignment.job = replace(job, reservations=segments)
            self._runner.update_job(assignment.job)
            self._unconfirmed[job.sample_id] = assignment
            if count_tokens(segments) == ALL_POSITIONS:
                del self._partial[job.sample_id]

    def _convert_to_tokens(self, duration_s: float) -> int:
        tokens_per_s: float = self._progress.tokens_per_s
        # The next token can take long, so a slow sequence still reserves one more.
        count = 1 + math.ceil(tokens_per_s * duration_s) if tokens_per_s else INITIAL_TOKEN_COUNT
        return min(count, ALL_POSITIONS)
