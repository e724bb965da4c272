"""Draws a fleet from a workload. The same workload and seed give the same fleet."""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from random import Random

from rollex.bench.workload import events
from rollex.bench.workload.machines import (
    Fleet,
    Hardware,
    Interval,
    Machine,
    Router,
    merge_intervals,
)
from rollex.bench.workload.schema import FleetTable, MachineClass, Workload

# Adversaries avoid this many of the largest accounts, unless `select` names a rank.
PROTECTED_ACCOUNT_COUNT = 10

_SECONDS_PER_HOUR = 3600
_LAPTOP_CLASS_NAME = "laptop"


def draw_fleet(workload: Workload) -> Fleet:
    return _FleetBuilder(workload).build_fleet()


def apportion_total(total: int, weights: Sequence[float]) -> list[int]:
    """Split `total` in proportion to `weights` by the largest remainder method."""
    scale = total / sum(weights)
    quotas = [weight * scale for weight in weights]
    counts = [math.floor(quota) for quota in quotas]
    by_remainder = sorted(range(len(quotas)), key=lambda index: counts[index] - quotas[index])
    for index in by_remainder[: total - sum(counts)]:
        counts[index] += 1
    return counts


def compute_account_sizes(fleet: FleetTable) -> list[int]:
    """Return the number of machines of each account, largest first."""
    weights = [rank**-fleet.account_zipf_exponent for rank in range(1, fleet.account_count + 1)]
    return [
        1 + count for count in apportion_total(fleet.worker_count - fleet.account_count, weights)
    ]


def _format_account_name(rank: int) -> str:
    return f"account-{rank}"


def _draw_router(machine_class: MachineClass, random: Random) -> Router:
    reachable_share = machine_class.reachable_share
    punchable_share = (1 - reachable_share) * machine_class.punchable_share
    thresholds = [reachable_share, reachable_share + punchable_share, 1.0]
    return random.choices(list(Router), cum_weights=thresholds)[0]


class _FleetBuilder:
    """A discrete-event simulation: an event selects among the machines online at its start."""

    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._random = Random(workload.seed)
        self._machines: list[Machine] = []
        self._skipped_entries: list[str] = []
        self._action_heap: list[tuple[float, int, Callable[[], None]]] = []
        self._sequence = itertools.count()
        self._add_initial_machines()
        self._initial_machines = list(self._machines)
        self._established_accounts = [m.account for m in self._machines if not m.is_new_account]

    def build_fleet(self) -> Fleet:
        self._assign_adversaries()
        for index, event in enumerate(self._workload.events):
            self._schedule_action(event.at_s, partial(self._apply_event, index, event))
        while self._action_heap:
            heapq.heappop(self._action_heap)[2]()
        for machine in self._machines:
            machine.sleeps = merge_intervals(machine.sleeps)
        self._select_protocol_only_machines()
        return Fleet(self._machines, self._skipped_entries)

    def _select_protocol_only_machines(self) -> None:
        """Adversaries, clones and machines with link events always run the shipped worker."""
        share = self._workload.fleet.protocol_only_share
        cloned_indexes = {machine.original_index for machine in self._machines}
        for machine in self._machines:
            machine.is_protocol_only = self._random.random() < share and not (
                machine.adversary
                or machine.identity_index in cloned_indexes
                or machine.list_outages()
                or machine.slowdowns
            )

    def _schedule_action(self, time_s: float, action: Callable[[], None]) -> None:
        if time_s < self._workload.duration_s:
            heapq.heappush(self._action_heap, (time_s, next(self._sequence), action))

    def _add_initial_machines(self) -> None:
        fleet, classes = self._workload.fleet, self._workload.classes
        counts = apportion_total(fleet.worker_count, [entry.share for entry in classes])
        shuffled_classes = [
            entry for entry, count in zip(classes, counts, strict=True) for _ in range(count)
        ]
        self._random.shuffle(shuffled_classes)
        established_count = fleet.worker_count - round(fleet.new_account_share * fleet.worker_count)
        for rank, size in enumerate(compute_account_sizes(fleet), start=1):
            is_new = len(self._machines) >= established_count
            for _ in range(size):
                self._add_machine(
                    0.0, _format_account_name(rank), is_new, True, shuffled_classes.pop()
                )

    def _add_machine(
        self,
        time_s: float,
        account: str | None,
        is_new_account: bool,
        has_weights: bool,
        machine_class: MachineClass | None = None,
    ) -> Machine:
        """With no `account` the machine opens its own, and with no class it draws one."""
        classes, index = self._workload.classes, len(self._machines)
        if machine_class is None:
            (machine_class,) = self._random.choices(classes, [entry.share for entry in classes])
        hardware = self._draw_hardware(machine_class)
        account = account or f"newcomer-{index}"
        machine = Machine(index, hardware, account, is_new_account, has_weights, time_s)
        self._machines.append(machine)
        self._draw_sleeps(machine)
        departs_at_s = time_s + self._draw_wait_s(self._workload.churn.rate_per_hour)
        self._schedule_action(departs_at_s, partial(self._replace_machine, machine, departs_at_s))
        return machine

    def _draw_hardware(self, machine_class: MachineClass) -> Hardware:
        random, fleet = self._random, self._workload.fleet
        router = _draw_router(machine_class, random)
        return Hardware(
            class_name=machine_class.name,
            seconds_per_sample=machine_class.seconds_per_sample.draw_value(random),
            slot_count=machine_class.concurrency,
            download_mbit_s=machine_class.download_mbit_s.draw_value(random),
            upload_mbit_s=machine_class.upload_mbit_s.draw_value(random),
            rtt_s=machine_class.rtt_ms.draw_value(random) / 1000,
            router=router,
            upload_cap_share=fleet.upload_cap_share * (random.random() < fleet.peer_serving_share),
            has_shared_address=random.random() < fleet.shared_address_share,
            clock_skew_s=random.uniform(-1, 1) * fleet.max_clock_skew_s,
        )

    def _draw_wait_s(self, rate_per_hour: float) -> float:
        if rate_per_hour == 0:
            return math.inf
        return self._random.expovariate(rate_per_hour / _SECONDS_PER_HOUR)

    def _draw_sleeps(self, machine: Machine) -> None:
        """Laptops sleep at random; if no class has that name, every machine does."""
        churn = self._workload.churn
        has_laptops = any(entry.name == _LAPTOP_CLASS_NAME for entry in self._workload.classes)
        is_exempt = has_laptops and machine.hardware.class_name != _LAPTOP_CLASS_NAME
        if churn.sleep_s is None or is_exempt:
            return
        start_s = machine.arrives_at_s + self._draw_wait_s(churn.sleep_rate_per_hour)
        while start_s < self._workload.duration_s:
            end_s = start_s + churn.sleep_s.draw_value(self._random)
            machine.sleeps.append(Interval(start_s, end_s))
            start_s = end_s + self._draw_wait_s(churn.sleep_rate_per_hour)

    def _replace_machine(self, machine: Machine, time_s: float) -> None:
        if machine.departs_at_s < math.inf:
            return
        churn = self._workload.churn
        machine.departs_at_s = time_s
        machine.says_goodbye = self._random.random() < churn.graceful_share
        is_returning = self._random.random() < churn.returning_share
        account = self._draw_established_account() if is_returning else None
        arrival = self._add_machine(time_s, account, not is_returning, is_returning)
        if is_returning and churn.returning_age_s is not None:
            missed_s = max(0.0, churn.returning_age_s.draw_value(self._random) - time_s)
            arrival.missed_version_count = int(missed_s / self._workload.learner.step_interval_s)

    def _draw_established_account(self) -> str:
        accounts = self._established_accounts or [f"returning-{len(self._machines)}"]
        return self._random.choice(accounts)

    def _assign_adversaries(self) -> None:
        protected = {_format_account_name(1 + i) for i in range(PROTECTED_ACCOUNT_COUNT)}
        for index, adversary in enumerate(self._workload.adversaries):
            pool = self._list_pool(adversary.select, 0.0)
            is_named = adversary.select.startswith("account_rank:")
            candidates = [
                machine
                for machine in pool
                if machine.adversary is None and (is_named or machine.account not in protected)
            ]
            entry = f"adversaries[{index}]"
            for machine in self._select_machines(entry, adversary.share, len(pool), candidates):
                machine.adversary = adversary

    def _list_pool(self, pool: str, time_s: float) -> list[Machine]:
        online = [machine for machine in self._machines if machine.is_online(time_s)]
        match pool.partition(":"):
            case ("reachable", _, _):
                return [machine for machine in online if machine.hardware.is_reachable]
            case ("new_accounts", _, _):
                return [machine for machine in online if machine.is_new_account]
            case ("single_machine_accounts", _, _):
                sizes = Counter(machine.account for machine in online)
                return [machine for machine in online if sizes[machine.account] == 1]
            case ("class", _, name):
                return [machine for machine in online if machine.hardware.class_name == name]
            case ("account_rank", _, rank):
                account = _format_account_name(int(rank))
                return [machine for machine in online if machine.account == account]
        return online

    def _select_machines(
        self, entry: str, share: float, pool_size: int, candidates: list[Machine]
    ) -> list[Machine]:
        """Draw `share` of the pool, and at least one machine, from `candidates`."""
        if share == 0:
            return []
        if not candidates:
            self._skipped_entries.append(f"{entry} selects no machine")
        count = min(max(1, round(share * pool_size)), len(candidates))
        return self._random.sample(candidates, count)

    def _apply_event(self, index: int, event: events.Event) -> None:
        if isinstance(event, events.FlashCrowd):
            for position in range(event.worker_count):
                time_s = event.at_s + event.duration_s * position / event.worker_count
                self._schedule_action(time_s, partial(self._add_crowd_machine, event, time_s))
        elif isinstance(event, events.MachineEvent):
            pool = self._list_pool(event.select, event.at_s)
            selected = self._select_machines(f"events[{index}]", event.share, len(pool), pool)
            for position, machine in enumerate(selected):
                self._apply_machine_event(event, machine, position / len(selected))

    def _add_crowd_machine(self, event: events.FlashCrowd, time_s: float) -> None:
        if event.new_account_share is None:
            template = self._random.choice(self._initial_machines)
            account = None if template.is_new_account else template.account
        else:
            is_new = self._random.random() < event.new_account_share
            account = None if is_new else self._draw_established_account()
        has_weights = self._random.random() < event.cached_share
        self._add_machine(time_s, account, account is None, has_weights)

    def _apply_machine_event(
        self, event: events.MachineEvent, machine: Machine, progress: float
    ) -> None:
        interval = Interval(event.at_s, event.end_s)
        match event:
            case events.MassDeparture():
                departs_at_s = event.at_s + event.duration_s * progress
                machine.departs_at_s = min(machine.departs_at_s, departs_at_s)
            case events.Sleep():
                machine.sleeps.append(interval)
            case events.Disconnect():
                machine.disconnections.append(interval)
            case events.LinkSlowdown():
                machine.slowdowns.append((interval, event.factor))
            case events.CloneIdentity():
                clone = Machine(
                    index=len(self._machines),
                    hardware=machine.hardware,
                    account=machine.account,
                    is_new_account=machine.is_new_account,
                    arrives_at_s=event.at_s,
                    departs_at_s=event.end_s if event.duration_s else math.inf,
                    original_index=machine.identity_index,
                )
                self._machines.append(clone)
