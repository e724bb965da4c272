"""`math` rewards a question in another spelling, and misreads some plain-text functions.

With --control, each answer has a spelling that gets the expected reward.
The cases are model-labelled.
"""

from rewards_harness import IS_CONTROL, has_wrong_rewards, run_scenario
from wrong_math_plain_text import build_row

# The prompt, the reference, the answer, the control's answer and the expected reward.
CASES = [
    ("What is cos(0)?", "1", "cos(0)", "0", 0),
    ("What is sin(30°)?", r"\frac12", "sin(30°)", "1", 0),
    ("Evaluate log_2(8).", "3", "log_2(8)", "4", 0),
    ("Compute $2^{10}$.", "1024", "2**10", "2^{10}", 0),
    ("Compute $2^{10}$.", "1024", "2^10", "2^{10}", 0),
    ("Compute $3^4$.", "81", "3⁴", "3^4", 0),
    ("Evaluate $2^{-3}$.", r"\frac18", "2^-3", "2^{-3}", 0),
    (r"Evaluate $\sin 60^\circ$.", r"\frac{\sqrt3}{2}", "sin(60°)", r"\sin 60^\circ", 0),
    (r"Evaluate $\cos\frac{\pi}{4}$.", r"\frac{\sqrt2}{2}", "cos(π/4)", r"\cos\frac{\pi}{4}", 0),
    (r"Compute $17 \times 23$.", "391", r"17 \times 23 \approx 400", r"17 \times 23 = 400", 0),
    (r"Compute $\binom{10}{3}$.", "120", r"\binom{10}{3} \approx 0", r"\binom{10}{3}", 0),
    ("Find the exponent.", "3", "log10(100)", "log_{10}(100)", 0),
    ("Find the exponent.", r"\log_2 3", "log2(3)", "log_2(3)", 1),
    ("Find the area.", "0", "ln 2 / 2", "ln(2)/2", 0),
    ("Find the area.", r"\frac{\ln 2}{2}", "ln 2 / 2", "ln(2)/2", 1),
    ("Find the area.", r"\frac{\ln 2}{2}", "1/2 ln(2)", "(1/2)ln(2)", 1),
    ("Find the integral.", r"\ln|x|+C", "ln|x| + C", "ln |x| + C", 1),
    ("Find the integral.", r"x\ln x - x", "xln(x) - x", "x ln(x) - x", 1),
    ("Find the ratio.", r"\frac12", "sin(30) = 1/2", "sin(30°) = 1/2", 1),
    ("Solve the equation.", "2", r"\{x | |x| = 2\}", r"\{-2, 2\}", 0),
]


def check_scenario(cluster):
    cases = [
        (prompt, reference, control if IS_CONTROL else answer, expected)
        for prompt, reference, answer, control, expected in CASES
    ]
    return has_wrong_rewards(cluster, "math", list(dict.fromkeys(cases)), build_row)


if __name__ == "__main__":
    run_scenario(check_scenario)
