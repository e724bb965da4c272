"""How much of a small update reaches the workers, with and without the export's dither.

It takes Adam steps on a pretrained model, with positive and negative advantages for the solutions
of a GSM8K file. The share is the regression slope of the exported model's change in each token's
log-probability on the trainer's.

    python benchmarks/export_rounding.py train.jsonl --learning-rate 1e-6
"""

import argparse
import copy
import json
import time
from pathlib import Path

import safetensors.torch
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from rollex.policies.huggingface import export_weights

STEP_COUNT, BATCH_SIZE = 8, 4


def compute_log_probabilities(model, token_ids):
    logits = model(token_ids[None, :-1]).logits[0]
    return logits.log_softmax(-1).gather(1, token_ids[1:, None])[:, 0]


@torch.no_grad()
def evaluate_model(model, sequences):
    return torch.cat([compute_log_probabilities(model, each) for each in sequences]).double()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--learning-rate", type=float, default=1e-6)
    arguments = parser.parse_args()
    tokenizer = AutoTokenizer.from_pretrained(arguments.model)
    model = AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
    rows = map(json.loads, arguments.path.read_text().splitlines()[: STEP_COUNT * BATCH_SIZE])
    texts = [f"{row['question']}\n{row['answer']}" for row in rows]
    sequences = [torch.tensor(tokenizer.encode(text)[:128]) for text in texts]
    initial = evaluate_model(model, sequences)
    optimizer = torch.optim.Adam(model.parameters(), arguments.learning_rate)
    for step in range(STEP_COUNT):
        previous = copy.deepcopy(model)
        optimizer.zero_grad()
        for index, token_ids in enumerate(sequences[step * BATCH_SIZE :][:BATCH_SIZE]):
            ((-1) ** index * compute_log_probabilities(model, token_ids).sum()).backward()
        optimizer.step()
    change = evaluate_model(model, sequences) - initial
    for use_dither in (False, True):
        before = safetensors.torch.load(export_weights(previous, use_dither=use_dither))
        started_at = time.monotonic()
        data = export_weights(model, use_dither=use_dither)
        duration_s, after = time.monotonic() - started_at, safetensors.torch.load(data)
        changed_count = sum(int((before[name] != after[name]).sum()) for name in after)
        exported = copy.deepcopy(model)
        exported.load_state_dict(after, strict=False)
        share = (evaluate_model(exported, sequences) - initial) @ change / (change @ change)
        print(
            f"use_dither={use_dither}: share {share:.3f}; the last step changed "
            f"{changed_count / model.num_parameters():.2%} of the values; export {duration_s:.2f} s"
        )


if __name__ == "__main__":
    main()
