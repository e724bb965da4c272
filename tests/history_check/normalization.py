"""Reduces racing reveals and inexact weights to the events that the checker knows.

It imports nothing from rollex, and leaves a normalized history as it is.
"""

from collections import defaultdict


def resolve_races(events):
    """Keep the reveal of each race that won, and drop the expected refusals of the other."""
    races, acknowledged, refused, read = defaultdict(list), set(), set(), set()
    for event in events:
        if event["kind"] == "racing_reveal":
            races[event["run_id"], event["sample_id"]].append(event)
    sample_ids = {sample_id for _, sample_id in races}

    def get_key(event):
        return event["run_id"], event["sample_id"], event.get("variant")

    def is_mismatch(event):
        return event["kind"] == "refusal" and event["reason"] == "commitment_mismatch"

    for event in events if races else ():
        if event["kind"] == "acknowledged":
            acknowledged.add(get_key(event))
        elif is_mismatch(event):
            refused.add(get_key(event))
        elif event["kind"] == "sample_read":
            read.update((k, r["digest"]) for k, r in event["records"] if r and k in sample_ids)
        elif event["kind"] == "batch":
            read.update((sample["sample_id"], sample["digest"]) for sample in event["samples"])

    def rank_reveal(event):
        is_read = (event["sample_id"], event["digest"]) in read
        return get_key(event) in acknowledged, is_read, get_key(event) not in refused

    winners = {key: max(reveals, key=rank_reveal) for key, reveals in races.items()}
    resolved = [
        event | {"kind": "reveal", "has_rival": len(races[key]) > 1}
        for key, event in winners.items()
    ]
    for event in events:
        winner = winners.get(get_key(event)[:2]) if is_mismatch(event) else None
        if event["kind"] != "racing_reveal" and not (winner and get_key(winner) != get_key(event)):
            resolved.append(event)
    return resolved


def remove_weights_noise(events):
    """Replace each hash that an inexact trainer offered as a new version with that of its chain.

    `published_hash` keeps the original, of which a version may have only one.
    """
    exact_hashes = {
        event["noisy_hash"]: event["exact_hash"]
        for event in events
        if event["kind"] == "publish_invoked" and "noisy_hash" in event and not event["is_replay"]
    }
    return [
        event | {"weights_hash": exact_hashes[digest], "published_hash": digest}
        if (digest := event.get("weights_hash")) in exact_hashes and "published_hash" not in event
        else event
        for event in events
    ]


def normalize_history(events):
    return remove_weights_noise(resolve_races(events))
