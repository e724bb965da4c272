"""Judges the committed commands and their results against the five promises.

It sees only what clients send and receive, and shares no logic with the state machine.
"""

from collections.abc import Callable, Iterable
from functools import reduce
from typing import Any

from rollex.protocol import commands
from rollex.protocol.batches import BatchId, SampleRecord
from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import Command, Outcome
from rollex.protocol.messages import Grant, Refusal
from rollex.protocol.operations import AttachSession, RevealBundle, RevealSample, SessionUpdates
from rollex.protocol.queries import VoterStatus
from rollex.protocol.records import Ban, BanCause
from rollex.protocol.samples import Lease
from tests.simulation.ground_truth import compute_claim, compute_score, should_fail
from tests.simulation.world import FAULTY_HOST, World, require

INITIAL_WEIGHTS_HASH = compute_digest(b"weights")


def train_weights(weights_hash: bytes, digests: Iterable[bytes]) -> bytes:
    """The simulated gradient step. Its result depends on every payload and on their order."""
    return compute_digest(weights_hash + b"".join(digests))


def finish_step(weights_hash: bytes) -> bytes:
    return compute_digest(weights_hash)


class PromiseChecker:
    def __init__(self, world: World, count_copies: Callable[[bytes], int]) -> None:
        self.version = -1
        self.consumed_count = 0
        self.acknowledged_digests: dict[int, bytes] = {}
        # Workers that have samples in the latest claim, and so can race its seal with a ban.
        self.claimed_worker_ids: list[int] = []
        self._counters = world.counters
        self._count_copies = count_copies
        self._blob_digests: dict[int, bytes] = {}
        self._max_lag = 0
        self._hosts = world.hosts
        # By sample ID and `is_audit`: the verdicts and their hosts; the checks that hold a worker.
        self._verdicts: dict[tuple[int, bool], list[tuple[str, Outcome]]] = {}
        self._holding_checks: set[tuple[int, bool]] = set()
        self._ban_count = 0
        self._leases: dict[int, Lease] = {}
        self._commitments: dict[int, bytes] = {}
        self._owners: dict[int, int] = {}
        self._rescored_ids: set[int] = set()
        self._audited_ids: set[int] = set()
        self._passed_audit_ids: set[int] = set()
        self._banned_worker_ids: set[int] = set()
        self._excluded_ids: set[int] = set()
        self._convicted_worker_ids: set[int] = set()
        self._pardoned_ids: set[int] = set()
        # The latest that succeeded, by public key.
        self._attachments: dict[bytes, AttachSession] = {}
        self._consumed_task_ids: set[int] = set()
        self._epoch = 0
        self._checkpoint_version = 0
        # Sample IDs by batch, once it is prepared and once it is committed.
        self._prepared_batches: dict[BatchId, list[int]] = {}
        self._batches: dict[BatchId, list[int]] = {}
        self._published_hashes = [INITIAL_WEIGHTS_HASH]

    def check_command(self, command: Command[Any], result: Any) -> None:
        match command:
            case commands.AddCheckpoint():
                require(command.epoch == self._epoch, "P3e: a fenced learner added a checkpoint")
                if command.checkpoint.version > self._checkpoint_version:
                    self._checkpoint_version = command.checkpoint.version
                    self._counters["checkpoint of a replayed version"] += 1
            case commands.Tick():
                pass
            case commands.Intake():
                for operation, operation_result in zip(command.operations, result, strict=True):
                    self._check_operation(operation, operation_result)
            case commands.TakeChecks():
                self._audited_ids.update(sample.sample_id for sample in result.audits)
            case commands.ReportVerdicts():
                for verdict in command.verdicts:
                    self._record_verdict(command.host, verdict)
            case commands.AddBan():
                self._record_ban(command.worker_id)
            case commands.RemoveBan():
                require(result.time_ms == command.ban_time_ms, "P4b: another ban was lifted")
                self._record_lift(command.worker_id)
            case commands.CreateRun() if self.version < 0:
                self.version, self._max_lag = 0, command.settings.max_lag
            case commands.OpenSession():
                self._check_resumption(result, 0)
            case commands.JoinSession():
                self._check_resumption(result, command.rank)
            case commands.ClaimSamples():
                self._check_claim(result.records)
            case commands.PrepareBatch():
                self._check_preparation(command.request.batch_id, result.sample_ids)
            case commands.CommitBatch():
                self._check_commit(command.batch.batch_id, result)
            case commands.SealBatch():
                self._check_preparation(command.request.batch_id, result.contents.sample_ids)
                self._check_commit(command.request.batch_id, result.index)
            case commands.PublishVersion():
                self._check_publication(command)

    def check_bans(self, bans: list[Ban]) -> None:
        banned_ids = {ban.worker_id for ban in bans if not ban.is_lifted}
        require(banned_ids == self._banned_worker_ids, "P4b: a ban or a lift was undone")

    def check_decisions(self, bans: list[Ban], voters: list[VoterStatus]) -> None:
        """Call after each report."""
        for voter in voters:
            require(voter.host == FAULTY_HOST or not voter.outvoted_count, "a sound host lost")
            self._counters["host excluded"] += voter.is_excluded
        new_bans, self._ban_count = bans[self._ban_count :], len(bans)
        for ban in (ban for ban in new_bans if ban.evidence and len(self._hosts) > 1):
            key, is_audit = ban.evidence.sample.sample_id, ban.cause is BanCause.GENERATION_MISMATCH
            digest = self.acknowledged_digests[key]
            is_guilty = should_fail(self._leases[key], digest, is_audit=is_audit)
            require(is_guilty and ban.worker_id == self._owners[key], "P4d: an honest ban")
            verdicts = self._verdicts[key, is_audit]
            hosts = {host for host, outcome in verdicts if outcome is Outcome.FAIL}
            require(len(hosts) > 1, "one of several hosts has banned a worker")
            require(key not in self._pardoned_ids, "P4b: a verdict has undone a lift")
            self._counters["ban by two hosts"] += 1
            self._record_conviction(ban.worker_id)

    def _check_operation(self, operation: Any, result: Any) -> None:
        if isinstance(result, Refusal):
            self._counters[f"refused: {result.reason}"] += 1
        elif isinstance(result, SessionUpdates):
            for grant in result.grants:
                self._check_operation(None, grant)
        elif isinstance(result, Grant):
            self._leases.update((lease.sample_id, lease) for lease in result.leases)
        elif isinstance(operation, AttachSession):
            self._check_attachment(operation)
        elif isinstance(operation, RevealBundle):
            for index, reveal in enumerate(operation.reveals):
                if (refusal := result.refusals.get(index)) is not None:
                    self._counters[f"refused: {refusal.reason}"] += 1
                elif (commitment := self._commitments.get(reveal.commit.sample_id)) is not None:
                    is_repeat = commitment == reveal.commit.commitment
                    require(is_repeat, "P2a: two commitments of a sample are acknowledged")
                    self._counters["reveal repeated"] += 1
                else:
                    self._check_acknowledgement(reveal, operation.bundle_digest)

    def _check_attachment(self, attachment: AttachSession) -> None:
        latest = self._attachments.get(attachment.public_key, attachment)
        is_older = attachment.connection_index < latest.connection_index
        require(
            not (is_older and attachment.session_id == latest.session_id),
            "once: an old connection took over its session",
        )
        self._attachments[attachment.public_key] = attachment

    def _check_acknowledgement(self, reveal: RevealSample, bundle_digest: bytes) -> None:
        sample_id = reveal.commit.sample_id
        digest = self._blob_digests[sample_id] = bundle_digest or reveal.payload_digest
        self._counters["sample acknowledged in a bundle"] += bool(bundle_digest)
        require(self._count_copies(digest) >= 2, "P1: acknowledged with one copy")
        self._commitments[sample_id] = reveal.commit.commitment
        lag = self.version - self._leases[sample_id].version
        require(lag <= self._max_lag, f"P2d: acknowledged with lag {lag}")
        require(reveal.worker_id not in self._banned_worker_ids, "P4: a banned worker revealed")
        self.acknowledged_digests[sample_id] = reveal.payload_digest
        self._owners[sample_id] = reveal.worker_id
        self._counters["sample acknowledged"] += 1

    def _record_verdict(self, host: str, verdict: commands.Verdict) -> None:
        sample_id, is_failure = verdict.sample_id, verdict.outcome is Outcome.FAIL
        verdicts = self._verdicts.setdefault(key := (sample_id, verdict.is_audit), [])
        verdicts.append((host, verdict.outcome))
        if len({host for host, _ in verdicts}) > 1:
            self._holding_checks.discard(key)
        if is_failure and sample_id in self._pardoned_ids:
            is_lifted = self._owners[sample_id] not in self._banned_worker_ids
            self._counters["failed verdict after a lift"] += is_lifted
        elif is_failure and len(self._hosts) == 1:
            self._record_conviction(self._owners[sample_id])
        elif is_failure:
            lease, digest = self._leases[sample_id], self.acknowledged_digests[sample_id]
            is_false = not should_fail(lease, digest, is_audit=verdict.is_audit)
            self._counters["false vote for a ban"] += is_false
            is_live = self.version - lease.version <= self._max_lag
            if len(verdicts) == 1 and is_live and sample_id not in self._excluded_ids:
                self._counters["vote that holds a worker"] += 1
                self._holding_checks.add(key)
        elif verdict.outcome is Outcome.PASS:
            passed_ids = self._passed_audit_ids if verdict.is_audit else self._rescored_ids
            passed_ids.add(sample_id)

    def _record_conviction(self, worker_id: int) -> None:
        self._record_ban(worker_id)
        self._convicted_worker_ids.add(worker_id)
        self._holding_checks -= {k for k in self._holding_checks if self._owners[k[0]] == worker_id}

    def _record_ban(self, worker_id: int) -> None:
        if worker_id not in self._banned_worker_ids:
            self._counters["worker banned"] += 1
            self._counters["ban between claim and seal"] += worker_id in self.claimed_worker_ids
        self._banned_worker_ids.add(worker_id)
        self._excluded_ids.update(key for key, owner in self._owners.items() if owner == worker_id)
        self._counters["ban between preparation and commit"] += any(
            worker_id in map(self._owners.get, sample_ids)
            for key, sample_ids in self._prepared_batches.items()
            if key not in self._batches and (key.epoch, key.step) == (self._epoch, self.version)
        )

    def _record_lift(self, worker_id: int) -> None:
        """Only the lift of a verdict's ban pardons the worker's earlier samples."""
        if worker_id in self._convicted_worker_ids:
            self._pardoned_ids.update(k for k, owner in self._owners.items() if owner == worker_id)
        self._convicted_worker_ids.discard(worker_id)
        self._banned_worker_ids.discard(worker_id)

    def _check_resumption(self, resumption: commands.Resumption, rank: int) -> None:
        require(resumption.epoch >= self._epoch, "P3e: an older learner regained its session")
        self._epoch = resumption.epoch
        first_step = resumption.checkpoint.version
        require(first_step == self._checkpoint_version, "P3c: not the last checkpoint")
        steps = range(first_step, self.version + 1)
        known_ids = [key for key in self._batches if key.epoch < self._epoch or key.rank == rank]
        seal_counts = [sum(key.step == step for key in known_ids) for step in steps]
        require(resumption.seal_counts == seal_counts, "P3d: a sealed batch is lost")
        for batch_id, sample_ids in self._batches.items():
            if batch_id.step >= first_step:
                self._counters["batch replayed after a restart"] += 1
                self._check_payloads(sample_ids)

    def _check_claim(self, records: list[SampleRecord]) -> None:
        for record in records:
            digest = self.acknowledged_digests.get(record.sample_id)
            require(digest == record.payload_digest, "P2a: claimed bytes were not acknowledged")
            lease = self._leases[record.sample_id]
            # The faulty host may have voted first, and confirmed a false claim.
            claim = compute_claim(lease, digest) if FAULTY_HOST in self._hosts else None
            require(record.reward in (compute_score(lease), claim), "one host has set a reward")
        self.claimed_worker_ids = [record.worker_id for record in records]

    def _check_preparation(self, batch_id: BatchId, sample_ids: list[int]) -> None:
        """Verification and bans are decided when the contents of a batch are fixed."""
        if batch_id in self._prepared_batches:
            is_same = self._prepared_batches[batch_id] == sample_ids
            require(is_same, "P3d: a repeated seal gave another batch")
            self._counters["seal repeated"] += 1
            return
        self._prepared_batches[batch_id] = [*sample_ids]
        held_worker_ids = {self._owners[sample_id] for sample_id, _ in self._holding_checks}
        for sample_id in sample_ids:
            is_held = self._owners[sample_id] in held_worker_ids
            require(not is_held, "P4c: consumed after a vote for its worker's ban")
            require(sample_id in self._rescored_ids, "P2a: consumed without a rescore")
            is_pending = sample_id in self._audited_ids and sample_id not in self._passed_audit_ids
            require(not is_pending, "P2a: consumed while its re-execution is pending")
            require(sample_id not in self._excluded_ids, "P4a: consumed after its worker's ban")

    def _check_commit(self, batch_id: BatchId, index: int) -> None:
        if batch_id not in self._batches:
            require(batch_id.epoch == self._epoch, "P3e: a fenced learner sealed a batch")
            require(batch_id.step == self.version, f"sealed step {batch_id.step} is not open")
            sample_ids = self._batches[batch_id] = self._prepared_batches[batch_id]
            for sample_id in sample_ids:
                self._check_consumption(self._leases[sample_id])
            self._check_payloads(sample_ids)
            self._counters["batch of a rank above 0"] += bool(batch_id.rank and sample_ids)
            is_excluded = not self._excluded_ids.isdisjoint(sample_ids)
            require(not is_excluded, "P4a: committed after its worker's ban")
            self.claimed_worker_ids = []
        step_ids = [key for key in self._batches if key.step == batch_id.step]
        require(step_ids.index(batch_id) == index, "P3d: a batch has the wrong index")

    def _check_consumption(self, lease: Lease) -> None:
        require(lease.task_id not in self._consumed_task_ids, "P2b: a task is consumed twice")
        lag = self.version - lease.version
        require(0 <= lag <= self._max_lag, f"P2c: consumed with lag {lag}")
        self._consumed_task_ids.add(lease.task_id)
        self.consumed_count += 1
        self._counters["sample consumed"] += 1

    def _check_payloads(self, sample_ids: list[int]) -> None:
        for sample_id in sample_ids:
            copy_count = self._count_copies(self._blob_digests[sample_id])
            require(
                copy_count >= 2, f"P1: sample {sample_id} is needed and has {copy_count} copies"
            )

    def _check_publication(self, command: commands.PublishVersion) -> None:
        publication = command.publication
        if publication.version <= self.version:
            is_repeat = self._published_hashes[publication.version] == publication.weights_hash
            require(is_repeat, f"P3b: version {publication.version} has two hashes")
            return
        require(command.epoch == self._epoch, "P3e: a fenced learner published a version")
        require(publication.version == self.version + 1, "P3a: a version number was skipped")
        batches = [
            map(self.acknowledged_digests.get, sample_ids)
            for key, sample_ids in self._batches.items()
            if key.step == self.version
        ]
        weights_hash = finish_step(reduce(train_weights, batches, self._published_hashes[-1]))
        require(publication.weights_hash == weights_hash, "P3d: weights differ from a replay")
        self.version += 1
        self._published_hashes.append(weights_hash)
        self._counters["version published"] += 1
        if publication.checkpoint is not None:
            self._checkpoint_version = self.version
