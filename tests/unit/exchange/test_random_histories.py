"""Random commands in any order keep every invariant, and a restored replica stays identical."""

import contextlib
import random

import msgspec
import pytest

from rollex.exchange.machine import Exchange
from rollex.protocol.batches import BatchContents
from rollex.protocol.commands import (
    AddBan,
    ChangeTask,
    Outcome,
    PrepareBatch,
    RemoveBan,
    SealBatch,
    SetProblemWeights,
    decode_command,
)
from rollex.protocol.errors import RefusedError
from rollex.protocol.operations import DetachSession
from rollex.protocol.queries import GetBatch
from rollex.protocol.run import ProblemSet
from rollex.protocol.settings import VerificationSettings
from rollex.protocol.task_changes import TaskChange
from tests.support.exchange import Harness, check_invariants, create_set_addition


def check_lag(sample, step, settings):
    lags = [step - s.version for s in sample.segments for _ in range(s.token_count)]
    lags = lags or [step - sample.version] * sample.token_count
    assert lags[0] <= settings.context_lag_limit
    assert 0 <= lags[-1] <= settings.max_lag
    assert sample.context_token_count == sum(lag > settings.max_lag for lag in lags)


class RandomHistory(Harness):
    problem_sets = ()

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
            problem_sets=self.problem_sets,
            group_size=rng.choice([1, 2, 4]),
            max_lag=rng.choice([0, 1, 4]),
            max_context_lag=6 if seed % 3 == 0 else None,
            max_batch_samples=rng.choice([8, 64]),
            verification=verification,
        )
        self.import_account("shared", 1000)
        self.volunteers = [self.add_volunteer()]
        self.leases, self.checks, self.claims = [], [], []
        self.seals, self.contents, self.batch_ids_by_task = [], {}, {}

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
            self.volunteers.append(self.add_volunteer(name, rng.choice(["open", "shared"])))
        elif roll < 0.15:
            volunteer.attach([x.sample_id for v, x in self.leases[-40:] if v is volunteer])
        elif roll < 0.16:
            self.apply_operation(DetachSession(volunteer.worker_id, volunteer.session_id))
        elif roll < 0.4 or not self.leases:
            version = max(0, self.state.version - (rng.random() < 0.2))
            grant = volunteer.request_grant(rng.randrange(5), version, rng.choice([1, 100, 100]))
            self.leases += [(volunteer, lease) for lease in grant.leases]
        else:
            volunteer, lease = self.pick_recent(self.leases)
            if roll < 0.45:
                volunteer.release(lease, rng.random() < 0.5)
            elif roll < 0.5:
                volunteer.commit(lease)
            elif roll > 0.8:
                versions = rng.choices(range(lease.version, self.state.version + 1), k=3)
                versions = sorted([lease.version, *versions])
                volunteer.submit_segments(lease, dict.fromkeys(versions, 10))
            else:
                volunteer.reserve_tokens(lease, {lease.version: 100})
                volunteer.submit(lease, "forged" * (rng.random() < 0.1))

    def act_as_verifier(self):
        rng, verifier_id = self.rng, self.rng.randrange(2)
        checks = self.take_checks(rng.randrange(6), rng.randrange(3), verifier_id)
        self.checks += [(s, False, verifier_id) for s in checks.rescores]
        self.checks += [(s, True, verifier_id) for s in checks.audits]
        for _ in range(min(len(self.checks), rng.randrange(6))):
            sample, is_audit, verifier_id = self.pick_recent(self.checks)
            [outcome] = rng.choices(list(Outcome), [80, 2, 3, 12])
            self.report_verdicts([sample], is_audit, outcome, rng.randrange(2), verifier_id)

    def act_as_learner(self):
        rng, roll = self.rng, self.rng.random()
        if roll < 0.4 or not self.claims:
            self.claims.append(self.claim_samples(8, rng.randrange(3), rng.random() < 0.3)[0])
        elif roll < 0.85:
            if roll < 0.6 or not self.seals:
                self.plan_batch()
            request = self.seals.pop() if roll < 0.75 else self.pick_recent(self.seals)
            if rng.random() < 0.3:
                self.check_contents(request.batch_id, self.apply(PrepareBatch(request)))
                self.seals.append(request)
            else:
                self.seal_and_check(request)
        elif roll < 0.98:
            self.publish(rng.choice([1, 1, 1, 6]), has_checkpoint=rng.random() < 0.5)
        else:
            self.epoch = self.open_session().epoch

    def plan_batch(self):
        """Queue a seal. Seals run in any order, in two halves, repeatedly, late or never."""
        claim_count = min(len(self.claims), self.rng.randint(1, 3))
        claimed_ids = [key for _ in range(claim_count) for key in self.pick_recent(self.claims)]
        withheld_ids, unreadable_ids = (
            [x for x in claimed_ids if self.rng.random() < 0.1] for _ in range(2)
        )
        self.seals.append(
            self.create_seal_request(
                claimed_ids,
                withheld_sample_ids=withheld_ids,
                unreadable_sample_ids=unreadable_ids,
                allow_partial=self.rng.random() < 0.5,
            )
        )

    def check_contents(self, batch_id, contents):
        state = self.state
        if batch_id not in self.contents:
            for sample in state.samples.find_all(contents.sample_ids):
                assert state.workers[sample.worker_id].ban_index is None
                assert sample.reward is not None
                assert sample.sample_id not in state.verification.audits
        # Only the reply to a first `PrepareBatch` has the cell's ban count.
        contents = BatchContents(
            *(getattr(contents, key) for key in BatchContents.__struct_fields__)
        )
        assert self.contents.setdefault(batch_id, contents) == contents

    def seal_and_check(self, request):
        contents = self.apply(SealBatch(request)).contents
        self.check_contents(request.batch_id, contents)
        records = self.exchange.query(GetBatch(request.batch_id)).records
        assert [record.sample_id for record in records] == contents.sample_ids
        for record in records:
            assert (
                self.batch_ids_by_task.setdefault(record.task_id, request.batch_id)
                == request.batch_id
            )
            check_lag(record, request.batch_id.step, self.settings)

    def act_as_operator(self):
        worker_id = self.rng.choice(self.volunteers).worker_id
        self.apply(self.rng.choice([AddBan(worker_id, "", audit_limit=1), RemoveBan(worker_id)]))

    def act_as_clock(self):
        self.advance_time(self.rng.choices([0.1, 2, 6, 200], [60, 30, 8, 1])[0])

    def restore_snapshot(self):
        snapshot = self.exchange.encode_snapshot()
        assert self.restored is None or self.restored.encode_snapshot() == snapshot
        self.restored = Exchange.decode_snapshot(snapshot)


class ChangingTaskHistory(RandomHistory):
    problem_sets = (ProblemSet("test", 2, 1.0, is_held_out=True), ProblemSet("train", 3, 1.0))

    def act_as_clock(self):
        super().act_as_clock()
        draw = self.rng.randint
        self.apply(SetProblemWeights(self.epoch, {draw(0, 4): draw(0, 2) / 2}))
        self.apply(
            create_set_addition(f"set-{self.state.version % 8}", self.state.run.problem_count, 2)
        )
        version = self.state.version + draw(0, 2)
        self.apply(ChangeTask(TaskChange(version, draw(100, 200), group_size=draw(1, 4))))

    def check_contents(self, batch_id, contents):
        super().check_contents(batch_id, contents)
        assert all(s.problem_index >= 2 for s in self.state.samples.find_all(contents.sample_ids))
        settings = {(s.task_id // self.settings.group_size, s.sampling) for s in self.state.samples}
        assert len(settings) == len(dict(settings))


def run_history(seed, action_count, history_type=RandomHistory):
    history = history_type(seed)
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
    return len(history.batch_ids_by_task)


@pytest.mark.parametrize("first_seed", range(0, 40, 10))
def test_random_histories_keep_the_invariants(first_seed):
    consumed_count = sum(run_history(seed, 1500) for seed in range(first_seed, first_seed + 10))
    assert consumed_count > 100


def test_random_task_changes_divide_no_group_and_train_on_no_held_out_problem():
    assert sum(run_history(seed, 1500, ChangingTaskHistory) for seed in range(20)) > 100
