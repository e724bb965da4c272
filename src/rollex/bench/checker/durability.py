"""P1, acknowledged means durable, and P5, no quorum means no acknowledgement."""

from collections.abc import Iterator
from functools import cached_property

from rollex.bench.checker.bans import find_catches
from rollex.bench.checker.index import OPEN_STATES, HistoryIndex, RunningMaximum, Violation
from rollex.bench.history.records import (
    Fault,
    Judgement,
    Lease,
    Method,
    Read,
    Record,
    Result,
    Reveal,
    StatusRead,
)
from rollex.protocol.cells import get_sample_cell_index

# Refusals that deny that the sample was ever acknowledged.
_DENIALS = ("unknown_lease", "not_found", "duplicate")
_LEDGER_NODE_COUNT = 3


def check_durability(index: HistoryIndex) -> Iterator[Violation]:
    judge = _ReadJudge(index)
    for read in index.history.get_records(Read):
        acknowledgement = index.acknowledgements.get(read.sample_id)
        if acknowledgement is None or not index.is_before(acknowledgement, read):
            continue
        if defect := judge.find_defect(acknowledgement, read):
            yield Violation(
                _name_predicate(index, acknowledgement, read),
                f"acknowledged sample {read.sample_id} reads as {read.state}, {defect}",
            )
    for status_read in index.history.get_records(StatusRead):
        for sample_id, acknowledgement in index.acknowledgements.items():
            is_in_cell = get_sample_cell_index(sample_id) == status_read.cell_index
            is_unknown = is_in_cell and sample_id > status_read.last_sample_id
            if is_unknown and index.is_before(acknowledgement, status_read):
                yield Violation(
                    _name_predicate(index, acknowledgement, status_read),
                    f"acknowledged sample {sample_id} is above ID {status_read.last_sample_id}",
                )
    yield from _check_retries(index)
    yield from _check_leases(index)


def check_quorum(index: HistoryIndex) -> Iterator[Violation]:
    error_s = index.clock_error_s
    for sample_id, acknowledgement in index.acknowledgements.items():
        for started_at, ended_at in index.list_outages(sample_id):
            if not started_at < acknowledgement.returned_at < ended_at - error_s:
                continue
            if index.reveal_attempts[sample_id][0].invoked_at > started_at + error_s:
                yield Violation(
                    "P5a",
                    f"sample {sample_id} was first revealed and acknowledged between "
                    f"{started_at:.3f} and {ended_at:.3f}, with no quorum",
                )


class _ReadJudge:
    """Decides whether the rest of the history justifies the state that a read returned."""

    def __init__(self, index: HistoryIndex) -> None:
        self._index = index
        self._catches = find_catches(index, include_timeouts=True)
        error_s = index.clock_error_s
        self._attempted_versions = RunningMaximum(
            index.publish_attempts, lambda call: call.invoked_at - error_s, lambda c: c.version
        )
        self._attempted_checkpoints = RunningMaximum(
            (call for call in index.publish_attempts if call.has_checkpoint),
            lambda call: call.invoked_at - error_s,
            lambda call: call.version,
        )

    def find_defect(self, acknowledgement: Reveal, read: Read) -> str | None:
        if read.payload_digest not in (b"", acknowledgement.payload_digest):
            return "with another payload"
        if read.state in OPEN_STATES:
            return None if read.payload_digest else "without its payload"
        if read.state == "consumed":
            return self._judge_consumed(read)
        if read.sample_id in self._index.trained_steps:
            return "but it was trained on"
        return self._judge_discarded(acknowledgement, read)

    def _judge_consumed(self, read: Read) -> str | None:
        """A sample outside the lineage can only be in the step that the run left unfinished."""
        step = self._index.trained_steps.get(read.sample_id, self._index.final_version)
        is_covered = step < self._attempted_checkpoints.get_maximum(read.returned_at)
        if not (is_covered or read.payload_digest):
            return "with neither its payload nor a checkpoint that includes it"
        return None

    def _judge_discarded(self, acknowledgement: Reveal, read: Read) -> str | None:
        match read.state:
            case "expired":
                latest_version = self._attempted_versions.get_maximum(read.returned_at)
                lag = latest_version - acknowledgement.version
                is_stale = self._index.is_stale(acknowledgement, latest_version)
                return None if is_stale else f"at a lag of only {lag}"
            case "excluded":
                is_caught = self._can_ban_precede(acknowledgement.worker, read)
                return None if is_caught else "but its worker had not been caught"
            case "duplicate":
                has_rival = read.sample_id in self._repeated_sample_ids
                return None if has_rival else "but no other sample has its key"
            case "rejected":
                has_cause = any(
                    self._index.has_verdict(read.sample_id, method, judgement, read)
                    for method in Method
                    for judgement in (Judgement.FAIL, Judgement.INCONCLUSIVE)
                )
                return None if has_cause else "but no check of it failed"
        return "so it is lost"

    def _can_ban_precede(self, worker: int, read: Read) -> bool:
        catches = self._catches.get(worker, [])
        return not all(self._index.is_before(read, catch) for catch in catches)

    @cached_property
    def _repeated_sample_ids(self) -> set[int]:
        """The revealed samples that share their key with another revealed sample."""
        first_by_key: dict[tuple[int, int], int] = {}
        repeated: set[int] = set()
        for sample_id, lease in self._index.leases.items():
            if sample_id in self._index.reveal_attempts:
                first = first_by_key.setdefault((lease.task_id, lease.seed), sample_id)
                if first != sample_id:
                    repeated.update((first, sample_id))
        return repeated


def _name_predicate(index: HistoryIndex, acknowledgement: Reveal, read: Record) -> str:
    """Name the variant of P1a that the faults around the lost sample put to the test."""
    outages = index.list_outages(acknowledgement.sample_id)
    if any(start <= acknowledgement.returned_at <= end for start, end in outages):
        return "P5b"
    crashes = [
        fault
        for fault in index.history.get_records(Fault)
        if fault.kind in ("kill", "power_loss")
        and fault.disabled_nodes
        and acknowledgement.invoked_at <= fault.invoked_at <= read.returned_at
    ]
    unpowered_nodes = {
        node for fault in crashes if fault.kind == "power_loss" for node in fault.disabled_nodes
    }
    if len(unpowered_nodes) == _LEDGER_NODE_COUNT:
        return "P1c"
    return "P1b" if crashes else "P1a"


def _check_retries(index: HistoryIndex) -> Iterator[Violation]:
    for call in index.history.get_records(Reveal):
        first = index.acknowledgements.get(call.sample_id)
        if first is None or first is call:
            continue
        is_same = (call.worker, call.payload_digest) == (first.worker, first.payload_digest)
        if call.result is Result.OK and not is_same:
            yield Violation("P1a", f"sample {call.sample_id} was acknowledged with two payloads")
        elif is_same and call.reason in _DENIALS and index.is_before(first, call):
            yield Violation(
                "P1a",
                f"a retry of acknowledged sample {call.sample_id} was refused as {call.reason}",
            )


def _check_leases(index: HistoryIndex) -> Iterator[Violation]:
    """A ledger that reuses a sample ID has forgotten a committed entry."""
    for lease in index.history.get_records(Lease):
        first = index.leases[lease.sample_id]
        if _get_terms(lease) != _get_terms(first):
            yield Violation("P1a", f"sample ID {lease.sample_id} names two leases")


def _get_terms(lease: Lease) -> tuple[int, ...]:
    return lease.worker, lease.task_id, lease.seed, lease.version
