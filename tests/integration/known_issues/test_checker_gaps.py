"""Histories that break a promise, and that the checker of `rollex bench` accepts."""

from rollex.bench.checker import check_history
from rollex.bench.history.files import History
from rollex.bench.history.records import OperatorBan
from tests.support.known_issues import mark_known_issue
from tests.unit.checker.test_predicates import add_records, build_records, change_record


@mark_known_issue("a ban at any time justifies the state `excluded`")
def test_sample_that_is_excluded_before_its_worker_is_banned_is_reported():
    records = change_record(build_records(), "read5", state="excluded")
    records = add_records(records, OperatorBan(200, 201, 0, is_lifted=False))
    assert [violation.predicate for violation in check_history(History(records.values()))] == [
        "P1a"
    ]
