"""Each function runs one role as the whole of a process, until SIGINT or SIGTERM.

A role's modules are imported inside its function, so that no process loads another's libraries.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from prometheus_client import REGISTRY

from rollex.cluster.clients import Clients, create_clients, create_store_probe, open_clients
from rollex.cluster.config.credentials import (
    Credential,
    create_signer_loader,
    load_cell_id,
    load_client_context,
    load_public_context,
    load_secret,
    load_security,
    load_voter,
)
from rollex.cluster.config.schema import Config, is_loopback
from rollex.cluster.garbage_collection import GarbageCollector, reduce_garbage_collection
from rollex.cluster.logs import configure_logging
from rollex.cluster.marker_directory import find_marker_directory
from rollex.cluster.monitoring import HEALTH_TIMEOUT_S, serve_admin_port
from rollex.cluster.replacements import create_count_loader, serve_until_replaced
from rollex.cluster.unconfirmed_settings import check_settings_are_confirmed
from rollex.cluster.upgrades import check_directory_is_prepared
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.overload import watch_overload
from rollex.ledger.client.replica_protocol import WITNESS_ROLES
from rollex.ledger.client.witness import Witness
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import UnavailableError
from rollex.protocol.queries import ReadSamples
from rollex.protocol.records import RunDescription
from rollex.protocol.roles import Role
from rollex.runtime import run_event_loop, run_until_signal
from rollex.storage.locks import lock_directory
from rollex.storage.store_marker import StoreMarker
from rollex.subprocesses import count_usable_cores
from rollex.transport.addresses import format_address, parse_address

if TYPE_CHECKING:
    from rollex.execution.interface import Runner
    from rollex.ledger.replica.server import ReplicaOptions
    from rollex.verifier.service import VerifierOptions

logger = logging.getLogger(__name__)

RunnerFactory = Callable[[RunDescription], Awaitable["Runner"]]

REPLICA_DIRECTORY_NAME = "replica"
STORE_DIRECTORY_NAME = "store"
# deploy/rollex@.service makes it writable.
_START_RECORD_DIRECTORY_NAME = "started-nodes"
# In a gateway: 190 for a plain session, and 270 with TLS and a connection for weights.
HEAP_BLOCKS_PER_WORKER = 250
# A standby verifier shares its host with a ledger node or the learner.
_CORES_PER_STANDBY_SLOT = 4
# Several times a witness's interval between two attempts to reach a node.
_WITNESS_WAIT_MS = 1000


async def check_quorum(clients: CellClients) -> None:
    """An overloaded ledger has one, and a load balancer must not remove every gateway for it."""
    overload = asyncio.Event()
    tasks = [
        query := asyncio.create_task(
            clients.ledger.query(ReadSamples([]), timeout_s=HEALTH_TIMEOUT_S)
        ),
        asyncio.create_task(overload.wait()),
        asyncio.create_task(watch_overload(clients.ledger.get_leader_status, overload.set)),
    ]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        if query.done() or not overload.is_set():
            await query
    finally:
        for task in tasks:
            task.cancel()


async def log_missing_quorum(clients: CellClients) -> None:
    try:
        await check_quorum(clients)
    except UnavailableError as error:
        logger.info("waiting for a quorum: %s", error)


def create_witness(config: Config, role: Role | None = None) -> Witness:
    """Return this machine's witness of the cell `config.cell_index`."""
    return Witness(
        config.data_directory / f"witness-{load_cell_id(config).hex()}.bin",
        config.get_own_cell().replica_addresses,
        load_security(config, role),
        shares_ledger_disk=config.has_ledger_node(config.cell_index),
    )


def run_role(
    config: Config,
    role: Role,
    admin_port: int,
    serve: Callable[[Clients], Awaitable[None]],
    check_health: Callable[[CellClients], Awaitable[None]] = check_quorum,
    collector: GarbageCollector | None = None,
    log_name: str | None = None,
) -> None:
    """Run `serve` with logging, clients of the ledger and `admin_port` plus the cell's offset."""
    cell_index = 0 if role in (Role.LEARNER, Role.DASHBOARD) else config.cell_index
    cell_config = config.select_cell(cell_index)
    admin_port = cell_config.get_cell_port(admin_port)

    async def serve_with_admin_port() -> None:
        (collector or GarbageCollector()).start_timer()
        async with (
            open_clients(config, role) as clients,
            serve_admin_port(config, admin_port, partial(check_health, clients.cells[cell_index])),
            contextlib.AsyncExitStack() as stack,
        ):
            if role in WITNESS_ROLES:
                witness = create_witness(cell_config, role)
                clients.cells[cell_index].ledger.on_commit_point = witness.add_point
                await stack.enter_async_context(witness.run_in_background())
            await serve(clients)

    configure_logging(config.log, _add_cell_suffix(cell_config, log_name or role))
    reduce_garbage_collection()
    run_event_loop(run_until_signal(serve_with_admin_port()))


def build_store_marker(config: Config, node_index: int) -> StoreMarker:
    directory = config.get_node_directory(node_index) / STORE_DIRECTORY_NAME
    # A copy of a local cluster may run beside the original, with the same cluster ID.
    key = load_secret(config, Credential.CLUSTER_ID) + bytes(directory.absolute())
    path = find_marker_directory(config) / f"{compute_digest(key).hex()}.store-marker"
    return StoreMarker(directory, path, config.get_replacement_count(node_index))


def build_replica_options(config: Config, node_index: int) -> "ReplicaOptions":
    from rollex.ledger.replica.server import ReplicaOptions

    cell, record_name = config.get_own_cell(), f"{load_cell_id(config).hex()}-{node_index}"
    records = config.source.path.parent / _START_RECORD_DIRECTORY_NAME if config.source else None
    return ReplicaOptions(
        node_index=node_index,
        directory=config.get_node_directory(node_index) / REPLICA_DIRECTORY_NAME,
        marker_directory=find_marker_directory(config),
        listen_address=_get_listen_address(config, cell.replica_addresses[node_index]),
        replica_addresses=cell.replica_addresses,
        security=load_security(config, Role.LEDGER, is_server=True),
        load_signer=create_signer_loader(config),
        store_marker=build_store_marker(config, node_index),
        checkpoint_record_path=config.get_checkpoint_record_path(node_index),
        witness_wait_ms=_WITNESS_WAIT_MS,
        replacement_count=config.get_replacement_count(node_index),
        load_replacement_counts=create_count_loader(config),
        start_record_path=records / record_name if records else None,
    )


def run_replica_process(config: Config) -> None:
    from rollex.ledger.replica.archiver import archive_every_run
    from rollex.ledger.replica.reconciler import run_reconciler
    from rollex.ledger.replica.root_barrier import RootBarrier
    from rollex.ledger.replica.server import run_replica

    node_index = config.get_node_index()
    options = build_replica_options(config, node_index)
    check_directory_is_prepared(config, options.directory)

    async def run_leader_tasks(clients: Clients) -> None:
        index, cell = config.cell_index, clients.cells[config.cell_index]
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(
                archive_every_run(lambda: create_clients(config, Role.LEDGER).cells[index])
            )
            if index > 0:
                urls = config.get_own_cell().gateway_urls
                tasks.create_task(run_reconciler(clients.ledger, cell.ledger, index, urls))

    async def serve(clients: Clients) -> None:
        index = config.cell_index
        barrier = RootBarrier(clients.ledger, index) if index > 0 else None
        leader_task = partial(run_leader_tasks, clients)
        await serve_until_replaced(
            config, run_replica(options, leader_task=leader_task, root_barrier=barrier)
        )

    async def check_health(clients: CellClients) -> None:
        status = (await clients.ledger.get_node_statuses())[node_index]
        reason = (
            "the replica does not answer" if status is None else status.describe_waiting_reason()
        )
        if reason is not None:
            raise UnavailableError(reason)

    name = f"replica-{node_index}"
    run_role(config, Role.LEDGER, config.admin.replica_port, serve, check_health, log_name=name)


def run_store_process(config: Config) -> None:
    from rollex.ledger.blobstore.server import StoreOptions, run_store

    node_index, cell = config.get_node_index(), config.get_own_cell()
    options = StoreOptions(
        node_index=node_index,
        directory=config.get_node_directory(node_index) / STORE_DIRECTORY_NAME,
        listen_address=_get_listen_address(config, cell.store_addresses[node_index]),
        store_addresses=cell.store_addresses,
        replica_addresses=cell.replica_addresses,
        security=load_security(config, Role.LEDGER, is_server=True),
        marker=build_store_marker(config, node_index),
    )

    check_directory_is_prepared(config, options.directory.with_name(REPLICA_DIRECTORY_NAME))

    async def serve(_clients: Clients) -> None:
        await serve_until_replaced(config, run_store(options))

    async def check_health(_clients: CellClients) -> None:
        if REGISTRY.get_sample_value("rollex_store_disk_fault"):
            raise UnavailableError("the store's disk fails or hangs")
        if not REGISTRY.get_sample_value("rollex_store_current"):
            raise UnavailableError("the store is registering or repairing its blobs")
        if overdue_count := REGISTRY.get_sample_value("rollex_store_overdue_blobs"):
            raise UnavailableError(f"the store lacks {overdue_count:.0f} live blobs")

    # The parent is locked, because only `disk` may create the store's own directory.
    with lock_directory(options.directory.parent):
        name = f"store-{node_index}"
        run_role(config, Role.LEDGER, config.admin.store_port, serve, check_health, log_name=name)


def run_gateway_process(config: Config, process_index: int = 0) -> None:
    from rollex.gateway.metrics import count_connected_workers
    from rollex.gateway.server import GatewayOptions, run_gateway
    from rollex.gateway.weights import Relay, WeightServiceOptions
    from rollex.huge_pages import HeapCollapser
    from rollex.weights.swarm.pacing import BYTES_PER_MBIT

    gateway, port = config.gateway, config.get_cell_port(config.gateway.port)
    # Each process of each cell paces itself, so each gets an equal share of every egress limit.
    cell_count = len(config.list_cell_indexes(Role.GATEWAY))
    bytes_per_mbit = BYTES_PER_MBIT / (gateway.process_count * cell_count)
    egress_mbit_s = gateway.weight_egress_mbit_s
    socket_name = f"rollex-weights-{config.listen_host[:64]}-{port}"
    weight_options = WeightServiceOptions(
        egress_bytes_per_s=None if egress_mbit_s is None else egress_mbit_s * bytes_per_mbit,
        relays=tuple(Relay(r.url, r.egress_mbit_s * bytes_per_mbit) for r in gateway.relays),
        allow_private_peers=gateway.allow_private_peers or is_loopback(config.listen_host),
        cell_index=config.cell_index,
        sibling_socket_name=socket_name if gateway.process_count > 1 else None,
    )
    options = GatewayOptions(
        host=config.listen_host,
        port=port,
        ssl_context=load_public_context(config),
        process_count=gateway.process_count,
        gateway_urls=config.get_own_cell().gateway_urls,
        # A supplied certificate is signed by a public CA, which the default context trusts.
        client_context=None if gateway.certificate_file else load_client_context(config),
        weights=weight_options,
    )

    async def serve(clients: Clients) -> None:
        cell = clients.cells[config.cell_index]
        HeapCollapser().start_timer()
        await run_gateway(options, cell.ledger, cell.blobs, clients.cells[0])

    async def check_health(clients: CellClients) -> None:
        if REGISTRY.get_sample_value("rollex_gateway_isolated"):
            raise UnavailableError("only other gateways reach the ledger or two blob stores")
        await check_quorum(clients)

    admin_port = config.get_gateway_admin_port(process_index)
    collector = GarbageCollector(lambda: HEAP_BLOCKS_PER_WORKER * count_connected_workers())
    run_role(config, Role.GATEWAY, admin_port, serve, check_health, collector=collector)


def build_verifier_options(config: Config, cache_directory: Path | None) -> "VerifierOptions":
    from rollex.verifier.service import VerifierOptions

    voter = load_voter(config)
    return VerifierOptions(
        cache_directory,
        create_store_probe(config, Role.VERIFIER),
        voter.host,
        voter.required_hosts,
        voter.is_standby,
        config.verifier.tests_scoring_cases,
        config.verifier.max_memory_mb is not None
        or len(config.list_cell_indexes(Role.VERIFIER)) > 1,
    )


def run_verifier_process(config: Config, create_runner: RunnerFactory | None = None) -> None:
    from rollex.execution.pool import PoolOptions
    from rollex.verifier.pools import PoolSizes, Runners, start_runners
    from rollex.verifier.service import run_verifier
    from rollex.weights.cache.memory import read_memory_limit

    directory = config.data_directory / _add_cell_suffix(config, "verifier")
    # Its own cell's stores have the payloads, and those of cell 0 the weights.
    probes = {
        index: create_store_probe(config.select_cell(index), Role.VERIFIER)
        for index in {0, config.cell_index}
    }
    options = build_verifier_options(config, directory / "weights")
    core_count = count_usable_cores() // (_CORES_PER_STANDBY_SLOT if options.is_standby else 1)
    verifier = config.verifier
    # The machine's cores and memory are divided among the verifiers of its cells.
    cell_count = len(config.list_cell_indexes(Role.VERIFIER))
    core_count = max(1, (verifier.core_count or core_count) // cell_count)
    memory_bytes = verifier.max_memory_mb and verifier.max_memory_mb * 10**6
    if cell_count > 1:
        memory_bytes = (memory_bytes or read_memory_limit() * 3 // 4) // cell_count
    gpu_memory_mb = verifier.max_gpu_memory_mb
    sizes = PoolSizes(core_count, verifier.rescore_process_count, verifier.audit_process_count)
    pool_options = PoolOptions(
        slot_count=verifier.process_count or core_count,
        device=verifier.device,
        max_memory_bytes=memory_bytes,
        max_gpu_memory_bytes=gpu_memory_mb and gpu_memory_mb * 10**6 // cell_count,
    )

    async def start_processes(run: RunDescription) -> Runners:
        return await start_runners(run, pool_options, sizes)

    async def serve(clients: Clients) -> None:
        cell = clients.cells[config.cell_index]
        await log_missing_quorum(cell)
        await run_verifier(
            options, cell.ledger, cell.blobs, create_runner or start_processes, clients.blobs
        )

    async def check_stores(cell_index: int) -> None:
        try:
            async with asyncio.timeout(HEALTH_TIMEOUT_S):
                await probes[cell_index].wait_for_answer()
        except TimeoutError:
            raise UnavailableError(
                f"no blob store of cell {cell_index} answered within {HEALTH_TIMEOUT_S:g} s"
            ) from None

    async def check_health(clients: CellClients) -> None:
        await check_quorum(clients)
        await asyncio.gather(*map(check_stores, probes))

    with lock_directory(directory):
        run_role(config, Role.VERIFIER, config.admin.verifier_port, serve, check_health)


def run_learner_process(config: Config) -> None:
    from rollex.learner.builtin.loop import run_learner
    from rollex.learner.client import LearnerClient

    async def serve(clients: Clients) -> None:
        await log_missing_quorum(clients)
        await check_settings_are_confirmed(config, config.run)
        client = LearnerClient(
            config.run, clients.ledger, clients.blobs, remote_cells=clients.remote_cells
        )
        try:
            await run_learner(client, config.learner)
        except Exception as error:
            await client.report_error(error)
            raise
        finally:
            await client.close()

    run_role(config, Role.LEARNER, config.admin.learner_port, serve)


def _add_cell_suffix(config: Config, name: str) -> str:
    """At most one cell of a machine has no port offset, so the results differ on a machine."""
    return f"{name}-cell-{config.cell_index}" if config.get_own_cell().port_offset else name


def _get_listen_address(config: Config, own_address: str) -> str:
    return format_address(config.listen_host or "::", parse_address(own_address)[1])
