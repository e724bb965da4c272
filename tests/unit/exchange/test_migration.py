"""Snapshots that earlier releases wrote."""

import itertools
import lzma
import math
from pathlib import Path

import msgspec
import pytest
from msgspec import msgpack

from rollex.exchange import migration
from rollex.exchange.backups import reconcile_cell
from rollex.exchange.cell.batches.seals import get_batch
from rollex.exchange.machine import SNAPSHOT_FORMAT, Exchange
from rollex.exchange.migration.early_formats import decode_as_format_5
from rollex.exchange.migration.records import Record
from rollex.learner.batches import TrainingSample, create_batch
from rollex.protocol import commands
from rollex.protocol.batches import CommittedBatch
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.queries import GetBatch
from rollex.protocol.samples import SampleState
from rollex.protocol.task_changes import UNIT_WEIGHT
from tests.random_commands.history import History
from tests.random_commands.replicas import ReplicaPair
from tests.support.exchange import Harness, check_invariants


def load_fixture(name):
    return msgpack.decode(lzma.decompress((Path(__file__).parent / "data" / name).read_bytes()))


# The snapshots of each cluster's cells, from tests/upgrade_check/create_snapshots.py.
CLUSTERS = load_fixture("states-format-5.msgpack.xz")
# Pairs of a backup's state as an earlier release wrote it, and as 0.6.0 wrote it again.
BACKUPS = load_fixture("backups-formats-1-to-4.msgpack.xz")
each_cluster = pytest.mark.parametrize("snapshots", CLUSTERS, ids=range(len(CLUSTERS)))

# What an upgrade must not change. The other fields schedule work, or index these.
DURABLE_CELL_FIELDS = """time_ms cell_index run secret epoch version weights_hashes task_schedule
    accounts worker_ids_by_key previous_worker_ids bans unbanned_worker_ids last_sample_id"""
DURABLE_ROOT_FIELDS = """run secret start_point invites task_schedule moves epoch
    cell_indexes_by_key cell_indexes_by_account batches version weights_hashes artifacts checkpoint
    checkpoint_blobs kept_checkpoints complete_backups backup_checkpoints evidence_artifacts"""
DURABLE_WORKER_FIELDS = "public_key name account ban_index acknowledged_count consumed_count"
DURABLE_TRUST_FIELDS = "reputation sample_count token_count"


def split_snapshot(snapshot):
    return msgpack.decode(snapshot, type=tuple[int, msgspec.Raw])


def list_differences(old, new, path, *, allows_deleted_fields=False):
    """Compare a tree of `Record`s with one of structs, whose additional fields do not count."""
    if isinstance(old, Record):
        missing = [f"{path}.{name} is dropped" for name in vars(old) if not hasattr(new, name)]
        pairs = {f".{k}": (v, getattr(new, k)) for k, v in vars(old).items() if hasattr(new, k)}
    elif isinstance(old, dict) and [*old] == [*new]:
        missing, pairs = [], {f"[{key}]": (value, new[key]) for key, value in old.items()}
    elif isinstance(old, list | tuple) and len(old) == len(new):
        missing, pairs = [], {f"[{i}]": pair for i, pair in enumerate(zip(old, new, strict=True))}
    else:
        return [] if old == new else [f"{path} was {old!r:.200} and is {new!r:.200}"]
    return ([] if allows_deleted_fields else missing) + [
        difference
        for suffix, pair in pairs.items()
        for difference in list_differences(
            *pair, path + suffix, allows_deleted_fields=allows_deleted_fields
        )
    ]


def check_fields(old, new, names):
    for name in names.split():
        pair = getattr(old, name), getattr(new, name)
        assert not list_differences(*pair, name, allows_deleted_fields=True)


def check_problem_weights(old, new):
    """Only those of held-out problems change, to 1."""
    held_out = new.root.run.list_held_out_ranges().values() if new.root.run else ()
    assert old.root.problem_weights.keys() == new.root.problem_weights.keys()
    for index, (_, weight) in old.root.problem_weights.items():
        expected = UNIT_WEIGHT if any(index in indexes for indexes in held_out) else weight
        assert new.root.problem_weights[index][1] == expected
        assert new.cell.problem_weights.get_weight(index) == expected
    if old.root.weight_sequence == new.root.weight_sequence:
        check_fields(old.cell, new.cell, "problem_weights")


def list_acknowledged_samples(cell):
    return [s for page in cell.samples.pages.values() for s in page if s.payload_digest]


class MigratedCell(Harness):
    def __init__(self, snapshot, identifiers):
        self.exchange, self.identifiers = Exchange.decode_snapshot(snapshot), identifiers
        self.time_ms = self.exchange.time_ms


class MigratedCluster:
    """A learner and honest verifiers on the migrated cells, with no worker."""

    def __init__(self, snapshots):
        identifiers = itertools.count(10**6)
        self.cells = [MigratedCell(snapshot, identifiers) for snapshot in snapshots]
        self.host = self.cells[0]
        for cell in self.cells:
            cell.time_ms = max(each.time_ms for each in self.cells)
        self.reconcile_cells()

    def reconcile_cells(self):
        for index, cell in enumerate(self.cells[1:], start=1):
            reconcile_cell(self.host.exchange.state, cell.exchange.state, index, [str(index)])

    def open_session(self):
        root, token = self.host.root, next(self.host.identifiers)
        command = commands.OpenSession(token, root.settings, root.rank_count, 0, root.cell_count)
        epoch = self.host.apply(command).epoch
        for rank in range(1, root.rank_count):
            self.host.apply(commands.JoinSession(token, rank, root.rank_count, 0))
        for cell in self.cells:
            cell.epoch = epoch
        self.reconcile_cells()

    def verify_samples(self):
        for cell in self.cells:
            # The verifiers from before the upgrade time out.
            cell.advance_time(60)
        for _ in range(40):
            for cell in self.cells:
                cell.advance_time(5)
                cell.verify_all()
            self.reconcile_cells()

    def consume_samples(self):
        for index, cell in enumerate(self.cells):
            while sample_ids := cell.claim_samples(min_count=2048, allow_partial=True)[0]:
                request = cell.create_seal_request(sample_ids, allow_partial=True)
                part = cell.apply(commands.PrepareBatch(request))
                batch = CommittedBatch(request.batch_id, (index,), len(part.sample_ids))
                ban_fields = {index: part.forwarded_ban_count}, {index: part.key_prefixes}
                self.host.apply(commands.CommitBatch(batch, *ban_fields))
                self.reconcile_cells()


@each_cluster
def test_no_field_is_dropped_unless_a_step_deletes_it(snapshots):
    for snapshot in snapshots:
        records = migration.migrate_layout(*split_snapshot(snapshot))
        differences = list_differences(records, migration.convert_records(records), "state")
        assert not differences


@each_cluster
def test_durable_records_are_unchanged(snapshots):
    for snapshot in snapshots:
        old = decode_as_format_5(*split_snapshot(snapshot))
        new = Exchange.decode_snapshot(snapshot).state

        check_invariants(new.cell)
        check_fields(old.cell, new.cell, DURABLE_CELL_FIELDS)
        check_fields(old.cell, new.cell.retention, "archived_pages")
        check_fields(old.cell, new.cell.batches, "prepared_batches step_summaries history")
        batches = old.cell.batches, new.cell.batches.committed_batches
        assert not list_differences(*batches, "batches", allows_deleted_fields=True)
        check_fields(old.root, new.root, DURABLE_ROOT_FIELDS)
        check_problem_weights(old, new)
        assert [*old.cell.workers] == [*new.cell.workers]
        for worker_id, worker in old.cell.workers.items():
            check_fields(worker, new.cell.workers[worker_id], DURABLE_WORKER_FIELDS)
            check_fields(worker.trust, new.cell.workers[worker_id].trust, DURABLE_TRUST_FIELDS)
        for sample in list_acknowledged_samples(old.cell):
            migrated = new.cell.samples[sample.sample_id]
            assert not list_differences(sample, migrated, "sample", allows_deleted_fields=True)
            assert migrated.state.is_terminal or sample.payload_digest in new.cell.blobs.pinned
        assert old.cell.blobs.permanent == new.cell.blobs.permanent


def test_leases_are_cancelled_without_blame_and_stored_samples_keep_their_one_seed():
    lease_count = 0
    for snapshot in itertools.chain(*CLUSTERS):
        old = decode_as_format_5(*split_snapshot(snapshot)).cell
        new = Exchange.decode_snapshot(snapshot).state.cell
        lease_count += sum(len(session.leases) for session in old.sessions.values())
        assert all(s.state >= SampleState.ACKNOWLEDGED and not s.noise_key for s in new.samples)
        assert all(w.loss_rate == old.workers[key].loss_rate for key, w in new.workers.items())
        assert new.totals.closed_task_count == old.totals.closed_task_count
    assert lease_count


def test_sealed_batches_replay_with_the_advantages_of_their_release():
    sample_count = 0
    for snapshot in itertools.chain(*CLUSTERS):
        exchange = Exchange.decode_snapshot(snapshot)
        old_cell = decode_as_format_5(*split_snapshot(snapshot)).cell
        old_batches = old_cell.batches.values()
        for batch_id, old in zip(
            exchange.state.cell.batches.committed_batches, old_batches, strict=True
        ):
            stored = get_batch(exchange.state.cell, GetBatch(batch_id))
            samples = [TrainingSample(record, None, None, b"") for record in stored.records]
            for sample in create_batch(0, 0, samples, stored.statistics, stored.baselines).samples:
                group = old.statistics[sample.record.group_id]
                deviation = math.sqrt(group.squared_deviation_sum / group.count) + 1e-6
                limit, advantage = math.sqrt(group.count), sample.record.reward - group.mean
                assert sample.advantage == max(-limit, min(limit, advantage / deviation))
                sample_count += 1
    assert sample_count


@each_cluster
def test_migrated_state_survives_a_snapshot(snapshots):
    for snapshot in snapshots:
        encoded = Exchange.decode_snapshot(snapshot).encode_snapshot()
        assert split_snapshot(encoded)[0] == SNAPSHOT_FORMAT
        assert Exchange.decode_snapshot(encoded).encode_snapshot() == encoded


def test_samples_in_flight_are_verified_and_consumed_without_a_ban():
    consumed_count = 0
    for snapshots in CLUSTERS:
        cluster = MigratedCluster(snapshots)
        if cluster.host.root.run is None:
            continue
        cluster.open_session()
        ban_counts = [len(cell.state.bans) for cell in cluster.cells]
        samples = [s for cell in cluster.cells for s in list_acknowledged_samples(cell.state)]
        samples = [sample for sample in samples if not sample.state.is_terminal]

        cluster.verify_samples()
        assert not [s for s in samples if s.state is SampleState.ACKNOWLEDGED]
        cluster.consume_samples()
        # A seal can start audits that a worker owes.
        cluster.verify_samples()
        cluster.consume_samples()

        assert [len(cell.state.bans) for cell in cluster.cells] == ban_counts
        assert not [sample for sample in samples if not sample.state.is_terminal]
        consumed_count += sum(sample.state is SampleState.CONSUMED for sample in samples)
        for cell in cluster.cells:
            check_invariants(cell.state)
    assert consumed_count > 100


@each_cluster
def test_random_commands_continue_from_the_migrated_state(snapshots):
    history = History(seed=len(snapshots[0]), action_count=600)
    history.logs = [ReplicaPair(snapshot) for snapshot in snapshots]
    history.time_ms = max(log.cell.time_ms for log in history.logs)
    history.identifiers = itertools.count(10**6)
    history.max_cell_count = len(snapshots)
    history.run_actions()


@pytest.mark.parametrize(("backup", "expected"), BACKUPS, ids=range(len(BACKUPS)))
def test_backup_of_an_early_format_gives_the_state_that_format_5_had(backup, expected):
    assert Exchange.decode_snapshot(backup).state == Exchange.decode_snapshot(expected).state
    check_invariants(Exchange.decode_snapshot(backup).state.cell)


def test_fixtures_cover_every_released_format():
    formats = {split_snapshot(each[0])[0] for each in (*BACKUPS, *CLUSTERS)}
    assert formats == {*migration.RELEASED_FORMATS}


@pytest.mark.parametrize("format_version", [*migration.RELEASED_FORMATS, SNAPSHOT_FORMAT + 1])
def test_malformed_snapshot_is_refused(format_version):
    with pytest.raises(CorruptDataError, match="snapshot"):
        Exchange.decode_snapshot(msgpack.encode((format_version, {"cell": {"workers": 1}})))


def test_pending_checks_and_suspicions_continue_and_need_two_hosts():
    suspected_count = 0
    for snapshot in itertools.chain(*CLUSTERS):
        old = decode_as_format_5(*split_snapshot(snapshot)).cell
        cell = MigratedCell(snapshot, itertools.count(10**6))
        assert [*cell.verification.audits] == [*old.audits]
        assert {*old.rescore_queue, *old.suspected_rescores} <= {*cell.verification.rescores}
        assert cell.verification.suspicions.keys() == old.suspicions.keys()
        ban_count = len(cell.state.bans)

        checks = cell.take_checks(peers=["other"])
        for is_audit, samples in enumerate((checks.rescores, checks.audits)):
            cell.report_verdicts(samples, bool(is_audit))
        assert cell.verification.suspicions.keys() == old.suspicions.keys()
        held = [s for s in list_acknowledged_samples(old) if s.worker_id in old.suspicions]
        assert all(cell.get_sample_state(sample) == sample.state for sample in held)
        checks = cell.take_checks(verifier_id=2, host="other")
        for is_audit, samples in enumerate((checks.rescores, checks.audits)):
            cell.report_verdicts(samples, bool(is_audit), verifier_id=2, host="other")
        assert not cell.verification.suspicions and len(cell.state.bans) == ban_count
        check_invariants(cell.state)
        suspected_count += len(old.suspicions)
    assert suspected_count


def test_barrier_of_0_6_1_does_not_stop_this_release():
    snapshot = msgpack.encode((*split_snapshot(CLUSTERS[0][0]), True))
    assert not Exchange.decode_snapshot(snapshot).is_at_barrier
