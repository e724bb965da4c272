"""Readings of the ledger's counters at publications, which cover the whole run."""

from msgspec import Struct

from rollex.protocol.records import StepSummary, Totals


class HistoryPoint(Struct):
    """`step.metrics` holds the latest value of every metric, whichever step published it."""

    step: StepSummary
    totals: Totals
    # The largest since the previous point.
    rescore_backlog: int
    audit_backlog: int
