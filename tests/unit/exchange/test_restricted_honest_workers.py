"""Honest workers beside a hoarder: journal/bug-531-hoarders-restrict-honest-workers.md."""

import pytest

from rollex.exchange.cell.scheduling.shares import restrict_borrower
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness
from tests.support.known_issues import mark_known_issue

SLOT_COUNT = 16
KNOWN_ISSUE = mark_known_issue("bug 531: a hoarder's restriction also limits honest workers")


@pytest.mark.parametrize("hoarder_count", [0, pytest.param(32, marks=KNOWN_ISSUE)])
def test_newcomer_fills_its_slots_with_idle_capacity_after_other_keys_have_hoarded(hoarder_count):
    verification = VerificationSettings(min_audit_rate=0, max_audit_rate=0)
    harness = Harness(group_size=8, verification=verification)
    harness.take_checks()
    for _ in range(hoarder_count):
        restrict_borrower(harness.state, harness.state.workers[harness.add_volunteer().worker_id])
    grant = harness.add_volunteer(slot_count=SLOT_COUNT).request_grant(SLOT_COUNT)
    assert len(grant.leases) == SLOT_COUNT
