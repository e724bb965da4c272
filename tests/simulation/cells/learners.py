"""Learners whose ranks are production clients. They pause, crash, and fence each other."""

import asyncio
from collections import defaultdict

import numpy as np
import safetensors.numpy

from rollex.learner.batches import Rank, TrainerState
from rollex.learner.client import LearnerClient
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.roles import Role
from tests.simulation.world import require

LEARNER = -2


class _RecordedClient(LearnerClient):
    def __init__(self, system):
        host_cell, *remote_cells = (log.connect(LEARNER, Role.LEARNER) for log in system.logs)
        super().__init__(system.settings, host_cell.ledger, host_cell.blobs, None, remote_cells)
        self._system = system

    async def _load_run(self, create_initial_state):
        view = await super()._load_run(create_initial_state)
        self.history = self._system.histories[view.manifest.run_id]
        return view

    async def seal_batch(self, claim, withheld_sample_ids=()):
        history = self.history
        allowed_ids, is_fenced = history.begin_seal(self.step, claim), history.epoch > self.epoch
        self._system.disturb_seal(history.sealing_worker_ids)
        is_prepared = claim is self._seal_queue.get_first_claim()
        batch = await super().seal_batch(claim, withheld_sample_ids)
        if is_prepared:
            outcome = "sealed" if batch.samples else "empty"
            self._system.world.counters[f"batch prepared ahead and {outcome}"] += 1
        require(not is_fenced, "P3e: a fenced learner sealed a batch")
        sealed_ids = {sample.record.sample_id for sample in batch.samples}
        require(sealed_ids <= allowed_ids, "P4a: sealed after a ban")
        return batch


class Launch:
    """The ranks of one session."""

    def __init__(self, system):
        self.has_ended = False
        self.loops = [system.create_loop() for _ in range(system.rank_count)]
        self._system = system
        # Sample IDs, by step and rank.
        self._gradients = defaultdict(dict)
        token = system.world.random.getrandbits(62)
        for index, loop in enumerate(self.loops):
            loop.create_task(self._run_rank(Rank(index, system.rank_count, token)))

    def crash(self):
        self.has_ended = True
        for loop in self.loops:
            loop.close()

    async def _run_rank(self, rank):
        client = _RecordedClient(self._system)
        try:
            await self._run_steps(client, rank)
        except Exception as error:
            is_fenced = isinstance(error, RefusedError) and error.reason is Reason.FENCED
            require(is_fenced, f"a rank got {error!r}")
            is_current = 0 < client.epoch == self._system.logs[0].exchange.state.root.epoch
            require(not is_current, f"the current learner got {error!r}")
            self._system.world.counters["learner fenced"] += 1
            self._system.world.schedule(0, self.crash)

    async def _run_steps(self, client, rank):
        checkpoint = (await client.open_session(lambda: _build_state(bytes(32)), rank)).checkpoint
        system, history = self._system, client.history
        history.epoch = max(history.epoch, client.epoch)
        while True:
            step, sample_ids = client.step, []
            async for batch in client.stream_batches(seal_size=4, duration_s=system.step_s):
                history.check_batch(batch)
                sample_ids += [sample.record.sample_id for sample in batch.samples]
            if system.training_s:
                await asyncio.sleep(system.training_s)
            gradients = self._gradients[step]
            gradients[rank.index] = sample_ids
            while len(gradients) < rank.count:
                await asyncio.sleep(0.1)
            sample_ids = [key for index in range(rank.count) for key in gradients[index]]
            checkpoint = compute_digest(checkpoint + repr(sample_ids).encode())
            state = _build_state(checkpoint, (step + 1) % system.checkpoint_interval == 0)
            system.sample_ids_by_weights[compute_digest(state.weights)] = sample_ids
            is_calm = system.is_calm
            version = await client.publish_version(state)
            is_known = all(log.exchange.state.cell.version >= version for log in system.logs)
            require(is_known or not is_calm, "P2d: without a fault, a cell lacks the version")


def _build_state(checkpoint, has_checkpoint=True):
    weights = safetensors.numpy.save({"weights": np.frombuffer(checkpoint, np.uint16)})
    return TrainerState(weights, checkpoint if has_checkpoint else None)
