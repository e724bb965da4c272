"""Which samples, machines and accounts a cell admits."""

from rollex.exchange.cell.shares import can_borrow, get_share, restrict_borrower
from rollex.protocol import commands
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness
from tests.support.known_issues import mark_known_issue
from tests.unit.exchange.test_disk_limit_progress import (
    BLOB_LIMIT_BYTES,
    STEP_SAMPLE_COUNT,
    create_limited_run,
    create_upload,
    deliver_samples,
)


@mark_known_issue("all newcomers share one restriction")
def test_lease_reclaimed_from_one_newcomer_lets_another_borrow():
    harness = Harness(verification=VerificationSettings())
    state = harness.state
    hoarder, honest = (state.workers[harness.add_volunteer().worker_id] for _ in range(2))
    get_share(state, honest)
    restrict_borrower(state, hoarder)
    assert can_borrow(state, honest)


@mark_known_issue("a full cell admits only `min_batch_samples`, and the trainer gets no error")
def test_trainer_that_waits_for_more_than_the_minimum_gets_it_at_the_disk_limit():
    harness, volunteer = create_limited_run(max_batch_samples=100)
    harness.apply(commands.StageUploads(1, [create_upload("upload", BLOB_LIMIT_BYTES)]))
    deliver_samples(harness, volunteer, 100)
    harness.claim_samples()
    assert deliver_samples(harness, volunteer, STEP_SAMPLE_COUNT) > 0
