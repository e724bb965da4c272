"""Compares this release with the operator's signed notice."""

from rollex.installers import format_upgrade_command
from rollex.protocol.errors import Reason, UpgradeRequiredError
from rollex.protocol.releases import ReleaseNotice, parse_release
from rollex.protocol.run import get_release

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
        advice = f"upgrade rollex with this command:\n{format_upgrade_command(notice.package_url)}"
    return UpgradeRequiredError(Reason.UNSUPPORTED_FORMAT, f"{problem}; {advice}")


def describe_recommendation(notice: ReleaseNotice | None) -> str | None:
    if notice is None or not _is_newer(notice):
        return None
    return (
        f"the operator recommends rollex {notice.recommended}, and this is {_RELEASE}; "
        f"stop the worker and run: {format_upgrade_command(notice.package_url)}"
    )


def _is_newer(notice: ReleaseNotice) -> bool:
    return parse_release(notice.recommended) > parse_release(_RELEASE)
