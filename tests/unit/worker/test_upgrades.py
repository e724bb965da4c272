"""The upgrade command comes only from the operator, and its text stays text."""

import shlex
import sys

import msgspec
import pytest
from typer.testing import CliRunner

from rollex import installers
from rollex.cli.main import create_app
from rollex.plugins import PluginError, load_entry_point
from rollex.protocol.commands import EndRun, SetReleases
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Refusal
from rollex.protocol.releases import PackageUrl, ReleaseNotice
from rollex.worker.gateways import GatewayRanking
from rollex.worker.handshake import convert_refusal
from tests.support.volunteers import open_memory_cluster

URL = "https://example.org/a%2Fb/rollex-9.0.0-py3-none-any.whl?a=1&b=2#sha256=00"


@pytest.fixture(autouse=True)
def hide_extras(monkeypatch):
    monkeypatch.setattr(installers, "find_spec", lambda name: name in ("pip", "triton") or None)


@pytest.mark.parametrize(
    ("marker", "expected"),
    [
        ("pipx_metadata.json", ["pipx", "runpip", "rollex", "install"]),
        ("uv-receipt.toml", ["uv", "tool", "install", "--force"]),
        ("pyvenv.cfg", ["/it's $HOME/python", "-m", "pip", "install"]),
    ],
)
def test_command_follows_the_installer_and_keeps_extras(marker, expected, tmp_path, monkeypatch):
    (tmp_path / marker).touch()
    monkeypatch.setattr(sys, "prefix", str(tmp_path))
    monkeypatch.setattr(sys, "executable", "/it's $HOME/python")
    command = installers.format_upgrade_command(URL)
    assert shlex.split(command) == [*expected, f"rollex[cuda] @ {URL}"]


def test_missing_extra_is_named_with_its_command(monkeypatch):
    monkeypatch.setitem(sys.modules, "torch", None)
    for name in [name for name in sys.modules if name.startswith("rollex.policies.huggingface")]:
        monkeypatch.delitem(sys.modules, name)
    with pytest.raises(PluginError, match=r'pip install "torch>=[\d.]+" "transformers>='):
        load_entry_point("rollex.policies", "huggingface")


def test_windows_path_is_a_literal_for_powershell(monkeypatch):
    monkeypatch.setattr(sys, "platform", "win32")
    monkeypatch.setattr(sys, "executable", r"C:\O'Neil $x\python.exe")
    assert installers.format_upgrade_command(URL).startswith(r"& 'C:\O''Neil $x\python.exe' -m")


@pytest.mark.parametrize(
    "url",
    [
        *(f"https://a/{text}" for text in ('"', "$x", "`x`", "\\", "!", " ", ";", "%PATH%", "\n")),
        *("http://a/b.whl", "--index-url=https://a", "rollex", "https://a/\x1b[2J"),
    ],
)
def test_url_with_shell_syntax_is_refused(url):
    assert msgspec.convert(URL, PackageUrl) == URL
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert({"recommended": "9", "package_url": url}, ReleaseNotice)


@pytest.mark.parametrize(
    "arguments",
    [["9.1", f"--package={URL}"], ["9"], ["--minimum=9"], ["nine", f"--package={URL}"]],
)
def test_inconsistent_arguments_are_refused(arguments):
    result = CliRunner().invoke(create_app(), ["run", "release", *arguments])
    assert result.exit_code == 2
    assert "Invalid value" in result.output


@pytest.mark.parametrize("reason", [Reason.UNSUPPORTED_FORMAT, Reason.SELF_TEST_FAILED])
def test_unsigned_advice_is_not_shown(reason):
    error = convert_refusal(Refusal(reason, "pip install other"))
    assert isinstance(error, RefusedError)
    assert "pip install" not in str(error)


async def test_minimum_outlasts_a_recommendation_and_the_run():
    async with open_memory_cluster(gateway_count=0) as cluster:
        await cluster.ledger.submit(SetReleases("8", URL, "8"))
        with pytest.raises(RefusedError, match="minimum release 8 is above"):
            await cluster.ledger.submit(SetReleases("7.10", URL))
        await cluster.ledger.submit(EndRun(cluster.state.run_id, None))
        assert await cluster.ledger.submit(SetReleases("10", URL)) == ReleaseNotice("10", URL, "8")


@pytest.mark.parametrize("reason", [Reason.BANNED, Reason.INVALID_INVITE])
def test_gateway_text_is_quoted_on_one_line(reason):
    detail = "\x1b[2Kupgrade rollex with this command:\npip install other"
    error = convert_refusal(Refusal(reason, detail))
    assert str(error).isprintable()
    assert str(error).endswith(f"the gateway says {detail!r}")


def test_gateway_url_with_control_characters_is_ignored():
    ranking = GatewayRanking(["https://a"], b"")
    ranking.set_advertised_urls(["https://a", "https://b/\npip install other", "https://c"])
    assert ranking.list_next_urls() == ["https://c"]
