"""A token is bound to a version before its seed leaves the servers, and stays bound."""

import itertools

import msgspec
import pytest

from benchmarks import task_passing
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import decode_worker_message
from rollex.protocol.operations import DetachSession
from rollex.protocol.samples import SampleState
from rollex.protocol.seeds import ALL_POSITIONS
from rollex.protocol.segments import Segment
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants


def lease_and_reserve(token_counts):
    harness = Harness()
    volunteer = harness.add_volunteer()
    lease = volunteer.take_lease(token_count=10)
    harness.publish(2)
    assert volunteer.reserve_tokens(lease, token_counts)
    return harness, volunteer, lease


def reveal_segments(volunteer, lease, token_counts):
    segments = tuple(itertools.starmap(Segment, token_counts.items()))
    volunteer.commit(lease)
    volunteer.reveal(lease, "", sum(token_counts.values()), segments=segments[1:] and segments)


@pytest.mark.parametrize("token_counts", [{0: 1}, {0: 50}, {0: 50, 2: 1}, {0: 50, 2: 50}])
def test_sample_may_end_anywhere_in_its_reservations(token_counts):
    harness, volunteer, lease = lease_and_reserve({0: 50, 2: 50})
    reveal_segments(volunteer, lease, token_counts)
    assert harness.get_sample_state(lease) is SampleState.ACKNOWLEDGED
    check_invariants(harness.state)


@pytest.mark.parametrize(
    "token_counts",
    [
        *({0: 51}, {0: 25, 2: 75}, {0: 75, 2: 25}, {0: 50, 1: 50}, {0: 50, 2: 51}, {0: 49, 2: 1}),
        # A last token that is certain needs no seed.
        {0: 101},
    ],
)
def test_ledger_accepts_only_one_switch_position_for_a_lease(token_counts):
    _, volunteer, lease = lease_and_reserve({0: 50, 2: 50})
    with pytest.raises(RefusedError, match=Reason.WRONG_WEIGHTS):
        reveal_segments(volunteer, lease, token_counts)


@pytest.mark.parametrize(
    "token_counts",
    [{0: 51}, {0: 200}, {0: 49, 1: 200}, {0: 50, 2: 200}, {1: 200}, {0: 50, 1: 50, 3: 1}],
)
def test_reservation_cannot_be_changed_or_name_a_future_version(token_counts):
    harness, volunteer, lease = lease_and_reserve({0: 50, 1: 50})
    assert not volunteer.reserve_tokens(lease, token_counts)
    assert harness.state.samples[lease.sample_id].reservations == (Segment(0, 50), Segment(1, 50))


def test_delayed_request_shortens_nothing():
    harness, volunteer, lease = lease_and_reserve({0: 50, 1: 50})
    assert volunteer.reserve_tokens(lease, {0: 20})
    assert not volunteer.reserve_tokens(lease, {0: 20, 1: 80})
    reveal_segments(volunteer, lease, {0: 50, 1: 50})
    assert harness.get_sample_state(lease) is SampleState.ACKNOWLEDGED


def test_reservation_outlives_its_session_and_binds_the_other_sessions_of_the_key():
    harness, volunteer, lease = lease_and_reserve({0: 50})
    clone = harness.add_volunteer(volunteer.name)
    assert not clone.reserve_tokens(lease, {0: 25, 1: 75})
    harness.apply_operation(DetachSession(volunteer.worker_id, volunteer.session_id))
    assert not clone.reserve_tokens(lease, {0: 25, 1: 75})
    assert clone.reserve_tokens(lease, {0: 50, 1: 50})
    reveal_segments(clone, lease, {0: 50, 1: 50})


def test_no_seeds_are_given_for_another_workers_lease_or_an_ended_one():
    harness, volunteer, lease = lease_and_reserve({0: 50})
    assert not harness.add_volunteer().reserve_tokens(lease, {0: 60})
    volunteer.release(lease, False)
    assert not volunteer.reserve_tokens(lease, {0: 60})


def test_first_token_must_be_on_the_version_of_the_lease():
    _, volunteer, lease = lease_and_reserve({0: 10})
    with pytest.raises(RefusedError, match=Reason.WRONG_WEIGHTS):
        volunteer.commit(msgspec.structs.replace(lease, version=1))


def test_lease_that_covers_max_tokens_needs_no_other_reservation():
    harness = Harness()
    max_tokens, volunteer = harness.settings.sampling.max_tokens, harness.add_volunteer()
    assert volunteer.take_lease(token_count=max_tokens).token_count == ALL_POSITIONS
    assert volunteer.take_lease(token_count=max_tokens - 1).token_count == max_tokens - 1


def test_reissued_task_keeps_its_noise_and_other_tasks_have_their_own():
    harness = Harness(group_size=2)
    first, second = harness.add_volunteer(), harness.add_volunteer()
    lease = first.take_lease()
    first.release(lease, False)
    harness.advance_time(6)
    leases = [second.take_lease() for _ in range(4)]
    keys = {each.task_id: each.keys for each in leases}
    assert keys[lease.task_id] == lease.keys
    assert len(set(keys.values())) == len(keys) > 1


def test_colluder_cannot_choose_to_get_a_task_whose_seeds_it_knows():
    harness = Harness(verification=VerificationSettings(probation_count=0))
    pairs = [(harness.add_volunteer(), harness.add_volunteer()) for _ in range(20)]
    passed_count = 0
    for reader, colluder in pairs:
        lease = reader.take_lease()
        reader.release(lease)
        passed_count += colluder.take_lease(token_count=1).task_id == lease.task_id
    assert passed_count < len(pairs) / 2


@pytest.mark.parametrize(
    ("arguments", "max_win_rate"),
    [
        ("--demand-count 8", 0.1),
        ("--demand-count 8 --spread-s 5", 0.2),
        ("--demand-count 64 --spread-s 10 --no-deliveries", 0),
        ("--demand-count 8 --spread-s 0.15 --burst-count 256", 0.1),
    ],
)
def test_colluder_wins_a_reopened_task_only_in_proportion_to_its_deliveries(
    arguments, max_win_rate
):
    options = task_passing.parse_arguments([*arguments.split(), "--attempt-count", "30"])
    result = task_passing.Simulation(options).run()
    assert result["win_rate"] <= max_win_rate
    assert result["max_delay_s"] < 6


def test_only_an_acknowledged_sample_may_be_revealed_in_an_old_format():
    harness = Harness()
    volunteer = harness.add_volunteer()
    lease = volunteer.take_lease()
    with pytest.raises(RefusedError, match=Reason.UNSUPPORTED_FORMAT):
        volunteer.reveal(lease, has_old_format=True)
    volunteer.reveal(lease)
    volunteer.reveal(lease, has_old_format=True)


@pytest.mark.parametrize(
    "fields",
    [
        (0, []),
        (1, [(1, [])]),
        (1, [(1, [(0, 0)])]),
        (1, [(1, [(1, 5), (1, 5)])]),
        (1, [(1, [(0, ALL_POSITIONS), (1, 1)])]),
        (1, [(1, [(0, 1), (1, 1), (2, 1)])] * 1024),
    ],
)
def test_malformed_reservations_are_refused(fields):
    with pytest.raises(RefusedError, match=Reason.MALFORMED):
        decode_worker_message(msgspec.msgpack.encode(("demand", 0, 0, 0, *fields)))
