"""The ledger's record of a sample, from its lease to its terminal state."""

from enum import IntEnum

from msgspec import Struct

from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.run import SamplingParameters
from rollex.protocol.seeds import ALL_POSITIONS
from rollex.protocol.segments import Segments


class SampleState(IntEnum):
    """States in lifecycle order. A re-execution moves a sample back to ACKNOWLEDGED."""

    LEASED = 0
    COMMITTED = 1  # only in states of 0.6.0 and earlier
    ACKNOWLEDGED = 2
    VERIFIED = 3
    CLAIMED = 4
    # Terminal states.
    CONSUMED = 5  # sealed into a batch
    ABANDONED = 6  # never acknowledged
    DUPLICATE = 7  # a volunteer's check of another worker's sample
    REJECTED = 8  # verification failed or was inconclusive
    EXPIRED = 9  # its version lag exceeded max_lag
    EXCLUDED = 10  # its worker was banned
    EVALUATED = 11  # verified, and of a held-out set

    @property
    def is_terminal(self) -> bool:
        return self >= SampleState.CONSUMED


# The payloads of samples that end in these states are retained for `rollex export`.
EXPORTABLE_STATES = frozenset({SampleState.CONSUMED, SampleState.EVALUATED})


class Lease(Struct, frozen=True, array_like=True, gc=False):
    """The problem and seed of one sample, and the version of its first `token_count` tokens."""

    sample_id: int
    task_id: int
    problem_index: int
    seed: int
    version: int
    # None for those of the run's description.
    sampling: SamplingParameters | None = None
    # The description's environment would give another score, so the worker reports none.
    has_changed_rewards: bool = False
    # As in `ReservedTokens`.
    token_count: int = ALL_POSITIONS
    keys: bytes = b""


class Sample(Struct, array_like=True, gc=False):
    """One lease of a task to a worker, and what became of it."""

    sample_id: int
    task_id: int
    problem_index: int
    seed: int
    # That of the first token.
    version: int
    worker_id: int
    leased_at_ms: int
    # The session that holds the lease; 0 once the lease is lost or the sample is revealed.
    session_id: int
    # For a volunteer's check, the sample that this one repeats.
    repeated_sample_id: int | None = None
    state: SampleState = SampleState.LEASED
    # Evidence for a ban. A terminal sample keeps only the commitment; an archived one, a prefix.
    commitment: bytes = b""
    signature: bytes = b""
    salt: bytes = b""
    # Empty until the sample is acknowledged.
    payload_digest: bytes = b""
    payload_size: int = 0
    token_count: int = 0
    # The verifier's score, never the worker's.
    reward: float | None = None
    is_reexecuted: bool = False
    # The base version of the step that consumed the sample.
    step: int | None = None
    # Empty if `version` generated every token.
    segments: Segments = ()
    # The first tokens, which were too old to be trained on in `step`.
    context_token_count: int = 0
    # Those of its group, where they differ from the run's description. With these copies, no check
    # of a sample depends on how current the checker's view of the run is.
    sampling: SamplingParameters | None = None
    encoded_environment: bytes = b""
    # Whether a learner has withheld it from a seal.
    was_withheld: bool = False
    # The secret from which each position's seed derives. Empty if 0.6.0 or earlier leased it.
    noise_key: bytes = b""
    # The versions to which its tokens are bound. Empty once it is acknowledged or has ended.
    reservations: Segments = ()
    # Of the vote that set `reward`. See `rollex.protocol.scores`.
    score_status_code: int = 0
    encoded_components: bytes = b""
    # The blob that holds the payload. Empty if that holds nothing else, as in 0.6.0 and earlier.
    bundle_digest: bytes = b""
    payload_offset: int = 0

    @property
    def blob_digest(self) -> bytes:
        return self.bundle_digest or self.payload_digest

    @property
    def newest_version(self) -> int:
        return self.segments[-1].version if self.segments else self.version

    def has_version(self, version: int) -> bool:
        return self.version == version or any(s.version == version for s in self.segments)


class GroupStatistics(Struct, array_like=True, gc=False):
    """Reward statistics over the members of a group that are sealed so far."""

    count: int = 0
    mean: float = 0.0
    squared_deviation_sum: float = 0.0


def get_page_index(sample_id: int) -> int:
    """Return the archive page of a sample. IDs start at 1."""
    return (sample_id - 1) // SAMPLES_PER_ARCHIVE_PAGE
