"""The `[run]` table of the configuration, which the learner stores in the ledger."""

from typing import Annotated

from msgspec import Meta, Struct

from rollex.protocol.limits import MAX_LAG
from rollex.protocol.rewards import BaselineKind
from rollex.protocol.run import PluginSpec, SamplingParameters

_Share = Annotated[float, Meta(ge=0, le=1)]
_Positive = Annotated[int, Meta(ge=1, le=10**9)]
_Quantity = Annotated[float, Meta(ge=0, le=1e12)]


class VerificationSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # The secret, uniform draw for re-execution.
    min_audit_rate: _Share = 0.05
    # Idle verifier slots re-execute more samples, riskiest first, up to this share in all.
    max_audit_rate: _Share = 1.0
    # How long a rescored sample waits for an idle verifier slot before it can be claimed.
    audit_hold_s: _Quantity = 2.0
    # After n samples, an identity's next is re-executed at the rate probation_count /
    # (probation_count + n). It is on probation, as a newcomer, until this many have passed.
    probation_count: Annotated[int, Meta(ge=0, le=10**6)] = 12
    # Share of samples that a second volunteer repeats. A check finds forgeries that verifiers
    # have no capacity for, but costs one sample of fleet output, so it is off. Set it when the
    # policy is bit-exact and verifiers are the scarcer resource: journal/volunteer-checkers.md.
    checker_rate: _Share = 0.0
    # Give checks to slots that admission control leaves idle. The checks cost no goodput, but
    # use the volunteers' power while the learner is slow, so it is off. Set it when the fleet
    # offers more than the learner takes and volunteers agree: journal/volunteer-checkers.md.
    check_with_idle_slots: bool = False

    def __post_init__(self) -> None:
        if self.max_audit_rate < self.min_audit_rate:
            raise ValueError(
                f"max_audit_rate {self.max_audit_rate} is below "
                f"min_audit_rate {self.min_audit_rate}"
            )

    @property
    def has_volunteer_checks(self) -> bool:
        return self.checker_rate > 0.0 or self.check_with_idle_slots


class RetentionSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # Limits on payloads that are kept only for export.
    payload_limit_mb: _Quantity = 2000.0
    payload_age_hours: _Quantity = 24.0
    # Each bundle costs memory on the ledger nodes, so older ones are merged into large blobs.
    max_unbundled_payloads: _Positive = 500_000
    # Limit on old weights that are kept only to reproduce bans.
    evidence_limit_mb: _Quantity = 10_000.0
    # Earlier checkpoints and their weights, from which `rollex run new` can start.
    keep_checkpoint_every_versions: _Positive = 500
    kept_checkpoint_count: Annotated[int, Meta(ge=0, le=100)] = 2
    # Disk space of each ledger node. Near it, retention shrinks first and then leases stop.
    disk_limit_mb: Annotated[float, Meta(gt=0, le=1e12)] | None = None


class RunSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """The fields up to `group_size` are fixed when the run is created."""

    policy: PluginSpec = PluginSpec("transformer")
    environment: PluginSpec = PluginSpec("arithmetic")
    sampling: SamplingParameters = SamplingParameters()
    keep_references_private: bool = False
    group_size: Annotated[int, Meta(ge=1, le=1024)] = 8
    max_lag: Annotated[int, Meta(ge=0, le=MAX_LAG)] = 4
    # Above `max_lag`, a sample's older first tokens are delivered as context instead of making it
    # stale. It is off because the trainer must then use `build_sequence`. Set it when many samples
    # take longer than `max_lag` steps, to keep their newer tokens: journal/context-tokens.md.
    max_context_lag: Annotated[int, Meta(ge=0, le=MAX_LAG)] | None = None
    min_batch_samples: _Positive = 256
    max_batch_samples: _Positive = 256
    # A task is closed after it has failed on this many leases.
    max_attempts: _Positive = 3
    verification: VerificationSettings = VerificationSettings()
    retention: RetentionSettings = RetentionSettings()
    # PROBLEM_SET shrinks every baseline toward the set's earlier rewards. With groups of 2, the
    # built-in model then needs far fewer tokens. It is off because large models are untested, no
    # sample skips the backward pass, and it favors length if many long samples are lost. Set it
    # with small groups when generation is the bottleneck: journal/advantage-baseline.md.
    baseline: BaselineKind = BaselineKind.GROUP
    # A restarted learner goes on if it recomputes a published version differently. It is off
    # because that comparison also catches a checkpoint that lacks part of the trainer's state. Set
    # it for a trainer that is not bit-exact, as on GPUs: journal/deferred-checkpoints.md.
    allow_inexact_replay: bool = False
    # While this is the latest version, an inexact replay may differ by any amount.
    unchecked_replay_version: int | None = None

    @property
    def context_lag_limit(self) -> int:
        return self.max_lag if self.max_context_lag is None else self.max_context_lag

    def __post_init__(self) -> None:
        if self.context_lag_limit < self.max_lag:
            raise ValueError(
                f"max_context_lag {self.max_context_lag} is below max_lag {self.max_lag}"
            )
        if self.max_batch_samples < self.min_batch_samples:
            raise ValueError(
                f"max_batch_samples {self.max_batch_samples} is below "
                f"min_batch_samples {self.min_batch_samples}"
            )


FIXED_SETTINGS = ("policy", "environment", "sampling", "keep_references_private", "group_size")
