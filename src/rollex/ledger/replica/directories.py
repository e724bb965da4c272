"""Loads a replica's state, and checks that it and its store still have their own directories."""

import asyncio
import contextlib
import logging
from pathlib import Path

from rollex.consensus.durability import DurableState
from rollex.consensus.node import Node
from rollex.ledger.replica.start_record import StartRecord
from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.storage.disk import Disk
from rollex.storage.replica_storage import ReplicaStorage
from rollex.storage.store_marker import StoreMarker
from rollex.storage.unreadable_files import UnreadableFileError

CHECK_INTERVAL_S = 0.5
# The node is not in service until its store's repair is recorded.
UNRECORDED_CHECK_INTERVAL_S = 0.1
# The rate at which the log and the snapshot are reread, and the time between two passes.
SCRUB_BYTES_PER_S = 4e6
SCRUB_INTERVAL_S = 5.0

_logger = logging.getLogger(__name__)


class NodeDirectories:
    def __init__(
        self,
        storage: ReplicaStorage,
        store_marker: StoreMarker | None,
        generation_path: Path,
        start_record_path: Path | None = None,
    ) -> None:
        # False while a restart would still count the store's directory as lost.
        self.is_repair_recorded = store_marker is None
        # What the last pass of `run_scrubs` has found.
        self.file_damage: str | None = None
        self._storage = storage
        self._marker = store_marker
        self._generation_path = generation_path
        self._store_generation: int | None = None
        self._start_record = start_record_path and StartRecord(start_record_path)

    def load_state(self) -> tuple[DurableState, list[bytes]]:
        """Like `ReplicaStorage.load_state`, with what the store's directory has lost."""
        durable, chunks = self._load_directories()
        if self._start_record and not self._start_record.rules_out_earlier_log():
            durable.has_marker = True
        return durable, chunks

    def _load_directories(self) -> tuple[DurableState, list[bytes]]:
        if (marker := self._marker) is None:
            return self._storage.load_state()
        marker.check_packs()
        store = marker.read_condition()
        durable, chunks = self._storage.load_state(
            is_store_lost=bool(store and not store.is_repaired), other_marker_paths=[marker.path]
        )
        if marker.is_replaced(self._generation_path):
            durable.is_current, durable.has_lost_blobs = False, True
        if durable.has_lost_data:
            for path in self._storage.damaged_paths:
                _logger.error("%s is damaged, so this node's log counts as lost", path)
        # Loading may have deleted the store's marker.
        if store and marker.read_condition() is not None:
            self._store_generation = store.generation
        return durable, chunks

    async def run_checks(self, node: Node) -> None:
        """Raise `RollexError` once a directory has been replaced."""
        while True:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self._check_directories, node.recovery is None)
            if self._start_record and node.recovery is None:
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(self._start_record.write_record)
            is_recorded = self.is_repair_recorded
            await asyncio.sleep(CHECK_INTERVAL_S if is_recorded else UNRECORDED_CHECK_INTERVAL_S)

    async def run_scrubs(self) -> None:
        """Nothing else rereads the files before a backup or a restart needs them."""
        while True:
            await asyncio.sleep(SCRUB_INTERVAL_S)
            sizes = self._storage.verify_files()
            try:
                while (size := await asyncio.to_thread(next, sizes, None)) is not None:
                    await asyncio.sleep(size / SCRUB_BYTES_PER_S)
            except (CorruptDataError, UnreadableFileError) as error:
                if self.file_damage is None:
                    _logger.error("%s; restart this node, which then repairs its files", error)
                self.file_damage = str(error)
            else:
                self.file_damage = None

    def _check_directories(self, has_recovered: bool) -> None:
        self._storage.check_directory()
        if (marker := self._marker) is None:
            return
        if (store := marker.read_condition()) is not None:
            if self._store_generation is None and not store.is_lost:
                self._store_generation = store.generation
            if store.generation != self._store_generation:
                raise RollexError("the store's directory is empty or old; restart to recover")
        if has_recovered:
            marker.record_generation(self._generation_path, Disk())
        self.is_repair_recorded = marker.is_generation_recorded(self._generation_path)
