"""One run with several cells: faults under load, then healing, then progress in every cell."""

import contextlib
import logging
from collections import defaultdict
from functools import partial
from unittest import mock

from msgspec.structs import replace

from rollex.ledger.client.run_watcher import watch_run
from rollex.ledger.replica.reconciler import run_reconciler
from rollex.protocol.cells import get_sample_cell_index, get_worker_cell_index
from rollex.protocol.commands import AddBan, CreateInvite, EndRun, MoveAccounts
from rollex.protocol.roles import Role
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import RunSettings, VerificationSettings
from tests.simulation.cells.learners import LEARNER, Launch
from tests.simulation.cells.logs import Log, ProcessLoop
from tests.simulation.cells.promises import History, VolunteerHistory
from tests.simulation.cells.volunteers import Worker, run_verifier
from tests.simulation.world import CLIENT, World, require
from tests.support.exchange import check_invariants
from tests.support.volunteers import DEFAULT_SETTINGS

FAULT_DURATION_MS = 20_000
MAX_OUTAGE_MS = 8000
# After the last fault has ended: the longest delay of a message, and then a report.
SETTLING_TIME_MS = 5000
# It exceeds the longest that a worker can be throttled.
PROGRESS_TIMEOUT_MS = 900_000


def run_seed(seed):
    """Return the counts of the paths that the run reached, or raise what it found."""
    with open_system(seed) as system:
        system.run_with_faults()
        system.check_progress()
    return system.world.counters


@contextlib.contextmanager
def open_system(seed, **settings):
    world = World(seed)
    world.ms_per_tick = 1
    with (
        mock.patch("time.monotonic", lambda: world.now / 1000),
        mock.patch("secrets.randbits", world.random.getrandbits),
        mock.patch("secrets.token_bytes", world.random.randbytes),
        mock.patch.object(logging.Logger, "warning", lambda *_: None),
        contextlib.closing(System(world, settings)) as system,
    ):
        yield system


class System:
    def __init__(self, world, settings):
        choose = world.random.choice
        self.world = world
        self.settings = replace(_draw_settings(world), **settings)
        self.training_s = 0
        self.rank_count, self.checkpoint_interval = choose([1, 1, 2]), choose([1, 4])
        self.step_s = choose([0, 0, 0.5])
        self.logs = [Log(world, index) for index in range(choose([2, 3]))]
        self.volunteers = VolunteerHistory()
        # By run ID.
        self.histories = defaultdict(
            partial(History, world, self.settings.max_lag, self.volunteers)
        )
        self.invite_ids = [world.random.randbytes(32) for _ in range(3)]
        self.sample_ids_by_weights = {}
        self.idle_cell_indexes = set()
        self._has_several_runs = world.draw_chance(0.5)
        self._loops = []
        self.faults_end_at = FAULT_DURATION_MS
        self._loop = self.create_loop()
        self._launch = Launch(self)
        for invite_id, account in zip(self.invite_ids, ["lab", None, None], strict=True):
            self.logs[0].exchange.apply(CreateInvite(invite_id, "", account), 0)
        for log in self.logs:
            self._loop.create_task(run_verifier(self, log))
            for _ in range(2):
                self._loop.create_task(Worker(self).run())
        self._reconcilers = {log: self._start_reconciler(log) for log in self.logs[1:]}

    @property
    def is_calm(self):
        return self.world.now > self.faults_end_at + SETTLING_TIME_MS

    @property
    def history(self):
        return self.histories[self.logs[0].exchange.state.cell.run_id]

    async def wait_for_history(self, ledger):
        """Return that of the run to which the client `ledger` then belongs."""
        async with contextlib.aclosing(watch_run(ledger)) as views:
            return self.histories[(await anext(views)).manifest.run_id]

    def create_loop(self):
        self._loops.append(ProcessLoop(self.world))
        return self._loops[-1]

    def close(self):
        for loop in self._loops:
            loop.close()

    def run_with_faults(self):
        faults = [
            *(self._stop_log, self._pause_log, self._stop_stores, self._restart_reconciler),
            *(partial(self._cut_link, address) for address in (0, 0, LEARNER)),
            *(self._replace_learner, self._pause_rank, self._end_run),
        ]
        while self.world.now < FAULT_DURATION_MS:
            self._run_for(self.world.draw_duration(4000))
            self._loop.create_task(self._move_account())
            self.world.random.choice(faults)(self.world.random.choice(self.logs))
        self.faults_end_at = max(self.faults_end_at, self.world.now)
        self.world.heal_network()

    def disturb_seal(self, worker_ids):
        """Let a ban, an outage of the root and a new learner race the seal that begins now."""
        world = self.world
        if worker_ids and not world.is_healed and world.draw_chance(0.2):
            self._loop.create_task(self._ban_worker(world.random.choice(worker_ids)))
            for fault in (self._stop_log, self._replace_learner):
                if world.draw_chance(0.4):
                    world.schedule(world.draw_duration(10), fault, self.logs[0])

    def check_progress(self):
        while not (self.is_calm and all(log.exchange.state.cell.run for log in self.logs)):
            require(self.world.now < PROGRESS_TIMEOUT_MS, "liveness: a cell has no run")
            self._run_for(100)
        earlier_ids = set(self.history.trained_ids)
        states = [log.exchange.state.cell for log in self.logs]
        expected_cells = {state.cell_index for state in states if state.scheduling.sessions}
        supplying_cells, idle_at = set(), self.world.now + SETTLING_TIME_MS
        while expected_cells - supplying_cells or self.logs[0].exchange.state.root.moves:
            supplying_cells = {*map(get_sample_cell_index, self.history.trained_ids - earlier_ids)}
            # A cell is owed no place in a step that others fill, but must be able to fill it alone.
            if self.world.now > idle_at:
                # A move needs steps, so cells are idle only while another has yet to supply.
                self.idle_cell_indexes = supplying_cells if expected_cells - supplying_cells else ()
            require(self.world.now < PROGRESS_TIMEOUT_MS, "liveness: a cell supplies no sample")
            self._run_for(100)
        for state in states:
            self.history.check_cell(state)
            check_invariants(state)
        self.volunteers.check_cells(states)

    def _run_for(self, duration_ms):
        end = self.world.now + duration_ms
        while self.world.now < end:
            self.world.run_for(20)
            self._check_new_steps()
            if not self.world.is_healed:
                self._disturb_short_states(self.world.random.choice(self.logs[1:]))
            if self._launch.has_ended:
                self._launch = Launch(self)

    def _disturb_short_states(self, log):
        """Faults at random times seldom meet these states."""
        has_unconfirmed_batch = log.index in self.logs[0].exchange.state.root.unconfirmed_batch_ids
        if has_unconfirmed_batch and self.world.draw_chance(0.02):
            self._end_run(log)
        elif self.world.draw_chance(0.2):
            self._ban_moved_worker(log)

    def _check_new_steps(self):
        root = self.logs[0].exchange.state.root
        for step in range(self.history.version, root.version):
            self.history.check_step(step, self.sample_ids_by_weights[root.weights_hashes[step + 1]])
            is_down = any(not log.is_up for log in self.logs[1:])
            self.world.counters["version published without a cell"] += is_down

    def _end_run(self, log):
        """If `log` is not the root's, it hears of this only later."""
        exchange, counters = self.logs[0].exchange, self.world.counters
        root = exchange.state.root
        if root.run is None or self.world.is_healed or not self._has_several_runs:
            return
        self._check_new_steps()
        open_count = sum(batch.sample_count for batch in root.batches[root.version])
        self.volunteers.earlier_consumed_count += len(self.history.trained_ids) + open_count
        counters["run ended"] += 1
        counters["run ended before a cell knew of a commit"] += bool(root.unconfirmed_batch_ids)
        counters["run ended during a move"] += bool(root.moves)
        counters["run missed by a cell"] += log.exchange.state.cell.run != root.run
        self._cut_link(0, log)
        exchange.apply(EndRun(exchange.state.cell.run_id, None), self.world.now)
        if self.world.draw_chance(0.5):
            self.world.schedule(self.world.draw_duration(2000), self._end_run, log)

    def _schedule_recovery(self, action, *arguments):
        duration_ms = self.world.draw_duration(MAX_OUTAGE_MS)
        self.world.schedule(duration_ms, action, *arguments)
        self.faults_end_at = max(self.faults_end_at, self.world.now + duration_ms)
        return self.world.now + duration_ms

    def _stop_log(self, log):
        log.is_up = False
        self._schedule_recovery(setattr, log, "is_up", True)

    def _stop_stores(self, log):
        self._stop_log(log.stores)

    def _pause_log(self, log):
        log.paused_until = self._schedule_recovery(lambda: None)

    def _pause_rank(self, _log):
        self._pause_log(self.world.random.choice(self._launch.loops))

    def _cut_link(self, address, log):
        links = {(address, log.index), (log.index, address)}
        self.world.blocked_links |= links
        self._schedule_recovery(self.world.blocked_links.difference_update, links)

    def _replace_learner(self, _log):
        if self.world.draw_chance(0.5):
            self._launch.crash()
        self._launch = Launch(self)

    def _start_reconciler(self, log):
        root, cell = (each.connect(log.index, Role.LEDGER).ledger for each in (self.logs[0], log))
        loop = self.create_loop()
        loop.create_task(run_reconciler(root, cell, log.index, [str(log.index)]))
        return loop

    def _restart_reconciler(self, log):
        """The old leader's reconciler runs on for a while."""
        if log in self._reconcilers:
            self._schedule_recovery(self._reconcilers[log].close)
            self._reconcilers[log] = self._start_reconciler(log)

    def _ban_moved_worker(self, log):
        """The worker has a verified sample in `log`, which the root cannot tell of the ban."""
        state = log.exchange.state.cell
        for worker_id in state.previous_worker_ids:
            samples = state.samples.find_all([*state.workers[worker_id].sample_ids])
            if any(sample.state is SampleState.VERIFIED for sample in samples):
                self._cut_link(0, log)
                self._loop.create_task(self._ban_worker(worker_id))

    async def _move_account(self):
        names = [
            name for key, name in self.volunteers.accounts.items() if not get_worker_cell_index(key)
        ]
        if names and self.world.draw_chance(0.6):
            name, log = self.world.random.choice(names), self.world.random.choice(self.logs[1:])
            self.volunteers.moved_accounts.add(name)
            ledger = self.logs[0].connect(CLIENT, Role.OPERATOR).ledger
            await ledger.submit(MoveAccounts([name], log.index))

    async def _ban_worker(self, worker_id):
        """Name a moved worker by its old ID, as a late verdict does."""
        new_id, worker_id = worker_id, self.volunteers.get_first_worker_id(worker_id)
        self.world.counters["ban of a moved worker"] += new_id != worker_id
        log = self.logs[get_worker_cell_index(worker_id)]
        await log.connect(CLIENT, Role.OPERATOR).ledger.submit(AddBan(worker_id, ""))
        self.volunteers.record_ban(worker_id)


def _draw_settings(world):
    choose = world.random.choice
    values = {
        "group_size": choose([1, 2]),
        "max_lag": choose([0, 1, 2, 4]),
        "max_context_lag": choose([None, 6]),
        "min_batch_samples": 4,
        "max_batch_samples": choose([4, 12]),
        "verification": VerificationSettings(0.2, 0.2, probation_count=choose([0, 2])),
    }
    return RunSettings(**DEFAULT_SETTINGS | values)
