"""The releases of the worker that an operator requires and recommends."""

import re
from typing import Annotated

from msgspec import Meta, Struct

Release = Annotated[str, Meta(pattern=r"\A[0-9]{1,9}(\.[0-9]{1,9}){0,2}\Z")]
# Volunteers paste it into a shell. Within quotes, no character of it is special to sh, PowerShell
# or cmd, which would expand a `%` before a letter.
PackageUrl = Annotated[
    str,
    Meta(
        pattern=r"\A(git\+)?(https|file)://([A-Za-z0-9._~:/@+=#?&-]|%[0-7][0-9A-Fa-f])+\Z",
        max_length=500,
    ),
]


class ReleaseNotice(Struct, frozen=True):
    """`package_url` is a wheel or a git revision of `recommended`."""

    recommended: Release
    package_url: PackageUrl
    minimum: Release = "0"


def parse_release(release: str) -> tuple[int, ...]:
    """Return the first three numbers, so that "0.7" equals "0.7.0" and "0.7.0+local"."""
    return (*map(int, re.findall(r"[0-9]{1,9}", release)), 0, 0, 0)[:3]
