"""A child that starts after the self-test must have loaded the policy that passed it."""

import asyncio
from pathlib import Path

import pytest

from rollex.execution import calls
from rollex.execution.generation import ProcessGenerationRunner
from rollex.execution.interface import Output
from rollex.execution.pool import PoolOptions, ProcessRunner
from rollex.execution.process import ChildProcess
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Weights
from rollex.protocol.run import PluginSpec, Problem, SamplingParameters
from tests.support.plugins import FaultyPolicy, create_job, install_plugins
from tests.support.volunteers import cancel_task
from tests.support.waiting import wait_until

SAMPLING = SamplingParameters(max_tokens=1000)
WEIGHTS = Weights(0, bytes(32), b"weights")


class FilePolicy(FaultyPolicy):
    """Its fingerprint is the content of `path` when the process starts."""

    def __init__(self, path):
        super().__init__()
        self._content = Path(path).read_bytes()

    def compute_fingerprint(self):
        return self._content


@pytest.fixture
def policy(tmp_path, monkeypatch):
    install_plugins(tmp_path, monkeypatch)
    entry_points = next(tmp_path.glob("*/entry_points.txt"))
    section = "[rollex.policies]\n"
    text = entry_points.read_text().replace(section, f"{section}file = {__name__}:FilePolicy\n")
    entry_points.write_text(text)
    (tmp_path / "model").write_bytes(b"tested")
    return PluginSpec("file", {"path": str(tmp_path / "model")})


def change_model(policy):
    Path(policy.options["path"]).write_bytes(b"changed")


def create_jobs(prompt):
    return [create_job(0, Problem(prompt, "reference"))]


async def test_engine_generates_after_a_crash_only_with_the_tested_policy(policy):
    runner = await ProcessGenerationRunner.start(policy, None, SAMPLING, PoolOptions())
    try:
        runner.load_weights(WEIGHTS)
        await runner.generate_payloads(create_jobs("generate crash"))
        [output] = await runner.generate_payloads(create_jobs("a"))
        assert isinstance(output, Output)

        change_model(policy)
        await runner.generate_payloads(create_jobs("generate crash"))
        with pytest.raises(RefusedError, match=Reason.SELF_TEST_FAILED):
            await runner.generate_payloads(create_jobs("a"))
    finally:
        await runner.close()


async def test_verifier_scores_after_a_crash_only_with_the_tested_policy(policy):
    specs = policy, PluginSpec("faulty"), SAMPLING, PoolOptions()
    generator, runner = await asyncio.gather(
        ProcessGenerationRunner.start(*specs), ProcessRunner.start(*specs)
    )
    try:
        generator.load_weights(WEIGHTS)
        [output] = await generator.generate_payloads(create_jobs("a"))
        change_model(policy)
        await runner.score_payloads(create_jobs("score crash"), [output.payload])
        with pytest.raises(RefusedError, match=Reason.SELF_TEST_FAILED):
            await runner.score_payloads(create_jobs("a"), [output.payload])
    finally:
        await asyncio.gather(generator.close(), runner.close())


async def test_child_with_another_policy_exits_although_its_start_was_cancelled(policy):
    child = ChildProcess(calls.Setup(policy, None, SAMPLING), 1)
    try:
        await child.start()
        first_process = child._process
        change_model(policy)
        start = asyncio.create_task(child.start())
        await wait_until(lambda: child._process not in (None, first_process) or start.done())
        process = child._process
        await cancel_task(start)
        await wait_until(lambda: process is None or process.returncode is not None)
    finally:
        await child.kill()
