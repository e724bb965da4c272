"""The cause that status gives for steps without a reward signal, on the real state machine."""

import itertools
from random import Random

import pytest

from rollex.admin.reward_signal import MIN_STEP_COUNT, explain_missing_signal
from rollex.admin.status import CellStatus, ClusterStatus
from rollex.bench.forgery.ledger import InProcessLedger
from rollex.dashboard.metrics import ClusterCollector
from rollex.protocol.commands import Outcome, Verdict
from rollex.protocol.merging import merge_statuses
from rollex.protocol.rewards import BaselineKind
from rollex.protocol.settings import RunSettings, VerificationSettings


class Run:
    def __init__(self, sample_count=16, **settings):
        verification = VerificationSettings(0, 0, audit_hold_s=0, probation_count=0)
        self.ledger = InProcessLedger(RunSettings(verification=verification, **settings), 1000, 0)
        self.worker_id, self.sample_count = self.ledger.enroll_worker(sample_count), sample_count

    def train_steps(self, step_count, get_reward, status="scored", token_count=10):
        """Return the cause after each step. `get_reward` takes a lease."""
        ledger, causes = self.ledger, []
        for _ in range(step_count):
            leases = ledger.request_leases(self.worker_id, self.sample_count)
            for lease in leases:
                ledger.submit_sample(self.worker_id, lease, b"%d" % lease.sample_id, token_count)
            ledger.take_rescores()
            ledger.report_verdicts(
                [Verdict(x.sample_id, False, Outcome.PASS, get_reward(x), status) for x in leases]
            )
            assert ledger.seal_batch(ledger.claim_samples(self.sample_count)).sample_ids
            ledger.publish_version()
            causes.append(explain_missing_signal(ledger.get_status()))
        return causes


def alternate_rewards(lease):
    return float(lease.task_id % 2)


@pytest.mark.parametrize("baseline", BaselineKind)
@pytest.mark.parametrize(
    ("get_reward", "options", "expected"),
    [
        (lambda _: 0.0, {}, "every reward is 0: all answers are wrong"),
        (lambda _: -1.0, {}, "every reward is -1: all answers are wrong"),
        (lambda _: 1.0, {"token_count": 23}, "every reward is 1: all answers are correct"),
        (lambda _: 0.0, {"status": "unparsed"}, ": 100% of samples are unparsed"),
        (lambda _: 0.0, {"status": "timeout"}, ": 100% of samples end in a scoring timeout"),
        (lambda _: 0.0, {"token_count": 23}, ": 100% of samples reach max_tokens"),
        (
            lambda _: 0.0,
            {"token_count": 23, "status": "unparsed"},
            "truncated; 100% of",
        ),
        (lambda x: 0.1 + 0.2 if x.task_id % 2 else 0.3, {}, "every reward is 0.3"),
        (lambda x: float(x.problem_index % 2), {}, "0 to 1: all samples of a problem get the same"),
        (lambda x: float(x.problem_index % 2), {"token_count": 23}, "truncated; all samples of a"),
    ],
)
def test_cause_is_named_after_several_steps_and_ends_with_a_signal(
    baseline, get_reward, options, expected
):
    run = Run(baseline=baseline)
    *earlier_causes, cause = run.train_steps(MIN_STEP_COUNT, get_reward, **options)
    assert not any(earlier_causes)
    assert expected in cause
    assert run.train_steps(1, alternate_rewards) == [None]


def test_groups_of_one_have_a_signal_only_with_the_baseline_of_the_set():
    assert "group_size is 1" in Run(group_size=1).train_steps(5, alternate_rewards)[-1]
    run = Run(group_size=1, baseline=BaselineKind.PROBLEM_SET)
    assert not any(run.train_steps(25, alternate_rewards))


@pytest.mark.parametrize(("reward", "expected"), [(10.0, "wrong"), (11.0, "correct")])
def test_earlier_rewards_tell_wrong_from_correct_and_earlier_scores_do_not_count(reward, expected):
    run = Run()
    run.train_steps(30, lambda lease: 10 + alternate_rewards(lease), status="unparsed")
    assert f"all answers are {expected}" in run.train_steps(16, lambda _: reward)[-1]


def test_small_steps_of_a_healthy_run_give_no_alarm():
    """Each step has two groups, of which 70% have equal rewards."""
    random = Random(0)
    has_signal = [True, *(random.random() < 0.3 for _ in range(600))]
    assert max(len([*run]) for value, run in itertools.groupby(has_signal) if not value) >= 12
    causes = Run().train_steps(300, lambda x: has_signal[x.task_id // 8] * alternate_rewards(x))
    assert not any(causes)


def test_signal_in_one_cell_suffices_and_the_metric_follows_the_cause():
    silent, healthy = Run(), Run()
    silent.train_steps(MIN_STEP_COUNT, lambda _: 0.0)
    healthy.train_steps(MIN_STEP_COUNT, alternate_rewards)
    for runs, expected in (([silent, silent], 0), ([silent, healthy], 1)):
        merged = merge_statuses([run.ledger.get_status() for run in runs])
        collector = ClusterCollector(lambda run=merged: ClusterStatus([CellStatus(run, [])]))
        values = {
            metric.name: metric.samples[0].value for metric in collector.collect() if metric.samples
        }
        assert values["rollex_cluster_has_reward_signal"] == expected
