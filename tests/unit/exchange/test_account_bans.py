"""One entry bans a whole account, although later ones write most of its machines' records."""

import pytest

from rollex.protocol import commands
from rollex.protocol.batches import CommittedBatch
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import CountPendingBans
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants

MACHINE_COUNT = 200
BAN = commands.SetAccountBan("lab", True, "test")


@pytest.fixture
def harness():
    harness = Harness(verification=VerificationSettings(0, 0, probation_count=1))
    harness.import_account("lab", MACHINE_COUNT)
    harness.import_account("other", 1)
    for account in ["lab"] * MACHINE_COUNT + ["other"]:
        harness.add_volunteer(account=account).submit_samples(1)
    harness.verify_all()
    return harness


def count_banned_workers(harness):
    check_invariants(harness.state)
    return sum(worker.ban_index is not None for worker in harness.state.workers.values())


@pytest.mark.parametrize("is_claimed", [False, True])
def test_no_later_seal_takes_a_sample_of_the_account(harness, is_claimed):
    claimed_ids = harness.claim_samples(allow_partial=True)[0] if is_claimed else []
    harness.apply(BAN)
    assert 0 < harness.exchange.query(CountPendingBans()) < MACHINE_COUNT
    claimed_ids += harness.claim_samples(allow_partial=True)[0]
    request = harness.create_seal_request(claimed_ids, allow_partial=True)
    [sample_id] = harness.apply(commands.SealBatch(request)).contents.sample_ids
    assert harness.state.workers[harness.state.samples[sample_id].worker_id].account == "other"
    check_invariants(harness.state)


def test_prepared_batch_of_the_accounts_last_machine_is_refused(harness):
    state = harness.state
    claimed_ids = harness.claim_samples(allow_partial=True)[0]
    last_id = state.accounts["lab"].worker_ids[-1]
    sample_ids = [key for key in claimed_ids if state.samples[key].worker_id == last_id]
    request = harness.create_seal_request(sample_ids, allow_partial=True)
    assert harness.apply(commands.PrepareBatch(request)).sample_ids == sample_ids
    harness.apply(BAN)
    with pytest.raises(RefusedError, match="was banned"):
        harness.apply(commands.CommitBatch(CommittedBatch(request.batch_id, (0,), 1)))


@pytest.mark.parametrize("is_run_ended", [False, True])
def test_ticks_ban_every_machine_without_the_operators_command(harness, is_run_ended):
    harness.apply(BAN)
    if is_run_ended:
        harness.apply(commands.EndRun(harness.state.run_id, None))
    while harness.exchange.query(CountPendingBans()):
        harness.apply(commands.Tick(128))
    assert count_banned_workers(harness) == MACHINE_COUNT
    assert {ban.detail for ban in harness.state.bans} == {"account ban: test"}


def test_lift_ends_the_bans_that_are_still_queued(harness):
    harness.apply(BAN)
    banned_count = count_banned_workers(harness)
    harness.apply(commands.SetAccountBan("lab", False))
    harness.advance_time(1)
    assert count_banned_workers(harness) == banned_count < MACHINE_COUNT
