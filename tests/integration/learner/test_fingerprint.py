"""A trainer whose policy differs from the workers' cannot resume."""

import pytest

from rollex.learner.batches import Rank
from rollex.learner.client import LearnerClient
from rollex.policies import load_policy
from rollex.protocol.errors import Reason, RefusedError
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
