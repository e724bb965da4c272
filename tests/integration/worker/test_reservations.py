"""The shipped worker and engine process reserve tokens ahead, and switch where they reserved."""

import contextlib
from functools import partial

import pytest

from rollex.execution.generation import ProcessGenerationRunner
from rollex.execution.pool import PoolOptions
from rollex.protocol.messages import Demand, Grant
from rollex.protocol.run import PluginSpec
from rollex.protocol.seeds import ALL_POSITIONS
from rollex.protocol.segments import count_tokens
from tests.support.plugins import install_plugins
from tests.support.volunteers import Volunteer, open_memory_cluster


@pytest.fixture
def open_run(tmp_path, monkeypatch):
    """Samples are slow, and cannot end, until `volunteer.finish_samples()`."""

    async def start_runner(volunteer, run):
        options = PoolOptions(batch_size=2)
        arguments = run.policy, run.environment, run.sampling, options
        volunteer.runner = await ProcessGenerationRunner.start(*arguments)
        return volunteer.runner

    @contextlib.asynccontextmanager
    async def open_run(policy_name="paced", **options):
        (gate_path := tmp_path / "gate").touch()
        policy = PluginSpec(policy_name, {"median_tokens": 4000, "gate_path": str(gate_path)})
        async with open_memory_cluster(policy=policy, **options) as cluster:
            volunteer = cluster.add_volunteer()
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
