"""Compares this release with the operator's signed notice, and builds the upgrade command."""

import re
import shlex
import sys
from importlib.util import find_spec
from pathlib import Path

from rollex.protocol.errors import Reason, UpgradeRequiredError
from rollex.protocol.releases import ReleaseNotice, parse_release
from rollex.protocol.run import get_release

# An installer may rebuild the environment, so the command names the extras that it has now.
_EXTRAS_BY_MODULE = {"triton": "cuda", "transformers": "huggingface"}
_RELEASE = get_release()


def check_release(notice: ReleaseNotice | None, min_release: str = "") -> None:
    """Raise if this release is below `min_release` or the minimum of `notice`."""
    minimum = max(min_release, notice.minimum if notice else "", key=parse_release)
    if parse_release(_RELEASE) < parse_release(minimum):
        problem = f"this run needs rollex {minimum[:20]!r} or later, and this is {_RELEASE}"
        raise create_upgrade_error(problem, notice)


def create_upgrade_error(problem: str, notice: ReleaseNotice | None) -> UpgradeRequiredError:
    advice = "ask the operator how to upgrade rollex"
    if notice is not None and _is_newer(notice):
        advice = f"upgrade rollex with this command:\n{format_upgrade_command(notice)}"
    return UpgradeRequiredError(Reason.UNSUPPORTED_FORMAT, f"{problem}; {advice}")


def describe_recommendation(notice: ReleaseNotice | None) -> str | None:
    if notice is None or not _is_newer(notice):
        return None
    return (
        f"the operator recommends rollex {notice.recommended}, and this is {_RELEASE}; "
        f"stop the worker and run: {format_upgrade_command(notice)}"
    )


def format_upgrade_command(notice: ReleaseNotice) -> str:
    """Return the command for the tool that installed this copy, in sh or on Windows PowerShell."""
    extras = ",".join(extra for module, extra in _EXTRAS_BY_MODULE.items() if find_spec(module))
    requirement = f'"rollex{f"[{extras}]" if extras else ""} @ {notice.package_url}"'
    if Path(sys.prefix, "pipx_metadata.json").exists():
        return f"pipx install --force {requirement}"
    if Path(sys.prefix, "uv-receipt.toml").exists():
        return f"uv tool install --force {requirement}"
    if find_spec("pip") is None:
        return f"uv pip install --python {_quote_path(sys.executable)} {requirement}"
    program = _quote_path(sys.executable)
    is_expression = sys.platform == "win32" and program != sys.executable
    return f"{'& ' if is_expression else ''}{program} -m pip install {requirement}"


def _is_newer(notice: ReleaseNotice) -> bool:
    return parse_release(notice.recommended) > parse_release(_RELEASE)


def _quote_path(path: str) -> str:
    if sys.platform != "win32":
        return shlex.quote(path)
    if re.fullmatch(r"[\w:\\.-]+", path):
        return path
    # PowerShell also reads typographic quotes as quotes.
    return "'" + re.sub("['\u2018-\u201b]", r"\g<0>\g<0>", path) + "'"
