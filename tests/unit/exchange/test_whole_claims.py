"""A group that was claimed whole is sealed as if each of its samples were tested."""

import random

import pytest

from rollex.exchange.cell.batches import claims
from rollex.exchange.machine import Exchange
from rollex.protocol import commands
from rollex.protocol.rewards import BaselineKind
from tests.support.exchange import Harness, check_invariants

GROUP_SIZE, GROUP_COUNT = 4, 6


def claim_groups(harness, volunteers, rng):
    for volunteer in volunteers:
        volunteer.submit_samples(GROUP_SIZE * GROUP_COUNT // len(volunteers))
    for sample in harness.take_checks(audit_count=0).rescores:
        harness.report_verdicts([sample], False, reward=rng.random())
    harness.verify_all()
    return harness.claim_samples()[0]


def seal_disturbed_claim(seed):
    """Return the seal's result, in a form that does not depend on the order of its groups."""
    rng = random.Random(seed)
    harness = Harness(group_size=GROUP_SIZE, max_lag=2, baseline=rng.choice([*BaselineKind]))
    volunteers = [harness.add_volunteer() for _ in range(12)]
    harness.seal_samples(claim_groups(harness, volunteers, rng))
    harness.publish()
    sample_ids = claim_groups(harness, volunteers, rng)
    assert len(sample_ids) == GROUP_SIZE * GROUP_COUNT
    options = {}
    match seed % 9:
        case 1:
            harness.apply(commands.AddBan(rng.choice(volunteers).worker_id, "test"))
        case 2:
            harness.publish(3)
        case 3:
            harness.apply(commands.ReleaseSamples(harness.epoch, [rng.choice(sample_ids)]))
        case 4:
            sample_ids = [rng.choice(sample_ids), *sample_ids, *sample_ids[:GROUP_SIZE]]
        case 5:
            harness.seal_samples([rng.choice(sample_ids)], allow_partial=True)
        case 6:
            options["withheld_sample_ids"] = [rng.choice(sample_ids)]
        case 7:
            options["unreadable_sample_ids"] = [rng.choice(sample_ids)]
        case 8:
            harness.state.verification.probation_queue[rng.choice(volunteers).worker_id] = None
    harness.exchange = Exchange.decode_snapshot(harness.exchange.encode_snapshot())
    request = harness.create_seal_request(sample_ids, **options)
    contents = harness.apply(commands.SealBatch(request)).contents
    check_invariants(harness.state)
    return (
        sorted(contents.sample_ids),
        sorted(contents.reexecuted_ids),
        {key: (each.count, round(each.mean, 9)) for key, each in contents.statistics.items()},
        {key: (each.count, round(each.mean, 9)) for key, each in contents.baselines.items()},
        [(each.count, round(each.mean, 9)) for each in contents.set_rewards.values()],
        [sample.state for sample in harness.state.samples],
    )


@pytest.mark.parametrize("seed", range(36))
def test_seal_has_the_same_result_without_the_claims_record(monkeypatch, seed):
    result = seal_disturbed_claim(seed)
    monkeypatch.setattr(claims, "record_whole_claims", lambda *_: None)
    assert result == seal_disturbed_claim(seed)
