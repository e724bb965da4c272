"""`create_screen` on a real cluster that re-executes only flagged samples and the 5% floor."""

import asyncio
import contextlib
import math

from rollex import Rank, TrainerState, connect_learner, create_screen
from rollex.cluster.local.processes import LocalCluster
from rollex.protocol.cells import get_sample_cell_index
from rollex.protocol.queries import ListBans
from tests.support.cluster import start_worker
from tests.support.training import create_trainer

RUN = {
    "run.group_size": 2,
    "run.min_batch_samples": 16,
    "run.max_batch_samples": 16,
    "run.sampling.temperature": 0.7,
    "run.verification": {"max_audit_rate": 0.05, "probation_count": 0},
}


class TwoRankTrainer:
    """It checkpoints only version 0, so a new one replays every step."""

    def __init__(self, clients):
        self.clients = clients
        self.model = create_trainer()
        self.logit_scale = 1
        self.screened_count = 0
        self.samples = []
        self.screens = [create_screen(client, self.compute_logits) for client in clients]

    def compute_logits(self, samples):
        self.screened_count += len(samples)
        return (self.logit_scale * logits for logits in self.model.compute_logits(samples))

    async def train_step(self):
        async def collect_samples(client, screen):
            return [s async for batch in client.stream_batches(screen) for s in batch.samples]

        first, second = await asyncio.gather(*map(collect_samples, self.clients, self.screens))
        self.samples += first + second
        for sample in first + second:
            sample.advantage = 1.0 if sample.generation.token_ids[0] < 10 else -1.0
        self.model.train_step(first + second)
        state = TrainerState(self.model.weights.buffer[:])
        await asyncio.gather(*(client.publish_version(state) for client in self.clients))


@contextlib.asynccontextmanager
async def start_trainer(config_path, session_token):
    async with connect_learner(config_path) as first, connect_learner(config_path) as second:
        trainer = TwoRankTrainer([first, second])
        initial_state = TrainerState(trainer.model.weights.buffer[:], b"initial")
        for index, client in enumerate(trainer.clients):
            await client.open_session(lambda: initial_state, Rank(index, 2, session_token))
        yield trainer


async def list_bans(cluster):
    return [ban for cell in cluster.clients.cells for ban in await cell.ledger.query(ListBans())]


async def test_forgeries_are_withheld_false_alarms_ban_nobody_and_steps_replay(tmp_path):
    async with LocalCluster(tmp_path, cell_count=2, overrides=RUN) as cluster:
        async with start_trainer(cluster.config_path, 1) as trainer:
            await start_worker(cluster, "first", "ana")
            await start_worker(cluster, "second", "ben")
            # The thresholds would adapt to any finite error, but NaN flags every sample.
            trainer.logit_scale, cleared_cell_indexes = math.nan, set()
            while cleared_cell_indexes != {0, 1}:
                await trainer.train_step()
                for record in (sample.record for sample in trainer.samples[-16:]):
                    assert record.is_reexecuted
                    if record.was_withheld:
                        cleared_cell_indexes.add(get_sample_cell_index(record.sample_id))

            trainer.logit_scale = 1
            await start_worker(cluster, "forger", "mallory", "forge-tokens")
            while not await list_bans(cluster):
                await trainer.train_step()

        [ban] = await list_bans(cluster)
        assert ban.account == "mallory"
        assert ban.worker_id not in {sample.record.worker_id for sample in trainer.samples}

        async with start_trainer(cluster.config_path, 2) as restarted:
            while restarted.clients[0].is_replaying:
                await restarted.train_step()
    assert restarted.screened_count == 0
    assert restarted.model.weights.weights_hash == trainer.model.weights.weights_hash
