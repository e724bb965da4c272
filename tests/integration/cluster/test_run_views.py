"""What each role's secret may read of the run."""

import sys

import pytest

from rollex.admin.samples import fetch_problems
from rollex.cluster.clients import open_clients
from rollex.cluster.config.schema import load_config
from rollex.cluster.config.writer import update_config_file
from rollex.protocol.queries import GetRun
from rollex.protocol.roles import LIMITED_ROLES, Role
from tests.support.cluster import train_steps
from tests.support.named_hosts import FRONT_HOST, open_fleet

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs all of 127.0.0.0/8")


async def test_only_gateways_get_the_token_key_and_only_scorers_the_references(tmp_path):
    async with open_fleet(tmp_path) as fleet:
        values = {"run.keep_references_private": True, "run.environment": {"name": "arithmetic"}}
        update_config_file(fleet.directory / "rollex.toml", values)
        await train_steps(fleet.directory, 0)
        config, prompts = load_config(fleet.directory / "hosts" / FRONT_HOST), set()
        for role in LIMITED_ROLES:
            async with open_clients(config, role) as clients:
                view = await clients.ledger.query(GetRun())
                [problem, *_] = (await fetch_problems(clients, view)).problems
            assert bool(view.gateway_key) == (role is Role.GATEWAY)
            assert (problem.reference is not None) == (role in (Role.VERIFIER, Role.LEARNER))
            prompts.add(problem.prompt)
        assert len(prompts) == 1
