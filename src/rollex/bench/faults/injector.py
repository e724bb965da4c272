"""Injects a workload's faults at their times, undoes them, and records them in the history."""

import asyncio
import contextlib
import logging
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from contextlib import AbstractAsyncContextManager

from rollex.bench.faults import actions
from rollex.bench.faults.actions import LEARNER, Action, Host
from rollex.bench.faults.topology import (
    LEDGER_NODES,
    Link,
    get_node_index,
    is_ledger_node,
    list_candidates,
    list_crossing_links,
    list_machine_nodes,
    list_reply_links,
)
from rollex.bench.history import records
from rollex.bench.history.files import Recorder
from rollex.bench.workload.faults import DiskState, Fault, FaultKind
from rollex.bench.workload.schema import Workload
from rollex.ledger.client.replicas import LedgerClient

# If no node leads for this long, "ledger:leader" is the one with the longest log.
LEADER_SEARCH_TIMEOUT_S = 3.0
LEADER_POLL_INTERVAL_S = 0.05

_DISABLING_KINDS = (FaultKind.KILL, FaultKind.POWER_LOSS, FaultKind.PAUSE, FaultKind.DISK_FULL)
_logger = logging.getLogger(__name__)


class Injector:
    """`hosts` maps each node to its machine. A node heals when the last fault on it ends."""

    def __init__(
        self,
        workload: Workload,
        hosts: Mapping[str, Host],
        ledger: LedgerClient,
        recorder: Recorder,
    ) -> None:
        self._workload = workload
        self._hosts = hosts
        self._ledger = ledger
        self._recorder = recorder
        self._kill_counts: Counter[str] = Counter()
        self._pause_counts: Counter[str] = Counter()
        self._condition_values: dict[tuple[str, str], list[float]] = defaultdict(list)
        # Keeps two faults from changing one disk at the same time.
        self._disk_lock = asyncio.Lock()
        self._trigger_lock = asyncio.Lock()

    async def run_faults(self, started_at: float) -> None:
        """Return when every fault has been undone. `started_at` is time 0 of the run."""
        async with asyncio.TaskGroup() as group:
            for index, fault in enumerate(self._workload.faults):
                group.create_task(self._run_fault(fault, started_at + fault.at_s, f"fault-{index}"))

    @contextlib.asynccontextmanager
    async def apply_fault(self, fault: Fault, copy_name: str = "") -> AsyncIterator[list[str]]:
        """Keep `fault` in force inside the block, and yield the nodes that it targets.

        For an old disk, `copy_name` names an earlier `CopyDisk`.
        """
        async with contextlib.AsyncExitStack() as stack:
            async with self._hold_learner(fault):
                nodes = await self.find_nodes(fault.target)
                # A partition can change the leader, so `fault.peers` is resolved only once.
                is_partition = fault.kind is FaultKind.PARTITION
                peers = await self.find_nodes(fault.peers) if is_partition else []
                invoked_at = time.monotonic()
                await stack.enter_async_context(self._create_effect(fault, nodes, peers, copy_name))
                injection_s = time.monotonic() - invoked_at
            _logger.info("injected %s on %s", fault.kind, ", ".join(nodes))
            disabled_nodes = [
                get_node_index(node)
                for node in nodes
                if is_ledger_node(node) and fault.kind in _DISABLING_KINDS
            ]
            cut_node_pairs = self._list_cut_node_pairs(nodes, peers)
            try:
                yield nodes
            finally:
                self._recorder.append(
                    records.Fault(
                        invoked_at,
                        time.monotonic(),
                        fault.kind.value,
                        fault.target,
                        disabled_nodes,
                        fault.safety_only,
                        injection_s,
                        cut_node_pairs=cut_node_pairs,
                    )
                )

    async def find_nodes(self, selector: str) -> list[str]:
        """Return the nodes that a `target` or `peers` value names at this moment."""
        if selector == "ledger:leader":
            node = await self._find_leader()
        elif selector == "ledger:follower":
            leader = await self._find_leader()
            node = next(node for node in LEDGER_NODES if node != leader)
        elif selector == "ledger:oldest":
            statuses = await self._ledger.get_node_statuses()
            uptimes = [status.uptime_s if status else -1 for status in statuses]
            node = LEDGER_NODES[uptimes.index(max(uptimes))]
        else:
            return list_candidates(self._workload, selector)
        return list_machine_nodes(self._workload, [node])

    async def perform_actions(self, node_actions: Iterable[Action]) -> None:
        await asyncio.gather(
            *(self._hosts[action.node].perform_action(action) for action in node_actions)
        )

    async def _run_fault(self, fault: Fault, starts_at: float, copy_name: str) -> None:
        # Which node will lead is not known yet, so every candidate's disk is copied.
        copied_nodes = []
        if fault.disk_age_s is not None:
            copied_nodes = list_candidates(self._workload, fault.target)
            await asyncio.sleep(starts_at - fault.disk_age_s - time.monotonic())
            await self.perform_actions(actions.CopyDisk(node, copy_name) for node in copied_nodes)
        await asyncio.sleep(starts_at - time.monotonic())
        async with self.apply_fault(fault, copy_name):
            ends_at = time.monotonic() + fault.duration_s
            if fault.replace_after_s is not None:
                await asyncio.sleep(fault.replace_after_s)
                await self.perform_actions([actions.ReplaceLearner(LEARNER)])
            await asyncio.sleep(ends_at - time.monotonic())
        await self.perform_actions(actions.DeleteCopy(node, copy_name) for node in copied_nodes)

    async def _find_leader(self) -> str:
        deadline = time.monotonic() + LEADER_SEARCH_TIMEOUT_S
        while True:
            ranks = [
                (status.role == "leader", status.term, status.last_index) if status else (False,)
                for status in await self._ledger.get_node_statuses()
            ]
            if max(ranks)[0] or time.monotonic() > deadline:
                return LEDGER_NODES[ranks.index(max(ranks))]
            await asyncio.sleep(LEADER_POLL_INTERVAL_S)

    @contextlib.asynccontextmanager
    async def _hold_learner(self, fault: Fault) -> AsyncIterator[None]:
        if fault.trigger is None:
            yield
            return
        async with self._trigger_lock:
            try:
                await self.perform_actions([actions.HoldLearner(LEARNER, fault.trigger)])
                yield
            finally:
                await self.perform_actions([actions.HoldLearner(LEARNER, None)])

    def _create_effect(
        self, fault: Fault, nodes: list[str], peers: list[str], copy_name: str
    ) -> AbstractAsyncContextManager[None]:
        match fault.kind:
            case FaultKind.KILL | FaultKind.POWER_LOSS:
                return self._kill_nodes(fault, nodes, copy_name)
            case FaultKind.PAUSE:
                return self._pause_nodes(nodes)
            case FaultKind.PARTITION:
                return self._partition_nodes(fault, nodes, peers)
            case FaultKind.DROP_RESPONSES:
                links = [link for node in nodes for link in list_reply_links(self._workload, node)]
                return self._change_links(links, "reply_drop_probability", fault.probability)
            case FaultKind.SLOW_DISK:
                return self._add_condition(nodes, "fsync_ms", fault.fsync_ms or 0)
            case FaultKind.DISK_FULL:
                return self._add_condition(nodes, "is_disk_full", 1)
            case FaultKind.CLOCK_JUMP:
                return self._add_condition(nodes, "clock_offset_s", fault.offset_s or 0)

    @contextlib.asynccontextmanager
    async def _kill_nodes(
        self, fault: Fault, nodes: list[str], copy_name: str
    ) -> AsyncIterator[None]:
        self._kill_counts.update(nodes)
        await self.perform_actions(map(actions.KillNode, nodes))
        try:
            async with self._disk_lock:
                if fault.kind is FaultKind.POWER_LOSS:
                    await self.perform_actions(map(actions.DropUnsyncedWrites, nodes))
                if fault.disk is not DiskState.INTACT:
                    name = copy_name if fault.disk is DiskState.OLD else None
                    await self.perform_actions(actions.ReplaceDisk(node, name) for node in nodes)
            yield
        finally:
            self._kill_counts.subtract(nodes)
            healed = [node for node in nodes if not self._kill_counts[node]]
            await self.perform_actions(map(actions.StartNode, healed))
            await self.perform_actions(
                actions.PauseNode(node) for node in healed if self._pause_counts[node]
            )

    @contextlib.asynccontextmanager
    async def _pause_nodes(self, nodes: list[str]) -> AsyncIterator[None]:
        self._pause_counts.update(nodes)
        try:
            await self.perform_actions(map(actions.PauseNode, nodes))
            yield
        finally:
            self._pause_counts.subtract(nodes)
            await self.perform_actions(
                actions.ResumeNode(node) for node in nodes if not self._pause_counts[node]
            )

    def _list_cut_node_pairs(self, nodes: list[str], peers: list[str]) -> list[tuple[int, int]]:
        senders = list(filter(is_ledger_node, nodes))
        links = list_crossing_links(senders, peers)
        pairs = [list(map(get_node_index, link)) for link in links]
        return sorted({(min(pair), max(pair)) for pair in pairs})

    @contextlib.asynccontextmanager
    async def _partition_nodes(
        self, fault: Fault, nodes: list[str], peers: list[str]
    ) -> AsyncIterator[None]:
        outbound = list(list_crossing_links(nodes, peers))
        inbound = list(list_crossing_links(peers, nodes))
        request_links = outbound if fault.one_way else outbound + inbound
        reply_links = inbound if fault.one_way else outbound + inbound
        async with (
            self._change_links(request_links, "request_block_count", 1),
            self._change_links(reply_links, "reply_block_count", 1),
        ):
            yield

    @contextlib.asynccontextmanager
    async def _change_links(
        self, links: Sequence[Link], name: actions.LinkConditionName, change: float
    ) -> AsyncIterator[None]:
        await self.perform_actions(
            actions.ChangeLink(link.proxy_node, *link, name, change) for link in links
        )
        try:
            yield
        finally:
            await self.perform_actions(
                actions.ChangeLink(link.proxy_node, *link, name, -change) for link in links
            )

    @contextlib.asynccontextmanager
    async def _add_condition(
        self, nodes: list[str], name: actions.NodeConditionName, value: float
    ) -> AsyncIterator[None]:
        """The values of overlapping faults add up."""

        async def set_sums() -> None:
            await self.perform_actions(
                actions.SetCondition(node, name, sum(self._condition_values[node, name]))
                for node in nodes
            )

        for node in nodes:
            self._condition_values[node, name].append(value)
        try:
            await set_sums()
            yield
        finally:
            for node in nodes:
                self._condition_values[node, name].remove(value)
            await set_sums()
