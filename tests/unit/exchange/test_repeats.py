"""A second host repeats a secret share of passes, so that a lenient host is outvoted."""

from statistics import mean

import pytest

from rollex.exchange.backups import reduce_to_backup
from rollex.exchange.cell.verification import repeats
from rollex.exchange.cell.verification.blocked import REPEAT_TIMEOUT_MS
from rollex.protocol.commands import (
    Certainty,
    ClearVoter,
    EndRun,
    Outcome,
    PrepareBatch,
    ReleaseSamples,
    ReportVerdicts,
    Verdict,
)
from rollex.protocol.samples import SampleState
from tests.support.exchange import check_invariants
from tests.support.known_issues import mark_known_issue
from tests.support.voters import FIRST, SECOND, THIRD, Scenario, get_verifier_id

PASS, FAIL, DOUBTFUL, ERROR = Outcome
each_kind = pytest.mark.parametrize("is_audit", [False, True], ids=["rescore", "audit"])


def count_passed_forgeries(is_audit, secret, reward=1.0, is_busy=True, **fields):
    """Return how many are trained on while the first host passes all, and the others fail them."""
    scenario = Scenario(is_audit, "abc", standby_hosts="bc", secret=secret)
    if is_busy:
        scenario.spend_repeat_budget()
    trained_count = 0
    while True:
        scenario.cast_vote(FIRST, PASS, reward, **fields)
        for host in (SECOND, THIRD):
            if samples := scenario.take_samples(host):
                scenario.cast_votes(host, samples, is_audit, FAIL)
        if scenario.state.bans:
            assert scenario.verification.excluded_host == FIRST
            return trained_count
        assert trained_count < 20 / repeats.REPEAT_RATES[is_audit]
        trained_count += len(scenario.consume())
        scenario.publish()
        scenario.sample = scenario.submit_sample()


@pytest.fixture
def repeated(request, monkeypatch):
    """A scenario whose sample the first host has passed, and whose repeat is queued."""
    scenario = Scenario(request.param, "abc", standby_hosts="bc")
    monkeypatch.setattr(repeats, "REPEAT_RATES", (1.0, 1.0))
    scenario.cast_vote(FIRST, PASS)
    assert scenario.verification.get_checks(request.param)
    return scenario


each_repeat = pytest.mark.parametrize("repeated", [False, True], indirect=True)


@each_kind
def test_lenient_host_is_outvoted_after_the_expected_number_of_forgeries(is_audit):
    counts = [count_passed_forgeries(is_audit, str(index)) for index in range(12)]
    assert mean(counts) < 2 / repeats.REPEAT_RATES[is_audit]
    assert len(set(counts)) > 6


def test_lenient_host_gains_nothing_by_the_form_of_its_vote():
    count_passed_forgeries(False, "secret", reward=1.0 + 1e-9)
    count_passed_forgeries(True, "secret", certainty=Certainty.VARIABLE)


@each_kind
@pytest.mark.parametrize(
    "is_busy",
    [False, pytest.param(True, marks=mark_known_issue("a busy cell repeats only a few passes"))],
)
def test_lenient_host_gets_no_forgery_trained_on(is_audit, is_busy):
    secrets = map(str, range(3))
    assert not any(count_passed_forgeries(is_audit, each, is_busy=is_busy) for each in secrets)


@pytest.mark.parametrize(
    ("is_audit", "passes_per_s", "expected_count"),
    [(False, 400, 1200), (False, 5000, 550), (True, 80, 1200), (True, 500, 265)],
)
def test_repeats_follow_their_budget(is_audit, passes_per_s, expected_count):
    scenario, count = Scenario(is_audit, "ab", standby_hosts="b", max_batch_samples=2048), 0
    scenario.cast_vote(FIRST, PASS)
    scenario.take_and_vote(SECOND, PASS)

    def report_passes(host, samples, kind):
        verdicts = [Verdict(each.sample_id, kind, PASS, 1.0, "scored") for each in samples]
        scenario.apply(ReportVerdicts(host, get_verifier_id(host), verdicts))

    for _ in range(120):
        scenario.advance_time_while_online(10 / passes_per_s)
        leases = scenario.volunteer.submit_samples(10)
        scenario.poll_checks(FIRST, 10, 10)
        for kind in {False, is_audit}:
            report_passes(FIRST, leases, kind)
        count += len(samples := scenario.take_samples(SECOND))
        report_passes(SECOND, samples, is_audit)
    check_invariants(scenario.state)
    assert count == 1200 if expected_count == 1200 else 0.75 < count / expected_count < 1.25


@pytest.mark.parametrize(
    ("standby_hosts", "busy_count", "expected_count"), [("b", 0, 40), ("", 0, 40), ("", 40, 2)]
)
def test_repeats_of_long_audits_fill_standbys_and_free_slots(
    standby_hosts, busy_count, expected_count
):
    scenario = Scenario(True, "ab", standby_hosts=standby_hosts)
    for _ in range(busy_count):
        scenario.submit_sample()
    assert len(scenario.poll_checks(SECOND, 0, busy_count, capacity=40).audits) == busy_count
    scenario.verification.audit_latency_ms = 6000.0
    interval_ms = repeats._compute_budget_interval_ms(scenario.verification, True, FIRST)
    assert 6000 / interval_ms == expected_count


@pytest.mark.parametrize("is_claimed", [False, True])
@pytest.mark.parametrize(
    ("outcome", "detail", "certainty", "expected_rewards"),
    [
        (PASS, "scored", Certainty.VARIABLE, [0.0]),
        (PASS, "timeout", Certainty.VARIABLE, [1.0]),
        (DOUBTFUL, "", Certainty.REPRODUCIBLE, []),
        (DOUBTFUL, "timeout", Certainty.VARIABLE, [1.0]),
    ],
)
@pytest.mark.parametrize("repeated", [False], indirect=True)
def test_two_hosts_correct_a_score_that_cannot_ban(
    repeated, outcome, detail, certainty, expected_rewards, is_claimed
):
    sample_id = repeated.sample.sample_id
    claimed_ids = repeated.claim_samples()[0] if is_claimed else []
    for host in (SECOND, THIRD):
        assert repeated.sample_state in (SampleState.VERIFIED, SampleState.CLAIMED)
        assert repeated.take_samples(host)
        verdict = Verdict(sample_id, False, outcome, 0.0, detail, certainty=certainty)
        repeated.apply(ReportVerdicts(host, get_verifier_id(host), [verdict]))
        check_invariants(repeated.state)
    # The learner has the first host's reward in its claim.
    sealed = repeated.seal_samples(claimed_ids).samples
    assert bool(sealed) == (is_claimed and detail == "timeout")
    assert [sample.reward for sample in sealed + repeated.consume()] == expected_rewards
    assert not (repeated.state.bans or repeated.verification.rescores)


@pytest.mark.parametrize(
    ("repeated", "outcome"),
    [(False, PASS), (False, None), (True, PASS), (True, DOUBTFUL), (True, None)],
    indirect=["repeated"],
)
def test_repeat_without_a_vote_for_a_ban_delays_and_costs_nothing(repeated, outcome):
    assert repeated.sample_state is SampleState.VERIFIED
    if outcome is None:
        repeated.advance_while_polling(REPEAT_TIMEOUT_MS // 1000 + 1)
    for host, vote in zip(
        "bc", {PASS: [PASS], DOUBTFUL: [DOUBTFUL, PASS], None: []}[outcome], strict=False
    ):
        repeated.take_and_vote(host, vote)
    verification = repeated.verification
    assert not (verification.get_checks(repeated.is_audit) or verification.delayed_worker_ids)
    assert repeated.sample_state is SampleState.VERIFIED
    assert repeated.worker.trust == repeated.trust and not verification.undecided_checks
    assert repeated.worker.passed_audit_count == repeated.is_audit


@pytest.mark.parametrize("progress", ["verified", "claimed", "sealed"])
@pytest.mark.parametrize("repeated", [True], indirect=True)
def test_two_hosts_that_doubt_an_audit_drop_its_unsealed_sample(repeated, progress):
    claimed_ids = repeated.claim_samples()[0] if progress == "claimed" else []
    sealed = repeated.consume() if progress == "sealed" else []
    for host in (SECOND, THIRD):
        repeated.take_and_vote(host, DOUBTFUL)
        check_invariants(repeated.state)
    assert len(sealed) == (progress == "sealed")
    assert not (repeated.seal_samples(claimed_ids).samples or repeated.consume())
    verification = repeated.verification
    assert not (repeated.state.bans or verification.audits or verification.delayed_worker_ids)
    assert repeated.worker.trust == repeated.trust and not verification.undecided_checks
    assert repeated.worker.passed_audit_count == 1


@mark_known_issue("with two hosts, no third one shows which of them is faulty")
def test_standby_that_doubts_every_audit_does_not_stop_training(monkeypatch):
    scenario, trained_count = Scenario(True, "ab", standby_hosts="b"), 0
    monkeypatch.setattr(repeats, "REPEAT_RATES", (1.0, 1.0))
    for _ in range(20):
        scenario.cast_vote(FIRST, PASS)
        if samples := scenario.take_samples(SECOND):
            scenario.cast_votes(SECOND, samples, True, DOUBTFUL)
        trained_count += len(scenario.consume())
        scenario.advance_while_polling(1)
        scenario.sample = scenario.submit_sample()
    assert trained_count


@each_kind
def test_doubt_of_the_only_other_host_drops_the_unsealed_sample(is_audit, monkeypatch):
    scenario = Scenario(is_audit, "ab", standby_hosts="b")
    monkeypatch.setattr(repeats, "REPEAT_RATES", (1.0, 1.0))
    scenario.cast_vote(FIRST, PASS)
    scenario.take_and_vote(SECOND, DOUBTFUL)
    check_invariants(scenario.state)
    assert not (scenario.consume() or scenario.state.bans)


@each_repeat
def test_sample_that_is_refuted_in_a_prepared_batch_is_dropped_at_its_abort(repeated):
    request = repeated.create_seal_request(repeated.claim_samples()[0])
    assert repeated.apply(PrepareBatch(request)).sample_ids
    for host in (SECOND, THIRD):
        repeated.take_and_vote(host, DOUBTFUL)
    repeated.apply(ReleaseSamples(repeated.epoch, [], batch_id=request.batch_id))
    check_invariants(repeated.state)
    assert repeated.sample_state is SampleState.REJECTED


@mark_known_issue("a doubt outvotes no host, and takes no trust once another host has passed")
@pytest.mark.parametrize("repeated", [True], indirect=True)
def test_doubtful_forgeries_that_are_sealed_before_their_repeats_come_to_an_end(repeated):
    for _ in range(30):
        is_trained = bool(repeated.consume())
        for host in (SECOND, THIRD):
            if samples := repeated.take_samples(host):
                repeated.cast_votes(host, samples, True, DOUBTFUL)
        repeated.publish()
        repeated.sample = repeated.submit_sample()
        repeated.cast_vote(FIRST, PASS)
    assert not is_trained


@each_repeat
def test_repeat_bans_after_its_sample_is_trained_on(repeated):
    assert repeated.consume()
    repeated.publish(20)
    repeated.advance_while_polling(1)
    for host in (SECOND, THIRD):
        repeated.take_and_vote(host, FAIL)
    assert repeated.state.bans[0].evidence.sample.signature
    assert repeated.verification.excluded_host == FIRST


@each_repeat
def test_strict_standby_is_outvoted_and_gets_no_further_repeat(repeated):
    repeated.take_and_vote(SECOND, FAIL)
    assert repeated.sample_state is SampleState.ACKNOWLEDGED
    repeated.take_and_vote(THIRD, PASS)
    assert repeated.sample_state is SampleState.VERIFIED
    assert repeated.verification.excluded_host == SECOND
    repeated.sample = repeated.submit_sample()
    repeated.cast_vote(FIRST, PASS)
    repeated.advance_while_polling(4)
    assert not repeated.take_samples(SECOND)


@each_repeat
@pytest.mark.parametrize("event", ["outage", "clear", "backup", "end"])
def test_repeat_is_dropped_at_no_cost(repeated, event):
    if event == "outage":
        repeated.advance_while_polling(7, FIRST)
    elif event == "backup":
        reduce_to_backup(repeated.exchange.state)
    else:
        repeated.apply(ClearVoter(SECOND) if event == "clear" else EndRun(bytes(16), None))
    check_invariants(repeated.state)
    assert not (repeated.verification.audits or repeated.verification.rescores)
    assert repeated.worker.trust == repeated.trust
    assert not any(voter.unconfirmed_count for voter in repeated.status.voters)


@each_repeat
def test_repeats_for_slow_hosts_are_bounded(repeated, monkeypatch):
    monkeypatch.setattr(repeats, "_MAX_QUEUED_COUNTS", (4, 4))
    for _ in range(10):
        repeated.cast_votes(FIRST, [repeated.submit_sample()], repeated.is_audit)
    assert len(repeated.verification.get_checks(repeated.is_audit)) == 4
