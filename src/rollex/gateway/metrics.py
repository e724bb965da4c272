"""The gateway's Prometheus metrics."""

from prometheus_client import Counter, Gauge, Histogram

ACKNOWLEDGEMENT_SECONDS = Histogram(
    "rollex_acknowledgement_seconds", "Time from receiving a reveal to acknowledging it"
)
REFUSALS = Counter("rollex_refusals", "Worker requests that were refused", ["reason"])
CONNECTED_WORKERS = Gauge("rollex_connected_workers", "Authenticated worker connections")
ISOLATED = Gauge("rollex_gateway_isolated", "1 if only other gateways reach the ledger or stores")


def count_connected_workers() -> int:
    [metric] = CONNECTED_WORKERS.collect()
    return int(metric.samples[0].value)
