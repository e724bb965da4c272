"""Both scorers return 0, and pass samples without a claim while they search for controls.

Only scores from a verifier's first mismatch on count, since nothing shows the fault before that.
With --one, one verifier is faulty. With --control, workers claim every score.
"""

import asyncio
import sys
from contextlib import ExitStack

from verifiers_harness import (
    NO_SCREEN,
    SMALL_STEPS,
    Shaper,
    list_events,
    run_reproduction,
    start_fleet,
)


def omit_claims(worker):
    module, finish_generation = sys.modules["worker"], worker.finish_generation
    encode = module.encode

    def encode_without_claim(fields):
        return encode([fields[0], None, *fields[2:]] if fields[2:3] == ["stop"] else fields)

    def finish_without_claim(submission):
        module.encode = encode_without_claim
        try:
            return finish_generation(submission)
        finally:
            module.encode = encode

    worker.finish_generation = finish_without_claim


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    names = cluster.list_names("verifier")
    workers, _ = await start_fleet(scenario)
    for worker in [] if is_control else workers[:5]:
        omit_claims(worker)
    with Shaper(cluster.list_links(names, cluster.servers), 0.1), ExitStack() as faults:
        await scenario.wait_for_versions(8)
        for name in names[:1] if "--one" in sys.argv else names:
            faults.enter_context(cluster.inject_verifier_fault(name, zero_score_rate=1))
        await asyncio.sleep(15)
    await scenario.wait_for_versions(3)
    rewards = {event["sample_id"]: event["reward"] for event in list_events(scenario, "reveal")}
    suspecting_ids, late_ids = set(), set()
    for event in list_events(scenario, "report_invoked"):
        for sample_id, is_audit, outcome, reward, _ in event["verdicts"]:
            if outcome == "suspected":
                suspecting_ids.add(event["verifier_id"])
            is_wrong = outcome == "pass" and not is_audit and reward != rewards[sample_id]
            if is_wrong and event["verifier_id"] in suspecting_ids:
                late_ids.add(sample_id)
    samples = [sample for event in list_events(scenario, "batch") for sample in event["samples"]]
    wrong_ids = {s["sample_id"] for s in samples if s["reward"] != rewards[s["sample_id"]]}
    print(f"{len(wrong_ids)} wrong rewards were trained on, {len(wrong_ids & late_ids)} late ones")
    got = {"late_wrong_count": len(late_ids), "ban_count": (await scenario.read_status()).ban_count}
    return dict.fromkeys(got, 0), got


run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
