import contextlib
import io
import tarfile

from hypothesis import given
from hypothesis import strategies as st

from rollex.admin.backup_file import ArchiveWriter, open_backup_writer, read_backup
from rollex.exchange.backups import begin_restored_run, reduce_to_backup
from rollex.exchange.cell.batches.claims import describe_samples
from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import EndStaging, RecordBackup, StageUploads
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.queries import GetBatch, ListNeededCheckpoints
from rollex.protocol.settings import VerificationSettings
from rollex.storage.blob_batch import PUBLIC_FLAG
from tests.support.exchange import Harness, check_invariants, create_upload, hash_text

STATE = b"encoded state"
BLOBS = {b"weights": True, b"checkpoint": False}


def encode_backup():
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        writer = ArchiveWriter(archive, STATE)
        for data, is_public in BLOBS.items():
            writer.add_blob(compute_digest(data), data, is_public=is_public)
    return buffer.getvalue()


def decode_backup(directory, data):
    (directory / "backup.tar").write_bytes(data)
    with read_backup(directory / "backup.tar") as ([state], blobs):
        return state, {bytes(blob.data): bool(blob.flags & PUBLIC_FLAG) for blob in blobs}


def test_a_backup_file_round_trips(tmp_path):
    assert decode_backup(tmp_path, encode_backup()) == (STATE, BLOBS)


@given(st.integers(0, 4500), st.binary(max_size=8), st.booleans())
def test_a_damaged_file_never_yields_wrong_content(tmp_path_factory, offset, damage, is_cut):
    data = encode_backup()
    data = data[:offset] + damage + (b"" if is_cut else data[offset + len(damage) :])
    with contextlib.suppress(CorruptDataError):
        state, blobs = decode_backup(tmp_path_factory.getbasetemp(), data)
        assert state == STATE
        assert blobs.items() <= BLOBS.items()


def test_a_backup_ends_work_in_flight_and_keeps_what_the_checkpoint_does_not_cover():
    harness = Harness(verification=VerificationSettings(probation_count=0, min_audit_rate=0.5))
    volunteer = harness.add_volunteer()
    for has_checkpoint in (True, False):
        volunteer.submit_samples(4)
        harness.advance_time(3)
        harness.verify_all()
        harness.verify_all()
        batch_id, sealed, _ = harness.seal_samples(harness.claim_samples()[0])
        harness.publish(has_checkpoint=has_checkpoint)
    volunteer.submit_samples(6)
    harness.rescore_all()
    harness.claim_samples(max_count=1)
    volunteer.commit(volunteer.take_lease())
    state = harness.state
    credit = state.workers[volunteer.worker_id].consumed_count
    audit_ids = [*state.verification.audits]

    reduce_to_backup(harness.exchange.state)
    begin_restored_run(harness.exchange.state, b"new run", epoch=1000)

    check_invariants(state)
    assert all(sample.state.is_terminal for sample in state.samples)
    assert (state.scheduling.sessions, len(state.blobs.retained)) == ({}, 0)
    assert [*state.verification.audits] == audit_ids
    assert state.workers[volunteer.worker_id].consumed_count == credit == 8
    assert harness.exchange.query(GetBatch(batch_id)).records == describe_samples(state, sealed)
    assert {sample.payload_digest for sample in sealed} <= set(state.blobs.pinned)
    assert state.run.description.run_id == b"new run"
    assert harness.open_session().epoch > 1000


def test_failed_backups_do_not_release_the_checkpoint_of_a_complete_one():
    harness = Harness()
    for backup_id in range(30):
        harness.apply(RecordBackup(backup_id, kept_count=2, is_complete=False))
        harness.publish()
        if backup_id < 3:
            harness.apply(RecordBackup(backup_id, kept_count=2, is_complete=True))
        harness.apply(EndStaging(backup_id))
    versions = [
        checkpoint.version for checkpoint in harness.exchange.query(ListNeededCheckpoints())
    ]
    assert versions == [1, 2, *range(22, 31)]


def test_a_directory_keeps_its_backup_until_the_next_one_is_complete(tmp_path):
    def write_backup(state, blobs, error=None):
        written = []
        with open_backup_writer(tmp_path, state) as writer:
            for data in blobs:
                if not writer.reuse_blob(compute_digest(data), is_public=False):
                    writer.add_blob(compute_digest(data), data, is_public=False)
                    written.append(data)
            if error:
                raise error
        return written

    def read_contents():
        with read_backup(tmp_path) as ([state], blobs):
            return state, {bytes(blob.data) for blob in blobs}

    write_backup(b"first", [b"page", b"old weights"])
    (tmp_path / "private" / "notes.txt").touch()
    with contextlib.suppress(KeyboardInterrupt):
        write_backup(b"second", [b"page"], KeyboardInterrupt())
    assert read_contents() == (b"first", {b"page", b"old weights"})

    assert write_backup(b"third", [b"page", b"new weights"]) == [b"new weights"]
    assert read_contents() == (b"third", {b"page", b"new weights"})
    assert (tmp_path / "private" / "notes.txt").exists()


def test_a_backup_leaves_out_an_unfinished_upload():
    harness = Harness()
    harness.apply(StageUploads(1, [create_upload("part")]))
    reduce_to_backup(harness.exchange.state)
    assert hash_text("part") not in harness.exchange.blobs.pinned
