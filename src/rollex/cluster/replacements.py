"""Follows the replacement counts in rollex.toml, which identify each ledger node's assignment."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine

from rollex.cluster.config.reloading import CHECK_INTERVAL_S, Reloader
from rollex.cluster.config.schema import Config, load_config
from rollex.protocol.errors import ConfigError, RollexError


def create_count_loader(config: Config) -> Callable[[], list[int]]:
    """Return a function that gives the counts that the file now has for `config.cell_index`."""
    counts = config.get_own_cell().list_replacement_counts()
    if (source := config.source) is None:
        return counts.copy

    def read_counts() -> list[int]:
        # A file that is being copied, or is deleted, changes nothing.
        with contextlib.suppress(ConfigError, IndexError):
            cells = load_config(source.path, {"tls": config.tls}).list_cells()
            counts[:] = cells[config.cell_index].list_replacement_counts()
        return counts

    return Reloader(read_counts, source.path).get_value


async def serve_until_replaced(config: Config, serve: Coroutine[None, None, None]) -> None:
    """Raise `RollexError` once the file has another count for this process's node."""
    load_counts, index = create_count_loader(config), config.get_node_index()
    task = asyncio.create_task(serve)
    try:
        while not (await asyncio.wait([task], timeout=5 * CHECK_INTERVAL_S))[0]:
            if load_counts()[index] != config.get_replacement_count(index):
                raise RollexError(
                    f"node {index} of cell {config.cell_index} has been replaced since this "
                    "process started; restart to recover, unless it is now on another machine"
                )
    finally:
        task.cancel()
        await asyncio.wait([task])
    task.result()
