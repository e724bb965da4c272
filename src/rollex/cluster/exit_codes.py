"""The exit codes of `rollex`, which tell a supervisor whether a restart can help."""

import contextlib
import errno
import os
import sys
from collections.abc import Iterator
from enum import IntEnum
from pathlib import Path

from rollex.plugins import PluginError, PluginProcessError
from rollex.protocol.errors import (
    ConfigError,
    Reason,
    RefusedError,
    RollexError,
    UpgradeRequiredError,
)

# The path of a file whose existence tells the supervisor that the exit code is `ExitCode.REFUSED`.
REFUSAL_MARKER_VARIABLE = "ROLLEX_REFUSAL_MARKER"


class ExitCode(IntEnum):
    SUCCESS = 0
    FAILURE = 1
    INVALID_CONFIGURATION = 2
    # A learner was fenced, and a restart would fence its successor; or a machine was turned away.
    REFUSED = 3


_EXIT_CODES_BY_REASON = {
    Reason.FENCED: ExitCode.REFUSED,
    Reason.BANNED: ExitCode.REFUSED,
    Reason.INVALID_INVITE: ExitCode.REFUSED,
    Reason.SELF_TEST_FAILED: ExitCode.REFUSED,
    Reason.FORBIDDEN: ExitCode.INVALID_CONFIGURATION,
    Reason.CONFLICT: ExitCode.INVALID_CONFIGURATION,
}
# These say nothing about a file's content, and may end without the operator.
_TRANSIENT_ERROR_NUMBERS = {errno.EIO, errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ESTALE}


def get_exit_code(error: RollexError) -> ExitCode:
    cause = error.__cause__
    # The `errno` of a subclass such as `SSLError` has another meaning.
    if type(cause) is OSError and cause.errno in _TRANSIENT_ERROR_NUMBERS:
        return ExitCode.FAILURE
    if isinstance(error, UpgradeRequiredError):
        return ExitCode.REFUSED
    if isinstance(error, ConfigError | PluginError) and not isinstance(error, PluginProcessError):
        return ExitCode.INVALID_CONFIGURATION
    if isinstance(error, RefusedError):
        return _EXIT_CODES_BY_REASON.get(error.reason, ExitCode.FAILURE)
    return ExitCode.FAILURE


def record_refusal(error: Exception) -> None:
    """Create the supervisor's marker if `error` forbids a restart.

    A launcher such as torchrun replaces the exit code of its ranks with 1.
    """
    if isinstance(error, ExceptionGroup):
        for member in error.exceptions:
            record_refusal(member)
    elif isinstance(error, RollexError) and get_exit_code(error) is ExitCode.REFUSED:
        with contextlib.suppress(KeyError, OSError):
            Path(os.environ[REFUSAL_MARKER_VARIABLE]).touch()


@contextlib.contextmanager
def exit_on_error() -> Iterator[None]:
    """Print a `RollexError` and exit with its code, so that a fenced trainer is not restarted."""
    try:
        yield
    except RollexError as error:
        record_refusal(error)
        print(f"error: {error}", file=sys.stderr)
        raise SystemExit(get_exit_code(error)) from error
