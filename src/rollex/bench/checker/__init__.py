"""Judges a history against the predicates of docs/reference/guarantees.md.

It reads only what clients sent and received, and imports nothing of the state machine.
"""

from rollex.bench.checker.bans import check_bans
from rollex.bench.checker.durability import check_durability, check_quorum
from rollex.bench.checker.index import HistoryIndex, Violation
from rollex.bench.checker.training import check_training
from rollex.bench.checker.versions import check_versions
from rollex.bench.history.files import History

__all__ = ["HistoryIndex", "Violation", "check_history", "find_violations"]


def check_history(history: History) -> list[Violation]:
    return find_violations(HistoryIndex(history))


def find_violations(index: HistoryIndex) -> list[Violation]:
    checks = (check_durability, check_training, check_versions, check_bans, check_quorum)
    return [violation for check in checks for violation in check(index)]
