"""Decides which of the checks that this process holds make progress, and so keep their leases.

The ledger also offers any other check to the other verifiers, and the first result counts.
"""

import math
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from functools import cache
from itertools import takewhile

from rollex.protocol.limits import CHECK_LEASE_MS
from rollex.protocol.samples import Sample

_LEASE_S = CHECK_LEASE_MS / 1000
_RENEWAL_INTERVAL_S = _LEASE_S / 3
# A plug-in reports nothing during a call, so a call is taken to hang once it has run this many
# times as long as the slowest recent call of its size.
_HANG_FACTOR = 8
_MIN_HANG_S = 2.0
# Until a call of the kind has succeeded.
INITIAL_HANG_S = 15.0
_DECAY_PER_CALL = 0.99


@dataclass(eq=False, slots=True)
class Lease:
    """The checks of one call of the runner. `started_at` is None while they wait for a slot."""

    is_audit: bool
    samples: Sequence[Sample]
    renewed_at: float
    started_at: float | None = None

    @property
    def size(self) -> int:
        return max(
            1, sum(s.token_count for s in self.samples) if self.is_audit else len(self.samples)
        )


_CURRENT_LEASE: ContextVar[Lease | None] = ContextVar("current_lease", default=None)


def restart_hang_timer() -> None:
    """Call this before a further call of the runner under the current task's lease.

    The hang limit is for one call, and a self-test makes several in series.
    """
    if (lease := _CURRENT_LEASE.get()) is not None and lease.started_at is not None:
        lease.started_at = time.monotonic()


class Leases:
    """A check that waits for its payload or its weights has no `Lease`."""

    def __init__(self) -> None:
        # In order of `renewed_at`.
        self._leases: dict[Lease, None] = {}
        # By `is_audit`: the time for one token of an audit, or for one rescore.
        self._unit_durations_s: dict[bool, float] = {}
        self._finished_at = -math.inf

    @contextmanager
    def hold_lease(self, samples: Sequence[Sample], *, is_audit: bool) -> Iterator[Lease]:
        lease = Lease(is_audit, samples, time.monotonic())
        self._leases[lease] = None
        token = _CURRENT_LEASE.set(lease)
        try:
            yield lease
        finally:
            _CURRENT_LEASE.reset(token)
            del self._leases[lease]
            if lease.started_at is not None:
                self._finished_at = time.monotonic()

    def record_success(self, lease: Lease, duration_s: float) -> None:
        """Only for a call that did all of its work, which one that found a mismatch may not."""
        previous_s = _DECAY_PER_CALL * self._unit_durations_s.get(lease.is_audit, 0.0)
        self._unit_durations_s[lease.is_audit] = max(previous_s, duration_s / lease.size)

    def take_renewals(self) -> tuple[list[int], list[int]]:
        """Return the sample IDs of the rescores and of the audits that are due for a renewal."""
        now = time.monotonic()
        renewed_ids: tuple[list[int], list[int]] = ([], [])
        due = [*takewhile(lambda each: now - each.renewed_at >= _RENEWAL_INTERVAL_S, self._leases)]

        @cache
        def is_queue_moving(is_audit: bool) -> bool:
            """Rescores that wait only for long audits are better done by another verifier."""
            return now - self._finished_at < _LEASE_S or any(
                each.is_audit == is_audit and self._is_running(each, now) for each in self._leases
            )

        for lease in due:
            is_waiting = lease.started_at is None
            if is_queue_moving(lease.is_audit) if is_waiting else self._is_running(lease, now):
                lease.renewed_at = now
                self._leases[lease] = self._leases.pop(lease)
                renewed_ids[lease.is_audit].extend([sample.sample_id for sample in lease.samples])
        return renewed_ids

    def _is_running(self, lease: Lease, now: float) -> bool:
        if lease.started_at is None:
            return False
        unit_s = self._unit_durations_s.get(lease.is_audit)
        limit_s = INITIAL_HANG_S if unit_s is None else _HANG_FACTOR * unit_s * lease.size
        return now - lease.started_at < max(limit_s, _MIN_HANG_S)
