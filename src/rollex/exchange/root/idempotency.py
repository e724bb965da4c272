"""A call with an idempotency key takes effect once per run. See journal/idempotency-keys.md."""

from rollex.exchange.root.state import KeyRecord, RootState
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.task_changes import CallResult, DefaultKey, IdempotencyKey, NamedKey

# A named key is never forgotten, so further ones are refused.
MAX_NAMED_KEY_COUNT = 250_000
# For the startup keys, and for those of the open step. The least recently used one is forgotten.
MAX_DEFAULT_KEY_COUNT = 4096


def find_first_result(root: RootState, key: IdempotencyKey | None) -> CallResult | None:
    """Return the result of the call that `key` repeats. Refuse a key that cannot be used."""
    if key is None:
        return None
    if isinstance(key, NamedKey):
        _check_named_key(root, key)
    for table, identifier, _ in _list_entries(root, key):
        if (record := table.get(identifier)) and key.index < record.count:
            _store_key(root, key, record.version)
            return CallResult(record.version, is_repeat=True)
    return None


def record_call(root: RootState, key: IdempotencyKey | None, version: int) -> CallResult:
    """Record a call that has taken effect. It retires earlier launches' keys of the same scope."""
    if isinstance(key, DefaultKey):
        for table, _, scope in _list_entries(root, key):
            for identifier, record in list(table.items()):
                if record.scope == scope and record.epoch < root.epoch:
                    del table[identifier]
    if key is not None:
        _store_key(root, key, version)
    return CallResult(version, is_repeat=False)


def _store_key(root: RootState, key: IdempotencyKey, version: int) -> None:
    for table, identifier, scope in _list_entries(root, key):
        count = record.count if (record := table.pop(identifier, None)) else 0
        table[identifier] = KeyRecord(max(count, key.index + 1), version, scope, root.epoch)
        if isinstance(key, DefaultKey) and len(table) > MAX_DEFAULT_KEY_COUNT:
            del table[next(iter(table))]


def _list_entries(
    root: RootState, key: IdempotencyKey
) -> list[tuple[dict[bytes, KeyRecord], bytes, bytes]]:
    """Return each table that holds `key`, with its identifier and `KeyRecord.scope` there."""
    if isinstance(key, NamedKey):
        return [(root.named_keys, key.name.encode(), key.digest)]
    entries = [(root.startup_keys, *call) for call in key.calls if key.is_startup]
    return entries if key.is_replayed else [*entries, (root.open_step_keys, *key.calls[0])]


def _check_named_key(root: RootState, key: NamedKey) -> None:
    record = root.named_keys.get(key.name.encode())
    if record is not None and record.scope != key.digest:
        raise RefusedError(
            Reason.CONFLICT,
            f"the idempotency key {key.name!r} was used with other arguments for version "
            f"{record.version}; a new change needs a new key",
        )
    if record is None and len(root.named_keys) >= MAX_NAMED_KEY_COUNT:
        raise RefusedError(
            Reason.OVERSIZED,
            f"a run has at most {MAX_NAMED_KEY_COUNT} idempotency keys; omit the key in calls "
            "that every step makes",
        )
