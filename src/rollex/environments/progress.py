"""Tells the runner that a slow scorer has not hung, so that its timeout starts again."""

from collections.abc import Callable

_listeners: list[Callable[[], None]] = []


def add_progress_listener(listener: Callable[[], None]) -> None:
    _listeners.append(listener)


def report_progress() -> None:
    """Only code that enforces a time limit of its own may call it."""
    for listener in _listeners:
        listener()
