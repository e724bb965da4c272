import pytest

from rollex.dashboard.efficiency import split_fleet_time
from rollex.protocol.records import Totals


def test_busy_time_is_divided_by_the_fate_of_the_tokens():
    earlier = Totals(offered_slot_ms=500, consumed_token_count=7, lost_token_counts={"expired": 5})
    later = Totals(
        offered_slot_ms=1500,
        busy_slot_ms=800,
        lost_slot_ms=50,
        consumed_token_count=307,
        lost_token_counts={"expired": 105},
    )
    expected = {"trained": 0.6, "expired": 0.2, "abandoned": 0.05, "idle": 0.15}
    assert split_fleet_time(earlier, later) == pytest.approx(expected)


def test_work_that_has_no_fate_yet_is_not_counted_as_trained():
    shares = split_fleet_time(Totals(), Totals(offered_slot_ms=100, busy_slot_ms=130))
    assert shares == {"trained": 0, "pending": 1, "abandoned": 0, "idle": 0}


def test_there_is_no_efficiency_without_workers():
    assert split_fleet_time(Totals(), Totals()) is None
