"""Commands for the tool that installed this copy of rollex, for sh or on Windows PowerShell.

A requirement goes in double quotes, which cmd also reads, so it must have no `"`, `$`, `\\` or
backtick.
"""

import re
import shlex
import sys
from importlib.metadata import requires
from importlib.util import find_spec
from pathlib import Path

_EXTRAS_BY_MODULE = {"triton": "cuda", "transformers": "huggingface"}


def format_upgrade_command(package_url: str) -> str:
    """An installer may rebuild the environment, so the command names the extras that it has now."""
    extras = ",".join(extra for module, extra in _EXTRAS_BY_MODULE.items() if find_spec(module))
    requirement = f"rollex{f'[{extras}]' if extras else ''} @ {package_url}"
    if Path(sys.prefix, "uv-receipt.toml").exists():
        return f'uv tool install --force "{requirement}"'
    return format_dependency_command(requirement)


def format_dependency_command(*requirements: str) -> str:
    """Return the command that adds `requirements` to rollex's environment.

    `pipx install --force` would delete the environment if Windows has a file of it open.
    """
    arguments, python = " ".join(f'"{each}"' for each in requirements), _quote_path(sys.executable)
    if _is_pipx():
        return f"pipx runpip rollex install {arguments}"
    if find_spec("pip") is None:
        return f"uv pip install --python {python} {arguments}"
    is_expression = sys.platform == "win32" and python != sys.executable
    return f"{'& ' if is_expression else ''}{python} -m pip install {arguments}"


def list_extra_requirements(extra: str) -> list[str]:
    parts = (requirement.partition(";") for requirement in requires("rollex") or ())
    return [text for text, _, marker in parts if re.search(f"extra == .{extra}.", marker)]


def _is_pipx() -> bool:
    return Path(sys.prefix, "pipx_metadata.json").exists()


def _quote_path(path: str) -> str:
    if sys.platform != "win32":
        return shlex.quote(path)
    if re.fullmatch(r"[\w:\\.-]+", path):
        return path
    # PowerShell also reads typographic quotes as quotes.
    return "'" + re.sub("['\u2018-\u201b]", r"\g<0>\g<0>", path) + "'"
