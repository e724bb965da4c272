"""The simulated learners, whose ranks pause and crash independently."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import reduce

from msgspec.structs import replace

from rollex.protocol import commands
from rollex.protocol.batches import BatchId, CommittedBatch, SampleRecord, SealedBatch, StepPhase
from rollex.protocol.blobs import compute_digest
from rollex.protocol.cells import CellReport, CellUpdate
from rollex.protocol.commands import ClaimScope
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Artifact, StoredFile
from rollex.protocol.queries import (
    CountReadySamples,
    GetBatch,
    GetCellUpdate,
    GetStepPhase,
    ListBatches,
    Query,
)
from rollex.protocol.records import Checkpoint, Run, RunDescription
from rollex.protocol.settings import RunSettings
from tests.simulation.cluster import Cluster
from tests.simulation.ledger_client import LedgerClient
from tests.simulation.promises import INITIAL_WEIGHTS_HASH, finish_step, train_weights
from tests.simulation.volunteers import INVITE_ID
from tests.simulation.world import Process, require

# CONFLICT: a newer learner's checkpoint covers the batch that this one replays, the
# rank count cannot change now, or a rank died before it finished the step.
# UNKNOWN_CLIENT: the ledger evicted the learner's record during `OpenSession`; see `_call`.
_RESTART_REASONS = (Reason.FENCED, Reason.CONFLICT, Reason.UNKNOWN_CLIENT)


@dataclass
class _Launch:
    """What the ranks of one session share outside the ledger."""

    token: int
    rank_count: int
    is_rival: bool
    # The payload digests that were trained on, by step and batch index.
    gradients: dict[int, dict[int, list[bytes]]] = field(default_factory=lambda: defaultdict(dict))
    finished_steps: dict[int, int] = field(default_factory=dict)
    dead_ranks: set[int] = field(default_factory=set)
    # Steps with a prepared batch that nobody commits, whose samples return when the step ends.
    abandoned_steps: set[int] = field(default_factory=set)


class _Rank:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._world = cluster.world
        self._ledger = LedgerClient(cluster)
        self._rank = self._epoch = self._sequence = 0
        self._claimed: list[SampleRecord] = []

    def run_other_rank(self, launch: _Launch, rank: int) -> Process:
        self._launch, self._rank = launch, rank
        yield from self._run_until_death(self._run_steps())

    def _run_until_death(self, session: Process) -> Process:
        try:
            yield from session
        except RefusedError as error:
            require(error.reason in _RESTART_REASONS, f"learner got {error}")
        self._launch.dead_ranks.add(self._rank)

    def _run_steps(self) -> Process:
        launch, nonce = self._launch, self._world.random.getrandbits(62)
        resumption = yield from self._call(
            commands.JoinSession(launch.token, self._rank, launch.rank_count, nonce)
        )
        self._epoch, seal_count = resumption.epoch, resumption.seal_counts[-1]
        step = resumption.checkpoint.version + len(resumption.seal_counts) - 1
        while (yield from self._train_batch(step)):
            seal_count += 1
            if self._world.draw_chance(0.8):
                launch.finished_steps[self._rank] = step
                yield from self._call(
                    commands.FinishStep(self._epoch, step, self._rank, seal_count)
                )
                query = GetStepPhase(self._epoch, step, StepPhase.PUBLISHED)
                while (yield from self._call(query, wait=500)) < StepPhase.PUBLISHED:
                    pass
                step, seal_count = step + 1, 0

    def _call(self, message: commands.Command | Query, wait: int = 0) -> Process:
        """Raise any refusal. Before each call, the rank may be paused."""
        if self._draw_fault(0.02):
            yield self._world.draw_duration(2000)
        result = yield from self._ledger.call(message, wait=wait)
        if isinstance(result, RefusedError):
            if result.reason is Reason.UNKNOWN_CLIENT:
                has_evicted = self._cluster.oracle.reference.state.clients.evicted_position > 0
                is_expected = has_evicted and isinstance(message, commands.OpenSession)
                require(is_expected, f"learner got {result} for {type(message).__name__}")
            raise result
        return result

    def _draw_fault(self, probability: float) -> bool:
        return not self._world.is_healed and self._world.draw_chance(probability)

    def _has_crashed(self) -> bool:
        launch = self._launch
        return (launch.is_rival and self._world.is_healed) or self._draw_fault(
            0.08 / launch.rank_count
        )

    def _claim_samples(self) -> Process:
        world = self._world
        self._sequence += 1
        max_count, scope = world.random.choice([2, 6]), world.random.choice(list(ClaimScope))
        claim = commands.ClaimSamples(self._epoch, self._rank, self._sequence, 1, max_count, scope)
        self._claimed += (yield from self._call(claim)).records

    def _train_batch(self, step: int) -> Process:
        """Return False after a crash, which loses the batch's gradient."""
        world = self._world
        if not self._claimed:
            yield from self._call(CountReadySamples(self._epoch, 1, allow_partial=True), wait=500)
            yield from self._claim_samples()
        yield world.draw_duration(100)
        digests, self._claimed = {each.sample_id: each.payload_digest for each in self._claimed}, []
        self._sequence += 1
        batch_id = BatchId(self._epoch, step, self._rank, self._sequence)
        withheld_ids = [sample_id for sample_id in digests if world.draw_chance(0.1)]
        request = commands.SealRequest(
            batch_id, [*digests], withheld_ids, [], world.draw_chance(0.7)
        )
        sealed = yield from self._seal_batch(request)
        if self._has_crashed():
            return False
        if sealed is not None:
            self._launch.gradients[step][sealed.index] = [
                *map(digests.get, sealed.contents.sample_ids)
            ]
        return True

    def _seal_batch(self, request: commands.SealRequest) -> Process:
        if self._world.draw_chance(0.6):
            if self._world.draw_chance(0.1):
                # As after the ledger has evicted the client's record.
                yield from self._call(commands.SealBatch(request))
            return (yield from self._call(commands.SealBatch(request)))
        try:
            return (yield from self._prepare_and_commit_batch(request))
        except RefusedError as error:
            # A ban aborts a prepared batch, so even a repeated prepare is refused.
            if "suspected" not in error.detail:
                raise
        self._launch.abandoned_steps.add(request.batch_id.step)
        yield from self._call(
            commands.ReleaseSamples(self._epoch, request.sample_ids, request.batch_id)
        )
        return None

    def _prepare_and_commit_batch(self, request: commands.SealRequest) -> Process:
        contents = yield from self._call(commands.PrepareBatch(request))
        if self._draw_fault(0.3):
            self._launch.abandoned_steps.add(request.batch_id.step)
            if self._world.draw_chance(0.5):
                release = commands.ReleaseSamples(self._epoch, request.sample_ids, request.batch_id)
                yield from self._call(release)
            return None
        if contents.sample_ids and self._draw_fault(0.5):
            # The operator may ban one of the batch's workers meanwhile.
            yield self._world.draw_duration(2000)
        batch = CommittedBatch(request.batch_id, (0,), len(contents.sample_ids))
        return SealedBatch((yield from self._call(commands.CommitBatch(batch))), contents)


class Learner(_Rank):
    """Rank 0. It restarts whenever a rank crashes or is fenced. A rival stops with the faults."""

    def __init__(self, cluster: Cluster, settings: RunSettings, *, is_rival: bool) -> None:
        super().__init__(cluster)
        self._settings = settings
        self._is_rival = is_rival
        self._checkpoint_interval = self._world.random.choice([1, 3])

    def run(self) -> Process:
        world = self._world
        while (yield from self._ledger.call(commands.CreateInvite(INVITE_ID, "simulation"))):
            yield world.draw_duration(100)
        yield from self._create_run()
        while True:
            yield world.draw_duration(5000 if self._is_rival else 200)
            if self._is_rival and world.is_healed:
                return
            rank_count = world.random.choice([1, 1, 2, 3])
            self._launch = _Launch(world.random.getrandbits(62), rank_count, self._is_rival)
            yield from self._run_until_death(self._run_session())

    def _run_session(self) -> Process:
        world, launch = self._world, self._launch
        dead_token = world.random.getrandbits(62)
        yield from self._ledger.abandon_call(commands.OpenSession(dead_token, self._settings))
        resumption = yield from self._call(
            commands.OpenSession(launch.token, self._settings, launch.rank_count)
        )
        self._epoch, self._claimed = resumption.epoch, []
        for rank in range(1, launch.rank_count):
            world.start_process(_Rank(self._cluster).run_other_rank(launch, rank))
        step, weights_hash = yield from self._replay_steps(resumption)
        # Few sessions open during the faults, so each gets repeated attempts.
        version = world.random.randint(min(resumption.checkpoint.version + 1, step), step)
        for _ in range(world.random.choice([0, 3, 6])):
            world.start_process(self._add_checkpoint(resumption, version))
        seal_count = resumption.seal_counts[-1]
        while (yield from self._train_batch(step)):
            seal_count += 1
            must_end = (
                any(launch.gradients[step].values())
                or step in launch.abandoned_steps
                or launch.dead_ranks
            )
            if world.draw_chance(0.7) if must_end else self._draw_fault(0.3):
                if world.draw_chance(0.5):
                    # These may be stale by the time they are sealed, in the next step.
                    yield from self._claim_samples()
                yield from self._wait_for_ranks(step)
                step, weights_hash = step + 1, self._compute_weights(step, weights_hash)
                yield from self._publish_version(step, weights_hash, seal_count)
                seal_count = 0

    def _replay_steps(self, resumption: commands.Resumption) -> Process:
        """Return the open step and the hash of its base weights."""
        first_step, weights_hash = resumption.checkpoint.version, resumption.checkpoint.digest
        for offset, seal_count in enumerate(resumption.seal_counts):
            step = first_step + offset
            if offset:
                weights_hash = self._compute_weights(step - 1, weights_hash)
            require(weights_hash == resumption.weights_hashes[offset], "P3d: the replay diverges")
            query = ListBatches(resumption.epoch, step)
            batches = (yield from self._call(query)) if seal_count else []
            for index, batch in enumerate(batches[:seal_count]):
                stored = yield from self._call(GetBatch(batch.batch_id))
                self._launch.gradients[step][index] = [
                    record.payload_digest for record in stored.records
                ]
        return step, weights_hash

    def _wait_for_ranks(self, step: int) -> Process:
        """Unlike a real trainer, go on without dead ranks, so that the ledger has to refuse."""
        launch, query = self._launch, GetStepPhase(self._epoch, step, StepPhase.FINISHED)
        other_ranks = set(range(1, launch.rank_count))
        while other_ranks and (yield from self._call(query, wait=300)) < StepPhase.FINISHED:
            live_ranks = other_ranks - launch.dead_ranks
            if launch.dead_ranks and all(launch.finished_steps.get(r) == step for r in live_ranks):
                self._world.counters["publication without a dead rank"] += 1
                return

    def _compute_weights(self, step: int, weights_hash: bytes) -> bytes:
        gradients = [digests for _, digests in sorted(self._launch.gradients[step].items())]
        return finish_step(reduce(train_weights, gradients, weights_hash))

    def _create_run(self) -> Process:
        settings, problems = self._settings, StoredFile(compute_digest(b"problems"), 1)
        plugins = (settings.policy, settings.environment, settings.sampling)
        count = 10_000 if self._world.has_faulty_problems else 5
        run = Run(RunDescription(b"run", *plugins, b"", problems), problems, bytes(32), count)
        secret = self._world.random.randbytes(32)
        while True:
            publication = yield from self._upload_version(0, INITIAL_WEIGHTS_HASH)
            command = commands.CreateRun(run, [], settings, secret, publication)
            if (yield from self._ledger.call(command)) is None:
                return
            yield self._world.draw_duration(100)

    def _publish_version(self, version: int, weights_hash: bytes, seal_count: int) -> Process:
        while True:
            publication = yield from self._upload_version(version, weights_hash)
            try:
                yield from self._call(commands.PublishVersion(self._epoch, seal_count, publication))
            except RefusedError as error:
                if error.reason is not Reason.INVALID_RECEIPT:
                    raise
                yield self._world.draw_duration(100)
            else:
                # Few versions are published during the faults, so each gets repeated attempts.
                for _ in range(self._world.random.choice([0, 3, 6])):
                    self._world.start_process(self._add_snapshot(publication.artifacts[0]))
                return

    def _add_snapshot(self, stored: commands.StoredArtifact) -> Process:
        snapshot = replace(stored, artifact=replace(stored.artifact, base_version=None))
        yield from self._ledger.call(commands.AddSnapshot(self._epoch, snapshot))
        if stored.artifact.version > 1:
            delta = replace(stored, artifact=replace(stored.artifact, base_version=0))
            yield from self._ledger.call(commands.AddMergedDelta(self._epoch, delta))

    def _add_checkpoint(self, resumption: commands.Resumption, version: int) -> Process:
        """Commit a checkpoint of a version that the session has replayed."""
        weights_hash = resumption.weights_hashes[version - resumption.checkpoint.version]
        upload = yield from self._ledger.put_blobs([weights_hash], is_bulk=True)
        checkpoint = Checkpoint(version, weights_hash, StoredFile(weights_hash, 1000))
        yield from self._ledger.call(commands.AddCheckpoint(resumption.epoch, checkpoint, [upload]))

    def _upload_version(self, version: int, weights_hash: bytes) -> Process:
        upload = yield from self._ledger.put_blobs([weights_hash], is_bulk=True)
        file = StoredFile(weights_hash, 1000)
        base_version = version - 1 if version % 4 else None
        artifact = Artifact(version, base_version, weights_hash, file)
        has_checkpoint = version % self._checkpoint_interval == 0
        return commands.Publication(
            version,
            weights_hash,
            [commands.StoredArtifact(artifact, [upload])],
            Checkpoint(version, weights_hash, file) if has_checkpoint else None,
            [upload] if has_checkpoint else [],
            {},
        )


def run_reconciler(cluster: Cluster) -> Process:
    """Send the cell views of the root, which arrive late and must change nothing."""
    world, ledger = cluster.world, LedgerClient(cluster)
    while not world.is_healed:
        update = yield from ledger.call(GetCellUpdate(0))
        yield world.draw_duration(2000)
        if isinstance(update, CellUpdate) and update.view and update.view.epoch:
            yield from ledger.call(commands.FollowRoot(update))
            yield from ledger.call(commands.ReportCell(CellReport(1, series=update.series), []))
            yield from ledger.call(commands.ReportUnreachableCell(update.view.epoch, 1))
            yield from ledger.call(commands.ReportLearnerError(update.view.epoch, 0, "simulation"))
            yield from ledger.call(commands.ReleaseCheckpoint("uncommitted"))
            yield from ledger.call(commands.ForgetCheckpoints(["uncommitted"]))
