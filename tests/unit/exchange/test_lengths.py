from tests.support.exchange import Harness


def test_estimated_length_of_a_lost_lease_is_at_most_max_tokens():
    harness = Harness(max_lag=0)
    state, volunteer = harness.state, harness.add_volunteer()
    max_tokens = state.settings.sampling.max_tokens
    state.scheduling.sessions[volunteer.session_id].tokens_per_ms = float(max_tokens)
    volunteer.take_lease()
    harness.advance_time(20)
    harness.publish()
    harness.advance_time()
    assert state.totals.lost_lengths == {1 << max_tokens.bit_length(): 1}
