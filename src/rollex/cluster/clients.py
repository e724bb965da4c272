"""Clients of the ledger, built from a configuration."""

import contextlib
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass

from rollex.cluster.config.credentials import load_security
from rollex.cluster.config.schema import Config
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.store_probe import StoreProbe
from rollex.protocol.roles import Role

# An operator's command outlasts an election, but does not wait for a lost quorum.
ADMIN_TIMEOUT_S = 10.0


@dataclass(frozen=True)
class Clients(CellClients):
    """`ledger` and `blobs` are those of cell 0, which holds the root."""

    remote_cells: Sequence[CellClients] = ()

    @property
    def cells(self) -> list[CellClients]:
        return [CellClients(self.ledger, self.blobs), *self.remote_cells]

    async def close(self) -> None:
        for cell in self.cells:
            await cell.close()


def create_ledger_client(config: Config, role: Role | None = None) -> LedgerClient:
    client = LedgerClient(config.get_own_cell().replica_addresses, load_security(config, role))
    client.waits_during_overload = role is Role.DASHBOARD
    return client


def create_blob_client(config: Config, role: Role | None = None) -> BlobClient:
    return BlobClient(config.get_own_cell().store_addresses, load_security(config, role))


def create_store_probe(config: Config, role: Role) -> StoreProbe:
    return StoreProbe(config.get_own_cell().store_addresses, load_security(config, role))


def create_clients(config: Config, role: Role | None = None) -> Clients:
    """A client connects only once it is used."""
    host_cell, *remote_cells = (
        CellClients(create_ledger_client(own, role), create_blob_client(own, role))
        for own in map(config.select_cell, range(len(config.cells) + 1))
    )
    return Clients(host_cell.ledger, host_cell.blobs, remote_cells)


@contextlib.asynccontextmanager
async def open_clients(config: Config, role: Role | None = None) -> AsyncIterator[Clients]:
    clients = create_clients(config, role)
    try:
        yield clients
    finally:
        await clients.close()
