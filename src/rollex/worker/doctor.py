"""`rollex doctor`: checks each thing that a worker needs, without enrolling or taking work."""

import asyncio
import platform
import shutil
import tempfile
from collections.abc import AsyncIterator
from importlib.metadata import version
from pathlib import Path

import msgspec
from msgspec.structs import replace

from rollex.execution.generation import ProcessGenerationRunner
from rollex.execution.interface import Failure
from rollex.execution.pool import PoolOptions, ProcessRunner
from rollex.plugins import load_entry_point
from rollex.protocol.errors import RollexError
from rollex.protocol.messages import PROTOCOL_VERSION, Ping, Pong
from rollex.protocol.records import RunDescription
from rollex.transport.proxies import describe_route
from rollex.worker.channel import receive_message
from rollex.worker.core import run_self_test
from rollex.worker.directory import read_policy_file
from rollex.worker.disk import MemoryDisk
from rollex.worker.handshake import connect_gateway
from rollex.worker.identity import IDENTITY_FILE_NAME, read_identity, resolve_invite
from rollex.worker.link import WebSocketLink
from rollex.worker.settings import Settings, resolve_settings
from rollex.worker.slots import count_slots
from rollex.worker.status import describe_engine
from rollex.worker.trust import OperatorTrust
from rollex.worker.upgrades import describe_recommendation

GATEWAY_TIMEOUT_S = 10.0


class Finding(msgspec.Struct, frozen=True):
    check: str
    is_ok: bool
    detail: str


async def diagnose_worker(directory: Path, invite_text: str | None) -> AsyncIterator[Finding]:
    """Yield findings as they are made. A check that depends on a failed one is skipped."""
    software = f"rollex {version('rollex')}, protocol {PROTOCOL_VERSION}"
    yield Finding("version", True, f"{software}, Python {platform.python_version()}")
    yield _check_directory(directory)
    yield _check_identity(directory)
    try:
        invite = resolve_invite(directory, invite_text)
        trust = OperatorTrust(invite, MemoryDisk())
        link = WebSocketLink(trust.create_ssl_context())
    except RollexError as error:
        yield Finding("invite", False, str(error))
        return
    yield Finding("invite", True, f"names {len(invite.gateway_urls)} gateway(s)")
    try:
        results = await asyncio.gather(
            *(_check_gateway(link, url, trust) for url in invite.gateway_urls)
        )
    finally:
        await link.close()
    for finding, _ in results:
        yield finding
    if description := next((result for _, result in results if result is not None), None):
        if recommendation := describe_recommendation(description.releases):
            yield Finding("release", True, recommendation)
        async for finding in _check_plugins(directory, description):
            yield finding


def _check_directory(directory: Path) -> Finding:
    existing = next(path for path in (directory, *directory.absolute().parents) if path.exists())
    try:
        with tempfile.TemporaryFile(dir=existing) as file:
            file.write(b"rollex")
        free_gb = shutil.disk_usage(existing).free / 1e9
    except OSError as error:
        return Finding("disk", False, f"cannot write to {existing}: {error.strerror}")
    return Finding("disk", True, f"{directory} is writable, with {free_gb:.1f} GB free")


def _check_identity(directory: Path) -> Finding:
    path = directory / IDENTITY_FILE_NAME
    if not path.exists():
        return Finding("identity", True, f"the first start will create {path}")
    try:
        return Finding("identity", True, f"{read_identity(path).public_key.hex()} in {path}")
    except RollexError as error:
        return Finding("identity", False, str(error))


async def _check_gateway(
    link: WebSocketLink, url: str, trust: OperatorTrust
) -> tuple[Finding, RunDescription | None]:
    route = url
    try:
        route = describe_route(url)
        handshake = await connect_gateway(link, url, trust, GATEWAY_TIMEOUT_S)
        connection, run = handshake.connection, handshake.run
        try:
            connection.send(msgspec.msgpack.encode(Ping()))
            pong = await asyncio.wait_for(receive_message(connection), GATEWAY_TIMEOUT_S)
        finally:
            await connection.close()
    except TimeoutError:
        detail = f"no answer in {GATEWAY_TIMEOUT_S:g} s; a firewall may be dropping the packets"
        return Finding("gateway", False, f"{route}: {detail}"), None
    except RollexError as error:
        return Finding("gateway", False, f"{route}: {error}"), None
    if pong != Pong(is_ledger_reachable=True):
        return Finding("gateway", False, f"{route} answers, but its ledger does not"), run
    return Finding("gateway", True, f"{route} answers, and the operator signed its run"), run


async def _check_plugins(directory: Path, run: RunDescription) -> AsyncIterator[Finding]:
    """Only an enrolled worker may download the policy's file, so a sample may replace it."""
    content = read_policy_file(directory, run.policy_file) if run.policy_file else None
    has_sample = run.policy_file is not None and content is None
    try:
        settings, _ = resolve_settings(directory, {}, is_reset=False)
        options = settings.build_pool_options(is_threaded=run.is_threaded)
        if has_sample:
            factory = load_entry_point("rollex.policies", run.policy.name)
            if not hasattr(factory, "create_sample_file"):
                yield Finding("determinism", True, "the first start downloads and tests the policy")
                return
            content = factory.create_sample_file()
        if content is not None:
            run = replace(run, policy=run.policy.add_policy_file(content))
        one_process = replace(options, slot_count=1)
        runner = await ProcessGenerationRunner.start(run.policy, None, run.sampling, one_process)
        try:
            if not has_sample:
                await run_self_test(runner, run)
            tool_findings = [await _check_tools(runner, run, settings)] if run.tools else []
        finally:
            await runner.close()
    except RollexError as error:
        yield Finding("determinism", False, str(error))
        return
    result = "gives the operator's result"
    if has_sample:
        result = "is exact on a sample model; the first start downloads and tests the run's"
    yield Finding("determinism", True, f"policy {run.policy.name!r} {result}")
    sample_count = None if has_sample else options.slot_count * count_slots(runner)
    yield Finding("engine", True, describe_engine(runner.device_name, options, sample_count))
    yield await _check_scoring(run, settings)
    for finding in tool_findings:
        yield finding


async def _check_tools(
    runner: ProcessGenerationRunner, run: RunDescription, settings: Settings
) -> Finding:
    result = await runner.enable_tools(run.tools, may_run_code=settings.run_code)
    if isinstance(result, Failure):
        return Finding("tools", True, f"gets no problem that needs one, because {result.detail}")
    return Finding("tools", True, f"runs {', '.join(repr(spec.name) for spec in run.tools)}")


async def _check_scoring(run: RunDescription, settings: Settings) -> Finding:
    try:
        options = PoolOptions(device=None)
        runner = await ProcessRunner.start(run.policy, run.environment, run.sampling, options)
    except RollexError as error:
        return Finding("scoring", True, f"left to the operator, because {error}")
    await runner.close()
    if runner.runs_code and not settings.run_code:
        return Finding("scoring", True, "left to the operator, because of --no-run-code")
    behavior = "runs generated code in a sandbox" if runner.runs_code else "runs no generated code"
    return Finding("scoring", True, f"environment {run.environment.name!r} {behavior}")
