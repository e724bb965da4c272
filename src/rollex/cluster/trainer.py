"""How a custom trainer connects to a cluster."""

import contextlib
from collections.abc import AsyncIterator, Mapping
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from rollex.cluster.clients import Clients, open_clients
from rollex.cluster.config.schema import load_config
from rollex.cluster.exit_codes import record_refusal
from rollex.cluster.unconfirmed_settings import check_settings_are_confirmed
from rollex.learner.client import LearnerClient
from rollex.learner.publishing import PublisherOptions
from rollex.learner.synchronous import SyncLearnerClient, open_sync_client
from rollex.learner.threads import enter_in_thread
from rollex.protocol.roles import Role
from rollex.protocol.settings import RunSettings


@contextlib.asynccontextmanager
async def connect_learner(
    config_path: Path | str,
    overrides: Mapping[str, Any] | None = None,
    *,
    snapshot_every_versions: int = PublisherOptions().snapshot_every_versions,
) -> AsyncIterator[LearnerClient]:
    """Yield a client with the `[run]` settings of a rollex.toml, or of the one in a directory.

    `overrides` maps dotted keys, such as "run.max_lag", to values. Between full snapshots, versions
    are published as deltas. The block's end waits for a pending checkpoint, unless it raises.
    """
    config = load_config(config_path, overrides)
    if config.unconfirmed_run_digest is not None:
        file_config = replace(config, run=load_config(config_path).run)
        await check_settings_are_confirmed(file_config, config.run)
    async with open_learner(
        config.run, open_clients(config, Role.LEARNER), PublisherOptions(snapshot_every_versions)
    ) as client:
        try:
            yield client
            await client.wait_for_checkpoint()
        except Exception as error:
            record_refusal(error)
            await client.report_error(error)
            raise


def connect_learner_sync(
    config_path: Path | str,
    overrides: Mapping[str, Any] | None = None,
    *,
    snapshot_every_versions: int = PublisherOptions().snapshot_every_versions,
) -> contextlib.AbstractContextManager[SyncLearnerClient]:
    """Like `connect_learner`, for a `with` statement."""
    return open_sync_client(
        connect_learner(config_path, overrides, snapshot_every_versions=snapshot_every_versions)
    )


def open_learner(
    settings: RunSettings,
    connection: AbstractAsyncContextManager[Clients],
    options: PublisherOptions,
) -> AbstractAsyncContextManager[LearnerClient]:
    """Run a client and its `connection` in a thread of their own."""

    @contextlib.asynccontextmanager
    async def open_client() -> AsyncIterator[LearnerClient]:
        async with connection as clients:
            client = LearnerClient(
                settings, clients.ledger, clients.blobs, options, clients.remote_cells
            )
            try:
                yield client
            finally:
                await client.close()

    return enter_in_thread(open_client())
