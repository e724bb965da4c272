"""Changes of a task whose `math` problems a release with other rules stored."""

import pytest

from rollex import ConfigError, RefusedError, connect_learner
from rollex.admin import evidence
from rollex.admin.evidence import reproduce_ban
from rollex.environments import load_environment
from rollex.environments.math_problems import environment as math_environment
from rollex.execution.inline import InlineRunner
from rollex.policies import load_policy
from rollex.protocol.commands import ChangeTask, Outcome
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import GetRun, GetStatus
from rollex.protocol.task_changes import TaskChange
from tests.support.cluster import (
    build_trainer_state,
    find_worker_id,
    open_cluster,
    start_worker,
    train_steps,
    wait_for_status,
)
from tests.support.problems import write_rows


@pytest.fixture
def math_path(tmp_path, monkeypatch):
    def reward_brevity(completions, **columns):
        return [1.0]

    monkeypatch.setattr(math_environment, "load_entry_point", lambda group, name: reward_brevity)
    return write_rows(tmp_path / "train.jsonl", [{"question": "3+4?", "answer": "7"}])


async def start_inline_runner(policy, environment, sampling, _options):
    return InlineRunner(load_policy(policy), load_environment(environment), sampling)


async def score_first_problem(cluster, client):
    run, task = (
        (await cluster.ledger.query(GetRun())).run,
        (await cluster.ledger.query(GetStatus())).task,
    )
    environment = load_environment(task.list_environments(run)[0])
    return environment.score_completion(client.problems[0], "#### 7").value


@pytest.mark.parametrize("is_mix", [False, True])
async def test_an_upgraded_run_takes_only_changes_that_fit_its_problems(
    tmp_path, monkeypatch, math_path, is_mix
):
    spec = {"name": "math", "options": {"path": math_path}}
    environment = {"name": "mix", "options": {"sums": spec}} if is_mix else spec
    added_path = write_rows(tmp_path / "added.jsonl", [{"question": "1+1?", "answer": "2"}])
    async with (
        open_cluster(tmp_path / "run", **{"run.environment": environment}) as cluster,
        connect_learner(cluster.config_path) as client,
    ):

        async def change_options(**options):
            values = (
                {"set_options": {"sums": options}} if is_mix else {"environment_options": options}
            )
            await client.change_task(**values)

        with monkeypatch.context() as earlier_release:
            earlier_release.setattr(math_environment, "RULES_VERSION", 4)
            await client.open_session(lambda: build_trainer_state(0))
            await client.add_problem_set("added", name="math", options={"path": added_path})
        await client.open_session(None)

        await client.add_problem_set("added", name="math", options={"path": added_path})
        assert len(client.problems) == 2
        with pytest.raises(RefusedError, match="another problem set"):
            await client.add_problem_set("added", name="math", options={"path": math_path})
        with pytest.raises(ConfigError, match=r"rewards\.brevity would change the references"):
            await change_options(rewards={"correctness": 1.0, "brevity": 0.5})
        for options in ({"path": added_path}, {"sha256": "00"}, {"instruction": "Be brief."}):
            with pytest.raises(ConfigError, match="cannot change"):
                await change_options(**options)
        assert await score_first_problem(cluster, client) == 1
        # Weight 0 also ends a change that an earlier release accepted.
        await change_options(rewards={"correctness": 2.0, "brevity": 0})
        assert await score_first_problem(cluster, client) == 2


async def test_the_later_of_both_keys_for_the_initial_set_wins(tmp_path, math_path):
    environment = {"name": "math", "options": {"path": math_path}}
    async with (
        open_cluster(tmp_path / "run", **{"run.environment": environment}) as cluster,
        connect_learner(cluster.config_path) as client,
    ):
        await client.open_session(lambda: build_trainer_state(0))
        await client.add_problem_set("added", name="synthetic")
        for weight in (2, 3, 4):
            options = {"rewards": {"correctness": weight}}
            if weight == 3:
                await client.change_task(environment_options=options)
            else:
                await client.change_task(set_options={"initial": options})
            assert await score_first_problem(cluster, client) == weight

        # An earlier release stored `set_options.initial` as it was given.
        change = TaskChange(0, set_options={"initial": {"rewards": {"correctness": 6}}})
        await cluster.ledger.submit(ChangeTask(change))
        await client.change_task(environment_options={"rewards": {"correctness": 7}})
        assert await score_first_problem(cluster, client) == 7


async def test_a_false_plain_number_in_a_run_of_0_7_0_is_a_ban(tmp_path, monkeypatch, math_path):
    environment = {"name": "math", "options": {"path": math_path}}
    async with open_cluster(tmp_path / "run", **{"run.environment": environment}) as cluster:
        with monkeypatch.context() as earlier_release:
            earlier_release.setattr(math_environment, "RULES_VERSION", 5)
            await train_steps(cluster.config_path, 0)
        await start_worker(cluster, "forger", "mallory", cheat="fake-score")
        await wait_for_status(cluster, lambda status: status.ban_count)
        worker_id = await find_worker_id(cluster, "mallory")
        assert (await reproduce_ban(cluster.clients, worker_id)).outcome is Outcome.FAIL


async def test_ban_verify_says_that_the_rules_differ(tmp_path, monkeypatch, math_path):
    environment = {"name": "math", "options": {"path": math_path}}
    async with open_cluster(tmp_path / "run", **{"run.environment": environment}) as cluster:
        await train_steps(cluster.config_path, 0)
        await start_worker(cluster, "forger", "mallory", cheat="fake-score")
        await wait_for_status(cluster, lambda status: status.ban_count)
        worker_id = await find_worker_id(cluster, "mallory")
        assert (await reproduce_ban(cluster.clients, worker_id)).outcome is Outcome.FAIL
        monkeypatch.setattr(math_environment, "RULES_VERSION", math_environment.RULES_VERSION + 1)
        # The patch would not reach a child process.
        monkeypatch.setattr(evidence.ProcessRunner, "start", start_inline_runner)
        with pytest.raises(RollexError, match="under other rules"):
            await reproduce_ban(cluster.clients, worker_id)
