"""What the ledger answers to an operator's command, and the exit code that follows."""

from unittest import mock

import pytest

from rollex.cluster.exit_codes import ExitCode, get_exit_code
from rollex.ledger.replica.status import _describe_remedy
from rollex.protocol.commands import MoveAccounts, RetireVoter, SetReleases
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import GetStatus
from tests.support.checkpoints import CheckpointHarness
from tests.support.exchange import Harness
from tests.unit.exchange.test_cells import TwoCells


def test_provisioned_host_that_is_retired_before_its_first_poll_cannot_vote():
    harness = Harness()
    with pytest.raises(RefusedError, match="no voter"):
        harness.apply(RetireVoter("new"))
    harness.apply(RetireVoter("new", is_provisioned=True))
    with pytest.raises(RefusedError, match="retired"):
        harness.take_checks(host="new")


@pytest.mark.parametrize(
    ("cell_index", "expected"), [(1, ExitCode.FAILURE), (2, ExitCode.INVALID_CONFIGURATION)]
)
def test_move_to_a_cell_that_is_only_down_may_be_repeated(cell_index, expected):
    cells = TwoCells()
    cells.add_credited_accounts(lab=1)
    cells.advance_time(60)
    with pytest.raises(RefusedError) as refusal:
        cells.apply(MoveAccounts(["lab"], cell_index))
    assert get_exit_code(refusal.value) is expected


def test_release_notice_can_be_read_between_two_runs():
    harness = CheckpointHarness()
    notice = harness.apply(SetReleases("0.8.0", "https://example.org/rollex.whl", None))
    harness.end_run()
    assert harness.exchange.query(GetStatus()).releases == notice


@pytest.mark.parametrize(
    ("lost_indexes", "expected"), [([], "--from-survivor"), ([0], "restore a backup")]
)
def test_node_without_both_peers_names_the_last_resort(lost_indexes, expected):
    recovery = mock.Mock(
        silent_peer_indexes=[1, 2], lost_node_indexes=lost_indexes, is_rolled_back=False
    )
    assert expected in _describe_remedy(recovery, [])
