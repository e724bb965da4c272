"""Trains a real model with lag, on rollouts in one number format, and prints held-out accuracy.

    python -m benchmarks.int8_learning MODEL_DIRECTORY --format int8 --correction truncate --seed 0

The trainer is float32 in every arm. A seed fixes the problems, the lags and the sampling noise, so
arms with one seed are paired. `clip` is PPO's clipping against the sampled log-probabilities.
`outside` is the share of trained tokens whose ratio is outside its range.
journal/int8-learning.md has the results.
"""

import argparse
import json
import re
import time
from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer, DynamicCache

from examples.word_problems import PROBLEM_COUNT, generate_problems
from rollex import Weights, compute_digest, compute_importance_weights
from rollex.environments.math_problems.extraction import extract_answer
from rollex.policies.int8.architecture import parse_architecture
from rollex.policies.int8.backend import Chunk, create_step
from rollex.policies.int8.cpu import CpuBackend
from rollex.policies.int8.export import export_model
from rollex.policies.int8.tensors import view_tensors

MAX_TOKENS, TEMPERATURE, GROUP_SIZE, GROUP_COUNT, MAX_LAG = 28, 0.8, 8, 4, 4
# The positive half of the 16 Lloyd-Max levels for a standard normal distribution.
LEVELS = torch.tensor([0.1284, 0.3881, 0.6568, 0.9424, 1.2562, 1.6180, 2.0690, 2.7326])


@dataclass
class Rollout:
    prompt_ids: list
    answer: int
    token_ids: list = field(default_factory=list)
    log_probabilities: list = field(default_factory=list)
    text: str = ""

    def is_correct(self):
        answer = self.text.endswith("\n") and extract_answer(self.text)
        return bool(answer) and re.findall(r"-?\d+(?:[.,/]\d+)*", answer) == [str(self.answer)]

    def has_correct_number(self):
        """Whether the last number is the answer, in any format."""
        return re.findall(r"-?\d+(?:[.,/]\d+)*", self.text)[-1:] == [str(self.answer)]


class PrefixTree:
    """Runs a model once for each distinct prefix, as one sequence with a tree-shaped mask."""

    def __init__(self, model, cache=None):
        self.model, self.cache, self.node_indices = model, cache, {}

    def compute_logits(self, sequences):
        """Return logits for the distinct sequences, and each sequence's row in them."""
        first_index, nodes = len(self.node_indices), []
        for sequence in dict.fromkeys(sequences):
            for prefix in (sequence[: length + 1] for length in range(len(sequence))):
                if prefix not in self.node_indices:
                    self.node_indices[prefix] = len(self.node_indices)
                    nodes.append(prefix)
        mask = np.zeros((len(nodes), len(self.node_indices)), bool)
        for row, node in enumerate(nodes):
            mask[row, [self.node_indices[node[: length + 1]] for length in range(len(node))]] = True
        kept, rows = torch.tensor([self.node_indices[s] for s in sequences]).unique(True, True)
        logits = self.model(
            torch.tensor([[node[-1] for node in nodes]]),
            attention_mask=torch.from_numpy(mask)[None, None],
            position_ids=torch.tensor([[len(node) - 1 for node in nodes]]),
            cache=self.cache,
            use_cache=self.cache is not None,
            logits_to_keep=kept - first_index,
        ).logits[0]
        return logits, rows


class FloatSampler:
    def __init__(self, model):
        self.model = model

    def start_batch(self):
        tree = PrefixTree(self.model, DynamicCache())
        return lambda sequences: tree.compute_logits(list(sequences.values()))

    def load_weights(self):
        return {}


class QuantizedSampler:
    """The `int8` policy's export and CPU backend. Sequence `i` has the pages `2i` and `2i + 1`."""

    def __init__(self, model, is_4_bit):
        self.model, self.is_4_bit, self.tensors = model, is_4_bit, None
        self.architecture = parse_architecture(model.config.to_dict())
        page_count = 2 * GROUP_SIZE * GROUP_COUNT
        self.backend = CpuBackend(self.architecture, page_count, torch.get_num_threads())

    def start_batch(self):
        cached_counts = defaultdict(int)

        def compute_logits(sequences):
            chunks = [
                Chunk(token_ids[cached_counts[i] :], cached_counts[i], [2 * i, 2 * i + 1], 1)
                for i, token_ids in sequences.items()
            ]
            cached_counts.update({i: len(token_ids) for i, token_ids in sequences.items()})
            logits = self.backend.compute_logits(create_step(chunks))
            return torch.from_numpy(logits), range(len(chunks))

        return compute_logits

    def load_weights(self):
        """Return the shares of the integers that changed, and that did so with their scale."""
        buffer = bytearray(export_model(self.architecture, self.model))
        previous, self.tensors = self.tensors, view_tensors(self.architecture, buffer)
        counts = np.zeros(3)
        for name in self.architecture.list_matrices():
            integers, scales = self.tensors[name], self.tensors[f"{name}.scale"]
            if self.is_4_bit and name not in ("embedding", "head"):
                round_to_4_bits(torch.from_numpy(integers), torch.from_numpy(scales))
            if previous:
                is_changed = integers != previous[name]
                rescaled = is_changed[scales != previous[f"{name}.scale"]]
                counts += np.count_nonzero(is_changed), np.count_nonzero(rescaled), integers.size
        self.backend.load_weights(Weights(0, compute_digest(buffer), bytes(buffer)))
        changed, rescaled = counts[:2] / max(counts[2], 1)
        return {"changed": changed, "rescaled": rescaled} if previous else {}


def round_to_4_bits(integers, scales):
    """Replace each integer by one of 16, so that an int8 product still computes the format."""
    levels = torch.cat([-LEVELS.flip(0), LEVELS])
    deviations = integers.float().square().mean(1, keepdim=True).sqrt()
    codes = torch.bucketize(torch.arange(-127, 128) / deviations, (levels[1:] + levels[:-1]) / 2)
    tables = (levels * 127 / LEVELS[-1]).round().to(torch.int8)[codes]
    integers.copy_(tables.gather(1, integers.long() + 127))
    scales *= deviations[:, 0] * LEVELS[-1] / 127


@torch.no_grad()
def generate_rollouts(sampler, tokenizer, rows, group_size, generator=None):
    """Without a generator, decoding is greedy."""
    prompts = [(tokenizer.encode(row["question"] + "\nA:"), row["answer"]) for row in rows]
    rollouts = [Rollout(*prompt) for prompt in prompts for _ in range(group_size)]
    noise = generator and torch.from_numpy(generator.random((MAX_TOKENS, len(rollouts)))).float()
    active, compute_logits = dict(enumerate(rollouts)), sampler.start_batch()
    for position in range(MAX_TOKENS):
        logits, indices = compute_logits(
            {index: (*each.prompt_ids, *each.token_ids) for index, each in active.items()}
        )
        probabilities = (logits / TEMPERATURE).softmax(-1)
        sums = probabilities.cumsum(-1)
        for (index, rollout), row in zip(list(active.items()), indices, strict=True):
            if generator:
                token_id = int(
                    torch.searchsorted(sums[row], noise[position, index] * sums[row, -1])
                )
            else:
                token_id = int(logits[row].argmax())
            rollout.token_ids.append(token_id)
            rollout.log_probabilities.append(float(probabilities[row, token_id].log()))
            rollout.text = tokenizer.decode(rollout.token_ids, skip_special_tokens=True)
            if token_id == tokenizer.eos_token_id or "\n" in rollout.text:
                rollout.text += "\n"
                del active[index]
        if not active:
            break
    return rollouts


def compute_log_probabilities(model, rollouts):
    prefixes = [
        (*each.prompt_ids, *each.token_ids[:length])
        for each in rollouts
        for length in range(len(each.token_ids))
    ]
    logits, rows = PrefixTree(model).compute_logits(prefixes)
    targets = [token_id for each in rollouts for token_id in each.token_ids]
    return (logits / TEMPERATURE).log_softmax(-1)[rows, targets]


def train_step(model, optimizer, rollouts, correction):
    rewards = torch.tensor([each.is_correct() for each in rollouts]).float().view(-1, GROUP_SIZE)
    deviations = rewards.std(1, correction=0, keepdim=True)
    advantages = ((rewards - rewards.mean(1, keepdim=True)) / (deviations + 1e-6)).flatten()
    metrics = {"reward": float(rewards.mean())}
    if not (trained := [each for each, a in zip(rollouts, advantages, strict=True) if a]):
        return metrics
    lengths = torch.tensor([len(each.token_ids) for each in trained])
    advantages = advantages[advantages != 0].repeat_interleave(lengths)
    current = compute_log_probabilities(model, trained)
    sampled = torch.tensor([value for each in trained for value in each.log_probabilities])
    ratios = (current - sampled).clamp(max=1.5).exp()
    if correction == "clip":
        objective = torch.minimum(ratios * advantages, ratios.clamp(0.8, 1.28) * advantages)
    else:
        weights = compute_importance_weights(current, sampled) if correction == "truncate" else 1.0
        objective = weights * advantages * current
    (-objective.sum() / sum(len(each.token_ids) for each in rollouts)).backward()
    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0, error_if_nonfinite=True)
    optimizer.step()
    optimizer.zero_grad()
    is_outside = (ratios < 0.8) | (ratios > 1.28)
    return metrics | {
        "outside": float(is_outside.float().mean()),
        "truncated": float((ratios > 2).float().mean()),
    }


def evaluate_sampler(sampler, tokenizer, rows):
    rollouts = [
        rollout
        for start in range(0, len(rows), 25)
        for rollout in generate_rollouts(sampler, tokenizer, rows[start : start + 25], 1)
    ]
    return {
        "accuracy": np.mean([each.is_correct() for each in rollouts]),
        "any_format": np.mean([each.has_correct_number() for each in rollouts]),
    }


def run_arm(arguments):
    model = AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
    tokenizer = AutoTokenizer.from_pretrained(arguments.model)
    optimizer = torch.optim.Adam(model.parameters(), arguments.learning_rate, fused=True)
    is_float = arguments.format == "float32"
    sampler = (
        FloatSampler(model) if is_float else QuantizedSampler(model, arguments.format == "4-bit")
    )
    rows = generate_problems(PROBLEM_COUNT)
    held_out, training = rows[: arguments.held_out_count], rows[1000:]
    generator = np.random.default_rng(arguments.seed)
    order = np.resize(generator.permutation(len(training)), (arguments.step_count, GROUP_COUNT))
    steps_by_version, batches = defaultdict(list), {}
    for step in range(arguments.step_count):
        steps_by_version[max(step - generator.integers(1, MAX_LAG + 1), 0)].append(step)
    started_at = time.monotonic()
    for version in range(arguments.step_count + 1):
        report = {"version": version}
        if version in arguments.evaluate_at:
            report |= evaluate_sampler(FloatSampler(model), tokenizer, held_out)
        if steps_by_version[version]:
            report |= sampler.load_weights()
        # Sampling ahead for later steps needs no copies of old versions.
        for step in steps_by_version[version]:
            problems = [training[index] for index in order[step]]
            noise = np.random.default_rng([arguments.seed, step])
            batches[step] = generate_rollouts(sampler, tokenizer, problems, GROUP_SIZE, noise)
        if version < arguments.step_count:
            report |= train_step(model, optimizer, batches.pop(version), arguments.correction)
        report["elapsed_s"] = time.monotonic() - started_at
        print(json.dumps({key: round(value, 6) for key, value in report.items()}), flush=True)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("--format", choices=["float32", "int8", "4-bit"], default="int8")
    parser.add_argument("--correction", choices=["truncate", "clip", "none"], default="truncate")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--learning-rate", type=float, default=5e-6)
    parser.add_argument("--step-count", type=int, default=100)
    parser.add_argument("--evaluate-at", type=int, nargs="*", default=[0, 50, 100])
    parser.add_argument("--held-out-count", type=int, default=300)
    return parser.parse_args()


if __name__ == "__main__":
    run_arm(parse_arguments())
