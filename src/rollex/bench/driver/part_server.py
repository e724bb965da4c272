"""Serves one machine's part of one `cluster` run to its coordinator."""

import asyncio
import contextlib
import os
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import msgspec

from rollex.bench.driver.part import FleetProgress, LocalPart
from rollex.bench.driver.remote import FILE_CHUNK_BYTES, Assignment, Method, create_security
from rollex.bench.faults.actions import Action
from rollex.bench.faults.host import NodeHost
from rollex.bench.faults.launcher import HostPaths
from rollex.bench.fleet.context import Shard
from rollex.bench.metrics.report import NodeUsage
from rollex.bench.saturate.machine import SaturationPart
from rollex.bench.saturate.options import Plan
from rollex.bench.workload.machines import Interval
from rollex.cluster.config.schema import CONFIG_FILE_NAME, is_loopback
from rollex.cluster.config.writer import update_config_file
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.transport.addresses import parse_address
from rollex.transport.server import Handler, Request, RpcServer

_PRIVATE_FILE_MODE = 0o600


async def serve_part(address: str, secret: str, directory: Path) -> None:
    """Return, with every process of the part stopped, once the coordinator disconnects."""
    is_disconnected = asyncio.Event()
    async with contextlib.AsyncExitStack() as stack:
        service = _PartService(parse_address(address)[0], directory.absolute(), stack)
        server = RpcServer(
            create_security(secret),
            service.create_handlers(),
            on_disconnect=lambda _connection: is_disconnected.set(),
        )
        stack.callback(server.close)
        await server.listen(address)
        await is_disconnected.wait()


class _PartService:
    def __init__(self, host: str, directory: Path, resources: contextlib.AsyncExitStack) -> None:
        self._host = host
        self._directory = directory
        self._resources = resources
        self._node_host: NodeHost | None = None
        self._part: LocalPart | None = None

    def create_handlers(self) -> dict[int, Handler]:
        saturation = SaturationPart(self._directory)
        self._resources.push_async_callback(saturation.close)
        return {
            Method.READ_CLOCK: _create_handler(self._read_clock, None),
            Method.OPEN_PART: _create_handler(self._open_part, Assignment),
            Method.PERFORM_ACTION: _create_handler(self._perform_action, Action),
            Method.START_FLEET: _create_handler(self._start_fleet, list[Shard]),
            Method.BEGIN_RUN: _create_handler(self._begin_run, tuple[float, Interval]),
            Method.GET_PROGRESS: _create_handler(self._get_progress, None),
            Method.FINISH_RUN: _create_handler(self._finish_run, None),
            Method.LIST_FILES: _create_handler(self._list_files, None),
            Method.READ_FILE: _create_handler(self._read_file, tuple[str, int]),
            Method.INSTALL_FILES: _create_handler(self._install_files, dict[str, bytes]),
            Method.START_PLANS: _create_handler(saturation.start_processes, dict[str, Plan]),
            Method.STOP_PLAN: _create_handler(saturation.stop_process, str),
            Method.READ_CPU_SECONDS: _create_handler(saturation.read_cpu_seconds, None),
        }

    async def _read_clock(self, _argument: None) -> float:
        return time.monotonic()

    async def _open_part(self, assignment: Assignment) -> int:
        """Start the assigned nodes, and return the number of usable cores."""
        if self._part is not None:
            raise RollexError("this part already belongs to a run")
        if assignment.nodes:
            config_path = self._write_config(assignment.files)
            self._node_host = NodeHost(
                assignment.workload,
                config_path,
                self._directory,
                assignment.nodes,
                assignment.rank_server_addresses,
            )
            self._node_host.open()
            self._resources.push_async_callback(self._node_host.close)
        self._part = LocalPart(self._directory, assignment.name, self._node_host)
        self._resources.push_async_callback(self._part.close)
        return len(os.sched_getaffinity(0))

    async def _perform_action(self, action: Action) -> None:
        if self._node_host is None:
            raise RollexError(f"this part does not run {action.node}")
        await self._node_host.perform_action(action)

    async def _start_fleet(self, shards: list[Shard]) -> None:
        await self._get_part().start_fleet(shards)

    async def _begin_run(self, times: tuple[float, Interval]) -> None:
        await self._get_part().begin_run(*times)

    async def _get_progress(self, _argument: None) -> FleetProgress:
        return await self._get_part().get_progress()

    async def _finish_run(self, _argument: None) -> dict[str, NodeUsage]:
        return await self._get_part().finish_run()

    async def _list_files(self, _argument: None) -> list[str]:
        paths = HostPaths(self._directory)
        files = [*paths.history.glob("*"), *paths.logs.glob("*")]
        return [path.relative_to(self._directory).as_posix() for path in files]

    async def _read_file(self, position: tuple[str, int]) -> bytes:
        path, offset = position
        with resolve_inside(self._directory, path).open("rb") as file:
            file.seek(offset)
            return file.read(FILE_CHUNK_BYTES)

    async def _install_files(self, files: dict[str, bytes]) -> None:
        if files:
            self._write_config(files)

    def _get_part(self) -> LocalPart:
        if self._part is None:
            raise RollexError("this part has no assignment yet")
        return self._part

    def _write_config(self, files: dict[str, bytes]) -> Path:
        for relative_path, content in files.items():
            path = resolve_inside(self._directory, relative_path)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.touch(_PRIVATE_FILE_MODE)
            path.write_bytes(content)
        values = {"data_directory": "data"}
        if is_loopback(self._host):
            # Several parts on one machine use the same ports on different addresses.
            values["listen_host"] = self._host
        config_path = self._directory / CONFIG_FILE_NAME
        update_config_file(config_path, values)
        return config_path


def resolve_inside(directory: Path, relative_path: str) -> Path:
    path = (directory / relative_path).resolve()
    if not path.is_relative_to(directory.resolve()):
        raise RollexError(f"path {relative_path!r} is outside {directory}")
    return path


def _create_handler(function: Callable[[Any], Awaitable[Any]], argument_type: Any) -> Handler:
    async def handle_request(request: Request) -> None:
        argument = msgspec.msgpack.decode(request.body, type=argument_type)
        try:
            request.reply(msgspec.msgpack.encode(await function(argument)))
        except (RollexError, OSError) as error:
            raise RefusedError(Reason.CONFLICT, str(error)) from error

    return handle_request
