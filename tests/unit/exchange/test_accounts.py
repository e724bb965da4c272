"""Work that spans an account, or all accounts, is bounded in each call."""

import random

import pytest

from rollex.exchange.cell import accounts
from rollex.protocol.commands import AddBan, Outcome, ReportVerdicts, Tick, Verdict
from rollex.protocol.queries import GetLeaderboard
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import HOST, Harness, check_invariants


@pytest.mark.parametrize("is_verdict", [False, True])
def test_ban_leaves_its_accounts_audits_to_ticks_and_seals(is_verdict):
    harness = Harness(verification=VerificationSettings(0, 0, probation_count=1))
    harness.import_account("farm", 21, reputation=10**9)
    for _ in range(21):
        harness.add_volunteer(account="farm").submit_samples(4)
    harness.verify_all()
    claimed_ids, [forgery, *_] = harness.claim_samples(max_count=44)

    verdict = Verdict(
        forgery.sample_id, True, Outcome.FAIL, evidence=harness.state.samples[forgery.sample_id]
    )
    harness.apply(
        ReportVerdicts(HOST, 1, [verdict], 8) if is_verdict else AddBan(forgery.worker_id, "", 8)
    )
    assert len(harness.verification.audits) == 8
    assert harness.seal_samples(claimed_ids).samples == []
    assert len(harness.verification.audits) == 40
    assert harness.apply(Tick(16))
    while harness.apply(Tick(16)):
        check_invariants(harness.state)
    assert len(harness.verification.audits) == 80
    harness.verify_all()
    assert [sample.is_reexecuted for sample in harness.consume()] == [True] * 80


def test_leaderboard_is_exact_although_it_tracks_few_accounts(monkeypatch):
    monkeypatch.setattr(accounts, "RANKED_ACCOUNT_COUNT", 5)
    monkeypatch.setattr(accounts, "_LEADERBOARD_MARGIN", 2)
    harness, rng = Harness(), random.Random(0)
    volunteers = [harness.add_volunteer() for _ in range(30)]
    for volunteer in [*volunteers, *rng.choices(volunteers, k=300)]:
        volunteer.submit(volunteer.take_lease(), token_count=rng.choice([1, 1, 2, 30]))
        harness.verify_all()
        harness.consume()
        counts = [
            a.consumed_token_count for a in harness.state.accounts.values() if a.consumed_count
        ]
        leaders = harness.exchange.query(GetLeaderboard(5))
        assert [a.consumed_token_count for a in leaders] == sorted(counts, reverse=True)[:5]
        assert len(harness.state.leaderboard) <= 7
