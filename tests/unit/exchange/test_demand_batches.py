"""The shortcuts that one operation's demands take, against the rules that they stand for."""

import random

import msgspec
import pytest

from rollex.exchange.cell.scheduling import demands
from rollex.exchange.cell.scheduling.placement import Pool, compute_pool_size
from rollex.exchange.cell.scheduling.state import Group, SchedulingState
from rollex.exchange.machine import Exchange
from rollex.protocol.commands import Intake
from rollex.protocol.messages import Grant
from rollex.protocol.operations import LeaseRequest, UpdateSessions
from rollex.protocol.samples import GroupStatistics
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants


def test_best_group_of_a_pool_has_the_least_sum_of_rank_difference_and_opening_time():
    rng, scheduling = random.Random(0), SchedulingState()
    pool = Pool(scheduling, [])
    for group_id in range(500):
        times = rng.randrange(10_000), rng.randrange(5) * rng.randrange(1000)
        pool.add_group(Group(group_id, 0, [], *times, 1, GroupStatistics()))
        if len(pool.groups) > rng.randrange(1, 17):
            pool.remove_group(rng.choice(pool.groups))
        speed_rank = rng.random()
        assert pool.find_best_group(speed_rank) is pool.sort_groups(speed_rank)[0]


def restrict_randomly(rng, harness, volunteer):
    state, scheduling = harness.state, harness.state.scheduling
    worker = state.workers[volunteer.worker_id]
    match rng.randrange(6):
        case 0:
            worker.throttled_until_ms = harness.time_ms + 2000
        case 1:
            scheduling.shares[worker.account].restricted_until_period = scheduling.share_period + 1
        case 2:
            scheduling.contended_until_ms = harness.time_ms + rng.choice([0, 1500])
        case 3:
            scheduling.standby_speed_ratio = rng.random()


@pytest.mark.parametrize("seed", range(4))
def test_unrestricted_requests_get_what_the_general_rules_give(monkeypatch, seed):
    rng, verification = random.Random(seed), VerificationSettings(0, 0, probation_count=2)
    harness = Harness(
        group_size=4, max_batch_samples=(80, 400)[seed % 2], verification=verification
    )
    harness.state.scheduling.step_duration_ms = 4000
    for index in range(20):
        harness.import_account(f"account {index}", 2, reputation=1000 * (index > 2))
    volunteers = [
        harness.add_volunteer(account=f"account {n // 2}", slot_count=4) for n in range(40)
    ]
    held, reasons, pool_sizes, general_count = [], set(), set(), 0
    for sequence in range(120):
        harness.advance_time(0.25)
        restrict_randomly(rng, harness, rng.choice(volunteers))
        senders, version = rng.choices(volunteers, k=12), harness.state.version
        requests = [
            LeaseRequest(
                each.worker_id,
                each.session_id,
                max(0, version - rng.choice([0, 0, 0, 1, 4])),
                rng.choice([1, 1, 1, 3]),
                each.last_sample_id,
                rng.choice([100, 10**5]),
                starts_watch=sequence % 20 == 0,
            )
            for each in senders
        ]
        command = Intake([UpdateSessions(1, sequence, requests)])
        reference = Exchange.decode_snapshot(harness.exchange.encode_snapshot())
        with monkeypatch.context() as patch:
            patch.setattr(demands._Scheduler, "_serve_unrestricted_requests", lambda *_: None)
            expected = msgspec.msgpack.encode(reference.apply(command, harness.time_ms))
        with monkeypatch.context() as patch:
            calls, serve = [], demands._Scheduler._serve_request
            patch.setattr(
                demands._Scheduler,
                "_serve_request",
                lambda *a, c=calls, f=serve: c.append(1) or f(*a),
            )
            [result] = harness.apply(command)
        assert msgspec.msgpack.encode([result]) == expected
        assert harness.state.scheduling == reference.state.cell.scheduling
        general_count += len(calls)
        pool_sizes.add(compute_pool_size(harness.state))
        for volunteer, grant in zip(senders, result.grants, strict=True):
            assert isinstance(grant, Grant)
            reasons.add(grant.wait_reason)
            for lease in grant.leases:
                if lease.sample_id > volunteer.last_sample_id:
                    volunteer.last_sample_id = lease.sample_id
                    held.append((volunteer, lease))
        rng.shuffle(held)
        while len(held) > 100 or (held and rng.random() < 0.7):
            volunteer, lease = held.pop()
            if rng.random() < 0.05:
                volunteer.release(lease)
            elif harness.state.samples[lease.sample_id].session_id:
                volunteer.submit(lease, token_count=rng.randrange(1, 100))
        if sequence % 16 == 15:
            harness.verify_all()
            harness.consume(allow_partial=True, max_count=harness.settings.max_batch_samples)
            harness.publish()
    check_invariants(harness.state)
    assert len(reasons) >= 4
    assert 0 in pool_sizes
    # The lower task limit leaves too few leases for placement.
    assert max(pool_sizes) > 0 or harness.settings.max_batch_samples == 80
    assert 0.1 < general_count / (12 * 120) < 0.9
