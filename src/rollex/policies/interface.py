"""The `Policy` plug-in interface, loaded from the `rollex.policies` entry-point group."""

from collections.abc import Sequence
from enum import StrEnum
from typing import Protocol, runtime_checkable

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from rollex.protocol.errors import ConfigError
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Generation
from rollex.protocol.run import SamplingParameters


class GenerationRequest(Struct, frozen=True):
    prompt: str
    seed: int
    sampling: SamplingParameters


class Agreement(StrEnum):
    MATCH = "match"
    # Within the reach of floating-point error: the sample is dropped and nobody is banned.
    DOUBTFUL = "doubtful"
    MISMATCH = "mismatch"


class Comparison(Struct, frozen=True):
    """The result of re-executing a generation. `detail` names the first difference."""

    agreement: Agreement
    detail: str = ""


class Policy(Protocol):
    """A seeded sampler. The constructor takes the options of the run's `PluginSpec`.

    The optional attribute `sampling_options` lists which of "top_p" and "stop" it implements.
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

    def remove_sequence(self, sequence_id: int) -> None: ...

    def count_tokens(self, sequence_id: int) -> int:
        """Return the number of tokens that a running sequence has generated."""

    def decode_step(self) -> dict[int, Generation]:
        """Extend the sequences by any number of tokens. Remove and return those that have ended."""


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
    """

    def create_decoder(self) -> Decoder: ...

    def start_replay(self, request: GenerationRequest, generation: Generation) -> Replay: ...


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

    def draw_token_noise(self, seed: int, token_ids: NDArray[np.int64]) -> NDArray[np.float64]:
        """Return the noise, in nats, of `token_ids` [step, column]. The seeded screen needs it."""


@runtime_checkable
class ReasoningPolicy(Protocol):
    """For a policy whose `decode_tokens` may omit the delimiters of a model's reasoning."""

    def decode_final_text(self, generation: Generation) -> str:
        """Return the text after the reasoning."""


@runtime_checkable
class ContinuingPolicy(Protocol):
    """For a policy whose text depends on the prompt, through a chat template or a tokenizer."""

    def decode_continuation(self, prompt: str, generation: Generation) -> tuple[str, str]:
        """Return what `decode_tokens` and `decode_final_text` would if they knew `prompt`."""


def check_sampling(policy: Policy, sampling: SamplingParameters) -> None:
    """Refuse a parameter that `policy` would silently ignore."""
    for name, is_used in (("top_p", sampling.top_p < 1), ("stop", bool(sampling.stop))):
        if is_used and name not in getattr(policy, "sampling_options", ()):
            raise ConfigError(
                f"run.policy does not implement the sampling parameter {name}; "
                "of the built-in policies, only 'huggingface' does"
            )
