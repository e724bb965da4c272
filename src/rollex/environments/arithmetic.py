"""Four-digit addition with a scratchpad.

`1234+5678=` is solved by `4821371126901560|06912`: for each column from the right, the two
digits, the digit of their sum and the carry; then the answer. Only the answer is scored.
"""

from random import Random

from rollex.environments.generated import GeneratedEnvironment
from rollex.environments.interface import Score, ScoreStatus
from rollex.protocol.run import Problem

DIGIT_COUNT = 4
ANSWER_SEPARATOR = "|"


class ArithmeticEnvironment(GeneratedEnvironment):
    def draw_problem(self, random: Random) -> Problem:
        left, right = random.randrange(10**DIGIT_COUNT), random.randrange(10**DIGIT_COUNT)
        return Problem(f"{left:0{DIGIT_COUNT}}+{right:0{DIGIT_COUNT}}=", _write_sum(left, right))

    def write_solution(self, problem: Problem) -> str:
        left, right = problem.prompt.removesuffix("=").split("+")
        scratchpad, carry = "", 0
        for left_digit, right_digit in zip(reversed(left), reversed(right), strict=True):
            carry, digit = divmod(int(left_digit) + int(right_digit) + carry, 10)
            scratchpad += f"{left_digit}{right_digit}{digit}{carry}"
        return scratchpad + ANSWER_SEPARATOR + _write_sum(int(left), int(right))

    def score_completion(self, problem: Problem, completion: str) -> Score:
        _, separator, answer = completion.rpartition(ANSWER_SEPARATOR)
        if not separator:
            return Score(0.0, ScoreStatus.UNPARSED)
        return Score(float(answer == problem.reference))


def _write_sum(left: int, right: int) -> str:
    return f"{left + right:0{DIGIT_COUNT + 1}}"
