"""An open step can always be filled: sound actors finish six steps after any history."""

import itertools
import random

from msgspec.structs import replace

from rollex.protocol import commands as c
from rollex.protocol.blobs import Upload
from rollex.protocol.task_changes import TaskChange
from tests.random_commands.history import History
from tests.random_commands.replicas import ReplicaPair
from tests.random_commands.sound_actors import SoundActors, submit_command
from tests.support.exchange import hash_text

STEP_COUNT = 6
# `max_lag`, `disk_limit_mb` and the number of cells. Consecutive seeds take each in turn.
CONFIGURATIONS = list(itertools.product([0, 1, 4], [None, 0.3], [1, 2]))


class ConfiguredHistory(History):
    """Has the seed's number of cells, and mostly its `max_lag` and `disk_limit_mb`."""

    def __init__(self, seed, action_count):
        self.max_lag, self.disk_limit_mb, cell_count = CONFIGURATIONS[seed % len(CONFIGURATIONS)]
        self.step_size = random.Random(f"step {seed}").choice([None, 32, 64])
        super().__init__(seed, action_count, cell_count)
        while len(self.logs) < cell_count:
            self.logs.append(ReplicaPair())
            self.register_stores(len(self.logs) - 1)

    def configure_settings(self, settings):
        retention = replace(settings.retention, disk_limit_mb=self.disk_limit_mb)
        if self.step_size is not None:
            max_count = max(self.step_size, settings.max_batch_samples)
            settings = replace(
                settings, min_batch_samples=self.step_size, max_batch_samples=max_count
            )
        return replace(settings, max_lag=self.max_lag, max_context_lag=None, retention=retention)

    def create_final_settings(self):
        """With a long hold, a few held-out groups in a row would take as long as a stall."""
        settings = self.configure_settings(self.root.settings)
        hold_s = min(2, settings.verification.audit_hold_s)
        verification = replace(settings.verification, audit_hold_s=hold_s)
        return replace(settings, verification=verification, allow_inexact_replay=True)

    def draw_settings(self, group_size):
        settings = super().draw_settings(group_size)
        return self.configure_settings(settings) if self.draw_bool(0.8) else settings


def check_liveness(seed, action_count):
    history = ConfiguredHistory(seed, action_count)
    history.run_actions()
    if history.root.run is None:
        history.create_run()
    actors = SoundActors(history, history.create_final_settings())
    training_ms = history.rng.choice([0, 3000])
    _undo_operator_stops(history)
    first, second = actors.workers, actors.enroll_workers(actors.workers[0].cell_index)
    # The first fleet at last vanishes with its leases, and the limits that followed both remain.
    for workers in (first, first + second, second):
        actors.workers = workers
        if workers is second and history.disk_limit_mb and history.draw_bool(0.5):
            _fill_disk(history, actors.settings.retention.disk_limit_mb)
        for _ in range(STEP_COUNT):
            actors.train_step(training_ms)
    history.reload_followers()


def _fill_disk(history, size_mb):
    """As an upload does that is never finished."""
    upload = Upload([(hash_text("unfinished"), int(size_mb * 1e6))], history.create_receipts(0))
    submit_command(history, 0, c.StageUploads(next(history.identifiers), [upload]))


def _undo_operator_stops(history):
    """A run may wait if its operator has retired every host, or weighted only held-out sets."""
    for index, log in enumerate(history.logs):
        if log.cell.verification.retired_hosts.keys() >= {*history.hosts}:
            submit_command(history, index, c.ClearVoter(history.hosts[0]))
    sets = history.root.run.problem_sets
    if any(each.is_held_out for each in sets):
        weights = {each.name: 0.1 if each.is_held_out else 1.0 for each in sets}
        # A history schedules changes up to four versions ahead.
        for version in range(history.root.version, history.root.version + 5):
            submit_command(history, 0, c.ChangeTask(TaskChange(version, set_weights=weights)))
