"""The shipped worker and engine process reserve tokens ahead, and switch where they reserved."""

import contextlib
from functools import partial

import numpy as np
import pytest
from safetensors.numpy import save

from rollex.execution.generation import ProcessGenerationRunner
from rollex.execution.pool import PoolOptions
from rollex.learner.batches import TrainerState
from rollex.protocol.messages import Announcement, Demand, Grant
from rollex.protocol.run import PluginSpec
from rollex.protocol.seeds import ALL_POSITIONS
from rollex.protocol.segments import count_tokens
from rollex.weights.cache.storage import SharedMemoryStorage
from rollex.worker.scheduler import Scheduler
from tests.support.plugins import install_plugins
from tests.support.volunteers import MemoryCluster, Volunteer, open_memory_cluster


@pytest.fixture
def open_run(tmp_path, monkeypatch):
    """Samples are slow, and cannot end, until `volunteer.finish_samples()`."""

    async def start_runner(volunteer, run):
        options = PoolOptions(batch_size=2)
        arguments = run.policy, run.environment, run.sampling, options
        volunteer.runner = await ProcessGenerationRunner.start(*arguments)
        return volunteer.runner

    @contextlib.asynccontextmanager
    async def open_run(policy_name="paced", storage=None, **options):
        (gate_path := tmp_path / "gate").touch()
        policy = PluginSpec(policy_name, {"median_tokens": 4000, "gate_path": str(gate_path)})
        async with open_memory_cluster(policy=policy, **options) as cluster:
            volunteer = cluster.add_volunteer(storage=storage)
            volunteer.finish_samples = partial(gate_path.unlink, missing_ok=True)
            await volunteer.wait_until(
                lambda: volunteer.runner and volunteer.runner.progress.sequences
            )
            yield cluster, volunteer

    install_plugins(tmp_path, monkeypatch)
    monkeypatch.setattr(Volunteer, "_create_runner", start_runner)
    return open_run


def count_generated(volunteer):
    return volunteer.runner.progress.sequences[1].token_count


async def test_generation_uses_up_its_reservation_in_an_outage_and_resumes_after_it(open_run):
    async with open_run() as (cluster, volunteer):
        sample, sequence = cluster.state.samples[1], volunteer.runner.progress.sequences[1]
        await volunteer.wait_until(lambda: sequence.token_limit > 32)
        volunteer.link.filter_received = lambda m: None if isinstance(m, Grant) else m
        await volunteer.wait_until(lambda: sequence.token_count == sequence.token_limit)
        suspended_count = sequence.token_count
        assert suspended_count <= count_tokens(sample.reservations)

        await cluster.publish_versions()
        volunteer.link.filter_received = lambda message: message
        await volunteer.wait_until(lambda: len(volunteer.events["weights_installed"]) == 2)
        await volunteer.wait_until(lambda: sample.reservations[-1].version == 1)
        volunteer.finish_samples()
        await volunteer.wait_until(lambda: 1 in volunteer.acknowledged_ids)
        assert [segment.version for segment in sample.segments] == [0, 1]
        assert sample.segments[0].token_count >= suspended_count
        assert not volunteer.events["lease_ended"]


async def test_reservations_continue_through_another_gateway(open_run):
    async with open_run(gateway_count=2) as (cluster, volunteer):
        await cluster.stop_gateway(volunteer.gateway_url)
        reserved_count = count_tokens(cluster.state.samples[1].reservations)
        await volunteer.wait_until(lambda: count_generated(volunteer) > reserved_count)
        volunteer.finish_samples()
        await volunteer.wait_until(lambda: 1 in volunteer.acknowledged_ids)
        assert not volunteer.events["lease_ended"]


async def test_policy_with_one_seed_reserves_whole_samples_on_one_version(open_run):
    async with open_run("one-seed") as (cluster, volunteer):
        await cluster.publish_versions()
        await volunteer.wait_until(lambda: len(volunteer.events["weights_installed"]) == 2)
        volunteer.finish_samples()
        await volunteer.wait_until(lambda: {1, 3} <= {*volunteer.acknowledged_ids})
        samples = [cluster.state.samples[sample_id] for sample_id in (1, 3)]
        assert [(sample.version, sample.segments) for sample in samples] == [(0, ()), (1, ())]
        demands = volunteer.link.list_sent(Demand)
        assert {(each.token_count, *each.reservations) for each in demands} == {(ALL_POSITIONS,)}


@pytest.fixture
def sparse_updates(monkeypatch):
    """Each version changes one weight, so that workers follow the deltas."""
    values = np.random.default_rng(0).integers(0, 2**16, 100_000, np.uint16)

    def create_state(_cluster):
        values[0] += 1
        return TrainerState(save({"w": values}), b"checkpoint")

    monkeypatch.setattr(MemoryCluster, "_create_trainer_state", create_state)


@pytest.mark.usefixtures("sparse_updates")
@pytest.mark.parametrize(
    ("max_context_lag", "is_returning"), [(4, False), (4, True), (12, True)], ids=str
)
async def test_worker_that_catches_up_switches_only_to_versions_that_it_loads(
    open_run, monkeypatch, max_context_lag, is_returning
):
    switched_versions, set_version = set(), Scheduler.set_version

    def record_version(scheduler, version):
        switched_versions.add(version)
        set_version(scheduler, version)

    options = {"storage": SharedMemoryStorage(), "max_lag": 4, "max_context_lag": max_context_lag}
    async with open_run(**options) as (cluster, volunteer):
        if is_returning:
            volunteer.link.filter_received = lambda m: None if isinstance(m, Announcement) else m
        else:
            await volunteer.kill()
        await cluster.publish_versions(5)
        monkeypatch.setattr(Scheduler, "set_version", record_version)
        volunteer.link.filter_received = lambda message: message
        await cluster.publish_versions()
        if not is_returning:
            volunteer = cluster.add_volunteer(storage=SharedMemoryStorage())
        installations = volunteer.events["weights_installed"]
        await volunteer.wait_until(lambda: installations and installations[-1][0].version == 6)
        fresh_versions = switched_versions & {*range(2, 7)}
        assert fresh_versions <= {weights.version for (weights,) in installations}
