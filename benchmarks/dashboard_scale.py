"""Times the dashboard's documents, and their cost to the ledger, with very many accounts and bans.

The state machine runs in this process, with its results encoded and decoded as on the wire.
"""

import asyncio
import random
import time
from collections import defaultdict
from statistics import median

import msgspec
from aiohttp.test_utils import TestClient, TestServer

from rollex.admin.status import CellStatus, ClusterStatus
from rollex.cluster.clients import Clients
from rollex.dashboard.leaderboard import build_leaderboard, read_accounts
from rollex.dashboard.monitor import Monitor
from rollex.dashboard.server import create_dashboard_app
from rollex.exchange.machine import Exchange
from rollex.protocol.queries import GetStatus
from rollex.protocol.records import Account, Ban, BanCause

ACCOUNT_COUNT = 400_000
BAN_COUNT = 100_000


class TimedLedger:
    def __init__(self):
        self.exchange = Exchange()
        self.durations_ms = defaultdict(list)
        state = self.exchange.state.cell
        for index in range(ACCOUNT_COUNT):
            name = f"{random.getrandbits(48):012x}"
            state.accounts[name] = Account(name, [index], consumed_token_count=index)
        for index in range(BAN_COUNT):
            state.bans.append(Ban(index, bytes(32), "a", BanCause.OPERATOR, "", None, 0, 0, 0, 0))

    async def query(self, query, timeout_s=None):
        started_at = time.thread_time()
        data = msgspec.msgpack.encode(self.exchange.query(query))
        self.durations_ms[type(query).__name__].append(1000 * (time.thread_time() - started_at))
        return msgspec.msgpack.decode(data, type=query.result_type)


async def main():
    ledger = TimedLedger()
    monitor = Monitor(clients := Clients(ledger, None))
    monitor.status = ClusterStatus([CellStatus(await ledger.query(GetStatus()), [None] * 3)])
    started_at = time.monotonic()
    monitor._leaderboard = build_leaderboard([await read_accounts(clients)])
    print(f"refreshing the account index: {time.monotonic() - started_at:.1f} s")
    async with TestClient(
        TestServer(create_dashboard_app(monitor, lambda: "", "everything"))
    ) as http:
        for path in ("leaderboard?page=", "leaderboard?prefix=", "bans?page="):
            for number in random.sample(range(4000), 50):
                started_at = time.monotonic()
                await (await http.get(f"/api/{path}{number}", raise_for_status=True)).read()
                ledger.durations_ms[path].append(1000 * (time.monotonic() - started_at))
    for name, durations_ms in ledger.durations_ms.items():
        print(f"{name:22} median {median(durations_ms):.1f} ms, maximum {max(durations_ms):.1f} ms")


if __name__ == "__main__":
    asyncio.run(main())
