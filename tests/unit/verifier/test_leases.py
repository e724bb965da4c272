from unittest.mock import Mock

import pytest

from rollex.verifier import leases


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(leases, "time", clock := Mock())
    clock.monotonic.return_value = 0.0
    return clock.monotonic


def create_samples(sample_id, token_count=100):
    return [Mock(sample_id=sample_id, token_count=token_count)]


@pytest.mark.parametrize(("token_count", "limit_s"), [(100, 8), (10_000, 800)])
def test_audit_is_renewed_for_a_time_in_proportion_to_its_length(clock, token_count, limit_s):
    subject = leases.Leases()
    with subject.hold_lease(create_samples(1), is_audit=True) as lease:
        subject.record_success(lease, 1.0)
    with subject.hold_lease(create_samples(2, token_count), is_audit=True) as lease:
        lease.started_at = 0.0
        for time_s, expected_ids in (
            (0.5, []),
            (1, [2]),
            (1.5, []),
            (limit_s - 1, [2]),
            (limit_s + 1, []),
        ):
            clock.return_value = time_s
            assert subject.take_renewals() == ([], expected_ids)


@pytest.mark.parametrize(
    ("is_behind_audit", "expected"), [(True, ([], [1])), (False, ([1, 2], []))]
)
def test_queued_rescore_is_renewed_only_behind_other_rescores(clock, is_behind_audit, expected):
    subject = leases.Leases()
    with (
        subject.hold_lease(create_samples(1), is_audit=is_behind_audit) as running,
        subject.hold_lease(create_samples(2), is_audit=False),
    ):
        running.started_at, clock.return_value = 0.0, 10.0
        assert tuple(map(sorted, subject.take_renewals())) == expected
