"""Writes train.jsonl and held-out.jsonl: word problems whose numbers need the `python` tool."""

import argparse
from pathlib import Path

from word_problems import write_problems

# The model writes `<<5 * 21=`, and the tool `105>>`, as in the solutions of GSM8K.
EXAMPLE = (
    "Q: Ann has 5 bags of 21 pens. How many pens?\nA: <<5 * 21=105>> The answer is 105.\n"
    "Q: Ann has 72 pens and loses 25. How many pens?\nA: <<72 - 25=47>> The answer is 47.\n"
)


def draw_operands(generator, operator):
    return generator.randint(100, 999), generator.randint(12, 99)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    write_problems(parser.parse_args().directory, EXAMPLE, draw_operands)
