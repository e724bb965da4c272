"""A trainer with no screen, on a run with no drawn audits, still gets a subtle forger banned."""

import pytest

from rollex.learner.batches import TrainerState
from rollex.policies.transformer.tensors import build_fixed_weights, build_weights, decode_tensors
from rollex.protocol.run import PluginSpec
from rollex.protocol.settings import VerificationSettings
from tests.support.volunteers import MemoryCluster, open_memory_cluster
from tests.support.waiting import wait_until

WORKER_COUNT = 3
# Enough for each worker to share first tokens with the others, whatever the seeds.
SLOT_COUNT = 16
GROUP_SIZE = WORKER_COUNT * SLOT_COUNT
SETTINGS = {
    "policy": PluginSpec("transformer"),
    "environment": PluginSpec("arithmetic"),
    "group_size": GROUP_SIZE,
    "min_batch_samples": GROUP_SIZE,
    "max_batch_samples": GROUP_SIZE,
    "verification": VerificationSettings(0, 1e-9, audit_hold_s=0, probation_count=0),
}


@pytest.mark.parametrize("has_forger", [False, True])
async def test_worker_with_seven_bit_weights_is_banned_before_training(monkeypatch, has_forger):
    data = build_fixed_weights().buffer
    monkeypatch.setattr(MemoryCluster, "_create_trainer_state", lambda _: TrainerState(data, b"1"))
    async with open_memory_cluster(**SETTINGS) as cluster:
        volunteers = [cluster.add_volunteer(slot_count=SLOT_COUNT) for _ in range(WORKER_COUNT)]
        for volunteer in volunteers:
            await volunteer.wait_for_running(SLOT_COUNT)
        if has_forger:
            rounded = build_weights({name: t & ~1 for name, t in decode_tensors(data).items()})
            generate_outputs = volunteers[0].runner._generate_outputs
            volunteers[0].runner._generate_outputs = lambda _, jobs: generate_outputs(rounded, jobs)
        for volunteer in volunteers:
            await volunteer.submit_samples(SLOT_COUNT)
        cluster.start_verifier()
        await wait_until(lambda: len(cluster.state.verification.hold_deadlines) == GROUP_SIZE)
        await cluster.ledger.advance_time(0.1)
        batch = await cluster.learner.seal_batch(await cluster.learner.claim_samples(GROUP_SIZE))
        assert len(batch.samples) == (0 if has_forger else GROUP_SIZE)
        await wait_until(lambda: not cluster.state.verification.audits)
        forger_id = cluster.state.samples[volunteers[0].acknowledged_ids[0]].worker_id
        assert [ban.worker_id for ban in cluster.state.bans] == ([forger_id] if has_forger else [])
