"""Gets the run's policy file, without which a worker cannot start its policy or take leases."""

import logging
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from rollex.protocol.errors import RollexError, UnavailableError
from rollex.protocol.records import RunDescription
from rollex.worker.participant import Machine
from rollex.worker.weights import WeightFollower

# Returns a gateway's URL and a download token. It uses up the session's connection.
RequestToken = Callable[[], Awaitable[tuple[str, str]]]

logger = logging.getLogger(__name__)


class PolicyFileLoader:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        # It keeps the chunks of a download that has failed.
        self._follower: WeightFollower | None = None

    async def attach_file(self, run: RunDescription, request_token: RequestToken) -> RunDescription:
        """Return `run` with a `policy` that loads here, or raise `UnavailableError`."""
        if (file := run.policy_file) is None:
            return run
        if (content := self._machine.disk.load_policy_file(file)) is None:
            gateway_url, token = await request_token()
            logger.info("downloading the policy's file of %.1f MB", file.size / 1e6)
            follower = self._follower or self._machine.create_follower(lambda _: None)
            self._follower = follower
            follower.connect(gateway_url, token, lambda _: None)
            try:
                content = await follower.fetch_file(file)
            except RollexError as error:
                raise UnavailableError(f"cannot download the policy's file: {error}") from error
            finally:
                follower.disconnect()
            self._machine.disk.save_policy_file(file, content)
            await self.close()
        return replace(run, policy=run.policy.add_policy_file(content))

    async def close(self) -> None:
        follower, self._follower = self._follower, None
        if follower is not None:
            await follower.close()
