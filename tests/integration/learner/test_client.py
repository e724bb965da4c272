"""`LearnerClient` against the real state machine and a real worker."""

import pytest
from prometheus_client import REGISTRY

from rollex.cluster.exit_codes import ExitCode, get_exit_code
from rollex.learner.batches import TrainerState
from rollex.learner.client import LearnerClient
from rollex.protocol.commands import AddBan, OpenSession
from rollex.protocol.errors import Reason, RefusedError, RollexError
from tests.support.cluster import build_trainer_state
from tests.support.learners import create_learner_harness
from tests.support.volunteers import open_memory_cluster


async def collect_samples(learner, **options):
    batches = [batch async for batch in learner.stream_batches(**options)]
    return [sample for batch in batches for sample in batch.samples]


def read_metric(name):
    return REGISTRY.get_sample_value(f"rollex_learner_{name}")


async def test_metrics_follow_waiting_sealing_and_publishing():
    async with open_memory_cluster(min_batch_samples=3, max_batch_samples=3) as cluster:
        sealed_count, wait_s = map(read_metric, ["sealed_samples_total", "wait_seconds_total"])
        assert read_metric("version") == 0
        cluster.start_verifier()
        cluster.add_volunteer().permit_batches(3)
        assert len(await collect_samples(cluster.learner)) == 3
        await cluster.publish_versions()
        assert read_metric("sealed_samples_total") == sealed_count + 3
        assert read_metric("wait_seconds_total") > wait_s
        assert read_metric("version") == 1


def create_learner(cluster):
    return LearnerClient(cluster.learner.settings, cluster.ledger, cluster.stores)


async def test_calls_before_open_session_name_it():
    async with open_memory_cluster() as cluster:
        learner, state = create_learner(cluster), build_trainer_state(1)
        calls = collect_samples(learner), learner.claim_samples(1), learner.publish_version(state)
        for call in calls:
            with pytest.raises(RuntimeError, match="open_session"):
                await call


@pytest.mark.parametrize("field", ["weights", "checkpoint"])
def test_trainer_state_names_the_field_that_is_a_string(field):
    with pytest.raises(TypeError, match=f"{field} is <class 'str'>"):
        TrainerState(**{"weights": b"", field: "model.safetensors"})


async def test_weights_in_a_reused_buffer_can_be_downloaded():
    async with open_memory_cluster() as cluster:
        buffer = bytearray()
        for version in (1, 2):
            buffer[:] = build_trainer_state(version).weights
            await cluster.learner.publish_version(TrainerState(buffer, b"checkpoint"))
        successor = create_learner(cluster)
        await successor.open_session(lambda: build_trainer_state(0))
        # The base of this delta is downloaded, and checked against its hash.
        assert await successor.publish_version(build_trainer_state(3)) == 3


async def test_learner_that_is_replaced_during_a_replay_is_told_that_it_is_fenced():
    async with open_memory_cluster(min_batch_samples=3, max_batch_samples=3) as cluster:
        cluster.start_verifier()
        cluster.add_volunteer().permit_batches(3)
        await collect_samples(cluster.learner)
        replaced, successor = cluster.learner, create_learner(cluster)
        await successor.open_session(lambda: build_trainer_state(0))
        await collect_samples(successor)
        # The checkpoint makes the ledger forget the batch that `replaced` reads next.
        await successor.publish_version(build_trainer_state(1))
        with pytest.raises(RefusedError, match=Reason.FENCED):
            await collect_samples(replaced)


@pytest.mark.parametrize("is_replaced", [False, True])
async def test_missing_checkpoint_is_corruption_unless_the_learner_is_fenced(
    monkeypatch, is_replaced
):
    async with open_memory_cluster() as cluster:

        async def get_deleted_blobs(digests, **_options):
            if is_replaced:
                await cluster.ledger.submit(OpenSession(1, cluster.learner.settings))
            return [None] * len(digests)

        monkeypatch.setattr(cluster.stores, "get_blobs", get_deleted_blobs)
        with pytest.raises(RollexError) as raised:
            await create_learner(cluster).open_session(lambda: build_trainer_state(0))
        assert (get_exit_code(raised.value) is ExitCode.REFUSED) == is_replaced


@pytest.mark.parametrize("is_banned", [False, True])
async def test_sample_with_a_missing_payload_is_rejected_unless_a_ban_excluded_it(
    monkeypatch, is_banned
):
    harness = await create_learner_harness()
    leases = harness.lease_tasks(3)
    harness.deliver_samples(leases)

    async def get_blobs_without_the_first(digests, **options):
        if is_banned:
            harness.apply(AddBan(harness.volunteer.worker_id, "test"))
        return [None, *await get_blobs(digests[1:], **options)]

    get_blobs = harness.stores.get_blobs
    monkeypatch.setattr(harness.stores, "get_blobs", get_blobs_without_the_first)
    batch = await harness.learner.seal_batch(await harness.learner.claim_samples(3))
    assert len(batch.samples) == (0 if is_banned else 2)
    assert harness.get_sample_state(leases[0]).name == ("EXCLUDED" if is_banned else "REJECTED")
