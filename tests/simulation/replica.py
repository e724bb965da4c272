"""Hosts a production `ReplicaCore` and its `Applier` on the simulated network, disk and clock."""

from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from rollex.consensus.config import Config
from rollex.consensus.durability import Write
from rollex.consensus.log import Entry, Snapshot
from rollex.consensus.messages import FetchReply, Message, SnapshotChunk
from rollex.ledger.blob_feed import BlobFeed
from rollex.ledger.replica.applier import Applier, Job, Report
from rollex.ledger.replica.core import ReplicaCore
from rollex.protocol.envelopes import Result
from tests.simulation.disk import SimulatedDisk
from tests.simulation.world import World

if TYPE_CHECKING:
    from tests.simulation.cluster import Cluster

TIMER_INTERVAL = 70
_CHUNK_BYTES = 4096
_APPLIER_STALL_CHANCE = 0.001


def draw_config(world: World, node_index: int) -> Config:
    """Return small limits, so that a short run reaches all of them."""
    scale, choose = world.ms_per_tick, world.random.choice
    return Config(
        node_index,
        heartbeat_interval_ms=130 * scale,
        election_timeout_ms=400 * scale,
        campaign_delay_ms=60 * scale,
        quorum_timeout_ms=choose([500, 1500]) * scale,
        retry_interval_ms=130 * scale,
        slow_disk_lag_ms=50 * scale,
        slow_disk_timeout_ms=250 * scale,
        max_apply_stall_ms=600 * scale,
        max_tick_ms=200 * scale,
        max_uncommitted_ms=400 * scale,
        max_append_bytes=choose([1, 600, 2**20]),
        max_inflight_bytes=choose([1500, 2**20]),
        max_uncommitted_bytes=choose([4000, 2**20]),
        max_unapplied_bytes=choose([2000, 2**20]),
        job_bytes=choose([1, 2**15]),
        max_unreported_bytes=choose([1, 2000, 2**18]),
        trailing_log_bytes=choose([0, 3000, 2**20]),
    )


class _ObservedApplier(Applier):
    """Records, apart from the core's own count, which state each query has read."""

    # Simulated time is fast, and the oracle compares whole states.
    checksum_round_ms = 60_000

    def __init__(self, feed: BlobFeed) -> None:
        super().__init__(feed, read_clock=lambda: 0.0)
        self.applied_index = 0
        self.read_indexes: deque[int] = deque()

    def _apply_entry(self, entry: Entry, needs_result: bool) -> Result:
        self.applied_index += 1
        return super()._apply_entry(entry, needs_result)

    def _run_query(self, encoded_query: bytes) -> Result:
        self.read_indexes.append(self.applied_index)
        return super()._run_query(encoded_query)


class SimulatedReplica:
    """One run of a replica process. A restart makes a new object, and this one stays dead."""

    def __init__(self, cluster: "Cluster", node_index: int, disk: SimulatedDisk) -> None:
        self.world = world = cluster.world
        self.node_index = node_index
        self.is_alive = True
        self.transfer_reason = ""
        self.paused_until = 0
        self.clock_offset_ms = 0
        self._cluster = cluster
        self._disk = disk
        durable, chunks = disk.load_state(world.random.getrandbits(62))
        config = draw_config(world, node_index)
        self.core = ReplicaCore(config, durable, chunks, world.random, self._read_clock())
        self.node = self.core.node
        self.applier = _ObservedApplier(BlobFeed(node_index, world.random.getrandbits(62)))
        self._jobs: deque[tuple[Job, int, Snapshot | None]] = deque()
        self._reports: deque[Report] = deque()
        self._max_log_bytes = world.random.choice([5000, 20_000, 10**9])
        self._is_taking_snapshot = False
        self._is_snapshot_unreadable = False
        self._is_processing_scheduled = False
        cluster.oracle.observe_start(self)
        self.run_event(self._run_timers)

    def run_event(self, action: Callable[..., None], *arguments: Any) -> None:
        """Run `action` in the process, and then its effects, at once or with later events'."""
        if not self.is_alive:
            return
        world = self.world
        if world.now < self.paused_until:
            delay = self.paused_until - world.now + world.draw_duration(5)
            world.schedule(delay, self.run_event, action, *arguments)
            return
        action(*arguments)
        if self._is_processing_scheduled or not self.is_alive:
            return
        if world.random.random() < 0.1:
            self._schedule_processing()
        else:
            self._process_effects()

    def _schedule_processing(self) -> None:
        self._is_processing_scheduled = True
        self.world.schedule(2, self.run_event, self._end_processing_delay)

    def _end_processing_delay(self) -> None:
        self._is_processing_scheduled = False

    def _read_clock(self) -> int:
        return self.world.now * self.world.ms_per_tick + self.clock_offset_ms

    def _process_effects(self) -> None:
        cluster, core = self._cluster, self.core
        if transfer := core.advance_time(self._read_clock()):
            self.transfer_reason = transfer.reason
        cluster.oracle.observe_node(self)
        for peer_index, message in self.node.take_messages():
            cluster.oracle.observe_message(self, message, peer_index)
            if (complete_message := self._attach_chunk(message)) is not None:
                cluster.send_peer_message(peer_index, complete_message)
        if (write := core.take_write()) is not None:
            self.world.schedule(0, self._begin_write, write)
        jobs = core.take_jobs()
        index = core.jobs.sent_index - sum(len(job.entries) for job in jobs)
        for job in jobs:
            index += len(job.entries)
            self._send_job(job, index)

    def _send_job(self, job: Job, last_index: int, snapshot: Snapshot | None = None) -> None:
        self._jobs.append((job, last_index, snapshot))
        if len(self._jobs) == 1:
            self._schedule_job()

    def _schedule_job(self) -> None:
        world = self.world
        is_stalled = not world.is_healed and world.draw_chance(_APPLIER_STALL_CHANCE)
        world.counters["applier stalled"] += is_stalled
        world.schedule(world.draw_duration(1500 if is_stalled else 3), self._run_job)

    def _run_job(self) -> None:
        """The applier is another process, so it runs on while the replica is paused."""
        if not self.is_alive:
            return
        world = self.world
        job, last_index, snapshot = self._jobs.popleft()
        if job.snapshot_chunks is not None:
            self.applier.applied_index = last_index - len(job.entries)
        self._reports.append(self.applier.run_job(job))
        if snapshot is not None:
            data = self.applier.exchange.encode_snapshot()
            self._cluster.oracle.observe_state(self.node_index, last_index, data)
            chunks = [data[i : i + _CHUNK_BYTES] for i in range(0, len(data), _CHUNK_BYTES)]
            snapshot = replace(snapshot, chunk_count=len(chunks))
            delay = world.draw_duration(300)
            world.schedule(delay, self.run_event, self._finish_snapshot, snapshot, chunks)
        if self._jobs:
            self._schedule_job()
        self.run_event(self._receive_report)

    def _receive_report(self) -> None:
        self.core.handle_report(self._reports.popleft())

    def _attach_chunk(self, message: Message) -> Message | None:
        if isinstance(message, FetchReply):
            part = self._attach_chunk(message.part)
            return None if part is None else replace(message, part=part)
        if not isinstance(message, SnapshotChunk):
            return message
        chunks = self._disk.image.snapshots.get(message.snapshot.index)
        self._is_snapshot_unreadable = chunks is None
        return None if chunks is None else replace(message, data=chunks[message.chunk_index])

    def _begin_write(self, write: Write) -> None:
        world, disk = self.world, self._disk
        if not self.is_alive:
            return
        if disk.is_full:
            world.counters["write retried on a full disk"] += 1
            world.schedule(TIMER_INTERVAL, self._begin_write, write)
            return
        disk.begin_write(write)
        sync_time = world.draw_duration(disk.max_sync_time)
        world.schedule(sync_time, self.run_event, self._finish_write, write)

    def _finish_write(self, write: Write) -> None:
        self._disk.finish_write(write)
        self._cluster.oracle.observe_write(self, write)
        self.node.confirm_write()

    def _run_timers(self) -> None:
        world, core = self.world, self.core
        core.run_timers()
        max_log_bytes = 0 if self._is_snapshot_unreadable else self._max_log_bytes
        if not self._is_taking_snapshot and core.is_snapshot_due(max_log_bytes):
            self._is_taking_snapshot = True
            self._start_snapshot()
        if not self._is_taking_snapshot:
            self._start_skip()
        delay = TIMER_INTERVAL // 2 + world.draw_duration(TIMER_INTERVAL)
        world.schedule(delay, self.run_event, self._run_timers)

    def _start_snapshot(self) -> None:
        snapshot, job = self.core.start_snapshot()
        self._send_job(job, snapshot.index, snapshot)

    def _start_skip(self) -> None:
        """Copy the leader's snapshot whenever it is ahead of the applier."""
        follower, state = self.node.follower, self.node.state
        if follower is None:
            return
        first_index = max(state.log.snapshot.index, self.core.jobs.sent_index)
        snapshots = self._cluster.disks[follower.leader_index].image.snapshots
        if first_index < (index := max(snapshots, default=0)) <= state.commit_index:
            self._is_taking_snapshot, chunks = True, snapshots[index]
            snapshot = replace(state.log.describe_snapshot(index), chunk_count=len(chunks))
            delay = self.world.draw_duration(300)
            self.world.schedule(delay, self.run_event, self._finish_skip, snapshot, chunks)

    def _finish_skip(self, snapshot: Snapshot, chunks: list[bytes]) -> None:
        self._finish_snapshot(snapshot, chunks)
        if not self._disk.is_full:
            self.world.counters["entries skipped"] += snapshot.index > self.core.jobs.sent_index
            self.core.jobs.restore_snapshot(snapshot, chunks)

    def _finish_snapshot(self, snapshot: Snapshot, chunks: list[bytes]) -> None:
        self._is_taking_snapshot = False
        if not self._disk.is_full:
            self.world.counters["snapshot taken"] += 1
            self._is_snapshot_unreadable = False
            self._disk.image.snapshots[snapshot.index] = chunks
            self.node.state.compact_log(snapshot)
