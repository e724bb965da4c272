"""Brings the backups of 0.1.0 to 0.5.0 to snapshot format 5.

Such a backup has no session, no pending check and no sample that is not terminal.
"""

from typing import Any

from msgspec import Raw, msgpack

from rollex.exchange.migration.records import Record, create_record

# The values that format 5 assumes.
_SAMPLES_PER_PAGE = 2048
_SAMPLE_STATE_COUNT = 12
_DIGEST_SHARD_COUNT = 256


def decode_as_format_5(format_version: int, body: Raw) -> Record:
    data = msgpack.decode(body)
    if format_version == 1:
        _partition_tables(data)
    state = create_record("State", data if format_version >= 4 else _split_state(data))
    if format_version == 1:
        _move_tasks_into_groups(state.cell, data["tasks"])
    if format_version <= 2:
        credited = (account for account in state.cell.accounts.values() if account.consumed_count)
        state.cell.leaderboard = {each.name: each.consumed_token_count for each in credited}
    if format_version <= 3:
        _add_format_4_fields(state.cell, state.root, data["evidence_ban_indexes"])
    if state.cell.rules_version < 5:
        _add_backup_records(state.root)
    return state


def _partition_tables(data: dict[str, Any]) -> None:
    pages: dict[int, list[Any]] = {}
    for sample_id, sample in data["samples"].items():
        pages.setdefault((sample_id - 1) // _SAMPLES_PER_PAGE, []).append(sample)
    data["samples"], blobs = [pages], data["blobs"]
    for name in ("pinned", "retained"):
        shards: list[dict[bytes, Any]] = [{} for _ in range(_DIGEST_SHARD_COUNT)]
        for digest, value in blobs[name].items():
            shards[digest[0]][digest] = value
        blobs[name] = [shards]


def _split_state(data: dict[str, Any]) -> dict[str, Any]:
    """Formats 1 to 3 have one record, from which the cell and the root take their fields."""
    cell: dict[str, Any] = data | {"workers": dict(enumerate(data["workers"])), "batches": {}}
    cell["covered_batches"] = [batch[:2] for batch in data["covered_batches"]]
    root: dict[str, Any] = data | {"batches": {step: [] for step in data["batches"]}}
    for step, batches in data["batches"].items():
        for index, (sample_ids, statistics, *_) in enumerate(batches):
            # No session has epoch 0, so every later learner replays the batch.
            batch_id = (0, step, 0, index)
            root["batches"][step].append([[*batch_id], [0], len(sample_ids)])
            cell["batches"][batch_id] = [sample_ids, statistics]
    return {"cell": cell, "root": root}


def _move_tasks_into_groups(cell: Record, tasks: dict[int, list[Any]]) -> None:
    group_size = cell.settings.group_size
    cell.unfinished_task_count = len(tasks)
    cell.first_flagged_group_id = min(cell.groups, default=cell.next_group_id)
    cell.waiting_group_flags = bytes(cell.next_group_id - cell.first_flagged_group_id)
    for group in cell.groups.values():
        group.holder_ids = [0] * group_size
    for task_id, (_, _, failure_count, *_) in tasks.items():
        if failure_count:
            cell.groups[task_id // group_size].failure_counts[task_id] = failure_count


def _add_format_4_fields(cell: Record, root: Record, evidence_ban_indexes: list[int]) -> None:
    cell.state_counts += [0] * (_SAMPLE_STATE_COUNT - len(cell.state_counts))
    cell.shares = {name: create_record("Share", []) for name in cell.accounts}
    root.min_context_version = cell.min_context_version = root.min_version
    root.rank_nonces = {0: 0} if root.learner_tokens else {}
    cell.checkpoint_version = root.checkpoint.version if root.checkpoint else 0
    root.metrics = cell.step_summaries[-1].metrics if cell.step_summaries else {}
    for ban_index in evidence_ban_indexes:
        if evidence := cell.bans[ban_index].evidence:
            digests = [artifact.file.index_digest for artifact in evidence.route]
            root.evidence_routes.append(create_record("EvidenceRoute", [0, ban_index, digests]))
    # 0.4.0 kept no credit. A worker that had left probation starts with the work that it has done.
    for worker in cell.workers.values():
        if not worker.probation_remaining:
            worker.trust.reputation = max(worker.passed_audit_count, worker.acknowledged_count)


def _add_backup_records(root: Record) -> None:
    """Add what 0.5.0 did not record: the kept checkpoints of its backups, and their count.

    Each of those checkpoints is still kept, or 0.5.0 has let the trainer delete it.
    """
    root.kept_backup_count = len(root.complete_backups)
    checkpoints = [kept.point.checkpoint for kept in root.kept_checkpoints]
    external = [checkpoint for checkpoint in checkpoints if isinstance(checkpoint.location, str)]
    for backup_id in (*[*root.complete_backups][-1:], *root.started_backups):
        root.backup_checkpoints[backup_id] = [*external]
