"""An outage of the Hugging Face Hub is not a configuration error."""

import asyncio
import io
import socket
import subprocess
import sys
from http import HTTPStatus

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace
from nacl.signing import SigningKey
from rich.console import Console

from rollex.cluster.exit_codes import ExitCode, get_exit_code
from rollex.execution.generation import ProcessGenerationRunner
from rollex.execution.pool import PoolOptions
from rollex.plugins import PolicyUnavailableError
from rollex.protocol.errors import RollexError
from rollex.protocol.run import PluginSpec, SamplingParameters
from rollex.worker import volunteer
from rollex.worker.settings import Settings
from tests.support.scenario import WAIT_TIMEOUT_S
from tests.support.volunteers import cancel_task, create_inline_runner, open_memory_cluster
from tests.support.waiting import wait_until


@pytest.fixture
async def load_error(status, tmp_path, monkeypatch):
    """The error of a runner whose Hub answers every request with `status`."""
    pytest.importorskip("transformers")

    async def refuse_request(request):
        return web.Response(status=status)

    async with RawTestServer(refuse_request) as server:
        monkeypatch.setenv("HF_ENDPOINT", f"http://127.0.0.1:{server.port}")
        monkeypatch.setenv("HF_HOME", str(tmp_path))
        monkeypatch.delenv("HF_HUB_OFFLINE", raising=False)
        with pytest.raises(RollexError, match="cannot load model") as caught:
            await ProcessGenerationRunner.start(
                PluginSpec("huggingface", {"model": "example/model"}),
                None,
                sampling=SamplingParameters(),
                options=PoolOptions(slot_count=1),
            )
    return caught.value


@pytest.mark.parametrize("status", [HTTPStatus.NOT_FOUND])
async def test_missing_repository_is_a_configuration_error(load_error):
    assert get_exit_code(load_error) is ExitCode.INVALID_CONFIGURATION


@pytest.mark.parametrize("status", [HTTPStatus.SERVICE_UNAVAILABLE])
async def test_worker_retries_after_a_hub_outage(load_error, tmp_path, monkeypatch):
    # A verifier exits, and its service restarts it.
    assert get_exit_code(load_error) is ExitCode.FAILURE
    environments = []

    async def start_after_outage(_policy, environment, **_options):
        environments.append(environment)
        if len(environments) < 3:
            raise load_error
        runner = await create_inline_runner(description)
        runner.runs_code = False
        return runner

    monkeypatch.setattr(ProcessGenerationRunner, "start", start_after_outage)
    async with open_memory_cluster() as cluster:
        description, console = cluster.state.run.description, Console(file=io.StringIO())
        settings, key = Settings(peers=False), SigningKey.generate()
        command = volunteer._Volunteer(
            tmp_path, settings, cluster.invite, key, volunteer.start_runner, console
        )
        task = asyncio.create_task(command.run())
        try:
            await wait_until(lambda: cluster.state.scheduling.sessions or task.done())
            assert environments == [description.environment] * 3
        finally:
            await cancel_task(task)


@pytest.mark.parametrize("is_cached", [True, False])
async def test_hub_that_never_answers_is_an_outage(is_cached, tmp_path, monkeypatch):
    pytest.importorskip("transformers")
    repository, commit = tmp_path / "hub" / "models--example--model", "a" * 40
    if is_cached:
        (repository / "snapshots" / commit).mkdir(parents=True)
        (repository / "refs").mkdir()
        (repository / "refs" / "main").write_text(commit)
    script = (
        "from rollex.policies.huggingface import model_files\n"
        "model_files._HUB_TIMEOUT_S = model_files._HUB_TIMEOUT_WITH_CACHE_S = 0.2\n"
        "print(model_files._download_files('example/model', None))"
    )
    with socket.create_server(("127.0.0.1", 0)) as listener:
        monkeypatch.setenv("HF_ENDPOINT", f"http://127.0.0.1:{listener.getsockname()[1]}")
        monkeypatch.setenv("HF_HUB_CACHE", str(repository.parent))
        monkeypatch.delenv("HF_HUB_OFFLINE", raising=False)
        result = await asyncio.to_thread(
            subprocess.run,
            [sys.executable, "-c", script],
            capture_output=True,
            text=True,
            timeout=2 * WAIT_TIMEOUT_S,
        )
    assert commit in result.stdout if is_cached else "UnavailableError" in result.stderr


@pytest.mark.parametrize("cache_state", ["partial", "outdated", "current"])
async def test_only_a_usable_cache_replaces_the_hub(cache_state, tmp_path, monkeypatch):
    pytest.importorskip("transformers")
    from tests.unit.policies.test_huggingface import create_policy

    repository, commit = tmp_path / "hub" / "models--example--model", "a" * 40
    (snapshot := repository / "snapshots" / commit).mkdir(parents=True)
    (repository / "refs").mkdir()
    (repository / "refs" / "main").write_text(commit)
    fingerprint = create_policy(snapshot).compute_fingerprint()
    if cache_state == "partial":
        (snapshot / "tokenizer.json").unlink()
    elif cache_state == "outdated":
        create_policy(snapshot, rms_norm_eps=1e-3)

    async def refuse_request(_request):
        return web.Response(status=HTTPStatus.SERVICE_UNAVAILABLE)

    async with RawTestServer(refuse_request) as server, open_memory_cluster() as cluster:
        monkeypatch.setenv("HF_ENDPOINT", f"http://127.0.0.1:{server.port}")
        monkeypatch.setenv("HF_HUB_CACHE", str(repository.parent))
        monkeypatch.delenv("HF_HUB_OFFLINE", raising=False)
        policy = PluginSpec("huggingface", {"model": "example/model"})
        description = replace(cluster.state.run.description, policy=policy, fingerprint=fingerprint)
        try:
            runner = await volunteer.start_runner(Settings(cores=1), description)
        except PolicyUnavailableError:
            actual_fingerprint = None
        else:
            actual_fingerprint = await runner.compute_fingerprint()
            await runner.close()
    assert actual_fingerprint == (fingerprint if cache_state == "current" else None)


async def compute_run_fingerprint(policy, fingerprint):
    runner = await ProcessGenerationRunner.start(
        policy, None, SamplingParameters(), PoolOptions(), run_fingerprint=fingerprint
    )
    try:
        return await runner.compute_fingerprint()
    finally:
        await runner.close()


async def test_stored_files_replace_the_hub(tmp_path, monkeypatch):
    pytest.importorskip("transformers")
    from tests.unit.policies.test_huggingface import create_policy

    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    original, spec = create_policy(tmp_path), PluginSpec("huggingface", {"model": "gated/model"})
    fingerprint, content = original.compute_fingerprint(), original.create_policy_file()
    assert await compute_run_fingerprint(spec.add_policy_file(content), fingerprint) == fingerprint
    escaping = b'{"additional_chat_templates/../../a.jinja": ""}'
    with pytest.raises(RollexError, match="is not the name of a model's file"):
        await compute_run_fingerprint(spec.add_policy_file(escaping), fingerprint)


async def test_run_without_stored_files_outlasts_a_moved_branch(tmp_path, monkeypatch):
    pytest.importorskip("transformers")
    from tests.unit.policies.test_huggingface import create_policy

    repository, fingerprints = tmp_path / "models--example--model", []
    for commit, epsilon in [("a" * 40, 1e-3), ("b" * 40, 1e-4)]:
        (snapshot := repository / "snapshots" / commit).mkdir(parents=True)
        fingerprints.append(create_policy(snapshot, rms_norm_eps=epsilon).compute_fingerprint())
    (repository / "refs").mkdir()
    (repository / "refs" / "main").write_text("b" * 40)
    monkeypatch.setenv("HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    spec = PluginSpec("huggingface", {"model": "example/model"})
    assert fingerprints[0] != fingerprints[1]
    assert await compute_run_fingerprint(spec, fingerprints[0]) == fingerprints[0]


def test_timeout_that_would_overflow_a_tls_connection_is_lowered(monkeypatch):
    model_files = pytest.importorskip("rollex.policies.huggingface.model_files")
    constants, timeouts_ms = pytest.importorskip("huggingface_hub.constants"), []

    def record_timeout(*_arguments, **_options):
        timeouts_ms.append(1000 * constants.HF_HUB_ETAG_TIMEOUT)
        return "snapshot"

    monkeypatch.setattr(constants, "HF_HUB_ETAG_TIMEOUT", 1_500_000_000)
    monkeypatch.setattr(model_files, "snapshot_download", record_timeout)
    monkeypatch.setattr(model_files, "_find_hub_outage", lambda *_: None)
    model_files._download_files("example/model", None)
    assert max(timeouts_ms) < 2**31
