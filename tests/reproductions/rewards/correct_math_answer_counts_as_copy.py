"""`math` gives 0 to correct answers that contain the question's text once brackets are removed.

It also gives 0 to a correct value if the answer restates an angle without its degree sign.
With --control, each answer has a spelling that gets 1. The cases are model-labelled.
"""

from rewards_harness import IS_CONTROL, has_wrong_rewards, run_scenario
from wrong_math_plain_text import build_row

# The prompt, the reference, the answer and the control's answer.
CASES = [
    ("Simplify $(5x)^2$.", "25x^2", "25x²", "25x^2"),
    ("Simplify $(2a)^5$.", "32a^5", "(2a)^5 = 32a^5", "32a^5"),
    ("Expand $10(x^2+3)$.", "10x^2+30", "10x² + 30", "30 + 10x²"),
    ("Expand $x(y+2)$.", "2x+xy", "xy + 2x", "2x + xy"),
    (r"What is $\frac{11}{2}$ divided by $\frac{11}{3}$?", r"\frac{3}{2}", "1 1/2", "3/2"),
    (r"What is $\frac{1}{4}$ less than $\frac{1}{2}$?", r"\frac14", "1/4", "0.25"),
    (r"Evaluate $\log_8 2$.", r"\frac13", r"{1 \over 3}", r"\frac{1}{3}"),
    (r"Compute $\sin 30^\circ$.", r"\frac{1}{2}", "sin 30 = 1/2", "sin(30) = 1/2"),
    (r"Compute $\cos 120^\circ$.", r"-\frac{1}{2}", "cos(120) = -1/2", "cos(120°) = -1/2"),
    (r"Compute $\tan 135^\circ$.", "-1", "tan(135) = -1", "tan(135°) = -1"),
]


def check_scenario(cluster):
    cases = [
        (prompt, reference, control if IS_CONTROL else answer, 1)
        for prompt, reference, answer, control in CASES
    ]
    return has_wrong_rewards(cluster, "math", cases, build_row)


if __name__ == "__main__":
    run_scenario(check_scenario)
