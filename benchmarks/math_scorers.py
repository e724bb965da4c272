"""Compare `math` with plain Math-Verify on published model outputs.

Usage: math_scorers.py DIRECTORY

DIRECTORY has these files from GitHub, under their own names:
  QwenLM/Qwen2.5-Math       evaluation/data/eval_rm_maj_example/math_cot_100.jsonl
  KbsdJames/Omni-MATH       Omni-Judge_eval/examples_infile/{qwen_2_5,meta_llama}*_infile.jsonl
  KbsdJames/omni-math-rule  evaluation/data/math/inconsistent_case_{A,B}.jsonl, at commit 7c5fe7d
  GAIR-NLP/ReasonEval       dataset/mr-gsm8k.json, dataset/mr-math_invalid_errors.json

An output of the first three is taken to be correct if Math-Verify accepts it, except for those in
math_scorers_labels.json. These are model-labelled, from the outputs on which Math-Verify and
either release of `math` disagree. So an error that all three scorers make is not counted.
ReasonEval has its authors' labels. The script also runs on 0.6.0.
"""

import hashlib
import json
import logging
import re
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import math_verify

from rollex.environments.math_problems import MathEnvironment
from rollex.environments.problem_files import UnsolvableRowError

LABELS_PATH = Path(__file__).with_name("math_scorers_labels.json")
MATH_DELIMITER = re.compile(r"(?<!\\)\$|\\[(\[]")


class Output(NamedTuple):
    name: str
    problem: str
    reference: str
    completion: str
    published_label: bool | None = None


def read_rows(directory, pattern):
    paths = sorted(directory.glob(pattern))
    if not paths:
        raise SystemExit(f"{directory} has no file {pattern}")
    return [json.loads(line) for path in paths for line in path.read_bytes().splitlines()]


def list_outputs(directory):
    rows = read_rows(directory, "math_cot_100.jsonl")
    responses = [(row, text) for row in rows for text in row["response"]]
    for index, (row, text) in enumerate(responses):
        yield Output(f"math:{index}", row["question"], row["answer"], text)
    for model, pattern in (
        ("qwen", "qwen_2_5*_infile.jsonl"),
        ("llama", "meta_llama*infile.jsonl"),
    ):
        for index, row in enumerate(read_rows(directory, pattern)):
            # Most Llama outputs mark no answer.
            if model == "qwen" or re.search(r"\\boxed|####", row["model_generation"]):
                name = f"{model}:{index}"
                yield Output(name, row["problem"], row["answer"], row["model_generation"])
    for index, row in enumerate(read_rows(directory, "inconsistent_case_?.jsonl")):
        yield Output(f"inc:{index}", row["question"], row["answer"], row["generation"])
    for index, row in enumerate(read_rows(directory, "mr-gsm8k.json")):
        if row["question_type"] == "original":
            text = "\n".join(row["model_output_steps"])
            label = row["model_output_answer_correctness"] == "correct"
            yield Output(
                f"mr-gsm8k:{index}", row["question"], row["ground_truth_answer"], text, label
            )
    # Each of these has a correct final answer.
    for index, row in enumerate(read_rows(directory, "mr-math_invalid_errors.json")):
        text = row["model_output"]
        yield Output(f"mr-math:{index}", row["question"], row["ground_truth_answer"], text, True)


def get_subset(output):
    """A quarter of the problems, and ReasonEval, were not read while the rules were written."""
    if output.published_label is not None:
        return output.name.partition(":")[0]
    reference = output.reference.strip()
    if not reference or ("\n" in reference and "\\boxed" not in reference):
        return "irregular references"
    is_held_out = hashlib.sha256(output.problem.strip().encode()).digest()[0] % 4 == 0
    return "held out" if is_held_out else "development"


def score_with_rollex(environment, output):
    """Return None for a row that is skipped."""
    try:
        problem = environment._parse_row({"problem": output.problem, "answer": output.reference})
    except (ValueError, UnsolvableRowError):
        return None
    return bool(environment.score_completion(problem, output.completion).value)


def score_with_math_verify(output):
    reference = str(output.reference)
    reference = reference if MATH_DELIMITER.search(reference) else f"${reference}$"
    return math_verify.verify(math_verify.parse(reference), math_verify.parse(output.completion))


def compare_scorers(directory):
    logging.disable(logging.CRITICAL)
    labels = json.loads(LABELS_PATH.read_text())
    environment = MathEnvironment("unused", instruction="")
    outputs = list(list_outputs(directory))
    started_s = time.process_time()
    rewards = [score_with_rollex(environment, output) for output in outputs]
    print(f"math: {time.process_time() - started_s:.1f} s of CPU time for {len(outputs)} outputs")
    started_s = time.process_time()
    other_rewards = list(map(score_with_math_verify, outputs))
    print(f"Math-Verify: {time.process_time() - started_s:.1f} s")
    counts, errors = defaultdict(Counter), defaultdict(list)
    for output, reward, other_reward in zip(outputs, rewards, other_rewards, strict=True):
        is_correct = output.published_label
        if is_correct is None:
            is_correct = other_reward and output.name not in labels["wrong"]
            is_correct = is_correct or output.name in labels["correct"]
        subset = get_subset(output)
        counts[subset].update(outputs=1, skipped=reward is None)
        error = "correct refused" if is_correct else "wrong rewarded"
        counts[subset][f"Math-Verify: {error}"] += other_reward != is_correct
        counts[subset][f"math: {error}"] += bool(reward) != is_correct
        if bool(reward) != is_correct:
            errors[subset].append(output.name)
    for subset, subset_counts in counts.items():
        print(f"{subset}: {dict(sorted(subset_counts.items()))}\n  {' '.join(errors[subset][:40])}")


if __name__ == "__main__":
    compare_scorers(Path(sys.argv[1]))
