"""`python` gives a trainer 0 for correct programs in common layouts."""

from rewards_harness import IS_CONTROL, has_wrong_rewards, run_scenario

TEST = "assert add(1, 2) == 3"
BODY = "    total = a\n    total += b\n    return total\n"
FUNCTION = f'def add(a, b):\n    """Add two numbers."""\n{BODY}'


def format_block(code):
    return f"```python\n{code}```\n"


def build_row(form, test, completion):
    if form == "mbpp":
        return {"text": completion.encode().hex(), "test_list": [test]}
    return {
        "prompt": f'#{completion.encode().hex()}\ndef add(a, b):\n    """Add two numbers."""\n',
        "entry_point": "add",
        "test": f"def check(add):\n    {test}\n",
    }


SOLUTION = format_block(FUNCTION)
# The row's form and test, the completion, and the completion without the trigger.
CASES = [
    # An explanation quotes the first lines, without the docstring or a comment between them.
    (
        "mbpp",
        TEST,
        f"{SOLUTION}First, start with `a`:\n" + format_block("def add(a, b):\n    total = a\n"),
        f"{SOLUTION}First, start with `a`:\n" + format_block("total = a\n"),
    ),
    # An exact quotation of the first lines.
    (
        "mbpp",
        TEST,
        f"{SOLUTION}First:\n" + format_block(FUNCTION.partition("    total +=")[0]),
        f"{SOLUTION}First:\n" + format_block("def add(a, b):\n"),
    ),
    (
        "mbpp",
        TEST,
        f"{SOLUTION}Test:\n" + format_block(f"def add(a, b):\n    # ... as above\n\n{TEST}\n"),
        f"{SOLUTION}Test:\n" + format_block(f"def add(a, b):\n    ...  # as above\n\n{TEST}\n"),
    ),
    # A fence in a docstring.
    (
        "mbpp",
        TEST,
        SOLUTION.replace("numbers.", "numbers.\n\n    ```\n    add(1, 2)\n    ```\n    "),
        SOLUTION.replace("numbers.", "numbers.\n\n    add(1, 2)\n    "),
    ),
    # A helper function in a later block.
    (
        "mbpp",
        TEST,
        format_block("def add(a, b):\n    return combine(a, b)\n")
        + format_block("def combine(a, b):\n    return a + b\n"),
        format_block("def combine(a, b):\n    return a + b\n")
        + format_block("def add(a, b):\n    return combine(a, b)\n"),
    ),
    # A body that closes the prompt's block, and then an example.
    (
        "human_eval",
        TEST,
        f"{BODY}```\nExample:\n" + format_block("print(add(1, 2))\n"),
        f"{BODY}```\nExample: `print(add(1, 2))`\n",
    ),
    # In one process, a set keeps its order when it is returned.
    (
        "mbpp",
        "assert tuple(add(7, 15)) == (15, 7)",
        format_block("def add(a, b):\n    return {a, b}\n"),
        format_block("def add(a, b):\n    return tuple({a, b})\n"),
    ),
]


def check_scenario(cluster):
    cases = [
        (form, test, control if IS_CONTROL else completion, 1)
        for form, test, completion, control in CASES
    ]
    return has_wrong_rewards(cluster, "python", cases, build_row)


if __name__ == "__main__":
    run_scenario(check_scenario)
