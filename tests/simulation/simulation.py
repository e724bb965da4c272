"""One run: faults under load with safety checked throughout, then healing, then progress."""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterator
from unittest import mock

from msgspec.structs import replace

from rollex.protocol.limits import SESSION_TIMEOUT_S
from rollex.protocol.queries import ReadSamples
from rollex.protocol.samples import Sample
from tests.simulation.cluster import Cluster
from tests.simulation.faults import FaultInjector
from tests.simulation.gateway import Gateways
from tests.simulation.gateway_worker import GatewayWorker
from tests.simulation.learners import Learner, run_reconciler
from tests.simulation.operators import draw_settings, run_archiver, run_operator, run_uploader
from tests.simulation.verifiers import run_verifier
from tests.simulation.volunteers import FAULTY_RUN_GROUP_SIZE, Worker
from tests.simulation.world import FAULTY_HOST, ViolationError, World, require

FAULT_DURATION = 8000
# In ledger time. It exceeds the longest that a lease can stay lost or a worker be throttled.
PROGRESS_TIMEOUT_MS = 900_000
CONVERGENCE_TIMEOUT = 10_000
SAMPLES_PER_ARCHIVE_PAGE = 4


@contextlib.contextmanager
def use_small_pages() -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        cell_modules = "exchange.cell.retention.archive", "exchange.cell.scheduling.leases"
        for module in ("protocol.samples", "exchange.tables", *cell_modules):
            name = f"rollex.{module}.SAMPLES_PER_ARCHIVE_PAGE"
            stack.enter_context(mock.patch(name, SAMPLES_PER_ARCHIVE_PAGE))
        yield


def run_seed(
    seed: int,
    *,
    has_faulty_problems: bool = False,
    has_faulty_verifiers: bool = False,
    has_healed_phase: bool = False,
) -> Counter[str]:
    """Return the counts of the paths that the run reached, or raise what it found."""
    world = World(seed)
    world.has_faulty_problems = has_faulty_problems
    if has_faulty_verifiers:
        world.hosts += [FAULTY_HOST, "third", "fourth"][: world.random.choice([1, 2, 2, 3])]
    if len(world.hosts) == 4 and seed % 2:
        # Each kind keeps two sound hosts, so a ban needs two votes after a retirement too.
        world.pools_by_host = {"third": (True, False), "fourth": (False, True)}
        world.counters["hosts of one kind"] += 1
    # With the smaller table, the ledger also forgets clients that are still running.
    max_client_count = world.random.choice([5, 12, 1000])
    with (
        use_small_pages(),
        mock.patch("rollex.exchange.cell.batches.seals.SAMPLES_PER_COMMIT", 1),
        mock.patch("rollex.exchange.cell.batches.seals.MIN_BURST_SAMPLES", 3),
        contextlib.ExitStack() as stack,
        mock.patch("rollex.exchange.clients.MAX_CLIENT_COUNT", max_client_count),
    ):
        cluster = Cluster(world)
        injector = FaultInjector(cluster)
        gateways = stack.enter_context(contextlib.closing(Gateways(cluster)))
        gateway_workers = _start_roles(cluster, gateways)
        world.start_process(gateways.inject_faults())
        world.start_process(injector.run())
        world.run_for(FAULT_DURATION)
        injector.heal_faults()
        if has_healed_phase:
            # Under faults, few accounts deliver enough for their failures to count.
            world.run_for(FAULT_DURATION)
        world.has_faulty_problems = False
        _check_reconnection(world, gateways, gateway_workers)
        _check_progress(cluster)
        _check_final_state(cluster)
        cell = cluster.oracle.reference.state.cell
        world.counters["task closed"] += cell.totals.closed_task_count
        world.counters["undecided audit"] += cell.totals.undecided_audit_count
        return world.counters


def _start_roles(cluster: Cluster, gateways: Gateways) -> list[GatewayWorker]:
    world, settings = cluster.world, draw_settings(cluster.world)
    think_time = world.random.choice([300, 1000])
    gateway_workers = [GatewayWorker(cluster, gateways, think_time) for _ in range(2)]
    for worker in gateway_workers:
        world.start_process(worker.run())
    if world.has_faulty_problems:
        # A problem is faulty once three accounts have failed tasks of one group.
        settings = replace(settings, group_size=FAULTY_RUN_GROUP_SIZE, max_lag=8)
    for forgery_rate in (0, 0.3, *[0] * 6 * world.has_faulty_problems):
        world.start_process(Worker(cluster, think_time, forgery_rate).run())
    for is_rival in (False, True):
        world.start_process(Learner(cluster, settings, is_rival=is_rival).run())
    for run_role in (run_reconciler, run_archiver, run_operator, run_uploader):
        world.start_process(run_role(cluster))
    for host in world.hosts:
        is_standby = host != world.hosts[0] and world.draw_chance(0.2)
        for _ in range(1 + (host == FAULTY_HOST and world.draw_chance(0.5))):
            world.start_process(run_verifier(cluster, host, is_standby=is_standby))
    return gateway_workers


def _run_until(world: World, condition: Callable[[], bool], timeout: int, goal: str) -> None:
    deadline = world.now + timeout
    while not condition():
        if world.now > deadline:
            raise ViolationError(f"liveness: expected {goal} within {timeout} ticks")
        world.run_for(10)


def _check_reconnection(world: World, gateways: Gateways, workers: list[GatewayWorker]) -> None:
    if world.draw_chance(0.3):
        gateways.silence_first_gateway()
    healed_at = world.now
    _run_until(
        world,
        lambda: all(worker.answered_at > healed_at for worker in workers),
        CONVERGENCE_TIMEOUT + int(1000 * SESSION_TIMEOUT_S) // world.ms_per_tick,
        "every worker to be answered through a gateway",
    )


def _check_progress(cluster: Cluster) -> None:
    world, oracle, promises = cluster.world, cluster.oracle, cluster.oracle.promises
    commit_index = len(oracle.committed_entries)
    version, consumed_count = promises.version, promises.consumed_count
    _run_until(
        world,
        lambda: all(
            replica.node.recovery is None and replica.core.jobs.applied_index > commit_index
            for replica in cluster.replicas
        ),
        CONVERGENCE_TIMEOUT,
        "every node to rejoin and apply a new entry",
    )
    _run_until(
        world,
        lambda: not oracle.reference.state.cell.verification.suspicions,
        2 * PROGRESS_TIMEOUT_MS // world.ms_per_tick,
        "every suspicion to be decided",
    )
    _run_until(
        world,
        lambda: promises.version > version and promises.consumed_count > consumed_count,
        PROGRESS_TIMEOUT_MS // world.ms_per_tick,
        "a consumed sample and a new version",
    )


def _check_final_state(cluster: Cluster) -> None:
    world, oracle = cluster.world, cluster.oracle
    pinned, digests = oracle.reference.blobs.pinned, list(oracle.reference.blobs.pinned)
    _run_until(
        world,
        lambda: all(
            digest in disk.image.blobs or digest not in pinned
            for disk in cluster.disks
            for digest in digests
        ),
        CONVERGENCE_TIMEOUT,
        "three copies of every pinned blob",
    )
    for replica in cluster.replicas:
        oracle.compare_final_state(replica)
    for sample_id, digest in oracle.promises.acknowledged_digests.items():
        (record,) = oracle.reference.query(ReadSamples([sample_id]))
        is_archived = isinstance(record, bytes)
        is_kept = isinstance(record, Sample) and record.payload_digest == digest
        require(is_archived or is_kept, f"P1a: acknowledged sample {sample_id} is unknown")
