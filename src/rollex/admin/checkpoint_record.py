"""A file beside each node's directory in cell 0 that lists the checkpoints which backups need.

It outlives that directory, so a restore learns of later backups wherever they were taken or stored.
A backup needs a majority of the nodes to record it, so any majority of the records includes it.
"""

import asyncio
import contextlib
import logging

import msgspec

from rollex.admin.replica_copy import SourceChangedError
from rollex.cluster.clients import ADMIN_TIMEOUT_S
from rollex.cluster.config.credentials import load_security
from rollex.cluster.config.schema import LEDGER_NODE_COUNT, Config
from rollex.cluster.files import has_entry, rename_entry
from rollex.exchange.root.backups import adopt_checkpoints, list_needed_checkpoints
from rollex.exchange.root.state import RootState
from rollex.ledger.client.replica_protocol import Method
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import ListNeededCheckpoints
from rollex.protocol.records import UNKNOWN_CHECKPOINTS, Checkpoint
from rollex.transport.addresses import parse_address
from rollex.transport.client import RpcClient

_WRITE_TIMEOUT_S = 5.0
# Of another machine's record that an earlier restore has used. It lacks the backups since.
_USED_SUFFIX = ".used"

_logger = logging.getLogger(__name__)


async def write_checkpoint_record(config: Config, ledger: LedgerClient, root: RootState) -> None:
    """Raise `SourceChangedError` unless a majority of the nodes has the record."""
    # `root` predates the backups that have started since, and whose record this one replaces.
    latest = await ledger.query(ListNeededCheckpoints(), timeout_s=ADMIN_TIMEOUT_S)
    needed = dict.fromkeys((*list_needed_checkpoints(root, ListNeededCheckpoints()), *latest))
    external = [checkpoint for checkpoint in needed if isinstance(checkpoint.location, str)]
    data, security = msgspec.json.encode(external), load_security(config.select_cell(0))

    async def write_to_node(address: str) -> bool:
        try:
            with contextlib.closing(RpcClient(address, security)) as node:
                await node.call(Method.WRITE_CHECKPOINT_RECORD, data, timeout_s=_WRITE_TIMEOUT_S)
        except RollexError as error:
            _logger.warning(
                "ledger node %s has not recorded this backup's checkpoints: %s", address, error
            )
            return False
        return True

    if external:
        results = await asyncio.gather(*map(write_to_node, config.ledger.replica_addresses))
        if 2 * sum(results) <= len(results):
            raise SourceChangedError("fewer than two ledger nodes have recorded the checkpoints")


def adopt_recorded_checkpoints(config: Config, root: RootState) -> None:
    """Read each node's record that is on this machine.

    Without a majority of them, a later backup may be unknown, and the ledger records that.
    """
    record_count = 0
    paths = list(map(config.get_checkpoint_record_path, range(LEDGER_NODE_COUNT)))
    for path in [*paths, *(path.with_suffix(_USED_SUFFIX) for path in paths)]:
        try:
            if has_entry(path):
                checkpoints = msgspec.json.decode(path.read_bytes(), type=list[Checkpoint])
                adopt_checkpoints(root, checkpoints)
                record_count += path in paths
        except (OSError, ValueError, msgspec.DecodeError) as error:
            _logger.warning("ignoring %s, which lists the checkpoints of backups: %s", path, error)
    if 2 * record_count <= LEDGER_NODE_COUNT:
        adopt_checkpoints(root, [UNKNOWN_CHECKPOINTS])


def mark_copied_records_as_used(config: Config) -> None:
    """No backup updates the copy of another machine's record, so it counts for one restore."""
    hosts = [parse_address(address)[0] for address in config.ledger.replica_addresses]
    for index, host in enumerate(hosts):
        path = config.get_checkpoint_record_path(index)
        if host != hosts[config.get_node_index()] and has_entry(path):
            rename_entry(path, path.with_suffix(_USED_SUFFIX))
