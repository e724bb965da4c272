"""Adversaries that try to stop the run by using up something that all workers share."""

import asyncio
import contextlib
import gzip
from collections.abc import Awaitable, Callable
from functools import cache, partial

import aiohttp
from msgspec.structs import replace
from nacl.signing import SigningKey

from rollex.bench.fleet.calls import MachineLog, Provenance
from rollex.bench.fleet.misbehavior import Misbehavior
from rollex.bench.fleet.raw_session import (
    SESSION_ERRORS,
    RawSession,
    create_session_id,
    open_gateway,
    open_session,
)
from rollex.bench.workload.adversaries import SLEEPING_PAYLOAD, AdversaryKind
from rollex.protocol.invites import InviteCode
from rollex.protocol.limits import MAX_LEASES_PER_SESSION, MAX_SESSIONS_PER_WORKER
from rollex.protocol.messages import Release
from rollex.weights.swarm.http_source import PATH_PREFIX
from rollex.worker.link import Link
from rollex.worker.submission import build_submission

EXHAUSTING_KINDS = (
    AdversaryKind.HOARD_LEASES,
    AdversaryKind.HOARD_WITH_NEW_KEYS,
    AdversaryKind.STALL_SCORER,
    AdversaryKind.FLOOD_RELEASES,
    AdversaryKind.FAIL_LEASES,
    AdversaryKind.UNINVITED,
    AdversaryKind.EXHAUST_ALL,
)

_HOARDING_KEY_COUNT = 2
_HOARDING_KEY_LIFETIME_S = 60.0
# More than a gateway reads before the reply times out.
_RELEASES_PER_CONNECTION = 512
_INVENTED_IDS = range(2**40, 2**40 + MAX_LEASES_PER_SESSION)
_TIMEOUT_S = 10.0


class ResourceExhauster:
    """Each attack is repeated `interval_s` after it ends or is refused."""

    def __init__(
        self, link: Link, log: MachineLog, misbehavior: Misbehavior, interval_s: float
    ) -> None:
        self._link = link
        self._log = log
        self._misbehavior = misbehavior
        self._interval_s = interval_s
        self._open_invite = log.context.open_invite
        self._flood_session_id = create_session_id()

    async def run_attacks(self, invite: InviteCode, key: SigningKey) -> None:
        """Run until cancelled. `key` is the machine's own, which has worked honestly so far."""
        attacks: dict[AdversaryKind, Callable[[], Awaitable[None]]] = {
            AdversaryKind.HOARD_LEASES: partial(self._hoard_leases, invite, key),
            AdversaryKind.HOARD_WITH_NEW_KEYS: self._hoard_with_new_keys,
            AdversaryKind.STALL_SCORER: self._stall_scorer,
            AdversaryKind.FLOOD_RELEASES: partial(self._flood_releases, invite, key),
            AdversaryKind.FAIL_LEASES: self._fail_leases,
            AdversaryKind.UNINVITED: self._request_without_invite,
        }
        kind = self._misbehavior.kind
        chosen = attacks.values() if kind is AdversaryKind.EXHAUST_ALL else [attacks[kind]]
        await asyncio.gather(*map(self._repeat_attack, chosen))

    async def _repeat_attack(self, attack: Callable[[], Awaitable[None]]) -> None:
        while True:
            if self._misbehavior.decide_to(self._misbehavior.kind):
                with contextlib.suppress(*SESSION_ERRORS, aiohttp.ClientError):
                    await attack()
            await asyncio.sleep(self._interval_s)

    def _open_new_session(
        self, key: SigningKey
    ) -> contextlib.AbstractAsyncContextManager[RawSession]:
        return open_session(self._link, self._open_invite, key, create_session_id())

    async def _hoard_leases(self, invite: InviteCode, key: SigningKey) -> None:
        async with open_session(self._link, invite, key, create_session_id()) as session:
            while True:
                await asyncio.gather(
                    session.take_leases(MAX_LEASES_PER_SESSION), asyncio.sleep(self._interval_s)
                )

    async def _hoard_with_new_keys(self) -> None:
        async def hoard_until_refused(key: SigningKey) -> None:
            with contextlib.suppress(*SESSION_ERRORS):
                async with asyncio.timeout(_HOARDING_KEY_LIFETIME_S):
                    await self._hoard_leases(self._open_invite, key)

        keys = [SigningKey.generate() for _ in range(_HOARDING_KEY_COUNT)]
        await asyncio.gather(*map(hoard_until_refused, keys * MAX_SESSIONS_PER_WORKER))

    async def _stall_scorer(self) -> None:
        key = SigningKey.generate()
        async with self._open_new_session(key) as session:
            while True:
                manifest = session.manifest
                for lease in await session.take_leases(MAX_LEASES_PER_SESSION):
                    submission = build_submission(
                        key, manifest.run_id, lease, manifest.weights_hash, SLEEPING_PAYLOAD
                    )
                    provenance = Provenance(True, 0.0, lease.version)
                    await session.submit_sample(self._log, submission, provenance)
                await asyncio.sleep(self._interval_s)

    async def _flood_releases(self, invite: InviteCode, key: SigningKey) -> None:
        opening = open_session(self._link, invite, key, self._flood_session_id, _INVENTED_IDS)
        async with opening as session:
            for _ in range(_RELEASES_PER_CONNECTION):
                session.send(Release([_INVENTED_IDS[0]], is_failure=False))
            # The reply shows that the gateway has read them all.
            await session.take_leases(0)

    async def _fail_leases(self) -> None:
        async with self._open_new_session(SigningKey.generate()) as session:
            while leases := await session.take_leases(MAX_LEASES_PER_SESSION):
                session.send(Release([lease.sample_id for lease in leases], is_failure=True))

    async def _request_without_invite(self) -> None:
        """Fetch the problems with a compressed request body, and then send `Hello`."""
        invite = replace(self._open_invite, token=b"")
        url = invite.gateway_urls[0]
        async with open_gateway(self._link, url, invite, _TIMEOUT_S) as (_, _, run):
            path = f"{PATH_PREFIX}/{run.problems.index_digest.hex()}/chunks/0-1"
        async with aiohttp.request(
            "GET",
            url + path,
            data=_create_compressed_body(),
            headers={"Content-Encoding": "gzip"},
            ssl=self._log.context.ssl_context,
        ) as response:
            await response.read()
        async with open_session(self._link, invite, SigningKey.generate(), create_session_id()):
            pass


@cache
def _create_compressed_body() -> bytes:
    """Return 16 KB that inflate to 16 MB."""
    return gzip.compress(bytes(16_000_000))
