"""Records states of a release in mid-flight, which the tests in tests/unit/exchange open.

Run it in its checkout: `PYTHONPATH=. python PATH/TO/create_snapshots.py OUTPUT.msgpack.xz`.
From random histories of every command, it keeps few states that together give a value to as many
fields as possible. The output is a list of clusters, each a list of its cells' snapshots.
"""

import contextlib
import lzma
import sys
from pathlib import Path

import msgspec

from rollex.protocol.errors import RefusedError
from tests.random_commands.history import History

SEED_COUNT = 160
ACTION_COUNT = 2400
ACTIONS_PER_CANDIDATE = 100


def collect_used_fields(value, used_fields):
    if isinstance(value, msgspec.Struct):
        for name in value.__struct_fields__:
            member = getattr(value, name)
            if member and not (isinstance(member, list) and not any(member)):
                used_fields.add((type(value).__name__, name))
                if name in ("state", "kind", "cause"):
                    used_fields.add((name, member))
                collect_used_fields(member, used_fields)
    elif isinstance(value, dict | list | tuple):
        for item in value.values() if isinstance(value, dict) else value:
            collect_used_fields(item, used_fields)


def iterate_candidates(seed):
    history = History(seed, ACTION_COUNT)
    if getattr(history, "upgrade_index", 0):
        return
    actions = history.rng.choices(history.actions, history.weights, k=ACTION_COUNT)
    for count, action in enumerate(actions, start=1):
        with contextlib.suppress(RefusedError):
            action()
        if count % ACTIONS_PER_CANDIDATE == 0:
            used_fields = set()
            collect_used_fields([log.leader.state for log in history.logs], used_fields)
            yield used_fields, [log.leader.encode_snapshot() for log in history.logs]


def main():
    candidates = [each for seed in range(SEED_COUNT) for each in iterate_candidates(seed)]
    missing_fields, clusters = set().union(*(fields for fields, _ in candidates)), []
    while missing_fields:
        fields, snapshots = max(candidates, key=lambda each: len(each[0] & missing_fields))
        missing_fields -= fields
        clusters.append(snapshots)
    Path(sys.argv[1]).write_bytes(lzma.compress(msgspec.msgpack.encode(clusters)))


if __name__ == "__main__":
    main()
