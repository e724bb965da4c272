"""A worker that claims -1 for each wrong answer has them all rejected, and is never throttled.

With --control, it releases the leases of its wrong answers instead, which is throttled.
"""

import asyncio
import statistics
import sys

from msgspec.msgpack import encode
from verifiers_harness import NO_SCREEN, SMALL_STEPS, list_events, run_reproduction, start_fleet


def set_claims(worker, get_claim):
    """`get_claim` maps the true score to the claimed one."""
    module, finish_generation = sys.modules["worker"], worker.finish_generation

    def encode_with_claim(fields):
        is_payload = fields[2:3] == ["stop"]
        return encode([fields[0], get_claim(fields[1]), *fields[2:]] if is_payload else fields)

    def finish_with_claim(submission):
        module.encode = encode_with_claim
        try:
            return finish_generation(submission)
        finally:
            module.encode = encode

    worker.finish_generation = finish_with_claim


def release_wrong_answers(worker):
    send_commit = worker.send_commit

    async def commit_or_release(submission):
        if submission.fields["reward"] or submission.stage != "generating":
            return await send_commit(submission)
        del worker.submissions[submission.lease[0]]
        return await worker.socket.send_bytes(encode(["release", submission.lease[:1], False, ""]))

    worker.send_commit = commit_or_release


async def check_scenario(scenario, is_control):
    _, withholder = await start_fleet(scenario)
    if is_control:
        release_wrong_answers(withholder)
    else:
        set_claims(withholder, lambda score: score or -1.0)
    await asyncio.sleep(2)
    first_id, wait_reasons = (await scenario.read_status()).last_sample_id, set()
    for _ in range(300):
        wait_reasons.add(str(withholder.wait_reason))
        await asyncio.sleep(0.1)
    sample_ids = {
        event["sample_id"]
        for event in list_events(scenario, "acknowledged")
        if event["name"] == withholder.name and event["sample_id"] > first_id
    }
    samples = [sample for event in list_events(scenario, "batch") for sample in event["samples"]]
    rewards = [sample["reward"] for sample in samples if sample["sample_id"] in sample_ids]
    mean_reward, status = statistics.fmean(rewards or [0]), await scenario.read_status()
    print(f"{len(sample_ids)} acknowledged, {len(rewards)} trained, mean reward {mean_reward:.2f}")
    print(f"{status.sample_counts['rejected']} rejected, {status.ban_count} bans, {wait_reasons}")
    is_restricted = status.ban_count > 0 or "throttled" in wait_reasons
    return {"has_free_bias": False}, {"has_free_bias": mean_reward > 0.9 and not is_restricted}


if __name__ == "__main__":
    run_reproduction(check_scenario, 1, SMALL_STEPS, NO_SCREEN)
