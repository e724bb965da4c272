"""For tests that assert the correct behaviour where the product still has a bug."""

import pytest

from tests.support.waiting import wait_until


def mark_known_issue(reason, *, is_deterministic=True):
    """Only a failed `assert` is expected, so a test must check its set-up in other ways."""
    return pytest.mark.xfail(strict=is_deterministic, raises=AssertionError, reason=reason)


async def is_true_within(condition, timeout_s):
    try:
        await wait_until(condition, timeout_s)
    except TimeoutError:
        return False
    return True
