"""`math` gives a trainer wrong rewards for joined inequalities, primes, degrees and choices."""

from rewards_harness import IS_CONTROL, build_math_row, has_wrong_rewards, run_scenario

OR, AND = r" \text{ or } ", r" \text{ and } "
# The reference, the boxed answer, both without the trigger, and the reward of each pair.
CASES = [
    # "And" between the items of a list of solutions.
    (r"n=1, n\ge 3", rf"n = 1{AND}n \geq 3", (r"n=1, n\ge 3", r"n = 1, n \geq 3"), 1),
    (r"x \leq -1, x \geq 3", rf"x \le -1{AND}x \ge 3", (r"x\leq-1,x\geq3", r"x\le-1,x\ge3"), 1),
    ("-2<x<0, 1<x<3", f"1<x<3{AND}-2<x<0", ("-2<x<0, 1<x<3", "1<x<3, -2<x<0"), 1),
    # A list of inequalities against a list of intervals.
    (f"0<x<1{OR}2<x<3", f"(0,1){OR}(2,3)", (f"0<x<1{OR}2<x<3", r"(0,1)\cup(2,3)"), 1),
    (r"(-\infty,-1), (3,\infty)", "x<-1, x>3", (r"(3,\infty)", "x>3"), 1),
    # One "or" makes every relation an alternative, so both sides are all numbers.
    (
        rf"k<0{OR}k>1{AND}k\ne 2",
        rf"k<-5{OR}k>1{AND}k\ne 3",
        (rf"k>1{AND}k\ne 2", rf"k>1{AND}k\ne 3"),
        0,
    ),
    (rf"x\ne 1{OR}x\ne 2", rf"x\ne 5{OR}x\ne 7", (r"x\ne 1, x\ne 2", r"x\ne 5, x\ne 7"), 0),
    # A prime counts only on a letter that follows no other letter.
    ("xf'(x)+f(x)", r"f(x)+x \cdot f'(x)", ("x f'(x)+f(x)", r"f(x)+x \cdot f'(x)"), 1),
    ("uv'+u'v", "u'v+v'u", ("u v'+u'v", "u'v+v'u"), 1),
    ("2xf'(x^2)", "2xf(x^2)", ("2x f'(x^2)", "2x f(x^2)"), 0),
    # A degree sign takes the closing brace of its group.
    (r"\frac{360^{\circ}}{n}", r"\frac{360^\circ}{n}", (r"360^{\circ}/n", r"360^\circ/n"), 1),
    (r"\frac{180}{7}", r"\frac{180^\circ}{7}", (r"\frac{180}{7}", r"\frac{180^{\circ}}{7}"), 1),
    # An inverse function's value in degrees.
    (r"60^\circ", r"\theta=\arccos\frac12=60^\circ", (r"60^\circ", r"\theta=60^\circ"), 1),
    # A variable is taken for the reference's label.
    (r"\textbf{(B)}\ 2b", "b", (r"\textbf{(C)}\ 2b", "b"), 0),
]


def check_scenario(cluster):
    pairs = [control if IS_CONTROL else (reference, box) for reference, box, control, _ in CASES]
    cases = [
        (reference, rf"So the result is $\boxed{{{box}}}$.", case[-1])
        for (reference, box), case in zip(pairs, CASES, strict=True)
    ]
    return has_wrong_rewards(cluster, "math", cases, build_math_row)


if __name__ == "__main__":
    run_scenario(check_scenario)
