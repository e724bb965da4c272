"""One key uses only its own share: a run goes alike with a key whose samples are never accepted."""

import random

from rollex.protocol import commands as c
from tests.random_commands.liveness import ConfiguredHistory
from tests.random_commands.sound_actors import Profile, SoundActors, Worker
from tests.support.exchange import hash_text

WARM_STEP_COUNT, STEP_COUNT = 4, 20
# A key that declares 64 slots is throttled after about 75 losses, and may hold 64 further leases.
MAX_UNTHROTTLED_LEASE_COUNT = 160
# Between the two runs. Each lease that the key holds delays a step of one group by a reclamation.
MAX_RATIOS = {
    "duration_ms": 4,
    "step_duration_ms": 4,
    "task_limit": 4,
    "mean_sample_ms": 2,
    "mean_lease_ms": 2,
    "mean_tokens_per_ms": 2,
    "mean_payload_size": 2,
}


class ReconnectingWorker(Worker):
    """In each round, one `hello` omits its leases and the next lists them again."""

    def run_round(self):
        leases, self.leases = self.leases, []
        try:
            self.attach_session()
        finally:
            self.leases = leases
        self.attach_session()
        super().run_round()


class AttackedActors(SoundActors):
    """Every check of the key of `add_hostile_key` has the same outcome, which is not a pass."""

    hostile, has_throttled_worker = None, False

    def run_round(self):
        super().run_round()
        self.has_throttled_worker |= any(
            each.cell.workers[each.worker_id].throttle_level
            for each in self.workers
            if each is not self.hostile and each.worker_id is not None
        )

    def add_hostile_key(self, rng):
        self.outcome = rng.choice([c.Outcome.ERROR, c.Outcome.DOUBTFUL, c.Outcome.FAIL])
        profile = Profile(
            rng.choice([4, 64, 1024]),
            rng.choice([0, 1000, 20_000]),
            rng.choice([1, 300]),
            rng.choice([8, 2400]),
        )
        reputation, worker_type = rng.choice([0, 999]), rng.choice([Worker, ReconnectingWorker])
        while self.hostile is None or self.hostile.cell_index != self.workers[0].cell_index:
            name = f"hostile {next(self.history.identifiers)}"
            self.hostile = worker_type(self.history, name, reputation, profile)
        self.workers.append(self.hostile)

    def create_verdict(self, sample, is_audit):
        if self.hostile is None or sample.worker_id != self.hostile.worker_id:
            return super().create_verdict(sample, is_audit)
        evidence = sample if self.outcome is c.Outcome.FAIL else None
        return c.Verdict(sample.sample_id, is_audit, self.outcome, 0.0, "scored", evidence)


def run_steps(seed, is_attacked):
    """Return the actors, and the estimates of their cell after the last step."""
    history = ConfiguredHistory(seed, 0)
    actors = AttackedActors(history, history.create_final_settings())
    honest, training_ms = [*actors.workers], actors.profile.sample_ms
    for _ in range(WARM_STEP_COUNT):
        actors.train_step(training_ms)
    if is_attacked:
        actors.add_hostile_key(random.Random(f"hostile {seed}"))
    duration_ms = sum(actors.train_step(training_ms) for _ in range(STEP_COUNT))
    cell = honest[0].cell
    return actors, {
        "duration_ms": duration_ms,
        "step_duration_ms": cell.scheduling.step_duration_ms,
        "task_limit": cell.scheduling.task_limit,
        "mean_sample_ms": cell.scheduling.mean_sample_ms,
        "mean_lease_ms": cell.scheduling.mean_lease_ms,
        "mean_tokens_per_ms": cell.scheduling.mean_tokens_per_ms,
        "mean_payload_size": cell.retention.mean_payload_size,
    }


def check_hostile_key(seed):
    (control, expected), (attacked, actual) = run_steps(seed, False), run_steps(seed, True)
    assert attacked.raise_count == control.raise_count, "the key had the learner refused"
    assert not control.has_throttled_worker, "an honest worker is throttled without the key"
    assert not attacked.has_throttled_worker, "the key throttled others"
    for name, max_ratio in MAX_RATIOS.items():
        ratio = actual[name] / expected[name]
        assert 1 / max_ratio <= ratio <= max_ratio, f"{name} changed by the factor {ratio:.2f}"
    hostile, was_stopped = attacked.hostile, False
    record = hostile.cell.workers[hostile.cell.worker_ids_by_key[hash_text(hostile.name)]]
    for _ in range(STEP_COUNT):
        attacked.train_step(attacked.profile.sample_ms)
        is_stopped = record.throttle_level or record.ban_index is not None
        assert is_stopped or not was_stopped, "the key has ended its throttle"
        was_stopped = is_stopped
    assert was_stopped or hostile.lease_count <= MAX_UNTHROTTLED_LEASE_COUNT
    attacked.history.reload_followers()
