"""Checks the reservations of protocol.md in one run. It imports nothing from rollex."""

from collections import defaultdict
from functools import lru_cache

from blake3 import blake3

KEY_BYTES, CHILD_COUNT, ALL_POSITIONS = 8, 64, 64**3


def truncate_segments(segments, token_count):
    """Return the segments of the first `token_count` tokens."""
    truncated = []
    for version, count in segments:
        if token_count > 0:
            truncated.append([version, min(count, token_count)])
        token_count -= count
    return truncated


def count_tokens(segments):
    return sum(count for _, count in segments)


def compute_keys_digest(keys):
    return blake3(keys).hexdigest(8)


@lru_cache(maxsize=4)
def derive_children(seed, key):
    hasher = blake3(b"rollex/1/seeds\0" + seed.to_bytes(8, "little") + key)
    return hasher.digest(KEY_BYTES * CHILD_COUNT)


def derive_keys(secret, task_id, seed, token_count):
    """Return the `keys` of exactly `token_count` tokens. The root follows cell/lifecycle.py."""
    key, keys = blake3(b"seed/%d/0" % task_id, key=secret).digest(KEY_BYTES, seek=8), b""
    if token_count == ALL_POSITIONS:
        return key
    for divisor in (CHILD_COUNT**2, CHILD_COUNT, 1):
        children, end = derive_children(seed, key), token_count // divisor % CHILD_COUNT * KEY_BYTES
        keys, key = keys + children[:end], children[end : end + KEY_BYTES]
    return keys


def check_reservations(run):
    """Keys cover only requested tokens, whose versions then never change."""
    leases, reserved_segments, requests = {}, {}, defaultdict(dict)

    def check_keys(sample_id, token_count, keys_digest):
        expected = derive_keys(run.secret, *leases[sample_id], token_count)
        run.counts["seed_disclosures"] += 1
        if keys_digest != compute_keys_digest(expected):
            detail = f"the keys of sample {sample_id} are not those of {token_count} tokens"
            run.report_violation("early_seed", detail)

    for event in run.events["grant"]:
        for sample_id, task_id, _, seed, version, token_count, keys_digest in event["leases"]:
            leases[sample_id] = task_id, seed
            reserved_segments[sample_id] = [[version, token_count]]
            check_keys(sample_id, token_count, keys_digest)
    for event in run.events["reservation"]:
        run.counts["contradicting_reservations"] += event["is_contradiction"]
        requests[event["sample_id"]].setdefault(count_tokens(event["segments"]), event)
    for event in run.events["reserved"]:
        for sample_id, token_count, keys_digest in event["rows"]:
            request = requests[sample_id].get(token_count)
            if request is None or request["time"] > event["time"]:
                detail = f"sample {sample_id} has seeds for {token_count} tokens without a request"
                run.report_violation("early_seed", detail)
                continue
            check_keys(sample_id, token_count, keys_digest)
            pair = reserved_segments[sample_id], request["segments"]
            shorter, longer = sorted(pair, key=count_tokens)
            if truncate_segments(longer, count_tokens(shorter)) != shorter:
                detail = f"sample {sample_id} has seeds for both {shorter} and {longer}"
                run.report_violation("reservation", detail)
            reserved_segments[sample_id] = longer
    run.counts["unreserved_reveals"] += len(run.events["unreserved_reveal"])
    for reveal in run.events["reveal"] + run.events["unreserved_reveal"]:
        sample_id, segments = reveal["sample_id"], reveal["segments"]
        if sample_id in run.acknowledged_at or sample_id in run.records:
            reserved = reserved_segments.get(sample_id, ())
            run.counts["acknowledged_with_switch"] += len(segments) > 1
            if truncate_segments(reserved, count_tokens(segments)) != segments:
                run.report_violation("reservation", f"{reveal} is accepted; reserved: {reserved}")
