"""A trainer whose policy differs from the workers' cannot resume."""

import pytest
from msgspec.structs import replace

from rollex.learner.batches import Rank
from rollex.learner.client import LearnerClient
from rollex.policies import load_policy
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.run import PluginSpec
from tests.support.learners import create_learner_harness


@pytest.mark.parametrize("rank_index", [0, 1])
async def test_rank_with_another_fingerprint_is_refused_and_fences_nobody(monkeypatch, rank_index):
    harness = await create_learner_harness()
    await harness.learner.open_session(None, Rank(0, 2, 1000))
    policy_type = type(load_policy(harness.settings.policy))
    monkeypatch.setattr(policy_type, "compute_fingerprint", lambda _: bytes(32))
    learner = LearnerClient(harness.settings, harness.ledger, harness.stores)
    with pytest.raises(RefusedError, match=Reason.SELF_TEST_FAILED):
        await learner.open_session(None, Rank(rank_index, 2, 1000 if rank_index else 1001))
    assert harness.root.epoch == harness.learner.epoch


async def test_revision_may_be_set_later_if_it_gives_the_runs_fingerprint(monkeypatch):
    harness = await create_learner_harness()
    spec, epoch = harness.settings.policy, harness.root.epoch
    fingerprints = {"moved": bytes(32), "original": load_policy(spec).compute_fingerprint()}

    async def open_with_revision(revision):
        policy = load_policy(spec)
        policy.compute_fingerprint = lambda: fingerprints[revision]
        monkeypatch.setattr("rollex.learner.publishing.load_policy", lambda _: policy)
        pinned = PluginSpec(spec.name, spec.options | {"revision": revision})
        settings = replace(harness.settings, policy=pinned)
        await LearnerClient(settings, harness.ledger, harness.stores).open_session(None)

    with pytest.raises(RefusedError, match=Reason.SELF_TEST_FAILED):
        await open_with_revision("moved")
    assert harness.root.epoch == epoch
    await open_with_revision("original")
    assert harness.root.epoch == epoch + 1
