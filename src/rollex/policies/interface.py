"""The `Policy` plug-in interface, loaded from the `rollex.policies` entry-point group."""

from collections.abc import Sequence
from enum import StrEnum
from typing import Protocol, runtime_checkable

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from rollex.protocol.devices import DeviceKind
from rollex.protocol.errors import ConfigError
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Generation
from rollex.protocol.run import SamplingParameters
from rollex.protocol.seeds import PositionSeeds

# One seed for all positions, or one for each.
Seeds = int | NDArray[np.uint64]


class GenerationRequest(Struct, frozen=True):
    """Only a policy with `uses_position_seeds` gets `position_seeds`, and not in every request."""

    prompt: str
    seed: int
    sampling: SamplingParameters
    position_seeds: PositionSeeds | None = None
    # Only for an `EpisodePolicy`. `sampling.stop` then ends a turn.
    is_episode: bool = False

    def derive_seed(self, position: int) -> int:
        """Return the seed for the noise of the generated token at `position`."""
        seeds = self.position_seeds
        return self.seed if seeds is None else seeds.derive_seed(position)


class Agreement(StrEnum):
    MATCH = "match"
    # Within the reach of floating-point error: the sample is dropped and nobody is banned.
    DOUBTFUL = "doubtful"
    MISMATCH = "mismatch"


class Comparison(Struct, frozen=True):
    """The result of re-executing a generation. `detail` names the first difference."""

    agreement: Agreement
    detail: str = ""


class EngineOptions(Struct, frozen=True, kw_only=True):
    """The limits that a machine sets for a `ThreadedPolicy`. None leaves one to the policy."""

    device: DeviceKind = DeviceKind.AUTO
    thread_count: int = 1
    batch_size: int | None = None
    # Of the host, including the buffer of the weights.
    max_memory_bytes: int | None = None
    max_gpu_memory_bytes: int | None = None
    # The engines that share these limits and that buffer.
    process_count: int = 1
    is_auditing: bool = False


class Policy(Protocol):
    """A seeded sampler. The constructor takes the options of the run's `PluginSpec`.

    The optional attribute `sampling_options` lists which of "top_p" and "stop" it implements.
    The optional attribute `uses_position_seeds` states that a token's noise depends on no seed but
    `request.derive_seed(position)`. Without it, every sample stays on one version.
    """

    # Requests per call at which generation and verification are efficient.
    batch_size: int

    def generate_tokens(
        self, weights: Weights, requests: Sequence[GenerationRequest]
    ) -> list[Generation]:
        """Sample one completion per request, independently of the other requests."""

    def verify_tokens(
        self,
        weights: Weights,
        requests: Sequence[GenerationRequest],
        generations: Sequence[Generation],
    ) -> list[Comparison]:
        """Compare untrusted generations with what `generate_tokens` yields.

        Token IDs outside the vocabulary and impossible lengths are mismatches, not exceptions.
        """

    def decode_tokens(self, generation: Generation) -> str:
        """Return the text that the environment scores. Accepts any token IDs."""

    def compute_fingerprint(self) -> bytes:
        """Hash a fixed computation. A machine whose result differs cannot join the run."""


class Decoder(Protocol):
    """A batch of running sequences, which join, leave and change weights between steps."""

    def load_weights(self, weights: Weights) -> None:
        """Use `weights` from the next step on. Running sequences keep their attention cache.

        `weights.buffer` may be used without a copy. It is overwritten only between the last step
        on this version and the next call of this method.
        """

    def add_sequence(self, sequence_id: int, request: GenerationRequest) -> None:
        """The version that yields the sequence's first token must process all of its prompt."""

    def limit_sequence(
        self, sequence_id: int, token_count: int, position_seeds: PositionSeeds | None
    ) -> None:
        """Replace the request's `position_seeds`, and suspend the sequence at `token_count` tokens.

        It keeps its attention cache until a later call raises the limit. Other sequences go on.
        """

    def remove_sequence(self, sequence_id: int) -> None: ...

    def count_tokens(self, sequence_id: int) -> int:
        """Return the number of tokens that a running sequence has generated."""

    def decode_step(self) -> dict[int, Generation]:
        """Extend the sequences by any number of tokens. Remove and return those that have ended."""


@runtime_checkable
class BoundedDecoder(Protocol):
    """For a `Decoder` in which a sequence may have to wait for memory before its first token."""

    def list_waiting_ids(self) -> list[int]:
        """Return the sequences that cannot start until another one leaves."""

    def estimate_capacity(self) -> int | None:
        """Return how many sequences like the present ones suit the memory and speed, if known."""


class Replay(Protocol):
    """The re-execution of one untrusted generation, from its first token on."""

    def check_segment(self, weights: Weights, token_count: int) -> Comparison:
        """Compare the next `token_count` tokens with what a `Decoder` yields on `weights`.

        Keep the attention cache of the earlier segments.
        """


@runtime_checkable
class StepwisePolicy(Protocol):
    """A policy's optional interface for continuous batching and for samples that span versions.

    Its weights are updated in place, so only a `Decoder` may read their buffer after a call.
    A worker uses it only if the policy also has `uses_position_seeds`.
    """

    def create_decoder(self) -> Decoder: ...

    def start_replay(self, request: GenerationRequest, generation: Generation) -> Replay: ...


class EpisodeDecoder(Decoder, Protocol):
    """`decode_step` returns an episode's sampled tokens after each turn, and keeps it suspended."""

    def extend_sequence(self, sequence_id: int, token_ids: Sequence[int]) -> None:
        """Append an observation, and start the next turn. Seeds and limits count sampled tokens.

        The version that yields the next token must process the observation and the token before it.
        """


@runtime_checkable
class EpisodePolicy(Protocol):
    """For a `StepwisePolicy` that supports tools.

    Its replays take `Generation.observations` as given, and need not check where turns end.
    """

    def create_decoder(self) -> EpisodeDecoder: ...

    def compute_max_length(self, request: GenerationRequest) -> int:
        """Return the limit on the sampled tokens and the observations' tokens together."""

    def find_turn_end(self, request: GenerationRequest, token_ids: list[int]) -> int | None:
        """Return the length of the turn with which `token_ids` start, if it stops within them."""

    def decode_turn(self, token_ids: list[int]) -> str:
        """Return the text that a tool gets."""

    def encode_observation(
        self, prompt: str, turn_ids: list[int], text: str, role: str
    ) -> list[int]:
        """Return the tokens that follow `turn_ids`. Raise `ValueError` if `role` is unusable."""


@runtime_checkable
class ThreadedPolicy(Protocol):
    """For a policy that uses a machine best from one process, with all threads or with a GPU."""

    def start_engine(self, options: EngineOptions, sampling: SamplingParameters) -> str:
        """Return the device's name, or raise `RollexError`. It may set `batch_size`.

        A process that generates or audits calls it first. One that only scores never does.
        """


@runtime_checkable
class StoringPolicy(Protocol):
    """For a policy with data, such as a tokenizer, that only the learner's machine needs to have.

    The run stores the file. Every other role passes it to the constructor as `policy_file`.
    """

    def create_policy_file(self) -> bytes: ...


@runtime_checkable
class ValidatingPolicy(Protocol):
    """A policy's optional checks of structure. Only that of version 0 may need a forward pass."""

    def find_impossibility(self, request: GenerationRequest, generation: Generation) -> str | None:
        """Return why no weights could yield `generation`, if so. It runs on every sample."""

    def check_weights(self, weights: Weights) -> None:
        """Raise `RollexError` unless workers can load `weights`. It runs before a publication."""


@runtime_checkable
class RequestCheckingPolicy(Protocol):
    def check_request(self, request: GenerationRequest) -> None:
        """Raise `ValueError` if no weights could complete `request`. It runs on each added set.

        A worker does not back off for a request that this refuses.
        """


@runtime_checkable
class GumbelPolicy(Protocol):
    """For a policy that picks the token with the largest log-probability plus seeded noise."""

    def draw_token_noise(self, seed: Seeds, token_ids: NDArray[np.int64]) -> NDArray[np.float64]:
        """Return the noise, in nats, of `token_ids` [step, column]. The seeded screen needs it.

        Only a policy with `uses_position_seeds` can get an array, which has each step's seed.
        """


@runtime_checkable
class ReasoningPolicy(Protocol):
    """For a policy whose `decode_tokens` may omit the delimiters of a model's reasoning."""

    def decode_final_text(self, generation: Generation) -> str:
        """Return the text after the reasoning."""


@runtime_checkable
class ContinuingPolicy(Protocol):
    """For a policy whose text depends on the prompt, through a chat template or a tokenizer."""

    def decode_continuation(self, prompt: str, generation: Generation) -> tuple[str, str]:
        """Return what `decode_tokens` and `decode_final_text` would if they knew `prompt`.

        With a parameter `stop`, it also gets the stop strings, and omits them from both texts.
        """


def uses_position_seeds(policy: object) -> bool:
    return bool(getattr(policy, "uses_position_seeds", False))


def can_switch_versions(policy: Policy) -> bool:
    """With one seed for all positions, a worker would know a switch's outcome in advance."""
    return uses_position_seeds(policy) and isinstance(policy, StepwisePolicy)


def check_sampling(policy: Policy, sampling: SamplingParameters) -> None:
    """Refuse a parameter that `policy` would silently ignore."""
    for name, is_used in (("top_p", sampling.top_p < 1), ("stop", bool(sampling.stop))):
        if is_used and name not in getattr(policy, "sampling_options", ()):
            raise ConfigError(
                f"run.policy does not implement the sampling parameter {name}; "
                "of the built-in policies, only 'int8' and 'huggingface' do"
            )
