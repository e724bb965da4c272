"""One of two verifiers gives 0 to a tenth of its scores, and the learner gets those rewards.

The scorer is declared deterministic, and the verifier's own repeat agrees with the worker's claim.
With --control, the verifier has no fault.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parents[2] / "history_check"))
from checker import load_history
from reproduction import run_reproduction


async def check_scenario(scenario, is_control):
    invites = await scenario.import_accounts({f"lab{index}": 1000 for index in range(8)})
    scenario.start_trainer()
    for invite in invites.values():
        scenario.start_worker(8, invite)
    await scenario.wait_for_versions(3)
    with scenario.cluster.inject_verifier_fault(
        "verifier-0-0", zero_score_rate=0.1 * (not is_control)
    ):
        await asyncio.sleep(20)
    await scenario.wait_for_versions(3)
    scenario.event_file.flush()
    events = load_history(scenario.directory)
    rewards = {e["sample_id"]: e["reward"] for e in events if e["kind"] == "reveal"}
    samples = [sample for e in events if e["kind"] == "batch" for sample in e["samples"]]
    wrong_count = sum(sample["reward"] != rewards[sample["sample_id"]] for sample in samples)
    print(f"{len(samples)} samples were trained on")
    return {"wrong_reward_count": 0}, {"wrong_reward_count": wrong_count}


run_reproduction(check_scenario, 1, {"min_batch_samples": 64}, {"withhold_rate": 0})
