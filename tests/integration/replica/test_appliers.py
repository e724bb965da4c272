"""The process that applies a replica's log, and the snapshots that come from it."""

import asyncio
import io
import os
import subprocess
import sys

import psutil
import pytest

from rollex.exchange.machine import Exchange
from rollex.ledger.replica import applier_process
from rollex.ledger.replica.applier import Job
from rollex.ledger.replica.applier_client import read_snapshot_chunks, start_applier
from rollex.ledger.replica.core import ReplicaCore
from rollex.ledger.replica.server import ReplicaOptions
from rollex.protocol.errors import RollexError
from rollex.subprocesses import FRAME_HEADER
from tests.support.replicas import TIMEOUT_S
from tests.support.stores import NODE_INDEXES
from tests.support.waiting import wait_until

REPLICA_PROGRAM = """
import asyncio
from rollex.ledger.replica.applier import Job
from rollex.ledger.replica.applier_client import start_applier

async def run_replica():
    async with start_applier(0) as applier:
        applier.send_job(Job())
        await applier.receive_report()
        print("started", flush=True)
        await asyncio.Future()

asyncio.run(run_replica())
"""


def find_applier(node_index):
    arguments = [applier_process.__name__, str(node_index)]
    (process,) = [p for p in psutil.Process().children() if p.cmdline()[3:5] == arguments]
    return process


async def test_replica_stops_if_its_applier_is_killed(ledger):
    await ledger.write_invites(10)
    leader, *_ = await ledger.list_nodes()
    replica_task = ledger.tasks[leader].pop(0)
    find_applier(leader).kill()
    with pytest.raises(RollexError, match="the process that applies the log has ended"):
        await asyncio.wait_for(replica_task, TIMEOUT_S)
    await ledger.write_invites(10)
    await ledger.check_invites()


async def test_leader_with_a_paused_applier_transfers_leadership(ledger):
    leader, *_ = await ledger.list_nodes()
    applier = find_applier(leader)
    applier.suspend()
    await ledger.write_invites(10)
    await ledger.check_invites()
    status = await ledger.wait_for_status(leader, lambda status: status.role == "follower")
    assert status.waiting_reason.startswith("its state machine does not answer")
    applier.resume()
    await ledger.list_nodes()


async def test_leader_with_a_slow_applier_transfers_leadership(ledger, monkeypatch):
    await ledger.stop(*await ledger.list_nodes())
    monkeypatch.setattr(ReplicaOptions, "has_several_hosts", True)
    ledger.start(*NODE_INDEXES)
    leader, *_ = await ledger.list_nodes()
    handle_report = ReplicaCore.handle_report

    def scale_apply_time(core, report):
        if core.node.state.node_index == leader:
            report.apply_time_s *= 10_000
        return handle_report(core, report)

    monkeypatch.setattr(ReplicaCore, "handle_report", scale_apply_time)
    await ledger.write_invites(10)
    await ledger.wait_for_status(leader, lambda status: status.leader_index not in (None, leader))
    await ledger.write_invites(10)
    await ledger.check_invites()


async def test_leadership_reaches_the_only_node_whose_applier_runs(ledger):
    leader, *_ = await ledger.list_nodes()
    for node_index in (leader, (leader + 1) % 3):
        find_applier(node_index).suspend()
    await ledger.write_invites(10)
    await ledger.check_invites()


@pytest.mark.skipif(sys.platform != "linux", reason="needs PR_SET_PDEATHSIG")
async def test_paused_applier_ends_with_a_killed_replica():
    arguments = [sys.executable, "-c", REPLICA_PROGRAM]
    process = await asyncio.create_subprocess_exec(*arguments, stdout=subprocess.PIPE)
    await process.stdout.readline()
    (applier,) = psutil.Process(process.pid).children()
    applier.suspend()
    process.kill()
    # The applier inherits the pipe, so its end shows that both processes have ended.
    await asyncio.wait_for(process.communicate(), TIMEOUT_S)


async def test_applier_ends_with_its_replica(ledger):
    await ledger.list_nodes()
    applier = find_applier(0)
    await ledger.stop(0)
    assert not applier.is_running()


async def test_unknown_snapshot_format_is_reported():
    async with start_applier(0) as applier:
        applier.send_job(Job(snapshot_chunks=[b"\x92\x63\xc0"]))
        with pytest.raises(RollexError, match="snapshot format is 99"):
            await applier.receive_report()


@pytest.mark.parametrize("kept_bytes", [0, 3, FRAME_HEADER.size, 1000])
def test_truncated_snapshot_is_an_error(kept_bytes):
    frame = FRAME_HEADER.pack(2000) + os.urandom(2000)
    assert b"".join(read_snapshot_chunks(io.BytesIO(frame))) == frame[FRAME_HEADER.size :]
    with pytest.raises(ChildProcessError):
        list(read_snapshot_chunks(io.BytesIO(frame[:kept_bytes])))


async def test_stopped_snapshot_child_times_out_and_the_next_snapshot_replaces_it():
    # The state exceeds the pipe's buffer, so the child cannot end before it is read.
    exchange = Exchange()
    exchange.state.cell.secret = bytes(2**21)
    state = exchange.encode_snapshot()
    async with start_applier(0) as applier:
        applier.send_job(Job(snapshot_chunks=[state]))
        await applier.receive_report()

        async def start_snapshot(timeout_s):
            pipe = applier.open_snapshot_pipe(timeout_s)
            applier.send_job(Job(takes_snapshot=True))
            await applier.receive_report()
            return read_snapshot_chunks(pipe)

        chunks = await start_snapshot(0.1)
        [child] = find_applier(0).children()
        child.suspend()
        await wait_until(lambda: child.status() == psutil.STATUS_STOPPED)
        with pytest.raises(TimeoutError):
            list(chunks)
        assert b"".join(await start_snapshot(TIMEOUT_S)) == state
        await wait_until(lambda: not child.is_running())
