"""`rollex run release`."""

import re
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from rollex.cli.options import ConfigOption, call_cluster, load_command_config
from rollex.cli.output import print_fields
from rollex.protocol.releases import PackageUrl, Release, ReleaseNotice, parse_release

if TYPE_CHECKING:
    from rollex.cluster.clients import Clients


def set_worker_releases(
    recommended: Annotated[
        str | None, typer.Argument(metavar="[RELEASE]", help="The one to recommend, as in 0.7.1.")
    ] = None,
    package_url: Annotated[
        str | None, typer.Option("--package", help="The https URL of its wheel, or git+https.")
    ] = None,
    minimum: Annotated[
        str | None, typer.Option(help="Stop the workers below this release. Default: as before.")
    ] = None,
    config_path: ConfigOption = None,
) -> None:
    """Tell volunteers which release of rollex to install. Without arguments, show the notice."""
    from rollex.cluster.clients import ADMIN_TIMEOUT_S
    from rollex.protocol.commands import SetReleases
    from rollex.protocol.queries import GetStatus

    command = None
    if recommended is not None and package_url is not None:
        _check_arguments(recommended, package_url, minimum)
        command = SetReleases(recommended, package_url, minimum)
    elif (recommended, package_url, minimum) != (None, None, None):
        raise typer.BadParameter("pass both RELEASE and --package")

    async def call_ledger(clients: "Clients") -> ReleaseNotice | None:
        if command is None:
            return (await clients.ledger.query(GetStatus(), timeout_s=ADMIN_TIMEOUT_S)).releases
        return await clients.ledger.submit(command, timeout_s=ADMIN_TIMEOUT_S)

    if (notice := call_cluster(load_command_config(config_path), call_ledger)) is None:
        print("The run recommends no release.")
        return
    print_fields(
        {
            "recommended": notice.recommended,
            "minimum": None if notice.minimum == "0" else notice.minimum,
            "install": f'pipx install "rollex @ {notice.package_url}"',
        }
    )


def _check_arguments(recommended: str, package_url: str, minimum: str | None) -> None:
    url_format = "an https, git+https or file URL without spaces, quotes or shell characters"
    for name, value, value_type, expected in (
        ("RELEASE", recommended, Release, "a release such as 0.7.1"),
        ("--minimum", minimum, Release | None, "a release such as 0.7.1"),
        ("--package", package_url, PackageUrl, url_format),
    ):
        try:
            msgspec.convert(value, value_type)
        except msgspec.ValidationError:
            raise typer.BadParameter(f"{name} is {value!r}; expected {expected}") from None
    wheel = re.search(r"/rollex-([^-/]+)-[^/]+\.whl", package_url)
    if wheel and parse_release(wheel[1]) != parse_release(recommended):
        raise typer.BadParameter(f"--package is a wheel of {wheel[1]}; expected {recommended}")
