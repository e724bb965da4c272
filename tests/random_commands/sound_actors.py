"""Honest workers in one cell, sound verifiers, and a learner that waits for whole steps."""

import collections
import contextlib
import re
from typing import NamedTuple

from msgspec.structs import replace

from rollex.protocol import commands as c
from rollex.protocol import operations as o
from rollex.protocol import queries as q
from rollex.protocol.batches import BatchId, CommittedBatch
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Commit, Demand, Refusal
from rollex.protocol.records import DiskReservation
from tests.support.demands import create_update, extract_grant
from tests.support.exchange import create_bundle, hash_text

ROUND_MS = 500
# Longer than a silent session's lease, an overdue default step and a blocked audit together.
MAX_STEP_MS = 200_000
_MAX_LIMIT_RAISE_COUNT = 4
_WORKER_COUNT = 4
_MAX_PLACEMENT_COUNT = 64


class Profile(NamedTuple):
    slot_count: int
    sample_ms: int
    # At most the lowest `max_tokens` of a history.
    token_count: int
    payload_size: int


def draw_honest_profile(rng):
    return Profile(rng.choice([4, 16]), rng.choice([500, 1000, 4000]), 40, rng.choice([400, 2400]))


class Worker:
    """Reveals each lease after its profile's `sample_ms`, as a gateway would pass it on."""

    def __init__(self, history, name, reputation, profile):
        self.slot_count, self.sample_ms, self.token_count, self.payload_size = profile
        self.history, self.name, self.cell_index, self.lease_count = history, name, 0, 0
        self.session_id = 10**9 + next(history.identifiers)
        self.worker_id, self.last_sample_id, self.leases, self.wait_reason = None, 0, [], None
        account = c.ImportedAccount(name, 1, reputation, hash_text(name))
        submit_command(history, 0, c.ImportAccounts([account]))
        with contextlib.suppress(RefusedError):
            self.attach_session()

    @property
    def cell(self):
        return self.history.logs[self.cell_index].cell

    def submit_operation(self, operation):
        [result] = submit_command(self.history, self.cell_index, c.Intake([operation]))
        if isinstance(operation, o.UpdateSessions):
            result = extract_grant(operation, result)
        if isinstance(result, Refusal):
            if result.reason is Reason.UNKNOWN_SESSION:
                self.worker_id = None
            elif result.reason is Reason.OTHER_CELL:
                self.cell_index = int(result.gateway_urls[0])
            self.wait_reason = result.reason
            raise RefusedError(result.reason, result.detail)
        return result

    def attach_session(self):
        key, held_ids = hash_text(self.name), [lease.sample_id for _, lease in self.leases]
        hello = o.AttachSession(key, self.session_id, key, self.name, self.slot_count, held_ids)
        self.worker_id = self.submit_operation(hello).worker_id

    def run_round(self):
        now_ms = self.history.time_ms
        if self.worker_id is None:
            self.attach_session()
        while self.leases and self.leases[0][0] + self.sample_ms <= now_ms:
            self.reveal_sample(self.leases.pop(0)[1])
        for is_drawn in (False, True):
            count = self.slot_count - len(self.leases)
            demand = Demand(self.cell.version, count, self.last_sample_id)
            update = create_update(self.worker_id, self.session_id, demand, is_drawn=is_drawn)
            grant = self.submit_operation(update)
            self.wait_reason = grant.wait_reason or self.wait_reason
            self.lease_count += len(grant.leases)
            self.leases += [(now_ms, lease) for lease in grant.leases]
            self.last_sample_id = max([self.last_sample_id, *(x.sample_id for x in grant.leases)])

    def reveal_sample(self, lease):
        terms = lease.sample_id, lease.task_id, lease.seed, lease.version
        commit = Commit(*terms, hash_text(f"weights {lease.version}"), bytes(32), bytes(64))
        digest = hash_text(f"sound payload {lease.task_id} {lease.version} {self.token_count}")
        fields = bytes(16), digest, self.payload_size, self.token_count
        reveal = o.RevealSample(self.worker_id, commit, *fields, claimed_score=1.0)
        self.submit_operation(
            create_bundle([reveal], self.history.create_receipts(self.cell_index))
        )


def submit_command(history, cell_index, command):
    """Unlike `History.submit_command`, it delivers no duplicate later."""
    return history.logs[cell_index].submit_command(command, history.time_ms)


class SoundActors:
    """Continues `history` under `settings`. Nothing that the history has left is repaired."""

    def __init__(self, history, settings):
        self.history, self.settings = history, settings
        self.profile = draw_honest_profile(history.rng)
        self.raise_count, self.sealed_count, self.wait_ms = 0, 0, 0
        self.first_verifier_id = 10**6 + next(history.identifiers)
        self.retry_with_larger_limit(self.open_session)
        self.reconcile_cells()
        self.workers = self.enroll_workers()

    def enroll_workers(self, avoided_cell_index=None):
        """Return workers of one cell. The ledger places each account; the others stay silent."""
        workers_by_cell, workers, count = collections.defaultdict(list), [], 0
        while len(workers) < _WORKER_COUNT:
            count += 1
            name = f"sound {next(self.history.identifiers)}"
            worker = Worker(self.history, name, 999 * (count % 3 > 0), self.profile)
            # A cell that the learner has failed to read gets no account for a while.
            if worker.cell_index != avoided_cell_index or count > _MAX_PLACEMENT_COUNT:
                workers = workers_by_cell[worker.cell_index]
                workers.append(worker)
        return workers

    @property
    def cell_indexes(self):
        return range(len(self.history.logs))

    def submit_command(self, cell_index, command):
        return submit_command(self.history, cell_index, command)

    def open_session(self):
        token, cell_count = next(self.history.identifiers), len(self.history.logs)
        command = c.OpenSession(token, self.settings, 1, 0, cell_count)
        self.epoch = self.submit_command(0, command).epoch

    def retry_with_larger_limit(self, call):
        """An operator follows the refusal that names the `disk_limit_mb` that a run needs."""
        while True:
            try:
                return call()
            except RefusedError as error:
                if not (match := re.search(r"needs at least (\d+) MB", error.detail)):
                    raise
            self.raise_count += 1
            assert self.raise_count <= _MAX_LIMIT_RAISE_COUNT
            retention = replace(self.settings.retention, disk_limit_mb=int(match[1]))
            self.settings = replace(self.settings, retention=retention)
            self.open_session()

    def reconcile_cells(self):
        for index in self.cell_indexes[1:]:
            update = self.history.logs[0].run_query(q.GetCellUpdate(index))
            report = self.submit_command(index, c.FollowRoot(update))
            self.submit_command(0, c.ReportCell(report, [str(index)]))

    def create_verdict(self, sample, is_audit):
        return c.Verdict(sample.sample_id, is_audit, c.Outcome.PASS, 1.0, "scored")

    def run_verifiers(self, cell_index):
        hosts = self.history.hosts
        for index, host in enumerate(hosts):
            verifier = host, self.first_verifier_id + index
            counts = next(self.history.identifiers), 8, 100, 100
            # A retired host is refused, and so is one whose earlier process has not timed out.
            with contextlib.suppress(RefusedError):
                poll = c.TakeChecks(*verifier, *counts, peers=hosts, is_standby=index == 2)
                checks = self.submit_command(cell_index, poll)
                verdicts = [self.create_verdict(each, False) for each in checks.rescores]
                verdicts += [self.create_verdict(each, True) for each in checks.audits]
                if verdicts:
                    self.submit_command(cell_index, c.ReportVerdicts(*verifier, verdicts))

    def claim_samples(self, cell_index, min_count, max_count, scope):
        index = next(self.history.identifiers)
        command = c.ClaimSamples(self.epoch, 0, index, min_count, max_count, scope)
        return [each.sample_id for each in self.submit_command(cell_index, command).records]

    def seal_samples(self):
        """Like `stream_batches`, it claims nothing until the ready groups fill the step."""
        settings, query = self.settings, q.CountReadySamples(self.epoch, 0, False)
        missing_count = settings.min_batch_samples - self.sealed_count
        if sum(log.run_query(query).ready_count for log in self.history.logs) < missing_count:
            self.wait_ms += ROUND_MS
            return
        for index in self.cell_indexes:
            missing_count = max(0, settings.min_batch_samples - self.sealed_count)
            free_count = settings.max_batch_samples - self.sealed_count
            scope = c.ClaimScope.EXPIRING_OR_COMPLETE
            if sample_ids := free_count and self.claim_samples(
                index, missing_count, free_count, scope
            ):
                batch_id = BatchId(
                    self.epoch, self.history.root.version, 0, next(self.history.identifiers)
                )
                part = self.submit_command(
                    index, c.PrepareBatch(c.SealRequest(batch_id, sample_ids))
                )
                batch = CommittedBatch(batch_id, (index,), len(part.sample_ids))
                fields = {index: part.forwarded_ban_count}, {index: part.key_prefixes}
                self.submit_command(0, c.CommitBatch(batch, *fields, part.set_rewards))
                self.sealed_count += len(part.sample_ids)

    def publish_version(self):
        history, root = self.history, self.history.root
        has_checkpoint = root.version % 4 == 0 or history.logs[0].run_query(q.IsCheckpointDue())
        sizes = DiskReservation(1000 if has_checkpoint else None, 1000, 1000)
        self.submit_command(0, c.ReserveSpace(sizes, self.epoch))
        publication = history.create_publication(root.version + 1, has_checkpoint)
        seal_count = len(root.batches[root.version])
        self.submit_command(0, c.PublishVersion(self.epoch, seal_count, publication, self.wait_ms))

    def run_round(self):
        self.history.time_ms += ROUND_MS
        for index in self.cell_indexes:
            self.submit_command(index, c.Tick())
        self.reconcile_cells()
        # A gateway serves waiting demands in turn, so no worker always asks first.
        self.workers.append(self.workers.pop(0))
        for worker in self.workers:
            with contextlib.suppress(RefusedError):
                worker.run_round()
        for index in self.cell_indexes:
            self.run_verifiers(index)

    def train_step(self, training_ms):
        """Return the step's duration."""
        root, started_at_ms = self.history.root, self.history.time_ms
        self.sealed_count = sum(batch.sample_count for batch in root.batches[root.version])
        self.wait_ms = 0
        while self.sealed_count < self.settings.min_batch_samples:
            assert self.history.time_ms - started_at_ms < MAX_STEP_MS, self.describe_stall()
            self.run_round()
            self.seal_samples()
        for _ in range(training_ms // ROUND_MS):
            self.run_round()
        self.retry_with_larger_limit(self.publish_version)
        self.reconcile_cells()
        return self.history.time_ms - started_at_ms

    def describe_stall(self):
        cell = self.history.logs[self.workers[0].cell_index].cell
        scheduling, verification = cell.scheduling, cell.verification
        return (
            f"step {cell.version} has {self.sealed_count} of {self.settings.min_batch_samples} "
            f"samples; workers wait for {[str(each.wait_reason) for each in self.workers]}; "
            f"state_counts {cell.state_counts[:5]}, {scheduling.unfinished_task_count} tasks, "
            f"task_limit {scheduling.task_limit}, step_duration_ms {scheduling.step_duration_ms}, "
            f"{len(verification.rescores)} rescores, {len(verification.audits)} audits"
        )
