"""Runs `rollex backup restore`, and makes the restored run as large as an old one.

    python -m benchmarks.aged_restore MACHINE_COUNT DAYS BACKUP [--config DIRECTORY]

The backup must be of a run without samples. The run gets offline machines, and the records of DAYS
at 1.2 million samples an hour. Every pack file and blob has its real size, but only the first and
the last volume have content: the others are holes in sparse files. Copy the node's `store`
directory to the two other nodes with `cp --sparse=always`, or they fetch every byte.
"""

import os
import sys
from collections.abc import Sequence
from pathlib import Path
from unittest import mock

from benchmarks.history import generate_page
from rollex.admin import restore
from rollex.cli.main import main
from rollex.cluster.roles import STORE_DIRECTORY_NAME
from rollex.exchange.cell.retention.volumes import MAX_VOLUME_BYTES, MAX_VOLUME_PAGES
from rollex.exchange.machine import Exchange
from rollex.protocol import commands
from rollex.protocol.blobs import compute_digest
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.operations import AttachSession, DetachSession
from rollex.protocol.pages import encode_page
from rollex.protocol.volumes import Volume, encode_volume
from rollex.storage.blob_batch import BULK_FLAG, Blob, create_blob
from rollex.storage.disk import Disk
from rollex.storage.pack_file import Pack, create_pack_name
from rollex.storage.pack_writer import PACK_BYTES
from rollex.transport.frames import Buffer

SAMPLES_PER_DAY = 24 * 1_200_000
MACHINES_PER_COMMAND = 2000
FIRST_PACK_NUMBER = 1000
# These follow the volumes, and the ledger merges them once it runs.
UNMERGED_PAGE_COUNT = 400


class SparseDisk(Disk):
    """Leaves a hole in place of `zeros`, and syncs nothing."""

    def __init__(self, zeros: bytes) -> None:
        self._zeros = zeros

    def write_durably(self, descriptor: int, parts: Sequence[Buffer], offset: int) -> None:
        for part in parts:
            if part is not self._zeros and any(part):
                os.pwrite(descriptor, part, offset)
            offset += len(part)
        os.ftruncate(descriptor, offset)


def add_machines(exchange: Exchange, machine_count: int) -> None:
    exchange.state.root.are_invites_suspended = False
    # The synthetic records name workers from 0 on.
    exchange.state.cell.skipped_worker_id_count = 0
    for first in range(0, machine_count, MACHINES_PER_COMMAND):
        accounts = [
            commands.ImportedAccount(f"aged{first + index}", 2, 1000, os.urandom(32))
            for index in range(MACHINES_PER_COMMAND // 2)
        ]
        exchange.apply(commands.ImportAccounts(accounts), exchange.time_ms)
        sessions = [
            AttachSession(os.urandom(32), first + i + 1, accounts[i // 2].invite_id, "pc", 2, [])
            for i in range(MACHINES_PER_COMMAND)
        ]
        welcomes = exchange.apply(commands.Intake([*sessions]), exchange.time_ms)
        ends = [
            DetachSession(welcome.worker_id, session.session_id)  # type: ignore[union-attr]
            for welcome, session in zip(welcomes, sessions, strict=True)
        ]
        exchange.apply(commands.Intake([*ends]), exchange.time_ms)


def add_volumes(exchange: Exchange, store_directory: Path, day_count: float) -> None:
    state, page_bytes = exchange.state.cell, len(encode_page(generate_page(0)))
    page_count = min(MAX_VOLUME_PAGES, MAX_VOLUME_BYTES // page_bytes)
    volume_count = int(day_count * SAMPLES_PER_DAY / SAMPLES_PER_ARCHIVE_PAGE / page_count)
    zeros = bytes(page_count * page_bytes)
    disk, pack, checksum = SparseDisk(zeros), None, create_blob(b"", 0, zeros).checksum
    for index in range(volume_count):
        pages = range(index * page_count, (index + 1) * page_count)
        blob, table_digest = Blob(os.urandom(32), checksum, BULK_FLAG, zeros), os.urandom(32)
        if index in (0, volume_count - 1):
            data, table_digest = encode_volume([encode_page(generate_page(i)) for i in pages])
            blob = create_blob(compute_digest(data), BULK_FLAG, data)
        pack = pack or Pack(disk, store_directory / create_pack_name(FIRST_PACK_NUMBER + index))
        pack.append_record([blob])
        if pack.end_offset >= PACK_BYTES:
            disk.close_file(pack.descriptor)
            pack = None
        state.retention.volumes.append(Volume(pages.start, page_count, blob.digest, table_digest))
        state.blobs.keep_forever(blob.digest, len(blob.data))
    pack = Pack(disk, store_directory / create_pack_name(FIRST_PACK_NUMBER + volume_count))
    end_index = volume_count * page_count + UNMERGED_PAGE_COUNT
    for index in range(volume_count * page_count, end_index):
        data = encode_page(generate_page(index))
        digest = state.retention.archived_pages[index] = compute_digest(data)
        pack.append_record([create_blob(digest, BULK_FLAG, data)])
        state.blobs.keep_forever(digest, len(data))
    state.retention.bundled_page_count = end_index
    state.last_sample_id = end_index * SAMPLES_PER_ARCHIVE_PAGE
    state.scheduling.overdue_cursor = state.scheduling.late_cursor = state.last_sample_id
    print(f"{volume_count} volumes, {state.blobs.permanent_bytes / 1e9:.0f} GB")


def restore_aged_run(machine_count: int, day_count: float) -> None:
    write_replica = restore._write_replica

    def write_aged_replica(node_directory: Path, cluster_id: bytes, exchange: Exchange) -> None:
        add_machines(exchange, machine_count)
        add_volumes(exchange, node_directory / STORE_DIRECTORY_NAME, day_count)
        write_replica(node_directory, cluster_id, exchange)

    with mock.patch.object(restore, "_write_replica", write_aged_replica):
        main()


if __name__ == "__main__":
    arguments, sys.argv[1:3] = sys.argv[1:3], ["backup", "restore"]
    restore_aged_run(int(arguments[0]), float(arguments[1]))
