"""Random runs under `disk_limit_mb`: every step gets its samples, and the blobs fit the limit."""

import random
import re

import pytest
from msgspec.structs import replace

from rollex.protocol import commands
from rollex.protocol.batches import CommittedBatch
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import IsCheckpointDue
from rollex.protocol.records import DiskReservation
from tests.support.checkpoints import SNAPSHOT_INTERVAL
from tests.support.exchange import check_invariants, create_upload
from tests.unit.exchange.test_disk_limit_progress import (
    STEP_SAMPLE_COUNT,
    RemoteFleet,
    create_limited_run,
    deliver_samples,
)
from tests.unit.exchange.test_eviction import ban_forger

STEP_COUNT = 70
# The open step gets its minimum even at the limit.
STEP_BYTES = 80_000


class RandomRun:
    """A trainer that follows `Publisher`, and an operator who raises the limit as errors say."""

    def __init__(self, seed):
        self.rng = rng = random.Random(seed)
        self.fleet = RemoteFleet(1000, STEP_COUNT) if seed % 3 == 0 else None
        if self.fleet:
            self.host, self.cell = self.fleet.host, self.fleet.cell
            self.volunteer = self.fleet.volunteer
        else:
            self.host, self.volunteer = create_limited_run(1000)
            self.cell = self.host
        self.host.checkpoint_bytes = rng.choice([100, 50_000, 200_000, 390_000])
        self.host.snapshot_bytes = rng.choice([100, 50_000, 200_000])
        self.max_delta_bytes = rng.choice([100, 3000, 20_000])
        self.checkpoint_interval = rng.choice([1, 5, 1000])
        self.asks_if_due, self.backlog_rate = rng.random() < 0.7, rng.choice([0, 0.1, 1])
        self.ban_rate, self.raise_count, self.reader_ids = rng.choice([0, 0.1, 0.9]), 0, []
        self.open_session(keep_checkpoint_every_versions=rng.choice([3, 20]))

    def open_session(self, **retention):
        host = self.host
        settings = replace(host.settings, retention=replace(host.settings.retention, **retention))
        command = commands.OpenSession(next(host.identifiers), settings, 1, 0, host.root.cell_count)
        self.cell.epoch = host.epoch = host.apply(command).epoch
        host.settings = settings

    def advance_time(self):
        self.host.advance_time()
        if self.fleet:
            self.fleet.reconcile_cell()

    def check_disk_use(self, upload_bytes):
        """Only the files of readers may exceed the limit."""
        limit_bytes = self.host.settings.retention.disk_limit_mb * 1e6
        for harness in {self.host, self.cell} if not self.reader_ids else ():
            blobs = harness.state.blobs
            sizes = dict(blobs.permanent) | dict(blobs.pinned.items())
            for segment in blobs.retention_segments.values():
                sizes |= {digest: size for digest, (size, _) in segment.items()}
            used_bytes = sum(sizes.values()) + upload_bytes * (harness is self.host)
            assert used_bytes <= 0.9 * limit_bytes + STEP_BYTES <= limit_bytes

    def disturb_run(self):
        host, rng = self.host, self.rng
        if rng.random() < self.ban_rate and self.cell.state.scheduling.unfinished_task_count == 0:
            ban_forger(self.cell, self.fleet and self.fleet.forgers.pop())
        if rng.random() < 0.05:
            self.reader_ids.append(next(host.identifiers))
            host.apply(commands.RecordBackup(self.reader_ids[-1], 1, is_complete=False))
        elif self.reader_ids and rng.random() < 0.3:
            host.apply(commands.EndStaging(self.reader_ids.pop()))
        if rng.random() < 0.05:
            upload = create_upload(f"interrupted {host.time_ms}", host.checkpoint_bytes)
            host.apply(commands.StageUploads(next(host.identifiers), [upload]))
            self.retry_with_larger_limit(self.open_session)
        if rng.random() < 0.02:
            host.checkpoint_bytes = int(host.checkpoint_bytes * rng.choice([0.5, 1.1, 3]))
        host.delta_bytes = rng.randint(self.max_delta_bytes // 2, self.max_delta_bytes)

    def seal_step(self):
        cell, sample_ids = self.cell, []
        for _ in range(3 if self.rng.random() < self.backlog_rate else 0):
            deliver_samples(cell, self.volunteer, 40)
            self.advance_time()
        # Expired samples throttle their worker for a few steps.
        for _ in range(30):
            deliver_samples(cell, self.volunteer, STEP_SAMPLE_COUNT - len(sample_ids))
            sample_ids += cell.claim_samples(STEP_SAMPLE_COUNT - len(sample_ids))[0]
            if len(sample_ids) == STEP_SAMPLE_COUNT:
                break
            self.advance_time()
        assert len(sample_ids) == STEP_SAMPLE_COUNT
        request = cell.create_seal_request(sample_ids)
        cell.apply(commands.PrepareBatch(request))
        batch = CommittedBatch(request.batch_id, (cell.state.cell_index,), STEP_SAMPLE_COUNT)
        self.host.apply(commands.CommitBatch(batch))

    def publish_version(self, has_checkpoint):
        host, version = self.host, self.host.root.version
        checkpoint_bytes = host.checkpoint_bytes if has_checkpoint else None
        sizes = DiskReservation(checkpoint_bytes, host.snapshot_bytes, host.delta_bytes)
        host.apply(commands.ReserveSpace(sizes, host.epoch))
        self.advance_time()
        self.check_disk_use(host.delta_bytes + (checkpoint_bytes or 0))
        host.publish(has_checkpoint=has_checkpoint)
        if (version + 1) % SNAPSHOT_INTERVAL == 0:
            # The next checkpoint may be uploaded while the snapshot is.
            self.check_disk_use(checkpoint_bytes or 0)

    def retry_with_larger_limit(self, call):
        while True:
            try:
                return call()
            except RefusedError as error:
                if not (match := re.search(r"needs at least (\d+) MB", error.detail)):
                    raise
            self.raise_count += 1
            assert self.raise_count <= 4
            self.open_session(disk_limit_mb=int(match[1]))

    def train_step(self):
        self.advance_time()
        self.disturb_run()
        self.advance_time()
        self.seal_step()
        self.advance_time()
        has_checkpoint = (self.host.root.version + 1) % self.checkpoint_interval == 0 or (
            self.asks_if_due and self.host.exchange.query(IsCheckpointDue())
        )
        try:
            self.retry_with_larger_limit(lambda: self.publish_version(has_checkpoint))
        except RefusedError as error:
            if has_checkpoint or "with a checkpoint" not in error.detail:
                raise
            self.retry_with_larger_limit(lambda: self.publish_version(True))


@pytest.mark.parametrize("seed", range(45))
def test_training_progresses_within_the_limit(seed):
    run = RandomRun(seed)
    for _ in range(STEP_COUNT):
        run.train_step()
    assert run.host.root.version == STEP_COUNT
    check_invariants(run.cell.state)
