"""What a trainer receives from `LearnerClient`, and what it hands back."""

import math
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np
from msgspec import Struct, field
from msgspec.structs import astuple, replace
from numpy.typing import NDArray

from rollex.environments.interface import ScoreStatus
from rollex.protocol.batches import BatchContents, SampleRecord
from rollex.protocol.errors import ConfigError
from rollex.protocol.limits import MAX_RANK_COUNT
from rollex.protocol.payloads import Generation
from rollex.protocol.rewards import Baseline
from rollex.protocol.run import INITIAL_SET_NAME, Problem
from rollex.protocol.samples import GroupStatistics
from rollex.protocol.scores import SCORE_STATUSES, decode_components
from rollex.weights.parallel import Buffer

# Keeps an advantage bounded when a group's rewards barely differ.
_DEVIATION_EPSILON = 1e-6


class TrainingSequence(Struct, frozen=True, eq=False):
    """A prompt, any context tokens, and then the tokens to train on.

    Only those have `log_probabilities`. The last `len(target_ids)` outputs of a forward pass over
    `input_ids` predict `target_ids`. `loss_mask` is False for each of `target_ids` that is a tool's
    output, whose log-probability is given as 0.
    """

    token_ids: NDArray[np.int64]
    log_probabilities: NDArray[np.float32]
    loss_mask: NDArray[np.bool_]

    @property
    def input_ids(self) -> NDArray[np.int64]:
        return self.token_ids[:-1]

    @property
    def target_ids(self) -> NDArray[np.int64]:
        return self.token_ids[-len(self.log_probabilities) :]


class TrainingSample(Struct, gc=False):
    """A verified sample. `record` has its seed, version, worker and the verifier's reward.

    `advantage` is the reward standardized against `baseline`. The seal sets both.
    """

    record: SampleRecord
    problem: Problem
    _generation: Generation
    payload: bytes
    advantage: float = 0.0
    baseline: Baseline | None = None
    set_name: str = INITIAL_SET_NAME

    @property
    def score_status(self) -> ScoreStatus | None:
        """None for a sample that 0.6.0 or earlier has scored."""
        status = SCORE_STATUSES[self.record.score_status_code]
        return None if status is None else ScoreStatus(status)

    @property
    def reward_components(self) -> dict[str, float]:
        """The verifier's `Score.components`."""
        return decode_components(self.record.encoded_components)

    @property
    def generation(self) -> Generation:
        """The sampled tokens, if all of them may be trained on."""
        if self.record.context_token_count:
            raise ConfigError(
                f"the first {self.record.context_token_count} tokens of sample "
                f"{self.record.sample_id} are context; with run.max_context_lag above "
                "run.max_lag, use sample.build_sequence instead of sample.generation"
            )
        self._check_no_observations()
        return self._generation

    @property
    def completion_length(self) -> int:
        """The number of tokens after the prompt, including context and observations."""
        return self._generation.count_all_tokens()

    def build_sequence(
        self, prompt_ids: Sequence[int], *, applies_loss_mask: bool = False
    ) -> TrainingSequence:
        """An episode needs `applies_loss_mask`, so that no trainer trains on a tool's output."""
        if not applies_loss_mask:
            self._check_no_observations()
        token_ids, log_probabilities, loss_mask = self._generation.build_transcript()
        if start := self.record.context_token_count:
            start = np.flatnonzero(loss_mask).item(start)
        return TrainingSequence(
            np.concatenate([np.array(prompt_ids, np.int64), token_ids]),
            log_probabilities[start:],
            loss_mask[start:],
        )

    def _check_no_observations(self) -> None:
        if self._generation.observations:
            raise ConfigError(
                f"sample {self.record.sample_id} has a tool's output; use sample.build_sequence("
                "prompt_ids, applies_loss_mask=True), and multiply the loss by its loss_mask"
            )


class Claim(Struct, frozen=True):
    """Reserved samples. They may be screened, but only a `Batch` may be trained on.

    `sealed_batch` is set if the samples were sealed before a restart. Their seal returns it.
    """

    samples: list[TrainingSample]
    unreadable_sample_ids: list[int]
    allow_partial: bool
    sealed_batch: "Batch | None" = None


class Batch(Struct, frozen=True):
    """Consumed samples. A restarted learner gets the same batch again, in the same order.

    `statistics` is keyed by `record.group_id`. `index` counts the step's batches over all ranks.
    """

    step: int
    index: int
    samples: list[TrainingSample]
    statistics: dict[int, GroupStatistics]


class ExternalCheckpoint(Struct, frozen=True):
    """A checkpoint that the trainer has made durable itself. `digest` is its 32-byte hash."""

    uri: str
    digest: bytes


CheckpointContent = bytes | ExternalCheckpoint


def check_checkpoint_type(name: str, value: object) -> None:
    if not isinstance(value, Buffer | ExternalCheckpoint):
        raise TypeError(f"{name} is {type(value)}; expected bytes or an ExternalCheckpoint")


class TrainerState(Struct, frozen=True):
    """A version to publish: safetensors weights, and optionally all that a restart needs.

    A function as `checkpoint` is called in a thread once the version is published, so it must
    write a copy of the trainer's state.
    """

    weights: bytes | Path
    checkpoint: CheckpointContent | Callable[[], CheckpointContent] | None = None
    metrics: dict[str, float] = field(default_factory=dict)

    def __post_init__(self) -> None:
        if not isinstance(self.weights, Buffer | Path):
            raise TypeError(f"weights is {type(self.weights)}; expected bytes or a pathlib.Path")
        if self.checkpoint is not None and not callable(self.checkpoint):
            check_checkpoint_type("checkpoint", self.checkpoint)


class Rank(Struct, frozen=True):
    """One of the `count` processes of a data-parallel trainer.

    All of them pass the same `session_token`, which must be drawn at random for each launch.
    """

    index: int
    count: int
    session_token: int

    def __post_init__(self) -> None:
        if not all(type(value) is int for value in (self.index, self.count, self.session_token)):
            raise TypeError(f"the fields of {self} must have type int")
        if not 0 <= self.index < self.count <= MAX_RANK_COUNT:
            raise ValueError(f"{self} needs 0 <= index < count <= {MAX_RANK_COUNT}")
        if not 0 <= self.session_token < 2**64:
            raise ValueError(f"session_token is {self.session_token}; expected 0 to 2**64 - 1")


class ResumePoint(Struct, frozen=True):
    """The last checkpoint, of `version`. Steps up to `latest_version` are replayed.

    `max_lag` holds from `max_lag_start_step` on. Earlier steps were sealed under another value.
    """

    version: int
    latest_version: int
    checkpoint: bytes | ExternalCheckpoint
    max_lag_start_step: int


def apply_seal(claimed: dict[int, TrainingSample], contents: BatchContents) -> list[TrainingSample]:
    """Return the sealed samples, with the record fields that can change after a claim."""
    for sample_id, count in contents.context_token_counts.items():
        claimed[sample_id].record = replace(claimed[sample_id].record, context_token_count=count)
    for sample in map(claimed.__getitem__, contents.reexecuted_ids):
        if not sample.record.is_reexecuted:
            sample.record = replace(sample.record, is_reexecuted=True)
    for sample_id, (reward, code, components) in contents.scores.items():
        sample = claimed[sample_id]
        sample.record = replace(
            sample.record, reward=reward, score_status_code=code, encoded_components=components
        )
    return [claimed[sample_id] for sample_id in contents.sample_ids]


def create_replay_claim(batch: Batch) -> Claim:
    """As in any claim, the samples have no context tokens and no advantage yet."""
    samples = [
        replace(
            sample,
            record=replace(sample.record, context_token_count=0),
            advantage=0.0,
            baseline=None,
        )
        for sample in batch.samples
    ]
    return Claim(samples, [], allow_partial=False, sealed_batch=batch)


def create_batch(
    step: int,
    index: int,
    samples: list[TrainingSample],
    statistics: dict[int, GroupStatistics],
    baselines: dict[int, Baseline],
) -> Batch:
    by_group = {key: Baseline(*astuple(value)) for key, value in statistics.items()}
    for sample in samples:
        record = sample.record
        sample.baseline = baselines.get(record.sample_id) or by_group[record.group_id]
        sample.advantage = compute_advantage(record.reward, sample.baseline)
    return Batch(step, index, samples, statistics)


def compute_advantage(reward: float, statistics: GroupStatistics) -> float:
    deviation = math.sqrt(statistics.squared_deviation_sum / statistics.count)
    # No reward that `statistics` covers reaches this. That of a task's second sample may.
    limit = math.sqrt(statistics.count)
    return max(-limit, min(limit, (reward - statistics.mean) / (deviation + _DEVIATION_EPSILON)))
