"""A sample that is being scored keeps its lease, and leaves its slot."""

from tests.support.volunteers import open_memory_cluster


async def finish_generation(volunteer, running_count):
    """Report the newest running job as generated. Its call goes on, as during scoring."""
    sample_ids = await volunteer.wait_for_running(running_count)
    volunteer.runner.progress.on_generated(sample_ids[-1:])
    return sample_ids


async def test_next_lease_starts_during_scoring_until_the_scorers_are_behind():
    async with open_memory_cluster() as cluster:
        volunteer = cluster.add_volunteer()
        await finish_generation(volunteer, 1)
        sample_ids = await finish_generation(volunteer, 2)
        # The first acknowledgement follows any lease that a third start would have needed.
        await volunteer.submit_samples()
        assert volunteer.acknowledged_ids == sample_ids[:1]
        await volunteer.wait_for_running(2)
        assert len(volunteer.events["generation_started"]) == 3


async def test_lease_that_is_being_scored_survives_a_reconnection():
    async with open_memory_cluster() as cluster:
        volunteer = cluster.add_volunteer()
        await finish_generation(volunteer, 1)
        sample_ids = await volunteer.wait_for_running(2)
        await cluster.stop_gateway(url := volunteer.gateway_url)
        await cluster.start_gateway(url)
        await volunteer.wait_until(lambda: len(volunteer.events["connected"]) == 2)
        assert all(cluster.state.samples[key].session_id for key in sample_ids)
        await volunteer.submit_samples(2)
        assert sorted(volunteer.acknowledged_ids) == sample_ids


async def test_lease_that_goes_stale_during_scoring_is_cancelled():
    async with open_memory_cluster(max_lag=1) as cluster:
        volunteer = cluster.add_volunteer()
        [sample_id] = await finish_generation(volunteer, 1)
        await cluster.publish_versions(2)
        await volunteer.wait_until(lambda: sample_id not in volunteer.runner.running_ids)
        assert sample_id in [lease.sample_id for lease, *_ in volunteer.events["lease_ended"]]
