"""`SealQueue`: the batches that a rank prepares while its previous seal is in flight.

A prepared batch is not sealed. It is committed only when the trainer asks for it, and the root
then refuses it if a ban has touched it (journal/seal-pipeline.md).
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

from rollex.learner.batches import Claim, TrainingSample
from rollex.learner.claims import ClaimBuffer
from rollex.learner.supply import SampleSupply
from rollex.protocol.commands import SealRequest

# More would not shorten a step, and acknowledgements would wait behind them.
MAX_QUEUED_COUNT = 3
# A trainer that keeps a batch for longer trains inside its loop, and hardly waits for seals.
MAX_COLLECTION_S = 0.1
# A prepared batch delays the audits of its samples, and one ban returns all of them to their cells.
MAX_IDLE_S = 1.0


class PendingSeal(NamedTuple):
    claim: Claim
    # Those of `claim`, by ID.
    samples: dict[int, TrainingSample]
    request: SealRequest


class SealQueue:
    def __init__(self, supply: SampleSupply, buffer: ClaimBuffer) -> None:
        # Whether the trainer asked for another batch as soon as it had received the last.
        self.is_trainer_collecting = False
        self._supply = supply
        self._buffer = buffer
        self._seals: deque[PendingSeal] = deque()
        self._idle_timer: asyncio.TimerHandle | None = None

    @property
    def has_room(self) -> bool:
        return self.is_trainer_collecting and len(self._seals) < MAX_QUEUED_COUNT

    def count_samples(self) -> int:
        return sum(len(seal.samples) for seal in self._seals)

    def add_seal(self, seal: PendingSeal) -> None:
        self._supply.prepare_batch(seal.request)
        self._seals.append(seal)

    def get_first_claim(self) -> Claim | None:
        return self._seals[0].claim if self._seals else None

    def take_seal(self, claim: Claim) -> PendingSeal | None:
        return self._seals.popleft() if claim is self.get_first_claim() else None

    def abort_seals(self) -> None:
        """Their samples go to later claims."""
        self._cancel_idle_timer()
        while self._seals:
            claim, _, request = self._seals.pop()
            if not self._supply.abort_batch(request):
                self._buffer.restore_claim(claim)

    def close(self) -> None:
        self._cancel_idle_timer()
        self._seals.clear()

    @contextlib.contextmanager
    def time_trainer(self) -> Iterator[None]:
        """The trainer holds a batch during the block, and may never ask for another."""
        loop = asyncio.get_running_loop()
        started_at, self._idle_timer = loop.time(), loop.call_later(MAX_IDLE_S, self.abort_seals)
        self.is_trainer_collecting = False
        yield
        self._cancel_idle_timer()
        self.is_trainer_collecting = loop.time() - started_at < MAX_COLLECTION_S

    def _cancel_idle_timer(self) -> None:
        if self._idle_timer is not None:
            self._idle_timer.cancel()
