"""The records of a cell's verification."""

from enum import IntEnum
from typing import NamedTuple

from msgspec import Struct, field

from rollex.protocol.commands import Certainty, Outcome
from rollex.protocol.records import Trust, UndecidedChecks
from rollex.protocol.samples import Sample

_DEBT_PAYMENT_PER_SAMPLE = 0.5


class AuditKind(IntEnum):
    """Why a sample is re-executed, in order of priority."""

    FLOOR = 0
    SUSPICION = 1
    PROBATION = 2
    SPARE = 3
    # A second host's vote on a rescore or an audit that one vote has passed.
    REPEAT = 4


class Vote(Struct, frozen=True, array_like=True, gc=False):
    """A host's `Verdict`. An audit's `reward` is 0."""

    host: str
    outcome: Outcome
    reward: float = 0.0
    certainty: Certainty = Certainty.REPRODUCIBLE
    detail: str = ""
    encoded_components: bytes = b""
    time_ms: int = 0
    # It still contests the claim, but agrees with no other vote. Its host may vote again.
    is_expired: bool = False
    # Whether its host has been given the check again. See `list_rerun_hosts`.
    has_rerun: bool = False


class VerifierExit(Struct, frozen=True, array_like=True, gc=False):
    """A process that timed out while it held a check."""

    host: str
    verifier_id: int
    time_ms: int


class QueueKey(NamedTuple):
    """All that decides who may take a check, so that a verifier takes or skips a whole queue."""

    kind: AuditKind = AuditKind.FLOOR
    # Whether a vote has contradicted or doubted the worker's claim.
    is_disputed: bool = False
    voted_hosts: tuple[str, ...] = ()
    # With one entry for each error and each exit.
    failed_hosts: tuple[str, ...] = ()
    exit_count: int = 0
    # The verifiers that still have the check, under an expired lease.
    holder_ids: tuple[int, ...] = ()
    # They are preferred, since a vote that repeats an expired one decides however late it is.
    expired_hosts: tuple[str, ...] = ()
    # If there are any, another host has a lease on the check, and only these may take it.
    rerun_hosts: tuple[str, ...] = ()


class Check(Struct, array_like=True, gc=False):
    """A pending rescore or audit."""

    worker_id: int
    started_at_ms: int
    # The reward of the PASS that the worker claims. A generation claims that its audit passes.
    claim: float | None
    # None while it is in `Worker.deferred_rescore_ids`, or is leased and waits for no rerun.
    queue_key: QueueKey | None = None
    # Of a rescore: its sample's secret draw, and the digest of `RevealSample`.
    audit_draw: float = 0.5
    generation_digest: bytes | None = None
    # A copy, which pins the payload, so that the check can outlive the sample. Otherwise a forger
    # could reveal so late that every drawn sample expires unchecked. A rescore gets one as needed.
    sample: Sample | None = None
    votes: tuple[Vote, ...] = ()
    exits: tuple[VerifierExit, ...] = ()
    # Whether a host has voted for a ban. It stays set if that host is retired.
    is_suspected: bool = False
    kind: AuditKind = AuditKind.FLOOR
    # The worker's credit before the draw, or else when the audit or the suspicion began.
    credit: Trust | None = None
    # The account of the volunteer checker whose accusation caused the audit.
    accuser: str | None = None
    # The run ID that the worker signed, if a restore has since changed it.
    earlier_run_id: bytes | None = None

    @property
    def is_optional(self) -> bool:
        """Whether it only tests a host. It then holds no sample, and its end changes none."""
        return self.kind is AuditKind.REPEAT and not self.is_suspected


class CheckId(NamedTuple):
    is_audit: bool
    sample_id: int


class Voter(Struct):
    """A verifier host. See `VoterStatus`."""

    is_standby: bool = False
    outvoted_count: int = 0
    unresolved_count: int = 0
    unconfirmed_count: int = 0
    # By `is_audit`, the kinds that it has named. None until it polls.
    pools: tuple[bool, bool] | None = None
    # By `is_audit`, how many of its verifiers have ended with such checks since its last result.
    exit_counts: list[int] = field(default_factory=lambda: [0, 0])
    # By account, the claims that it confirmed and two hosts refuted, since it last refuted one.
    refuted_counts: dict[str, int] = {}

    def can_vote(self, is_audit: bool) -> bool:
        return self.pools is None or self.pools[is_audit]


class Assignments(Struct):
    """One verifier's rescores, or its audits. Both dicts are keyed by sample ID, oldest first."""

    assigned_at_ms: dict[int, int] = {}
    # Only those whose lease has not expired.
    renewed_at_ms: dict[int, int] = {}
    # The assignment that a repeat of `Verifier.sequence` gets again.
    last_ids: list[int] = []
    # When it last renewed one, reported a result, or asked for one while it had none.
    last_progress_ms: int = 0
    # Whether the last one that it reported was an error.
    is_failing: bool = False
    # Those that it took after its host had voted on them.
    rerun_ids: dict[int, None] = {}


class Verifier(Struct):
    """One process."""

    host: str
    audit_capacity: int
    last_seen_ms: int
    sequence: int = -1
    # Indexed by `is_audit`.
    assignments: list[Assignments] = field(default_factory=lambda: [Assignments(), Assignments()])
    pools: tuple[bool, bool] = (True, True)
    # Extends its timeouts while the ledger is slow to answer it.
    grace_ms: int = 0


class RejectionDebt(Struct, frozen=True, array_like=True, gc=False):
    """As of the worker's `acknowledged_count`."""

    amount: float
    acknowledged_count: int

    def compute_amount(self, acknowledged_count: int) -> float:
        sample_count = acknowledged_count - self.acknowledged_count
        return max(0.0, self.amount - _DEBT_PAYMENT_PER_SAMPLE * sample_count)


class VerificationState(Struct):
    """Lists of two are indexed by `is_audit`. Checks are keyed by sample ID, oldest first."""

    voters: dict[str, Voter] = {}
    retired_hosts: dict[str, None] = {}
    excluded_host: str | None = None
    # By `build_scorer_key`, the scorers that two hosts have reported to have no true score.
    subjective_scorer_keys: dict[str, None] = {}
    verifiers: dict[int, Verifier] = {}
    # The last `sequence` of each verifier that has timed out or exited, oldest first.
    ended_verifier_sequences: dict[int, int] = {}

    rescores: dict[int, Check] = {}
    audits: dict[int, Check] = {}
    # Each queue maps a sample ID to the time at which it was added. None is empty.
    queues: list[dict[QueueKey, dict[int, int]]] = field(default_factory=lambda: [{}, {}])
    # By worker ID, its checks with `is_suspected`. None of its samples is verified.
    suspicions: dict[int, list[CheckId]] = {}
    # The checks that have had a vote, an exit or an expired lease, with the time of the first.
    delayed_checks: dict[tuple[bool, int], int] = {}
    # By worker ID.
    undecided_checks: dict[int, UndecidedChecks] = {}

    # Workers whose unconsumed samples need audits, which ticks and seals start.
    probation_queue: dict[int, None] = {}
    # Rescored samples that wait for spare capacity: their deadlines and their risks.
    hold_deadlines: dict[int, int] = {}
    hold_risks: dict[int, float] = {}
    # How many more samples are held because of recent spare audits.
    hold_credit: int = 0
    # Those of them that a volunteer may still repeat, with the digests of their generations.
    checkable_ids: dict[int, bytes | None] = {}
    audit_credit: float = 0.0
    checker_credit: float = 0.0
    # A sample that a volunteer is repeating, mapped to that volunteer's sample.
    volunteer_checks: dict[int, int] = {}
    # For each of those, its value in `checkable_ids`.
    repeated_digests: dict[int, bytes | None] = {}
    accusation_counts: dict[str, int] = {}

    # A moving average over the audits that were not spare, from assignment to PASS.
    audit_latency_ms: float = 0.0
    # The share of that average which is measured. The rest is its initial value, 0.
    audit_latency_weight: float = 0.0
    # As of the last scan: whether a backlog stops admission, the workers with a long check, and the
    # tasks of the groups that those hold.
    is_behind: bool = False
    delayed_worker_ids: dict[int, None] = {}
    delayed_task_count: int = 0
    # A scan that has visited many checks delays the next one.
    next_delay_scan_ms: int = 0
    # The rescores that no longer hold their workers' later samples, each with whether it has had
    # to wait for an offline host.
    skipped_rescores: dict[int, bool] = {}
    # How many were skipped since a rescore last passed.
    skipped_streak: int = 0
    # As of the last scan, the audits on which every online host has voted, but none for a ban.
    audits_blocked_at_ms: dict[int, int] = {}
    # By worker ID.
    rejection_debts: dict[int, RejectionDebt] = {}
    # The sum of `Tick.paused_ms`. See `CellState.check_time_ms`.
    paused_ms: int = 0
    # When the budget for repeats is whole again. See `start_repeats`.
    repeat_debt_end_ms: list[int] = field(default_factory=lambda: [0, 0])
    # By version, the audits whose samples have a token of it.
    audit_counts: dict[int, int] = {}

    def get_checks(self, is_audit: bool) -> dict[int, Check]:
        return self.audits if is_audit else self.rescores

    def count_voters(self, is_audit: bool) -> int:
        return sum(voter.can_vote(is_audit) for voter in self.voters.values())

    def list_verifiers(self, is_audit: bool) -> list[Verifier]:
        return [verifier for verifier in self.verifiers.values() if verifier.pools[is_audit]]
