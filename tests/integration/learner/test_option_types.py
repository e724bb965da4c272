"""Each way in which an option enters a run refuses a value of another type."""

import pytest

from rollex import connect_learner
from rollex.plugins import PluginError
from rollex.protocol.queries import GetRun
from tests.support.cluster import build_trainer_state, open_cluster
from tests.support.problems import write_rows


@pytest.mark.parametrize(
    ("key", "option"), [("run.policy", "sigma"), ("run.environment", "call_count")]
)
async def test_a_new_run_is_refused(tmp_path, key, option):
    settings = {key: {"name": "synthetic", "options": {option: False}}}
    async with (
        open_cluster(tmp_path, **settings) as cluster,
        connect_learner(cluster.config_path) as client,
    ):
        with pytest.raises(PluginError, match=f"option {option} is False"):
            await client.open_session(lambda: build_trainer_state(0))
        assert await cluster.ledger.query(GetRun()) is None


async def test_a_change_and_a_new_set_are_refused(tmp_path):
    options = {"path": write_rows(tmp_path / "a.jsonl", [{"question": "3+4?", "answer": "7"}])}
    settings = {"run.environment": {"name": "math", "options": options}}
    async with (
        open_cluster(tmp_path / "run", **settings) as cluster,
        connect_learner(cluster.config_path) as client,
    ):
        await client.open_session(lambda: build_trainer_state(0))
        text = {"use_math_verify": "False"}
        with pytest.raises(PluginError, match="use_math_verify is 'False'"):
            await client.change_task(environment_options=text)
        with pytest.raises(PluginError, match="use_math_verify is 'False'"):
            await client.add_problem_set("added", name="math", options=options | text)
        await client.change_task(environment_options={"use_math_verify": False})
