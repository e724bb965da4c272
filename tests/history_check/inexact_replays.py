"""Checks what guarantees.md keeps of P3 with `allow_inexact_replay`. No rollex import.

The other predicates see each published hash as that of its chain; see normalization.py.
"""


def is_wrong_replay_refusal(history, error):
    return "allows only rounding" in error["detail"] and any(
        event["token"] == error["token"] and event.get("is_wrong_model")
        for event in history.events["publish_invoked"]
    )


def replays_abandoned_steps(history, session):
    """Whether a session starts after `cell abandon`, from a checkpoint that precedes it."""
    return any(
        abandonment["started_at"] < session["time"]
        and event["time"] < abandonment["time"]
        and event["version"] > session["version"]
        for abandonment in history.events["abandonment"]
        for event in history.events["publish_invoked"]
    )


def check_wrong_replays(run):
    """A replay that differs by more than rounding does not get past the latest version."""
    sessions = {each["token"]: each for each in run.events["session"]}
    run.counts["refused_wrong_replays"] += sum(
        is_wrong_replay_refusal(run.history, error) for error in run.events["trainer_error"]
    )
    for event in run.events["publish_returned"]:
        session = sessions[event["token"]]
        if event.get("is_wrong_model") and event["version"] >= session["latest_version"]:
            if replays_abandoned_steps(run.history, session):
                run.counts["unmeasured_replays"] += 1
            else:
                run.report_violation("P3d", f"a replay into another model is accepted: {event}")


def check_true_lineage(run):
    """Follow the trainers' own bits back. Only a replay may replace a published version."""
    steps = {e["noisy_hash"]: e for e in run.history.events["publish_invoked"] if "noisy_hash" in e}
    published = {
        event["version"]: event["published_hash"]
        for events in list(run.events.values())
        for event in events
        if "published_hash" in event
    }
    weights_hash = published.get(run.version)
    for version in range(run.version, 0, -1) if weights_hash in steps else ():
        step = steps.get(weights_hash)
        if not step or (step["version"], step["exact_hash"]) != (
            version,
            run.weights_hashes.get(version),
        ):
            run.report_violation("P3d", f"the final weights lack the batches of version {version}")
            return
        if published.get(version, weights_hash) != weights_hash:
            run.counts["versions_off_the_lineage"] += 1
            if not step["is_replay"]:
                run.report_violation("P3b", f"version {version} is replaced without a replay")
        weights_hash = step["noisy_parent_hash"]


def check_inexact_replays(run):
    check_wrong_replays(run)
    check_true_lineage(run)
