import fcntl
import os
import tempfile
from pathlib import Path
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.storage.blob_batch import Blob, create_blob, decode_batch, encode_batch
from rollex.storage.disk import Disk, SynchronousDisk
from rollex.storage.pack_directory import PackDirectory
from rollex.storage.pack_file import BLOCK_BYTES, Pack, create_pack_name
from rollex.storage.pack_reader import PackReader
from tests.support.stores import FaultyDisk, fail_reads


def hash_blob(data: bytes, flags: int = 0) -> Blob:
    return create_blob(compute_digest(data), flags, data)


def write_pack(directory: Path, sequence_number: int, *records: list[bytes]) -> Path:
    pack = Pack(Disk(), directory / create_pack_name(sequence_number))
    for record in records:
        pack.append_record([hash_blob(data) for data in record])
    os.close(pack.descriptor)
    return pack.path


def read_intact_blobs(path: Path) -> set[bytes]:
    directory = PackDirectory(Disk(), path)
    blobs = [location.read_blob(digest) for digest, location in directory.index.items()]
    directory.close()
    return {bytes(blob.data) for blob in blobs if blob is not None}


@given(st.lists(st.builds(hash_blob, st.binary(max_size=50), st.integers(0, 3))))
def test_batch_round_trip(blobs: list[Blob]) -> None:
    assert decode_batch(memoryview(b"".join(encode_batch(blobs)))) == blobs


@given(st.binary(max_size=4) | st.binary(max_size=200).map(b"\1\0\0\0".__add__))
def test_arbitrary_bytes_are_a_batch_or_malformed(data: bytes) -> None:
    try:
        assert b"".join(encode_batch(decode_batch(memoryview(data)))) == data
    except RefusedError as error:
        assert error.reason == Reason.MALFORMED


@settings(deadline=None, max_examples=50)
@given(
    record_index=st.integers(0, 2),
    offset=st.integers(0, 200),
    garbage=st.binary(min_size=1, max_size=60),
)
def test_damage_to_one_record_loses_no_other(
    record_index: int, offset: int, garbage: bytes
) -> None:
    records = [[bytes([index]) * 40, bytes([index]) * 41] for index in range(3)]
    with tempfile.TemporaryDirectory() as name:
        with write_pack(Path(name), 0, *records).open("r+b") as file:
            file.seek(record_index * BLOCK_BYTES + offset)
            file.write(garbage)
        found = read_intact_blobs(Path(name))
    written = {data for record in records for data in record}
    assert written - set(records[record_index]) <= found <= written


def test_torn_duplicate_does_not_hide_the_earlier_copy(tmp_path: Path) -> None:
    data = os.urandom(10_000)
    write_pack(tmp_path, 0, [data])
    os.truncate(write_pack(tmp_path, 1, [data]), 5000)
    assert read_intact_blobs(tmp_path) == {data}


def test_scan_of_an_unreadable_file_makes_few_reads(tmp_path: Path) -> None:
    path = write_pack(tmp_path, 0, [bytes(1000 * BLOCK_BYTES)])
    with fail_reads(path) as failed_offsets:
        assert read_intact_blobs(tmp_path) == set()
    assert len(failed_offsets) == 10


@pytest.mark.parametrize(("blob_count", "size"), [(1, 3 * BLOCK_BYTES), (300, 16)])
async def test_read_error_inside_a_blob_or_the_entries_is_not_taken_for_corruption(
    tmp_path: Path, blob_count: int, size: int
) -> None:
    blobs = [os.urandom(size) for _ in range(blob_count)]
    digests = [compute_digest(blobs[0])]
    with fail_reads(write_pack(tmp_path, 0, blobs), range(BLOCK_BYTES, 2 * BLOCK_BYTES)):
        directory = PackDirectory(Disk(), tmp_path)
        result = await PackReader(directory, lambda *_: None, lambda _: True).read_blobs(digests)
    directory.close()
    assert result.unreadable_digests == digests


async def test_unreadable_duplicate_of_a_torn_copy_is_found_by_a_rescan(tmp_path: Path) -> None:
    blob = hash_blob(os.urandom(10_000))
    os.truncate(write_pack(tmp_path, 0, [bytes(blob.data)]), 5000)
    path = write_pack(tmp_path, 1, [bytes(BLOCK_BYTES), bytes(blob.data)])
    with fail_reads(path, range(BLOCK_BYTES, 2 * BLOCK_BYTES)):
        directory = PackDirectory(Disk(), tmp_path)
    reader = PackReader(directory, lambda *_: None, lambda _: True)
    assert (await reader.read_blobs([blob.digest])).unreadable_digests == [blob.digest]

    (pack,) = directory.scan_errors
    await directory.rescan_pack(pack, lambda _: True)

    assert (await reader.read_blobs([blob.digest])).blobs == [blob]
    assert (directory.scan_errors, pack.user_count) == ({}, 0)
    directory.close()


@pytest.mark.parametrize("disk", [Disk(), SynchronousDisk()])
def test_record_is_synced_by_exactly_one_mechanism(disk: Disk, tmp_path: Path) -> None:
    pack = Pack(disk, tmp_path / create_pack_name(0))
    with mock.patch.object(disk, "sync_file") as sync_file:
        pack.append_record([hash_blob(b"data")])
    has_sync_flag = bool(fcntl.fcntl(pack.descriptor, fcntl.F_GETFL) & os.O_DSYNC)
    os.close(pack.descriptor)
    assert has_sync_flag == isinstance(disk, SynchronousDisk) != sync_file.called
    assert read_intact_blobs(tmp_path) == {b"data"}


def test_record_whose_fsync_failed_is_not_found_after_a_restart(tmp_path: Path) -> None:
    disk = FaultyDisk()
    pack = Pack(disk, tmp_path / create_pack_name(0))
    pack.append_record([hash_blob(b"durable")])
    disk.failing_operation = "sync"
    with pytest.raises(OSError, match="Input/output"):
        pack.append_record([hash_blob(b"lost")])
    os.close(pack.descriptor)
    assert read_intact_blobs(tmp_path) == {b"durable"}


async def test_recycled_file_does_not_revive_its_old_records(tmp_path: Path) -> None:
    inode = write_pack(tmp_path, 0, [b"first"], [b"second"]).stat().st_ino
    directory = PackDirectory(Disk(), tmp_path)
    directory.remove_blobs(list(directory.index))
    await directory.release_packs()

    pack = await directory.open_pack(reserve_share=0)
    pack.append_record([hash_blob(b"new")])
    directory.close()

    assert [path.stat().st_ino for path in tmp_path.iterdir()] == [inode]
    assert read_intact_blobs(tmp_path) == {b"new"}


async def test_packs_leave_reserved_space_to_the_log(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Disk, "get_space", lambda *_: (10**9, 30 * 10**6))
    directory = PackDirectory(Disk(), tmp_path)

    with pytest.raises(OSError, match="reserve"):
        await directory.open_pack(reserve_share=1.0)
    assert (await directory.open_pack(reserve_share=0.5)).path.exists()
    directory.close()


def test_record_survives_short_writes_and_exceeds_the_vector_limit(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    write_vector = os.pwritev

    def write_prefix(descriptor: int, buffers: list[bytes], offset: int) -> int:
        assert len(buffers) <= 1024
        return write_vector(descriptor, [b"".join(buffers)[:999]], offset)

    monkeypatch.setattr(os, "pwritev", write_prefix)
    blobs = [b"", *[os.urandom(20) for _ in range(3000)]]
    write_pack(tmp_path, 0, blobs, [b"next"])
    assert read_intact_blobs(tmp_path) == {*blobs, b"next"}


def test_unknown_pack_format_is_refused(tmp_path: Path) -> None:
    path = write_pack(tmp_path, 0, [b"x"])
    path.rename(path.with_suffix(".pack99"))
    with pytest.raises(RollexError, match="pack format 99"):
        PackDirectory(Disk(), tmp_path)
