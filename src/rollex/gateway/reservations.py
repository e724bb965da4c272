"""Turns a connection's reservations into the ledger's records, and their results into seeds."""

from rollex.protocol.limits import MAX_LEASES_PER_SESSION
from rollex.protocol.messages import Grant, Reservation, ReservedTokens
from rollex.protocol.operations import SessionUpdates, UpdateSessions
from rollex.protocol.samples import Lease
from rollex.protocol.seeds import ALL_POSITIONS, disclose_keys
from rollex.protocol.segments import Segment, Segments, count_tokens

# A reservation, the index of its record in the operation, and, if that record is an increment,
# the task's seed and noise key.
PendingReservation = tuple[Reservation, int, tuple[int, bytes] | None]


class ReservationCache:
    """The newest leases' secrets, and segments that the ledger has confirmed.

    A reservation that only lengthens the last of those segments is logged as an increment. No seed
    is disclosed before the ledger has accepted its reservation, in either form.
    """

    __slots__ = ("_entries", "_worker_id")

    def __init__(self, worker_id: int) -> None:
        self._worker_id = worker_id
        # By sample ID, oldest first.
        self._entries: dict[int, tuple[Segments, tuple[int, bytes]]] = {}

    def add_lease(self, lease: Lease, held_count: int) -> None:
        """`lease` still has its noise key. The session holds about `held_count` leases."""
        entries = self._entries
        if lease.token_count < ALL_POSITIONS:
            segments = (Segment(lease.version, lease.token_count),)
            entries[lease.sample_id] = segments, (lease.seed, lease.keys)
        while len(entries) > 2 * held_count + 2 or len(entries) > MAX_LEASES_PER_SESSION:
            del entries[next(iter(entries))]

    def add_records(
        self, operation: UpdateSessions, reservations: list[Reservation]
    ) -> list[PendingReservation]:
        pending: list[PendingReservation] = []
        for reservation in reservations:
            sample_id, segments = reservation.sample_id, reservation.segments
            known, secret = self._entries.get(sample_id, ((), None))
            if known and known[-1].version == segments[-1].version and known[:-1] == segments[:-1]:
                pending.append((reservation, len(operation.increments), secret))
                operation.increments.append((sample_id, len(known) - 1, segments[-1].token_count))
            else:
                pending.append((reservation, len(operation.extensions), None))
                operation.extensions.append((self._worker_id, sample_id, segments))
        return pending

    def disclose_seeds(
        self, pending: list[PendingReservation], result: SessionUpdates, grant: Grant
    ) -> None:
        for reservation, index, secret in pending:
            sample_id, entries = reservation.sample_id, self._entries
            if secret is None:
                secret = result.secrets[index]
                if secret and (sample_id in entries or len(entries) < MAX_LEASES_PER_SESSION):
                    entries[sample_id] = reservation.segments, secret
            elif index in result.refused_indexes:
                secret = None
            if secret is None:
                grant.cancelled_sample_ids.append(sample_id)
            else:
                token_count = count_tokens(reservation.segments)
                keys = disclose_keys(secret[0], secret[1], token_count)
                grant.reserved.append(ReservedTokens(sample_id, secret[0], token_count, keys))
