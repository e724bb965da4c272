"""Advantages and the warning about a missing reward signal, on a running cluster."""

import asyncio
from collections import defaultdict

import pytest

from rollex import TrainerState, connect_learner
from rollex.cluster.local.processes import LocalCluster
from rollex.protocol.cells import get_sample_cell_index
from tests.support.cluster import (
    SYNTHETIC_RUN,
    build_trainer_state,
    run_rollex,
    run_rollex_json,
    start_worker,
)
from tests.support.plugins import install_plugins
from tests.support.scenario import WAIT_TIMEOUT_S


async def train_until(client, condition):
    """Publish without checkpoints until `condition` holds for the batches, and return them."""
    batches = []
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while not batches or not condition(batches):
            batches += [batch async for batch in client.stream_batches()]
            await client.publish_version(TrainerState(build_trainer_state(client.step + 1).weights))
    return batches


def list_prior_means(batches):
    """Return {(step, lowest reward of the sample's scale): {cell index: prior mean}}."""
    means = defaultdict(dict)
    for batch in batches:
        for sample in batch.samples:
            baseline, group = sample.baseline, batch.statistics[sample.record.group_id]
            if baseline.prior_count and baseline.count - baseline.prior_count == group.count == 2:
                total = baseline.count * baseline.mean - group.count * group.mean
                key = batch.step, sample.record.reward // 1000 * 1000
                cell_index = get_sample_cell_index(sample.record.sample_id)
                means[key][cell_index] = total / baseline.prior_count
    return means


def create_cluster(directory, monkeypatch, overrides, cell_count=1):
    install_plugins(directory / "plugins", monkeypatch)
    return LocalCluster(
        directory / "run", cell_count=cell_count, overrides=SYNTHETIC_RUN | overrides
    )


async def test_each_set_has_one_prior_in_all_cells_and_in_a_replay(tmp_path, monkeypatch):
    sets = {
        "unit": {"name": "scaled"},
        "large": {"name": "scaled", "options": {"offset": 1000, "scale": 100}},
    }
    overrides = {"run.environment": {"name": "mix", "options": sets}, "run.baseline": "problem_set"}
    overrides |= {"run.min_batch_samples": 32, "run.max_batch_samples": 32}
    scales = {0: 1, 1000: 100, 2000: 100, 3000: 5}

    def has_shared_priors(*offsets):
        return lambda batches: (
            set(offsets)
            <= {
                offset
                for (_, offset), means in list_prior_means(batches).items()
                if len(means) == 2
            }
        )

    cluster = create_cluster(tmp_path, monkeypatch, overrides, cell_count=2)
    async with cluster, connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_trainer_state(0))
        for account in ("ana", "ben"):
            await start_worker(cluster, "laptop", account)
        batches = await train_until(client, has_shared_priors(0, 1000))
        assert not any(s.baseline.prior_count for b in batches if b.step == 0 for s in b.samples)
        await client.change_task(set_options={"large": {"offset": 2000}})
        await client.add_problem_set("added", name="scaled", options={"offset": 3000, "scale": 5})
        batches += await train_until(client, has_shared_priors(2000, 3000))

        for (_, offset), means in list_prior_means(batches).items():
            low, high = min(means.values()), max(means.values())
            assert low == pytest.approx(high, abs=1e-6)
            assert offset - 1e-6 <= low <= offset + scales[offset] + 1e-6
        assert any(
            sample.advantage and not batch.statistics[sample.record.group_id].squared_deviation_sum
            for batch in batches
            for sample in batch.samples
        )
        await client.open_session(None)
        replayed = await train_until(client, lambda _: not client.is_replaying)
        assert [(s.advantage, s.baseline) for batch in replayed for s in batch.samples] == [
            (s.advantage, s.baseline) for batch in batches for s in batch.samples
        ]


async def test_late_members_of_a_split_group_are_compared_with_its_first_part(tmp_path):
    overrides = {"run.group_size": 64, "run.max_context_lag": 8}
    overrides |= {"run.min_batch_samples": 1, "run.max_batch_samples": 256}
    cluster = LocalCluster(tmp_path, overrides=SYNTHETIC_RUN | overrides)
    async with cluster, connect_learner(cluster.config_path) as client:
        await client.open_session(lambda: build_trainer_state(0))
        await start_worker(cluster, "laptop", "ana")
        first_counts, late_count = {}, 0
        async with asyncio.timeout(WAIT_TIMEOUT_S):
            while late_count < 8:
                claim = await client.claim_samples(256, min_count=1, wait_s=1, allow_partial=True)
                batch = await client.seal_batch(claim)
                for sample in batch.samples:
                    baseline, group_id = sample.baseline, sample.record.group_id
                    first_count = first_counts.setdefault(
                        group_id, batch.statistics[group_id].count
                    )
                    member_count = baseline.count - baseline.prior_count
                    assert member_count in (first_count, first_count + 1)
                    assert baseline.prior_count == 0
                    late_count += member_count > first_count and client.step > 0
                if first_counts and client.step == 0:
                    await client.publish_version(build_trainer_state(1))


async def test_status_names_the_cause_while_rewards_carry_no_signal(tmp_path, monkeypatch):
    overrides = {"run.environment": {"name": "scaled"}, "run.sampling": {"max_tokens": 100}}
    overrides |= {"run.min_batch_samples": 64, "run.max_batch_samples": 64}
    cluster = create_cluster(tmp_path, monkeypatch, overrides, cell_count=2)
    async with cluster, connect_learner(cluster.config_path) as client:
        flags = ["--config", cluster.directory]

        async def train_until_cause(expected, **changes):
            if changes:
                await client.change_task(**changes)
            async with asyncio.timeout(WAIT_TIMEOUT_S):
                while True:
                    await train_until(client, lambda batches: len(batches) >= 8)
                    cause = (await run_rollex_json("status", *flags))["no_signal_cause"]
                    if expected in (cause or "no cause"):
                        return cause

        await client.open_session(lambda: build_trainer_state(0))
        for account in ("ana", "ben"):
            await start_worker(cluster, "laptop", account)
        await train_until(client, lambda batches: len(batches) >= 8)
        assert (await run_rollex_json("status", *flags))["no_signal_cause"] is None
        cause = await train_until_cause("reach max_tokens", max_tokens=4)
        # The first step without a signal may have an earlier group whose rewards are all 1.
        assert "every reward is 0" in cause or "rewards are 0 to 1" in cause
        # A slow machine may add "stopped" before the command reads the status.
        assert "training  ok" not in (await run_rollex("health", *flags, exit_code=1)).stdout
        await train_until_cause("no cause", max_tokens=100)
        await train_until_cause(
            "are unparsed", environment_options={"scale": 0, "status": "unparsed"}
        )
