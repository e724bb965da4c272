"""A stop token that `tokenizer.json` does not mark as special makes correct answers score 0.

Only `generation_config.json` names that token. With `--control`, it is marked as special. The
script needs the `huggingface` extra, and downloads nothing.
"""

import asyncio
import json

import tokenizers
import transformers
from rewards_harness import IS_CONTROL, TIMEOUT_S, HarnessError, run_scenario

from rollex import TrainerState, connect_learner
from rollex.policies.huggingface import export_weights

TOKENS = ["<|endoftext|>", "\n#### 7", "\n#### 8", "<|im_end|>"]
CORRECT_ID, STOP_ID = 1, 3


def write_model(directory):
    config = transformers.LlamaConfig(
        vocab_size=len(TOKENS),
        hidden_size=16,
        intermediate_size=16,
        num_hidden_layers=1,
        num_attention_heads=2,
        eos_token_id=0,
    )
    model = transformers.AutoModelForCausalLM.from_config(config)
    model.generation_config.eos_token_id = [0, STOP_ID]
    model.save_pretrained(directory)
    vocabulary = {token: index for index, token in enumerate(TOKENS)}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, TOKENS[2]))
    tokenizer.decoder = tokenizers.decoders.Fuse()
    tokenizer.add_tokens([tokenizers.AddedToken(TOKENS[STOP_ID], special=IS_CONTROL)])
    tokenizer.save(str(directory / "tokenizer.json"))
    (directory / "tokenizer_config.json").write_text(json.dumps({"eos_token": TOKENS[0]}))
    return model


async def read_rewards(cluster, model):
    """Return the rewards of samples that end in the correct answer and the stop token."""
    state, rewards = TrainerState(export_weights(model), b"x"), []
    async with connect_learner(cluster.directory / "operator.toml") as client:
        await client.open_session(lambda: state)
        while len(rewards) < 20:
            async for batch in client.stream_batches():
                rewards += [
                    sample.record.reward
                    for sample in batch.samples
                    if sample.generation.token_ids[-2:].tolist() == [CORRECT_ID, STOP_ID]
                ]
            await client.publish_version(state)
    return rewards


def check_scenario(cluster):
    model = write_model(cluster.directory / "model")
    problem_path = cluster.directory / "problems.jsonl"
    problem_path.write_text(json.dumps({"question": "What is 3 + 4?", "answer": "7"}))
    cluster.start_servers(
        {
            "run.policy": {
                "name": "huggingface",
                "options": {"model": str(cluster.directory / "model")},
            },
            "run.environment": {"name": "math", "options": {"path": str(problem_path)}},
            "run.sampling": {"max_tokens": 16},
            "run.min_batch_samples": 32,
            "run.max_batch_samples": 32,
        }
    )
    cluster.start_worker("worker", "--invite", cluster.create_invite(), "--cores", 1, "--dedicated")
    rewards = asyncio.run(asyncio.wait_for(read_rewards(cluster, model), TIMEOUT_S))
    print(f"{rewards.count(0)} of {len(rewards)} correct answers have reward 0")
    if len(set(rewards)) > 1:
        raise HarnessError("equal answers have different rewards")
    return 0 in rewards


if __name__ == "__main__":
    run_scenario(check_scenario)
