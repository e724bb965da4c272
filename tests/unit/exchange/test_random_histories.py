"""Random commands in any order keep every invariant, and a restored replica stays identical."""

import contextlib
import random

import msgspec
import pytest

from rollex.exchange.machine import Exchange
from rollex.protocol.commands import AddBan, Outcome, RemoveBan, SealBatch, decode_command
from rollex.protocol.errors import RefusedError
from rollex.protocol.operations import DetachSession
from rollex.protocol.queries import GetBatch
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants


class RandomHistory(Harness):
    def __init__(self, seed):
        self.rng = rng = random.Random(seed)
        self.restored = None
        verification = VerificationSettings(
            min_audit_rate=0.1,
            max_audit_rate=rng.choice([0.1, 0.3, 1]),
            probation_count=rng.choice([0, 2]),
            checker_rate=rng.choice([0, 0.5]),
            check_with_idle_slots=rng.random() < 0.3,
        )
        super().__init__(
            str(seed),
            problem_count=5,
            group_size=rng.choice([1, 2, 4]),
            max_lag=rng.choice([0, 1, 4]),
            max_batch_samples=rng.choice([8, 64]),
            verification=verification,
        )
        self.import_account("shared", 1000)
        self.volunteers = [self.join()]
        self.leases, self.checks, self.claim_indexes = [], [], []
        self.seals, self.sealed_ids, self.consumed_task_ids = [], {}, set()

    def apply(self, command):
        if self.restored is not None:
            with contextlib.suppress(RefusedError):
                self.restored.apply(decode_command(msgspec.msgpack.encode(command)), self.time_ms)
        return super().apply(command)

    def pick_recent(self, items):
        """Return one of the last items; usually remove it, sometimes leave it to be repeated."""
        index = self.rng.randrange(max(0, len(items) - 12), len(items))
        return items.pop(index) if self.rng.random() < 0.8 else items[index]

    def act_as_worker(self):
        rng, volunteer = self.rng, self.rng.choice(self.volunteers[-6:])
        roll = rng.random()
        if roll < 0.03:
            name = rng.choice([None, volunteer.name])
            self.volunteers.append(self.join(name, rng.choice(["open", "shared"])))
        elif roll < 0.15:
            volunteer.attach([x.sample_id for v, x in self.leases[-40:] if v is volunteer])
        elif roll < 0.16:
            self.apply_operation(DetachSession(volunteer.worker_id, volunteer.session_id))
        elif roll < 0.4 or not self.leases:
            version = max(0, self.state.version - (rng.random() < 0.2))
            grant = volunteer.request_grant(rng.randrange(5), version)
            self.leases += [(volunteer, lease) for lease in grant.leases]
        else:
            volunteer, lease = self.pick_recent(self.leases)
            if roll < 0.45:
                volunteer.release(lease, rng.random() < 0.5)
            elif roll < 0.5:
                volunteer.commit(lease)
            else:
                volunteer.submit(lease, "forged" * (rng.random() < 0.1))

    def act_as_verifier(self):
        rng, verifier_id = self.rng, self.rng.randrange(2)
        checks = self.take_checks(rng.randrange(6), rng.randrange(3), verifier_id)
        self.checks += [(s, False, verifier_id) for s in checks.rescores]
        self.checks += [(s, True, verifier_id) for s in checks.audits]
        for _ in range(min(len(self.checks), rng.randrange(6))):
            sample, is_audit, verifier_id = self.pick_recent(self.checks)
            [outcome] = rng.choices(list(Outcome), [80, 1, 3, 12])
            self.report([sample], is_audit, outcome, rng.randrange(2), verifier_id)

    def act_as_learner(self):
        rng, roll = self.rng, self.rng.random()
        if roll < 0.4 or not self.claim_indexes:
            self.claim_indexes.append(self.claim(8, rng.randrange(3), rng.random() < 0.3)[0])
        elif roll < 0.85:
            if roll < 0.6 or not self.seals:
                self.plan_batch()
            self.seal_and_check(self.seals.pop() if roll < 0.75 else self.pick_recent(self.seals))
        elif roll < 0.98:
            self.publish(rng.choice([1, 1, 1, 6]), has_checkpoint=rng.random() < 0.5)
        else:
            self.epoch = self.open_session().epoch

    def plan_batch(self):
        """Queue the seals of one batch. They run in any order, repeatedly, late or never."""
        rng, state = self.rng, self.state
        part_count = min(len(self.claim_indexes), rng.randint(1, 3))
        keys = [self.pick_recent(self.claim_indexes) for _ in range(part_count)]
        claimed_ids = [x for key in keys for x in state.claims.get(key, [])]
        flagged_ids = [[x for x in claimed_ids if rng.random() < 0.1] for _ in range(2)]
        position = self.epoch, state.version, len(state.batches[state.version])
        self.seals += [SealBatch(*position, key, *flagged_ids, keys) for key in keys]

    def seal_and_check(self, command):
        state, part = self.state, self.apply(command)
        batch = self.exchange.query(GetBatch(part.step, part.index))
        assert batch.samples[part.offset :][: len(part.samples)] == part.samples
        key, sample_ids = (
            (part.step, part.index, command.claim_index),
            [s.sample_id for s in part.samples],
        )
        if key in self.sealed_ids:
            assert sample_ids == self.sealed_ids[key]
            return
        self.sealed_ids[key] = sample_ids
        for sample in part.samples:
            assert sample.task_id not in self.consumed_task_ids
            assert 0 <= state.version - sample.version <= self.settings.max_lag
            assert state.workers[sample.worker_id].ban_index is None
            assert sample.reward is not None
            assert sample.sample_id not in state.audits
            self.consumed_task_ids.add(sample.task_id)

    def act_as_operator(self):
        worker_id = self.rng.choice(self.volunteers).worker_id
        self.apply(self.rng.choice([AddBan(worker_id, "", audit_limit=1), RemoveBan(worker_id)]))

    def act_as_clock(self):
        self.advance_time(self.rng.choices([0.1, 2, 6, 200], [60, 30, 8, 1])[0])

    def restore_snapshot(self):
        snapshot = self.exchange.encode_snapshot()
        assert self.restored is None or self.restored.encode_snapshot() == snapshot
        self.restored = Exchange.decode_snapshot(snapshot)


def run_history(seed, action_count):
    history = RandomHistory(seed)
    weights = {
        history.act_as_worker: 55,
        history.act_as_verifier: 20,
        history.act_as_learner: 14,
        history.act_as_clock: 10,
        history.act_as_operator: 0.3,
        history.restore_snapshot: 1,
    }
    for action in history.rng.choices(list(weights), list(weights.values()), k=action_count):
        with contextlib.suppress(RefusedError):
            action()
        check_invariants(history.state)
    history.restore_snapshot()
    return len(history.consumed_task_ids)


@pytest.mark.parametrize("first_seed", range(0, 40, 10))
def test_random_histories_keep_the_invariants(first_seed):
    consumed_count = sum(run_history(seed, 1500) for seed in range(first_seed, first_seed + 10))
    assert consumed_count > 100
