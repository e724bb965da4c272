"""The sequences that one engine is generating, and the versions that generated their tokens."""

from collections.abc import Collection, Mapping
from typing import cast

import numpy as np
from msgspec.structs import replace

from rollex.execution.interface import Failure, Output, TokenLimit, build_failure
from rollex.policies.interface import (
    BoundedDecoder,
    Decoder,
    EpisodeDecoder,
    GenerationRequest,
    Policy,
)
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Generation, Observation, Payload, encode_payload
from rollex.protocol.seeds import ALL_POSITIONS, PositionSeeds
from rollex.protocol.segments import Segments, extend_segments


class ContinuousBatch:
    """Sequences are keyed by sample ID. After an exception, the batch must be replaced."""

    def __init__(self, decoder: Decoder, weights: Weights) -> None:
        self._decoder = decoder
        self._bounded_decoder = decoder if isinstance(decoder, BoundedDecoder) else None
        self._version = weights.version
        # Of each running sequence, the segments before the current version.
        self._segments: dict[int, Segments] = {}
        self._token_limits: dict[int, int] = {}
        # Only episodes have an entry. One that waits for its tool has no token limit.
        self._observations: dict[int, tuple[Observation, ...]] = {}
        # Of the sequences that have ended since the last update.
        self._final_token_counts: dict[int, int] = {}
        decoder.load_weights(weights)

    @property
    def can_decode(self) -> bool:
        """Whether any sequence is below its limit, and does not wait for memory."""
        count_tokens, waiting_ids = self._decoder.count_tokens, self.list_waiting_ids()
        limits = self._token_limits.items()
        return any(count_tokens(key) < limit and key not in waiting_ids for key, limit in limits)

    def list_waiting_ids(self) -> list[int]:
        return self._bounded_decoder.list_waiting_ids() if self._bounded_decoder else []

    def estimate_capacity(self) -> int | None:
        return self._bounded_decoder.estimate_capacity() if self._bounded_decoder else None

    def count_tokens(self) -> dict[int, int]:
        running = {key: self._decoder.count_tokens(key) for key in self._segments}
        return running | self._final_token_counts

    def update_sequences(
        self, weights: Weights, kept_ids: Collection[int], added: Mapping[int, GenerationRequest]
    ) -> dict[int, Output | Failure]:
        """Continue with `kept_ids` and `added` on `weights`. Return the requests that failed."""
        if lost_ids := kept_ids - self._segments.keys():
            raise ValueError(f"samples {sorted(lost_ids)} were lost in a restart of the process")
        for sample_id in self._segments.keys() - kept_ids:
            self._decoder.remove_sequence(sample_id)
            del self._segments[sample_id]
            self._token_limits.pop(sample_id, None)
            self._observations.pop(sample_id, None)
        self._final_token_counts = {}
        if weights.version != self._version:
            self._segments = {
                key: extend_segments(segments, self._version, self._decoder.count_tokens(key))
                for key, segments in self._segments.items()
            }
            self._decoder.load_weights(weights)
            self._version = weights.version
        failures: dict[int, Output | Failure] = {}
        for sample_id, request in added.items():
            try:
                self._decoder.add_sequence(sample_id, request)
                self._segments[sample_id], self._token_limits[sample_id] = (), ALL_POSITIONS
                if request.is_episode:
                    self._observations[sample_id] = ()
            except Exception as error:
                failures[sample_id] = build_failure(error)
        return failures

    def limit_sequences(self, limits: Mapping[int, TokenLimit]) -> None:
        for sample_id, limit in limits.items():
            if (token_ids := limit.observation_ids) is not None:
                cast(EpisodeDecoder, self._decoder).extend_sequence(sample_id, token_ids)
                position = self._decoder.count_tokens(sample_id)
                observation = Observation(position, np.array(token_ids, np.uint32))
                self._observations[sample_id] += (observation,)
            if sample_id in self._segments:
                self._token_limits[sample_id] = limit.token_count
                self._decoder.limit_sequence(sample_id, limit.token_count, limit.position_seeds)

    def decode_step(self) -> dict[int, Output]:
        """Return the unscored payloads of the sequences that end, or end a turn, in this step."""
        outputs = {}
        for sample_id, generation in self._decoder.decode_step().items():
            del self._token_limits[sample_id]
            token_count = self._final_token_counts[sample_id] = len(generation.token_ids)
            segments = extend_segments(self._segments[sample_id], self._version, token_count)
            if (observations := self._observations.get(sample_id)) is None:
                del self._segments[sample_id]
            generation = replace(generation, segments=segments, observations=observations or ())
            payload = Payload(generation, None)
            version = segments[0].version if segments else self._version
            outputs[sample_id] = Output(version, encode_payload(payload))
        return outputs


class SingleStepDecoder:
    """For a policy that cannot switch versions: one step generates every sequence in full."""

    def __init__(self, policy: Policy) -> None:
        self._policy = policy
        self._requests: dict[int, GenerationRequest] = {}

    def load_weights(self, weights: Weights) -> None:
        self._weights = weights

    def add_sequence(self, sequence_id: int, request: GenerationRequest) -> None:
        self._requests[sequence_id] = request

    def limit_sequence(
        self, sequence_id: int, token_count: int, position_seeds: PositionSeeds | None
    ) -> None:
        """Its leases reserve all tokens at once, so no limit is ever reached."""

    def remove_sequence(self, sequence_id: int) -> None:
        del self._requests[sequence_id]

    def count_tokens(self, sequence_id: int) -> int:
        return 0

    def decode_step(self) -> dict[int, Generation]:
        requests, self._requests = self._requests, {}
        generations = self._policy.generate_tokens(self._weights, list(requests.values()))
        return dict(zip(requests, generations, strict=True))
