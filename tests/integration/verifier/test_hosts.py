"""Cells of one, two and three verifier hosts on real processes, with one host that is faulty."""

import asyncio
import contextlib
import os
import random
import signal
import sys
import time
from pathlib import Path

import pytest
import typer
from msgspec.structs import replace

from rollex.bench import cheats
from rollex.cluster.local.processes import LocalCluster
from rollex.cluster.trainer import connect_learner
from rollex.environments.interface import Score
from rollex.environments.synthetic import SyntheticEnvironment
from rollex.policies.interface import Agreement, Comparison
from rollex.policies.synthetic import SyntheticPolicy
from rollex.protocol.queries import GetStatus, ListBans
from rollex.protocol.run import PluginSpec
from rollex.verifier.probes import SHORT_TOKEN_COUNT
from tests.support.cluster import (
    SYNTHETIC_RUN,
    build_trainer_state,
    run_rollex,
    run_rollex_json,
    start_worker,
)
from tests.support.plugins import install_plugins
from tests.support.scenario import poll_until
from tests.support.volunteers import cancel_task
from tests.support.waiting import wait_until

FAULTY_HOST = "verifier-0"
# The problems of the learner's scoring cases.
TESTED_PROMPTS = "problem 0", "problem 512"
TIMEOUT_S = 120

pytestmark = pytest.mark.timeout(600)


def inject_fault(results_by_fault, result):
    """Return the result of the fault that the file `FAULT_PATH` names, and count its uses."""
    path = Path(os.environ.get("FAULT_PATH", "/nonexistent"))
    fault = path.read_text() if path.exists() else ""
    if fault == "flaky":
        fault = random.choice([*results_by_fault, "error", "error", "none"])
    if fault not in (*results_by_fault, "hung", "error"):
        return result
    with path.with_suffix(".uses").open("a") as file:
        file.write(".")
    if fault == "hung":
        time.sleep(1e6)
    if fault == "error":
        raise RuntimeError("planted")
    return results_by_fault[fault]


class HostPolicy(SyntheticPolicy):
    create_decoder = None

    def verify_tokens(self, weights, requests, generations):
        results = {
            "strict policy": Comparison(Agreement.MISMATCH),
            "doubting policy": Comparison(Agreement.DOUBTFUL),
            "lenient policy": Comparison(Agreement.MATCH),
        }
        comparisons = super().verify_tokens(weights, requests, generations)
        # The self-test misses these faults, so only the votes can mask them.
        if requests[0].sampling.max_tokens == SHORT_TOKEN_COUNT:
            return comparisons
        return [inject_fault(results, comparison) for comparison in comparisons]


class HostEnvironment(SyntheticEnvironment):
    """Only the fault "broken scorer" affects the scoring cases, which the self-test has."""

    def score_completion(self, problem, completion):
        score = super().score_completion(problem, completion)
        if problem.prompt not in TESTED_PROMPTS:
            faults = "strict scorer", "lenient scorer", "broken scorer"
            return inject_fault(
                dict(zip(faults, map(Score, (-1.0, 2.0, -1.0)), strict=True)), score
            )
        path = Path(os.environ.get("FAULT_PATH", "/nonexistent"))
        return Score(-1.0) if path.exists() and path.read_text() == "broken scorer" else score


class Cell:
    def __init__(self, cluster, fault_path):
        self.cluster = cluster
        self.rewards = []
        self._fault_path = fault_path

    def set_fault(self, fault):
        self._fault_path.with_suffix(".partial").write_text(fault)
        self._fault_path.with_suffix(".partial").replace(self._fault_path)

    def count_fault_uses(self):
        path = self._fault_path.with_suffix(".uses")
        return path.stat().st_size if path.exists() else 0

    async def wait_for_status(self, condition):
        async def get_matching_status():
            status = await self.cluster.ledger.query(GetStatus())
            return status if condition(status) else None

        return await poll_until(get_matching_status, TIMEOUT_S)

    async def wait_for_training(self):
        count = len(self.rewards)
        await wait_until(lambda: len(self.rewards) >= count + 32, TIMEOUT_S)

    async def check_only_cheats_get_banned(self):
        for cheat in ("fake-score", "forge-tokens"):
            invite, command = (
                await self.cluster.create_invite(cheat),
                [sys.executable, "-m", __name__],
            )
            self.cluster.add_worker(cheat, invite, [cheat], command)
            self.cluster.start_process(cheat)
        await self.wait_for_status(lambda status: status.ban_count >= 2)
        await self.wait_for_training()
        bans = await self.cluster.ledger.query(ListBans())
        assert sorted(ban.account for ban in bans) == ["fake-score", "forge-tokens"]

    async def run_command(self, *arguments, exit_code=0):
        result = await run_rollex(
            *arguments, "--config", self.cluster.directory, exit_code=exit_code
        )
        return result.stdout + result.stderr

    async def train_forever(self):
        async with connect_learner(self.cluster.config_path) as client:
            await client.open_session(lambda: build_trainer_state(0))
            while True:
                async for batch in client.stream_batches():
                    self.rewards += [sample.record.reward for sample in batch.samples]
                await client.publish_version(build_trainer_state(client.step + 1))


@contextlib.asynccontextmanager
async def open_cell(tmp_path, monkeypatch, host_count, fault="", **overrides):
    """Start an honest worker and the faulty host. The other hosts have never run."""
    install_plugins(tmp_path, monkeypatch)
    path = next(tmp_path.glob("*/entry_points.txt"))
    text = path.read_text().replace("[rollex.env", f"host = {__name__}:HostPolicy\n[rollex.env")
    path.write_text(f"{text}host = {__name__}:HostEnvironment\n")
    overrides |= {
        "run.policy": {"name": "host", "options": {"median_tokens": 20}},
        "run.environment": {"name": "host"},
    }
    cluster = LocalCluster(
        tmp_path / "cluster", verifier_count=host_count, overrides=SYNTHETIC_RUN | overrides
    )
    cell = Cell(cluster, tmp_path / "fault")
    cell.set_fault(fault)
    cluster.processes[FAULTY_HOST].environment["FAULT_PATH"] = str(tmp_path / "fault")
    async with cluster, asyncio.TaskGroup() as tasks:
        for index in range(1, host_count):
            await cluster.stop_process(f"verifier-{index}")
        trainer = tasks.create_task(cell.train_forever())
        await start_worker(cluster, "honest", "honest")
        yield cell
        await cancel_task(trainer)
    assert set(cell.rewards) <= {0.0, 1.0}


@pytest.mark.parametrize(
    "fault",
    [
        *("strict scorer", "lenient scorer", "strict policy", "lenient policy"),
        *("doubting policy", "flaky", "hung"),
    ],
)
async def test_three_hosts_mask_a_faulty_one_that_starts_first(tmp_path, monkeypatch, fault):
    async with open_cell(tmp_path, monkeypatch, 3, fault) as cell:
        await wait_until(cell.count_fault_uses, TIMEOUT_S)
        for name in ("verifier-1", "verifier-2"):
            cell.cluster.start_process(name)
        await cell.check_only_cheats_get_banned()
        status = await cell.wait_for_status(bool)
        assert not status.sample_counts["rejected"]
        assert not any(voter.outvoted_count for voter in status.voters if voter.host != FAULTY_HOST)


async def test_hosts_of_one_kind_outvote_a_faulty_one_in_each(tmp_path, monkeypatch):
    async with open_cell(tmp_path, monkeypatch, 4, "flaky") as cell:
        cluster = cell.cluster
        await wait_until(cell.count_fault_uses, TIMEOUT_S)
        flags = [], ["--audit-processes=0"], ["--rescore-processes=0"]
        for index, arguments in enumerate(flags, 1):
            process = cluster.processes[name := f"verifier-{index}"]
            process.command = [*process.command, *arguments]
            cluster.start_process(name)
        await cell.check_only_cheats_get_banned()
        status = await cell.wait_for_status(lambda s: all(v.is_online for v in s.voters[1:]))
        assert not status.sample_counts["rejected"]
        assert [voter.pools for voter in status.voters[2:]] == [(True, False), (False, True)]

        values = {"data_directory": tmp_path / "extra", "verifier.voter": {"host": "verifier-2"}}
        extra = cluster.add_role("extra", ["verifier", "--rescore-processes=0"], values)
        cluster.start_process("extra")
        await wait_until(lambda: extra.is_finished, TIMEOUT_S)
        assert "runs other kinds of check" in cluster.read_log("extra")

        await cell.run_command("verifier", "clear", "verifier-2")
        await cell.run_command("verifier", "retire", FAULTY_HOST)
        await cell.wait_for_training()
        status = await cell.wait_for_status(bool)
        assert (status.ban_count, status.sample_counts["rejected"]) == (2, 0)


async def test_restarts_add_no_vote_and_an_outvoted_host_is_cleared(tmp_path, monkeypatch):
    async with open_cell(tmp_path, monkeypatch, 3, "strict policy") as cell:
        cluster = cell.cluster
        await cell.wait_for_status(lambda status: status.suspected_worker_count)
        for _ in range(2):
            await cluster.stop_process(FAULTY_HOST, signal.SIGKILL)
            await cell.wait_for_status(lambda status: not status.verifier_count)
            cluster.start_process(FAULTY_HOST)
            status = await cell.wait_for_status(lambda status: status.verifier_count)
        assert (status.ban_count, len(status.voters)) == (0, 3)
        output = await cell.run_command("health", exit_code=1)
        assert "that is offline (verifier-1, verifier-2)" in output

        for name in ("verifier-1", "verifier-2"):
            cluster.start_process(name)
        await cell.wait_for_status(lambda status: status.voters[0].is_excluded)
        await cell.wait_for_training()
        assert f"`rollex verifier clear {FAULTY_HOST}`" in await cell.run_command("status")
        await cell.run_command("health", exit_code=1)

        cell.set_fault("")
        await cell.run_command("verifier", "clear", "verifier-9", exit_code=1)
        await cell.run_command("verifier", "clear", FAULTY_HOST)
        report = await run_rollex_json("status", "--config", cluster.directory)
        assert (report["voter_problems"], report["ban_count"]) == ([], 0)
        assert not any(voter["is_excluded"] for voter in report["voters"])


async def test_two_hosts_that_disagree_are_named_until_one_is_retired(tmp_path, monkeypatch):
    async with open_cell(tmp_path, monkeypatch, 2, "strict scorer") as cell:
        await cell.wait_for_status(lambda status: status.suspected_worker_count)
        cell.cluster.start_process("verifier-1")
        await cell.wait_for_status(lambda status: status.totals.undecided_rescore_count)
        output = await cell.run_command("health", exit_code=1)
        assert "verifier hosts verifier-0 and verifier-1 disagreed" in output
        assert "undecided checks" in await cell.run_command("status")

        await cell.run_command("verifier", "retire", FAULTY_HOST)
        await wait_until(lambda: cell.cluster.processes[FAULTY_HOST].is_finished, TIMEOUT_S)
        assert "has retired verifier host" in cell.cluster.read_log(FAULTY_HOST)
        await cell.check_only_cheats_get_banned()


async def test_two_hosts_give_no_wrong_reward_without_claims(tmp_path, monkeypatch):
    overrides = {"run.keep_references_private": True}
    async with open_cell(tmp_path, monkeypatch, 2, "lenient scorer", **overrides) as cell:
        cell.cluster.start_process("verifier-1")
        await cell.wait_for_status(lambda status: status.totals.undecided_rescore_count)
        cell.set_fault("")
        await cell.wait_for_training()


async def test_one_host_bans_cheats_and_stops_when_its_scorer_breaks(tmp_path, monkeypatch):
    async with open_cell(tmp_path, monkeypatch, 1) as cell:
        cluster, process = cell.cluster, cell.cluster.processes[FAULTY_HOST]
        cluster.add_role("extra", ["verifier"], {"data_directory": tmp_path / "extra"})
        cluster.start_process("extra")
        status = await cell.wait_for_status(lambda status: status.verifier_count == 2)
        assert len(status.voters) == 1
        await cluster.stop_process("extra")
        await cell.check_only_cheats_get_banned()
        assert "no verifier fault is tolerated" in await cell.run_command("status")

        cell.set_fault("broken scorer")
        await wait_until(lambda: process.is_finished, TIMEOUT_S)
        assert process.exit_code == 1
        cluster.start_process(FAULTY_HOST)
        await wait_until(lambda: process.exit_code == 3, TIMEOUT_S)
        assert "but the learner stored" in cluster.read_log(FAULTY_HOST)

        cell.set_fault("")
        cluster.start_process(FAULTY_HOST)
        await cell.wait_for_training()
        status = await cell.wait_for_status(bool)
        assert (status.ban_count, status.sample_counts["rejected"]) == (2, 0)


def create_synthetic_forger(kind, run, create_forger=cheats.create_forger):
    return create_forger(kind, replace(run, policy=PluginSpec("synthetic")))


if __name__ == "__main__":
    cheats.create_forger = create_synthetic_forger
    typer.run(cheats.run_cheat)
