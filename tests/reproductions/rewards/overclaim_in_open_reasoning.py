"""A faked `math` score brings no ban if the prompt opens reasoning that the sample never ends.

The chat template ends with `<think>`. With `--control`, it does not. The script needs the
`huggingface` extra, and downloads nothing.
"""

import asyncio
import json
import sys

import tokenizers
import transformers
from rewards_harness import IS_CONTROL, TIMEOUT_S, run_scenario

from rollex import TrainerState, connect_learner
from rollex.policies.huggingface import export_weights

TOKENS = ["<|endoftext|>", "\n#### 8", "\n#### 9"]
SAMPLE_COUNT = 96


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
    model.save_pretrained(directory)
    vocabulary = {token: index for index, token in enumerate(TOKENS)}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, TOKENS[2]))
    tokenizer.decoder = tokenizers.decoders.Fuse()
    tokenizer.save(str(directory / "tokenizer.json"))
    template = "{{ messages[0].content }}" + ("" if IS_CONTROL else "<think>")
    tokenizer_config = {"eos_token": TOKENS[0], "chat_template": template}
    (directory / "tokenizer_config.json").write_text(json.dumps(tokenizer_config))
    return model


async def read_rewards(cluster, model, rewards):
    state = TrainerState(export_weights(model), b"x")
    async with connect_learner(cluster.directory / "operator.toml") as client:
        await client.open_session(lambda: state)
        while len(rewards) < SAMPLE_COUNT:
            async for batch in client.stream_batches():
                rewards += [sample.record.reward for sample in batch.samples]
            await client.publish_version(state)


async def train_until_exit(cluster, model, worker):
    """Return the rewards of `SAMPLE_COUNT` samples, or of those before `worker` exits."""
    rewards = []
    training = asyncio.create_task(read_rewards(cluster, model, rewards))
    while worker.poll() is None and not training.done():
        await asyncio.wait([training], timeout=0.1)
    if not training.cancel():
        training.result()
    return rewards


def check_scenario(cluster):
    model = write_model(cluster.directory / "model")
    # The prompt is token 2, and every completion is tokens 1 and 0.
    for token_id in (2, 1):
        model.model.embed_tokens.weight.data[token_id, token_id] = 100
        model.lm_head.weight.data[token_id - 1, token_id] = 10
    problem_path = cluster.directory / "problems.jsonl"
    problem_path.write_text(json.dumps({"question": "What is 3 + 4?", "answer": "7"}))
    cluster.start_servers(
        {
            "run.policy": {
                "name": "huggingface",
                "options": {"model": str(cluster.directory / "model")},
            },
            "run.environment": {"name": "math", "options": {"path": str(problem_path)}},
            "run.sampling": {"max_tokens": 8},
            "run.min_batch_samples": 32,
            "run.max_batch_samples": 32,
        }
    )
    command = [sys.executable, "-m", "rollex.bench.cheats", "fake-score"]
    flags = ["--data-dir=worker", "--cores=1", "--invite", cluster.create_invite()]
    worker = cluster.start_process("worker", command + flags)
    rewards = asyncio.run(asyncio.wait_for(train_until_exit(cluster, model, worker), TIMEOUT_S))
    bans = json.loads(cluster.run_command("ban", "list", "--json").stdout)
    print(f"{len(rewards)} samples were trained on, with rewards {set(rewards)}; bans: {bans}")
    assert bans or len(rewards) >= SAMPLE_COUNT, cluster.read_log("worker")
    return not bans


if __name__ == "__main__":
    run_scenario(check_scenario)
