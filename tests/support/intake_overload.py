"""A cell in virtual time: the production gateway queues and state machine, and modelled stages.

Each stage is a FIFO server with a rate in samples a second, which a test may change at any time.
"""

import asyncio
import contextlib
import itertools
import math
import random
from collections import deque
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

from rollex.gateway import calls, intake
from rollex.gateway.budgets import MessageBudget
from rollex.gateway.demands import DemandTracker, WaitingLists
from rollex.gateway.session_updates import SessionUpdater
from rollex.protocol.commands import Tick
from rollex.protocol.messages import Demand
from rollex.protocol.operations import IntakeStage, RevealBundle
from rollex.protocol.queries import GetStatus
from rollex.protocol.seeds import ALL_POSITIONS
from tests.simulation.world import World
from tests.support.exchange import RECEIPTS, Harness
from tests.support.virtual_time import VirtualLoop

# Of the leader's time for a sample, the share that its seal takes.
_SEAL_SHARE = 0.04
_HEARTBEAT_INTERVAL_MS = 5000
_PAYLOAD_BYTES = 16_000


class Stage:
    def __init__(self, world):
        self.rate, self.latency_ms, self.busy_until_ms, self._world = math.inf, 10, 0.0, world
        self._queue = deque()

    @property
    def backlog_ms(self):
        """The age of the oldest work that is not done."""
        while self._queue and self._queue[0][1] <= self._world.now:
            self._queue.popleft()
        return self._world.now - self._queue[0][0] if self._queue else 0

    def add_work(self, sample_count):
        """Return the milliseconds until it is done."""
        started_at_ms = max(self.busy_until_ms, self._world.now)
        self.busy_until_ms = started_at_ms + 1000 * sample_count / self.rate
        self._queue.append((self._world.now, self.busy_until_ms))
        return math.ceil(self.busy_until_ms - self._world.now) + self.latency_ms

    def stall(self, duration_s):
        self.busy_until_ms = max(self.busy_until_ms, self._world.now) + 1000 * duration_s


class Gateway:
    """It is also the ledger client and the blob client of its `IntakeQueue`."""

    def __init__(self, cell):
        self.cell, self.loop, self.link = cell, VirtualLoop(cell.world), Stage(cell.world)
        self.intake, self._cpu = intake.IntakeQueue(self, self), Stage(cell.world)
        # A virtual event loop has no lag, so the backlog of the process's CPU stands for it.
        measure_delay = self.intake.measure_delay
        self.intake.measure_delay = lambda loop_lag_s: measure_delay(self._cpu.backlog_ms / 1000)
        self.updater, self.lists = SessionUpdater(self.intake, self.loop.time), WaitingLists()
        for service in (self.intake, self.updater, self.lists):
            self.loop.create_task(service.run())

    async def put_blobs(self, blobs, digests):
        count = sum(map(len, blobs)) // _PAYLOAD_BYTES
        self._cpu.rate = self.cell.stages[IntakeStage.GATEWAYS].rate / len(self.cell.gateways)
        await asyncio.sleep(self._cpu.add_work(count) / 1000)
        await asyncio.sleep(self.link.add_work(count) / 1000)
        await asyncio.sleep(self.cell.stages[IntakeStage.STORES].add_work(count) / 1000)
        return SimpleNamespace(receipts=RECEIPTS)

    async def submit(self, command):
        count = sum(len(x.reveals) for x in command.operations if isinstance(x, RevealBundle))
        await asyncio.sleep(self.cell.add_entry((1 - _SEAL_SHARE) * count) / 1000)
        return self.cell.apply(command)


class Worker:
    """It is also the `Channel` of its `DemandTracker`."""

    is_closed = False

    def __init__(self, gateway, slot_count):
        self.gateway, self.cell, self.budget = gateway, gateway.cell, MessageBudget()
        self.cell.harness.import_account(name := f"account {len(self.cell.workers)}", 1)
        self.volunteer = self.cell.harness.add_volunteer(name, name, slot_count)
        self.free_slot_count, self.last_sample_id = slot_count, 0
        identifiers = self.volunteer.worker_id, self.volunteer.session_id
        self.tracker = DemandTracker(*identifiers, self, gateway.updater, gateway.lists, print)
        # The fleet arrives within one lease duration.
        gateway.loop.call_later(
            self.cell.world.random.uniform(0, self.cell.lease_s), self.send_heartbeat
        )

    def send_heartbeat(self):
        self.send_demand()
        self.gateway.loop.call_later(_HEARTBEAT_INTERVAL_MS / 1000, self.send_heartbeat)

    def send_demand(self):
        version, count = self.cell.harness.state.version, max(0, self.free_slot_count)
        self.tracker.update_demand(Demand(version, count, self.last_sample_id, ALL_POSITIONS))

    def send_message(self, grant):
        for lease in grant.leases:
            if lease.sample_id > self.last_sample_id:
                self.last_sample_id = lease.sample_id
                self.free_slot_count -= 1
                duration_s = self.cell.draw_lease_duration_s()
                self.gateway.loop.call_later(duration_s, self.finish_lease, lease)

    def finish_lease(self, lease):
        on_result = partial(self.handle_result, self.cell.world.now)
        reveal = self.volunteer.create_reveal(lease, payload_size=_PAYLOAD_BYTES)
        payload = reveal.payload_digest.ljust(_PAYLOAD_BYTES)
        self.gateway.intake.submit_reveal(reveal, payload, on_result)
        self.cell.pending_count += 1
        self.free_slot_count += 1
        self.send_demand()

    def handle_result(self, revealed_at_ms, _result):
        self.cell.pending_count -= 1
        self.cell.latencies_s.append((self.cell.world.now - revealed_at_ms) / 1000)
        self.tracker.record_delivery(1)
        self.tracker.retry_if_throttled()


class Cell:
    """The fleet offers `offered_rate` samples a second, and the learner takes all of them."""

    def __init__(self, offered_rate, lease_s, step_s, gateway_count=3, slot_count=8, **settings):
        self.world = World(0)
        self.world.ms_per_tick, self.lease_s, self.step_s = 1, lease_s, step_s
        defaults = {"group_size": 4, "min_batch_samples": 4, "max_batch_samples": 100_000}
        self.harness = Harness(**defaults | settings)
        self.stages = {stage: Stage(self.world) for stage in IntakeStage}
        self.gateways = [Gateway(self) for _ in range(gateway_count)]
        self.workers, self.latencies_s, self.pending_count, self.trained_count = [], [], 0, 0
        # The next step then starts with `harness.settings`.
        self.restarts_learner = False
        self.takes_checkpoints = True
        for index in range(round(offered_rate * lease_s / slot_count)):
            self.workers.append(Worker(self.gateways[index % gateway_count], slot_count))
        self.world.start_process(self._run_ticks())
        self.world.start_process(self._run_learner())

    def draw_lease_duration_s(self):
        return self.lease_s * self.world.random.uniform(0.5, 1.5)

    def apply(self, command):
        self.harness.time_ms = self.world.now
        return self.harness.apply(command)

    def add_entry(self, sample_count):
        self.stages[IntakeStage.FOLLOWERS].add_work(sample_count)
        return self.stages[IntakeStage.LEDGER].add_work(sample_count)

    def run_for(self, duration_s):
        """Return what happened in that time."""
        self.latencies_s, self.trained_count, pending_counts, lags_ms = [], 0, [], []
        for _ in range(duration_s):
            self.world.run_for(1000)
            pending_counts.append(self.pending_count)
            lags_ms.append(self.stages[IntakeStage.FOLLOWERS].backlog_ms)
        latencies_s = sorted(self.latencies_s) or [math.inf]
        return SimpleNamespace(
            trained_rate=self.trained_count / duration_s,
            latencies_s=latencies_s,
            p99_s=latencies_s[len(latencies_s) * 99 // 100],
            max_pending_count=max(pending_counts),
            max_follower_lag_s=max(lags_ms) / 1000,
            status=self.harness.exchange.query(GetStatus()),
        )

    def _run_ticks(self):
        leader, followers = self.stages[IntakeStage.LEDGER], self.stages[IntakeStage.FOLLOWERS]
        while True:
            yield 100
            tick = Tick(apply_delay_ms=leader.backlog_ms, follower_delay_ms=followers.backlog_ms)
            self.world.schedule(self.add_entry(0), self.apply, tick)

    def _run_learner(self):
        """It seals a step's samples in one burst, which delays the reveals, and then trains."""
        harness = self.harness
        for step in itertools.count():
            for _ in range(self.step_s):
                yield 1000
                harness.rescore_all()
            if step:
                harness.publish(has_checkpoint=self.takes_checkpoints)
            if self.restarts_learner:
                harness.epoch, self.restarts_learner = harness.open_session().epoch, False
            count = 0
            while samples := harness.consume():
                count += len(samples)
            self.add_entry(_SEAL_SHARE * count)
            self.trained_count += count


@contextlib.contextmanager
def run_cell(*arguments, **options):
    # The gateways' draws use the global generator.
    random.seed(0)
    cell = Cell(*arguments, **options)
    clock = SimpleNamespace(monotonic=cell.gateways[0].loop.time)
    with patch.object(calls, "time", clock), patch.object(intake, "time", clock):
        try:
            yield cell
        finally:
            for gateway in cell.gateways:
                gateway.loop.close()
