from itertools import pairwise

import pytest

from rollex.dashboard import timeline
from rollex.protocol.queries import GetHistory, GetStatus, ListSteps
from tests.support.exchange import Harness


def test_history_covers_a_long_run_in_bounded_space():
    harness = Harness()
    harness.publish(1500)
    history, steps = map(harness.exchange.query, (GetHistory(), ListSteps()))
    versions = [point["version"] for point in timeline.build_learning_series(history, steps)]
    assert len(history) < 550
    assert (versions[0], versions[-1]) == (0, 1500)
    assert {later - earlier for earlier, later in pairwise(versions)} <= {1, 2, 3, 4}


def test_stall_lowers_the_step_rate():
    harness = Harness()
    for _ in range(3):
        harness.advance_time(30)
        harness.publish()

    def summarize_supply():
        return timeline.summarize_supply(*map(harness.exchange.query, (GetStatus(), ListSteps())))

    harness.advance_time(20)
    assert summarize_supply()["steps_per_hour"] == pytest.approx(120)
    harness.advance_time(250)
    assert summarize_supply()["steps_per_hour"] == pytest.approx(40)
    assert summarize_supply()["step_age_s"] == pytest.approx(270)


def test_wait_for_an_acknowledgement_does_not_count_as_generation():
    harness = Harness()
    volunteer = harness.add_volunteer(slot_count=1)
    lease = volunteer.take_lease()
    harness.advance_time(20)
    volunteer.commit(lease)
    volunteer.reveal(lease, generation_ms=5000)
    harness.verify_all()
    harness.consume()
    *_, now = timeline.build_fleet_series(*map(harness.exchange.query, (GetHistory(), GetStatus())))
    assert now["shares"]["trained"] == pytest.approx(0.25)


def test_backlog_of_a_stall_stays_in_the_history():
    harness = Harness()
    harness.publish(2)
    harness.add_volunteer().submit_samples(2)
    harness.advance_time(5)
    harness.verify_all()
    for version_count in (1, 1500):
        harness.publish(version_count)
        history = harness.exchange.query(GetHistory())
        assert [point.rescore_backlog for point in history if point.rescore_backlog] == [2]


def test_learning_series_repeats_no_measurement():
    harness = Harness()
    for accuracy in (0.25, 0.5):
        harness.state.batches.latest_metrics["accuracy"] = accuracy
        harness.publish(20)
    harness.publish(600)
    history, steps = map(harness.exchange.query, (GetHistory(), ListSteps()))
    series = timeline.build_learning_series(history, steps)
    assert [point["metrics"]["accuracy"] for point in series if point["metrics"]] == [0.25, 0.5]


def test_backlog_peak_outlasts_a_restart_of_the_dashboard():
    harness = Harness()
    harness.add_volunteer().submit_samples(2)
    harness.advance_time(5)
    harness.verify_all()
    harness.publish()
    history = harness.exchange.query(GetHistory())
    assert history[-1].rescore_backlog == 2
