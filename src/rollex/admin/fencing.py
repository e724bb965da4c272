"""Makes an operator's command cancel, in every cell, the earlier ones that have not arrived.

A log orders only its own conditional commands, so each other cell gets an empty one first.
One for each process suffices, since it follows every command from before that process.
"""

import asyncio
import contextlib
import dataclasses
import logging
from collections.abc import AsyncIterator
from typing import TypeVar

from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients, create_ledger_client, open_clients
from rollex.cluster.config.credentials import load_security
from rollex.cluster.config.schema import Config
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.commands import AbandonCells, Command, FenceCommands
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import GetStatus

R = TypeVar("R")

logger = logging.getLogger(__name__)

# A leader drops a request that arrives after its timeout. So once this has passed, a cell that gets
# no fence logs no command of an earlier process either. That delays a process once.
_FENCE_TIMEOUT_S = ADMIN_TIMEOUT_S


class _FencingLedgerClient(LedgerClient):
    """`unfenced_indexes` is shared by the clients of all cells."""

    def __init__(self, config: Config, cell_index: int, unfenced_indexes: set[int]) -> None:
        own = config.select_cell(cell_index)
        super().__init__(own.get_own_cell().replica_addresses, load_security(own))
        self.waits_during_overload = True
        self._config = config
        self._cell_index = cell_index
        self._unfenced_indexes = unfenced_indexes

    async def submit(
        self, command: Command[R], *, wait_s: float = 0, timeout_s: float | None = None
    ) -> R:
        if command.is_conditional:
            if isinstance(command, AbandonCells):
                self._unfenced_indexes.difference_update(command.cell_indexes)
            if self._unfenced_indexes - {0, self._cell_index}:
                self._unfenced_indexes -= await self._find_abandoned_indexes()
            other_indexes = self._unfenced_indexes - {self._cell_index}
            await asyncio.gather(*map(self._fence_cell, other_indexes))
        return await super().submit(command, wait_s=wait_s, timeout_s=timeout_s)

    async def _find_abandoned_indexes(self) -> set[int]:
        root = create_ledger_client(self._config.select_cell(0))
        try:
            status = await root.query(GetStatus(), timeout_s=_FENCE_TIMEOUT_S)
        except RollexError:
            return set()
        finally:
            await root.close()
        return set(status.abandoned_cell_indexes)

    async def _fence_cell(self, cell_index: int) -> None:
        # A new client, since a client belongs to the first run that it sees.
        ledger = create_ledger_client(self._config.select_cell(cell_index))
        ledger.waits_during_overload = True
        try:
            await ledger.submit(FenceCommands(), timeout_s=_FENCE_TIMEOUT_S)
        except RollexError as error:
            logger.warning(
                "a command that timed out in cell %d may still take effect: %s", cell_index, error
            )
        finally:
            await ledger.close()
        self._unfenced_indexes.discard(cell_index)


@contextlib.asynccontextmanager
async def open_operator_clients(config: Config) -> AsyncIterator[Clients]:
    async with open_clients(config) as clients, contextlib.AsyncExitStack() as stack:
        unfenced_indexes, cells = set(range(len(clients.cells))), []
        for index, cell in enumerate(clients.cells):
            ledger = _FencingLedgerClient(config, index, unfenced_indexes)
            stack.push_async_callback(ledger.close)
            cells.append(dataclasses.replace(cell, ledger=ledger))
        yield Clients(cells[0].ledger, cells[0].blobs, cells[1:])
