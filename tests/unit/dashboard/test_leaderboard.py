from rollex.dashboard.leaderboard import PAGE_SIZE, AccountRow, Leaderboard, build_leaderboard
from rollex.protocol.records import Account
from tests.support.exchange import Harness


def test_every_credited_account_is_on_a_page_and_any_account_can_be_found():
    leaderboard = Leaderboard(AccountRow(f"a{index}", 1, 1, index // 2) for index in range(302))
    pages = [leaderboard.find_page("", index) for index in range(300 // PAGE_SIZE + 1)]
    assert {row_count for _, row_count in pages} == {300}
    assert [row.rank for rows, _ in pages for row in rows] == sorted([*range(1, 300, 2)] * 2)
    assert leaderboard.find_page("A0", 0) == ([AccountRow("a0", 1, 1, 0, rank=None)], 1)
    assert leaderboard.find_page("a0", 1) == ([], 1)
    assert [row.rank for row in leaderboard.find_page("a30", 0)[0]] == [271, 1, 1]


def test_name_that_may_be_a_host_name_is_not_published():
    harness = Harness()
    harness.add_volunteer("ana")
    accounts = [*harness.state.accounts.values(), Account("bo", []), Account("bos-laptop#7", [])]
    names = [AccountRow.from_account(account).account for account in accounts]
    assert names == ["ana#0", "bo", "volunteer#7"]


def test_imported_account_cannot_be_found_before_it_joins():
    harness = Harness()
    for name in ("a@example.org", "ana"):
        harness.import_account(name, 1)
    harness.add_volunteer(account="ana")
    rows, row_count = build_leaderboard([[*harness.state.accounts.values()]]).find_page("a", 0)
    assert ([row.account for row in rows], row_count) == (["ana"], 1)
