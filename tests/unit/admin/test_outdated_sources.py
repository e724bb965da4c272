"""A recovery takes no log of another ledger, and no old copy of a record, for the newest."""

from unittest.mock import AsyncMock

import pytest

from rollex.admin import checkpoint_record, replica_copy
from rollex.cluster.config.schema import load_config
from rollex.cluster.provisioning.directories import create_local_cluster
from rollex.consensus.durability import DurableState
from rollex.consensus.log import Entry
from rollex.exchange.machine import Exchange
from rollex.exchange.root.backups import list_needed_checkpoints
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import ListNeededCheckpoints
from rollex.protocol.records import UNKNOWN_CHECKPOINTS, Checkpoint


async def test_survivor_is_not_compared_with_a_log_of_another_ledger(monkeypatch):
    states = [
        DurableState(term, entries=[Entry(term, 0, b"", ledger_id)], commit_index=1)
        for term, ledger_id in ((1, 100), (2, 200), (2, 200))
    ]
    load_replica = AsyncMock(side_effect=lambda _ledger, _cell_id, index: (states[index], []))
    monkeypatch.setattr(replica_copy, "_load_replica", load_replica)
    with pytest.raises(RollexError, match=r"nodes \[0\] and \[1, 2\] have the logs of different"):
        await replica_copy.copy_newest_replica(None, b"", [0, 1, 2])
    assert (await replica_copy.copy_newest_replica(None, b"", [0]))[0] == 0


@pytest.mark.parametrize("host_count", [1, 3])
def test_copy_of_another_machines_record_counts_for_one_restore(tmp_path, host_count):
    create_local_cluster(tmp_path)
    addresses = [f"127.0.0.{1 + index % host_count}:{7500 + index}" for index in range(3)]
    config = load_config(tmp_path, {"ledger.replica_addresses": addresses, "ledger.node_index": 0})
    config.data_directory.mkdir(exist_ok=True)
    for index in range(3):
        config.get_checkpoint_record_path(index).write_text("[]")
    for is_outdated in (False, host_count > 1):
        root = Exchange().state.root
        root.checkpoint = Checkpoint(1, bytes(32), "s3://checkpoint")
        checkpoint_record.adopt_recorded_checkpoints(config, root)
        checkpoint_record.mark_copied_records_as_used(config)
        needed = list_needed_checkpoints(root, ListNeededCheckpoints())
        assert (UNKNOWN_CHECKPOINTS in needed) == is_outdated
