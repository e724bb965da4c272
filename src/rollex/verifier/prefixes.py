"""Prefix audits: re-executions of a sample's first tokens, which find wrong weights and seeds.

One runs after the rescore, and only a verifier knows of it. A pass is not reported, so it replaces
no audit. A difference asks the ledger for a whole re-execution, which alone can ban.
The constants come from journal/verifier-time.md.
"""

from collections.abc import Sequence
from random import Random

from rollex.protocol.commands import Checks
from rollex.protocol.run import Problem
from rollex.protocol.samples import Sample

# Prefix audits get this much time for each second of spare audits.
TIME_RATIO = 1.0
# A prefix has at least n tokens with probability MIN_TOKEN_COUNT / n.
MIN_TOKEN_COUNT = 8

# With less, a prefix and its prompt cost over half as much as a whole audit.
_MIN_EXCESS_TOKENS = 64
# In multiples of the last addition.
_MAX_BUDGET_FACTOR = 16
_MAX_SAMPLE_BALANCE = 256
_SMOOTHING = 1 / 32
_CHARACTERS_PER_TOKEN = 4


class PrefixBudget:
    """Decides which samples get a prefix audit. It reads no clock."""

    def __init__(self, problems: Sequence[Problem], random: Random) -> None:
        self._problems = problems
        self._random = random
        self._budget_s = 0.0
        self._open_count = 0
        self._last_duration_s: float | None = None
        self._has_backlog = False
        # Positive if most of the recent samples got no whole audit.
        self._sample_balance = 0
        # The mean length of recent samples, less that of their prompts.
        self._mean_excess_tokens = 0.0

    def record_checks(self, checks: Checks, requested_audit_count: int) -> None:
        if requested_audit_count:
            self._has_backlog = len(checks.audits) - checks.spare_count == requested_audit_count
        balance = self._sample_balance + len(checks.rescores) - 2 * len(checks.audits)
        self._sample_balance = max(-_MAX_SAMPLE_BALANCE, min(balance, _MAX_SAMPLE_BALANCE))
        if checks.rescores:
            sample = self._random.choice(checks.rescores)
            prompt = self._problems[sample.problem_index].prompt
            excess_tokens = sample.token_count - len(prompt) / _CHARACTERS_PER_TOKEN
            self._mean_excess_tokens += _SMOOTHING * (excess_tokens - self._mean_excess_tokens)

    def record_spare_time(self, duration_s: float) -> None:
        added_s = TIME_RATIO * duration_s
        if self._budget_s < _MAX_BUDGET_FACTOR * added_s:
            self._budget_s += added_s

    @property
    def is_audit_due(self) -> bool:
        reserved_s = self._open_count * (self._last_duration_s or self._budget_s)
        return (
            self._budget_s > max(reserved_s, 0)
            and not self._has_backlog
            and self._sample_balance > 0
            and self._mean_excess_tokens > _MIN_EXCESS_TOKENS
        )

    def start_audit(self, sample: Sample) -> int:
        """Return the length of the prefix, which has one version. Call `end_audit` afterwards."""
        self._open_count += 1
        limit = sample.segments[0].token_count if sample.segments else sample.token_count
        return min(limit, int(MIN_TOKEN_COUNT / (1 - self._random.random())))

    def end_audit(self, duration_s: float) -> None:
        self._open_count -= 1
        self._budget_s -= duration_s
        self._last_duration_s = duration_s
