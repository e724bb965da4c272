"""Prefix audits on a real verifier, with too few whole audits to reach the forger."""

import asyncio

from msgspec.structs import replace
from prometheus_client import REGISTRY

from rollex.execution.pool import PoolOptions, ProcessRunner
from rollex.protocol.run import PluginSpec
from rollex.verifier import prefixes
from rollex.verifier.service import VerifierOptions, run_verifier
from tests.support.exchange import NO_AUDITS
from tests.support.volunteers import cancel_task, open_memory_cluster
from tests.support.waiting import wait_until


def count_prefix_audits():
    return REGISTRY.get_sample_value("rollex_prefix_audits_total")


async def start_runner(run):
    return await ProcessRunner.start(run.policy, run.environment, run.sampling, PoolOptions())


async def test_wrong_prefix_leads_to_a_ban_and_a_pass_counts_as_no_audit(monkeypatch):
    monkeypatch.setattr(prefixes, "TIME_RATIO", 1e9)
    policy = PluginSpec("synthetic", {"median_tokens": 4000})
    verification = replace(NO_AUDITS, max_audit_rate=1 / 8)
    async with open_memory_cluster(policy=policy, verification=verification) as cluster:
        state, honest, forger = cluster.state, cluster.add_volunteer(), cluster.add_volunteer()
        await honest.submit_samples(8)
        verifier = asyncio.create_task(
            run_verifier(VerifierOptions(), cluster.ledger, cluster.stores, start_runner)
        )
        await wait_until(lambda: state.totals.reexecuted_count == 1)
        expected_count = count_prefix_audits() + 1
        await honest.submit_samples()
        await wait_until(lambda: len(state.verification.hold_deadlines) == 8)
        assert count_prefix_audits() == expected_count

        await forger.wait_for_running()
        generate_outputs = forger.runner._generate_outputs
        forger.runner._generate_outputs = lambda weights, jobs: generate_outputs(
            weights, [replace(job, seed=job.seed + 1) for job in jobs]
        )
        await forger.submit_samples()
        await wait_until(lambda: state.bans)
        await cancel_task(verifier)
        assert [ban.evidence.sample.sample_id for ban in state.bans] == forger.acknowledged_ids
        assert state.totals.reexecuted_count == 1
        assert sum(sample.is_reexecuted for sample in state.samples) == 1
