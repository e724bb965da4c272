"""A `Harness` whose trainer writes snapshots and files of a chosen size, and starts new runs."""

import itertools
import lzma
from pathlib import Path

import msgspec
from msgspec.structs import replace

from rollex.exchange.machine import Exchange
from rollex.protocol import commands
from rollex.protocol.envelopes import Envelope
from rollex.protocol.queries import ListRestartPoints
from rollex.protocol.records import Checkpoint, Run
from tests.support.exchange import Harness, create_artifact, create_publication, create_upload

SNAPSHOT_INTERVAL = 16
# By name: the snapshot, epoch, next identifier and ended run of a harness under 0.5.0's rules.
RELEASED_STATES_PATH = Path(__file__).parents[1] / "unit/exchange/data/states-of-0.5.0.msgpack.xz"


def read_released_state(name):
    data = lzma.decompress(RELEASED_STATES_PATH.read_bytes())
    return msgspec.msgpack.decode(data, type=dict[str, tuple[bytes, int, int, Run | None]])[name]


def resize_artifact(stored, size):
    [upload] = stored.uploads
    artifact = replace(stored.artifact, file=replace(stored.artifact.file, size=size))
    return commands.StoredArtifact(artifact, [replace(upload, blobs=[(upload.blobs[0][0], size)])])


class CheckpointHarness(Harness):
    delta_bytes = snapshot_bytes = checkpoint_bytes = 100
    is_external = False

    def load_released_state(self, name):
        snapshot, self.epoch, identifier, self.ended_run = read_released_state(name)
        self.exchange = Exchange.decode_snapshot(snapshot)
        self.settings, self.time_ms = self.root.settings, self.exchange.time_ms
        self.identifiers = itertools.count(identifier)

    def apply_call(self, command, origin):
        return self.exchange.apply_entry(Envelope(command, origin), self.time_ms)

    def build_publication(self, version, has_checkpoint, run_id):
        publication = create_publication(version, has_checkpoint)
        [stored] = publication.artifacts
        size = self.delta_bytes if version else self.snapshot_bytes
        publication.artifacts = [resize_artifact(stored, size)]
        if has_checkpoint:
            name = f"checkpoint {run_id[0]}-{version}"
            upload = create_upload(name, self.checkpoint_bytes)
            location = name if self.is_external else publication.checkpoint.location
            publication.checkpoint = Checkpoint(version, upload.blobs[0][0], location)
            publication.checkpoint_uploads = [] if self.is_external else [upload]
        return publication

    def publish(self, count=1, has_checkpoint=True):
        for _ in range(count):
            version, batches = self.state.version + 1, self.root.batches[self.root.version]
            seal_count = sum(batch.batch_id.rank == 0 for batch in batches)
            publication = self.build_publication(version, has_checkpoint, self.state.run_id)
            self.apply(commands.PublishVersion(self.epoch, seal_count, publication))
            if version % SNAPSHOT_INTERVAL == 0:
                snapshot = resize_artifact(create_artifact(version, None), self.snapshot_bytes)
                self.apply(commands.AddSnapshot(self.epoch, snapshot))
            self.advance_time()

    def end_run(self, start=None):
        self.ended_run = self.root.run or self.ended_run
        self.apply(commands.EndRun(self.state.run_id, start))

    def create_next_run(self, **options):
        run_id = bytes([self.state.run_series.ended_count]) * 16
        run = self.ended_run
        run = replace(run, description=replace(run.description, run_id=run_id))
        publication, uploads = self.build_publication(0, True, run_id), [create_upload("problems")]
        self.apply(
            commands.CreateRun(run, uploads, self.settings, bytes(32), publication, **options)
        )
        self.epoch = self.open_session().epoch

    def restart_learner(self, **retention):
        self.settings = replace(
            self.settings, retention=replace(self.settings.retention, **retention)
        )
        self.epoch = self.open_session().epoch

    def list_points(self):
        return self.exchange.query(ListRestartPoints()).points

    def list_point_versions(self):
        return [point.checkpoint.version for point in self.list_points()]
