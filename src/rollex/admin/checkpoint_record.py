"""A file beside a node's directory that lists the checkpoints which recent backups need.

It outlives that directory, so a restore learns of later backups wherever they are stored.
"""

import logging
from pathlib import Path

import msgspec

from rollex.cluster.config.schema import Config
from rollex.exchange.root.backups import adopt_checkpoints, list_needed_checkpoints
from rollex.exchange.root.state import RootState
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import ListNeededCheckpoints
from rollex.protocol.records import Checkpoint
from rollex.storage.atomic_files import write_atomically

_logger = logging.getLogger(__name__)


def write_checkpoint_record(config: Config, root: RootState) -> None:
    """Do nothing unless this machine has a ledger node. A failure must not fail the backup."""
    node_index = config.ledger.node_index
    needed = list_needed_checkpoints(root, ListNeededCheckpoints())
    external = [checkpoint for checkpoint in needed if isinstance(checkpoint.location, str)]
    try:
        if external and node_index is not None and config.get_node_directory(node_index).is_dir():
            with write_atomically(_get_record_path(config)) as partial_path:
                partial_path.write_bytes(msgspec.json.encode(external))
    except (OSError, RollexError) as error:
        _logger.warning("cannot record the checkpoints that backups need: %s", error)


def adopt_recorded_checkpoints(config: Config, root: RootState) -> None:
    path = _get_record_path(config)
    try:
        if path.exists():
            adopt_checkpoints(root, msgspec.json.decode(path.read_bytes(), type=list[Checkpoint]))
    except (OSError, ValueError, msgspec.DecodeError) as error:
        _logger.warning("ignoring %s, which lists the checkpoints of backups: %s", path, error)


def _get_record_path(config: Config) -> Path:
    return config.data_directory / "backup-checkpoints.json"
