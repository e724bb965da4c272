"""An index of all accounts, so that paging and searching cost the ledger nothing."""

import asyncio
import time
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from typing import Self

from msgspec import Struct

from rollex.cluster.clients import ADMIN_TIMEOUT_S
from rollex.ledger.client.cells import CellClients
from rollex.protocol.limits import DEFAULT_WORKER_NAME
from rollex.protocol.merging import merge_accounts
from rollex.protocol.queries import ListAccounts
from rollex.protocol.records import Account

PAGE_SIZE = 25
_ACCOUNTS_PER_READ = 2000
# Each read is followed by a delay of this many times its duration.
_READ_DELAY_FACTOR = 10
_MAX_READ_DELAY_S = 0.5
_LAST_CHARACTER = "\U0010ffff"


class AccountRow(Struct, gc=False):
    """Accounts with equal credit share a `rank`. One with no credit has none."""

    account: str
    machine_count: int
    sample_count: int
    token_count: int
    rank: int | None = None

    @classmethod
    def from_account(cls, account: Account) -> Self:
        name = account.name
        if "#" in name and not account.has_chosen_name:
            name = f"{DEFAULT_WORKER_NAME}#{name.rpartition('#')[2]}"
        return cls(
            name, len(account.worker_ids), account.consumed_count, account.consumed_token_count
        )


class Leaderboard:
    def __init__(self, rows: Iterable[AccountRow]) -> None:
        self._rows_by_name = sorted(rows, key=_get_search_key)
        credited = (row for row in self._rows_by_name if row.token_count)
        self._rows_by_rank = sorted(credited, key=lambda row: -row.token_count)
        ranks: dict[int, int] = {}
        for position, row in enumerate(self._rows_by_rank, start=1):
            row.rank = ranks.setdefault(row.token_count, position)

    def find_page(self, prefix: str, page_index: int) -> tuple[list[AccountRow], int]:
        """Return one page and the count of all matches: by name, or with no `prefix` by rank."""
        rows, start, end = self._rows_by_rank, 0, len(self._rows_by_rank)
        if key := prefix.strip().casefold():
            rows = self._rows_by_name
            start = bisect_left(rows, key, key=_get_search_key)
            end = bisect_left(rows, key + _LAST_CHARACTER, key=_get_search_key)
        first = start + page_index * PAGE_SIZE
        return rows[first : min(end, first + PAGE_SIZE)], end - start


def build_leaderboard(accounts_by_cell: Sequence[Sequence[Account]]) -> Leaderboard:
    """An imported account's name is private until one of its machines has joined."""
    accounts = (account for account in merge_accounts(accounts_by_cell) if account.worker_ids)
    return Leaderboard(map(AccountRow.from_account, accounts))


async def read_accounts(cell: CellClients) -> list[Account]:
    accounts: list[Account] = []
    while True:
        started_at = time.monotonic()
        query = ListAccounts(len(accounts), _ACCOUNTS_PER_READ)
        page = await cell.ledger.query(query, timeout_s=ADMIN_TIMEOUT_S)
        accounts += page
        if len(page) < _ACCOUNTS_PER_READ:
            return accounts
        duration_s = time.monotonic() - started_at
        await asyncio.sleep(min(_MAX_READ_DELAY_S, _READ_DELAY_FACTOR * duration_s))


def _get_search_key(row: AccountRow) -> str:
    return row.account.casefold()
