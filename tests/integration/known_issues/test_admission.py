"""Which samples, machines and accounts a cell admits."""

import contextlib
import copy

from rollex.exchange.cell.shares import can_borrow, get_share, restrict_borrower
from rollex.protocol import commands
from rollex.protocol.errors import RefusedError
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness
from tests.support.known_issues import mark_known_issue
from tests.unit.exchange.test_cells import TwoCells
from tests.unit.exchange.test_disk_limit_progress import (
    BLOB_LIMIT_BYTES,
    STEP_SAMPLE_COUNT,
    create_limited_run,
    create_upload,
    deliver_samples,
)


@mark_known_issue("a cell judges staleness by the last version that it has received")
def test_cell_that_is_cut_off_acknowledges_no_stale_sample():
    cells = TwoCells()
    for name in "ab":
        cells.enroll_key(name)
    cells.reconcile_cell()
    remote = copy.copy(cells)
    remote.exchange = cells.remote
    for node_index in range(3):
        remote.apply(commands.RegisterStore(node_index, 1))
    volunteer = remote.add_volunteer("b")
    lease = volunteer.take_lease()
    for _ in range(cells.settings.max_lag + 1):
        cells.publish()
        for each in (cells, remote):
            each.advance_time(3)
    with contextlib.suppress(RefusedError):
        volunteer.submit(lease)
    assert remote.state.totals.acknowledged_count == 0


@mark_known_issue("a stalled step cancels the move instead of suspending it")
def test_move_completes_after_a_slow_step():
    cells = TwoCells()
    cells.import_account("lab", 1)
    cells.add_volunteer("a", "lab").submit_samples(1)
    cells.apply(commands.MoveAccounts(["lab"], 1))
    for _ in range(600):
        cells.advance_time(1)
        cells.reconcile_cell()
    cells.verify_all()
    cells.consume()
    cells.publish()
    cells.reconcile_cell()
    assert cells.enroll_key("a", "lab") == 1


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
