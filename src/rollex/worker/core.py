"""The worker loop. Its runner, link, disk and weight source are all supplied by the caller."""

import asyncio
from collections.abc import Awaitable, Callable

from nacl.signing import SigningKey

from rollex.execution.interface import BaseRunner, GenerationRunner
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.invites import InviteCode
from rollex.protocol.manifests import Weights
from rollex.protocol.records import RunDescription
from rollex.worker.disk import WorkerDisk
from rollex.worker.events import Observer
from rollex.worker.link import Link
from rollex.worker.options import WorkerOptions
from rollex.worker.participant import Machine, Participant
from rollex.worker.policy_file import PolicyFileLoader, RequestToken
from rollex.worker.session import Session
from rollex.worker.trust import OperatorTrust
from rollex.worker.upload_pacer import UploadPacer
from rollex.worker.weights import WeightFollower

RunnerFactory = Callable[[RunDescription], Awaitable[GenerationRunner]]
# Takes the callback for each newly usable version.
FollowerFactory = Callable[[Callable[[Weights], None]], WeightFollower]


class RunChangedError(RollexError):
    """The gateways now serve another run, which needs a new `Worker`."""


class Worker:
    """One session of one identity. `run` may be called once.

    If `link` has an upload cap, pass its `upload_pacer`.
    """

    def __init__(
        self,
        invite: InviteCode,
        key: SigningKey,
        options: WorkerOptions,
        *,
        link: Link,
        disk: WorkerDisk,
        create_runner: RunnerFactory,
        create_follower: FollowerFactory,
        observer: Observer | None = None,
        trust: OperatorTrust | None = None,
        upload_pacer: UploadPacer | None = None,
    ) -> None:
        observer = observer or Observer()
        trust = trust or OperatorTrust(invite, disk)
        upload_pacer = upload_pacer or UploadPacer()
        self._machine = Machine(key, trust, options, disk, create_follower, observer, upload_pacer)
        self._create_runner = create_runner
        self._policy_file_loader = PolicyFileLoader(self._machine)
        self._session = Session(invite, trust, key, options, link, observer, self._join_run)
        self._task_group = asyncio.TaskGroup()
        self._runner: GenerationRunner | None = None
        self._participant: Participant | None = None
        self._is_paused = False
        self._drain_requested = asyncio.Event()
        self._stop_requested = asyncio.Event()

    async def run(self) -> None:
        """Work until `drain` or `stop`, through any outage. Cancelling sends no `Goodbye`.

        Raises `RefusedError` for a ban, an invalid invite or a failed self-test.
        """
        try:
            async with self._task_group as group:
                tasks = [
                    group.create_task(coroutine)
                    for coroutine in (self._run_session(), self._drain_on_request())
                ]
                try:
                    await self._stop_requested.wait()
                    if self._participant is not None:
                        self._participant.stop_leases()
                    await self._session.send_goodbye()
                finally:
                    for task in tasks:
                        task.cancel()
                    if self._participant is not None:
                        self._participant.close()
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from errors.exceptions[0].__cause__
        finally:
            await self._policy_file_loader.close()
            if self._runner is not None:
                await self._runner.close()

    def drain(self) -> None:
        """Take no more leases, finish and submit the running ones, then end the session."""
        self._drain_requested.set()

    def stop(self) -> None:
        """End the session now. Finished samples stay in the outbox."""
        self._stop_requested.set()

    def set_paused(self, is_paused: bool) -> None:
        """Pausing returns every lease and stops the transfer of weights. Samples still go out."""
        if is_paused != self._is_paused:
            self._is_paused = is_paused
            if self._participant is not None:
                self._participant.set_paused(is_paused)

    async def _run_session(self) -> None:
        try:
            await self._session.run()
        finally:
            # After an error the task group refuses new tasks, so no batch may start any more.
            if self._participant is not None:
                self._participant.stop_leases()

    async def _drain_on_request(self) -> None:
        await self._drain_requested.wait()
        if self._participant is not None:
            await self._participant.drain()
        self.stop()

    async def _join_run(
        self, description: RunDescription, request_token: RequestToken
    ) -> Participant:
        if self._participant is None:
            self._machine.observer.on_run_described(description)
            complete = await self._policy_file_loader.attach_file(description, request_token)
            self._runner = await self._create_runner(complete)
            fingerprint = await run_self_test(self._runner, description)
            self._participant = Participant(
                self._machine, description, self._runner, fingerprint, self._task_group
            )
            self._participant.set_paused(self._is_paused)
        elif description.run_id != self._participant.description.run_id:
            raise RunChangedError(f"the gateways now serve the run {description.run_id.hex()}")
        return self._participant


async def run_self_test(runner: BaseRunner, description: RunDescription) -> bytes:
    """Return this machine's fingerprint, or refuse to produce samples that would fail checks."""
    fingerprint = await runner.compute_fingerprint()
    if fingerprint != description.fingerprint:
        raise RefusedError(
            Reason.SELF_TEST_FAILED,
            f"policy {description.policy.name!r} has the fingerprint {fingerprint.hex()[:16]} on "
            f"this machine; expected {description.fingerprint.hex()[:16]}. Install the same "
            "versions of rollex and the policy as the operator",
        )
    return fingerprint
