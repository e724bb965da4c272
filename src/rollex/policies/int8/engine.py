"""A backend in use: its weights, the pages of its cache, and a test for hardware faults."""

import heapq
import logging
import time
import weakref
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.backend import PAGE_SIZE, Backend, Chunk, Draws, create_step
from rollex.policies.int8.device import Device
from rollex.policies.int8.sampling import compute_log_probabilities, create_draws
from rollex.policies.pacing import StepTimes
from rollex.protocol.errors import HardwareFaultError
from rollex.protocol.manifests import Weights
from rollex.protocol.run import SamplingParameters

_CANARY_TOKEN_COUNT = 4
_CANARY_PAGE = 0

logger = logging.getLogger(__name__)


def count_pages(position_count: int) -> int:
    return -(-position_count // PAGE_SIZE)


class Pages(list[int]):
    """Indexes of pages, which become free when nothing refers to this list."""


class Int8Engine:
    """Its decoders and replays may alternate, on one thread."""

    def __init__(
        self, architecture: Architecture, device: Device, page_count: int, batch_size: int
    ) -> None:
        self.device = device
        self.page_count = page_count
        self.batch_size = batch_size
        # None after a `HardwareFaultError`. A new engine would trust the same damaged weights.
        self._backend: Backend | None = device.create_backend(architecture, page_count + 1)
        # A heap. Reusing the lowest pages leaves the memory of the others uncommitted.
        self._free_pages = list(range(_CANARY_PAGE + 1, page_count + 1))
        self._weights: Weights | None = None
        token_ids = np.arange(1, _CANARY_TOKEN_COUNT + 1) * 97 % architecture.vocabulary_size
        self._canary_step = create_step([Chunk(token_ids, 0, [_CANARY_PAGE], 1)])
        self._canary_draws = create_draws(0, 0, [SamplingParameters()])
        self._canary_result = b""
        self.times = StepTimes()
        # The time of the steps since the last canary.
        self._unchecked_s = 0.0

    def check_length(self, position_count: int) -> None:
        if count_pages(position_count) > self.page_count:
            raise MemoryError(
                f"a sequence has up to {position_count} tokens, and this machine's attention "
                f"cache holds {self.page_count * PAGE_SIZE}"
            )

    def allocate_pages(self, position_count: int) -> Pages | None:
        """Return None while too few are free."""
        if (count := count_pages(position_count)) > len(self._free_pages):
            return None
        pages = Pages(heapq.heappop(self._free_pages) for _ in range(count))
        weakref.finalize(pages, _push_pages, self._free_pages, tuple(pages))
        return pages

    def use_weights(self, weights: Weights) -> None:
        loaded = self._weights
        if (
            loaded
            and loaded.buffer is weights.buffer
            and loaded.weights_hash == weights.weights_hash
        ):
            return
        self._weights = None
        self._get_backend().load_weights(weights)
        self._weights, self._canary_result = weights, self._compute_canary()
        if loaded is None:
            # The first step compiles kernels and commits memory, so its time says nothing.
            self.check_hardware()

    def compute_tokens(
        self, chunks: Sequence[Chunk], draws: Draws
    ) -> tuple[NDArray[np.int64], NDArray[np.float32]]:
        """Return the token ID and its log-probability for each output row of `chunks`."""
        step, started_at = create_step(chunks), time.perf_counter()
        results = self._get_backend().compute_step(step, draws)
        duration_s = time.perf_counter() - started_at
        self._unchecked_s += duration_s
        if len(results) == len(chunks) == len(step.token_ids):
            self.times.record_decoding_step(len(chunks), duration_s)
        else:
            self.times.record_prefill_step(len(step.token_ids), duration_s)
        return results[:, 0], compute_log_probabilities(results)

    def check_hardware(self, max_time_share: float | None = None) -> None:
        """Repeat the computation that followed `use_weights`, unless that takes too much time.

        It finds a flipped bit in the weights and a device that has become unstable, but no single
        error in another step.
        """
        if max_time_share and self.times.fixed_time_s > max_time_share * self._unchecked_s:
            return
        if self._compute_canary() != self._canary_result:
            self._backend = self._weights = None
            message = (
                f"{self.device.name} gave two results for one computation, so its running samples "
                "are discarded; test its memory, cooling and clock speeds"
            )
            logger.error("%s", message)
            raise HardwareFaultError(message)

    def _compute_canary(self) -> bytes:
        started_at = time.perf_counter()
        result = self._get_backend().compute_step(self._canary_step, self._canary_draws)
        self.times.record_small_step(time.perf_counter() - started_at)
        self._unchecked_s = 0.0
        return result.tobytes()

    def _get_backend(self) -> Backend:
        if self._backend is None:
            raise HardwareFaultError(f"{self.device.name} has failed its hardware check")
        return self._backend


def _push_pages(heap: list[int], pages: Sequence[int]) -> None:
    for page in pages:
        heapq.heappush(heap, page)
