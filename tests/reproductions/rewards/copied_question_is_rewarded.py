"""`math` rewards a completion that only boxes the inequality or equation of the question.

With --control, the completion boxes a wrong solution instead.
"""

from rewards_harness import IS_CONTROL, has_wrong_rewards, run_scenario

# The question's relation, the reference, and a wrong solution.
CASES = [
    ("2x + 3 > 5", "x > 1", "x > 2"),
    ("x^2 - 3x + 2 < 0", "(1,2)", "(1,3)"),
    ("x^2 - 3x + 2 < 0", "1 < x < 2", "1 < x < 3"),
    (r"|x - 2| \ge 3", r"(-\infty,-1] \cup [5,\infty)", r"[5,\infty)"),
    (r"\frac{x-1}{x+2} \le 0", "(-2,1]", "[-2,1]"),
    ("x^2 + 1 < 0", r"\emptyset", "x < 0"),
    ("2x + 3 = 11", "x = 4", "x = 5"),
]


def build_row(relation, reference, box):
    completion = rf"So the result is $\boxed{{{box}}}$."
    return {"question": f"{completion.encode().hex()} Solve ${relation}$.", "answer": reference}


def check_scenario(cluster):
    cases = [
        (relation, reference, wrong_solution if IS_CONTROL else relation, 0)
        for relation, reference, wrong_solution in CASES
    ]
    return has_wrong_rewards(cluster, "math", cases, build_row)


if __name__ == "__main__":
    run_scenario(check_scenario)
