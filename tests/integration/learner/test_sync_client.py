"""`SyncLearnerClient` on a cluster."""

import asyncio

import pytest

from rollex import LearnerClient, Reason, RefusedError, SyncLearnerClient, connect_learner_sync
from tests.support.cluster import (
    BATCH_SAMPLE_COUNT,
    build_trainer_state,
    open_cluster,
    start_worker,
)


def test_it_has_every_public_name_of_the_asynchronous_client():
    names = {name for name in dir(LearnerClient) if not name.startswith("_")}
    assert names <= set(dir(SyncLearnerClient))


def train_with_two_clients(config_path):
    def read_ids(client):
        return [s.record.sample_id for batch in client.stream_batches() for s in batch.samples]

    with connect_learner_sync(config_path) as fenced, connect_learner_sync(config_path) as client:
        fenced.open_session(lambda: build_trainer_state(0))
        sample_ids = read_ids(fenced)
        assert len(sample_ids) == BATCH_SAMPLE_COUNT
        assert client.open_session(None).checkpoint == build_trainer_state(0).checkpoint
        with pytest.raises(RefusedError) as error:
            fenced.publish_version(build_trainer_state(1))
        assert error.value.reason is Reason.FENCED
        assert read_ids(client) == sample_ids
        assert client.publish_version(build_trainer_state(1)) == client.step == 1


async def test_successor_gets_the_sealed_samples_and_fences_its_predecessor(tmp_path):
    async with open_cluster(tmp_path) as cluster:
        await start_worker(cluster, "worker", "ana")
        await asyncio.to_thread(train_with_two_clients, cluster.config_path)
