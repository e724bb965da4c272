"""Three replicas and their stores in this process, on real sockets and files."""

import asyncio
import contextlib
import os

from rollex.cluster.local.ports import PortReservations
from rollex.ledger.blobstore.server import StoreOptions, run_store
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.replica.server import ReplicaOptions, run_replica
from rollex.protocol.commands import CreateInvite
from rollex.protocol.queries import ListInvites
from rollex.storage.store_marker import StoreMarker
from tests.support.stores import NODE_INDEXES, SECURITY, FaultyDisk

TIMEOUT_S = 60


class Ledger:
    def __init__(self, root):
        self.ports = PortReservations()
        addresses = [f"127.0.0.1:{self.ports.reserve_port()}" for _ in range(6)]
        self.addresses, self._store_addresses = addresses[:3], addresses[3:]
        self.options = [
            ReplicaOptions(
                index,
                root / str(index),
                root / "markers",
                address,
                self.addresses,
                SECURITY,
                5000,
                StoreMarker(root / f"{index}.store", root / "markers" / f"store-{index}"),
            )
            for index, address in enumerate(self.addresses)
        ]
        self.disks = [FaultyDisk() for _ in NODE_INDEXES]
        self.client = LedgerClient(self.addresses, SECURITY)
        self.root_barriers = [None for _ in NODE_INDEXES]
        self.labels = set()
        self.leader_task_indexes = set()
        self.tasks = {}

    def start(self, *indexes):
        for index in indexes:
            options = self.options[index]
            replica = run_replica(
                options, self.disks[index], lambda i=index: self._lead(i), self.root_barriers[index]
            )
            store_options = StoreOptions(
                index,
                options.directory.with_suffix(".store"),
                self._store_addresses[index],
                self._store_addresses,
                self.addresses,
                SECURITY,
                options.store_marker,
            )
            self.tasks[index] = list(map(asyncio.create_task, [replica, run_store(store_options)]))

    async def stop(self, *indexes):
        tasks = [task for index in indexes for task in self.tasks.pop(index)]
        for task in tasks:
            task.cancel()
        for task in tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def _lead(self, index):
        self.leader_task_indexes.add(index)
        try:
            await asyncio.Future()
        finally:
            self.leader_task_indexes.remove(index)

    async def write_invites(self, count):
        labels = [os.urandom(16).hex() for _ in range(count)]
        commands = [CreateInvite(label.encode(), label) for label in labels]
        await asyncio.gather(*(self.client.submit(c, timeout_s=TIMEOUT_S) for c in commands))
        self.labels.update(labels)

    async def check_invites(self):
        invites = []
        while page := await self.client.query(ListInvites(len(invites)), timeout_s=TIMEOUT_S):
            invites += page
        assert {invite.label for invite in invites} >= self.labels

    async def wait_for_status(self, index, condition):
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                status = (await self.client.get_node_statuses())[index]
                if status is not None and condition(status):
                    return status
                await asyncio.sleep(0.02)

    async def list_nodes(self):
        """Wait until all have rejoined. Return the leader's index, and then the others."""
        for index in NODE_INDEXES:
            status = await self.wait_for_status(index, lambda s: s.waiting_reason is None)
        return sorted(NODE_INDEXES, key=lambda index: index != status.leader_index)
