"""Writes train.jsonl and held-out.jsonl: generated word problems for the `math` environment."""

import argparse
import json
import random
from pathlib import Path

PROBLEM_COUNT, HELD_OUT_COUNT = 5000, 300
NAMES = ["Ava", "Ben", "Dan", "Eve", "Ian", "Joe", "Kim", "Leo", "Max", "Mia", "Sam", "Tom"]
ITEMS = ["apples", "books", "cards", "coins", "cups", "eggs", "hats", "keys", "shells", "stamps"]
# A solved problem shows the format, so that training is spent on the solutions.
EXAMPLE = (
    "Q: Ann has 7 pens and finds 2. How many pens does Ann have?\nA: 7 + 2 = 9. The answer is 9.\n"
)
# In each template, {x} and {y} are the operands, and {z} is irrelevant.
TEMPLATES = {
    "+": [
        "{a} has {x} {item} and {z} {other}, and buys {y} {item}. How many {item} does {a} have?",
        "{a} has {x} {item}, which is {y} fewer than {b}. How many {item} does {b} have?",
        "{a} lost {y} {item} and has {x} left. How many {item} did {a} have at first?",
    ],
    "-": [
        "{a} has {x} {item} and {z} {other}, and sells {y} {item}. How many {item} are left?",
        "{a} has {x} {item}, which is {y} more than {b}. How many {item} does {b} have?",
        "{a} has {y} {item} and needs {x}. How many more {item} must {a} buy?",
    ],
    "*": [
        "{a} has {x} boxes with {y} {item} each, and {z} {other}. How many {item} does {a} have?",
        "{a} has {x} {item}. {b} has {y} times as many. How many {item} does {b} have?",
        "{a} gives {y} {item} to each of {x} friends. How many {item} does {a} give away?",
    ],
    "/": [
        "{a} shares {x} {item} equally among {y} friends. How many {item} does each get?",
        "{a} has {x} {item}, which is {y} times as many as {b}. How many {item} does {b} have?",
        "{a} has {z} {other} and packs {x} {item}, {y} in each box. How many boxes are needed?",
    ],
}


def draw_small_operands(generator, operator):
    return generator.randint(2, 12 if operator in "*/" else 40), generator.randint(2, 9)


def generate_problem(generator, example, draw_operands):
    operator = generator.choice(list(TEMPLATES))
    large, y = draw_operands(generator, operator)
    x, answer = {
        "+": (large, large + y),
        "-": (large + y, large),
        "*": (large, large * y),
        "/": (large * y, large),
    }[operator]
    (a, b), (item, other) = generator.sample(NAMES, 2), generator.sample(ITEMS, 2)
    template = generator.choice(TEMPLATES[operator])
    z = generator.randint(2, 9)
    question = template.format(a=a, b=b, item=item, other=other, x=x, y=y, z=z)
    return f"{example}Q: {question}", answer


def generate_problems(problem_count, example=EXAMPLE, draw_operands=draw_small_operands):
    """Return rows whose questions all differ."""
    generator, answers = random.Random(0), {}
    while len(answers) < problem_count:
        question, answer = generate_problem(generator, example, draw_operands)
        answers[question] = answer
    return [{"question": question, "answer": answer} for question, answer in answers.items()]


def write_problems(directory, *options):
    lines = [json.dumps(row) + "\n" for row in generate_problems(PROBLEM_COUNT, *options)]
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "held-out.jsonl").write_text("".join(lines[:HELD_OUT_COUNT]))
    (directory / "train.jsonl").write_text("".join(lines[HELD_OUT_COUNT:]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    write_problems(parser.parse_args().directory)
