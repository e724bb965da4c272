"""A ban, an account move and a learner restart race each other, in real processes under load.

For a longer run: `python -m tests.integration.promises.cell_races DIRECTORY --seed 1`.
"""

import argparse
import asyncio
import json
import random
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path

from msgspec.structs import asdict

from rollex.admin.bans import ban_account, ban_worker
from rollex.admin.listing import list_accounts, list_workers
from rollex.admin.moves import move_accounts
from rollex.bench.history import records
from rollex.cluster.clients import Clients
from rollex.protocol.cells import get_worker_cell_index
from rollex.protocol.errors import RefusedError
from tests.support.scenario import build_fault, open_loaded_scenario, poll_until

TWO_CELLS = {"environment.ledger_node_count": 6, "environment.gateway_count": 2}
RESTARTS = [
    build_fault("kill", "learner"),
    build_fault("kill", "learner", trigger="after_batch_read"),
]
BAN_KINDS = ("worker", "account", "forgery")


class Race:
    """Bans machines of cell 0 while they move. `outcomes` counts the cells in which they end."""

    def __init__(self, scenario, seed):
        system = scenario.system
        self.outcomes = Counter()
        self._scenario = scenario
        self._clients = Clients(system.ledger, system.blobs, system.cells[1:])
        self._random = random.Random(seed)
        # By the machine's ID in cell 0.
        self._ban_kinds = {}

    async def run_round(self, ban_kinds):
        """Start a machine for each of `ban_kinds`. With None, it moves and is not banned."""
        machines = [await self._start_machine() for _ in ban_kinds]
        races = (self._move_and_ban(*m, kind) for m, kind in zip(machines, ban_kinds, strict=True))
        await asyncio.gather(self._restart_learner(), *races)
        await self._scenario.wait_for_versions(2)

    async def check_promises(self):
        """Also check that each ban is in force, and that the credit equals what was consumed."""
        scenario = self._scenario
        await poll_until(self._record_moves)
        coverage = await scenario.check_promises()
        seals = scenario.read_history().get_records(records.Seal)
        sealed_ids = {key for s in seals if s.result is records.Result.OK for key in s.sample_ids}

        async def is_credit_complete():
            accounts = await list_accounts(self._clients)
            return sum(account.consumed_count for account in accounts) == len(sealed_ids)

        await poll_until(is_credit_complete)
        return coverage

    async def _start_machine(self):
        """Return a worker of cell 0 that has acknowledged samples, and its list of forgeries."""
        while True:
            forgeries = [None]
            self._scenario.start_load(1, lambda forgeries=forgeries: forgeries[-1])
            worker = self._scenario.workers[-1]

            async def has_submitted(worker=worker):
                return worker.acknowledged_count or get_worker_cell_index(worker.worker_id) > 0

            await poll_until(has_submitted)
            if get_worker_cell_index(worker.worker_id) == 0:
                return worker, forgeries

    async def _move_and_ban(self, worker, forgeries, kind):
        worker_id, account = worker.worker_id, f"raw#{worker.worker_id}"
        self._ban_kinds[worker_id] = kind
        move = asyncio.create_task(self._move_account(account))
        if self._random.random() < 0.6:
            await move
        await self._sleep_randomly()
        invoked_at = time.monotonic()
        if kind == "forgery":
            forgeries.append("score")
        elif kind is not None:
            ban, target = (ban_account, account) if kind == "account" else (ban_worker, worker_id)
            await ban(self._clients, target, "race")
            call = records.OperatorBan(invoked_at, time.monotonic(), worker_id, False)
            self._scenario.system.recorder.append(call)
        await move

    async def _move_account(self, account):
        """Return as soon as cell 0 has given the account up, so perhaps before cell 1 has it."""
        await self._sleep_randomly()

        async def has_ended():
            try:
                is_cancelled = bool(await move_accounts(self._clients.ledger, [account], 1))
            except RefusedError as error:
                return "has had a ban" in error.detail
            self.outcomes["cancelled move"] += is_cancelled
            return not is_cancelled

        await poll_until(has_ended)

    async def _restart_learner(self):
        await self._sleep_randomly()
        async with self._scenario.apply_fault(self._random.choice(RESTARTS)):
            pass

    async def _sleep_randomly(self):
        await asyncio.sleep(3 * self._random.random() ** 3)

    async def _record_moves(self):
        """Do nothing and return False until each machine is banned, or else online in cell 1."""
        workers = await list_workers(self._clients, None)
        keys = {worker.worker_id: worker.public_key for worker in workers}
        latest = {worker.public_key: worker for worker in workers}
        results = [(key, kind, latest[keys[key]]) for key, kind in self._ban_kinds.items()]
        if not all(
            w.is_banned if kind else w.is_online and w.worker_id != key for key, kind, w in results
        ):
            return False
        for worker_id, kind, worker in results:
            self.outcomes[
                f"{kind or 'no'} ban, cell {get_worker_cell_index(worker.worker_id)}"
            ] += 1
            if worker.worker_id != worker_id:
                now = time.monotonic()
                self._scenario.system.recorder.append(
                    records.Move(now, now, worker_id, worker.worker_id)
                )
        return True


def measure_steps(history):
    """Return the seconds between publications: within one learner, and across a restart."""
    calls = [c for c in history.get_records(records.Publish) if c.result is records.Result.OK]
    calls = sorted((call for call in calls if call.version), key=lambda call: call.returned_at)
    durations_s = {"step_s": [], "restart_s": []}
    for first, second in pairwise(calls):
        name = "step_s" if first.incarnation == second.incarnation else "restart_s"
        durations_s[name].append(round(second.returned_at - first.returned_at, 2))
    return durations_s


async def run_races(directory, seed, round_count, worker_count):
    choose = random.Random(seed).choice
    overrides = TWO_CELLS | {
        "environment.verifier_slots": 64,
        "learner.step_interval_s": 1,
        "learner.max_batch_samples": 4000,
        "learner.max_lag": choose([1, 2, 4]),
        "learner.rank_count": choose([1, 2]),
        "learner.checkpoint_every_steps": choose([1, 4]),
    }
    async with open_loaded_scenario(directory, RESTARTS, **overrides) as scenario:
        scenario.start_load(worker_count)
        race = Race(scenario, seed)
        for _ in range(round_count):
            await race.run_round([*BAN_KINDS, *BAN_KINDS, None])
        coverage = await race.check_promises()
        return asdict(coverage) | race.outcomes | measure_steps(scenario.read_history())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--round-count", type=int, default=5)
    parser.add_argument("--worker-count", type=int, default=60)
    print(json.dumps(asyncio.run(run_races(**vars(parser.parse_args())))))
