"""`math` rewards copies through its second reading, and refuses correct answers as rearranged.

With --control, each answer has a spelling that gets the expected reward. The cases are
model-labelled. TRIGGER=overline adds a copied periodic decimal, which has another cause.
"""

import os

from rewards_harness import IS_CONTROL, has_wrong_rewards, run_scenario
from wrong_math_plain_text import build_row

FIRST, SECOND, SUM, PRODUCT = (
    rf"\begin{{bmatrix}}{rows}\end{{bmatrix}}"
    for rows in (r"1&2\\3&4", r"0&1\\1&0", r"1&3\\4&4", r"2&1\\4&3")
)
PLAIN_SUM, SINE_PROMPT = "[[1,2],[3,4]] + [[0,1],[1,0]]", r"Find $\sin 30^\circ$."
# The prompt, the reference, the answer, the control's answer and the expected reward.
CASES = [
    ("Express 0.777... as a fraction.", "7/9", "0.777...", "0.777", 0),
    ("What is $0.777...$ as a fraction?", "7/9", "0.777...", "0.777", 0),
    (r"Simplify $0.777\ldots$.", "7/9", r"0.777\ldots", "0.777", 0),
    (r"Compute $0.333\ldots + 0.444\ldots$.", "7/9", r"0.333\ldots + 0.444\ldots", "0.3+0.4", 0),
    (f"Compute {PLAIN_SUM}.", SUM, PLAIN_SUM, "[[1,2],[3,4]]", 0),
    (f"Compute ${FIRST}+{SECOND}$.", SUM, PLAIN_SUM, f"{FIRST}+{SECOND}", 0),
    (f"Compute ${FIRST}{SECOND}$.", PRODUCT, PLAIN_SUM.replace("+", "*"), FIRST + SECOND, 0),
    (SINE_PROMPT, "1/2", r"\sin\,30 = \frac12", r"\sin 30 = \frac12", 1),
    (SINE_PROMPT, "1/2", r"$\sin 30$ = 1/2", r"$\sin 30 = 1/2$", 1),
    (SINE_PROMPT, "1/2", r"\text{sin}(30) = 1/2", "sin(30) = 1/2", 1),
    (SINE_PROMPT, "1/2", "sin 30 = 1/2 or 0.5", "sin 30° = 1/2 or 0.5", 1),
    (r"Evaluate $\sqrt{1/3}$.", r"\frac{\sqrt{3}}{3}", r"\frac{1}{\sqrt{3}}", "√3/3", 1),
    (r"Simplify $(\frac{1}{x})^2$.", "x^{-2}", r"\frac{1}{x^2}", "x^-2", 1),
    (r"Simplify $\frac{x}{-2}$.", r"-\frac{1}{2}x", r"-\frac{x}{2}", "-0.5x", 1),
    (r"Simplify $3(\frac{x}{4})$.", "0.75x", r"\frac{3x}{4}", r"\frac{6x}{8}", 1),
]
if os.environ.get("TRIGGER") == "overline":
    CASES.append((r"What is $0.\overline{7}$ as a fraction?", "7/9", r"0.\overline{7}", "0.7", 0))


def check_scenario(cluster):
    cases = [
        (prompt, reference, control if IS_CONTROL else answer, reward)
        for prompt, reference, answer, control, reward in CASES
    ]
    return has_wrong_rewards(cluster, "math", cases, build_row)


if __name__ == "__main__":
    run_scenario(check_scenario)
