"""`weights export` writes the model files that it finds, although the run has other ones.

The model's `config.json` changes after the run is created, as it does when a branch on the Hub
moves. With `--control`, it stays. The script needs the `huggingface` extra, and downloads nothing.
"""

import asyncio
import json

import torch
import transformers
from rewards_harness import IS_CONTROL, run_scenario
from stop_token_in_scored_text import write_model

from rollex import TrainerState, connect_learner
from rollex.policies.huggingface import export_weights


async def create_run(cluster, model):
    async with connect_learner(cluster.directory / "operator.toml") as client:
        await client.open_session(lambda: TrainerState(export_weights(model, torch.float32), b"x"))


def check_scenario(cluster):
    model_directory = cluster.directory / "model"
    model = write_model(model_directory)
    cluster.start_servers(
        {
            "run.policy": {"name": "huggingface", "options": {"model": str(model_directory)}},
            "run.environment": {"name": "arithmetic"},
        }
    )
    asyncio.run(create_run(cluster, model))
    if not IS_CONTROL:
        config_path = model_directory / "config.json"
        config = json.loads(config_path.read_text()) | {"rms_norm_eps": 1e-3}
        config_path.write_text(json.dumps(config))
    result = cluster.run_command("weights", "export", "exported", is_checked=IS_CONTROL)
    print(f"the export exited with {result.returncode}: {result.stdout}{result.stderr}")
    if result.returncode:
        return False
    exported = transformers.AutoModelForCausalLM.from_pretrained(cluster.directory / "exported")
    inputs = torch.tensor([[1, 2, 3]])
    difference = (exported(inputs).logits - model(inputs).logits).abs().max().item()
    print(f"the exported model's logits differ from the run's by {difference:.3g}")
    return difference > 1e-5


if __name__ == "__main__":
    run_scenario(check_scenario)
