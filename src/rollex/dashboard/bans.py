"""The bans of all cells in one order, so that a page costs one short read from each cell."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from rollex.admin.bans import BanSummary, summarize_ban
from rollex.admin.listing import read_time_origin_ms
from rollex.ledger.client.cells import CellClients
from rollex.protocol.queries import ListBans, Status


class _Entry(NamedTuple):
    local_time_ms: int
    cell_index: int
    ban_index: int


class BanIndex:
    """Rereads a page's records each time, because a lift changes one. Calls must not overlap."""

    def __init__(self, cells: Sequence[CellClients]) -> None:
        self._cells = cells
        self._run_id = ""
        self.is_read = False
        self._entries: list[_Entry] = []
        self._origins_ms: dict[int, int] = {}
        self._summaries: defaultdict[int, list[BanSummary]] = defaultdict(list)

    async def read_bans(
        self, statuses: Mapping[int, Status], offset: int, limit: int
    ) -> tuple[list[BanSummary], int]:
        """Return up to `limit` bans after the `offset` newest, and the count of all bans.

        The bans of a cell that is not in `statuses` are as last read, unless it is abandoned.
        """
        if (run_id := statuses[0].run_id) != self._run_id:
            # A restore from a backup removes bans.
            self._run_id, self._entries, self._summaries = run_id, [], defaultdict(list)
            self.is_read = False
        for index in statuses[0].abandoned_cell_indexes:
            if self._summaries.pop(index, None):
                self._entries = [entry for entry in self._entries if entry.cell_index != index]
        for index in statuses:
            await self._add_new_bans(index)
        self.is_read = True
        entries = self._entries[offset : offset + limit]
        for index in statuses:
            if ban_indexes := [entry.ban_index for entry in entries if entry.cell_index == index]:
                start, count = min(ban_indexes), len(ban_indexes)
                bans = await self._cells[index].ledger.query(ListBans(start, count))
                self._summaries[index][start : start + len(bans)] = map(summarize_ban, bans)
        return self.get_bans(offset, limit)

    def get_bans(self, offset: int, limit: int) -> tuple[list[BanSummary], int]:
        """Like `read_bans`, with every cell as last read."""
        entries = self._entries[offset : offset + limit]
        return [self._summaries[e.cell_index][e.ban_index] for e in entries], len(self._entries)

    async def _add_new_bans(self, cell_index: int) -> None:
        ledger, summaries = self._cells[cell_index].ledger, self._summaries[cell_index]
        while bans := await ledger.query(ListBans(len(summaries))):
            origin_ms = await read_time_origin_ms(ledger)
            # Measurement error must not reorder the bans of one cell.
            origin_ms = max(origin_ms, self._origins_ms.get(cell_index, origin_ms))
            self._origins_ms[cell_index] = origin_ms
            for index, ban in enumerate(bans, len(summaries)):
                self._entries.append(_Entry(origin_ms + ban.time_ms, cell_index, index))
            summaries += map(summarize_ban, bans)
            self._entries.sort(reverse=True)
