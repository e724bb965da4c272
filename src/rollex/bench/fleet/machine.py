"""One simulated machine, from its arrival to its departure."""

import asyncio
import ipaddress
import math
from collections.abc import Callable
from urllib.parse import urlsplit

import aiohttp
from nacl.signing import SigningKey

from rollex.bench.fleet.attacks import STANDALONE_KINDS, Attacker
from rollex.bench.fleet.calls import MachineLog
from rollex.bench.fleet.clock import AWAKE_EVENT, CLOCK_SKEW_S
from rollex.bench.fleet.connection import SimulatedLink
from rollex.bench.fleet.context import FleetContext
from rollex.bench.fleet.misbehavior import Misbehavior
from rollex.bench.fleet.network import AccessLink
from rollex.bench.fleet.observer import MachineObserver
from rollex.bench.fleet.peers import SimulatedPeerNetwork
from rollex.bench.fleet.runner import SleepingRunner
from rollex.bench.fleet.slots import SlotMeter
from rollex.bench.fleet.storage import SimulatedStorage
from rollex.bench.fleet.transport import SimulatedTransport
from rollex.bench.workload.adversaries import Adversary, AdversaryKind
from rollex.bench.workload.machines import Machine
from rollex.cluster.config.schema import is_loopback
from rollex.execution.interface import GenerationRunner
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.invites import InviteCode, decode_invite
from rollex.protocol.manifests import Weights
from rollex.protocol.records import RunDescription
from rollex.worker.core import Worker
from rollex.worker.disk import MemoryDisk
from rollex.worker.link import WebSocketLink
from rollex.worker.options import WorkerOptions
from rollex.worker.submission import Submission
from rollex.worker.weights import FollowerOptions, WeightFollower

# On loopback each machine connects from its own address, counted from here, or from this one.
_SHARED_ADDRESS = ipaddress.IPv4Address("127.1.0.1")


class SimulatedMachine:
    """The machines of time 0 connect before it, paused. A clone names its `original`."""

    def __init__(
        self, context: FleetContext, machine: Machine, original: "SimulatedMachine | None" = None
    ) -> None:
        self._context = context
        self._machine = machine
        self._original = original
        self._log = MachineLog(context, machine)
        self._access = AccessLink(machine, context.clock)
        self._misbehavior = Misbehavior(machine.adversary, self._log)
        self._meter = SlotMeter(machine, self._log)
        self._runner = SleepingRunner(machine, self._log, self._meter, self._misbehavior)
        self.observer = MachineObserver(
            self._log, self._meter, self._runner, self._misbehavior, self._handle_submission
        )
        code = context.shard.invites.get(machine.account)
        self._invite = decode_invite(code) if code else context.open_invite
        self._key = SigningKey.generate()
        self._disk = MemoryDisk(context.problem_sets)
        cached = map(context.earlier_weights.get, context.shard.list_cached_versions(machine))
        self._cached_weights = next(cached, None)
        self._storage = SimulatedStorage(context.version_pool, next(cached, None))
        self._awake = asyncio.Event()
        self._awake.set()
        self._worker: Worker | None = None
        self._attacker: Attacker | None = None
        self._identity_sample_count = 0

    async def run(self) -> None:
        """Return once the machine has said goodbye, or run until cancelled."""
        machine, clock = self._machine, self._context.clock
        if machine.arrives_at_s > 0 or self._original is not None:
            await clock.sleep_until(machine.arrives_at_s)
        if self._original is not None:
            self._copy_disk(self._original)
        local_host = choose_local_host(self._invite, machine)
        connector = aiohttp.TCPConnector(
            ssl=self._context.ssl_context, local_addr=(local_host, 0) if local_host else None
        )
        sockets = WebSocketLink(connector=connector)
        try:
            async with asyncio.TaskGroup() as group:
                link = SimulatedLink(sockets, self._access, self._log)
                software = group.create_task(self._run_software(link))
                await self._follow_timeline()
                await self._depart(software)
            # The sockets of a silent machine stay open for the rest of the run.
            await self._access.wait_until_up()
        finally:
            self._awake.set()
            self._meter.flush_idle_time()
            await sockets.close()

    def resume_tasks(self) -> None:
        """Let a frozen machine's tasks run, so that they can be cancelled."""
        self._awake.set()

    async def _follow_timeline(self) -> None:
        """Apply time 0, outages and freezes, and return at the time of departure."""
        machine, access = self._machine, self._access
        actions: list[tuple[float, Callable[[], None]]] = [(0.0, self._resume_worker)]
        for outage in machine.list_outages():
            actions += [(outage.start_s, self._begin_outage), (outage.end_s, access.end_outage)]
        for sleep in machine.sleeps:
            actions += [(sleep.start_s, self._awake.clear), (sleep.end_s, self._awake.set)]
        for time_s, action in sorted(actions, key=lambda entry: entry[0]):
            if time_s < machine.departs_at_s:
                await self._context.clock.sleep_until(time_s)
                action()
        if machine.departs_at_s == math.inf:
            await asyncio.Event().wait()
        await self._context.clock.sleep_until(machine.departs_at_s)

    async def _depart(self, software: asyncio.Task[None]) -> None:
        if self._machine.says_goodbye and self._access.is_up and self._worker is not None:
            self._worker.stop()
            await asyncio.wait([software], timeout=2 * self._access.rtt_s + 1)
        else:
            self._begin_outage()
        self.resume_tasks()
        software.cancel()

    def _resume_worker(self) -> None:
        if self._worker is not None:
            self._worker.set_paused(False)

    def _begin_outage(self) -> None:
        self._access.begin_outage()
        self.observer.set_connected(False)

    async def _run_software(self, link: SimulatedLink) -> None:
        machine, adversary = self._machine, self._machine.adversary
        CLOCK_SKEW_S.set(machine.hardware.clock_skew_s)
        AWAKE_EVENT.set(self._awake if machine.sleeps else None)
        async with asyncio.TaskGroup() as group:
            if adversary is not None:
                group.create_task(self._run_attacker(adversary, link))
            await group.create_task(self._run_worker(link))
            while self._is_sybil() and machine.is_online(self._context.clock.get_time_s()):
                self._open_new_account()
                await group.create_task(self._run_worker(link))

    async def _run_attacker(self, adversary: Adversary, link: SimulatedLink) -> None:
        await self._context.clock.sleep_until(adversary.start_s)
        if adversary.kind in STANDALONE_KINDS and self._worker is not None:
            self._worker.stop()
        self._attacker = Attacker(
            adversary, self._invite, self._key, link, self._log, self._misbehavior
        )
        await self._attacker.run_attack()

    async def _run_worker(self, link: SimulatedLink) -> None:
        """Run the shipped worker until it is stopped or banned."""
        self._worker = Worker(
            self._invite,
            self._key,
            WorkerOptions(name=f"machine-{self._machine.index}"),
            link=link,
            disk=self._disk,
            create_runner=self._get_runner,
            create_follower=self._create_follower,
            observer=self.observer,
        )
        self._worker.set_paused(self._context.clock.get_time_s() < 0)
        try:
            await self._worker.run()
        except RefusedError as error:
            if error.reason is not Reason.BANNED:
                raise
        finally:
            self._worker = None
            self.observer.set_connected(False)

    async def _get_runner(self, description: RunDescription) -> GenerationRunner:
        # A workload has no size for the problem set, and scaled links would overcharge it.
        self._context.problem_sets[description.problems] = self._context.problems
        return self._runner

    def _create_follower(self, on_weights: Callable[[Weights], None]) -> WeightFollower:
        access, log = self._access, self._log
        local_host = choose_local_host(self._invite, self._machine)
        follower = WeightFollower(
            self._storage,
            SimulatedTransport(access, log, local_host),
            FollowerOptions(),
            on_weights,
            SimulatedPeerNetwork(self._machine, access, log, self._misbehavior, local_host),
        )
        if weights := self.observer.newest_weights or self._cached_weights:
            follower.store.add_version(weights)
        return follower

    def _handle_submission(self, submission: Submission) -> None:
        adversary = self._machine.adversary
        if self._attacker is not None:
            self._attacker.follow_submission(submission)
        if adversary is not None and self._is_sybil() and self._worker is not None:
            self._identity_sample_count += 1
            if self._identity_sample_count == adversary.identity_lifetime_samples:
                self._worker.drain()

    def _is_sybil(self) -> bool:
        return self._misbehavior.kind is AdversaryKind.SYBIL and self._misbehavior.is_active

    def _open_new_account(self) -> None:
        self._invite = self._context.open_invite
        self._key = SigningKey.generate()
        self._disk.submissions.clear()
        self._identity_sample_count = 0

    def _copy_disk(self, original: "SimulatedMachine") -> None:
        self._key, self._invite = original._key, original._invite
        self._cached_weights = original.observer.newest_weights or original._cached_weights
        self._disk.highest_version = original._disk.highest_version
        self._disk.submissions.update(original._disk.submissions)
        self._log.submissions.update(original._log.submissions)


def choose_local_host(invite: InviteCode, machine: Machine) -> str | None:
    """Return the source address, or None if the gateways are on other hosts."""
    if not is_loopback(urlsplit(invite.gateway_urls[0]).hostname or ""):
        return None
    offset = 0 if machine.hardware.has_shared_address else 1 + machine.index
    return str(_SHARED_ADDRESS + offset)
