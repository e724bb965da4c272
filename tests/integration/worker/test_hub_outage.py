"""An outage of the Hugging Face Hub is not a configuration error."""

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from rollex.cluster.exit_codes import ExitCode, get_exit_code
from rollex.execution.generation import ProcessGenerationRunner
from rollex.execution.pool import PoolOptions
from rollex.protocol.errors import RollexError
from rollex.protocol.run import PluginSpec, SamplingParameters


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="every failure to load a policy has exit code 2"
)
async def test_hub_outage_has_an_exit_code_that_allows_a_restart(tmp_path, monkeypatch):
    pytest.importorskip("transformers")

    async def refuse_request(request):
        return web.Response(status=503)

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
    assert get_exit_code(caught.value) is ExitCode.FAILURE
