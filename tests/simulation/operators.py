"""The simulated archiver, an uploader, and the operator who bans workers."""

from msgspec.structs import replace

from rollex.protocol import commands
from rollex.protocol.blobs import compute_digest
from rollex.protocol.queries import ListBans, ListFinishedPages
from rollex.protocol.records import DiskReservation
from rollex.protocol.settings import RetentionSettings, RunSettings, VerificationSettings
from rollex.protocol.task_changes import TaskChange
from tests.simulation.cluster import Cluster
from tests.simulation.ledger_client import LedgerClient
from tests.simulation.world import FAULTY_HOST, Process, World
from tests.support.exchange import create_set_addition


def draw_settings(world: World) -> RunSettings:
    choose = world.random.choice
    verification = VerificationSettings(
        min_audit_rate=choose([0.05, 0.4]),
        max_audit_rate=choose([0.4, 1.0]),
        audit_hold_s=choose([0, 0.3]) * world.ms_per_tick,
        probation_count=choose([0, 2]),
        checker_rate=choose([0, 0, 0.3]),
        check_with_idle_slots=choose([False, False, True]),
    )
    return RunSettings(
        group_size=choose([1, 2, 3]),
        max_lag=choose([0, 1, 1, 2]),
        min_batch_samples=2,
        max_batch_samples=choose([4, 12]),
        max_attempts=choose([1, 3]),
        verification=verification,
        retention=RetentionSettings(payload_limit_mb=choose([0, 0.004, 1])),
    )


def run_archiver(cluster: Cluster) -> Process:
    ledger = LedgerClient(cluster)
    while True:
        yield cluster.world.draw_duration(2500)
        for page_index in (yield from ledger.call(ListFinishedPages(limit=1))):
            digest = compute_digest(b"page %d" % page_index)
            upload = yield from ledger.put_blobs([digest], is_bulk=True)
            if (yield from ledger.call(commands.ArchivePage(page_index, upload))) is None:
                cluster.world.counters["page archived"] += 1
                cluster.world.start_process(_compact_page(cluster, ledger, page_index))
        if cluster.world.draw_chance(0.3):
            # Like a former leader's task, which may have read any state of the page.
            yield from _compact_page(cluster, ledger, page_index=0)


def _compact_page(cluster: Cluster, ledger: LedgerClient, page_index: int) -> Process:
    yield cluster.world.draw_duration(500)
    bundle = yield from ledger.put_blobs([compute_digest(b"bundle %d" % page_index)], is_bulk=True)
    yield from ledger.call(commands.BundlePayloads(page_index, 0, [bundle]))
    page = yield from ledger.put_blobs([compute_digest(b"reduced %d" % page_index)], is_bulk=True)
    is_reduced = cluster.world.draw_chance(0.5)
    if is_reduced:
        yield from ledger.call(commands.ReducePage(page_index, page))
    for is_reduction in (False,) if is_reduced else (False, True):
        digest = compute_digest(b"volume %d %d" % (page_index, is_reduction))
        volume = yield from ledger.put_blobs([digest], is_bulk=True)
        fields = page_index + is_reduced, is_reduction, volume, digest
        yield from ledger.call(commands.StoreVolume(page_index, 1, *fields))


def run_uploader(cluster: Cluster) -> Process:
    """Stage blobs, like a learner whose upload is then cancelled or crashes."""
    world, ledger = cluster.world, LedgerClient(cluster)
    while not world.is_healed:
        yield world.draw_duration(5000)
        staging_id = world.random.getrandbits(62)
        digests = [world.random.randbytes(32)]
        if is_announced := world.draw_chance(0.5):
            epoch = cluster.oracle.reference.state.root.epoch
            yield from ledger.call(commands.ReserveSpace(DiskReservation(1000), epoch))
            yield from ledger.call(commands.StageUploads(staging_id, [], announced_digests=digests))
        upload = yield from ledger.put_blobs(digests, is_bulk=True)
        if not is_announced:
            yield from ledger.call(commands.StageUploads(staging_id, [upload]))
        if world.draw_chance(0.8):
            yield from ledger.call(commands.EndStaging(staging_id))


def run_operator(cluster: Cluster) -> Process:
    """Ban a worker whose samples are claimed, so that the ban races the seal. Lift any ban."""
    world, ledger = cluster.world, LedgerClient(cluster)

    def submit_command(command: commands.Command) -> Process:
        yield from ledger.abandon_call(command)
        if world.draw_chance(0.8):
            yield from ledger.call(command)

    while not world.is_healed:
        worker_ids = cluster.oracle.promises.claimed_worker_ids
        if worker_ids and world.draw_chance(0.2):
            worker_id = world.random.choice(worker_ids)
            yield from submit_command(commands.AddBan(worker_id, "simulation", audit_limit=1))
        if world.draw_chance(0.15) and (bans := (yield from ledger.call(ListBans()))):
            ban = world.random.choice(bans[-2:])
            yield from submit_command(commands.RemoveBan(ban.worker_id, ban.time_ms))
        if world.draw_chance(0.02):
            account = commands.ImportedAccount("imported", 1, 0, world.random.randbytes(32))
            yield from submit_command(commands.ImportAccounts([account]))
            yield from submit_command(commands.RevokeInvite(account.invite_id))
            yield from submit_command(commands.ResumeInvites([account.invite_id]))
            yield from submit_command(commands.SetReleases("1", "https://example.org/a.whl"))
            yield from submit_command(commands.FenceCommands())
            yield from submit_command(commands.DrainChecks(500))
            # With two hosts left, a ban still needs two votes.
            retired_host = FAULTY_HOST if len(world.hosts) > 2 else "unknown"
            yield from submit_command(commands.RetireVoter(retired_host))
            yield from submit_command(commands.ClearVoter(FAULTY_HOST))
        if world.draw_chance(0.02):
            yield from submit_command(commands.SetAccountBan("imported", world.draw_chance(0.5)))
            yield from submit_command(commands.MoveAccounts([], 1))
            yield from submit_command(commands.AbandonCells([]))
            yield from submit_command(commands.RecordBackup(world.now, 2, world.draw_chance(0.5)))
        if world.draw_chance(0.02):
            draw = world.random.randint
            change = TaskChange(draw(0, 9), temperature=draw(1, 4) / 2, group_size=draw(1, 3))
            yield from submit_command(commands.ChangeTask(change))
            yield from submit_command(commands.SetProblemWeights(draw(1, 3), {0: draw(0, 4) / 2}))
            # The oracle follows one run, so this names another and must end nothing.
            yield from submit_command(commands.EndRun(b"an earlier run", None))
        if world.draw_chance(0.03) and (run := cluster.oracle.reference.state.root.run):
            addition = create_set_addition(f"set {world.now}", run.problem_count, 3)
            added = addition.problem_set.added
            digests = [added.problems.index_digest, added.prompts.index_digest]
            upload = yield from ledger.put_blobs(digests, is_bulk=True)
            yield from submit_command(replace(addition, uploads=[upload]))
        yield world.draw_duration(150)
