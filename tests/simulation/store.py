"""Hosts a production `Inventory`: the loops of the store process on the simulated disk."""

from typing import TYPE_CHECKING

import msgspec

from rollex.ledger.blob_feed import FeedUpdate
from rollex.ledger.blobstore.inventory import Inventory
from rollex.protocol.blobs import Receipt
from rollex.protocol.commands import RegisterStore
from rollex.protocol.errors import RefusedError
from tests.simulation.disk import SimulatedDisk
from tests.simulation.ledger_client import LedgerClient
from tests.simulation.world import CLIENT, NODE_INDEXES, Mailbox, Process, require

if TYPE_CHECKING:
    from tests.simulation.cluster import Cluster

_POLL_INTERVAL = 250
_STEP_INTERVAL = 5
_PEER_TIMEOUT = 100

_FEED_TIMEOUT = 200


class _FeedResponder:
    def __init__(self, mailbox: Mailbox) -> None:
        self._mailbox = mailbox

    def reply(self, *parts: bytes) -> None:
        self._mailbox.post(msgspec.msgpack.decode(parts[0], type=FeedUpdate))

    def refuse(self, _error: RefusedError) -> None:
        self._mailbox.post(None)


class SimulatedStore:
    """One run of a store process."""

    def __init__(self, cluster: "Cluster", node_index: int, disk: SimulatedDisk) -> None:
        self.node_index = node_index
        self.is_alive = True
        self.inventory = Inventory(node_index, disk.image.blobs, cluster.world.random)
        self._cluster = cluster
        self._world = cluster.world
        self._disk = disk
        # The latest receipts for each blob, by whether they are bulk receipts.
        self._receipts: dict[bool, dict[bytes, Receipt]] = {False: {}, True: {}}
        self._is_registering = self._is_repairing = False
        self._world.start_process(self._follow_feed())

    def handle_put(self, digests: list[bytes], is_bulk: bool, mailbox: Mailbox) -> None:
        if self.inventory.is_registered and not self._disk.is_full:
            sync_time = self._world.draw_duration(self._disk.max_sync_time)
            self._world.schedule(sync_time, self._finish_put, digests, is_bulk, mailbox)

    def handle_get(self, digests: list[bytes], requester_index: int, mailbox: Mailbox) -> None:
        stored = [digest for digest in digests if digest in self._disk.image.blobs]
        self._world.send(self.node_index, requester_index, mailbox.post, stored)

    def _finish_put(self, digests: list[bytes], is_bulk: bool, mailbox: Mailbox) -> None:
        if self.is_alive:
            self._disk.image.blobs.update(dict.fromkeys(digests))
            receipt = self.inventory.issue_receipt(digests, is_bulk=is_bulk)
            self._receipts[is_bulk].update(dict.fromkeys(digests, receipt))
            if is_bulk:
                self._cluster.oracle.revocations.observe_bulk_put(digests)
            self._world.send(self.node_index, CLIENT, mailbox.post, receipt)

    def _read_clock(self) -> float:
        # Not scaled, apart from this factor, which lets a run reach the repair delays.
        return self._world.now / 200

    def _follow_feed(self) -> Process:
        world, inventory = self._world, self.inventory
        while self.is_alive:
            replica = self._cluster.replicas[self.node_index]
            if replica.is_alive and replica.paused_until <= world.now:
                mailbox = Mailbox(_FEED_TIMEOUT)
                request, responder = inventory.create_feed_request(), _FeedResponder(mailbox)
                world.schedule(
                    0, replica.run_event, replica.core.handle_feed_request, request, responder
                )
                update = yield mailbox
                if not self.is_alive:
                    return
                if update is not None and (world.is_healed or world.draw_chance(0.97)):
                    for _ in inventory.apply_update_in_steps(update, self._read_clock()):
                        yield world.draw_duration(_STEP_INTERVAL)
                        if not self.is_alive:
                            return
                    self._delete_blobs(inventory.collect_garbage())
            if self._disk.image.blobs and not world.is_healed and world.draw_chance(0.1):
                self._fail_read()
            if inventory.needs_registration and not self._is_registering:
                self._is_registering = True
                world.start_process(self._register())
            if not self._is_repairing and (digests := inventory.take_repairs(self._read_clock())):
                self._is_repairing = True
                world.start_process(self._repair_blobs(digests))
            yield world.draw_duration(_POLL_INTERVAL)

    def _fail_read(self) -> None:
        """Report a transient read error of a recent blob. The copy stays intact."""
        digest = self._world.random.choice(list(self._disk.image.blobs)[-8:])
        self.inventory.record_corruption(digest, self._read_clock())
        self._world.counters["blob read failed"] += 1

    def _delete_blobs(self, digests: list[bytes]) -> None:
        reference = self._cluster.oracle.reference
        for digest in digests:
            for is_bulk, receipts in self._receipts.items():
                receipt = receipts.get(digest)
                if receipt is not None and receipt.expires_at_ms >= reference.time_ms:
                    require(is_bulk, "a store deleted a blob whose receipt has not expired")
                    self._cluster.oracle.revocations.check_deletion(digest, receipt)
                    self._world.counters["blob collected under a revoked receipt"] += 1
            if digest in self._disk.image.blobs:
                del self._disk.image.blobs[digest]
                self._world.counters["blob collected"] += 1
        self._cluster.oracle.check_copies(digests)

    def _register(self) -> Process:
        command = RegisterStore(self.node_index, self.inventory.incarnation)
        yield from LedgerClient(self._cluster).call(command, max_attempt_count=4)
        self._is_registering = False

    def _repair_blobs(self, digests: list[bytes]) -> Process:
        blobs, inventory = self._disk.image.blobs, self.inventory
        inventory.record_copies([digest for digest in digests if digest in blobs])
        missing = [digest for digest in digests if digest not in blobs]
        is_conclusive = True
        for peer_index in NODE_INDEXES:
            if peer_index == self.node_index or not missing:
                continue
            mailbox = Mailbox(_PEER_TIMEOUT)
            arguments = (missing, self.node_index, mailbox)
            self._cluster.send_to_store(self.node_index, peer_index, "handle_get", *arguments)
            fetched = yield mailbox
            if not self.is_alive:
                return
            if fetched is None or self._disk.is_full:
                is_conclusive = False
                continue
            blobs.update(dict.fromkeys(fetched))
            inventory.record_copies(fetched)
            self._world.counters["blob repaired"] += len(fetched)
            missing = [digest for digest in missing if digest not in fetched]
        inventory.finish_repairs(digests, missing if is_conclusive else [], self._read_clock())
        self._is_repairing = False
