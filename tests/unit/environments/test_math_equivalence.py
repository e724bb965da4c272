"""Rewards of `math`, by kind of notation. The cases are model-labelled."""

import re
from pathlib import Path

import pytest

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.math_problems.environment import RULES_VERSION, MathEnvironment
from rollex.environments.math_problems.references import read_reference
from rollex.protocol.run import Problem

PROMPT = """A family has 21 people, 31 sheep and 41 bacteria, some flour, and red or colored
pencils in boxes. Their number doubled, and is roughly known."""
# Each line has a reference, `==` or `!=`, and answers that `|` separates.
CASES = r"""
1250 == x = 1{,}250 | x = 1,250 | x=1\,250 | n = 1.25e3 | x = 1,250 \text{ apples}
62.5 == \frac{1{,}000}{16} | \frac{1,000}{16} | \frac{1,\!000}{16} | 1,000/16
250 == \sqrt{62{,}500} = 250
1000\pi == 1,000\pi | 1{,}000 \pi | 1000 pi | 1000π
1000, 2500 == 2{,}500, 1{,}000 | 1,000, 2,500
(1,250) == (1, 250) | \left(1,250\right)
(1,250) != 1250 | (250,1)
-2,1,100 == 100, 1, -2
\frac{1}{3}\pi r^2 h == \frac{\pi h r^2}{3} | \frac13 h \pi r^2 | V = \frac{1}{3} \pi r^{2} h
\frac{1}{3}\pi r^2 h != \frac{1}{3}\pi r^2 | \frac{1}{3}\pi r^2 l | \frac{1}{3}\pi r^2 H
\sqrt{3} a != \sqrt{3} | \sqrt{3} s
\sqrt{3}a == \sqrt{3} a | a\sqrt3
\frac{\sqrt{3}}{4} s^2 != \frac{\sqrt{3}}{4}
\frac{\sqrt{3}}{4} s^2 == \frac{s^2\sqrt{3}}{4}
2\pi l != 2\pi
\frac{1}{2} g != \frac{1}{2} | 0.5
v^2 mg != v^2
2 a != 2
3m == 3 m | m \cdot 3
3 m == 3m | 3 | 3\text{ m}
2\sqrt{3} == 2\sqrt{3} \text{ m} | 2\sqrt{3} cm | \sqrt{12} \text{ square units} | 2√3
2\sqrt{3} != 2\sqrt{3} m | 2\sqrt{3} h
12 == 12 pencils | 12 red pencils | 12 Pencils | 12 colored pencils | 12 people | 12 sheep
12 == 12 years old | 12 cups of flour | 12 square feet | 12 sq ft | 12 cm^2 | 12cm | 12 kg | 12 in
12 == 12 cookies left | 12 in total | 12 each | 12 more apples | 12 times | 12 times a week
12 == 12 km/h | 12 m/s^2 | 12 miles per hour | 12 meters squared | 12 T-shirts | 12 p.m.
12 == 12 dollars per day | \$12 per day | $12 a week | 12 \text{ L}
12 == 12 seconds | 12 pairs of socks | 12%
12 == 1 dozen | 12 family members
1 == 1 pencil | 1 box | 1 hour
1 != 1 negative | 1 doubled | 1 dozen | 1 roughly | 1 score | 1 half | 1 flipped
7 != 7 dozen | 7 dozens | 7 dozen eggs | 7 score | 7 gross | 7 lakh | 7 thirds | 7 quarters | 7 tens
7 != 7 negative | 7 doubled | 7 tripled | 7 halved | 7 negated | 7 reversed | 7 incremented
7 != 7 roughly | 7 approximately | 7 ish | 7 tops maybe | 7 upwards | 7 unless | 7 whatever | 7 less
7 != 7 apples doubled | 7 apples roughly | 7 apples or more | 7 times pi | 7 times x | 7 K | 7 M
7 != 7 pi | 7 cos theta | 7 sin x | 7 log n | 7 xyz | 7 in binary | 7 below zero | 7打
2 != 2 cos theta
84 == 7 dozen | 7 dozen eggs
R-r == -r+R
R-r != r-R | 0
\frac{R}{r} != 1 | \frac{r}{R}
a != A
AB != ab
Rr == rR
x+X != 2x
\Delta != \delta
\Gamma != \gamma
I^2 R != -R
I_1 != I_2
\text{(C)} == C | c | (c) | \textbf{(C)}
\text{(C)} != D
\text{Yes} == yes | YES
\text{No} == no
\frac{1}{13983816} != 0.0 | 0 | 0.0000001 | \frac{1}{13983817} | 10^{-7}
\frac{1}{\binom{49}{6}} == \frac{1}{13983816}
\frac{1}{3^{40}} != \frac{1}{3^{41}} | 0 | 0.0
\frac{1}{3^{40}} == 3^{-40} | \left(\frac13\right)^{40}
\frac{1}{52!} != \frac{1}{51!}
\frac{1}{2004!} != \frac{1}{2003!}
e^{-100} != e^{-101} | 0
\frac{\sqrt{2}}{10^{30}} != \frac{\sqrt{3}}{10^{30}}
1 != 1 + 10^{-30} | x = 1.0000001
2.5 \times 10^{-9} == 2.5e-9 | 25 \cdot 10^{-10}
2.5 \times 10^{-9} != 3.5 \times 10^{-9} | 0.0
(0, \frac{1}{52!}) != (0, \frac{1}{51!})
x < \frac{1}{52!} != x < \frac{1}{51!}
x = \frac{1}{52!} != x = \frac{1}{51!}
\frac{x}{52!} != \frac{x}{51!}
\frac{1}{3} == 0.333333 | 0.3333333333333333 | 0.\overline{3} | 33\frac{1}{3}\% | 1:3
\frac{1}{3} != 0.33 | 0.333334
\sqrt{2} == 1.414214 | 1.4142135623730951
\sqrt{2}+\sqrt{3} == \sqrt{5+2\sqrt{6}}
7 != \sqrt{(\sqrt{2}+\sqrt{3})^2-5-2\sqrt{6}} | \frac{0}{0} | \infty
1:2:3 == 1 : 2 : 3 | 2:4:6 | a:b:c = 1:2:3
1:2:3 != 1:3:2 | 3:2:1 | \frac{1}{6} | 1:6 | 1:2:3:1
1,2,2 == 2, 1, 2
1,2,2 != 1,1,2 | 1, 2
7 != 7, 7
(1,2,2) != (2,1,2)
x=1, y=2 == y=2, x=1 | (1, 2)
x=1, y=2 != x=2, y=1 | (2, 1)
7 == x = 7 | 3+4 = 7 | x = 3+4 = 7 | a+b = 7 | f(2) = 7 | \tan\theta = 7 | x = 14/2 = 7
7 != 3=7 | x = 3 = 7 | 2+2 = 7 | 7 = 3 | 2x = 7 | x+1 = 7 | x^2 = 7 | x > 7
x = 5 == 5 | 5 = x
x = 5 != y = 5 | x = 6 | 3 = 5
2.5 == 2 1/2 | 2½ | 2\frac{1}{2} | 2 \frac12 | x = 2 1/2 | 2 1/2 hours | 250%
-2.5 == -2 1/2 | -2\frac{1}{2}
\frac{5}{2} == 2 1/2 | 2.50
52_8 == 52_{8} | x = 52_8
4210_{5} == 4210_5
1F_{16} != 1F_{15}
52_8 != 52 | 52_{9}
\frac79 == 0.\overline{7} | 0.\bar7 | .\overline{7} | x = 0.\overline{7}
\frac{1}{6} == 0.1\overline{6}
0.\overline{36} == \frac{4}{11}
\frac79 != 0.7 | 0.\overline{8}
7000000 == 7 Million | 7 MILLION dollars | 7 millions | \$7 \text{ million} | x = 7 million
700000 == 7 hundred thousand | 7 lakh
\frac{1}{2} == 50\% | ½ | .5
6x == 2(3)x | (2)(3)x
5x != 2(3)x
20 == 2\binom{5}{2} = 20
y = 2x + 3 == 2x + 3 | y = 3 + 2x | 2x - y + 3 = 0 | y - 3 = 2x
y = 2x + 3 != y = 2x - 3 | x = 2y + 3
y = \frac{1}{x} == xy = 1
5x - 7y + 11z + 4 = 0 == -5x + 7y - 11z = 4
5x - 7y + 11z + 4 = 0 != 0 | 5x - 7y + 11z = 4
x \in [-2,7] == [-2, 7]
-2 \le x < 7 == 7 > x \geq -2 | [-2, 7)
-2 \le x < 7 != -2 < x < 7 | [-2, 7]
x > 2 == 2 < x | (2, \infty)
x > 2 != 2x > 4
x > 2y == 2x > 4y
x > 2 != x < 2 | x \ge 2 | y > 2 | 2
(-\infty, 2) \cup (3, \infty) == (3, \infty) \cup (-\infty, 2)
(-\infty, 2) \cup (3, \infty) != (-\infty, 2] \cup (3, \infty)
\left( \frac{3}{5}, \frac{8}{3} \right] == (0.6, 8/3]
1 \pm \sqrt{19} == 1 + \sqrt{19}, 1 - \sqrt{19}
\{1\pm\sqrt{5},-2\} == -2, 1+\sqrt5, 1-\sqrt5
3, 5, 7 == x = 3 \text{ or } x = 5 \text{ or } x = 7
6 - 5i == -5i + 6
6 - 5i != 6 + 5i
(a+5)(b+2) == ab + 2a + 5b + 10
x^5 - x^4 + x - 1 == (x-1)(x^4+1)
\cot x == \frac{\cos x}{\sin x}
\log_2 8 == 3
864 \mbox{ inches}^2 == 864
\frac{270}7\text{ degrees} == \frac{270}{7}
5.4 \text{ cents} == 5.4 | 5.4 cents
\$32,\!348 == 32348
11,\! 111,\! 111,\! 100 == 11111111100
137 \frac{1}{2} == 137.5
15 \text{ gm} == 15
4:30 \text{ p.m.} == 4:30 pm | 4:30 \text{ PM}
4:30 \text{ p.m.} != 4:30 am
-\infty != \infty
\mathbb{R} == (-\infty, \infty)
\emptyset == \varnothing
2i == (1+i)^2 | \sqrt{-4}
2i != 2I
x_i != x_j
6 == \sum_{i=1}^{3} i = 6
6 != \sum_{i=1}^{3} i | \sum_{i=1}^{4} i = 6
\pi d h == \pi h d
ABC != abc
12 == 12 sq. ft. | 12 (apples) | 12th | 12^{\text{th}} | 12 bacteria | 12 logs
7 != 7 radius | 7 this | 7 thereabouts | 7 (doubled) | 7 sevenths
101_2 == (101)_2 | 101₂
\frac{4}{33} == 0.\dot{1}\dot{2}
\begin{pmatrix} -1/3 \\ 2/3 \end{pmatrix} == \begin{pmatrix} -\frac13 \\ \frac23 \end{pmatrix}
\begin{pmatrix} -1/3 \\ 2/3 \end{pmatrix} != \begin{pmatrix} 2/3 \\ -1/3 \end{pmatrix} | 1
0.3333333333333333 == \frac{1}{3} | 1/3 | 0.3333333333333333
0.142857 == \frac{1}{7} | 1/7 | 0.1428570
0.142857 != 0.142858 | 0.14285714 | \frac{1}{6} | 14286/100000
1.41421356 == \sqrt{2}
0.33333 != \frac{1}{3} | 1/3
7/3 == 2.333333 | 2.3333333333
7/3 != 2.33333 | 2.333334
2.5 != 2.500001 | 2.5000001
-1,3 != -1<x<3 | x \in (-1,3) | x>-1 \text{ and } x<3
-1,3 == x=-1 \text{ or } x=3 | \{3,-1\} | x \in \{-1,3\}
-1<x<3 != \{-1, 3\} | -1,3 | x=-1 \text{ or } x=3 | x>-1 \text{ or } x<3
-1<x<3 == x>-1 \text{ and } x<3 | x<3, x>-1 | (-1,3) | x \in (-1,3)
(-1,3) != x=-1 \text{ or } x=3 | \{-1,3\}
(-1,3) == x=-1, y=3 | -1<x<3 | x>-1 \text{ and } x<3 | x \in (-1,3)
\{-1,3\} != (-1,3) | (3,-1)
(-\infty,-1)\cup(3,\infty) == x<-1 \text{ or } x>3 | x>3, x<-1 | x \in (-\infty,-1)\cup(3,\infty)
(-\infty,-1)\cup(3,\infty) != x<-1 \text{ and } x>3 | x \le -1 \text{ or } x>3 | x<-1
x<-1 \text{ or } x>3 == (-\infty,-1)\cup(3,\infty) | 3<x \text{ or } x<-1 | x<-1, x>3
x<-1 \text{ or } x>3 != x<-1 \text{ and } x>3 | y<-1 \text{ or } y>3 | -1<x<3 | -1,3 | x>3
1<x<2 \text{ or } x=5 == (1,2)\cup\{5\} | x=5 \text{ or } 1<x<2
x \ne 1 \text{ and } x \ne 2 == x \ne 2, x \ne 1
x>0, y>0 == y>0 \text{ and } x>0
1 \text{ and } 2 == 1, 2 | 1 \text{ or } 2
\$5 == 5 | 5 \text{ dollars} | $5 | \$5.00 | $5$ | \$5 \text{ per day}
\$5 != 5 \text{ cents} | €5 | 5 \text{ euros}
5 \text{ cents} != \$5
20^\circ\text{C} == 20 | 20°C | 20^{\circ} \mathrm{C} | 20 \text{ degrees Celsius} | 20^\circ
20^\circ\text{C} != 20^\circ\text{F} | 20°F | 20 \text{ degrees Fahrenheit} | 20 \text{ kelvin}
5^\circ == 5 | 5 \text{ degrees} | 5°
5^\circ != 5 \text{ radians}
\frac{\sqrt{3}}{2} == \cos 30^\circ | \sin(60^{\circ}) | 2\sin 30^\circ \cos 30^\circ
\tan 20^\circ == \tan\frac{\pi}{9} | \tan(20°) | \cot 70^\circ
\tan 20^\circ != \tan 20
30^\circ == x = 30^\circ
\sin(x)>0, x<3 == x<3, \sin(x)>0
f(x)>0, f(x)<1 == f(x)<1 \text{ and } f(x)>0
f'(x) != f(x) | f''(x)
f'(x) == f^{\prime}(x)
2x == f'(x) = 2x | y' = 2x
A^T != A
A^T == A^{T} | A^\top
2^T != 2
\frac{-1\pm\sqrt{5}}{2} == \frac{-1+\sqrt{5}}{2}, \frac{-1-\sqrt{5}}{2} | x=\frac{-1\pm\sqrt5}{2}
\frac{-1\pm\sqrt{5}}{2} == -\frac12 \pm \frac{\sqrt5}{2} | \{\frac{-1\pm\sqrt{5}}{2}\}
\frac{-1\pm\sqrt{5}}{2} != \frac{-1+\sqrt{5}}{2} | \frac{1\pm\sqrt{5}}{2}
(\pm 1, 0) == (1,0), (-1,0)
-\sqrt[3]{2} == \sqrt[3]{-2}
\sqrt[3]{2} != \sqrt[3]{-2}
10\%,20\% == 20\%, 10\% | 10\% \text{ and } 20\% | 0.1, 0.2
10\%,20\% != 10\%, 30\% | 20\%
\langle 1,2,3 \rangle == (1,2,3) | \left\langle 1, 2, 3 \right\rangle
\langle 1,2,3 \rangle != (3,2,1)
\textbf{(C)}\ 12 == 12 | C | (C) 12 | \text{(C)} | 12.0
\textbf{(C)}\ 12 != 11 | B | (B) 12 | (C) 11 | 12 \text{ or } 11
\text{(A), (C)} != A | (C)
n=1, n\ge 3 == n=1 \text{ and } n\ge 3 | n\ge 3 \text{ or } n=1
n=1 \text{ or } n\ge 3 == n=1 \text{ and } n\ge 3
x \leq -1, x \geq 3 == x \le -1 \text{ and } x \ge 3 | x \ge 3 \text{ or } x \le -1
-2<x<0, 1<x<3 == -2<x<0 \text{ and } 1<x<3
0<x<1 \text{ or } 2<x<3 == (0,1) \text{ or } (2,3) | (0,1)\cup(2,3)
(-\infty,-1), (3,\infty) == x<-1, x>3
k<0 \text{ or } k>1 \text{ and } k\ne 2 != k<-5 \text{ or } k>1 \text{ and } k\ne 3
x\ne 1 \text{ or } x\ne 2 != x\ne 5 \text{ or } x\ne 7
x>3 != x>3 \text{ or } x>5 | x>3, x>1 | x>3, x>5
x \in (1,2) == x>1, x<2
xf'(x)+f(x) == f(x)+x \cdot f'(x)
uv'+u'v == u'v+v'u
2xf'(x^2) != 2xf(x^2)
\textbf{(B)}\ 2b != b
\textbf{(E)}\ 5 != e
\textbf{(B)}\ b == b | B | (b)
\frac{360^{\circ}}{n} == \frac{360^\circ}{n}
\frac{180}{7} == \frac{180^\circ}{7}
\frac{1}{\sin 10^{\circ}} == \frac{1}{\sin 10^\circ} | \frac{1}{\cos 80^\circ}
60^\circ == \theta=\arccos\frac12=60^\circ | \frac{\pi}{3} = 60^\circ
60^\circ != \arccos\frac13=60^\circ | 30^\circ = 60^\circ
\frac{\pi}{3} == 60^\circ = \frac{\pi}{3}
\frac{\pi}{3} != 30^\circ = \frac{\pi}{3} | \frac{\pi}{3}^\circ
0.766 == \sin 50^\circ = 0.766
0.766 != \sin 40^\circ = 0.766
-1.41 == x = -\sqrt{2} = -1.41
\sqrt{2} == \sqrt{2} = 1.41
\sqrt{2} != \sqrt{2} = 1.42 | 1.41 = 1.41
1.5 != \sqrt{2} = 1.5
f'(2)<f'(1) == f'(1)>f'(2)
f'(2)<f'(1) != f'(1)<f'(2) | f'(1) \ge f'(2) | f(1)>f(2)
"""


def list_cases():
    for line in CASES.strip().splitlines():
        reference, operator, answers = re.split(r" ([=!]=) ", line, maxsplit=1)
        yield from ((reference, answer, int(operator == "==")) for answer in answers.split(" | "))


def list_documented_examples():
    page = (Path(__file__).parents[3] / "docs/reference/problems.md").read_text(encoding="utf-8")
    table = page.partition("| Reference | Correct | Wrong |\n|---|---|---|\n")[2].split("\n\n")[0]
    for row in table.splitlines():
        [reference], correct, wrong = (re.findall("`(.+?)`", cell) for cell in row.split("|")[1:4])
        yield from ((reference, completion, 1) for completion in correct)
        yield from ((reference, completion, 0) for completion in wrong)


def score_completion(reference, completion, prompt=""):
    answer = read_reference(reference, prompt)
    problem = Problem(prompt, {"rules_version": RULES_VERSION, "answer": answer})
    return MathEnvironment("unused").score_completion(problem, completion)


@pytest.fixture(autouse=True)
def disable_timeout(monkeypatch):
    """The first expression also loads the parser, which a busy machine does slowly."""
    monkeypatch.setattr("rollex.environments.math_problems.comparison._COMPARISON_TIMEOUT_S", None)


@pytest.mark.parametrize(("reference", "answer", "expected"), list(list_cases()))
def test_an_answer_is_rewarded_only_if_it_equals_the_reference(reference, answer, expected):
    score = score_completion(reference, f"\\boxed{{{answer}}}", PROMPT)
    assert (score.value, score.status) == (expected, ScoreStatus.SCORED)


def test_every_reference_equals_itself():
    for reference in {reference for reference, _, _ in list_cases()}:
        assert score_completion(reference, f"\\boxed{{{reference}}}").value == 1, reference


def test_every_documented_example_scores_as_shown():
    examples = list(list_documented_examples())
    assert len(examples) >= 20
    assert [each for each in examples if score_completion(*each[:2]).value != each[2]] == []


@pytest.mark.parametrize(
    ("prompt", "reference", "answer", "expected"),
    [
        ("How many dozens of eggs does she eat?", "7", "7 dozen eggs", 1),
        ("How many dozens of eggs does she eat?", "7", "84", 0),
        ("She buys a dozen a day. How many eggs is that?", "7", "7 dozen", 0),
        ("What is the population, in millions?", "7", "7 million", 1),
        ("How many quarters are in the jar?", "7", "7 quarters", 1),
        ("How many third graders are there?", "7", "7 third graders", 1),
        ("How many more does Ann have?", "7", "7 more", 1),
        ("The herd has 3 bison and gains 4.", "7", "7 bison", 1),
        ("Anna hat 3 Äpfel und kauft 4.", "7", "7 Äpfel", 1),
        ("The price doubled, and is never negative.", "7", "7 doubled", 0),
        ("The price doubled, and is never negative.", "7", "7 negative", 0),
        ("It moves in the negative direction.", "7", "7 negative", 0),
        ("A cone has height $h$.", "7", "7 h", 0),
        ("A train needs 3 h and then 4 h.", "7", "7 h", 1),
    ],
)
def test_the_problem_shows_which_words_are_units(prompt, reference, answer, expected):
    assert score_completion(reference, f"#### {answer}", prompt).value == expected


@pytest.mark.parametrize(
    ("completion", "expected"),
    [
        ("#### 3.\nAdd them: the answer is 9", 0),
        ("#### 3)\nAdd 4 and 5 to get 9.", 0),
        ("#### **3.**\nThe answer is nine.", 0),
        ("#### 3\nAdd them: the answer is 9", 0),
        ("#### 1.\nRead.\n#### 2.\nThink.\n#### 3.\nAdd 4 and 5.", 0),
        ("\\boxed{9}\n#### 3.\nCheck: 4 + 5 = 9", 0),
        ("\\boxed{3}\n#### 4.\nCheck: 3 + 6 = 9", 1),
        ("#### 1.\nRead.\n#### 2.\nAdd.\n#### 3", 1),
        ("#### 3.", 1),
        ("#### 3\nI hope that this helps.", 1),
        ("#### 3\nThe answer is: 3", 1),
        ("#### 3\nCheck: 3 * 4 = 12", 1),
    ],
)
def test_a_numbered_heading_is_no_answer(completion, expected):
    assert score_completion("3", completion).value == expected


def test_joined_boxes_keep_their_repeated_items():
    assert score_completion("1,2,2", r"\boxed{1}, \boxed{2} and \boxed{2}").value == 1
    assert score_completion("2", r"\boxed{2}, \boxed{2}").value == 1


def test_a_score_under_earlier_rules_convicts_nobody():
    problem = Problem("", {"rules_version": 3, "answer": "7"})
    score = MathEnvironment("unused").score_completion(problem, "#### 7 dozen")
    assert score == Score(0.0, is_reproducible=False)
