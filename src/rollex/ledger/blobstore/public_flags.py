"""Spreads the public flag of pinned blobs to every store.

A chunk of a checkpoint may later be uploaded as one of the weights. A store that misses that upload
has a valid copy without the flag, which repair would pass on to a store with an empty disk.
"""

import asyncio
import logging
from itertools import islice

from rollex.ledger.blobstore.inventory import DIGESTS_PER_STEP, Inventory
from rollex.ledger.blobstore.maintenance import Maintenance
from rollex.ledger.client.store_connection import StoreConnection
from rollex.protocol.errors import RefusedError, UnavailableError
from rollex.storage.blob_batch import PUBLIC_FLAG
from rollex.storage.pack_directory import PackDirectory

COMPARISON_INTERVAL_S = 10.0
RETRY_INTERVAL_S = 1.0

_logger = logging.getLogger(__name__)


async def run_flag_comparisons(
    peer: StoreConnection, inventory: Inventory, directory: PackDirectory, maintenance: Maintenance
) -> None:
    """Until cancelled, replace each private copy that `peer` has as public."""
    while True:
        is_complete = inventory.is_current
        remaining = iter([*directory.private_bulk_digests] if inventory.is_registered else ())
        try:
            while digests := [*islice(remaining, DIGESTS_PER_STEP)]:
                pinned_digests = [*filter(inventory.is_pinned, digests)]
                async for blobs in peer.iterate_blobs(pinned_digests, PUBLIC_FLAG):
                    await maintenance.write_copies(blobs)
                await asyncio.sleep(0)
        except (RefusedError, UnavailableError) as error:
            _logger.debug("cannot compare flags: %s", error)
            is_complete = False
        await asyncio.sleep(COMPARISON_INTERVAL_S if is_complete else RETRY_INTERVAL_S)
