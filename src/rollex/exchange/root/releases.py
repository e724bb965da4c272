"""The operator's notice of worker releases, which every manifest carries."""

from rollex.exchange.root.state import RootState
from rollex.protocol.commands import SetReleases
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.releases import ReleaseNotice, parse_release


def set_releases(state: RootState, command: SetReleases) -> ReleaseNotice:
    minimum = command.minimum or (state.releases.minimum if state.releases else "0")
    if parse_release(minimum) > parse_release(command.recommended):
        raise RefusedError(
            Reason.CONFLICT,
            f"the minimum release {minimum} is above the recommended one, {command.recommended}",
        )
    state.releases = ReleaseNotice(command.recommended, command.package_url, minimum)
    if state.run is not None:
        state.revision += 1
    return state.releases
