"""The worker's files: records, the outbox, the highest version and the identity."""

import errno
from pathlib import Path

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from nacl.signing import SigningKey

from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.protocol.invites import InviteCode
from rollex.protocol.manifests import StoredFile
from rollex.protocol.run import Problem, encode_problems
from rollex.protocol.samples import Lease
from rollex.worker.directory import DirectoryDisk
from rollex.worker.identity import (
    IDENTITY_FILE_NAME,
    export_identity,
    import_identity,
    open_identity,
    read_identity,
    resolve_invite,
)
from rollex.worker.records import decode_record, encode_record
from rollex.worker.submission import Submission, build_submission

RUN_ID = bytes(16)
INVITE = InviteCode(["http://127.0.0.1:1"], bytes(32), b"token")
DECODER = msgspec.msgpack.Decoder(Submission)


def create_submission(sample_id=1, payload=b"payload"):
    lease = Lease(sample_id, 2, 3, 4, 5)
    return build_submission(SigningKey(bytes(32)), RUN_ID, lease, bytes(32), payload)


@given(st.binary(), st.data())
def test_record_round_trips_and_any_damage_is_detected(payload, data):
    submission = create_submission(payload=payload)
    record = encode_record(submission)
    assert decode_record(DECODER, record) == submission
    index = data.draw(st.integers(0, len(record) - 1))
    flipped = record[:index] + bytes([record[index] ^ 1]) + record[index + 1 :]
    for damaged in (flipped, record[:index], encode_record(payload), payload):
        with pytest.raises(CorruptDataError):
            decode_record(DECODER, damaged)


async def test_outbox_and_highest_version_are_kept_per_run(tmp_path):
    disk = DirectoryDisk(tmp_path)
    assert disk.open_run(RUN_ID) == (0, [])
    submissions = [create_submission(sample_id) for sample_id in (9, 10, 11)]
    for submission in submissions:
        disk.save_submission(submission)
    disk.delete_submission(11)
    disk.flush_outbox()
    await disk.save_highest_version(7)
    assert DirectoryDisk(tmp_path).open_run(RUN_ID) == (7, submissions[:2])
    assert DirectoryDisk(tmp_path).open_run(b"other") == (0, [])
    assert DirectoryDisk(tmp_path).open_run(RUN_ID) == (7, [])


def test_only_the_kept_problem_sets_stay_cached(tmp_path):
    disk, problems = DirectoryDisk(tmp_path), [Problem("prompt", 1)]
    old_file, new_file = StoredFile(bytes(32), 1), StoredFile(b"x" * 32, 1)
    for file in (old_file, new_file):
        assert disk.save_problems(file, encode_problems(problems)) == problems
    assert disk.load_problems(old_file) == problems
    disk.delete_other_problems([new_file])
    assert (disk.load_problems(old_file), disk.load_problems(new_file)) == (None, problems)


async def test_full_disk_is_logged_once_and_does_not_stop_the_worker(tmp_path, monkeypatch, caplog):
    def fail_write(path, data):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(Path, "write_bytes", fail_write)
    disk = DirectoryDisk(tmp_path)
    for sample_id in (1, 2):
        disk.save_submission(create_submission(sample_id))
        disk.flush_outbox()
        disk.delete_submission(sample_id)
    assert caplog.text.count("No space left") == 1


def test_import_keeps_the_identity_that_it_replaces(tmp_path):
    old_directory, new_directory, backup = tmp_path / "old", tmp_path / "new", tmp_path / "backup"
    for directory in (old_directory, new_directory):
        directory.mkdir()
    exported, is_new = open_identity(old_directory, INVITE)
    assert is_new
    assert open_identity(old_directory, INVITE) == (exported, False)
    replaced, _ = open_identity(new_directory, INVITE)
    export_identity(old_directory, backup)
    with pytest.raises(RollexError, match="already exists"):
        export_identity(new_directory, backup)
    with pytest.raises(RollexError, match="--replace"):
        import_identity(new_directory, backup, replaces_existing=False)
    import_identity(new_directory, backup, replaces_existing=True)
    assert read_identity(new_directory / IDENTITY_FILE_NAME) == exported
    assert [read_identity(path) for path in new_directory.glob("*replaced*")] == [replaced]
    assert resolve_invite(new_directory, None) == INVITE


@given(st.binary())
def test_damaged_identity_is_reported_and_never_overwritten(tmp_path_factory, content):
    path = tmp_path_factory.getbasetemp() / IDENTITY_FILE_NAME
    path.write_bytes(content)
    with pytest.raises(RollexError, match="not a valid identity"):
        open_identity(path.parent, INVITE)
    assert path.read_bytes() == content
