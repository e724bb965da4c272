"""`math` gives a trainer wrong rewards for a final answer that is an equation."""

from rewards_harness import IS_CONTROL, build_math_row, has_wrong_rewards, run_scenario

# The reference, the boxed answer, that answer without the trigger, and the reward of both.
CASES = [
    # The percent sign of the last side is removed before the sides are compared.
    ("25", r"\frac{15}{60} = 25\%", r"25\%", 1),
    (r"25\%", r"0.25 = 25\%", r"25\%", 1),
    ("25", r"\frac{15}{60} \times 100\% = 25\%", r"\frac{15}{60} \times 100 = 25\%", 1),
    ("25", r"100\% - 75\% = 25\%", "100 - 75 = 25", 1),
    # The left side names the value.
    (r"\frac{3}{8}", r"P(X = 2) = \frac{3}{8}", r"P(A) = \frac{3}{8}", 1),
    (r"\frac{3}{8}", r"P(A \cap B) = \frac{3}{8}", r"P(A) = \frac{3}{8}", 1),
    ("3", r"\lim_{x \to 0} f(x) = 3", "f(0) = 3", 1),
    ("3", r"\lim_{n \to \infty} a_n = 3", "a_n = 3", 1),
    ("3", r"\int_0^1 f(x) dx = 3", "F(1) = 3", 1),
    ("3", r"\sum_{n=1}^{10} a_n = 3", "S_{10} = 3", 1),
    ("3", r"\det(A) = 3", "D = 3", 1),
    ("3", r"f_{\max} = 3", "f_1 = 3", 1),
    # The left side is arithmetic, and is taken for a polynomial.
    ("18", "9 x 2 = 18", r"9 \times 2 = 18", 1),
    ("10", "C_5^2 = 10", "C(5,2) = 10", 1),
    # A rounded last side replaces the exact value before it.
    (r"\frac{1}{4}", r"\frac{13}{51} = 0.25", r"\frac{13}{51} \approx 0.25", 0),
    (r"\frac{1}{2}", r"\frac{6}{11} = 0.5", r"\frac{6}{11} \approx 0.5", 0),
    (r"\frac{1}{3}", r"\frac{1}{3} = 0.333", r"\frac{1}{3} \approx 0.333", 1),
    (r"2\sqrt{2}", r"2\sqrt{2} = 2.83", r"2\sqrt{2} \approx 2.83", 1),
    # After an approximation sign it never counts, even against a rounded reference.
    ("78.54", r"25\pi \approx 78.54", r"25\pi = 78.54", 1),
]


def check_scenario(cluster):
    cases = [
        (reference, rf"So the result is $\boxed{{{control if IS_CONTROL else box}}}$.", reward)
        for reference, box, control, reward in CASES
    ]
    return has_wrong_rewards(cluster, "math", cases, build_math_row)


if __name__ == "__main__":
    run_scenario(check_scenario)
