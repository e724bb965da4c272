"""Typed refusals: every rejected request names one `Reason`."""

from collections.abc import Sequence
from enum import StrEnum


class Reason(StrEnum):
    """Why a request was refused. The values are part of the wire format."""

    # The request is invalid; repeating it gives the same refusal.
    MALFORMED = "malformed"
    OVERSIZED = "oversized"
    NON_FINITE = "non_finite"
    UNSUPPORTED_FORMAT = "unsupported_format"
    UNAUTHENTICATED = "unauthenticated"
    FORBIDDEN = "forbidden"
    INVALID_INVITE = "invalid_invite"
    SELF_TEST_FAILED = "self_test_failed"
    BANNED = "banned"
    NOT_FOUND = "not_found"
    CONFLICT = "conflict"

    # The sample cannot be used.
    UNKNOWN_LEASE = "unknown_lease"
    STALE = "stale"
    FUTURE_VERSION = "future_version"
    WRONG_WEIGHTS = "wrong_weights"
    DUPLICATE = "duplicate"
    COMMITMENT_MISMATCH = "commitment_mismatch"

    # Internal: the gateway answers from the archive.
    ARCHIVED = "archived"

    # The worker must connect to the gateways that the refusal lists.
    OTHER_CELL = "other_cell"

    # A newer learner has opened a session.
    FENCED = "fenced"
    # The run has ended, or was restored from a backup, since the process started.
    OTHER_RUN = "other_run"

    # Internal: a ledger client that still waits makes a new call.
    SUPERSEDED = "superseded"
    UNKNOWN_CLIENT = "unknown_client"

    # The same request can succeed later.
    NOT_COMMITTED = "not_committed"
    UNKNOWN_SESSION = "unknown_session"
    INVALID_RECEIPT = "invalid_receipt"
    RATE_LIMITED = "rate_limited"
    UNAVAILABLE = "unavailable"


class RollexError(Exception):
    """Base class of errors whose message is meant for the user."""


class RefusedError(RollexError):
    """A request was refused and had no effect."""

    def __init__(self, reason: Reason, detail: str, gateway_urls: Sequence[str] = ()) -> None:
        super().__init__(reason, detail)
        self.reason = reason
        self.detail = detail
        self.gateway_urls = list(gateway_urls)

    def __str__(self) -> str:
        return f"{self.reason}: {self.detail}"


class ConfigError(RollexError):
    """The configuration, a credential or a flag is missing or invalid."""


class UnavailableError(RollexError):
    """A call got no answer in time. It may or may not have taken effect."""


class HardwareFaultError(RollexError):
    """A computation gave two results, so recent results and the weights in memory may be wrong."""


class CorruptDataError(RollexError):
    """Stored or downloaded bytes fail their checksum or do not parse."""


class UpgradeRequiredError(RefusedError):
    """The run needs a later release of the worker."""
