"""The example trainer's log-probabilities differ from the workers' on a tiny random model.

The first argument is a key of `ARCHITECTURES`, by default `gemma2`. With `--control`, the model is
a Llama. A refused run passes. The script needs the `huggingface` extra, and downloads nothing.
"""

import asyncio
import json
import os
import runpy
import sys
from pathlib import Path

import tokenizers
import torch
import transformers
from rewards_harness import IS_CONTROL, TIMEOUT_S, run_scenario

from rollex import connect_learner
from rollex.protocol.errors import RefusedError

EXAMPLE_DIRECTORY = Path(
    os.environ.get("EXAMPLE_DIRECTORY", Path(__file__).absolute().parents[3] / "examples")
)
TOKENS = ["end", *"abcdefghijklmnopqrs"]
MAX_ERROR_NATS = 1e-4
COMMON_CONFIG = {
    "vocab_size": len(TOKENS),
    "hidden_size": 48,
    "intermediate_size": 32,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
    "head_dim": 24,
    "max_position_embeddings": 64,
    "initializer_range": 0.2,
    "bos_token_id": 0,
    "eos_token_id": 0,
    "pad_token_id": 0,
}
ARCHITECTURES = {
    "llama": {},
    "gemma": {"tie_word_embeddings": False},
    "gemma2": {"sliding_window": 6},
    "gemma3_text": {"sliding_window": 6},
    "mamba": {"intermediate_size": 96},
    "falcon_mamba": {"intermediate_size": 96},
    "moshi": {"sliding_window": 6, "ffn_dim": 32},
}


def write_model(directory, model_type):
    torch.manual_seed(0)
    options = COMMON_CONFIG | ARCHITECTURES[model_type]
    config = transformers.AutoConfig.for_model(model_type, **options)
    model = transformers.AutoModelForCausalLM.from_config(config)
    model.to(torch.bfloat16).save_pretrained(directory)
    vocabulary = {token: index for index, token in enumerate(TOKENS)}
    tokenizer = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, TOKENS[1]))
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    tokenizer.save(str(directory / "tokenizer.json"))
    (directory / "tokenizer_config.json").write_text(json.dumps({"eos_token": TOKENS[0]}))


def start_servers(cluster):
    problem_path = cluster.directory / "problems.jsonl"
    problem_path.write_text(json.dumps({"question": "b c d", "answer": "7"}))
    options = {"path": str(problem_path), "instruction": ""}
    model_directory = str(cluster.directory / "model")
    cluster.start_servers(
        {
            "run.policy": {"name": "huggingface", "options": {"model": model_directory}},
            "run.environment": {"name": "math", "options": options},
            "run.sampling": {"max_tokens": 24},
            "run.min_batch_samples": 32,
            "run.max_batch_samples": 32,
        }
    )


@torch.no_grad()
def measure_sample_error(trainer, sample):
    sequence = sample.build_sequence([])
    logits = trainer.compute_logits(sample)[-len(sequence.target_ids) :]
    actual = logits.log_softmax(-1).gather(1, torch.tensor(sequence.target_ids)[:, None])[:, 0]
    return (actual - torch.tensor(sequence.log_probabilities)).abs().max().item()


async def measure_max_error(cluster):
    example = runpy.run_path(EXAMPLE_DIRECTORY / "train_huggingface.py")
    async with connect_learner(cluster.directory / "operator.toml") as client:
        trainer = example["Trainer"](client.settings, 0, cluster.directory / "checkpoints")
        await client.open_session(lambda: trainer.export_state({}))
        samples = [sample async for batch in client.stream_batches() for sample in batch.samples]
    return max(measure_sample_error(trainer, sample) for sample in samples)


def check_scenario(cluster):
    model_type = "llama" if IS_CONTROL else next(iter(sys.argv[1:]), "gemma2")
    write_model(cluster.directory / "model", model_type)
    start_servers(cluster)
    cluster.start_worker("worker", "--cores=1", "--invite", cluster.create_invite())
    try:
        error = asyncio.run(asyncio.wait_for(measure_max_error(cluster), TIMEOUT_S))
    except RefusedError as refusal:
        if "pass without a cache" not in str(refusal):
            raise
        print(refusal)
        return False
    print(f"{model_type}: the largest error is {error:.2g} nats; expected {MAX_ERROR_NATS} at most")
    return error > MAX_ERROR_NATS


if __name__ == "__main__":
    run_scenario(check_scenario)
